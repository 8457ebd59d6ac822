"""`epochfence export`: a saved step as safetensors."""

import importlib
import os
import signal
import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from epochfence.cli import options
from epochfence.errors import ConfigurationError
from epochfence.monitoring.text import escape_control_characters

if TYPE_CHECKING:
    from epochfence.checkpoint.export import ExportInfo

RETRY_SECONDS = 2.0


def _import_function(reference: str) -> Callable[..., Any]:
    module_name, _, function_name = reference.partition(":")
    if not (module_name and function_name):
        raise ConfigurationError(f"--apply-update={reference!r} is not MODULE:FUNCTION")
    sys.path.insert(0, os.getcwd())
    try:
        function: object = getattr(importlib.import_module(module_name), function_name)
    except Exception as error:
        raise ConfigurationError(f"cannot import --apply-update={reference}: {error!r}") from error
    if not callable(function):
        raise ConfigurationError(f"--apply-update={reference} is not callable")
    return function


def _print_export(path: Path, info: "ExportInfo") -> None:
    position = "unknown" if info.batch_count is None else info.batch_position
    print(escape_control_characters(f"exported step {info.step} of job {info.job_id} to {path}"))
    print(f"batch position: {position}", flush=True)


def export_step(
    output: Annotated[
        Path,
        typer.Option(
            "--output",
            "-o",
            help="A new directory; with --interval or --every, the parent of the exports.",
        ),
    ],
    quorum: options.OptionalQuorumOption = None,
    data_directories: Annotated[
        list[Path] | None,
        typer.Option("--data-dir", help="A stopped job's data directory. May be repeated."),
    ] = None,
    checkpoint_url: Annotated[
        str | None, typer.Option(metavar="URL", help="Export an upload. No job has to run.")
    ] = None,
    step: Annotated[
        int | None, typer.Option(help="With --checkpoint-url: this upload, not the newest.")
    ] = None,
    parallel_ranks: Annotated[
        int, typer.Option(min=1, help="The ranks of an upload that are in memory at a time.")
    ] = 1,
    apply_update: Annotated[
        str | None,
        typer.Option(
            metavar="MODULE:FUNCTION", help="Replays the steps after the last checkpoint on disk."
        ),
    ] = None,
    allow_older: Annotated[
        bool,
        typer.Option(
            "--allow-older", help="Export the last checkpoint if later steps cannot be rebuilt."
        ),
    ] = False,
    interval: Annotated[
        float | None,
        typer.Option(metavar="SECONDS", help="Export periodically, until SIGTERM or SIGINT."),
    ] = None,
    every: Annotated[
        int | None,
        typer.Option(
            min=1, max=2**62, metavar="STEPS", help="Export at each multiple of this step."
        ),
    ] = None,
    is_weights_only: Annotated[
        bool, typer.Option("--weights-only", help="Export only the tensors named model.*.")
    ] = False,
    keep: Annotated[int, typer.Option(min=1, help="The periodic exports to retain.")] = 3,
    timeout: Annotated[
        float, typer.Option(metavar="SECONDS", help="How long one export waits for its data.")
    ] = 60.0,
    job_id: Annotated[str | None, typer.Option(help="Refuse a service of any other job.")] = None,
    token_file: options.TokenFileOption = None,
    log_format: options.LogFormatOption = options.LogFormat.TEXT,
) -> None:
    """Write a saved step as safetensors, from a running job, a stopped job's disks or an upload."""
    from epochfence.checkpoint import export
    from epochfence.monitoring.logs import configure_logging
    from epochfence.protocol.records import get_lineage_id, parse_addresses
    from epochfence.transport.credentials import Credentials
    from epochfence.transport.handshake import load_token

    configure_logging(log_format.value)
    # The exception unwinds through the export, which removes its partial directory.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if checkpoint_url is not None:
        if data_directories or apply_update or allow_older or interval or every or job_id:
            raise ConfigurationError(
                "--checkpoint-url excludes --data-dir, --apply-update, --allow-older, --interval, "
                "--every and --job-id"
            )
        info = export.export_from_upload(
            checkpoint_url,
            output,
            step,
            is_weights_only=is_weights_only,
            parallel_rank_count=parallel_ranks,
        )
        _print_export(output, info)
        return
    if step is not None:
        raise ConfigurationError("--step needs --checkpoint-url")
    if data_directories:
        if job_id is not None:
            raise ConfigurationError("--job-id needs a running job, not --data-dir")
        if interval is not None or every:
            option = "--every" if every else "--interval"
            raise ConfigurationError(f"{option} needs a running job, not --data-dir")
        function = None if apply_update is None else _import_function(apply_update)
        info = export.export_from_disks(
            data_directories,
            output,
            function,
            allow_older=allow_older,
            is_weights_only=is_weights_only,
        )
        _print_export(output, info)
        return
    if quorum is None:
        raise ConfigurationError(
            "pass --quorum for a running job, or --data-dir for a stopped one, or --checkpoint-url"
        )
    if apply_update or allow_older:
        raise ConfigurationError("--apply-update and --allow-older need --data-dir")
    addresses, token = (
        parse_addresses(quorum),
        Credentials(load_token(token_file=token_file), job_id=job_id and get_lineage_id(job_id)),
    )
    if every:
        if interval is not None:
            raise ConfigurationError("--interval and --every exclude each other")
        interval = RETRY_SECONDS
    if interval is None:
        options.require_positive("--timeout", timeout)
        info = export.export_from_service(
            addresses, token, output, timeout, is_weights_only=is_weights_only, job_id=job_id
        )
        _print_export(output, info)
        return
    options.require_positive("--interval", interval)
    with suppress(KeyboardInterrupt):
        export.export_periodically(
            addresses,
            token,
            output,
            interval,
            keep,
            on_export=_print_export,
            interval_steps=every,
            is_weights_only=is_weights_only,
        )
