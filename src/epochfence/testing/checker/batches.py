"""P8: the batches of each saved step, from the epoch records and from what members did."""

import heapq
import sys
import zlib
from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass
from itertools import chain, islice
from typing import NamedTuple

from epochfence.testing.checker.completeness import is_loss_explained
from epochfence.testing.checker.evidence import Epoch, Evidence, ReportedBatches
from epochfence.testing.checker.messages import Schedule
from epochfence.testing.checker.stream_order import order_batches

Batches = dict[int, tuple[int, ...]]
MAX_LISTED_BATCHES = 8
QUARANTINE_ATTEMPT_COUNT = 3


class _Assignment(NamedTuple):
    """The batches of a step according to an epoch that saved it."""

    step: int
    epoch: Epoch
    is_adopted: bool
    batches: Batches


def _list_schedules(evidence: Evidence, epoch: Epoch) -> list[Schedule]:
    """Return the schedule of the epoch's record, then those of its revisions."""
    by_attempt = {0: epoch.record.schedule}
    for revision in evidence.revisions.get(epoch.number, ()):
        if by_attempt.setdefault(revision.attempt, revision.schedule) != revision.schedule:
            text = f"attempt {revision.attempt} of epoch {epoch.number} has two schedules"
            evidence.add_violation("P3", text)
    return [by_attempt[attempt] for attempt in sorted(by_attempt)]


def _list_fresh(schedule: Schedule, offset: int, count: int) -> list[int]:
    """Return `count` indexes, after `offset` others, from `next_index` on that are not skipped."""
    fresh: list[int] = []
    first = schedule.next_index
    for start, stop in [*sorted(schedule.skipped), (sys.maxsize, sys.maxsize)]:
        run = range(first, start)
        fresh += run[offset : offset + count - len(fresh)]
        first, offset = max(first, stop), max(0, offset - len(run))
    return fresh


def _list_rows(schedule: Schedule) -> list[Batches]:
    rows: list[Batches] = [{g: (index,) for g, index in row.items()} for row in schedule.rows]
    return [*schedule.batch_lists, *rows]


def _count_batches(schedule: Schedule, first_step: int, end_step: int) -> int:
    """Return the size of a range of steps that have no explicit rows."""
    total = 0
    for start, count in reversed(schedule.batch_counts or [(0, len(schedule.contributors))]):
        total += count * len(range(max(start, first_step), end_step))
        end_step = min(start, end_step)
    return total


def _list_lengths(schedule: Schedule, count: int) -> list[int]:
    """After one batch each, if there are enough, the earliest finish times get the batches."""
    shares = schedule.shares or [1] * len(schedule.contributors)
    minimum = int(count >= len(shares))
    lengths, remaining = [minimum] * len(shares), count - minimum * len(shares)
    finish_times = (
        (length / share, index)
        for index, share in enumerate(shares)
        for length in range(minimum + 1, minimum + 1 + remaining)
    )
    for _, index in heapq.nsmallest(remaining, finish_times):
        lengths[index] += 1
    return lengths


def _assign_batches(schedules: list[Schedule], step: int) -> Batches:
    """Explicit rows come first. Later steps assign `returned`, then count up from `next_index`."""
    schedule = schedules[bisect_right(schedules, step, lo=1, key=lambda s: s.first_step) - 1]
    pool_step = schedule.first_step + len(schedule.batch_lists) + len(schedule.rows)
    if step < pool_step:
        return _list_rows(schedule)[step - pool_step] if step >= schedule.first_step else {}
    start, count = (
        _count_batches(schedule, pool_step, step),
        _count_batches(schedule, step, step + 1),
    )
    returned = schedule.returned[start : start + count]
    offset = max(0, start - len(schedule.returned))
    indexes = [*returned, *_list_fresh(schedule, offset, count - len(returned))]
    if schedule.stream_count and indexes:
        indexes = order_batches(indexes, schedule.stream_count)
    pool = iter(indexes)
    lengths = zip(schedule.contributors, _list_lengths(schedule, count), strict=False)
    return {group: tuple(sorted(islice(pool, length))) for group, length in lengths if length}


@dataclass(frozen=True)
class _EarlierBatches:
    """What earlier jobs have consumed: the first `count` indexes that are not `pending`."""

    count: int = 0
    pending: frozenset[int] = frozenset()

    @property
    def end_index(self) -> int:
        return self.count + len(self.pending)

    def __contains__(self, index: int) -> bool:
        return index < self.end_index and index not in self.pending


def _list_scheduled(schedule: Schedule) -> list[int]:
    return [*(i for row in _list_rows(schedule) for i in chain(*row.values())), *schedule.returned]


def _find_earlier_batches(evidence: Evidence, schedule: Schedule) -> _EarlierBatches:
    """Return the position that a leader asked for and that best fits the first `schedule`."""
    scheduled = _list_scheduled(schedule)
    return min(
        (_EarlierBatches(*position) for position in evidence.batch_positions),
        key=lambda earlier: (
            abs(earlier.count + len(scheduled) - schedule.next_index),
            sum(index in earlier for index in scheduled),
        ),
        default=_EarlierBatches(),
    )


def _check_pool(
    evidence: Evidence,
    epoch: Epoch,
    schedule: Schedule,
    earlier: _EarlierBatches,
    used: dict[int, int],
    highest: int,
) -> None:
    """Every index below `next_index` is consumed, scheduled or quarantined, exactly once."""
    quarantined = schedule.quarantined
    for batch in quarantined:
        if len(batch.groups) < QUARANTINE_ATTEMPT_COUNT:
            text = f"quarantines batch {batch.batch_index} after {len(batch.groups)} attempts"
            evidence.add_violation("P8", f"epoch {epoch.number} {text}")
    scheduled = [*_list_scheduled(schedule), *(batch.batch_index for batch in quarantined)]
    pending = set(scheduled)
    omitted = [range(start, min(stop, schedule.next_index)) for start, stop in schedule.skipped]
    if (
        len(pending) < len(scheduled)
        or not used.keys().isdisjoint(pending)
        or any(index in earlier for index in pending)
        or max([highest, earlier.end_index - 1, *pending]) >= schedule.next_index
    ):
        evidence.add_violation("P8", f"epoch {epoch.number} issues a batch a second time")
    elif earlier.count + len(used) + len(pending) + sum(map(len, omitted)) < schedule.next_index:
        starts = [
            earlier.end_index,
            *(max(earlier.end_index, each.stop) for each in omitted if each),
        ]
        stops = [*(each.start for each in omitted if each), schedule.next_index]
        expected = earlier.pending.union(*map(range, starts, stops))
        skipped = sorted(expected.difference(used, pending))
        evidence.add_violation(
            "P8",
            f"epoch {epoch.number} skips {len(skipped)} batches, starting with "
            f"{skipped[:MAX_LISTED_BATCHES]}",
        )


def _format_list(indexes: tuple[int, ...] | None) -> str:
    return ", ".join(map(str, indexes or [None]))


def _check_adopted_gradients(
    evidence: Evidence, step: int, group_size: int, group: int, indexes: tuple[int, ...]
) -> None:
    for rank in range(group_size):
        members, time = evidence.members.get((group, rank), []), evidence.get_saved_time(step)
        gradients = [
            gradient
            for member in members
            for gradient in member.contributions.get(step, ())
            if gradient.batch_indexes == indexes and gradient.is_finished
        ]
        subject = f"adopted step {step} counts batch {_format_list(indexes)}"
        subject += f", but rank {rank} of group {group}"
        files = [member.file for member in members if member.committed_step < step]
        if gradients and all(gradient.is_intact is False for gradient in gradients):
            evidence.add_violation("P2", f"{subject} computed it on corrupt state")
        elif not gradients and not any(
            is_loss_explained(evidence, group, files, bound)
            for bound in (evidence.get_saved_time(step - 1), time)
        ):
            evidence.add_absence("P8", f"{subject} never contributed it")


def _check_contribution(evidence: Evidence, assignment: _Assignment, group: int) -> None:
    step, epoch, is_adopted, assigned = assignment
    key, expected = (epoch.number, step), assigned.get(group)
    # The contributors of an adopted step may have left since.
    if is_adopted and expected is not None:
        if epoch.has_data_plane:
            _check_adopted_gradients(evidence, step, epoch.group_size, group, expected)
        else:  # A lightweight member obtains an update without its peers.
            evidence.counts["unverified_adopted_batches"] += 1
    if group not in epoch.groups:
        return
    acknowledged = {
        (sent.batch_index, sent.list_digest)
        for leader in evidence.find_participants(epoch, group, 0)
        for sent in leader.acknowledgements.get(key, ())
    }
    # An acknowledgement has the lowest batch of a list, and a digest if the list has several.
    lowest = expected[0] if expected else None
    expected_digest = zlib.crc32(repr(expected).encode()) if expected and expected[1:] else 0
    if any(index == lowest and digest != expected_digest for index, digest in acknowledged):
        text = f"group {group} acknowledged step {step} with the list_digest of other batches"
        evidence.add_violation("P8", f"{text} than {_format_list(expected)}")
    lists: set[tuple[int, ...]]
    lists = {() if index is None else (index,) for index, _ in acknowledged if index != lowest}
    lists |= {
        application.gradient.batch_indexes if application.gradient else ()
        for rank in range(epoch.group_size)
        for member in evidence.find_participants(epoch, group, rank)
        for application in member.applications.get(key, ())
        if application.attempt is not None
    } - {expected or ()}
    for indexes in lists:
        text = f"group {group} put batch {_format_list(indexes)} into step {step}"
        evidence.add_violation("P8", f"{text}, expected {_format_list(expected)}")


def _list_assignments(
    evidence: Evidence, schedules: dict[int, list[Schedule]], step: int
) -> list[_Assignment]:
    assignments = []
    for commit in evidence.get_commits(step):
        if epoch := evidence.epochs.get(commit.epoch):
            assigned, is_adopted = (
                _assign_batches(schedules[epoch.number], step),
                epoch.has_adopted(commit.value),
            )
            assignments.append(_Assignment(step, epoch, is_adopted, assigned))
            schedule, count = epoch.record.schedule, sum(map(len, assigned.values()))
            expected = _count_batches(schedule, step, step + 1)
            if schedule.batch_counts and not is_adopted and count != expected:
                evidence.add_violation(
                    "P8", f"step {step} has {count} batches, expected {expected}"
                )
            if not is_adopted and (outsiders := sorted(assigned.keys() - set(epoch.groups))):
                text = f"counts batches of groups {outsiders} outside epoch {epoch.number}"
                evidence.add_violation("P8", f"step {step} {text}")
    return assignments


def _expand_runs(reported: ReportedBatches) -> Batches:
    if isinstance(reported, dict):
        return reported
    return {group + n: (index + n,) for group, index, length in reported for n in range(length)}


def _find_batches(evidence: Evidence, step: int, scheduled: list[_Assignment]) -> Batches | None:
    """Return the batches of saved step `step`, on which all records must agree."""
    assignments = [assignment.batches for assignment in scheduled]
    assignments += (_expand_runs(runs) for _, runs in evidence.reported_batches.get(step, ()))
    if any(assignment != assignments[0] for assignment in assignments):
        evidence.add_violation("P8", f"the records of step {step} name different batches")
    return assignments[0] if assignments else None


def check_batches(evidence: Evidence) -> list[Batches]:
    """Return the batches by step, from step 0 to the first step that has no record."""
    schedules = {n: _list_schedules(evidence, epoch) for n, epoch in evidence.epochs.items()}
    starting_schedules = defaultdict(list)
    for _, epoch in sorted(evidence.epochs.items()):
        for schedule in schedules[epoch.number]:
            starting_schedules[schedule.first_step].append((epoch, schedule))
    steps: list[Batches] = []
    assignments: list[_Assignment] = []
    used: dict[int, int] = {}
    skipped: tuple[tuple[int, int], ...] = ()
    highest, earlier = -1, _EarlierBatches()
    while len(steps) in evidence.commits:
        step = len(steps)
        scheduled = _list_assignments(evidence, schedules, step)
        assignments += scheduled
        if (batches := _find_batches(evidence, step, scheduled)) is None:
            break
        for index in chain(*batches.values()):
            if index in used:
                text = f"batch {index} is in saved steps {used[index]} and {step}"
                evidence.add_violation("P8", text)
            used[index], highest = step, max(highest, index)
        steps.append(batches)
        for epoch, schedule in starting_schedules[step + 1]:
            # Until step 0 is saved, each epoch chooses the position again.
            if epoch.base is None and schedule is epoch.record.schedule:
                earlier = _find_earlier_batches(evidence, schedule)
            _check_pool(evidence, epoch, schedule, earlier, used, highest)
            skipped = schedule.skipped
    groups = {group for a in assignments for group in (*a.epoch.groups, *a.batches)}
    for group in evidence.load_groups(groups):
        for assignment in assignments:
            _check_contribution(evidence, assignment, group)
    evidence.counts["batches"] = len(used)
    evidence.counts["outstanding_batches"] = (
        max(highest + 1, earlier.end_index)
        - earlier.count
        - len(used)
        - sum(stop - start for start, stop in skipped if stop <= highest)
    )
    return steps
