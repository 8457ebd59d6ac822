"""The status as a Rich renderable. Job text enters only through `create_text`, never as markup."""

from collections import Counter
from collections.abc import Iterable
from datetime import datetime

from rich.console import Console, Group, RenderableType
from rich.live import Live
from rich.panel import Panel
from rich.text import Text

from epochfence.monitoring.advice import GROUP_STATE_TEXTS
from epochfence.monitoring.incident_tables import (
    create_host_table,
    create_incident_table,
    create_table,
    create_text,
    format_time,
)
from epochfence.monitoring.summary import JobPhase, Summary, create_summary, select_transfers
from epochfence.monitoring.text import format_bytes, format_duration
from epochfence.protocol.status import GroupState, Status, TransferStatus

MAX_MACHINE_ROWS = 24
MAX_TABLE_ROWS = 5
MAX_GROUP_CELLS = 256
CELLS_PER_BLOCK = 8
CELLS_PER_ROW = 64
MAX_LISTED_SOURCES = 4
PHASE_STYLES: dict[JobPhase, str] = {
    "training": "green", "starting": "cyan", "stalled": "red", "finished": "blue",
    "rolling back": "cyan", "standby": "yellow", "stopped": "blue",
}  # fmt: skip
# In order of priority, since a cell that covers several groups shows the first of their states.
GROUP_SYMBOLS: dict[GroupState, tuple[str, str]] = {
    "hung": ("!", "bold red"),
    "silent": ("?", "bold yellow"),
    "late": ("l", "yellow"),
    "refused": ("R", "bold red"),
    "absent": ("x", "red"),
    "backoff": ("b", "yellow"),
    "healing": ("h", "bold blue"),
    "starting": (".", "cyan"),
    "ready": ("r", "cyan"),
    "draining": ("d", "magenta"),
    "surplus": ("u", "magenta"),
    "drained": ("_", "dim"),
    "finished": ("-", "dim"),
    "spare": ("s", "green"),
    "training": ("#", "green"),
}


def _render_header(status: Status, summary: Summary) -> list[RenderableType]:
    saved_step = "none" if status.saved_step is None else status.saved_step
    headline = Text.assemble(
        (summary.phase.upper(), f"bold {PHASE_STYLES[summary.phase]}"),
        f"  saved step {saved_step}  epoch {status.epoch}  term {status.term}  ",
        create_text(f"job {status.job_id or 'not started'}", "dim"),
    )
    lines: list[RenderableType] = [
        headline,
        Text(f"{summary.headline}.", "bold"),
        Text(
            f"{summary.active_group_count} of {status.group_count} groups active "
            f"(minimum {status.min_replicas}), {status.batch_count} batches saved"
        ),
    ]
    if status.saved_step_age_seconds is not None:
        age = format_duration(status.saved_step_age_seconds)
        timing = f"step time {format_duration(status.step_seconds)}, saved {age} ago"
        lines.append(Text(f"{timing}, verified copies: {status.copy_count}"))
    if summary.advice:
        body = Group(
            create_text(status.stall_reason, "bold"), Text(f"What to do: {summary.advice}")
        )
        lines.append(Panel(body, border_style=PHASE_STYLES[summary.phase]))
    lines += [create_text(f"Warning: {warning}", "yellow") for warning in summary.warnings]
    lines += map(create_text, summary.notes)
    goodput = status.incidents.goodput
    suffix = "" if goodput is None else f" Goodput of the whole job: {goodput:.1%}."
    lines.append(Text(f"Last 24 h: {summary.last_day}.{suffix}"))
    return lines


def _render_groups(status: Status, summary: Summary) -> list[RenderableType]:
    states = [group.state for group in status.group_details]
    cell_size = max(1, -(-len(states) // MAX_GROUP_CELLS))
    grid = Text()
    for cell_index, start in enumerate(range(0, len(states), cell_size)):
        if cell_index % CELLS_PER_ROW == 0:
            grid.append(f"\n{start:>5}", "dim")
        if cell_index % CELLS_PER_BLOCK == 0:
            grid.append(" ")
        covered = states[start : start + cell_size]
        grid.append(*next(GROUP_SYMBOLS[state] for state in GROUP_SYMBOLS if state in covered))
    legend = Text("  ").join(
        Text.assemble(symbol, f" {summary.state_counts[state]} {state}")
        for state, symbol in reversed(GROUP_SYMBOLS.items())
        if summary.state_counts[state]
    )
    title = "\nGroups" + (f" ({cell_size} per cell)" if cell_size > 1 else "")
    return [Text.assemble((title, "bold"), "  ", legend, grid)]


def _describe_transfer(transfer: TransferStatus) -> tuple[object, ...]:
    progress, sources = transfer.progress, transfer.sources
    is_copying = progress.verified_bytes < progress.total_bytes
    if is_copying:
        fraction = progress.verified_bytes / progress.total_bytes
        activity = f"{fraction:.0%} of {format_bytes(progress.total_bytes)}"
    else:
        activity = f"replaying, at step {progress.step}" if progress.step >= 0 else "starting"
    if transfer.is_falling_behind:
        activity += "; FALLING BEHIND"
    if progress.missing:
        activity += f"; missing: {progress.missing}"
    is_short = len(sources) <= MAX_LISTED_SOURCES
    return (
        transfer.group,
        transfer.snapshot_step,
        ", ".join(map(str, sources)) if is_short else f"{len(sources)} groups",
        f"{format_bytes(transfer.bytes_per_second)}/s" if is_copying else "-",
        format_duration(transfer.eta_seconds if is_copying else None),
        activity,
    )


def _render_machines(status: Status) -> list[RenderableType]:
    """The machines that train come last, so a long list omits them first."""
    machines = sorted(status.machines, key=lambda machine: machine.state == "training")
    counts = Counter(machine.state for machine in machines)
    return create_table(
        "Machines: " + ", ".join(f"{count} {state}" for state, count in counts.most_common()),
        ("host", "id", "domain", "state", "position", "detail"),
        [
            (
                m.host,
                m.machine_id,
                m.failure_domain or None,
                m.state,
                m.members or None,
                m.detail or None,
            )
            for m in machines[:MAX_MACHINE_ROWS]
        ],
        len(machines),
    )


def render_status(status: Status) -> RenderableType:
    summary = create_summary(status)
    history = [
        *create_incident_table("Latest incidents", status.incidents.recent[-MAX_TABLE_ROWS:]),
        *create_host_table(status.incidents.hosts),
    ]
    if summary.phase == "standby":  # It knows nothing of the groups.
        return Group(*_render_header(status, summary), *history)
    inactive = [g for g in status.group_details if g.state not in ("training", "spare", "finished")]
    inactive.sort(key=lambda group: group.state == "healing")  # The transfers list those too.
    return Group(
        *_render_header(status, summary),
        *_render_groups(status, summary),
        *_render_machines(status),
        *create_table(
            "Transfers",
            ("group", "snapshot", "sources", "rate", "ETA", "progress"),
            [_describe_transfer(transfer) for transfer in select_transfers(status, MAX_TABLE_ROWS)],
            len(status.transfers),
        ),
        *create_table(
            "Groups that are not training",
            ("group", "state", "host", "meaning", "last cause"),
            [
                (g.group, g.state, g.host or None, GROUP_STATE_TEXTS[g.state], g.detail or None)
                for g in inactive[:MAX_TABLE_ROWS]
            ],
            len(inactive),
        ),
        *history,
        *create_table(
            "Checkpoints for a rollback",
            ("step", "time", "verified copies"),
            [
                (
                    f"{checkpoint.step}{' (incomplete)' * checkpoint.is_incomplete}",
                    format_time(datetime.fromisoformat(checkpoint.time)),
                    checkpoint.copy_count,
                )
                for checkpoint in status.retained_checkpoints[-MAX_TABLE_ROWS:]
            ],
            len(status.retained_checkpoints),
        ),
        *create_table(
            "Epochs",
            ("epoch", "age", "step", "groups", "cause"),
            [
                (e.number, format_duration(e.age_seconds), e.first_step, e.group_count, e.cause)
                for e in status.recent_epochs[::-1][:MAX_TABLE_ROWS]
            ],
        ),
        *create_table(
            f"Slowest members (median {format_duration(summary.median_compute_seconds)})",
            ("group", "rank", "compute", "disk sync", "leader host"),
            [
                (
                    group.group,
                    group.slowest_rank,
                    format_duration(group.compute_seconds),
                    format_duration(group.sync_seconds),
                    group.host,
                )
                for group in summary.slowest_groups
            ],
        ),
    )


def render_unreachable(reason: str, last_status: Status | None) -> RenderableType:
    """Render a failed status request, with the last known position of the job."""
    if last_status and create_summary(last_status).phase in ("finished", "stopped"):
        note = Text("\nThe service has exited, or the connection is lost.", "dim")
        return Group(render_status(last_status), note)
    lines = [
        create_text(reason, "bold"),
        Text("No step is saved while the members cannot reach the service. Retrying."),
    ]
    if last_status is not None:
        position = f"saved step {last_status.saved_step}, epoch {last_status.epoch}"
        lines.append(Text(f"Last seen: {position}.", "dim"))
    return Panel(Group(*lines), title="Service unreachable", title_align="left", border_style="red")


def print_status(status: Status) -> None:
    Console().print(render_status(status))


def display_statuses(results: Iterable[Status | OSError]) -> None:
    """Redraw a terminal for each result. Other outputs get one rendering after another."""
    console = Console()
    last_status = None
    with Live(console=console, auto_refresh=False) as live:
        for result in results:
            if isinstance(result, Status):
                last_status, view = result, render_status(result)
            else:
                view = render_unreachable(str(result) or repr(result), last_status)
            if console.is_interactive:
                live.update(view, refresh=True)
            else:
                console.print(view, "")
