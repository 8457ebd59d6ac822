"""The figures of a history: step times, recovery times, stalls and goodput."""

import math
from bisect import bisect_right
from itertools import pairwise

from epochfence.testing.checker.batches import Batches
from epochfence.testing.checker.evidence import Evidence
from epochfence.testing.checker.report import FaultStall, StepSummary

REJOIN_STEP_COUNT = 2
"""An admitted group first contributes to the second step of its epoch."""


def summarize_steps(evidence: Evidence, batches: list[Batches]) -> list[StepSummary]:
    summaries, time = [], 0.0
    for step, assigned in enumerate(batches):
        # Clocks of different machines may disagree about the order.
        time = max(time, evidence.announced_at.get(step, evidence.logged_at.get(step, time)))
        epoch = min(commit.epoch for commit in evidence.commits[step])
        summaries.append(StepSummary(step, time, epoch, sum(map(len, assigned.values()))))
    return summaries


def _find_next_fault(evidence: Evidence, time: float) -> float:
    times = (fault.started_at for fault in evidence.faults.periods if fault.started_at > time)
    return min(times, default=math.inf)


def measure_recoveries(evidence: Evidence, steps: list[StepSummary]) -> list[float]:
    """Return the time from each `healthy` event to a saved step that precedes the next fault."""
    times = [step.time for step in steps]
    recovery_seconds = []
    for start in evidence.faults.healthy_times:
        index = bisect_right(times, start)
        if index < len(times) and times[index] <= _find_next_fault(evidence, start):
            recovery_seconds.append(times[index] - start)
    return recovery_seconds


def _find_rejoin_end(evidence: Evidence, times: list[float], start: float, limit: float) -> float:
    """Return when the fault at `start` has no more effect, at the latest `limit`."""
    epochs = [epoch for _, epoch in sorted(evidence.epochs.items()) if start < epoch.time < limit]
    if not epochs or epochs[-1].number not in evidence.admitting_epochs:
        return limit
    ends = [fault.ended_at for fault in evidence.faults.periods if fault.ended_at < limit]
    index = bisect_right(times, max([epochs[-1].time, *ends])) + REJOIN_STEP_COUNT
    return min(times[index], limit) if index < len(times) else limit


def measure_stalls(
    evidence: Evidence, steps: list[StepSummary], step_seconds: float
) -> list[FaultStall]:
    times = [step.time for step in steps]
    stalls = []
    for period in evidence.faults.periods:
        start = period.started_at
        first = bisect_right(times, start)
        if first == 0 or times[-1] <= start:
            continue
        end = _find_rejoin_end(evidence, times, start, _find_next_fault(evidence, start))
        window = times[first - 1 : max(first + 1, bisect_right(times, end))]
        gap = max(later - earlier for earlier, later in pairwise(window))
        stalls.append(FaultStall(period.fault.name, start, max(0.0, gap - step_seconds)))
    return stalls


def compute_goodput(evidence: Evidence, steps: list[StepSummary], seconds: float) -> float | None:
    """Count from saved step 1 on, since its gradients are computed during the start-up."""
    if len(steps) < 3 or not seconds or steps[-1].time == steps[1].time:
        return None
    group_counts = {number: epoch.group_count for number, epoch in evidence.epochs.items()}
    group_seconds = sum(
        (later.time - earlier.time) * group_counts.get(later.epoch, later.contributor_count or 1)
        for earlier, later in pairwise(steps[1:])
    )
    return sum(step.contributor_count for step in steps[2:]) * seconds / group_seconds
