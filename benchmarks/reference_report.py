"""The figures of a reference_deployment.py run, from its checked history."""

import math
import re
import statistics
from collections import Counter
from collections.abc import Iterable, Sequence
from itertools import pairwise
from pathlib import Path

import msgspec
from reference_schedule import (
    MEMORY_FILE_NAME,
    PLAN_FILE_NAME,
    SERVICE_USAGE_FILE_NAME,
    Crash,
    MemorySample,
    Phase,
    Plan,
    ServiceSample,
)

from epochfence.state.memory import get_thread_limit
from epochfence.testing.checker import CheckReport, check_history
from epochfence.testing.checker.files import CHAOS_FILE_NAME
from epochfence.testing.workload import WorkloadSettings, read_workload_file

Figures = dict[str, object]
Interval = tuple[float, float]
KillTimes = dict[int, list[float]]
MAX_LISTED_ITEMS = 10
NEARBY_STEP_COUNT = 8
SERVICE_RESTART_SECONDS = 20.0


def summarize_values(values: Iterable[float]) -> Figures | None:
    if not (ordered := sorted(values)):
        return None
    figures = {"min": ordered[0], "median": statistics.median(ordered), "max": ordered[-1]}
    figures["mean"] = statistics.fmean(ordered)
    figures |= {f"p{each}": ordered[each * len(ordered) // 100] for each in (90, 99)}
    return {"count": len(ordered), **{name: round(value, 3) for name, value in figures.items()}}


def select_steps(report: CheckReport, intervals: Sequence[Interval]) -> list[tuple[float, int]]:
    """Return the duration and the batch count of each step that was saved in `intervals`."""
    return [
        (step.time - previous.time, step.contributor_count)
        for previous, step in pairwise(report.steps)
        if any(start <= step.time < end for start, end in intervals)
    ]


def measure_heal(report: CheckReport, plan: Plan, crash: Crash, group: int) -> Interval | None:
    """Return the times of the first transfer and the admission, unless it crashed again first."""
    later_times = (c.time for c in plan.crashes if group in c.groups and c.time > crash.time)
    end_time = min(later_times, default=math.inf)
    transfers = [
        t for t in report.transfers if t.group == group and crash.time < t.opened_at < end_time
    ]
    admissions = [t.ended_at for t in transfers if t.state == "completed" and t.ended_at]
    return (transfers[0].opened_at, admissions[0]) if admissions else None


def compute_ideals(
    plan: Plan, workload: WorkloadSettings, group_count: int, step_seconds: float
) -> Figures:
    """The heal rate limit covers only the snapshot. A machine's groups share its link equally."""
    link_rate = (plan.link_bytes_per_second or math.inf) * plan.machine_count / group_count
    ring_seconds = 2 * (1 - 1 / group_count) * workload.gradient_bytes / link_rate
    spare_rate = link_rate - workload.gradient_bytes / step_seconds
    group_rate_limit = workload.group_size * (plan.heal_rate_limit or math.inf)
    heal_seconds = workload.state_bytes / min(group_rate_limit, spare_rate)
    return {
        "ideal_step_seconds": round(workload.compute_seconds + ring_seconds, 3),
        "ideal_heal_seconds": round(heal_seconds, 3) or None,
    }


def read_kill_times(directory: Path) -> KillTimes:
    """Return by group when the fault logs record the kill of one of its processes."""
    kill_times: KillTimes = {}
    for path in directory.rglob(CHAOS_FILE_NAME):
        for event in msgspec.json.Decoder().decode_lines(path.read_bytes()):
            if event["kind"] == "fault" and event["body"]["name"] == "kill":
                for group in (each for each in event["body"]["targets"] if isinstance(each, int)):
                    kill_times.setdefault(group, []).append(event["time"])
    return kill_times


def has_crashed(kill_times: KillTimes, group: int, interval: Interval) -> bool:
    """A kill is recorded before its SIGKILL, so no tolerance is needed."""
    return any(interval[0] <= time <= interval[1] for time in kill_times.get(group, ()))


def measure_disturbances(report: CheckReport, plan: Plan, kill_times: KillTimes) -> Figures:
    """Count the removals and the transfer aborts of groups that did not crash."""
    removals: list[str] = []
    admitted_at: dict[int, float] = {}
    for previous, epoch in pairwise(report.epochs):
        admitted_at = {group: admitted_at.get(group, previous.time) for group in previous.groups}
        removals += [
            f"group {group} in epoch {epoch.number}: {epoch.cause}"
            for group in admitted_at.keys() - set(epoch.groups)
            if not has_crashed(kill_times, group, (admitted_at[group], epoch.time))
        ]
    aborts = Counter(
        re.sub(r"\d+", "N", t.reason)
        for t in report.transfers
        if t.ended_at and t.ended_at > plan.start_time and t.state != "completed"
        if not has_crashed(kill_times, t.group, (t.opened_at, t.ended_at))
    )
    restart_steps = (
        select_steps(report, [(time, time + SERVICE_RESTART_SECONDS)])
        for time in plan.service_restart_times
    )
    return {
        "healthy_removal_count": len(removals),
        "healthy_removals": removals[:MAX_LISTED_ITEMS],
        "live_transfer_aborts": aborts,
        "service_restart_gap_seconds": [round(max(s)[0], 3) if s else None for s in restart_steps],
    }


def measure_service(directory: Path) -> Figures:
    decoder = msgspec.json.Decoder(ServiceSample)
    paths = directory.rglob(SERVICE_USAGE_FILE_NAME)
    samples = [sample for path in paths for sample in decoder.decode_lines(path.read_bytes())]
    pairs = [(a, b, 8e-6 / (b.time - a.time)) for a, b in pairwise(samples)]
    return {
        "peak_mib": max((round(sample.peak_bytes / 2**20) for sample in samples), default=None),
        "received_mbit": summarize_values(
            (b.received_bytes - a.received_bytes) * scale for a, b, scale in pairs
        ),
        "sent_mbit": summarize_values(
            (b.sent_bytes - a.sent_bytes) * scale for a, b, scale in pairs
        ),
    }


def measure_epoch_stalls(report: CheckReport, interval: Interval) -> dict[str, list[float]]:
    """Return by kind the time by which each epoch's first two steps exceed the nearby median."""
    gaps = [later.time - earlier.time for earlier, later in pairwise(report.steps)]
    kinds: dict[int, str] = {}
    for previous, epoch in pairwise(report.epochs):
        if interval[0] <= epoch.time < interval[1] and 0 < epoch.first_step <= len(gaps):
            is_removal = not set(previous.groups).issubset(epoch.groups)
            if is_removal or epoch.first_step not in kinds:
                kinds[epoch.first_step] = "removal" if is_removal else "admission"
    stalls: dict[str, list[float]] = {"removal": [], "admission": []}
    for step, kind in kinds.items():
        nearby_gaps = gaps[max(0, step - NEARBY_STEP_COUNT) : step + NEARBY_STEP_COUNT]
        # A late first step can shorten the second, whose computation it overlaps.
        two_gaps = gaps[step - 1 : step + (step + 1 not in kinds)]
        stalls[kind].append(sum(two_gaps) - len(two_gaps) * statistics.median(nearby_gaps))
    return stalls


def measure_phase(
    report: CheckReport, plan: Plan, interval: Interval, step_seconds: float
) -> Figures:
    """`batch_goodput` is relative to all groups saving a step every `step_seconds`.

    `stall_goodput` counts only absent groups and stalls, so drift in the step time cancels out.
    """
    if not (steps := select_steps(report, [interval])):
        return {"step_seconds": None}
    group_count = max(len(epoch.groups) for epoch in report.epochs)
    total_seconds = sum(seconds for seconds, _ in steps)
    step_rate_ratio = len(steps) * step_seconds / total_seconds
    contributor_ratio = sum(count for _, count in steps) / group_count / len(steps)
    stalls = measure_epoch_stalls(report, interval)
    stall_ratio = sum(map(sum, stalls.values())) / total_seconds
    crashes = [crash for crash in plan.crashes if interval[0] <= crash.time < interval[1]]
    heals = [
        (crash.time, *heal)
        for crash in crashes
        for group in crash.groups
        if (heal := measure_heal(report, plan, crash, group))
    ]
    return {
        "crash_count": len(crashes),
        "step_seconds": summarize_values(seconds for seconds, _ in steps),
        "step_rate_ratio": round(step_rate_ratio, 4),
        "contributor_ratio": round(contributor_ratio, 4),
        "batch_goodput": round(contributor_ratio * step_rate_ratio, 4),
        "stall_goodput": round(contributor_ratio * (1 - stall_ratio), 4),
        **{f"{kind}_stall_seconds": summarize_values(values) for kind, values in stalls.items()},
        "heal_seconds": summarize_values(end - start for _, start, end in heals),
        "absent_seconds": summarize_values(end - crash_time for crash_time, _, end in heals),
    }


def measure_memory(samples: list[MemorySample], interval: Interval) -> Figures:
    selected = [sample for sample in samples if interval[0] <= sample.time < interval[1]]
    return {
        "resident_mib": summarize_values(n / 2**20 for s in selected for n in s.resident_bytes),
        "peak_mib": summarize_values(n / 2**20 for s in selected for n in s.peak_bytes),
    }


def measure_phases(directory: Path, report: CheckReport, plan: Plan) -> Figures:
    phases = plan.list_phase_intervals()
    group_count = max((len(epoch.groups) for epoch in report.epochs), default=0)
    steps = select_steps(report, [span for phase, span in phases if phase == Phase(phase.seconds)])
    baseline = [seconds for seconds, contributor_count in steps if contributor_count == group_count]
    if not baseline or (workload := read_workload_file(directory)) is None:
        return {}
    step_seconds = statistics.fmean(baseline)
    decoder = msgspec.json.Decoder(MemorySample)
    paths = directory.rglob(MEMORY_FILE_NAME)
    samples = [sample for path in paths for sample in decoder.decode_lines(path.read_bytes())]
    return {
        "machine_count": plan.machine_count,
        "member_count": workload.group_size * group_count,
        "shard_mib": workload.state_bytes / workload.group_size / 2**20,
        "update_mib": workload.gradient_bytes / workload.group_size / 2**20,
        "fault_free_step_seconds": round(step_seconds, 4),
        **compute_ideals(plan, workload, group_count, step_seconds),
        "service": measure_service(directory),
        "phases": [
            phase._asdict()
            | measure_phase(report, plan, interval, step_seconds)
            | measure_memory(samples, interval)
            for phase, interval in phases
        ],
    }


def create_report(directory: Path) -> Figures:
    report = check_history(directory, max_process_count=get_thread_limit())
    figures: Figures = {
        "verdict": report.verdict,
        "violation_count": len(report.violations),
        "failures": report.list_failures()[:MAX_LISTED_ITEMS],
        "counts": report.counts,
        "longest_gap_seconds": report.longest_gap_seconds,
        "resume_seconds": summarize_values(report.recovery_seconds),
    }
    if plan_path := next(directory.rglob(PLAN_FILE_NAME), None):
        plan = msgspec.json.decode(plan_path.read_bytes(), type=Plan)
        figures |= measure_disturbances(report, plan, read_kill_times(directory))
        figures |= measure_phases(directory, report, plan)
    return figures
