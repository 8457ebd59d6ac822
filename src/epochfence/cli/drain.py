"""`epochfence drain`: a planned leave of one group."""

from typing import Annotated

import typer

from epochfence.cli import options
from epochfence.cli.requests import execute_request
from epochfence.errors import ConfigurationError


def drain_group(
    quorum: options.QuorumOption,
    group: Annotated[int, typer.Argument(help="The group to remove.")],
    force: Annotated[
        bool, typer.Option("--force", help="Drain even if the job falls below --min-replicas.")
    ] = False,
    timeout: Annotated[
        float, typer.Option(metavar="SECONDS", help="How long to wait for the group's release.")
    ] = 120.0,
    token_file: options.TokenFileOption = None,
) -> None:
    """Remove a group at a step boundary. Its processes exit with code 0."""
    from epochfence.protocol.records import MAX_GROUP_COUNT
    from epochfence.protocol.service_messages import Drain

    if not 0 <= group < MAX_GROUP_COUNT:
        raise ConfigurationError(f"group {group} is outside 0..{MAX_GROUP_COUNT - 1}")
    options.require_positive("--timeout", timeout)
    try:
        print(execute_request(quorum, token_file, Drain(group, force), timeout))
    except TimeoutError:
        raise TimeoutError(
            f"group {group} was not released within --timeout={timeout:g} s; the drain continues"
        ) from None
