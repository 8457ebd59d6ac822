"""Orders a step's batches so that few groups read each stateful stream.

Batch `b` is in stream `b % stream_count`, and a group reads a stream's batches between its own too.
The cost is therefore the number of groups that ever get a batch of it.
See journal/stream-affinity.md.
"""

import re
from collections.abc import Mapping
from functools import lru_cache

STREAM_COUNT_INPUT = "stream_count"
_GOLDEN_RATIO_MULTIPLIER = 0x9E3779B9
"""Its multiples modulo 2**32 spread any range of consecutive integers evenly."""


def find_stream_count(inputs: Mapping[str, str]) -> int:
    """Return that of the last loader with streams in a job's `inputs`, or 0."""
    counts = [
        (int(match[1] or 1), int(value))
        for name, value in inputs.items()
        if (match := re.fullmatch(rf"(?:loader_([0-9]{{1,9}})\.)?{STREAM_COUNT_INPUT}", name))
        and re.fullmatch("[0-9]{1,9}", value)
    ]
    return max(counts, default=(0, 0))[1]


def _match_slots(stream_count: int, slot_count: int, first_stream: int) -> list[int]:
    """Return the offset of each slot's stream, among `slot_count` consecutive streams.

    Stream `s` has slot `s % slot_count`, except for the last `stream_count % slot_count` streams.
    Those take the free slots, which are consecutive, so the recursion is Euclid's algorithm.
    """
    tail_count = stream_count % slot_count
    offsets, tail = [-1] * slot_count, []
    for offset in range(slot_count):
        stream = (first_stream + offset) % stream_count
        if stream < stream_count - tail_count:
            offsets[stream % slot_count] = offset
        else:
            tail.append((stream, offset))
    free_slots = [slot for slot, offset in enumerate(offsets) if offset < 0]
    if tail and len(tail) == tail_count:
        first_slot = next(slot for slot in free_slots if offsets[slot - 1] >= 0)
        distances = _match_slots(slot_count, tail_count, first_slot)
        free_slots = [(first_slot + distance) % slot_count for distance in distances]
    for slot, (_, offset) in zip(free_slots, sorted(tail), strict=True):
        offsets[slot] = offset
    return offsets


@lru_cache(maxsize=16)
def order_offsets(stream_count: int, batch_count: int, first_batch: int) -> tuple[int, ...]:
    """Return a permutation of range(`batch_count`), which the contributors take in runs."""
    if stream_count >= batch_count:
        return tuple(_match_slots(stream_count, batch_count, first_batch % stream_count))

    def hash_stream(offset: int) -> int:
        return (first_batch + offset) % stream_count * _GOLDEN_RATIO_MULTIPLIER % 2**32

    return tuple(sorted(range(batch_count), key=hash_stream))
