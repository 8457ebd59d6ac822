"""Maps the arrays of a state onto one byte sequence, in the order of their names."""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from functools import cache, cached_property, partial
from itertools import accumulate, pairwise
from operator import attrgetter
from typing import Any, NamedTuple

import numpy as np
from numpy.lib.recfunctions import repack_fields

from epochfence.errors import ConfigurationError
from epochfence.state import _hashes, _rows, _small_tensors
from epochfence.state.block_sums import BlockSums, create_parity
from epochfence.state.manifest import (
    LOCKED_SLICE_BYTES,
    MIN_UNLOCKED_HASH_BYTES,
    Manifest,
    TensorSpec,
    choose_chunk_bytes,
    compute_digest,
    compute_layout_digest,
)
from epochfence.state.memory import Array, ItemT, count_threads, map_parallel

MIN_UNLOCKED_COPY_BYTES = MIN_UNLOCKED_HASH_BYTES
"""A smaller copy keeps the GIL, since handing it to another thread takes longer."""
MIN_BLOCK_BYTES = 4 << 20
"""Copied and then hashed from the cache. Smaller blocks lose more to GIL handovers."""
MAX_SMALL_TENSOR_BYTES = 4 << 10
"""Up to this size, an additional copy is cheaper than a Python call."""
_X87_MANTISSA_BITS = 63


def group_small_items(
    items: Iterable[ItemT], count_bytes: Callable[[ItemT], int | None]
) -> list[list[ItemT]]:
    """Split `items` into runs of small ones. An item that is large or has no count is alone."""
    runs: list[list[ItemT]] = []
    free_bytes = -1
    for item in items:
        byte_count = count_bytes(item)
        if byte_count is None or byte_count > MAX_SMALL_TENSOR_BYTES:
            runs.append([item])
            free_bytes = -1
        elif byte_count > free_bytes:
            runs.append([item])
            free_bytes = LOCKED_SLICE_BYTES - byte_count
        else:
            runs[-1].append(item)
            free_bytes -= byte_count
    return runs


def iterate_blocks(array: Array, start: int, stop: int) -> Iterator[Array]:
    """Yield views that cover elements `start` to `stop` of `array` in C order."""
    if start >= stop:
        return
    if array.ndim <= 1 or array.flags.c_contiguous:
        yield (array if array.ndim == 1 else array.reshape(-1))[start:stop]
        return
    row_size = array.size // len(array)
    first_row, last_row = -(-start // row_size), stop // row_size
    if first_row > last_row:
        offset = last_row * row_size
        yield from iterate_blocks(array[last_row], start - offset, stop - offset)
        return
    if start % row_size:
        yield from iterate_blocks(array[first_row - 1], start % row_size, row_size)
    if first_row < last_row:
        yield array[first_row:last_row]
    if stop % row_size:
        yield from iterate_blocks(array[last_row], 0, stop % row_size)


def copy_elements(array: Array, start: int, flat: Array, *, to_flat: bool) -> None:
    """Copy between `flat` and as many elements of `array`, from index `start` in C order."""
    offset = 0
    for block in iterate_blocks(array, start, start + len(flat)):
        part = flat[offset : offset + block.size].reshape(block.shape)
        if to_flat:
            part[...] = block
        else:
            block[...] = part
        offset += block.size


def _validate_tensor(name: object, array: object) -> None:
    if not isinstance(name, str):
        raise ConfigurationError(f"state key {name!r} is a {type(name).__name__}, expected str")
    if not isinstance(array, np.ndarray):
        problem = f"is a {type(array).__name__}, expected numpy.ndarray"
    elif type(array) is not np.ndarray and isinstance(array, np.ma.MaskedArray):
        problem = "is a MaskedArray, whose mask would not be saved; declare the mask as a tensor"
    elif array.dtype.hasobject:
        problem = f"has dtype {array.dtype}, which holds references instead of bytes"
    elif (
        array.dtype.type in (np.longdouble, np.clongdouble)
        and np.finfo(array.dtype).nmant == _X87_MANTISSA_BITS
    ):
        problem = f"has dtype {array.dtype}, whose padding bytes are not deterministic"
    elif not array.flags.writeable:
        problem = "is read-only"
    else:
        return
    raise ConfigurationError(f"state tensor {name!r} {problem}")


@cache
def _format_dtype(dtype: np.dtype[Any]) -> str:
    return str(dtype)


class _Tensor:
    """A live array. `data` is its memory, or None if it has gaps or padded fields."""

    def __init__(self, name: str, array: Array) -> None:
        self.dtype: np.dtype[Any] = array.dtype
        if array.dtype.names is not None:
            self.dtype = repack_fields(array.dtype, recurse=True)
        axes: tuple[int, ...] = ()
        if not array.flags.c_contiguous:
            by_stride = sorted(range(array.ndim), key=lambda axis: -array.strides[axis])
            if array.transpose(by_stride).flags.c_contiguous:
                axes = tuple(by_stride)
        self.spec = TensorSpec(
            name, _format_dtype(self.dtype), array.shape, self.dtype.itemsize, axes
        )
        self.array = array.transpose(axes) if axes else array.view()
        self.byte_count = array.size * self.dtype.itemsize
        self.data: memoryview | None = None
        if self.byte_count and self.array.flags.c_contiguous and self.dtype == array.dtype:
            self.data = self.array.reshape(-1).view(np.uint8).data

    def read_bytes(self, start: int, stop: int) -> memoryview:
        if self.data is not None:
            return self.data[start:stop]
        first, skipped = divmod(start, self.dtype.itemsize)
        flat = np.empty(-(-stop // self.dtype.itemsize) - first, self.dtype)
        copy_elements(self.array, first, flat, to_flat=True)
        return flat.view(np.uint8).data[skipped : skipped + stop - start]

    def copy_strided(self, start: int, stop: int, flat: memoryview, *, to_flat: bool) -> None:
        """Copy between this tensor and `flat`, which starts at the tensor's first byte."""
        # An element that spans two ranges is copied with each of them.
        size = self.dtype.itemsize
        elements = np.frombuffer(flat[start - start % size : stop + -stop % size], self.dtype)
        copy_elements(self.array, start // size, elements, to_flat=to_flat)


def _are_disjoint(tensors: list[_Tensor]) -> bool:
    """Return whether all `tensors` are dense and no two share memory."""
    if any(tensor.data is None for tensor in tensors if tensor.byte_count):
        return False
    spans = sorted((each.array.ctypes.data, each.byte_count) for each in tensors if each.byte_count)
    return all(start + size <= next_start for (start, size), (next_start, _) in pairwise(spans))


class _Piece(NamedTuple):
    """Bytes `start` to `stop` of a tensor, which are `flat_range` of the whole sequence."""

    data: memoryview | None
    flat_range: slice
    tensor: _Tensor
    start: int
    stop: int


class _Run(NamedTuple):
    """Consecutive pieces. If there are several, `spans` has their addresses."""

    pieces: list[_Piece]
    spans: object

    def read_bytes(self) -> memoryview | bytes:
        if len(self.pieces) > 1:
            return _small_tensors.read_spans(self.spans)
        data, _, tensor, start, stop = self.pieces[0]
        return data or tensor.read_bytes(start, stop)


def _create_runs(pieces: list[_Piece]) -> list[_Run]:
    runs = group_small_items(pieces, lambda piece: len(piece.data) if piece.data else None)
    return [
        _Run(run, _small_tensors.create_spans([piece.data for piece in run if piece.data]))
        for run in runs
    ]


def _copy_runs(runs: list[_Run], flat: memoryview, *, to_flat: bool) -> None:
    for run in runs:
        pieces = run.pieces
        if len(pieces) > 1:
            start, stop = pieces[0].flat_range.start, pieces[-1].flat_range.stop
            _small_tensors.copy_spans(run.spans, flat[start:stop], to_flat)
        else:
            _copy_pieces(pieces, flat, to_flat=to_flat)


def _copy_pieces(pieces: list[_Piece], flat: memoryview, *, to_flat: bool) -> None:
    for data, flat_range, tensor, start, stop in pieces:
        if data is None:
            tensor.copy_strided(start, stop, flat[flat_range.start - start :], to_flat=to_flat)
        elif to_flat:
            _hashes.copy_uncached(flat[flat_range], data)
        else:
            copy_memory(data, flat[flat_range])


def copy_memory(destination: memoryview, source: memoryview) -> None:
    if len(source) < MIN_UNLOCKED_COPY_BYTES:
        destination[:] = source
    else:
        np.copyto(np.asarray(destination), np.asarray(source))


class Layout:
    """Hashes and copies the arrays that `state` holds at construction."""

    def __init__(self, state: Mapping[str, Array]) -> None:
        for name, array in state.items():
            _validate_tensor(name, array)
        self._tensors = [_Tensor(name, np.asarray(state[name])) for name in sorted(state)]
        self._offsets = [0, *accumulate(tensor.byte_count for tensor in self._tensors)]
        self.specs = tuple(tensor.spec for tensor in self._tensors)
        self.digest = compute_layout_digest(self.specs)
        self.byte_count = self._offsets[-1]
        self.chunk_bytes = choose_chunk_bytes(self.byte_count, is_update=False)
        # Threads only contend for the GIL on tensors that are processed while it is held.
        sizes = [tensor.byte_count for tensor in self._tensors]
        self._parallel_bytes = sum(size for size in sizes if size >= MIN_UNLOCKED_COPY_BYTES)
        self._hashed_bytes = sum(size for size in sizes if size > MAX_SMALL_TENSOR_BYTES)
        # All splits share these. More objects per tensor would trigger more garbage collections.
        self._whole_pieces = [
            _Piece(tensor.data, slice(*span), tensor, 0, tensor.byte_count)
            for tensor, span in zip(self._tensors, pairwise(self._offsets), strict=True)
        ]
        self._chunks = self._split_pieces(self.chunk_bytes)
        # Few large ranges per thread need few GIL acquisitions.
        range_count = 2 * count_threads(self._parallel_bytes) - 1
        self._copy_ranges = self._split_pieces(self.byte_count // range_count + 1)
        self._block_bytes = max(self.chunk_bytes, MIN_BLOCK_BYTES)

    @cached_property
    def _blocks(self) -> list[list[_Run]]:
        """Empty if the copy of one block could change bytes of another. Built on first use."""
        return self._split_pieces(self._block_bytes) if _are_disjoint(self._tensors) else []

    @cached_property
    def block_sums(self) -> BlockSums | None:
        """None if a write to one tensor could change another."""
        if not self._blocks:
            return None
        offsets = {
            (tensor.array.ctypes.data, tensor.byte_count): offset
            for tensor, offset in zip(self._tensors, self._offsets, strict=False)
            if tensor.byte_count > MAX_SMALL_TENSOR_BYTES
        }
        return BlockSums(offsets, self.byte_count)

    def _split_pieces(self, range_bytes: int) -> list[list[_Run]]:
        """Return the pieces of each range of `range_bytes`."""
        ranges = []
        for position in range(0, self.byte_count, range_bytes):
            end = min(position + range_bytes, self.byte_count)
            pieces = []
            while position < end:
                index = bisect_right(self._offsets, position) - 1
                piece, offset = self._whole_pieces[index], self._offsets[index]
                if position > offset or end < offset + piece.stop:
                    start, stop = position - offset, min(end - offset, piece.stop)
                    data = piece.data and piece.data[start:stop]
                    piece = _Piece(data, slice(position, offset + stop), piece.tensor, start, stop)
                pieces.append(piece)
                position = offset + piece.stop
            ranges.append(_create_runs(pieces))
        return ranges

    def _create_manifest(self, digests: list[bytes]) -> Manifest:
        return Manifest(self.specs, self.byte_count, self.chunk_bytes, b"".join(digests))

    @property
    def chunk_count(self) -> int:
        return len(self._chunks)

    def find_chunks_outside(self, names: Collection[str]) -> list[int]:
        """Return the chunks that hold bytes of any tensor but `names`."""
        excluded = set(names)
        return [
            index
            for index in range(self.chunk_count)
            if not excluded.issuperset(self.get_tensor_names(index))
        ]

    def get_tensor_names(self, chunk_index: int) -> list[str]:
        return [piece.tensor.spec.name for run in self._chunks[chunk_index] for piece in run.pieces]

    def _hash_chunk(
        self, index: int, parity: Array | None = None, sums: BlockSums | None = None
    ) -> bytes:
        pieces = [run.read_bytes() for run in self._chunks[index]]
        offset, buffers = index * self.chunk_bytes, sums.buffers if sums else None
        # XXH3 has other algorithms for up to 240 bytes.
        return _hashes.hash_pieces(pieces, offset, parity, buffers) or compute_digest(pieces)

    def hash_chunks(
        self, indexes: Sequence[int], parity: Array | None = None, sums: BlockSums | None = None
    ) -> dict[int, bytes]:
        """Also XOR the chunks into `parity`, but for the blocks that are taken from `sums`."""
        is_unlocked = self.chunk_bytes >= MIN_UNLOCKED_HASH_BYTES
        byte_count = min(self._hashed_bytes, len(indexes) * self.chunk_bytes) * is_unlocked
        hash_chunk = partial(self._hash_chunk, parity=parity, sums=sums)
        return dict(zip(indexes, map_parallel(hash_chunk, indexes, byte_count), strict=True))

    def hash_with_parity(
        self, indexes: Sequence[int], sums: BlockSums | None = None
    ) -> tuple[dict[int, bytes], Array]:
        """A flipped bit flips exactly one bit of the parity. `sums` needs all `indexes`."""
        parity = sums.parity.copy() if sums else create_parity()
        return self.hash_chunks(indexes, parity, sums), parity

    def find_parity_tensors(self, difference: Array) -> set[str]:
        """Return the tensors that contribute to a nonzero byte of a parity's `difference`."""
        columns = np.flatnonzero(difference)
        return {
            tensor.spec.name
            for tensor, offset in zip(self._tensors, self._offsets, strict=False)
            if ((columns - offset) % len(difference) < tensor.byte_count).any()
        }

    def compute_manifest(self, known_digests: Mapping[int, bytes] | None = None) -> Manifest:
        """Hash the chunks that `known_digests` lacks."""
        digests, indexes = dict(known_digests or {}), range(self.chunk_count)
        digests |= self.hash_chunks([index for index in indexes if index not in digests])
        return self._create_manifest([digests[index] for index in indexes])

    def compute_tensor_digests(self) -> dict[str, str]:
        def hash_tensor(tensor: _Tensor) -> tuple[str, str]:
            pieces = (
                tensor.read_bytes(start, min(start + self.chunk_bytes, tensor.byte_count))
                for start in range(0, tensor.byte_count, self.chunk_bytes)
            )
            return tensor.spec.name, compute_digest(pieces).hex()

        return dict(map_parallel(hash_tensor, self._tensors, self.byte_count))

    def copy_bytes(self, flat: memoryview, *, to_flat: bool) -> None:
        """Copy all arrays to `flat`, or from it."""
        copy_range = partial(_copy_runs, flat=flat, to_flat=to_flat)
        map_parallel(copy_range, self._copy_ranges, self._parallel_bytes)

    def store_chunks(self, flat: memoryview, indexes: set[int]) -> None:
        """Copy the chunks `indexes` of the arrays to `flat`."""
        if len(indexes) == len(self._chunks):
            self.copy_bytes(flat, to_flat=True)
            return
        chunks = [self._chunks[index] for index in indexes]
        byte_count = min(self._parallel_bytes, len(chunks) * self.chunk_bytes)
        if self.chunk_bytes < MIN_UNLOCKED_COPY_BYTES:
            byte_count = 0
        map_parallel(partial(_copy_runs, flat=flat, to_flat=True), chunks, byte_count)

    def store_rows(self, flat: memoryview, rows: Mapping[str, Array]) -> set[int]:
        """Copy the `rows` of each named tensor to `flat`, unless it is not C-contiguous.

        Returns the chunks that hold bytes of copied tensors only.
        """
        covered: set[int] = set()
        for name, indexes in rows.items():
            position = bisect_left(self.specs, name, key=attrgetter("name"))
            tensor, (start, stop) = self._tensors[position], self._offsets[position : position + 2]
            assert tensor.spec.name == name
            if tensor.data is not None and not tensor.spec.axes:
                row_bytes = tensor.byte_count // len(tensor.array)
                indexes = np.ascontiguousarray(indexes, np.int64)
                _rows.copy_rows(flat[start:stop], tensor.data, indexes, row_bytes)
                covered.update(range(-(-start // self.chunk_bytes), stop // self.chunk_bytes))
        return covered

    def load_bytes(self, flat: memoryview) -> Manifest:
        """Copy `flat` to the arrays, and return the manifest of what the arrays then hold."""
        if not self._blocks:
            self.copy_bytes(flat, to_flat=False)
            return self.compute_manifest()
        chunk_count = self._block_bytes // self.chunk_bytes

        def load_block(index: int) -> bytes:
            _copy_runs(self._blocks[index], flat, to_flat=False)
            chunks = range(self.chunk_count)[index * chunk_count : (index + 1) * chunk_count]
            return b"".join(map(self._hash_chunk, chunks))

        indexes = range(len(self._blocks))
        return self._create_manifest(map_parallel(load_block, indexes, self._parallel_bytes))
