"""A member's retained gradient."""

import math
import re
from bisect import bisect_left
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from functools import cache
from itertools import groupby, pairwise
from operator import itemgetter
from typing import Any, NamedTuple

import numpy as np

from epochfence.errors import ConfigurationError
from epochfence.state import _small_tensors
from epochfence.state.bins import BINNED_ENCODINGS, BINNED_PREFIX, BinnedEncoding, parse_key
from epochfence.state.encodings import Dtype, Encoding, MaximumEncoding, copy_floats
from epochfence.state.layout import copy_elements, group_small_items
from epochfence.state.manifest import ChunkSet, Manifest, TensorSpec, choose_chunk_bytes
from epochfence.state.memory import Array, ArrayChecksum, BufferPool, allocate_buffer, map_parallel
from epochfence.state.quantization import (
    COMPRESSIBLE_DTYPES,
    MAX_EXACT_ELEMENT_COUNT,
    UNIT_LENGTH,
    QuantizedEncoding,
    count_items,
    create_quantized_spec,
    parse_mean_dtype,
)
from epochfence.state.sparse import SPARSE_DTYPE, SparseGradient, split_specs
from epochfence.state.sparse_buffer import SparseBuffer, validate_sparse_gradient
from epochfence.state.update import Packing, Update

Gradients = Mapping[str, Any]
"""Each value is an array or a SparseGradient."""
BLOCK_BYTES = 4 << 20
"""The unit of a copy, of its checksum and of its release to the all-reduce."""
MIN_PARALLEL_PIECE_BYTES = 256 << 10
"""With smaller pieces, threads spend their time handing over the GIL."""
MAX_CACHED_BYTES = 64 << 20
"""A larger buffer leaves the CPU's cache between two steps, so a copy to it bypasses the cache."""
MAX_PLANS_PER_TENSOR = 2
"""Bounds the cache for a program that splits its submissions differently in each step."""
_SUM_DTYPES = ("float32", "float64", "complex64", "complex128")
"""In the order of preference."""
_HALF_DTYPES = ("float16", "bfloat16")
_DIGITS = re.compile(r"\d+")


class GradientLayoutError(ConfigurationError):
    """A submission has other names, shapes or dtypes than the job's first one."""


class ElementRange(NamedTuple):
    segment: int
    start: int
    stop: int


class StoredGradients(NamedTuple):
    ranges: list[ElementRange]
    magnitude: float
    """The largest absolute value."""
    sparse: dict[str, SparseGradient]
    """Coalesced copies, which nothing overwrites."""
    checksums: dict[tuple[int, int, int], list[ArrayChecksum]]
    """By entry of `ranges`."""
    sparse_checksums: dict[str, list[ArrayChecksum]]


@cache
def _describe_dtype(dtype: Dtype) -> tuple[str, str | None]:
    """Return the name of `dtype`, and that of the dtype in which it is summed if there is one."""
    if dtype.kind == "S":
        return str(dtype), str(dtype)
    if dtype.kind in "biu":
        return str(dtype), "float64"
    return str(dtype), next((name for name in _SUM_DTYPES if np.can_cast(dtype, name)), None)


@cache
def _get_encoding(submitted_dtype: str, mean_dtype: str) -> Encoding:
    """A complex value is two elements."""
    if quantized := parse_mean_dtype(mean_dtype)[0]:
        return quantized
    if mean_dtype in BINNED_ENCODINGS:
        return BINNED_ENCODINGS[mean_dtype]
    if np.dtype(mean_dtype).kind == "S":
        return MaximumEncoding(*[np.dtype(mean_dtype)] * 3)
    sum_dtype = np.empty(0, _describe_dtype(np.dtype(submitted_dtype))[1]).real.dtype
    input_dtype = np.dtype(submitted_dtype) if submitted_dtype in _HALF_DTYPES else sum_dtype
    return Encoding(input_dtype, sum_dtype, np.empty(0, mean_dtype).real.dtype)


def describe_gradients(
    gradients: Gradients,
    rounded_means: Collection[str] = (),
    compression: str | None = None,
    compressible: Collection[str] | None = None,
) -> Manifest:
    """Return the layout of `gradients`: an object without bytes, which peers can request.

    It lists the submitted tensors, and then their means. The mean of a 16-bit gradient in
    `rounded_means` keeps that dtype. `compression` applies to the large tensors of `compressible`,
    or to all large ones. Each sparse tensor follows with its shape, a submitted row and a mean row.
    """
    if not isinstance(gradients, Mapping) or not all(isinstance(key, str) for key in gradients):
        raise ConfigurationError("gradients must be a mapping from str to numpy.ndarray")
    submitted, means = [], []
    sparse_specs: list[TensorSpec] = []
    for name in sorted(gradients):
        value = gradients[name]
        sparse = (
            validate_sparse_gradient(name, value) if isinstance(value, SparseGradient) else None
        )
        array = sparse.values if sparse else np.asarray(value)
        dtype, mean_dtype = _describe_dtype(array.dtype)
        if name.startswith(BINNED_PREFIX):
            mean_dtype = str(parse_key(name)[3].output_dtype)
        if mean_dtype is None:
            raise ConfigurationError(
                f"gradient {name!r} has dtype {dtype}, expected a number of at most 64 bits"
            )
        if dtype in _HALF_DTYPES and name in rounded_means:
            mean_dtype = dtype
        shape = sparse.shape[1:] if sparse else array.shape
        spec = TensorSpec(name, dtype, shape, array.itemsize)
        mean = TensorSpec(name, mean_dtype, shape, np.dtype(mean_dtype).itemsize)
        if sparse:
            sparse_specs += (TensorSpec(name, SPARSE_DTYPE, sparse.shape, 0), spec, mean)
            continue
        submitted.append(spec)
        means.append(mean)
        if (
            compression
            and array.size > MAX_EXACT_ELEMENT_COUNT
            and dtype in COMPRESSIBLE_DTYPES
            and (compressible is None or name in compressible)
        ):
            means[-1] = create_quantized_spec(means[-1], compression)
    specs = (*submitted, *means, *sparse_specs)
    return Manifest(specs, 0, choose_chunk_bytes(0, is_update=True), b"")


def _format_layout(is_sparse: bool, dtype: Dtype, shape: tuple[int, ...]) -> str:
    return f"{'sparse ' * is_sparse}{dtype}{list(shape)}"


def _get_packing_order(specs: tuple[TensorSpec, TensorSpec]) -> tuple[int, str, str]:
    """Wide means come first, which aligns all. Numbered layers are adjacent, as they finish."""
    submitted, mean = specs
    half_dtype = submitted.dtype if submitted.dtype in _HALF_DTYPES else ""
    name = _DIGITS.sub(lambda match: match[0].zfill(12), submitted.name)
    encoding = _get_encoding(submitted.dtype, mean.dtype)
    alignment = 0 if isinstance(encoding, QuantizedEncoding) else encoding.output_dtype.alignment
    if isinstance(encoding, BinnedEncoding):
        alignment = encoding.value_dtype.alignment
    return -alignment, half_dtype, name


class _Slot(NamedTuple):
    """The position of a tensor in the buffer."""

    elements: ElementRange
    shape: tuple[int, ...]
    submitted_dtype: Dtype
    stored_dtype: Dtype


_Piece = tuple[str, int, Array]
"""Tensor name, first element and destination. A whole tensor's destination has its shape."""


class _Run(NamedTuple):
    """One piece, or several small whole tensors that need no conversion."""

    pieces: list[_Piece]
    indexes: Array
    """The position of each piece's tensor in the submission, as `intp`."""
    destination: memoryview

    def store_arrays(self, arrays: tuple[Array, ...]) -> None:
        # `join_arrays` returns False for an array that is not C-contiguous.
        if len(self.pieces) > 1 and _small_tensors.join_arrays(
            arrays, self.indexes, self.destination
        ):
            return
        for index, (_, start, destination) in zip(self.indexes.tolist(), self.pieces, strict=True):
            array = arrays[index]
            if destination.size == array.size:
                destination[...] = array
            else:
                copy_elements(array, start, destination, to_flat=True)

    def encode_arrays(
        self, arrays: tuple[Array, ...], encoding: QuantizedEncoding, step: int
    ) -> float:
        """Return the magnitude of the only piece, whose start is the index of a unit."""
        ((_, first_unit, units),), array = self.pieces, arrays[self.indexes[0]]
        start, length = first_unit * UNIT_LENGTH, len(units) * UNIT_LENGTH
        if array.flags.c_contiguous:
            values = array.reshape(-1)[start : start + length]
        else:
            values = np.empty(min(length, array.size - start), array.dtype)
            copy_elements(array, start, values, to_flat=True)
        return encoding.encode_values(values, units, step)


@dataclass(slots=True)
class _Block:
    elements: ElementRange
    pieces: list[_Piece]
    runs: list[_Run] = field(default_factory=list)

    def find_source(self, arrays: tuple[Array, ...], values: Array) -> Array | None:
        """Return the block's elements if one of `arrays` holds them exactly as `values` will."""
        if len(self.pieces) == 1:
            array, start = arrays[self.runs[0].indexes[0]], self.pieces[0][1]
            if array.dtype == values.dtype and array.flags.c_contiguous:
                return np.ravel(array)[start : start + len(values)]
        return None


@dataclass(slots=True)
class _Plan:
    """What a submission with one sequence of names must contain, and how it is copied."""

    names: list[str]
    shapes: tuple[tuple[int, ...], ...]
    dtypes: tuple[Dtype, ...]
    blocks: list[_Block]


class GradientBuffer:
    """A copy of the last submitted gradient, in one flat segment per encoding.

    `example` fixes the names, shapes and dtypes.
    """

    def __init__(self, example: Manifest | Gradients) -> None:
        layout = example if isinstance(example, Manifest) else describe_gradients(example)
        self.layout = ChunkSet(layout, {})
        self.layout_digest = layout.checksum
        specs, sparse_specs = split_specs(layout.tensors)
        self.sparse = SparseBuffer(sparse_specs, _get_encoding)
        self._spare_bytes = 0
        count = len(specs) // 2
        pairs = sorted(zip(specs[:count], specs[count:], strict=True), key=_get_packing_order)
        self._packing = Packing(tuple(mean for _, mean in pairs), is_shared=True)
        self.byte_count = self._packing.byte_count
        """Of an update, without its sparse tensors."""
        self.encodings: list[Encoding] = []
        self.tensor_ends: list[list[int]] = []
        """By segment, the index after each tensor's last element."""
        self._slots: dict[str, _Slot] = {}
        for encoding, run in groupby(pairs, lambda p: _get_encoding(p[0].dtype, p[1].dtype)):
            ends = [0]
            for submitted, mean in run:
                dtype = np.dtype(submitted.dtype)
                stored_dtype = np.dtype(mean.dtype) if dtype.kind == "c" else encoding.input_dtype
                ends.append(ends[-1] + count_items(mean) * (1 + (dtype.kind == "c")))
                elements = ElementRange(len(self.encodings), ends[-2], ends[-1])
                self._slots[mean.name] = _Slot(elements, mean.shape, dtype, stored_dtype)
            self.encodings.append(encoding)
            self.tensor_ends.append(ends[1:])
        self.bitmap_segment = len(self.encodings) + 1
        """In the all-reduce, the bitmap of the sparse rows follows the withheld block."""
        self.release_memory()

    def release_memory(self) -> None:
        """Discard the stored gradient, and free the buffer that the next update would reuse."""
        self.segments: list[Array] = []
        self._boundaries: dict[int, list[int]] = {}
        """By segment, the ascending indexes at which a block must start."""
        self._discard_plans()
        self._pool, self._sparse_pool = BufferPool(max_free_count=1), BufferPool(max_free_count=1)

    def _discard_plans(self) -> None:
        self._plans: dict[tuple[str, ...], _Plan] = {}
        self._last_plan: _Plan | None = None
        self._planned_tensor_count = 0

    def align_blocks(self, ranges: Collection[tuple[int, int, int]]) -> None:
        """Start later blocks where `ranges` start, if the buffer is large.

        An all-reduce that reads exactly one block then verifies it without another pass.
        """
        if self.byte_count <= MAX_CACHED_BYTES or not ranges:
            return
        boundaries = {
            segment: sorted({start for _, start, _ in run})
            for segment, run in groupby(sorted(ranges), itemgetter(0))
        }
        if boundaries != self._boundaries:
            self._boundaries = boundaries
            self._discard_plans()

    def _find_plan(self, names: Collection[str]) -> _Plan | None:
        """Keys that are the last plan's own objects need no hashing."""
        plan = self._last_plan
        if plan and type(names) is dict and _small_tensors.match_entries(names, plan.names):
            return plan
        return self._plans.get(tuple(names))

    def check_names(self, names: Collection[str]) -> None:
        missing = {name for name in self.sparse.slots if name not in names}
        if len(names) != len(self._slots) or not self._find_plan(names):
            missing |= self._slots.keys() - names
        if missing:
            raise GradientLayoutError(f"gradient {min(missing)!r} is missing")

    def _remove_sparse_gradients(self, gradients: dict[str, Any]) -> dict[str, Any]:
        return {name: gradients.pop(name) for name in self.sparse.slots if name in gradients}

    def _validate_gradient(self, name: str, value: Any) -> Array | SparseGradient:
        if slot := self._slots.get(name):
            expected = (False, slot.submitted_dtype, slot.shape)
        elif sparse_slot := self.sparse.slots.get(name):
            expected = (True, sparse_slot.submitted_dtype, sparse_slot.tensor.shape)
        else:
            advice = "; pass the weight, and each metric or None, from the first step on"
            suffix = advice if name.startswith("epochfence.") else ""
            raise GradientLayoutError(
                f"gradient {name!r} was not in the job's first submission{suffix}"
            )
        gradient: Array | SparseGradient
        if isinstance(value, SparseGradient):
            gradient = validate_sparse_gradient(name, value)
            actual = (True, gradient.values.dtype, gradient.shape)
        else:
            gradient = np.asarray(value)
            actual = (False, gradient.dtype, gradient.shape)
        if actual != expected:
            raise GradientLayoutError(
                f"gradient {name!r} is {_format_layout(*actual)}, but was "
                f"{_format_layout(*expected)} in the job's first submission"
            )
        return gradient

    def validate_gradients(self, gradients: Gradients) -> dict[str, Any]:
        """Return `gradients` with arrays. Raises ConfigurationError unless the layout has each."""
        arrays = dict(gradients)
        unchecked = self._remove_sparse_gradients(arrays)
        plan = self._find_plan(arrays)
        if not (
            plan and _small_tensors.match_arrays(tuple(arrays.values()), plan.shapes, plan.dtypes)
        ):
            unchecked = arrays | unchecked
        arrays.update((name, self._validate_gradient(name, v)) for name, v in unchecked.items())
        return arrays

    def _plan_blocks(self, names: tuple[str, ...]) -> list[_Block]:
        positions = {name: index for index, name in enumerate(names)}
        blocks: list[_Block] = []
        for name in sorted(names, key=lambda name: self._slots[name].elements):
            (segment, first, end), shape, _, dtype = self._slots[name]
            values = self.segments[segment]
            is_quantized = isinstance(self.encodings[segment], QuantizedEncoding)
            block_size = BLOCK_BYTES // (4 * UNIT_LENGTH if is_quantized else values.itemsize)
            is_divisible = dtype == values.dtype and not is_quantized  # Unlike a complex value.
            boundaries = self._boundaries.get(segment, []) if is_divisible else []
            inner = boundaries[bisect_left(boundaries, first) : bisect_left(boundaries, end)]
            spans = pairwise((first, *inner, end))
            starts = [start for span in spans for start in range(*span, block_size)]
            for start, stop in pairwise((*starts, end)):
                piece = values[start:stop].view(dtype)
                if (start, stop) == (first, end) and not is_quantized:
                    piece = piece.reshape(shape)
                last = blocks[-1].elements if blocks else None
                is_adjacent = last and last[::2] == (segment, start) and start not in inner
                if last and is_adjacent and start - last.start < block_size:
                    blocks[-1].elements = ElementRange(segment, last.start, stop)
                else:
                    blocks.append(_Block(ElementRange(segment, start, stop), []))
                offset = (start - first) * values.itemsize // dtype.itemsize
                blocks[-1].pieces.append((name, offset, piece))
        for block in blocks:
            data = self._get_values(block).view(np.uint8).data
            for pieces in group_small_items(block.pieces, self._count_joinable_bytes):
                byte_count = sum(destination.nbytes for _, _, destination in pieces)
                indexes = np.array([positions[name] for name, _, _ in pieces], np.intp)
                block.runs.append(_Run(pieces, indexes, data[:byte_count]))
                data = data[byte_count:]
        return blocks

    def _count_joinable_bytes(self, piece: _Piece) -> int | None:
        name, _, destination = piece
        slot = self._slots[name]
        is_verbatim = (destination.shape, destination.dtype) == (slot.shape, slot.submitted_dtype)
        return destination.nbytes if is_verbatim else None

    def _get_values(self, block: _Block) -> Array:
        segment, start, stop = block.elements
        return self.segments[segment][start:stop]

    def _ensure_plan(self, arrays: Gradients) -> _Plan:
        if (plan := self._find_plan(arrays)) is None:
            names = tuple(arrays)
            if self._planned_tensor_count + len(names) > MAX_PLANS_PER_TENSOR * len(self._slots):
                self._discard_plans()
            slots = [self._slots[name] for name in names]
            distinct_shapes = {slot.shape: slot.shape for slot in slots}  # These stay in the cache.
            shapes = tuple(distinct_shapes[slot.shape] for slot in slots)
            dtypes = tuple(slot.submitted_dtype for slot in slots)
            plan = self._plans[names] = _Plan(list(names), shapes, dtypes, self._plan_blocks(names))
            self._planned_tensor_count += len(names)
        self._last_plan = plan
        return plan

    def store_gradients(self, arrays: Gradients, step: int = 0) -> StoredGradients | None:
        """Copy or quantize validated `arrays`, and return the ranges that they fill.

        Returns None if a value is not finite or could overflow a sum.
        """
        self.segments = self.segments or [
            allocate_buffer(ends[-1] * encoding.input_dtype.itemsize).view(encoding.input_dtype)
            for encoding, ends in zip(self.encodings, self.tensor_ends, strict=True)
        ]
        sparse = self._remove_sparse_gradients(arrays := dict(arrays)) if self.sparse.slots else {}
        blocks, values = self._ensure_plan(arrays).blocks, tuple(arrays.values())

        checksums: dict[tuple[int, int, int], list[ArrayChecksum]] = {}
        sparse_checksums = {}

        def store_block(block: _Block) -> float:
            block_magnitude, checksum = copy_block(block, self._get_values(block))
            checksums[block.elements] = [checksum]
            return block_magnitude

        def copy_block(block: _Block, target: Array) -> tuple[float, ArrayChecksum]:
            if isinstance(encoding := self.encodings[block.elements.segment], QuantizedEncoding):
                largest = max(run.encode_arrays(values, encoding, step) for run in block.runs)
                return largest, ArrayChecksum(target)
            is_numeric = not isinstance(encoding, MaximumEncoding | BinnedEncoding)
            if is_numeric and (source := block.find_source(values, target)) is not None:
                return copy_floats(
                    target, source, bypasses_cache=self.byte_count > MAX_CACHED_BYTES
                )
            with np.errstate(all="ignore"):
                for run in block.runs:
                    run.store_arrays(values)
            if isinstance(encoding, BinnedEncoding):
                return encoding.find_magnitude(target), ArrayChecksum(target)
            return copy_floats(target, target) if is_numeric else (0.0, ArrayChecksum(target))

        piece_count = sum(len(block.pieces) for block in blocks)
        byte_count = sum(self._get_values(block).nbytes for block in blocks)
        is_parallel = byte_count >= piece_count * MIN_PARALLEL_PIECE_BYTES
        magnitude = max(
            map_parallel(store_block, blocks, byte_count if is_parallel else 0), default=0.0
        )
        ranges = [block.elements for block in blocks]
        for name, gradient in sparse.items():
            sparse[name], sparse_magnitude = self.sparse.store_gradient(name, gradient)
            magnitude, bits = max(magnitude, sparse_magnitude), self.sparse.slots[name].bitmap_range
            ranges.append(ElementRange(self.bitmap_segment, bits.start, bits.stop))
            checksums[ranges[-1]] = [ArrayChecksum(self.sparse.bitmap[bits])]
            rows = sparse[name]
            sparse_checksums[name] = [ArrayChecksum(rows.indexes), ArrayChecksum(rows.values)]
        if magnitude == math.inf:
            return None
        return StoredGradients(ranges, magnitude, sparse, checksums, sparse_checksums)

    def create_update(self, step: int = 0, *, is_retry: bool = False) -> Update:
        """Return an update with uninitialized segments of the same lengths."""
        segments = [
            (encoding.output_dtype, ends[-1])
            for encoding, ends in zip(self.encodings, self.tensor_ends, strict=True)
        ]
        spare_bytes = self._spare_bytes
        buffer = self._pool.acquire_buffer(self.byte_count + spare_bytes, is_replacement=is_retry)
        return Update(self._packing, buffer, step, segments, spare_bytes=spare_bytes)

    def append_rows(
        self, update: Update, bitmap: Array
    ) -> tuple[Update, dict[str, SparseGradient]]:
        """Return `update` with the rows of `bitmap`, and those rows, whose values are zero."""
        indexes = self.sparse.decode_bitmap(bitmap)
        specs = self.sparse.describe_rows(indexes)
        update, means = update.append_sparse_tensors(specs, self._sparse_pool)
        for name, mean in means.items():
            mean.indexes[:] = indexes[name]
        # Spare bytes avoid a copy of the dense tensors, which matters if they are the larger part.
        sparse_bytes = update.byte_count - self.byte_count
        self._spare_bytes = 2 * sparse_bytes if sparse_bytes < self.byte_count else 0
        return update, means
