"""Sends an operator's request to the quorum service."""

import sys
import time
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import TYPE_CHECKING

from epochfence.cli.errors import CommandError, ExitCode
from epochfence.errors import ProtocolError
from epochfence.monitoring.text import escape_control_characters

if TYPE_CHECKING:
    from epochfence.protocol.records import Address
    from epochfence.protocol.service_messages import CommandResult, ToService
    from epochfence.protocol.status import Status
    from epochfence.transport.credentials import Credentials

RECOVERY_TIMEOUT_SECONDS = 10.0
PROGRESS_SECONDS = 3.0
RETRY_SECONDS = 0.2


def send_request(
    quorum: str, token_file: Path | None, request: "ToService", timeout: float
) -> "CommandResult":
    from epochfence.protocol.records import parse_addresses
    from epochfence.protocol.service_messages import CommandResult
    from epochfence.transport.client import send_command
    from epochfence.transport.handshake import load_token

    token = load_token(token_file=token_file)
    result = send_command(parse_addresses(quorum), token, request, timeout)
    if not isinstance(result, CommandResult):
        raise ProtocolError(f"the service sent {type(result).__name__}, expected CommandResult")
    return result


def get_result_text(result: "CommandResult") -> str:
    """Return the printable text of a successful result. Raises CommandError for another one."""
    text = escape_control_characters(result.text)  # It may quote a member.
    if not result.is_successful:
        raise CommandError(text, ExitCode.REFUSED)
    return text


def execute_request(
    quorum: str, token_file: Path | None, request: "ToService", timeout: float
) -> str:
    return get_result_text(send_request(quorum, token_file, request, timeout))


def fetch_recovered_status(quorum: str, token_file: Path | None) -> "Status":
    """Wait briefly for a recovery, before which the job's configuration is not known."""
    from epochfence.protocol.records import parse_addresses
    from epochfence.transport.client import fetch_status
    from epochfence.transport.handshake import load_token

    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    service = (parse_addresses(quorum), load_token(token_file=token_file))
    while (status := fetch_status(*service)).stall_kind in ("recovering", "standby"):
        if time.monotonic() > deadline:
            raise CommandError(
                escape_control_characters(str(status.stall_reason)), ExitCode.REFUSED
            )
        time.sleep(RETRY_SECONDS)
    return status


def send_within_term(
    service: "tuple[Sequence[Address], Credentials]",
    request: "ToService",
    deadline: float,
    on_status: Callable[["Status"], None] = lambda _: None,
) -> "CommandResult | None":
    """Return the answer, or None at `deadline` or once a later term is active. Raises OSError."""
    from epochfence.protocol.service_messages import CommandResult
    from epochfence.transport.client import connect_service, fetch_status

    with closing(connect_service(*service)) as client:
        term = client.fetch_info().term.counter
        client.send_message(request)
        while (remaining_seconds := deadline - time.monotonic()) > 0:
            with suppress(TimeoutError):
                result = client.receive_message(min(remaining_seconds, PROGRESS_SECONDS))
                return result if isinstance(result, CommandResult) else None
            status = fetch_status(*service)
            if status.term > term:  # A lost or frozen machine closes no connection.
                break
            on_status(status)
    return None


def execute_operation(
    quorum: str, token_file: Path | None, job_id: str | None, request: "ToService", timeout: float
) -> str:
    """Send an idempotent `request` to each new term until one answers, and print its progress."""
    from epochfence.protocol.records import get_lineage_id, parse_addresses
    from epochfence.transport.credentials import Credentials
    from epochfence.transport.handshake import load_token

    deadline, progress = time.monotonic() + timeout, None

    def print_progress(status: "Status") -> None:
        nonlocal progress
        if status.operation not in (None, progress):
            progress = status.operation
            print(escape_control_characters(str(progress)), file=sys.stderr)

    # The handshake refuses another job that starts at the same address.
    lineage_id = job_id and get_lineage_id(job_id)
    credentials = Credentials(load_token(token_file=token_file), job_id=lineage_id)
    service = (parse_addresses(quorum), credentials)
    while time.monotonic() < deadline:
        with suppress(OSError):
            result = send_within_term(service, request, deadline, print_progress)
            if result and not result.is_retryable:
                return get_result_text(result)
        time.sleep(RETRY_SECONDS)
    raise TimeoutError(
        f"no saved step confirmed the {request} within --timeout={timeout:g} s; "
        "`epochfence status` shows whether it has taken effect"
    )
