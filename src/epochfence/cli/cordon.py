"""`epochfence cordon`: take a machine of the pool out of service."""

import time
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from epochfence.cli import options
from epochfence.cli.copies import DEPARTURE_TIMEOUT_SECONDS, CopyProgress
from epochfence.cli.requests import RETRY_SECONDS, get_result_text, send_within_term

if TYPE_CHECKING:
    from epochfence.protocol.pool import CordonMachine

SPARE_WAIT_SECONDS = 20.0
"""In a rolling maintenance, the previous machine may still be starting as the next spare."""

HostArgument = Annotated[
    str, typer.Argument(metavar="HOST", help="The machine's address, host name or id.")
]
TimeoutOption = Annotated[
    float, typer.Option(metavar="SECONDS", help="How long to wait for the confirmation.")
]


def execute_cordon(
    quorum: str, token_file: Path | None, request: "CordonMachine", timeout: float
) -> str:
    """The command is idempotent, so it is repeated in each new term."""
    from epochfence.protocol.records import parse_addresses
    from epochfence.transport.client import fetch_status
    from epochfence.transport.credentials import Credentials
    from epochfence.transport.handshake import load_token

    options.require_positive("--timeout", timeout)
    deadline = time.monotonic() + timeout
    service = (parse_addresses(quorum), Credentials(load_token(token_file=token_file)))
    fetch_status(*service)  # A wrong address fails at once.
    retry_deadline = time.monotonic() + min(SPARE_WAIT_SECONDS, timeout / 2)
    while time.monotonic() < deadline:
        result = None
        with suppress(OSError):
            result = send_within_term(service, request, deadline)
        if result and not (result.is_retryable and time.monotonic() < retry_deadline):
            text = get_result_text(result)
            if result.is_copy_pending:
                progress = CopyProgress(f"machine {request.name}", is_forced=request.force)
                progress.confirm_departure(service, deadline)
            return text
        time.sleep(RETRY_SECONDS)
    raise TimeoutError(
        f"machine {request.name} did not confirm the command within --timeout={timeout:g} s; "
        "`epochfence status` shows whether it has taken effect"
    )


def cordon_machine(
    quorum: options.QuorumOption,
    host: HostArgument,
    reason: Annotated[str, typer.Option(help="A text for the status and the incidents.")] = "",
    force: Annotated[
        bool,
        typer.Option(
            "--force",
            help="Cordon even below --min-replicas or three holders, and wait for no copies.",
        ),
    ] = False,
    timeout: TimeoutOption = DEPARTURE_TIMEOUT_SECONDS,
    token_file: options.TokenFileOption = None,
) -> None:
    """Take a machine of the pool out of service, and wait until its disk is not needed."""
    from epochfence.protocol.pool import CordonMachine

    print(execute_cordon(quorum, token_file, CordonMachine(host, True, reason, force), timeout))
