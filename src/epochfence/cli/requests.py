"""Sends an operator's request to the quorum service."""

from pathlib import Path
from typing import TYPE_CHECKING

from epochfence.cli.errors import CommandError, ExitCode
from epochfence.errors import ProtocolError

if TYPE_CHECKING:
    from epochfence.protocol.service_messages import ToService


def execute_request(
    quorum: str, token_file: Path | None, request: "ToService", timeout: float
) -> str:
    """Return the text of a successful result. Raises CommandError for an unsuccessful one."""
    from epochfence.protocol.client import send_command
    from epochfence.protocol.handshake import load_token
    from epochfence.protocol.records import parse_addresses
    from epochfence.protocol.service_messages import CommandResult

    token = load_token(token_file=token_file)
    result = send_command(parse_addresses(quorum), token, request, timeout)
    if not isinstance(result, CommandResult):
        raise ProtocolError(f"the service sent {type(result).__name__}, expected CommandResult")
    if not result.is_successful:
        raise CommandError(result.text, ExitCode.REFUSED)
    return result.text
