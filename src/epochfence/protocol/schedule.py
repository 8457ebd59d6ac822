"""Global batch indexes as a pure function of the epoch records and their revisions.

The first steps of a schedule are explicit rows, inherited from the previous epoch so that
computed and prefetched batches stay valid. Later steps assign the pool, which is `returned`
followed by all integers from `next_index` that are not `skipped`, to `contributors` in order.
Each gets one batch, or with a fixed global batch, a run whose length follows its share.
In a job with stateful streams, the batches of each such step are permuted first.
"""

import re
import zlib
from bisect import bisect_left
from collections.abc import Collection, Iterable, Sequence
from itertools import chain, count, pairwise

from msgspec.structs import replace

from epochfence.protocol.batch_counts import get_batch_count, split_batch_count, sum_batch_counts
from epochfence.protocol.records import BatchLists, FailedBatch, Record, Schedule
from epochfence.protocol.stream_affinity import order_offsets

MAX_BATCH_COUNT = 1 << 62
MAX_SUSPECT_ROW_COUNT = 64
BatchRanges = tuple[tuple[int, int], ...]
"""Ascending, disjoint, half-open ranges of batch indexes."""


class BatchPosition(Record, frozen=True):
    """The first `batch_count` indexes that are not pending, each consumed or skipped."""

    batch_count: int = 0
    pending_batch_indexes: tuple[int, ...] = ()
    """The unconsumed batches below the highest consumed one, in ascending order."""
    skipped_batches: BatchRanges = ()
    """What rollbacks have left out."""

    @property
    def consumed_count(self) -> int:
        end_index = self.batch_count + len(self.pending_batch_indexes)
        return self.batch_count - _count_skipped_batches(self.skipped_batches, end_index)

    def __str__(self) -> str:
        pending = ",".join(map(str, self.pending_batch_indexes))
        skipped = ",".join(f"{start}-{stop - 1}" for start, stop in self.skipped_batches)
        text = f"{self.batch_count}:{pending}" if pending else str(self.batch_count)
        return f"{text}/{skipped}" if skipped else text


def _count_skipped_batches(ranges: BatchRanges, end_index: int) -> int:
    return sum(stop - start for start, stop in ranges if stop <= end_index)


def create_batch_position(
    consumed_count: int, pending: tuple[int, ...], skipped: BatchRanges
) -> BatchPosition:
    """Return the position whose `consumed_count` is the given one."""
    last_offset = consumed_count + len(pending) - 1
    end_index = advance_index(Schedule(skipped=skipped), 0, last_offset) + 1
    return BatchPosition(end_index - len(pending), pending, skipped)


def parse_batch_range(text: str) -> tuple[int, int]:
    """Return the half-open range of `FIRST-LAST` or `INDEX`. Raises ValueError."""
    match = re.fullmatch(r"([0-9]{1,18})(?:-([0-9]{1,18}))?", text.strip())
    if match is None or int(match[1]) > int(match[2] or match[1]):
        raise ValueError(f"{text!r} is not FIRST-LAST with FIRST <= LAST")
    return int(match[1]), int(match[2] or match[1]) + 1


def parse_batch_position(text: str) -> BatchPosition:
    """Parse `COUNT` or `COUNT:PENDING,...`, and an optional `/FIRST-LAST,...`.

    Raises ValueError.
    """
    text, slash, skipped_text = text.partition("/")
    count_text, separator, pending_text = text.partition(":")
    numbers = [count_text, *(pending_text.split(",") if separator else ())]
    if not all(number.isdecimal() and int(number) < MAX_BATCH_COUNT for number in numbers):
        raise ValueError("expected COUNT or COUNT:PENDING,PENDING,... with non-negative integers")
    batch_count, *pending = map(int, numbers)
    end_index = batch_count + len(pending)
    if any(first >= second for first, second in pairwise([*pending, end_index - 1])):
        raise ValueError(f"expected ascending pending batch indexes below {end_index - 1}")
    skipped = merge_ranges(map(parse_batch_range, skipped_text.split(",") if slash else ()))
    for index in (*pending, end_index - 1):
        if any(start <= index < stop for start, stop in skipped):
            raise ValueError(f"expected no skipped range with the pending or last batch {index}")
    return BatchPosition(batch_count, tuple(pending), skipped)


def create_initial_schedule(position: BatchPosition) -> Schedule:
    """Return the predecessor of a job's first schedule. It issues what `position` lacks."""
    pending = position.pending_batch_indexes
    next_index = position.batch_count + len(pending)
    return Schedule(returned=pending, next_index=next_index, skipped=position.skipped_batches)


def advance_index(schedule: Schedule, index: int, offset: int = 0) -> int:
    """Return entry `offset` of the indexes from `index` on that are not skipped."""
    for start, stop in schedule.skipped:
        if index < stop and start <= index + offset:
            index, offset = stop, offset - max(0, start - index)
    return index + offset


def _get_pool_entry(schedule: Schedule, offset: int) -> int:
    returned_count = len(schedule.returned)
    if offset < returned_count:
        return schedule.returned[offset]
    return advance_index(schedule, schedule.next_index, offset - returned_count)


def _get_pool_offset(schedule: Schedule, step: int) -> int:
    first_pool_step = schedule.first_step + len(schedule.batch_lists) + len(schedule.rows)
    if schedule.batch_counts:
        return sum_batch_counts(schedule.batch_counts, first_pool_step, step)
    return max(0, step - first_pool_step) * len(schedule.contributors)


def get_remaining_pool(schedule: Schedule, step: int) -> tuple[tuple[int, ...], int]:
    """Return the `returned` and `next_index` that the steps before `step` leave."""
    offset = _get_pool_offset(schedule, step)
    return schedule.returned[offset:], _get_pool_entry(
        schedule, max(offset, len(schedule.returned))
    )


def _convert_to_lists(row: dict[int, int]) -> BatchLists:
    return {group: (index,) for group, index in row.items()}


def list_explicit_rows(schedule: Schedule, step: int) -> list[BatchLists]:
    """Return those of `step` and later steps."""
    start = max(0, step - schedule.first_step)
    rows = schedule.rows[max(0, start - len(schedule.batch_lists)) :]
    return [*schedule.batch_lists[start:], *map(_convert_to_lists, rows)]


def _find_row(schedule: Schedule, step: int) -> BatchLists | dict[int, int] | None:
    row_index, list_count = step - schedule.first_step, len(schedule.batch_lists)
    if row_index < list_count:
        return schedule.batch_lists[row_index] if row_index >= 0 else {}
    row_index -= list_count
    return schedule.rows[row_index] if row_index < len(schedule.rows) else None


def _get_list_bounds(schedule: Schedule, step: int) -> Sequence[int]:
    """Return the offset of each contributor's list in a step of the pool, and the end last."""
    if not schedule.batch_counts:
        return range(len(schedule.contributors) + 1)
    return split_batch_count(get_batch_count(schedule.batch_counts, step), schedule.shares)


def _order_pool_offsets(schedule: Schedule, step_offset: int, batch_count: int) -> Sequence[int]:
    if not (schedule.stream_count and batch_count):
        return range(batch_count)
    first_batch = _get_pool_entry(schedule, step_offset)
    return order_offsets(schedule.stream_count, batch_count, first_batch)


def _list_pool_entries(
    schedule: Schedule, step_offset: int, offsets: Iterable[int]
) -> tuple[int, ...]:
    return tuple(sorted(_get_pool_entry(schedule, step_offset + offset) for offset in offsets))


def get_batch_list(schedule: Schedule, step: int, group: int) -> tuple[int, ...]:
    """Return the ascending batches of `group` in `step`. Without any, its weight is zero."""
    if (row := _find_row(schedule, step)) is not None:
        entry = row.get(group, ())
        return (entry,) if isinstance(entry, int) else entry
    index = bisect_left(schedule.contributors, group)
    if schedule.contributors[index : index + 1] != (group,):
        return ()
    offset, bounds = _get_pool_offset(schedule, step), _get_list_bounds(schedule, step)
    offsets = _order_pool_offsets(schedule, offset, bounds[-1])
    return _list_pool_entries(schedule, offset, offsets[bounds[index] : bounds[index + 1]])


def get_batch_index(schedule: Schedule, step: int, group: int) -> int | None:
    """Return the lowest batch of `group` in `step`."""
    return next(iter(get_batch_list(schedule, step, group)), None)


def get_batch_lists(schedule: Schedule, step: int) -> BatchLists:
    """Return the batches of every contributor to `step`."""
    if (row := _find_row(schedule, step)) is not None:
        return {group: (each,) if isinstance(each, int) else each for group, each in row.items()}
    offset, groups = _get_pool_offset(schedule, step), schedule.contributors
    if not (schedule.batch_counts or schedule.stream_count):
        if offset >= len(schedule.returned) and not schedule.skipped:
            return dict(zip(groups, zip(count(_get_pool_entry(schedule, offset))), strict=False))
        return {g: (_get_pool_entry(schedule, offset + i),) for i, g in enumerate(groups)}
    bounds = _get_list_bounds(schedule, step)
    offsets = _order_pool_offsets(schedule, offset, bounds[-1])
    return {
        group: _list_pool_entries(schedule, offset, offsets[start:stop])
        for group, (start, stop) in zip(groups, pairwise(bounds), strict=True)
        if start < stop
    }


def get_batch_indexes(schedule: Schedule, step: int) -> dict[int, int]:
    """Return the lowest batch of every contributor to `step`."""
    return {group: indexes[0] for group, indexes in get_batch_lists(schedule, step).items()}


def list_contributors(schedule: Schedule, step: int) -> Collection[int]:
    if (row := _find_row(schedule, step)) is not None:
        return row.keys()
    if not 0 < get_batch_count(schedule.batch_counts, step) < len(schedule.contributors):
        return schedule.contributors
    return get_batch_lists(schedule, step).keys()


def count_contributors(schedule: Schedule, step: int) -> int:
    return len(list_contributors(schedule, step))


def is_step_audited(schedule: Schedule, step: int) -> bool:
    """Step 1 is audited too, so that a nondeterministic program stalls before it has trained."""
    if not schedule.audit_interval:
        return False
    is_periodic = step == 1 or step % schedule.audit_interval == 0
    is_due = is_periodic or step in schedule.admission_audits.values()
    return is_due and count_contributors(schedule, step) > 1


def count_batches(schedule: Schedule, step: int) -> int:
    if 0 <= (index := step - schedule.first_step) < len(schedule.batch_lists):
        return sum(map(len, schedule.batch_lists[index].values()))
    row = _find_row(schedule, step)
    return _get_list_bounds(schedule, step)[-1] if row is None else len(row)


def get_max_list_length(schedule: Schedule, step: int) -> int:
    if 0 <= (index := step - schedule.first_step) < len(schedule.batch_lists):
        return max(map(len, schedule.batch_lists[index].values()), default=1)
    bounds = _get_list_bounds(schedule, step) if schedule.batch_counts else ()
    return max((stop - start for start, stop in pairwise(bounds)), default=1)


def compute_list_digest(batch_indexes: tuple[int, ...]) -> int:
    """Return the `list_digest` of an acknowledgement."""
    return zlib.crc32(repr(batch_indexes).encode()) if len(batch_indexes) > 1 else 0


def count_batches_before(schedule: Schedule, step: int) -> int:
    """Return how many batches the steps before `step` >= `first_step` have consumed."""
    end_step = schedule.first_step + len(schedule.batch_lists) + len(schedule.rows)
    unused_steps = range(max(step, schedule.first_step), end_step)
    unused_count = sum(count_batches(schedule, each) for each in unused_steps)
    returned, end_index = get_remaining_pool(schedule, step)
    issued_count = end_index - len(returned) - _count_skipped_batches(schedule.skipped, end_index)
    return issued_count - unused_count - len(schedule.quarantined)


def list_quarantined_batches(schedule: Schedule) -> tuple[int, ...]:
    return tuple(sorted(batch.batch_index for batch in schedule.quarantined))


def find_suspect(schedule: Schedule, batch_index: int | None) -> FailedBatch | None:
    return next((batch for batch in schedule.suspects if batch.batch_index == batch_index), None)


def find_batch_position(schedule: Schedule, step: int) -> BatchPosition:
    """Return the position before `step` >= `first_step`."""
    returned, end_index = get_remaining_pool(schedule, step)
    unused_rows = list_explicit_rows(schedule, step)
    unused = sorted(
        chain(
            returned,
            list_quarantined_batches(schedule),
            *(indexes for row in unused_rows for indexes in row.values()),
        )
    )
    skipped_starts = {stop: start for start, stop in schedule.skipped}
    while end_index in skipped_starts or (unused and unused[-1] == end_index - 1):
        end_index = skipped_starts[end_index] if end_index in skipped_starts else unused.pop()
    return BatchPosition(end_index - len(unused), tuple(unused), schedule.skipped)


def find_checkpoint_position(schedule: Schedule, saved_step: int) -> BatchPosition | None:
    """Return the position after `saved_step`, which may precede `schedule`, if it is known."""
    if saved_step + 1 >= schedule.first_step:
        return find_batch_position(schedule, saved_step + 1)
    text = dict(schedule.checkpoint_positions).get(saved_step)
    return None if text is None else parse_batch_position(text)


def record_checkpoint_positions(
    schedule: Schedule, previous: Schedule, checkpoint_steps: Iterable[int]
) -> Schedule:
    """Add the positions of the `checkpoint_steps` that only `previous` can provide."""
    steps = sorted({step for step in checkpoint_steps if step + 1 < schedule.first_step})
    positions = ((step, find_checkpoint_position(previous, step)) for step in steps)
    known = tuple((step, str(position)) for step, position in positions if position)
    return replace(schedule, checkpoint_positions=known)


def find_pending_batches(schedule: Schedule, step: int) -> tuple[int, ...]:
    """Return the batches that the steps before `step` >= `first_step` have passed over."""
    return find_batch_position(schedule, step).pending_batch_indexes


def find_first_pending_batch(schedule: Schedule, step: int) -> int:
    """Return the lowest batch of the steps from `step` >= `first_step` on."""
    returned, next_index = get_remaining_pool(schedule, step)
    lists = (indexes for row in list_explicit_rows(schedule, step) for indexes in row.values())
    return min(chain([next_index], returned, *lists))


def truncate_schedule(schedule: Schedule, step: int) -> Schedule:
    """Return a schedule without contributors that has the batches left before `step`."""
    position = find_batch_position(schedule, step)
    end_index = position.batch_count + len(position.pending_batch_indexes)
    quarantined = tuple(batch for batch in schedule.quarantined if batch.batch_index < end_index)
    returned = set(position.pending_batch_indexes).difference(list_quarantined_batches(schedule))
    return Schedule(
        step, (), (), tuple(sorted(returned)), end_index, (), quarantined, schedule.skipped
    )


def merge_ranges(ranges: Iterable[tuple[int, int]]) -> BatchRanges:
    merged: list[tuple[int, int]] = []
    for start, stop in sorted(each for each in ranges if each[0] < each[1]):
        if merged and start <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(merged[-1][1], stop))
        else:
            merged.append((start, stop))
    return tuple(merged)


def create_fork_schedule(truncated: Schedule, parent: Schedule, ranges: BatchRanges) -> Schedule:
    """Return a restore point's schedule without the unconsumed batches of `ranges`.

    `parent` is the abandoned history's last schedule, whose skips and requeues stay in effect.
    """
    ranges = merge_ranges((*ranges, *parent.skipped, *parent.requested_skips))
    pending = {*truncated.returned, *list_quarantined_batches(truncated)}
    omitted = {index for index in pending if any(start <= index < stop for start, stop in ranges)}
    skipped = chain(
        truncated.skipped,
        ((index, index + 1) for index in omitted),
        ((max(start, truncated.next_index), stop) for start, stop in ranges),
    )
    quarantined = set(list_quarantined_batches(truncated)) - omitted
    quarantined.intersection_update(list_quarantined_batches(parent))
    return replace(
        truncated,
        returned=tuple(sorted(pending - omitted - quarantined)),
        quarantined=tuple(b for b in truncated.quarantined if b.batch_index in quarantined),
        skipped=merge_ranges(skipped),
        requested_skips=ranges,
    )


def select_warmup_batch(schedule: Schedule, step: int) -> int:
    """Return a batch that has not failed, preferably the highest one consumed before `step`.

    A lower one may only count as consumed, because a rollback of an earlier job has skipped it.
    """
    position = find_batch_position(schedule, step)
    failed = (batch.batch_index for batch in (*schedule.suspects, *schedule.quarantined))
    excluded = {*position.pending_batch_indexes, *failed}
    skipped_starts = {stop: start for start, stop in schedule.skipped}
    end_index = position.batch_count + len(position.pending_batch_indexes)
    while end_index in skipped_starts or end_index - 1 in excluded:
        end_index = skipped_starts.get(end_index, end_index - 1)
    if end_index:
        return end_index - 1
    indexes = (advance_index(schedule, 0, offset) for offset in count())
    return next(index for index in indexes if index not in excluded)
