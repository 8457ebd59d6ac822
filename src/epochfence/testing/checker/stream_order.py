"""The order in which contributors take a step's batches if the job reads stateful streams.

It shares no code with `epochfence.protocol.stream_affinity`, whose results it must equal.
"""

HASH_MULTIPLIER = 0x9E3779B9


def _list_streams_by_slot(stream_count: int, slot_count: int, first_stream: int) -> list[int]:
    """Stream `s` has slot `s % slot_count`. Those of the last, partial row take the free slots."""
    streams = sorted((first_stream + offset) % stream_count for offset in range(slot_count))
    partial_count = stream_count % slot_count
    partial_row = [stream for stream in streams if stream >= stream_count - partial_count]
    by_slot = {s % slot_count: s for s in streams[: slot_count - len(partial_row)]}
    free_slots = sorted(set(range(slot_count)) - by_slot.keys())
    if len(partial_row) == partial_count > 0:
        first_slot = min(slot for slot in free_slots if (slot - 1) % slot_count in by_slot)
        free_slots = _list_streams_by_slot(slot_count, partial_count, first_slot)
    by_slot.update(zip(free_slots, partial_row, strict=True))
    return [by_slot[slot] for slot in range(slot_count)]


def order_batches(indexes: list[int], stream_count: int) -> list[int]:
    """The first of `indexes` decides the order, as if the others followed it consecutively."""
    first, count = indexes[0], len(indexes)
    if stream_count >= count:
        streams = _list_streams_by_slot(stream_count, count, first)
        return [indexes[(stream - first) % stream_count] for stream in streams]
    hashes = ((first + offset) % stream_count * HASH_MULTIPLIER % 2**32 for offset in range(count))
    return [indexes[offset] for _, offset in sorted(zip(hashes, range(count), strict=True))]
