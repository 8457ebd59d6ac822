"""A member's sparse gradients as the inputs of two all-reduces.

The first ORs a bitmap of the submitted rows, and the second averages the rows of that union.
"""

import operator
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from epochfence.errors import ConfigurationError
from epochfence.state.encodings import Dtype, Encoding, find_magnitude
from epochfence.state.manifest import TensorSpec
from epochfence.state.memory import Array
from epochfence.state.sparse import INDEX_DTYPE, SparseGradient, Specs, iter_spec_groups


@dataclass(frozen=True)
class _BitmapEncoding(Encoding):
    is_in_update = False

    def sum_operands(self, operands: Sequence[Array], output: Array, divisor: int | None) -> None:
        """Write the union of `operands`."""
        output[:] = operands[0]
        for operand in operands[1:]:
            output |= operand


BITMAP_ENCODING = _BitmapEncoding(*[np.dtype(np.uint8)] * 3)


def validate_sparse_gradient(name: str, gradient: SparseGradient) -> SparseGradient:
    """Return `gradient` with arrays and a tuple. Raises ConfigurationError if they do not fit."""
    indexes, values = np.asarray(gradient.indexes), np.asarray(gradient.values)
    try:
        shape = tuple(map(operator.index, gradient.shape))
    except TypeError:
        shape = ()
    if not shape or min(shape) < 0:
        problem = f"shape {gradient.shape!r}, expected one or more non-negative integers"
    elif indexes.ndim != 1 or (indexes.size and indexes.dtype.kind not in "iu"):
        problem = f"indexes {indexes.dtype}{list(indexes.shape)}, expected a 1-D integer array"
    elif values.shape != (expected := (len(indexes), *shape[1:])):
        problem = f"values of shape {list(values.shape)}, expected {list(expected)}"
    elif len(invalid := indexes[(indexes < 0) | (indexes >= shape[0])]):
        problem = f"index {invalid[0]}, which is out of range for {shape[0]} rows"
    else:
        return SparseGradient(indexes.astype(INDEX_DTYPE, copy=False), values, shape)
    raise ConfigurationError(f"sparse gradient {name!r} has {problem}")


def _coalesce_rows(gradient: SparseGradient, dtype: Dtype) -> SparseGradient:
    """Return a copy with ascending, distinct indexes. A 16-bit sum is rounded once."""
    order = np.argsort(gradient.indexes, kind="stable")
    indexes = gradient.indexes[order]
    starts = np.flatnonzero(np.diff(indexes, prepend=-1))
    rows = np.ascontiguousarray(gradient.values.take(order[starts], axis=0), dtype)
    if len(starts) < len(indexes):
        # `reduceat` costs a call per element of its result, so it gets only the repeated rows.
        counts = np.diff(starts, append=len(indexes))
        is_repeated = counts > 1
        operands = gradient.values.take(order[np.repeat(is_repeated, counts)], axis=0)
        offsets = np.cumsum(counts[is_repeated]) - counts[is_repeated]
        sum_dtype = np.promote_types(dtype, np.float32)
        rows[is_repeated] = np.add.reduceat(operands.astype(sum_dtype, copy=False), offsets)
    return SparseGradient(indexes[starts], rows, gradient.shape)


def _find_set_bits(bitmap: Array) -> Array:
    byte_indexes = np.flatnonzero(bitmap != 0)
    bits = np.flatnonzero(np.unpackbits(bitmap[byte_indexes], bitorder="little").view(bool))
    indexes: Array = byte_indexes[bits >> 3] * 8 + (bits & 7)
    return indexes


class SparseSlot(NamedTuple):
    tensor: TensorSpec
    mean: TensorSpec
    submitted_dtype: Dtype
    stored_dtype: Dtype
    encoding: Encoding
    bitmap_range: slice


class SparseBuffer:
    """The layout of the sparse gradients, and the bitmap of the last submitted ones."""

    def __init__(self, specs: Specs, get_encoding: Callable[[str, str], Encoding]) -> None:
        """`get_encoding` takes the dtypes of a submitted gradient and of its mean."""
        self.slots: dict[str, SparseSlot] = {}
        end = 0
        for tensor, submitted, mean in iter_spec_groups(specs):
            dtype, encoding = np.dtype(submitted.dtype), get_encoding(submitted.dtype, mean.dtype)
            stored_dtype = np.dtype(mean.dtype) if dtype.kind == "c" else encoding.input_dtype
            start, end = end, end + -(-tensor.shape[0] // 8)
            self.slots[tensor.name] = SparseSlot(
                tensor, mean, dtype, stored_dtype, encoding, slice(start, end)
            )
        self.bitmap = np.zeros(end, np.uint8)

    def store_gradient(self, name: str, gradient: SparseGradient) -> tuple[SparseGradient, float]:
        """Mark the rows of a validated `gradient`. Return its coalesced copy and its magnitude."""
        slot = self.slots[name]
        with np.errstate(all="ignore"):
            stored = _coalesce_rows(gradient, slot.stored_dtype)
        bitmap = self.bitmap[slot.bitmap_range]
        bitmap.fill(0)
        # The bits are distinct, and numpy has no fast loop for `bitwise_or.at`.
        np.add.at(bitmap, stored.indexes >> 3, (1 << (stored.indexes & 7)).astype(np.uint8))
        elements = stored.values.reshape(-1).view(slot.encoding.input_dtype)
        return stored, find_magnitude(elements) if elements.size else 0.0

    def decode_bitmap(self, bitmap: Array) -> dict[str, Array]:
        """Return the ascending row indexes of each tensor."""
        return {name: _find_set_bits(bitmap[s.bitmap_range]) for name, s in self.slots.items()}

    def describe_rows(self, indexes: Mapping[str, Array]) -> Specs:
        """Return the sparse specs of an update that has the rows `indexes`."""
        specs: list[TensorSpec] = []
        for name, (tensor, mean, *_) in self.slots.items():
            row_count = len(indexes[name])
            specs += (
                tensor,
                TensorSpec(name, INDEX_DTYPE.name, (row_count,), INDEX_DTYPE.itemsize),
                TensorSpec(name, mean.dtype, (row_count, *tensor.shape[1:]), mean.item_bytes),
            )
        return tuple(specs)

    def create_segment(
        self, name: str, stored: SparseGradient | None, mean: SparseGradient
    ) -> tuple[Encoding, Array | None, Array]:
        """Return the encoding, the input and the output of the all-reduce that fills `mean`."""
        encoding, elements = self.slots[name].encoding, None
        if stored is not None:
            rows = stored.values
            if not np.array_equal(stored.indexes, mean.indexes):
                positions = np.searchsorted(mean.indexes, stored.indexes)
                assert np.array_equal(mean.indexes[positions], stored.indexes), "a row was lost"
                rows = np.zeros(mean.values.shape, rows.dtype)
                rows[positions] = stored.values
            elements = rows.reshape(-1).view(encoding.input_dtype)
        return encoding, elements, mean.values.reshape(-1).view(encoding.output_dtype)
