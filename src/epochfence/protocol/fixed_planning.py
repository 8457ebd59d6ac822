"""Derives the next schedule of a job with a fixed global batch.

A step is the next unconsumed batches, whichever groups compute them. Only a batch that has hung,
or has failed twice, moves to a later step. In a reproducible job, none does.
"""

from collections.abc import Collection, Mapping, Sequence
from itertools import chain

from msgspec.structs import replace

from epochfence.protocol.batch_counts import (
    add_to_shortest_lists,
    get_batch_count,
    get_max_batch_count,
)
from epochfence.protocol.planning import (
    MAX_CONCURRENT_EXITS,
    MAX_SUSPECT_ROW_COUNT,
    find_replacement_distance,
    list_nearest_replacements,
    may_be_transient,
)
from epochfence.protocol.records import BatchCounts, BatchLists, FailedBatch, Schedule
from epochfence.protocol.schedule import (
    advance_index,
    get_batch_lists,
    get_remaining_pool,
    list_explicit_rows,
)

ATTEMPTS_PER_STEP = 2
"""A first failure is usually the machine's fault, so the batch stays in its step."""
DEFAULT_SHARE = 1000


def release_batches(schedule: Schedule, step: int) -> Schedule:
    """Return a schedule without contributors whose pool has all batches from `step` on."""
    returned, next_index = get_remaining_pool(schedule, step)
    lists = (each for row in list_explicit_rows(schedule, step) for each in row.values())
    return Schedule(
        step,
        returned=tuple(sorted(chain(returned, *lists))),
        next_index=next_index,
        suspects=schedule.suspects,
        quarantined=schedule.quarantined,
        skipped=schedule.skipped,
        requested_skips=schedule.requested_skips,
    )


def prepend_row(schedule: Schedule, row: BatchLists) -> Schedule:
    """Return `schedule` after one more step, which has `row`."""
    batch_lists = (row, *schedule.batch_lists)
    return replace(schedule, first_step=schedule.first_step - 1, batch_lists=batch_lists)


class _Pool:
    """The unassigned batches that have not failed, in ascending order."""

    def __init__(self, released: Schedule, returned: Collection[int]) -> None:
        self._released, self.next_index = released, released.next_index
        self.returned = sorted(returned)

    def issue_batches(self, count: int) -> list[int]:
        """Return indexes that no schedule has contained."""
        indexes = [advance_index(self._released, self.next_index, i) for i in range(count + 1)]
        self.next_index = indexes.pop()
        return indexes

    def take_batches(self, count: int) -> list[int]:
        indexes, self.returned = self.returned[:count], self.returned[count:]
        return indexes + self.issue_batches(count - len(indexes))

    def return_batches(self, indexes: Collection[int]) -> None:
        self.returned = sorted([*self.returned, *indexes])


class _Row:
    """The lists of one step under construction. A tie goes to the group that is listed first."""

    def __init__(self, shares: dict[int, int], batch_count: int) -> None:
        self._shares, self._batch_count = shares, batch_count
        self.lists: dict[int, list[int]] = {group: [] for group in shares}
        self._exit_count = 0

    def reserve_retry(self, suspect: FailedBatch) -> bool:
        """Return False if `suspect` would exceed the row's limit of batches that have crashed."""
        self._exit_count += suspect.fault == "exited"
        return suspect.fault != "exited" or self._exit_count <= MAX_CONCURRENT_EXITS

    @property
    def free_count(self) -> int:
        return self._batch_count - sum(map(len, self.lists.values()))

    def list_candidates(self, suspect: FailedBatch) -> list[int]:
        """Return the groups on which `suspect` has failed least, by the end of their lists."""
        fewest = min(map(suspect.groups.count, self._shares))
        groups = [group for group in self._shares if suspect.groups.count(group) == fewest]
        return sorted(groups, key=lambda g: (len(self.lists[g]) + 1) / self._shares[g])

    def distribute_batches(self, indexes: list[int], avoided: Collection[int] = ()) -> None:
        groups = [group for group in self._shares if group not in avoided] or list(self._shares)
        lengths = [len(self.lists[group]) for group in groups]
        shares = tuple(self._shares[group] for group in groups)
        remaining = iter(indexes)
        new_lengths = add_to_shortest_lists(lengths, shares, len(indexes))
        for group, old, new in sorted(zip(groups, lengths, new_lengths, strict=True)):
            self.lists[group] += (next(remaining) for _ in range(old, new))

    def freeze_lists(self) -> BatchLists:
        return {group: tuple(sorted(each)) for group, each in sorted(self.lists.items()) if each}


def _is_retried_at_once(suspect: FailedBatch, step: int, has_hung: bool) -> bool:
    """A second hang would double the step's delay, and resembles a new process's compilation."""
    if suspect.is_blocking or suspect.fault == "outlier":
        return True
    if has_hung or suspect.fault == "hung":
        return False
    return suspect.step < step or 0 < len(suspect.groups) < ATTEMPTS_PER_STEP


def _plan_retry_rows(
    deferred: list[FailedBatch],
    pool: _Pool,
    shares: dict[int, int],
    counts: BatchCounts,
    step: int,
) -> list[BatchLists]:
    """Return rows from `step` on with the batches that this removes from `deferred`."""
    rows: list[BatchLists] = []
    while deferred and len(rows) < MAX_SUSPECT_ROW_COUNT:
        row = _Row(shares, get_batch_count(counts, step + len(rows)))
        for suspect in list(deferred):
            # A repeated hang is found quickly once a new process has a usual computation time.
            if row.free_count and (rows or suspect.fault != "hung") and row.reserve_retry(suspect):
                row.lists[row.list_candidates(suspect)[0]].append(suspect.batch_index)
                deferred.remove(suspect)
        row.distribute_batches(pool.take_batches(row.free_count))
        rows.append(row.freeze_lists())
    return rows


def plan_fixed_schedule(
    previous: Schedule,
    first_step: int,
    groups: Sequence[int],
    batch_counts: BatchCounts,
    *,
    shares: Mapping[int, int] | None = None,
    admitted: Collection[int] = (),
    rejected: Collection[int] = (),
    failed: Collection[int] = (),
    requeued: Collection[int] = (),
    unconfirmed: Collection[int] = (),
    is_reproducible: bool = False,
    final_step: int | None = None,
) -> Schedule:
    """Return the schedule of an epoch of `groups` whose first unsaved step is `first_step`.

    A continuing group keeps its list of that step, and so its sum, unless it is `rejected`. The
    lists of the `failed` groups are isolated. The other arguments are those of `plan_schedule`.
    """
    continuing = set(groups).difference(admitted)
    contributing = continuing.intersection(previous.contributors)
    by_preference = sorted(
        groups, key=lambda g: (g in rejected, g not in contributing, g not in continuing, g)
    )
    contributors = by_preference[: get_max_batch_count(batch_counts, first_step)]
    shares = {group: (shares or {}).get(group, DEFAULT_SHARE) for group in contributors}

    old_row = get_batch_lists(previous, first_step)
    old_batches, released = set(chain(*old_row.values())), release_batches(previous, first_step + 1)
    quarantined = tuple(b for b in previous.quarantined if b.batch_index not in requeued)
    unassigned = old_batches.union(released.returned, requeued)
    unassigned.difference_update(batch.batch_index for batch in quarantined)
    suspects = {b.batch_index: b for b in previous.suspects if b.batch_index in unassigned}

    row = _Row(shares, get_batch_count(batch_counts, first_step))
    for group in sorted(continuing.intersection(contributors, old_row).difference(rejected)):
        row.lists[group] += [i for i in old_row[group] if i in unassigned][: row.free_count]
        unassigned.difference_update(row.lists[group])

    failures = [*suspects.values(), *quarantined]
    has_hung = any(batch.step == first_step and batch.fault == "hung" for batch in failures)
    distance = find_replacement_distance(failures, previous, first_step)
    distance = None if is_reproducible else distance
    nearest = None
    if distance is not None and final_step is not None:
        pending_count = len(unassigned) + distance
        later_steps = range(first_step + 1, final_step + 1)[:pending_count]
        if pending_count > sum(get_batch_count(batch_counts, step) for step in later_steps):
            if may_be_transient(failures, first_step):
                distance = None
            else:
                open_count = min(row.free_count, sum(not each for each in row.lists.values()))
                nearest = list_nearest_replacements(
                    failures, previous, first_step, unassigned, open_count
                )
    # A suspect of a later step keeps its position among the batches of a reproducible job.
    ordered = set(sorted(unassigned)[row.free_count :]) - old_batches if is_reproducible else set()
    deferred = []
    for index in sorted(unassigned.intersection(suspects) - ordered):
        suspect = suspects[index]
        is_due = is_reproducible or index in old_batches or suspect.is_blocking
        is_due &= is_reproducible or _is_retried_at_once(suspect, first_step, has_hung)
        if is_due and row.free_count:
            candidates = row.list_candidates(suspect)
            row.lists[min(candidates, key=rejected.__contains__)].append(index)
        else:
            deferred.append(suspect)

    unassigned.difference_update(suspects.keys() - ordered)
    moved = [] if distance is not None else sorted(unassigned & old_batches)[: row.free_count]
    if nearest is not None:
        # The step's first batches stay if they precede the bad range, although their list failed.
        lowest_index = min(batch.batch_index for batch in failures)
        first_batches = old_batches.intersection(sorted(unassigned)[: row.free_count])
        moved = (sorted(i for i in first_batches if i < lowest_index) + nearest)[: row.free_count]
    pool = _Pool(released, unassigned.difference(moved))
    if nearest is not None:
        moved += pool.issue_batches(row.free_count - len(moved))
    elif distance is not None:
        pool.return_batches(pool.issue_batches(distance))
        moved = pool.issue_batches(row.free_count)
    row.distribute_batches(moved + pool.take_batches(row.free_count - len(moved)), rejected)

    failed_lists = (old_row[group] for group in failed if len(old_row.get(group, ())) > 1)
    isolated = set(chain(previous.isolated, *failed_lists))
    shares = dict(sorted(shares.items()))
    pool.return_batches([each.batch_index for each in deferred if each.batch_index in unconfirmed])
    deferred = [each for each in deferred if each.batch_index not in unconfirmed]
    retry_rows = _plan_retry_rows(deferred, pool, shares, batch_counts, first_step + 1)
    return replace(
        released,
        first_step=first_step,
        contributors=tuple(shares),
        returned=(*pool.returned, *(suspect.batch_index for suspect in deferred)),
        next_index=pool.next_index,
        suspects=tuple(suspects.values()),
        quarantined=quarantined,
        batch_lists=(row.freeze_lists(), *retry_rows),
        batch_counts=batch_counts,
        shares=tuple(shares.values()),
        is_reproducible=is_reproducible,
        isolated=tuple(sorted(isolated.intersection(chain(*row.lists.values(), pool.returned)))),
    )
