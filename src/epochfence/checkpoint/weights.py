"""The part of a state that a weights-only export holds, and its checksum.

The checksum is the hash of one digest per chunk of the state, each of the weights in that chunk.
The manifest already has all of those digests but the first and the last.
"""

import math
from collections.abc import Iterable, Iterator
from itertools import accumulate, groupby
from operator import itemgetter

from epochfence.errors import ConfigurationError
from epochfence.state.manifest import MIN_CHUNK_BYTES, Manifest, TensorSpec, compute_digest

WEIGHTS_PREFIX = "model."


def count_tensor_bytes(tensors: Iterable[TensorSpec]) -> int:
    return sum(math.prod(spec.shape) * spec.item_bytes for spec in tensors)


def locate_weights(tensors: tuple[TensorSpec, ...]) -> tuple[tuple[TensorSpec, ...], slice]:
    """Return the weights and their bytes in the state. Name order makes them contiguous."""
    indexes = [index for index, spec in enumerate(tensors) if spec.name.startswith(WEIGHTS_PREFIX)]
    if not indexes:
        raise ConfigurationError(
            f"a weights-only export needs tensors whose names start with {WEIGHTS_PREFIX!r}, but "
            f"the state's begin with {[spec.name for spec in tensors[:3]]}"
        )
    offsets = [0, *accumulate(math.prod(spec.shape) * spec.item_bytes for spec in tensors)]
    start, end = indexes[0], indexes[-1] + 1
    return tensors[start:end], slice(offsets[start], offsets[end])


def list_chunks(manifest: Manifest, extent: slice) -> range:
    """Return the indexes of the chunks that have a byte of `extent`."""
    if extent.start == extent.stop:
        return range(0)
    return range(extent.start // manifest.chunk_bytes, -(-extent.stop // manifest.chunk_bytes))


def list_boundary_chunks(manifest: Manifest) -> set[int]:
    """Return the chunks that may have other bytes beside those of the weights."""
    indexes = list_chunks(manifest, locate_weights(manifest.tensors)[1])
    return {*indexes[:1], *indexes[-1:]}


def compute_weights_checksum(
    views: Iterable[memoryview], state_offset: int, chunk_bytes: int
) -> str:
    """`views` are the bytes of the weights in the state, where they start at `state_offset`."""
    if chunk_bytes < MIN_CHUNK_BYTES:
        raise ValueError(f"chunk_bytes is {chunk_bytes}, expected at least {MIN_CHUNK_BYTES}")

    def iter_pieces() -> Iterator[tuple[int, memoryview]]:
        position = state_offset
        for view in views:
            while view:
                piece = view[: chunk_bytes - position % chunk_bytes]
                yield position // chunk_bytes, piece
                position, view = position + len(piece), view[len(piece) :]

    chunks = groupby(iter_pieces(), itemgetter(0))
    return compute_digest(compute_digest(map(itemgetter(1), each)) for _, each in chunks).hex()


def derive_weights_checksum(manifest: Manifest, state: memoryview) -> str:
    """Like `compute_weights_checksum`, but read only `list_boundary_chunks` from `state`."""
    extent, boundaries = locate_weights(manifest.tensors)[1], list_boundary_chunks(manifest)

    def get_digest(index: int) -> bytes:
        if index not in boundaries:
            return manifest.get_digest(index)
        start = index * manifest.chunk_bytes
        stop = min(start + manifest.chunk_bytes, extent.stop)
        return compute_digest((state[max(start, extent.start) : stop],))

    return compute_digest(map(get_digest, list_chunks(manifest, extent))).hex()
