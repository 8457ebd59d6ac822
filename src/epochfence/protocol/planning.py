"""Derives the next schedule from the previous one, for a global batch of one batch per group."""

import math
from bisect import bisect_left
from collections import Counter, deque
from collections.abc import Collection, Iterable, Sequence
from itertools import chain, product

from msgspec.structs import replace

from epochfence.protocol.records import FailedBatch, Schedule
from epochfence.protocol.schedule import (
    advance_index,
    find_batch_position,
    get_batch_indexes,
    get_remaining_pool,
)

MAX_SUSPECT_ROW_COUNT = 64
MAX_CONCURRENT_EXITS = 8
"""More exits may have a common cause, such as a preemption. So no step retries more of them."""
MAX_SCHEDULED_EXIT_COUNT = 16 * MAX_CONCURRENT_EXITS
"""Further batches that have crashed wait in the pool, which bounds the explicit rows."""
BATCH_DISTANCE_PER_HANG = 8
MAX_BATCH_DISTANCE = 64
MIN_ADJACENT_COUNT = 4
"""A range may be bad once this many failed batches of one step have a failed neighbor."""
MAX_PENDING_COUNT = 4096
"""If the state is at fault, every batch fails, and the distance stops doubling at this size."""
MAX_TRANSIENT_EXIT_COUNT = 3
"""So many exits of each group in one step may be due to an outage. A launcher allows six."""
MIN_FINAL_DISTANCE_ROW_COUNT = 32
"""After more exits, only two attempts remain to pass a range before the launcher gives up."""
MAX_SEARCHED_COUNT_PER_GROUP = 32
"""Near the final step, a group tries so many batches in order."""
DEFERRED_ROW_INDEX = 2
"""A crash in the speculative computation of row 1 would keep row 0 from being saved."""


class _Assignment:
    """The explicit rows of a schedule under construction, and the issued batches outside them."""

    def __init__(
        self, previous: Schedule, first_step: int, lookahead: int, contributors: list[int]
    ) -> None:
        end_step = max(first_step + lookahead, previous.first_step + len(previous.rows))
        self.rows = [get_batch_indexes(previous, step) for step in range(first_step, end_step)]
        returned, self._next_index = get_remaining_pool(previous, end_step)
        self.unassigned = set(returned)
        self._previous, self._contributors = previous, contributors

    def _issue_batch(self) -> int:
        index = self._next_index
        self._next_index = advance_index(self._previous, index, 1)
        return index

    def return_batches(self, row_index: int, groups: Collection[int]) -> set[int]:
        row = self.rows[row_index]
        batch_indexes = {row.pop(group) for group in groups if group in row}
        self.unassigned |= batch_indexes
        return batch_indexes

    def _assign_batch(self, row_index: int, group: int, batch_index: int) -> None:
        self.return_batches(row_index, [group])
        self.unassigned.remove(batch_index)
        self.rows[row_index][group] = batch_index

    def _assign_new_batch(self, row_index: int, group: int) -> None:
        self.rows[row_index][group] = self._issue_batch()

    def assign_to_first_row(self, batch_index: int, avoided_group: int | None) -> None:
        """Displaces another batch if the row is full."""
        group = min(self._contributors, key=lambda g: (g == avoided_group, g in self.rows[0]))
        self._assign_batch(0, group, batch_index)

    def assign_suspect(
        self, suspect: FailedBatch, row_indexes: Iterable[int], suspects: Collection[int]
    ) -> int | None:
        """Assign `suspect` to a group on which it has failed least, and return the row's index."""
        rows, fewest = self.rows, min(map(suspect.groups.count, self._contributors))
        candidates = [g for g in self._contributors if suspect.groups.count(g) == fewest]
        for index, group in product(row_indexes, candidates):
            rows += [{} for _ in range(len(rows), index + 1)]
            # A crash in a speculative computation may be attributed to the group's previous batch.
            neighbors = (row.get(group) for row in rows[max(0, index - 1) : index + 2])
            if group not in rows[index] and not any(batch in suspects for batch in neighbors):
                self._assign_batch(index, group, suspect.batch_index)
                return index
        return None

    def fill_deferred_rows(self, batch_indexes: Iterable[int]) -> None:
        """The batches that exceed the empty entries of those rows remain unassigned."""
        entries = product(range(DEFERRED_ROW_INDEX, len(self.rows)), self._contributors)
        empty_entries = (
            (index, group) for index, group in entries if group not in self.rows[index]
        )
        for batch_index, (index, group) in zip(sorted(batch_indexes), empty_entries, strict=False):
            self._assign_batch(index, group, batch_index)

    def fill_first_row_with_new_batches(self, distance: int) -> None:
        """The first `distance` new batches are left for later rows."""
        self.unassigned.update(self._issue_batch() for _ in range(distance))
        for group in self.list_open_groups():
            self._assign_new_batch(0, group)

    def fill_first_row_in_order(self, batch_indexes: Iterable[int]) -> None:
        """Take `batch_indexes` from the pool or from later rows, and then new batches."""
        selected = dict(zip(batch_indexes, self.list_open_groups(), strict=False))
        for index, row in enumerate(self.rows):
            self.return_batches(index, [group for group, b in row.items() if b in selected])
        for batch_index, group in selected.items():
            self._assign_batch(0, group, batch_index)
        self.fill_first_row_with_new_batches(0)

    def list_open_groups(self) -> list[int]:
        """Return the contributors that have no batch in the first row."""
        return sorted(set(self._contributors).difference(self.rows[0]))

    def list_later_batches(self) -> set[int]:
        """Return the issued batches outside the first row."""
        return self.unassigned.union(*(row.values() for row in self.rows[1:]))

    def follow_with_new_batches(self, group: int, batch_indexes: Collection[int]) -> None:
        """Give `group` a new batch after each of `batch_indexes`, unless it has one there."""
        for index in [i + 1 for i, row in enumerate(self.rows) if row.get(group) in batch_indexes]:
            self.rows += [{} for _ in range(len(self.rows), index + 1)]
            if group not in self.rows[index]:
                self._assign_new_batch(index, group)

    def fill_rows(
        self, first_row_index: int, failed: set[int], rotation: int
    ) -> tuple[tuple[int, ...], int]:
        """Give every contributor a batch that has not `failed`. Return the remaining pool.

        The lowest batch goes to the empty entry with index `rotation`.
        """
        remaining = iter(sorted(self.unassigned - failed))
        pool = chain(remaining, iter(self._issue_batch, None))
        entries = product(self.rows[first_row_index:], self._contributors)
        empty_entries = deque((row, group) for row, group in entries if group not in row)
        empty_entries.rotate(-rotation)
        for row, group in empty_entries:
            row[group] = next(pool)
        return (*remaining, *sorted(self.unassigned & failed)), self._next_index


def find_replacement_distance(
    failures: Iterable[FailedBatch], previous: Schedule, step: int
) -> int | None:
    """Return how many new batches the replacements in `step` pass over, or None to use the pool.

    Bad batches are often adjacent. The distance doubles while those above all consumed ones fail.
    Pending batches may all be bad too, such as those that the job of an export has quarantined.
    """
    failed = [batch for batch in failures if batch.step == step]
    if hang_count := sum(batch.fault == "hung" for batch in failed):
        return min(BATCH_DISTANCE_PER_HANG * hang_count, MAX_BATCH_DISTANCE)
    if len(failed) <= len(previous.contributors):
        return None
    indexes = {batch.batch_index for batch in failed}
    adjacent_count = sum(index - 1 in indexes or index + 1 in indexes for index in indexes)
    position = find_batch_position(previous, step)
    end_index = position.batch_count + len(position.pending_batch_indexes)
    has_new_batch_failed = max(indexes) >= end_index
    if has_new_batch_failed and adjacent_count < MIN_ADJACENT_COUNT:
        return None
    if (distance := get_remaining_pool(previous, step + 1)[1] - end_index) > MAX_PENDING_COUNT:
        return None
    return distance if has_new_batch_failed else 0


def may_be_transient(failures: Iterable[FailedBatch], step: int) -> bool:
    """Return whether the batches that failed in `step` may be healthy, as after an outage.

    Their replacements must then pass over no more batches than the job's remaining steps consume.
    """
    failed = [batch for batch in failures if batch.step == step]
    exit_counts = Counter(group for batch in failed for group in batch.groups)
    has_persisted = max(exit_counts.values(), default=0) > MAX_TRANSIENT_EXIT_COUNT
    return not has_persisted and all(batch.fault == "exited" for batch in failed)


def list_nearest_replacements(
    failures: Collection[FailedBatch],
    previous: Schedule,
    step: int,
    candidates: Iterable[int],
    group_count: int,
) -> list[int] | None:
    """Order the `candidates` as replacements that pass over no batch, or return None if none may.

    A pending batch directly below a consumed one is the least likely to belong to the bad range.
    Above all consumed batches, each attempt covers only one batch of each of the `group_count`
    groups that need a replacement. That search is therefore bounded, and must not cost restarts.
    """
    failed = [batch for batch in failures if batch.step == step]
    position = find_batch_position(previous, step)
    end_index = position.batch_count + len(position.pending_batch_indexes)
    highest_index = max(batch.batch_index for batch in failed)
    faults = {batch.fault for batch in failed}
    searched_count = 0 if "exited" in faults else MAX_SEARCHED_COUNT_PER_GROUP * group_count
    if "hung" in faults or highest_index >= end_index + searched_count:
        return None
    indexes = set(candidates).difference(batch.batch_index for batch in failures)
    higher = (index for index in indexes if index > highest_index)
    return sorted(higher, key=lambda index: (index >= end_index, abs(index - end_index)))


def has_distant_replacements(schedule: Schedule, step: int) -> bool:
    """Return whether the batches issued for `step` reach far beyond those of a search in order."""
    position = find_batch_position(schedule, step)
    end_index = position.batch_count + len(position.pending_batch_indexes)
    distance = get_remaining_pool(schedule, step + 1)[1] - end_index
    return distance > 2 * MAX_SEARCHED_COUNT_PER_GROUP * len(schedule.contributors)


def _has_hung(suspects: Collection[FailedBatch], step: int) -> bool:
    return any(batch.step == step and batch.fault == "hung" for batch in suspects)


def _assign_suspects(
    assignment: _Assignment,
    suspects: dict[int, FailedBatch],
    first_step: int,
    rejected_batches: set[int],
    *,
    unconfirmed: Collection[int],
    is_first_row_fixed: bool,
    is_first_row_open: bool,
) -> None:
    # A second hang in one step would take twice as long to detect, so that step retries nothing.
    has_hung = _has_hung(suspects.values(), first_step)
    # Each further crash in that step would cost another restart. But a batch's first exit may be
    # that of a suspect's speculative computation, which only a retry in row 0 attributes correctly.
    has_exited = any(
        batch.step == first_step and batch.fault == "exited" and len(batch.groups) != 1
        for batch in suspects.values()
    )
    exited = {index for index, batch in suspects.items() if batch.fault == "exited"}
    rows = enumerate(assignment.rows if exited else ())
    exit_counts = Counter({index: len(exited.intersection(row.values())) for index, row in rows})
    for index in sorted(assignment.unassigned.intersection(suspects).difference(unconfirmed)):
        suspect = suspects[index]
        # Beside a tiny gradient, every replacement for this batch would be an outlier too.
        is_outlier = suspect.fault == "outlier" and index in rejected_batches
        if (suspect.is_blocking and not is_first_row_fixed) or (is_outlier and is_first_row_open):
            assignment.assign_to_first_row(index, suspect.groups[-1] if is_outlier else None)
            continue
        # Row 0 may be a process's first computation, in which a hang looks like a compilation.
        may_hang = has_hung or suspect.fault == "hung"
        is_immediate = is_first_row_open and suspect.step < first_step and not may_hang
        is_immediate &= not (has_exited and index in exited)
        row_indexes = range(0 if is_immediate else DEFERRED_ROW_INDEX, MAX_SUSPECT_ROW_COUNT)
        if index not in exited:
            assignment.assign_suspect(suspect, row_indexes, suspects)
        elif exit_counts.total() < MAX_SCHEDULED_EXIT_COUNT:
            open_rows = (each for each in row_indexes if exit_counts[each] < MAX_CONCURRENT_EXITS)
            if (row_index := assignment.assign_suspect(suspect, open_rows, suspects)) is not None:
                exit_counts[row_index] += 1
    assignment.fill_deferred_rows(assignment.unassigned.intersection(unconfirmed))


def _assign_replacements(
    assignment: _Assignment,
    failures: Collection[FailedBatch],
    previous: Schedule,
    step: int,
    distance: int,
    capacity: float,
) -> None:
    """Fill the first row. The later steps consume at least `capacity` batches."""
    later, open_count = assignment.list_later_batches(), len(assignment.list_open_groups())
    nearest = list_nearest_replacements(failures, previous, step, later, open_count)
    if len(later) + distance <= capacity:
        assignment.fill_first_row_with_new_batches(distance)
    elif nearest is not None:
        assignment.fill_first_row_in_order(nearest)
    elif _has_hung(failures, step):
        assignment.fill_first_row_with_new_batches(distance)
    elif not may_be_transient(failures, step):
        min_distance = MIN_FINAL_DISTANCE_ROW_COUNT * len(previous.contributors)
        assignment.fill_first_row_with_new_batches(max(distance, min_distance))


def plan_schedule(
    previous: Schedule,
    first_step: int,
    groups: Sequence[int],
    *,
    lookahead: int,
    min_contributors: int = 1,
    admitted: Collection[int] = (),
    rejected: Collection[int] = (),
    is_first_row_fixed: bool = False,
    requeued: Collection[int] = (),
    unconfirmed: Collection[int] = (),
    final_step: int | None = None,
) -> Schedule:
    """Return the schedule of an epoch of `groups` whose first unsaved step is `first_step`.

    A group that has no batch in `first_step` gets one only if fewer than `min_contributors` have.
    `rejected` groups return their batch of `first_step`, because its gradient was rejected.
    `previous` has the new suspects and quarantined batches, and `requeued` batches leave its
    quarantine. The `unconfirmed` suspects are retried together, without `MAX_CONCURRENT_EXITS`.
    Replacements avoid passing over more batches than the steps up to `final_step` consume.
    """
    contributors, retaining = sorted(groups), set(groups).difference(admitted)
    quarantined = tuple(b for b in previous.quarantined if b.batch_index not in requeued)

    assignment = _Assignment(previous, first_step, lookahead, contributors)
    rejected_batches = assignment.return_batches(0, () if is_first_row_fixed else rejected)
    for index in range(int(is_first_row_fixed), len(assignment.rows)):
        assignment.return_batches(index, assignment.rows[index].keys() - retaining)
    assignment.unassigned.update(requeued)
    assignment.unassigned.difference_update(batch.batch_index for batch in quarantined)

    scheduled = assignment.unassigned.union(*(row.values() for row in assignment.rows))
    suspects = {b.batch_index: b for b in previous.suspects if b.batch_index in scheduled}
    is_first_row_open = not is_first_row_fixed and len(assignment.rows[0]) < min_contributors
    _assign_suspects(
        assignment,
        suspects,
        first_step,
        rejected_batches,
        unconfirmed=unconfirmed,
        is_first_row_fixed=is_first_row_fixed,
        is_first_row_open=is_first_row_open,
    )
    faults = [batch.fault for batch in suspects.values() if batch.step == first_step]
    distance = find_replacement_distance(suspects.values(), previous, first_step)
    if is_first_row_open and distance is not None:
        capacity = math.inf if final_step is None else min_contributors * (final_step - first_step)
        _assign_replacements(
            assignment, suspects.values(), previous, first_step, distance, capacity
        )
    if len(groups) == 1:
        # A single group's exit may be due to the next batch, which must not follow it again.
        exited = {index for index, batch in suspects.items() if batch.fault == "exited"}
        assignment.follow_with_new_batches(groups[0], exited)
    # A step's replacements would otherwise have a constant stride, which bad batches may share.
    rotation = max(0, len(faults) - len(contributors))
    failed = rejected_batches.union(suspects)
    pool = assignment.fill_rows(0 if is_first_row_open else 1, failed, rotation)
    rows = tuple(assignment.rows)
    return Schedule(
        first_step,
        rows,
        tuple(contributors),
        *pool,
        tuple(suspects.values()),
        quarantined,
        previous.skipped,
        requested_skips=previous.requested_skips,
    )


def close_final_gaps(
    schedule: Schedule,
    final_step: int,
    *,
    min_contributors: int,
    failed: set[int],
    is_first_row_fixed: bool,
) -> Schedule:
    """Reorder `schedule` so that no batch is pending after `final_step`, whichever groups fail.

    Batches ascend from the first row that passes over more of them than `min_contributors` groups
    can consume in the remaining steps. The `failed` batches keep their rows.
    """
    position = find_batch_position(schedule, schedule.first_step)
    end_index = position.batch_count + len(position.pending_batch_indexes)
    # After a hang or many failures, the first row avoids the adjacent batches, which may fail too.
    if find_replacement_distance(schedule.suspects, schedule, schedule.first_step) is not None:
        if may_be_transient(schedule.suspects, schedule.first_step):
            # A second exit on one batch in this step would not count toward the limit of exits.
            failed = failed.union(batch.batch_index for batch in schedule.suspects)
            # Pending batches widen no gap.
            is_first_row_fixed |= max(schedule.rows[0].values(), default=-1) < end_index
        else:
            is_first_row_fixed = True
    issued = chain(schedule.returned, *(row.values() for row in schedule.rows))
    movable = sorted(set(issued) - failed)
    consumed: set[int] = set()
    remaining_rows = schedule.rows[: max(0, final_step + 1 - schedule.first_step)]
    retry_count = sum(len(failed.intersection(row.values())) for row in remaining_rows)
    for index, row in enumerate(remaining_rows):
        end_index = max(end_index, max(row.values(), default=-1) + 1)
        batches = set(row.values()) - failed
        pending_count = bisect_left(movable, end_index) - len(consumed) - len(batches)
        retry_count -= len(row) - len(batches)
        capacity = min_contributors * (final_step - schedule.first_step - index) - retry_count
        if pending_count > capacity and (index or not is_first_row_fixed):
            pool = (batch for batch in movable if batch not in consumed)
            rows = tuple(
                {group: b if b in failed else next(pool) for group, b in sorted(later_row.items())}
                for later_row in schedule.rows[index:]
            )
            returned = (*pool, *(batch for batch in schedule.returned if batch in failed))
            return replace(schedule, rows=schedule.rows[:index] + rows, returned=returned)
        consumed |= batches
    return schedule
