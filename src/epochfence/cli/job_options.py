"""The options that become the QuorumSettings of `epochfence serve` and `epochfence run`."""

import dataclasses
import functools
import inspect
from collections.abc import Callable, Mapping
from typing import Annotated, Any

import typer

from epochfence.quorum.settings import INHERITED_SETTINGS, QuorumSettings, get_majority

JobOptions = Mapping[str, Any]
"""The value of each option, by the name of its field in QuorumSettings."""

_DESCRIPTIONS = {
    "min_replicas": "The fewest groups that may save a step. Default: a majority of --groups.",
    "batches_per_step": "A fixed global batch, such as 512 or the ramp 512,1000:1024. "
    "With 0, each group that is up has one batch.",
    "reproducible": "Save the same bits whichever groups fail. It needs --batches-per-step.",
    "audit_interval": "The steps between audits, in which two groups compute one batch. It needs "
    "--batches-per-step.",
    "heartbeat_timeout": "Silence after which a group that blocks a step is removed.",
    "progress_timeout": "How long most groups wait for a group that still heartbeats.",
    "link_timeout": "How long two groups may report each other as unreachable.",
    "reconfiguration_hold": "How long a voluntary epoch change waits for open transfers.",
    "close_timeout": "How long closing groups wait for heals and exports, or 10 x for restarts.",
    "batch_lookahead": "Unsaved steps for which a group keeps its batches across an epoch change.",
    "checkpoint_interval": "The most steps between checkpoints.",
    "retained_checkpoints": "Checkpoints kept for `epochfence rollback`, with three copies each.",
    "checkpoint_url": "Upload checkpoints to this s3://, gs:// or file:// URL. Default: the stored "
    "job's; `none` ends its uploads.",
    "upload_interval": "The seconds between uploads. Default: the stored job's, or 600.",
    "retained_uploads": "The uploads that are kept. Default: the stored job's, or 3.",
    "no_witness": "Use the store only for uploads, so that no recovery waits for it.",
    "allow_upload_rollback": "If all disks are lost without an orderly stop, continue from the "
    "newest upload, and abandon later steps.",
    "retention_interval": "The time between two retained checkpoints; shorter in a young job.",
}
_OPTION_NAMES = {"batches_per_step": ("--batches-per-step", "--contributors")}


def _format_option_name(field_name: str) -> str:
    return f"--{field_name.replace('_', '-')}"


def _format_option(field_name: str, value: object) -> str:
    if value is False:
        return _format_option_name(f"no_{field_name}")
    return _format_option_name(field_name) + ("" if value is True else f"={value}")


def _create_parameter(field: dataclasses.Field[Any]) -> inspect.Parameter:
    is_inherited = field.name in INHERITED_SETTINGS
    has_default = field.default is not dataclasses.MISSING and not is_inherited
    value_type: Any = field.type
    option = typer.Option(
        *([_format_option_name(field.name)] if value_type is bool and not is_inherited else []),
        *_OPTION_NAMES.get(field.name, ()),
        metavar={float: "SECONDS", str: "COUNTS"}.get(value_type),
        help=_DESCRIPTIONS[field.name]
        + (f" Default: the stored job's, or {field.default}." if is_inherited else ""),
    )
    return inspect.Parameter(
        field.name,
        inspect.Parameter.KEYWORD_ONLY,
        default=field.default if has_default else None,
        annotation=Annotated[value_type if has_default else value_type | None, option],
    )


def add_job_options(command: Callable[..., None]) -> Callable[..., None]:
    """Replace the keyword parameter `job_options` of `command` with one option per setting."""
    fields = [f for f in dataclasses.fields(QuorumSettings) if f.name in _DESCRIPTIONS]
    parameters = [
        *(p for p in inspect.signature(command).parameters.values() if p.name != "job_options"),
        *map(_create_parameter, fields),
    ]

    @functools.wraps(command)
    def run_command(**arguments: Any) -> None:
        job_options = {field.name: arguments.pop(field.name) for field in fields}
        command(**arguments, job_options=job_options)

    # Typer reads both attributes.
    run_command.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
    run_command.__annotations__ = {parameter.name: parameter.annotation for parameter in parameters}
    return run_command


def create_quorum_settings(group_count: int, job_options: JobOptions) -> QuorumSettings:
    given = {name: value for name, value in job_options.items() if value is not None}
    given["inherited_settings"] = tuple(name for name in INHERITED_SETTINGS if name not in given)
    return QuorumSettings(group_count, **{"min_replicas": get_majority(group_count), **given})


def format_job_options(group_count: int, job_options: JobOptions) -> list[str]:
    """Validate `job_options`, and return the arguments that differ from their defaults."""
    settings = create_quorum_settings(group_count, job_options)
    defaults = create_quorum_settings(group_count, {})
    return [
        _format_option(name, getattr(settings, name))
        for name in job_options
        if getattr(settings, name) != getattr(defaults, name)
        or (name in INHERITED_SETTINGS and name not in settings.inherited_settings)
    ]
