"""`epochfence drain`: a planned leave of one group."""

import time
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from epochfence.cli import options
from epochfence.cli.copies import DEPARTURE_TIMEOUT_SECONDS, CopyProgress
from epochfence.cli.requests import RETRY_SECONDS, get_result_text, send_within_term
from epochfence.errors import ConfigurationError

if TYPE_CHECKING:
    from epochfence.protocol.service_messages import Drain


def _execute_drain(quorum: str, token_file: Path | None, request: "Drain", timeout: float) -> str:
    """A new term gets the drain from the group, and may release it before `request` is repeated."""
    from epochfence.protocol.records import get_lineage_id, parse_addresses
    from epochfence.protocol.service_messages import CommandResult
    from epochfence.protocol.status import LeaveCause
    from epochfence.transport.client import fetch_status
    from epochfence.transport.credentials import Credentials
    from epochfence.transport.handshake import load_token

    deadline = time.monotonic() + timeout
    addresses, credentials = parse_addresses(quorum), Credentials(load_token(token_file=token_file))
    status = fetch_status(addresses, credentials)
    if status.job_id:  # The handshake refuses another job that starts at the same address.
        credentials.learn_job_id(get_lineage_id(status.job_id))
    service = (addresses, credentials)
    progress = CopyProgress(f"group {request.group}", is_forced=request.force)
    is_request_due, is_repeated, is_unknown = True, False, False
    while time.monotonic() < deadline:
        with suppress(OSError):
            result = None
            if is_request_due:
                is_request_due = False
                result = send_within_term(service, request, deadline, progress.report_status)
            if result and (result.is_successful or not is_repeated):
                break
            status = fetch_status(addresses, credentials)
            if status.stall_kind not in ("recovering", "standby"):
                states = {group.group: group.state for group in status.group_details}
                if (state := states.get(request.group)) == "drained":
                    text = f"group {request.group} {LeaveCause.DRAIN}"
                    result = CommandResult(True, text, is_copy_pending=status.epoch > 0)
                if result:
                    break
                is_unknown = state == "absent"
                is_request_due = state not in ("absent", "starting", "silent")
        is_repeated = True
        time.sleep(RETRY_SECONDS)
    else:
        raise TimeoutError(
            f"group {request.group} was not released within --timeout={timeout:g} s"
            + (f", and {progress.missing_copies}" if progress.missing_copies else "")
            + "; the drain continues"
            + (", unless a lost service has completed it" if is_unknown else "")
        )
    assert result is not None
    text = get_result_text(result)
    if result.is_copy_pending:
        progress.confirm_departure(service, deadline)
    return text


def drain_group(
    quorum: options.QuorumOption,
    group: Annotated[int, typer.Argument(help="The group to remove.")],
    force: Annotated[
        bool,
        typer.Option(
            "--force",
            help="Drain even below --min-replicas or three holders, and wait for no copies.",
        ),
    ] = False,
    timeout: Annotated[
        float,
        typer.Option(metavar="SECONDS", help="How long to wait for the release and the copies."),
    ] = DEPARTURE_TIMEOUT_SECONDS,
    token_file: options.TokenFileOption = None,
) -> None:
    """Remove a group at a step boundary, and wait until its disk is not needed."""
    from epochfence.protocol.records import MAX_GROUP_COUNT
    from epochfence.protocol.service_messages import Drain

    if not 0 <= group < MAX_GROUP_COUNT:
        raise ConfigurationError(f"group {group} is outside 0..{MAX_GROUP_COUNT - 1}")
    options.require_positive("--timeout", timeout)
    print(_execute_drain(quorum, token_file, Drain(group, force), timeout))
