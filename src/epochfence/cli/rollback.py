"""`epochfence rollback`: returns a running job to a retained checkpoint."""

import sys
from typing import TYPE_CHECKING, Annotated

import typer

from epochfence.cli import options
from epochfence.cli.errors import CommandError, ExitCode
from epochfence.cli.requests import execute_operation, fetch_recovered_status
from epochfence.errors import ConfigurationError

if TYPE_CHECKING:
    from epochfence.protocol.status import Status


def _parse_batch_range(text: str) -> tuple[int, int]:
    from epochfence.protocol.schedule import parse_batch_range

    try:
        return parse_batch_range(text)
    except ValueError as error:
        raise ConfigurationError(f"--skip-batches={error}") from None


def _format_checkpoints(status: "Status") -> str:
    lines = [
        f"step {point.step}: saved at {point.time}, batch position {point.batch_position}, "
        f"verified copies: {point.copy_count}"
        + (
            ", incomplete: no connected group offers one of its chunks"
            if point.is_incomplete
            else ""
        )
        for point in status.retained_checkpoints
    ]
    return "\n".join(lines) or "no checkpoint is retained"


def _confirm_rollback() -> None:
    try:
        typer.confirm("Roll back?", abort=True, err=True)
    except typer.Abort:
        text = "nothing was rolled back; --yes confirms without a question"
        raise CommandError(text, ExitCode.REFUSED) from None


def roll_back_job(
    quorum: options.QuorumOption,
    to_step: Annotated[
        int | None, typer.Option(min=0, help="The step of a retained checkpoint.")
    ] = None,
    skip_batches: Annotated[
        list[str] | None,  # The parser would keep only the last value of a single-valued option.
        typer.Option(metavar="FIRST-LAST", help="Leave out this one range of batch indexes."),
    ] = None,
    is_listing: Annotated[
        bool, typer.Option("--list", help="Only list the retained checkpoints.")
    ] = False,
    as_json: Annotated[
        bool, typer.Option("--json", help="Print the list as a JSON array.")
    ] = False,
    is_confirmed: Annotated[
        bool, typer.Option("--yes", help="Do not ask for confirmation.")
    ] = False,
    timeout: Annotated[
        float, typer.Option(metavar="SECONDS", help="How long to wait for the first saved step.")
    ] = 600.0,
    token_file: options.TokenFileOption = None,
) -> None:
    """List the retained checkpoints, or continue from one under a new job id."""
    import msgspec

    from epochfence.protocol.service_messages import RollBackJob

    options.require_positive("--timeout", timeout)
    if to_step is not None and (is_listing or as_json):
        raise ConfigurationError("--to-step excludes --list and --json")
    if to_step is None and (skip_batches is not None or is_confirmed):
        raise ConfigurationError("--skip-batches and --yes need --to-step")
    if skip_batches and len(skip_batches) > 1:
        raise ConfigurationError(
            f"--skip-batches is given {len(skip_batches)} times, expected one range; roll back "
            "once for each range, since earlier ranges stay skipped"
        )
    skipped = _parse_batch_range(skip_batches[0]) if skip_batches else (0, 0)
    status = fetch_recovered_status(quorum, token_file)
    points = status.retained_checkpoints
    if to_step is None:
        print(msgspec.json.encode(points).decode() if as_json else _format_checkpoints(status))
        return
    print(_format_checkpoints(status), file=sys.stderr)
    if status.job_id is None or all(point.step != to_step for point in points):
        raise CommandError(f"step {to_step} has no retained checkpoint", ExitCode.REFUSED)
    head = "" if status.saved_step is None else f", now up to step {status.saved_step},"
    exception = f", except {skipped[0]} to {skipped[1] - 1}" if skipped[1] else ""
    print(
        f"Job {status.job_id} continues from step {to_step} under a new id. Its later steps{head} "
        f"and their checkpoints are abandoned. Their batches are issued again{exception}.",
        file=sys.stderr,
    )
    if not is_confirmed:
        _confirm_rollback()
    command = RollBackJob(status.job_id, to_step, skipped)
    print(execute_operation(quorum, token_file, command.job_id, command, timeout))
