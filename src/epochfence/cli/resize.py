"""`epochfence resize`: changes the group count and the minimum of a job."""

from typing import Annotated

import typer

from epochfence.cli import options
from epochfence.cli.requests import execute_operation, fetch_recovered_status
from epochfence.errors import ConfigurationError
from epochfence.protocol.records import MAX_GROUP_COUNT


def resize_job(
    quorum: options.QuorumOption,
    groups: Annotated[
        int | None,
        typer.Option(min=1, max=MAX_GROUP_COUNT, help="The new count. The highest indexes change."),
    ] = None,
    min_replicas: Annotated[
        int | None,
        typer.Option(
            min=1,
            max=MAX_GROUP_COUNT,
            help="Default: unchanged, or a majority if it exceeds --groups.",
        ),
    ] = None,
    timeout: Annotated[
        float, typer.Option(metavar="SECONDS", help="How long to wait for the first saved step.")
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
    default = status.min_replicas if status.min_replicas <= groups else get_majority(groups)
    if (min_replicas := min_replicas or default) > groups:
        raise ConfigurationError(f"--min-replicas={min_replicas} exceeds the {groups} groups")
    print(execute_operation(quorum, token_file, Resize(groups, min_replicas), timeout))
