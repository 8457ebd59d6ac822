"""`epochfence incidents`: the incident history and the ranking of hosts."""

import re
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Annotated

import typer

from epochfence.cli import options
from epochfence.errors import ConfigurationError, ProtocolError

UNIT_SECONDS = {"s": 1, "m": 60, "h": 3600, "d": 86_400}
TIME_HELP = "An age such as 90m, 12h or 7d, or an ISO 8601 time, by default in the local zone."


def _parse_time(option: str, text: str) -> datetime:
    try:
        if match := re.fullmatch(r"(\d+(?:\.\d+)?)([smhd])", text):
            return datetime.now(UTC) - timedelta(seconds=float(match[1]) * UNIT_SECONDS[match[2]])
        return datetime.fromisoformat(text).astimezone()
    except (ValueError, OverflowError):
        raise ConfigurationError(
            f"{option}={text!r} is neither an age such as 12h nor an ISO 8601 time"
        ) from None


def show_incidents(
    quorum: options.OptionalQuorumOption = None,
    since: Annotated[str | None, typer.Option(metavar="TIME", help=TIME_HELP)] = None,
    until: Annotated[str | None, typer.Option(metavar="TIME", help="Like --since.")] = None,
    hosts: Annotated[bool, typer.Option("--hosts", help="Print only the host ranking.")] = False,
    json: options.JsonOption = False,
    data_directory: Annotated[
        Path | None,
        typer.Option("--data-dir", help="Read the directory of a service or of `run` instead."),
    ] = None,
    token_file: options.TokenFileOption = None,
) -> None:
    """List the faults, stalls and heals with their cost, and rank the hosts."""
    import msgspec

    from epochfence.monitoring.incident_tables import print_incidents
    from epochfence.monitoring.text import escape_json
    from epochfence.protocol.incidents import GetIncidents, IncidentChanges, rank_hosts
    from epochfence.protocol.records import parse_addresses
    from epochfence.quorum.incidents.file import read_stored_history
    from epochfence.quorum.incidents.history import IncidentHistory
    from epochfence.transport.client import send_command
    from epochfence.transport.handshake import load_token

    start = datetime.min.replace(tzinfo=UTC) if since is None else _parse_time("--since", since)
    end = datetime.max.replace(tzinfo=UTC) if until is None else _parse_time("--until", until)
    if start > end:
        raise ConfigurationError(f"--since={since} is later than --until={until}")
    if data_directory is not None:
        history = read_stored_history(data_directory)
    elif quorum is not None:
        token = load_token(token_file=token_file)
        answer = send_command(parse_addresses(quorum), token, GetIncidents())
        if not isinstance(answer, IncidentChanges):
            raise ProtocolError(f"the service sent {type(answer).__name__}, not IncidentChanges")
        history = IncidentHistory(answer.records)
    else:
        raise ConfigurationError("--quorum, EPOCHFENCE_QUORUM or --data-dir is required")
    incidents = [incident for incident in history.list_incidents() if start <= incident.time <= end]
    if json:
        print(escape_json(msgspec.json.encode(rank_hosts(incidents) if hosts else incidents)))
    else:
        goodput = history.get_summary(datetime.now(UTC).timestamp()).goodput
        print_incidents(incidents, goodput, only_hosts=hosts)
