"""The demo: a scenario with a kill and a second kill during the heal, shown live."""

from rich.console import Console, Group, RenderableType
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.table import Table
from rich.text import Text

from epochfence.protocol.status import Status, TransferStatus
from epochfence.testing.chaos.fault_schema import Kill
from epochfence.testing.chaos.results import Result
from epochfence.testing.chaos.runner import Observer, run_scenario
from epochfence.testing.chaos.scenario import Bounds, ClusterSettings, Expectations, Scenario
from epochfence.testing.workload import WorkloadSettings

MEBIBYTE = 1 << 20
PLAIN_LINE_SECONDS = 2.0
PROGRESS_BAR_WIDTH = 24
_STATE_STYLES = {"training": "green", "healing": "yellow", "absent": "red", "silent": "red"}

DEMO_SCENARIO = Scenario(
    description=(
        "4 groups of 2 ranks train with 256 MiB of state per group. A member is killed and loses "
        "its disk. While it copies the state back, the group that it copies from is killed too."
    ),
    # With the default minimum of 3, the two survivors would have to wait for the heal.
    cluster=ClusterSettings(groups=4, min_replicas=2, copy_seconds=10.0),
    workload=WorkloadSettings(state_bytes=256 * MEBIBYTE, group_size=2),
    faults=(
        Kill(target=(3,), rank=1, at_seconds=4.0, duration=2.0, disk="empty"),
        Kill(target="source", copy_fraction=0.4, duration=2.0, disk="empty"),
    ),
    expect=Expectations(removals=Bounds(min=2), heals_finished=Bounds(min=2)),
)


def _describe_transfer(transfer: TransferStatus) -> str:
    progress = transfer.progress
    if progress.verified_bytes < progress.total_bytes:
        return (
            f"copying step {transfer.snapshot_step}, {progress.verified_bytes // MEBIBYTE} of "
            f"{progress.total_bytes // MEBIBYTE} MiB"
        )
    return f"replaying, at step {progress.step}" if progress.step > 0 else "planning"


def _describe_job(status: Status) -> str:
    step_time = f", {status.step_seconds:.2f} s per step" if status.step_seconds else ""
    stall = f", stalled: {status.stall_reason}" if status.stall_reason else ""
    return f"saved step {status.saved_step or 0} in epoch {status.epoch}{step_time}{stall}"


class PlainObserver(Observer):
    """Adds a progress line at fixed intervals."""

    _next_line_seconds = PLAIN_LINE_SECONDS

    def show_status(self, status: Status) -> None:
        super().show_status(status)
        if self.elapsed_seconds >= self._next_line_seconds:
            self._next_line_seconds = self.elapsed_seconds + PLAIN_LINE_SECONDS
            heals = [f"group {t.group} {_describe_transfer(t)}" for t in status.transfers]
            self.show_event("; ".join([_describe_job(status), *heals]))


class LiveObserver(Observer):
    """Keeps a table of the groups below the events."""

    def __init__(self, live: Live) -> None:
        super().__init__(lambda line: live.console.print(Text(line)))
        self._live = live

    def show_status(self, status: Status) -> None:
        super().show_status(status)
        transfers = {transfer.group: transfer for transfer in status.transfers}
        table = Table.grid(padding=(0, 2))
        for details in status.group_details:
            state = Text(f"{details.state:8}", _STATE_STYLES.get(details.state, ""))
            cells: list[RenderableType] = [f"group {details.group}", state]
            if transfer := transfers.get(details.group):
                total, verified = transfer.progress.total_bytes, transfer.progress.verified_bytes
                bar = ProgressBar(total or None, verified, PROGRESS_BAR_WIDTH)
                cells += [bar, _describe_transfer(transfer)]
            table.add_row(*cells)
        self._live.update(Group("", Text(_describe_job(status), "bold"), table))


def run_demo_scenario(scenario: Scenario = DEMO_SCENARIO) -> Result:
    console = Console(highlight=False)
    console.print(scenario.description, end="\n\n")
    if not console.is_terminal:
        return run_scenario(scenario, observer=PlainObserver(lambda line: print(line, flush=True)))
    with Live(console=console, transient=True) as live:
        return run_scenario(scenario, observer=LiveObserver(live))
