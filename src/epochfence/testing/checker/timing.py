"""Everything that reads clocks: P5's time limit, stalls and goodput."""

import math
from bisect import bisect_right
from itertools import pairwise

from epochfence.testing.checker.batches import Batches
from epochfence.testing.checker.evidence import Evidence
from epochfence.testing.checker.report import Stall, StepSummary

RESUME_LIMIT_SECONDS = 60.0
REJOIN_STEP_COUNT = 2
"""An admitted group first contributes to the second step of its epoch."""


def summarize_steps(evidence: Evidence, batches: list[Batches]) -> list[StepSummary]:
    summaries, time = [], 0.0
    for step, assigned in enumerate(batches):
        # Clocks of different machines may disagree about the order.
        time = max(time, evidence.announced_at.get(step, evidence.logged_at.get(step, time)))
        epoch = min(commit.epoch for commit in evidence.commits[step])
        summaries.append(StepSummary(step, time, epoch, len(assigned)))
    return summaries


def _find_next_fault(evidence: Evidence, time: float) -> float:
    times = (e.time for e in evidence.chaos_events if e.kind == "fault" and e.time > time)
    return min(times, default=math.inf)


def check_progress(evidence: Evidence, steps: list[StepSummary]) -> list[float]:
    """Check the periods from a `healthy` event to the next fault. Returns the recovery times."""
    times = [step.time for step in steps]
    is_finished = bool(steps) and steps[-1].step >= evidence.final_step >= 0
    recovery_seconds = []
    for start in (event.time for event in evidence.chaos_events if event.kind == "healthy"):
        end = min(
            _find_next_fault(evidence, start), times[-1] if is_finished else evidence.ended_at
        )
        saved_times = times[bisect_right(times, start) : bisect_right(times, end)]
        for earlier, later in pairwise([start, *saved_times, end]):
            if later - earlier > RESUME_LIMIT_SECONDS:
                evidence.add_violation(
                    "P5",
                    f"no step followed step {bisect_right(times, earlier) - 1} for "
                    f"{later - earlier:.1f} s, although enough replicas were healthy",
                )
        if saved_times:
            recovery_seconds.append(saved_times[0] - start)
            evidence.counts["healthy_periods"] += 1
        elif end > start:
            evidence.counts["unverified_healthy_periods"] += 1
    return recovery_seconds


def _find_rejoin_end(evidence: Evidence, times: list[float], start: float, limit: float) -> float:
    """Return when the fault at `start` has no more effect, at the latest `limit`."""
    epochs = [epoch for _, epoch in sorted(evidence.epochs.items()) if start < epoch.time < limit]
    if not epochs or epochs[-1].number not in evidence.admitting_epochs:
        return limit
    ends = [e.time for e in evidence.chaos_events if e.kind == "fault_end" and e.time < limit]
    index = bisect_right(times, max([epochs[-1].time, *ends])) + REJOIN_STEP_COUNT
    return min(times[index], limit) if index < len(times) else limit


def measure_stalls(
    evidence: Evidence, steps: list[StepSummary], step_seconds: float
) -> list[Stall]:
    times = [step.time for step in steps]
    stalls = []
    for event in evidence.chaos_events:
        first = bisect_right(times, event.time)
        if event.kind != "fault" or first == 0 or times[-1] <= event.time:
            continue
        end = _find_rejoin_end(evidence, times, event.time, _find_next_fault(evidence, event.time))
        window = times[first - 1 : max(first + 1, bisect_right(times, end))]
        gap = max(later - earlier for earlier, later in pairwise(window))
        stalls.append(Stall(event.body["name"], event.time, max(0.0, gap - step_seconds)))
    return stalls


def compute_goodput(evidence: Evidence, steps: list[StepSummary], seconds: float) -> float | None:
    """Count from saved step 1 on, since its gradients are computed during the start-up."""
    if len(steps) < 3 or not seconds or steps[-1].time == steps[1].time:
        return None
    group_count = max(epoch.group_count for epoch in evidence.epochs.values())
    batch_count = sum(step.contributor_count for step in steps[2:])
    return batch_count * seconds / (group_count * (steps[-1].time - steps[1].time))
