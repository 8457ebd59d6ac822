"""Sparse gradients, and their format in a manifest and in an update.

In a manifest, each sparse tensor has three specs, which follow those of all dense tensors. The
first has no bytes and gives the full shape. See journal/sparse-gradients.md.
"""

import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

import numpy as np

from epochfence.state.manifest import TensorSpec
from epochfence.state.memory import Array, allocate_buffer

MIN_MAPPED_COPY_BYTES = 2 << 20
"""Larger copies would enlarge the heap for good, since later gradients then spread over it."""
SPARSE_DTYPE = "sparse_rows"
SPECS_PER_TENSOR = 3
ALIGNMENT_BYTES = 16
INDEX_DTYPE = np.dtype(np.int64)

Specs = tuple[TensorSpec, ...]


@dataclass(frozen=True, slots=True, eq=False)
class SparseGradient:
    """A gradient of `shape` that is zero except for `values[i]` in row `indexes[i]`.

    A submission may repeat an index, whose rows are then added. In an update, `indexes` is the
    ascending union of all contributors' indexes.
    """

    indexes: Array
    values: Array
    shape: tuple[int, ...]

    def to_dense(self) -> Array:
        dense = np.zeros(self.shape, self.values.dtype)
        np.add.at(dense, self.indexes, self.values)
        return dense


@dataclass(frozen=True, slots=True)
class ChangedRows:
    """A result of `apply_update`: of each state tensor in `rows`, it wrote those rows only.

    It is not public, since a wrong one corrupts the saved copy. No checksum depends on it.
    """

    rows: Mapping[str, Array]


def list_arrays(gradients: Mapping[str, Array | SparseGradient]) -> list[Array]:
    arrays = [each for each in gradients.values() if isinstance(each, np.ndarray)]
    if len(arrays) < len(gradients):
        sparse = (each for each in gradients.values() if isinstance(each, SparseGradient))
        arrays += (array for each in sparse for array in (each.indexes, each.values))
    return arrays


def copy_gradient(gradient: Array | SparseGradient) -> Array | SparseGradient:
    if isinstance(gradient, SparseGradient):
        return SparseGradient(np.array(gradient.indexes), np.array(gradient.values), gradient.shape)
    array = np.asarray(gradient)
    if array.nbytes < MIN_MAPPED_COPY_BYTES or array.dtype.hasobject:
        return np.array(array)
    copy: Array = np.ndarray(array.shape, array.dtype, allocate_buffer(array.nbytes))
    copy[...] = array
    return copy


def split_specs(tensors: Specs) -> tuple[Specs, Specs]:
    """Return the specs of the dense tensors and those of the sparse ones."""
    index = len(tensors)
    while index >= SPECS_PER_TENSOR and tensors[index - SPECS_PER_TENSOR].dtype == SPARSE_DTYPE:
        index -= SPECS_PER_TENSOR
    return tensors[:index], tensors[index:]


def iter_spec_groups(sparse_specs: Specs) -> Iterator[Specs]:
    for start in range(0, len(sparse_specs), SPECS_PER_TENSOR):
        yield sparse_specs[start : start + SPECS_PER_TENSOR]


class SparsePacking:
    """The positions of each tensor's indexes and rows, which follow an update's dense bytes."""

    def __init__(self, specs: Specs, dense_bytes: int) -> None:
        self.specs = specs
        self.end_offset = dense_bytes
        self._byte_ranges: dict[TensorSpec, slice] = {}
        for spec in specs:
            start = self.end_offset + -self.end_offset % ALIGNMENT_BYTES
            self.end_offset = start + math.prod(spec.shape) * spec.item_bytes
            self._byte_ranges[spec] = slice(start, self.end_offset)

    def create_views(self, buffer: Array) -> dict[str, SparseGradient]:
        def create_view(spec: TensorSpec) -> Array:
            return buffer[self._byte_ranges[spec]].view(spec.dtype).reshape(spec.shape)

        return {
            tensor.name: SparseGradient(create_view(indexes), create_view(rows), tensor.shape)
            for tensor, indexes, rows in iter_spec_groups(self.specs)
        }
