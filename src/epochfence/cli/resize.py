"""`epochfence resize`: changes the group count and the minimum of a job."""

import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import typer

from epochfence.cli import options
from epochfence.cli.errors import CommandError
from epochfence.cli.requests import RETRY_SECONDS, execute_operation, fetch_recovered_status
from epochfence.errors import ConfigurationError
from epochfence.protocol.limits import MAX_JOB_GROUP_COUNT
from epochfence.protocol.records import get_lineage_id


def _wait_for_copies(
    quorum: str, token_file: Path | None, job_id: str, deadline: float, group_count: int
) -> None:
    """Return once the machines of the groups from `group_count` on may be switched off."""
    reported_steps: list[int] = []
    while True:
        with suppress(OSError, CommandError):  # The service may be restarting.
            status = fetch_recovered_status(quorum, token_file)
            if status.job_id and get_lineage_id(status.job_id) != get_lineage_id(job_id):
                break  # The run has ended, and another job listens at its address.
            if status.job_id and status.group_count > group_count:
                raise ConfigurationError(
                    f"a later resize has grown the job from {group_count} to {status.group_count} "
                    "groups during the copies; keep all data directories, and run resize with "
                    f"--groups {status.group_count} to wait for the remaining copies"
                )
            if status.job_id and not status.is_surplus_needed:
                return
            if status.is_finished:
                break
            steps = [point.step for point in status.retained_checkpoints if point.is_incomplete]
            if steps and steps != reported_steps:
                reported_steps = steps
                text = f"waiting for the absent holders of the checkpoints of steps {steps}"
                print(text, file=sys.stderr)
        if time.monotonic() >= deadline:
            break
        time.sleep(RETRY_SECONDS)
    raise TimeoutError(
        "the resize is in effect, but the stripes of the removed groups were not copied before "
        "--timeout or the end of the run; keep their data directories, run them with the job, "
        "and repeat the command"
    )


def resize_job(
    quorum: options.QuorumOption,
    groups: Annotated[
        int | None,
        typer.Option(
            min=1, max=MAX_JOB_GROUP_COUNT, help="The new count. The highest indexes change."
        ),
    ] = None,
    min_replicas: Annotated[
        int | None,
        typer.Option(
            min=1,
            max=MAX_JOB_GROUP_COUNT,
            help="Default: unchanged, or a majority if it was one before a growth, or if it "
            "exceeds --groups.",
        ),
    ] = None,
    is_service_command_updated: Annotated[
        bool,
        typer.Option(
            "--service-command-updated",
            help="Declare that the service's next start has the new --groups, so that a growth "
            "needs no restart of it.",
        ),
    ] = False,
    timeout: Annotated[
        float, typer.Option(metavar="SECONDS", help="How long to wait for the completion.")
    ] = 600.0,
    token_file: options.TokenFileOption = None,
) -> None:
    """Grow or shrink a job, or change its minimum."""
    from epochfence.protocol.service_messages import Resize
    from epochfence.quorum.settings import get_majority

    options.require_positive("--timeout", timeout)
    if groups is None and min_replicas is None:
        raise ConfigurationError("pass --groups, --min-replicas or both")
    status = fetch_recovered_status(quorum, token_file)
    groups = groups or status.group_count
    default = status.min_replicas
    is_growing_majority = groups > status.group_count and default >= get_majority(
        status.group_count
    )
    if default > groups or (is_growing_majority and default < get_majority(groups)):
        default = get_majority(groups)
    if (min_replicas := min_replicas or default) > groups:
        raise ConfigurationError(f"--min-replicas={min_replicas} exceeds the {groups} groups")
    deadline = time.monotonic() + timeout
    command = Resize(groups, min_replicas, is_service_command_updated)
    result = execute_operation(quorum, token_file, status.job_id, command, timeout)
    is_repeated = (groups, min_replicas) == (status.group_count, status.min_replicas)
    if groups < status.group_count or is_repeated or status.is_surplus_needed:
        _wait_for_copies(quorum, token_file, status.job_id or "", deadline, groups)
    print(result)
