"""`epochfence recover`: continue a job whose recovery lacks proof."""

from typing import Annotated

import typer

from epochfence.cli import options
from epochfence.cli.errors import CommandError
from epochfence.cli.requests import execute_request

REQUEST_TIMEOUT_SECONDS = 10.0
RISK = (
    "A group that has not reported may hold later saved steps. A forced recovery discards them, "
    "and forks the job if such a group is still running with another service. Force it only if "
    "the missing groups and their disks are gone for good."
)


def recover_job(
    quorum: options.QuorumOption,
    force: Annotated[bool, typer.Option("--force", help=f"Continue without proof. {RISK}")] = False,
    token_file: options.TokenFileOption = None,
) -> None:
    """Show what a recovery waits for, or with --force continue without it."""
    from epochfence.protocol.service_messages import Recover

    try:
        print(execute_request(quorum, token_file, Recover(force), REQUEST_TIMEOUT_SECONDS))
    except CommandError as error:
        if force:
            raise
        raise CommandError(
            f"{error}. If a recovery is pending, --force ends it. {RISK}", error.exit_code
        ) from None
