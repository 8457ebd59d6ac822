"""The status as a Rich renderable. Job text enters only through `_create_text`, never as markup."""

from collections.abc import Iterable, Sequence

from rich.console import Console, Group, RenderableType
from rich.live import Live
from rich.panel import Panel
from rich.table import Table
from rich.text import Text

from epochfence.monitoring.summary import JobPhase, Summary, create_summary, select_transfers
from epochfence.monitoring.text import escape_control_characters, format_bytes, format_duration
from epochfence.protocol.status import GroupState, Status, TransferStatus

MAX_TABLE_ROWS = 5
MAX_GROUP_CELLS = 256
CELLS_PER_BLOCK = 8
CELLS_PER_ROW = 64
MAX_LISTED_SOURCES = 4
PHASE_STYLES: dict[JobPhase, str] = {
    "training": "green", "starting": "cyan", "stalled": "red", "finished": "blue",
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


def _create_text(text: object, style: str = "") -> Text:
    return Text(escape_control_characters(str(text)), style)


def _create_table(
    title: str, headers: Sequence[str], rows: Sequence[Iterable[object]], total_count: int = 0
) -> list[RenderableType]:
    if not rows:
        return []
    table = Table(box=None, pad_edge=False, header_style="dim")
    for header in headers:
        table.add_column(header, overflow="fold")
    for row in rows[:MAX_TABLE_ROWS]:
        table.add_row(*map(_create_text, row))
    total_count = max(total_count, len(rows))
    suffix = f" ({MAX_TABLE_ROWS} of {total_count})" if total_count > MAX_TABLE_ROWS else ""
    return [Text(f"\n{title}{suffix}", "bold"), table]


def _render_header(status: Status, summary: Summary) -> list[RenderableType]:
    saved_step = "none" if status.saved_step is None else status.saved_step
    headline = Text.assemble(
        (summary.phase.upper(), f"bold {PHASE_STYLES[summary.phase]}"),
        f"  saved step {saved_step}  epoch {status.epoch}  term {status.term}  ",
        _create_text(f"job {status.job_id or 'not started'}", "dim"),
    )
    lines: list[RenderableType] = [
        headline,
        Text(
            f"{summary.active_group_count} of {status.group_count} groups active "
            f"(minimum {status.min_replicas}), {status.batch_count} batches saved"
        ),
    ]
    lines += [Text(f"Suggestion: {suggestion}", "yellow") for suggestion in status.suggestions]
    if count := len(status.quarantined_batches):
        lines.append(Text(f"{count} batches quarantined; see `epochfence batches`", "yellow"))
    if status.saved_step_age_seconds is not None:
        age = format_duration(status.saved_step_age_seconds)
        lines.append(Text(f"step time {format_duration(status.step_seconds)}, saved {age} ago"))
    if status.stall_reason:
        body = Group(_create_text(status.stall_reason, "bold"), _create_text(summary.advice or ""))
        title = f"Stalled: {status.stall_kind}"
        lines.append(Panel(body, title=title, title_align="left", border_style="red"))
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


def render_status(status: Status) -> RenderableType:
    summary = create_summary(status)
    inactive = [g for g in status.group_details if g.state not in ("training", "spare", "finished")]
    inactive.sort(key=lambda group: group.state == "healing")  # The transfers list those too.
    return Group(
        *_render_header(status, summary),
        *_render_groups(status, summary),
        *_create_table(
            "Transfers",
            ("group", "snapshot", "sources", "rate", "ETA", "progress"),
            [_describe_transfer(transfer) for transfer in select_transfers(status, MAX_TABLE_ROWS)],
            len(status.transfers),
        ),
        *_create_table(
            "Groups that are not training",
            ("group", "state", "host", "last removal"),
            [(g.group, g.state, g.host or "-", g.detail or "-") for g in inactive],
        ),
        *_create_table(
            "Epochs",
            ("epoch", "age", "step", "groups", "cause"),
            [
                (e.number, format_duration(e.age_seconds), e.first_step, e.group_count, e.cause)
                for e in status.recent_epochs[::-1][:MAX_TABLE_ROWS]
            ],
        ),
        *_create_table(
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
    lines = [
        _create_text(reason, "bold"),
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
