"""A member's retained gradient, and the update that the all-reduce makes of it."""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from epochfence.errors import ConfigurationError
from epochfence.protocol.records import MAX_GROUP_COUNT
from epochfence.state.layout import copy_elements
from epochfence.state.manifest import (
    ChunkSet,
    Manifest,
    TensorSpec,
    UpdateLink,
    choose_chunk_bytes,
    compute_digests,
    compute_layout_digest,
    split_chunks,
)
from epochfence.state.memory import Array, BufferPool, allocate_buffer, map_parallel

GROUP_SUM_KEY = "epochfence.group_sum"
BLOCK_BYTES = 4 << 20
"""A block is copied and then range-checked while it is in the cache."""
MIN_PARALLEL_PIECE_BYTES = 256 << 10
"""With smaller pieces, threads spend their time handing over the GIL."""
_WIDE_DTYPES = ("float64", "complex128")


def _choose_stored_dtype(name: str, array: Array) -> str:
    """Return the dtype in which the gradient `array` is summed."""
    if array.dtype.kind in "biu":
        return "float64"
    for candidate in ("float32", "float64", "complex64", "complex128"):
        if np.can_cast(array.dtype, candidate):
            return candidate
    raise ConfigurationError(
        f"gradient {name!r} has dtype {array.dtype}, expected a number of at most 64 bits"
    )


def _get_byte_count(spec: TensorSpec) -> int:
    return math.prod(spec.shape) * spec.item_bytes


def _count_wide_bytes(tensors: tuple[TensorSpec, ...]) -> int:
    return sum(_get_byte_count(spec) for spec in tensors if spec.dtype in _WIDE_DTYPES)


def _split_segments(buffer: Array, wide_bytes: int) -> list[Array]:
    """The float64 segment is first in `buffer`, which aligns both."""
    segments = (buffer[wide_bytes:].view(np.float32), buffer[:wide_bytes].view(np.float64))
    return [segment for segment in segments if segment.size]


def _create_views(tensors: tuple[TensorSpec, ...], buffer: Array) -> dict[str, Array]:
    views, offset = {}, 0
    for spec in tensors:
        end = offset + _get_byte_count(spec)
        views[spec.name] = buffer[offset:end].view(spec.dtype).reshape(spec.shape)
        offset = end
    return views


class Update:
    """The mean gradient of one step. `segments` must not change after `seal`."""

    def __init__(self, tensors: tuple[TensorSpec, ...], buffer: Array, wide_bytes: int) -> None:
        self._tensors = tensors
        self._buffer = buffer
        self._manifest: Manifest | None = None
        self.segments = _split_segments(buffer, wide_bytes)
        self.byte_count = len(buffer)

    @classmethod
    def from_manifest(cls, manifest: Manifest, pool: BufferPool) -> "Update":
        """Return a sealed update whose `chunks` the caller fills."""
        buffer = pool.acquire_buffer(manifest.byte_count)
        update = cls(manifest.tensors, buffer, _count_wide_bytes(manifest.tensors))
        update._manifest = manifest
        return update

    @property
    def manifest(self) -> Manifest:
        assert self._manifest is not None, "the update is not sealed"
        return self._manifest

    @property
    def link(self) -> UpdateLink:
        assert self.manifest.link is not None
        return self.manifest.link

    @cached_property
    def gradients(self) -> dict[str, Array]:
        """Read-only views, in the order of their names."""
        read_only = self._buffer.view()
        read_only.flags.writeable = False
        return dict(sorted(_create_views(self._tensors, read_only).items()))

    @cached_property
    def chunks(self) -> list[memoryview]:
        return split_chunks(self._buffer.data, choose_chunk_bytes(self.byte_count, is_update=True))

    def create_apply_argument(self, link: UpdateLink) -> dict[str, Array]:
        """Return the `gradients` argument of `apply_update`."""
        if link.group_sum is None:
            return dict(self.gradients)
        return {**self.gradients, GROUP_SUM_KEY: np.array(link.group_sum)}

    def create_chunk_set(self) -> ChunkSet:
        return ChunkSet(self.manifest, dict(enumerate(self.chunks)))

    def seal(self, link: UpdateLink) -> Manifest:
        """Hash the segments and set `manifest`."""
        if link.group_sum is not None:
            # An int or a numpy scalar would decode to another type than survivors applied.
            link = UpdateLink(
                link.step,
                link.base_checksum,
                link.previous_checksum,
                link.contributor_count,
                float(link.group_sum),
            )
        chunk_bytes = choose_chunk_bytes(self.byte_count, is_update=True)
        digests = compute_digests(self.chunks)
        self._manifest = Manifest(self._tensors, self.byte_count, chunk_bytes, digests, link)
        return self._manifest


@dataclass(frozen=True)
class _Block:
    pieces: list[tuple[str, int, Array]]
    """Name, first element and destination. A whole tensor's destination has its shape."""
    values: Array
    limit: float


class GradientBuffer:
    """A copy of the last submitted gradient. `gradients` fixes the names, shapes and dtypes."""

    def __init__(self, gradients: Mapping[str, Array]) -> None:
        if not isinstance(gradients, Mapping) or not all(isinstance(key, str) for key in gradients):
            raise ConfigurationError("gradients must be a mapping from str to numpy.ndarray")
        arrays = {name: np.asarray(gradients[name]) for name in sorted(gradients)}
        self._signatures = {name: (array.shape, array.dtype) for name, array in arrays.items()}
        submitted, stored = [], []
        for name, array in arrays.items():
            dtype = _choose_stored_dtype(name, array)
            submitted.append(TensorSpec(name, str(array.dtype), array.shape, array.itemsize))
            stored.append(TensorSpec(name, dtype, array.shape, np.dtype(dtype).itemsize))
        self.layout_digest = compute_layout_digest(submitted)
        self._tensors = tuple(sorted(stored, key=lambda spec: spec.dtype not in _WIDE_DTYPES))
        self._wide_bytes = _count_wide_bytes(self._tensors)
        self.byte_count = sum(map(_get_byte_count, self._tensors))
        buffer = allocate_buffer(self.byte_count)
        self.segments = _split_segments(buffer, self._wide_bytes)
        self._blocks = self._plan_blocks(buffer)
        piece_count = sum(len(block.pieces) for block in self._blocks)
        is_parallel = self.byte_count >= piece_count * MIN_PARALLEL_PIECE_BYTES
        self._parallel_bytes = self.byte_count if is_parallel else 0
        self._pool = BufferPool(max_free_count=1)

    def _plan_blocks(self, buffer: Array) -> list[_Block]:
        blocks, pieces = [], []
        block_start = offset = 0
        for name, view in _create_views(self._tensors, buffer).items():
            block_size = BLOCK_BYTES // view.itemsize
            for start in range(0, view.size, block_size):
                piece = view if view.size <= block_size else view.reshape(-1)[start:][:block_size]
                pieces.append((name, start, piece))
                offset += piece.nbytes
                is_segment_end = offset in (self._wide_bytes, self.byte_count)
                if is_segment_end or offset - block_start >= BLOCK_BYTES:
                    values = buffer[block_start:offset].view(view.real.dtype)
                    limit = float(np.finfo(values.dtype).max) / (2 * MAX_GROUP_COUNT)
                    blocks.append(_Block(pieces, values, limit))
                    block_start, pieces = offset, []
        return blocks

    def _validate_gradients(self, gradients: Mapping[str, Array]) -> dict[str, Array]:
        if not isinstance(gradients, Mapping):
            raise ConfigurationError(f"gradients is a {type(gradients).__name__}, expected a dict")
        if gradients.keys() != self._signatures.keys():
            name = min(gradients.keys() ^ self._signatures.keys(), key=repr)
            problem = "was not in the first submission" if name in gradients else "is missing"
            raise ConfigurationError(f"gradient {name!r} {problem}")
        arrays = {}
        for name, (shape, dtype) in self._signatures.items():
            array = arrays[name] = np.asarray(gradients[name])
            if array.shape != shape or array.dtype != dtype:
                raise ConfigurationError(
                    f"gradient {name!r} is {array.dtype}{list(array.shape)}, "
                    f"but was {dtype}{list(shape)} in the first submission"
                )
        return arrays

    def store(self, gradients: Mapping[str, Array]) -> bool:
        """Copy `gradients`. Returns False if a value is not finite or could overflow a sum."""
        arrays = self._validate_gradients(gradients)

        def store_block(block: _Block) -> bool:
            with np.errstate(all="ignore"):
                for name, start, destination in block.pieces:
                    array = arrays[name]
                    if destination.size == array.size:
                        destination[...] = array
                    else:
                        copy_elements(array, start, destination, to_flat=True)
                return bool(block.values.max() <= block.limit >= -block.values.min())

        return all(map_parallel(store_block, self._blocks, self._parallel_bytes))

    def create_update(self) -> Update:
        """Return an update with uninitialized segments of the same sizes."""
        return Update(self._tensors, self._pool.acquire_buffer(self.byte_count), self._wide_bytes)
