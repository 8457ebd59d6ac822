"""The frame header of collective connections."""

import struct
from enum import IntEnum
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from epochfence.errors import ProtocolError

MAGIC = b"EFAR"
MAX_PAYLOAD_BYTES = 16 << 20
BEFORE_FIRST_STEP = -(1 << 63)
_FIELDS = struct.Struct("<4sBBIQqqqQIIIIQIBB")
_CHECKSUM = struct.Struct("<Q")
HEADER_BYTES = _FIELDS.size + _CHECKSUM.size

OperationKey = tuple[int, int, int, int]
"""Epoch, attempt, step and phase. Tuple order is the order of operations, since a retry of a step
may follow the early start of the next one."""


class Kind(IntEnum):
    CONTRIBUTION = 1
    """An input or a partial sum."""
    RESULT = 2
    HELLO = 3
    """The first frame of the side that connected. `block` is the group that it expects."""
    PING = 4
    """A keepalive that requests one in return."""
    KEEPALIVE = 5
    INVENTORY = 6
    """The checksums of the receiver's operands that the sender holds from an earlier attempt."""
    REUSE = 7
    """Replaces a CONTRIBUTION whose checksum, the payload, is in the receiver's inventory."""
    READY = 8
    """The sender has memory for results."""


class Marker(IntEnum):
    CONTINUE = 0xA5
    ABANDON = 0x5A
    """The sender has aborted the operation, and omits the remaining fragments."""


class Header(NamedTuple):
    kind: int
    lane: int
    sender: int
    job: int
    epoch: int
    step: int
    attempt: int
    layout: int = 0
    sequence: int = 0
    """The number of data frames of this operation that the sender sent to the receiver before."""
    block: int = 0
    start: int = 0
    """The index of the payload's first element in the block."""
    payload_bytes: int = 0
    payload_checksum: int = 0
    fragment_bytes: int = 0
    """If not 0, a `Marker` byte separates the payload into fragments of this size."""
    phase: int = 0
    """The index of the operation in its attempt."""
    window_factor: int = 1
    """If the receiver paces this flow, it multiplies the window by this during the payload."""

    @property
    def key(self) -> OperationKey:
        return (self.epoch, self.attempt, self.step, self.phase)


def hash_text(text: str) -> int:
    return xxh3_64_intdigest(text.encode())


def encode_header(header: Header) -> bytes:
    fields = _FIELDS.pack(MAGIC, *header)
    return fields + _CHECKSUM.pack(xxh3_64_intdigest(fields))


def is_valid_header(data: memoryview) -> bool:
    if data[: len(MAGIC)] != MAGIC:
        return False
    checksum: int = _CHECKSUM.unpack_from(data, _FIELDS.size)[0]
    return checksum == xxh3_64_intdigest(data[: _FIELDS.size])


def decode_header(data: memoryview) -> Header:
    """Raises ProtocolError unless `data` is a valid header."""
    if not is_valid_header(data):
        raise ProtocolError("a frame header has an incorrect checksum")
    header = Header._make(_FIELDS.unpack_from(data)[1:])
    if (
        Kind.CONTRIBUTION <= header.kind <= Kind.RESULT
        or Kind.INVENTORY <= header.kind <= Kind.READY
    ):
        if 0 < header.payload_bytes <= MAX_PAYLOAD_BYTES:
            return header
    elif Kind.HELLO <= header.kind <= Kind.KEEPALIVE and not header.payload_bytes:
        return header
    raise ProtocolError(
        f"a frame has the invalid kind {header.kind} or length {header.payload_bytes}"
    )
