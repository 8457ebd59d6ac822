"""The replicated cursors: their table in the state, and their slots in an update.

A cursor only shortens a seek. It is an opaque record here, so an update can be replayed without
the program's streams.
"""

import struct
from contextlib import suppress
from typing import NamedTuple

import msgspec
import numpy as np
from xxhash import xxh32_intdigest

from epochfence.state.memory import Array

PIECE_COUNT, PIECE_BYTES = 32, 128
_PRIORITY = struct.Struct(">II")
"""The age and the digest of a record. It begins each piece, so one record wins a whole slot.

Before 0.7.0, it had the stream's index instead of the digest.
"""
_LENGTH = struct.Struct("<I")
_PAYLOAD_BYTES = PIECE_BYTES - _PRIORITY.size


class CursorRecord(NamedTuple):
    loader_key: int
    stream_index: int
    part_index: int
    pass_index: int
    digest: int
    compressed_state: bytes


def measure_record(record: CursorRecord) -> int:
    return len(msgspec.msgpack.encode(record))


def count_pieces(record_bytes: int) -> int:
    return -(-(_LENGTH.size + record_bytes) // _PAYLOAD_BYTES)


def create_empty_slots() -> Array:
    return np.zeros(PIECE_COUNT, f"S{PIECE_BYTES}")


def write_slot(slots: Array, record: CursorRecord, slot: range, age: int) -> None:
    """Of the records that compete for `slot`, the one with the highest `age` wins."""
    data = msgspec.msgpack.encode(record)
    priority = _PRIORITY.pack(min(age, 2**32 - 1), xxh32_intdigest(data))
    data = _LENGTH.pack(len(data)) + data
    for offset, index in enumerate(slot):
        piece = priority + data[offset * _PAYLOAD_BYTES :][:_PAYLOAD_BYTES]
        slots[index] = max(piece, slots[index])


def _read_slots(slots: Array) -> list[CursorRecord]:
    pieces: dict[bytes, bytes] = {}
    for row in np.frombuffer(slots.tobytes(), np.uint8).reshape(PIECE_COUNT, -1):
        if any(priority := row[: _PRIORITY.size].tobytes()):
            pieces[priority] = pieces.get(priority, b"") + row[_PRIORITY.size :].tobytes()
    records = []
    for priority, payload in pieces.items():
        data = payload[_LENGTH.size :][: _LENGTH.unpack_from(payload)[0]]
        # The slots of two loaders may overlap, so a record may have lost some of its pieces.
        with suppress(msgspec.DecodeError):
            record = msgspec.msgpack.decode(data, type=CursorRecord)
            if _PRIORITY.unpack(priority)[1] in (xxh32_intdigest(data), record.stream_index):
                records.append(record)
    return records


def get_table_bytes(memory: Array) -> Array:
    """Return the end of `memory` that the table and its length occupy, unless it was cut off."""
    if len(memory) < _LENGTH.size:
        return memory[:0]
    (length,) = _LENGTH.unpack(memory[-_LENGTH.size :].tobytes())
    return (
        memory[-length - _LENGTH.size :] if 0 < length <= len(memory) - _LENGTH.size else memory[:0]
    )


def read_table(memory: Array) -> dict[tuple[int, int], CursorRecord]:
    """Return the records by loader and stream, the least recently refreshed first."""
    data = get_table_bytes(memory)[: -_LENGTH.size].tobytes()
    records = msgspec.msgpack.decode(data, type=list[CursorRecord]) if data else []
    return {record[:2]: record for record in records}


def apply_cursors(memory: Array, slots: Array) -> None:
    """Add an update's cursors to the table in `memory`, and drop the oldest that do not fit."""
    if len(memory) <= _LENGTH.size or not any(slots.tolist()):
        return
    table = read_table(memory)
    for record in _read_slots(slots):
        table.pop(record[:2], None)
        table[record[:2]] = record
    records = list(table.values())
    while len(data := msgspec.msgpack.encode(records)) + _LENGTH.size > len(memory):
        del records[0]
    get_table_bytes(memory)[:] = 0
    data += _LENGTH.pack(len(data))
    memory[-len(data) :] = np.frombuffer(data, np.uint8)
