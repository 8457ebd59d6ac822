"""Terminal tables of incidents and hosts. Job text enters only through `create_text`."""

from collections.abc import Iterable, Sequence
from datetime import datetime

from rich.console import Console, Group, RenderableType
from rich.table import Table
from rich.text import Text

from epochfence.monitoring.summary import describe_totals
from epochfence.monitoring.text import escape_control_characters, format_duration
from epochfence.protocol.incidents import (
    HostTotal,
    Incident,
    rank_hosts,
    sum_incidents,
)

PIPE_WIDTH = 1000
"""Keeps each incident on one line, for tools such as grep."""


def create_text(text: object, style: str = "") -> Text:
    return Text("-" if text is None else escape_control_characters(str(text)), style)


def create_table(
    title: str, headers: Sequence[str], rows: Sequence[Iterable[object]], total_count: int = 0
) -> list[RenderableType]:
    if not rows:
        return []
    table = Table(box=None, pad_edge=False, header_style="dim")
    for header in headers:
        table.add_column(header, overflow="fold")
    for row in rows:
        table.add_row(*map(create_text, row))
    suffix = f" ({len(rows)} of {total_count})" if total_count > len(rows) else ""
    return [Text(f"\n{title}{suffix}", "bold"), table]


def format_time(time: datetime) -> str:
    return f"{time.astimezone():%Y-%m-%d %H:%M:%S}"


def create_incident_table(title: str, incidents: Sequence[Incident]) -> list[RenderableType]:
    rows = [
        (
            format_time(incident.time),
            incident.kind.replace("_", " "),
            incident.group,
            incident.rank,
            incident.host,
            format_duration(incident.seconds_lost) + " so far" * incident.is_ongoing,
            incident.cause,
        )
        for incident in incidents
    ]
    return create_table(title, ("time", "kind", "group", "rank", "host", "lost", "cause"), rows)


def create_host_table(hosts: Sequence[HostTotal], order: str = "faults") -> list[RenderableType]:
    rows = [
        (
            h.host,
            h.fault_count,
            format_duration(h.seconds_lost),
            format_time(h.last_time),
            h.last_cause,
        )
        for h in hosts
    ]
    return create_table(f"Hosts by {order}", ("host", "faults", "lost", "last", "cause"), rows)


def print_incidents(incidents: list[Incident], goodput: float | None, *, only_hosts: bool) -> None:
    headline = describe_totals(sum_incidents(incidents))
    if goodput is not None:
        headline += f"; goodput of the whole job {goodput:.1%}"
    hosts = rank_hosts(incidents)
    by_time = sorted(hosts, key=lambda host: -host.seconds_lost)
    console = Console()
    view = Group(
        Text(headline),
        *create_incident_table("Incidents", [] if only_hosts else incidents),
        *create_host_table(hosts, "faults and time lost" if hosts == by_time else "faults"),
        *create_host_table([] if hosts == by_time else by_time, "time lost"),
    )
    if console.is_terminal:
        console.print(view)
        return
    for line in console.render_lines(view, console.options.update_width(PIPE_WIDTH), pad=False):
        print("".join(segment.text for segment in line).rstrip())
