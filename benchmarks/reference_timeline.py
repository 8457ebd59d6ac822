"""Where the time of a reference_deployment.py run went, from the members' histories.

A step starts when the first member is told to apply the previous update. Times include clock skew.
"""

import json
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from itertools import pairwise
from pathlib import Path
from statistics import median
from typing import NamedTuple

import msgspec
import numpy as np
from machine_limits import LIMITS_FILE_NAME, MachineLimits
from reference_schedule import (
    MACHINE_USAGE_FILE_NAME,
    PLAN_FILE_NAME,
    POWER_OFF_SECONDS,
    MachineSample,
    Plan,
)

from epochfence.testing.workload import BACKWARD_SHARE, WorkloadSettings, read_workload_file

Figures = dict[str, object]
Interval = tuple[float, float]
PHASES = ("update_started", "update_applied", "computed", "gradient_released", "reduced")
"""The events of a step's critical path. The update is that of the previous step."""
BACKGROUND_PHASES = ("update_synced", "update_saved")
DELAYS = ("previous_all_reduce", "update", "computation", "verification_or_commit", "all_reduce")
"""The interval that ends with each of PHASES."""
LISTED_MACHINE_COUNT = 5


class Process(NamedTuple):
    machine: str
    started_at: float
    steps: dict[int, dict[str, float]]
    start_times: dict[str, float]
    """The times of the events that lead to its first saved step."""


def update_start_times(times: dict[str, float], time: float, body: dict[str, object]) -> None:
    match body["type"]:
        case "Heal":
            times.setdefault("heal_started", time)
        case "RankPosition" if "heal_started" in times and "entered_epoch" not in times:
            times["healed"] = time
        case "EnterEpoch":
            times.setdefault("entered_epoch", time)
        case "Compute" if not body.get("is_warmup"):
            times.setdefault("computation_started", time)
        case "Reduced":
            times.setdefault("reduced", time)
        case "Promote" if "reduced" in times:
            times.setdefault("saved", time)


def read_process(path: Path) -> Process:
    """Return the last time of each event of each step."""
    steps: dict[int, dict[str, float]] = defaultdict(dict)
    requested_steps = {}
    header, *lines, _ = path.read_bytes().split(b"\n")
    created_at = json.loads(header)["time"]
    start_times = {"replica_created": created_at}
    for line in lines:
        if b'"kind":"command"' not in line[:60] and b'"kind":"reply"' not in line[:60]:
            continue
        event = msgspec.json.decode(line)
        time, body = event["time"], event["body"]
        if "step" in body and "request_id" in body and not body.get("is_warmup"):
            requested_steps[body["request_id"]] = body["step"]
        step = requested_steps.get(body.get("request_id"))
        update_start_times(start_times, time, body)
        match body["type"]:
            case "Promote":
                steps[body["value"]["step"] + 1]["update_saved"] = time
            case "EnterEpoch":
                steps[0].setdefault("entered_epoch", time)
            case _ if step is None:
                pass
            case "Apply":
                steps[step + 1]["update_started"] = time
            case "Applied" if started_at := steps[step + 1].get("update_started"):
                applied_at = started_at + body.get("apply_seconds", 0.0)
                steps[step + 1] |= {"update_applied": applied_at, "update_synced": time}
            case "Computed":  # This reply waits for the previous step's commit.
                steps[step] |= {
                    "compute_seconds": body["compute_seconds"],
                    "gradient_released": time,
                }
            case "Reduced":
                steps[step]["reduced"] = time
    for events in steps.values():
        if "update_applied" in events and "compute_seconds" in events:
            events["computed"] = events["update_applied"] + events["compute_seconds"]
    return Process(path.parents[1].name, created_at, dict(steps), start_times)


def get_percentiles(values: object, *percentiles: int) -> dict[str, float]:
    return {f"p{each}": round(float(np.percentile(values, each)), 3) for each in percentiles}


def measure_start(processes: list[Process]) -> Figures:
    """Seconds from the first member's Replica until each original member reached an event."""
    originals = [each for each in processes if "update_saved" in each.steps.get(2, ())]
    origin = min(each.started_at for each in originals)
    events = {
        "replica_created": [each.started_at for each in originals],
        "entered_epoch": [each.steps[0]["entered_epoch"] for each in originals],
        "step_0_saved": [t for each in originals if (t := each.steps[1].get("update_saved"))],
        "step_1_saved": [each.steps[2]["update_saved"] for each in originals],
    }
    return {name: get_percentiles(np.array(t) - origin, 50, 90, 100) for name, t in events.items()}


def measure_resume(processes: list[Process], interval: Interval) -> Figures:
    """Seconds from the power's return until each restarted member reached an event."""
    origin, seconds = interval[0] + POWER_OFF_SECONDS, defaultdict(list)
    for process in processes:
        for name, time in process.start_times.items():
            if origin <= process.started_at and time < interval[1]:
                seconds[name].append(time - origin)
    return {
        name: {"count": len(values), **get_percentiles(values, 0, 50, 90, 100)}
        for name, values in seconds.items()
    }


class StepTimes(NamedTuple):
    origin: float
    machines: list[str]
    times: np.ndarray
    """A row per member, with the seconds from `origin` to PHASES and BACKGROUND_PHASES."""


def collect_steps(processes: list[Process], member_count: int) -> dict[int, StepTimes]:
    """Return the steps in which every member went through every phase."""
    names, rows = PHASES + BACKGROUND_PHASES, defaultdict(list)
    for process in processes:
        for step, events in process.steps.items():
            if all(name in events for name in names):
                rows[step].append((process.machine, [events[name] for name in names]))
    steps = {}
    for step, members in sorted(rows.items()):
        if len(members) == member_count:
            machines, times = zip(*members, strict=True)
            origin = min(row[0] for row in times)
            steps[step] = StepTimes(origin, list(machines), np.array(times) - origin)
    return steps


def measure_shares(step: StepTimes) -> dict[str, float]:
    """Return the members' mean seconds in each state, until 90% have the step's update."""
    path = step.times[:, : len(PHASES)]
    end = np.percentile(path[:, -1], 90)
    bounds = np.maximum.accumulate(np.minimum(path, end), axis=1)
    shares = dict(zip(DELAYS, np.diff(bounds, prepend=0).mean(axis=0), strict=True))
    waiting = (np.minimum(bounds[:, -2].max(), bounds[:, -1]) - bounds[:, -2]).mean()
    shares["waiting_for_last_gradient"] = waiting
    shares["all_reduce"] -= waiting
    shares["waiting_for_next_update"] = (end - bounds[:, -1]).mean()
    return shares


def explain_tail(steps: list[StepTimes], limits: dict[str, MachineLimits]) -> Figures:
    """Name the machines that finished their gradients last, and where they lost the time."""
    last_machines, excesses = Counter(), []
    for step in steps:
        delays = np.diff(step.times[:, : PHASES.index("computed") + 1], prepend=0)
        last = delays.sum(axis=1).argmax()
        last_machines[step.machines[last]] += 1
        excesses.append(delays[last] - np.median(delays, axis=0))
    return {
        "excess_seconds": dict(zip(DELAYS, np.mean(excesses, axis=0).round(3), strict=False)),
        "distinct_machine_count": len(last_machines),
        "machines": {
            name: {"step_count": count, "limits": msgspec.to_builtins(limits.get(name))}
            for name, count in last_machines.most_common(LISTED_MACHINE_COUNT)
        },
    }


def measure_machines(directory: Path, interval: Interval) -> Figures:
    """Return the percentiles over the machines of each mean rate in `interval`."""
    rates = defaultdict(list)
    for path in directory.rglob(MACHINE_USAGE_FILE_NAME):
        samples = msgspec.json.Decoder(MachineSample).decode_lines(path.read_bytes())
        first, *_, last = (each for each in samples if interval[0] <= each.time <= interval[1])
        for name in ("user", "system", "softirq", "iowait", "steal", "idle"):
            cpu_seconds = last.cpu_seconds[name] - first.cpu_seconds[name]
            rates[f"{name}_cores"].append(cpu_seconds / (last.time - first.time))
        for name, field, scale in (
            ("member_cores", "member_cpu_seconds", 1),
            ("sent_mb_per_second", "sent_bytes", 1e-6),
            ("written_mb_per_second", "written_bytes", 1e-6),
            ("disk_busy_share", "disk_busy_seconds", 1),
        ):
            difference = getattr(last, field) - getattr(first, field)
            rates[name].append(scale * difference / (last.time - first.time))
    return {name: get_percentiles(values, 50, 90, 100) for name, values in rates.items()}


def compute_limit(
    workload: WorkloadSettings, plan: Plan, group_count: int, limits: list[MachineLimits]
) -> Figures:
    """The least step time of plain training, if every machine were as fast as the median.

    The update reads and writes the state, as a copy does. A ring all-reduce can start with the
    first gradient tensor, and its hops between the groups of one machine are free.
    """
    groups_per_machine = group_count / plan.machine_count
    copy_rate = median(each.copy_rate for each in limits)
    update_seconds = groups_per_machine * workload.state_bytes / copy_rate
    sent_bytes = 2 * (1 - 1 / plan.machine_count) * workload.gradient_bytes
    transfer_seconds = sent_bytes / median(each.network_rate for each in limits)
    overlap = BACKWARD_SHARE * (1 - 1 / workload.gradient_tensor_count) * workload.compute_seconds
    exposed_seconds = max(
        transfer_seconds - overlap, transfer_seconds / workload.gradient_tensor_count
    )
    return {
        "update_seconds": round(update_seconds, 3),
        "transfer_seconds": round(transfer_seconds, 3),
        "step_seconds": round(update_seconds + workload.compute_seconds + exposed_seconds, 3),
        "gb_per_second": {
            name: get_percentiles([getattr(each, name) / 1e9 for each in limits], 0, 10, 50, 100)
            for name in MachineLimits.__struct_fields__[1:]
        },
    }


def create_timeline(directory: Path) -> Figures:
    """Phases are medians over the steps of the first phase of the plan, which has no crashes."""
    plan = msgspec.json.decode(next(directory.rglob(PLAN_FILE_NAME)).read_bytes(), type=Plan)
    workload, paths = read_workload_file(directory), list(directory.rglob("group-*.jsonl"))
    if workload is None or plan.phases[0].crash_interval:
        raise SystemExit(f"{directory} needs a workload file, and a first phase without crashes")
    _, (start, end) = plan.list_phase_intervals()[0]
    with ProcessPoolExecutor(8) as pool:
        processes = list(pool.map(read_process, paths))
    group_count = len({path.name.split("-")[1] for path in paths})
    complete = collect_steps(processes, group_count * workload.group_size)
    pairs = [
        (step, following.origin - step.origin)
        for (index, step), (next_index, following) in pairwise(complete.items())
        if next_index == index + 1 and start <= step.origin and following.origin <= end
    ]
    if not pairs:
        raise SystemExit(f"the first phase of {directory} has no step with all members")
    steps, durations = zip(*pairs, strict=True)
    limits = {
        path.parent.name: msgspec.json.decode(path.read_bytes(), type=MachineLimits)
        for path in directory.rglob(LIMITS_FILE_NAME)
    }
    phases = np.median([np.percentile(step.times, (50, 90, 100), axis=0) for step in steps], axis=0)
    shares = list(map(measure_shares, steps))
    return {
        "step_count": len(steps),
        "step_seconds": get_percentiles(durations, 0, 50, 99),
        "limit": limits and compute_limit(workload, plan, group_count, list(limits.values())),
        "start": measure_start(processes),
        "resumes": [measure_resume(processes, span) for _, span in plan.list_power_losses()],
        "phases_p50_p90_last": dict(
            zip(PHASES + BACKGROUND_PHASES, phases.T.round(3).tolist(), strict=True)
        ),
        "seconds_until_p90": {
            name: round(np.mean([each[name] for each in shares]), 3) for name in shares[0]
        },
        "commit_seconds": get_percentiles(
            [step.times[:, -1] - step.times[:, -2].max() for step in steps], 50, 99
        ),
        "machines": measure_machines(directory, (start, end)),
        "tail": explain_tail(list(steps), limits),
    }
