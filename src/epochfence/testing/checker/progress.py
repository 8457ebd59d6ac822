"""P5's time limit. The clock stops only while the service or too many groups are unhealthy."""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

from epochfence.testing.checker.evidence import Evidence
from epochfence.testing.checker.faults import SERVICE, get_group
from epochfence.testing.checker.files import HistoryFile
from epochfence.testing.checker.messages import IMPAIRING_FAULTS

RESUME_LIMIT_SECONDS = 60.0
Period = tuple[float, float]


def _list_downtimes(files: list[HistoryFile]) -> Iterator[Period]:
    """Yield the periods in which none of the processes that wrote `files` ran."""
    exited_at = -math.inf
    for file in sorted(files, key=lambda file: file.spawned_at):
        if file.spawned_at > exited_at:
            yield exited_at, file.spawned_at
        exited_at = max(exited_at, file.exited_at)
    yield exited_at, math.inf


def _list_outages(evidence: Evidence, group_count: int) -> Iterator[tuple[int, Period]]:
    for period in _list_downtimes([service.file for service in evidence.services]):
        yield SERVICE, period
    for group, rank in {(group, 0) for group in range(group_count)}.union(evidence.members):
        for period in _list_downtimes([m.file for m in evidence.members.get((group, rank), ())]):
            yield group, period
    # A process of lightweight members has several groups, and the name of the first.
    groups_by_pid: dict[int | None, set[int]] = defaultdict(set)
    hosted_groups: dict[int, set[int]] = defaultdict(set)
    for member in evidence.list_members() if evidence.is_on_one_machine else ():
        groups_by_pid[member.file.pid].add(member.group)
    for _, start in evidence.faults.starts:
        hosted_groups[get_group(start)] |= groups_by_pid[start.pid]
    for fault in evidence.faults.periods:
        if fault.fault.name in IMPAIRING_FAULTS or fault.fault.is_final:
            for group in fault.groups.union(*(hosted_groups[group] for group in fault.groups)):
                yield group, (fault.started_at, fault.ended_at)


def _list_healthy_periods(evidence: Evidence) -> list[Period]:
    epochs = sorted(evidence.epochs.values(), key=lambda epoch: epoch.time)
    group_count = max(epoch.group_count for epoch in epochs)
    changes = [(time, 0, SERVICE) for time in evidence.faults.healthy_times]
    for group, (start, end) in _list_outages(evidence, group_count):
        changes += [(start, 1, group), (end, -1, group)] if start < end else []
    outage_counts: Counter[int] = Counter()
    periods, is_declared_healthy = [], False
    for (time, change, group), (end, _, _) in pairwise([*sorted(changes), (math.inf, 0, 0)]):
        outage_counts[group] += change
        if not outage_counts[group]:
            del outage_counts[group]
        # A `healthy` event holds until the next outage starts.
        is_declared_healthy = change == 0 or (is_declared_healthy and change < 0)
        epoch = epochs[max(0, bisect_right(epochs, time, key=lambda epoch: epoch.time) - 1)]
        outage_count = sum(index < epoch.group_count for index in outage_counts)
        has_quorum = epoch.group_count - outage_count >= epoch.min_replicas
        if time < end and (is_declared_healthy or (has_quorum and SERVICE not in outage_counts)):
            periods.append((time, end))
    return periods


def check_progress(evidence: Evidence, branches: list[Evidence]) -> None:
    if not evidence.epochs:
        return
    periods = _list_healthy_periods(evidence)
    saved = sorted(
        {
            (view.announced_at.get(step) or view.get_saved_time(step), step)
            for view in branches
            for step in view.announced_at.keys() | view.logged_at.keys()
        }
    )
    for (start, step), (end, _) in pairwise([(-math.inf, -1), *saved, (evidence.ended_at, 0)]):
        is_finished = step in evidence.final_steps and step + 1 not in evidence.commits
        if end - start <= RESUME_LIMIT_SECONDS or is_finished:
            continue
        seconds = sum(max(0.0, min(end, last) - max(start, first)) for first, last in periods)
        # A job progresses while even its fastest rank computes.
        if seconds <= RESUME_LIMIT_SECONDS + evidence.compute_seconds.get(step + 1, 0.0):
            continue
        text = (
            f"no step followed {f'step {step}' if step >= 0 else 'the start'} for {seconds:.1f} s"
        )
        if evidence.faults.is_present:
            evidence.add_violation("P5", f"{text} in which enough replicas were healthy")
        else:
            evidence.add_gap(("P5",), f"{text}, and no chaos.jsonl says which groups were healthy")
