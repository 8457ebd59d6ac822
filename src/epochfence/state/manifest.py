"""Manifests, chunk digests and the placement of chunks on stripes."""

from collections import deque
from collections.abc import Iterable, Sequence
from functools import cached_property

import msgspec
import xxhash

from epochfence.errors import ConfigurationError
from epochfence.protocol.records import STRIPE_COPY_COUNT, Record, Stripe
from epochfence.state import _hashes
from epochfence.state.memory import map_parallel

DIGEST_BYTES = 16
MAX_CHUNK_BYTES = 8 << 20
MIN_CHUNK_BYTES = 16 << 10
STATE_CHUNK_COUNT = 128
UPDATE_CHUNK_COUNT = 256
MAX_TENSOR_LIST_BYTES = 224 << 20
"""A stripe's header and a source's response hold 256 MiB, which includes the digests."""
# Each release of the GIL can cost a switch interval (5 ms) while the trainer runs Python code.
# Smaller pieces are hashed in slices for which xxhash keeps the GIL.
MIN_UNLOCKED_HASH_BYTES = 512 << 10
LOCKED_SLICE_BYTES = 64 << 10


class TensorSpec(Record, frozen=True, array_like=True):
    name: str
    dtype: str
    shape: tuple[int, ...]
    item_bytes: int
    axes: tuple[int, ...] = ()
    """The bytes are those of `tensor.transpose(axes)` in C order. Empty for the identity."""


class UpdateLink(Record, frozen=True, array_like=True):
    """The position of an update in the history, and what else `apply_update` reads."""

    step: int
    base_checksum: str
    """The checksum of the state at `step - 1`."""
    previous_checksum: str
    """The checksum of the update of `step - 1`; empty at step 1."""
    contributor_count: int
    """The batches in the mean."""
    group_sum: float | None = None


_recent_encodings: deque[tuple[tuple[TensorSpec, ...], msgspec.Raw]] = deque(maxlen=4)


def _encode_tensors(tensors: tuple[TensorSpec, ...]) -> msgspec.Raw:
    """Cached by identity, since hashing `tensors` costs as much as encoding them."""
    for known_tensors, encoding in _recent_encodings.copy():
        if known_tensors is tensors:
            return encoding
    encoding = msgspec.Raw(msgspec.msgpack.encode(tensors))
    if len(encoding) > MAX_TENSOR_LIST_BYTES:
        raise ConfigurationError(
            f"the names and shapes of {len(tensors)} tensors take {len(encoding)} bytes, which "
            f"exceeds the limit of {MAX_TENSOR_LIST_BYTES}; stack small tensors, or use more ranks"
        )
    _recent_encodings.append((tensors, encoding))
    return encoding


class Manifest(msgspec.Struct, frozen=True, dict=True, array_like=True):
    """Describes an object: the concatenated bytes of `tensors`, split into chunks."""

    tensors: tuple[TensorSpec, ...]
    byte_count: int
    chunk_bytes: int
    digests: bytes
    """The concatenated XXH3-128 digests of the chunks."""
    link: UpdateLink | None = None

    @cached_property
    def encoding(self) -> bytes:
        tensors = _encode_tensors(self.tensors)
        return msgspec.msgpack.encode(msgspec.structs.replace(self, tensors=tensors))

    @cached_property
    def checksum(self) -> str:
        return xxhash.xxh3_128_hexdigest(self.encoding)

    @property
    def chunk_count(self) -> int:
        return len(self.digests) // DIGEST_BYTES

    def get_digest(self, index: int) -> bytes:
        return self.digests[index * DIGEST_BYTES : (index + 1) * DIGEST_BYTES]

    def get_chunk_bytes(self, index: int) -> int:
        """A parity, whose index is above those of the chunks, has the full size."""
        if index >= self.chunk_count:
            return self.chunk_bytes
        return min(self.chunk_bytes, self.byte_count - index * self.chunk_bytes)

    def verify_chunk(self, index: int, chunk: memoryview) -> bool:
        return compute_chunk_digest(chunk) == self.get_digest(index)


_decoder = msgspec.msgpack.Decoder(Manifest)


def decode_manifest(encoding: bytes, checksum: str) -> Manifest | None:
    """Return None unless `encoding` is the manifest that `checksum` identifies."""
    if xxhash.xxh3_128_hexdigest(encoding) != checksum:
        return None
    manifest = _decoder.decode(encoding)
    manifest.__dict__.update(encoding=encoding, checksum=checksum)
    return manifest


class ChunkSet:
    """The chunks of an object that are in memory.

    The owner removes or replaces an entry of `chunks` before it overwrites that memory. A
    reader takes no lock: what it read is valid if the entry is still the same object afterwards.
    """

    def __init__(self, manifest: Manifest, chunks: dict[int, memoryview]) -> None:
        self.manifest = manifest
        self.chunks = chunks


def compute_digest(pieces: Iterable[memoryview | bytes]) -> bytes:
    hasher = xxhash.xxh3_128()
    for piece in pieces:
        if not LOCKED_SLICE_BYTES < len(piece) < MIN_UNLOCKED_HASH_BYTES:
            hasher.update(piece)
        else:
            for start in range(0, len(piece), LOCKED_SLICE_BYTES):
                hasher.update(piece[start : start + LOCKED_SLICE_BYTES])
    return hasher.digest()


def compute_chunk_digest(chunk: memoryview) -> bytes:
    return (_hashes.hash_pieces([chunk]) if chunk else None) or compute_digest((chunk,))


def compute_digests(chunks: Sequence[memoryview]) -> bytes:
    byte_count = sum(len(chunk) for chunk in chunks if len(chunk) >= MIN_UNLOCKED_HASH_BYTES)
    return b"".join(map_parallel(compute_chunk_digest, chunks, byte_count))


def compute_layout_digest(tensors: Sequence[TensorSpec]) -> str:
    return xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode(tensors))


def choose_chunk_bytes(byte_count: int, *, is_update: bool) -> int:
    """Return the smallest power of two that gives at most the chunk count of that kind."""
    chunk_count = UPDATE_CHUNK_COUNT if is_update else STATE_CHUNK_COUNT
    power_of_two = 1 << (max(0, byte_count - 1) // chunk_count).bit_length()
    return min(MAX_CHUNK_BYTES, max(MIN_CHUNK_BYTES, power_of_two))


def split_chunks(data: memoryview, chunk_bytes: int) -> list[memoryview]:
    return [data[start : start + chunk_bytes] for start in range(0, len(data), chunk_bytes)]


def get_stripe_chunks(chunk_count: int, stripe: Stripe) -> list[int]:
    """Return the ascending chunk indexes of `stripe`: its own range and the two before it."""
    return [
        index
        for index in range(chunk_count)
        if (stripe.index - index * stripe.count // chunk_count) % stripe.count < STRIPE_COPY_COUNT
    ]


def get_first_copy_chunks(chunk_count: int, stripe: Stripe) -> list[int]:
    """Return the chunk indexes of the own range of `stripe`. All stripes' ranges are disjoint."""
    return [i for i in range(chunk_count) if i * stripe.count // chunk_count == stripe.index]


def group_ranges(indexes: Iterable[int]) -> list[tuple[int, int]]:
    """Return `indexes` as ascending half-open ranges."""
    ranges: list[tuple[int, int]] = []
    for index in sorted(indexes):
        if ranges and ranges[-1][1] == index:
            ranges[-1] = (ranges[-1][0], index + 1)
        else:
            ranges.append((index, index + 1))
    return ranges
