"""The result of a check."""

import statistics
from collections import Counter
from typing import Literal

from msgspec import Struct

Promise = Literal["P1", "P2", "P3", "P4", "P5", "P6", "P7", "P8"]
PROMISE_TITLES: dict[Promise, str] = {
    "P1": "saved steps are acknowledged, identical and correct",
    "P2": "only verified state contributes",
    "P3": "old epochs, terms and incarnations change nothing",
    "P4": "transfers end explicitly",
    "P5": "no step below the minimum, and progress resumes",
    "P6": "survivors are not disturbed",
    "P7": "no saved step is lost",
    "P8": "every batch is used exactly once",
}
MAX_PRINTED_VIOLATIONS = 5


class Violation(Struct, frozen=True):
    promise: Promise
    text: str

    def __str__(self) -> str:
        return f"{self.promise}: {self.text}"


class Gap(Struct, frozen=True):
    """Missing evidence, without which `promises` cannot be confirmed."""

    promises: tuple[Promise, ...]
    text: str

    def __str__(self) -> str:
        return f"inconclusive ({', '.join(self.promises)}): {self.text}"


class StepSummary(Struct, frozen=True):
    step: int
    time: float
    """The Unix time at which the first member learned that the step was saved."""
    epoch: int
    contributor_count: int


class EpochSummary(Struct, frozen=True):
    number: int
    time: float
    first_step: int
    groups: tuple[int, ...]
    cause: str


class TransferSummary(Struct):
    transfer_id: str
    group: int
    epoch: int
    snapshot_step: int
    opened_at: float
    ended_at: float | None = None
    state: str = "open"
    reason: str = ""


class FaultStall(Struct, frozen=True):
    """The longest gap between saved steps around a fault and its rejoin, less one normal step."""

    fault: str
    time: float
    seconds: float


class CheckReport(Struct, frozen=True):
    verdict: Literal["passed", "failed", "inconclusive"]
    violations: list[Violation]
    missing_evidence: list[Gap]
    counts: dict[str, int]
    """What was checked. Names that start with `unverified_` count what could not be."""
    steps: list[StepSummary]
    epochs: list[EpochSummary]
    transfers: list[TransferSummary]
    stalls: list[FaultStall]
    recovery_seconds: list[float]
    """The time from each `healthy` event to the next saved step."""
    step_seconds: float | None
    """The median gap between saved steps."""
    longest_gap_seconds: float | None
    goodput: float | None
    """Saved gradients per group and `compute_seconds`; 1.0 is a job that only computes."""

    @property
    def saved_step(self) -> int | None:
        return self.steps[-1].step if self.steps else None

    def list_failures(self) -> list[str]:
        """Return the violations and the missing evidence. Empty only if the check passed."""
        return [*map(str, self.violations), *map(str, self.missing_evidence)]


def _format_promise(report: CheckReport, promise: Promise) -> list[str]:
    texts = [violation.text for violation in report.violations if violation.promise == promise]
    gaps = [gap.text for gap in report.missing_evidence if promise in gap.promises]
    verdict = "VIOLATED" if texts else "inconclusive" if gaps else "holds"
    texts = texts or gaps
    lines = [f"{promise} {verdict:8} {PROMISE_TITLES[promise]}"]
    lines += [f"     {text}" for text in texts[:MAX_PRINTED_VIOLATIONS]]
    if len(texts) > MAX_PRINTED_VIOLATIONS:
        lines.append(f"     and {len(texts) - MAX_PRINTED_VIOLATIONS} more")
    return lines


def format_report(report: CheckReport) -> str:
    lines = [line for promise in PROMISE_TITLES for line in _format_promise(report, promise)]
    lines += ["", *(f"{name.replace('_', ' ')}: {count}" for name, count in report.counts.items())]
    for state, count in Counter(transfer.state for transfer in report.transfers).items():
        lines.append(f"{state} transfers: {count}")
    if report.step_seconds is not None:
        lines.append(
            f"step time: median {report.step_seconds:.3f} s, max {report.longest_gap_seconds:.3f} s"
        )
    if durations := [stall.seconds for stall in report.stalls]:
        lines.append(
            f"stall over {len(durations)} faults: median {statistics.median(durations):.3f} s, "
            f"max {max(durations):.3f} s"
        )
    if report.goodput is not None:
        lines.append(f"goodput: {report.goodput:.3f}")
    verdict = report.verdict.upper()
    if report.violations:
        verdict += f": {len(report.violations)} violations"
    return "\n".join([*lines, "", f"{verdict} (saved step {report.saved_step})"])
