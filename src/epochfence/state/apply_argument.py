"""The `gradients` argument of `apply_update`, without a new view per small tensor and step."""

import math
import sys

import numpy as np

from epochfence.state import _small_tensors
from epochfence.state.layout import MAX_SMALL_TENSOR_BYTES
from epochfence.state.manifest import TensorSpec
from epochfence.state.memory import Array

MIN_SMALL_TENSOR_COUNT = 256
"""With fewer small tensors, new views take less than 0.2 ms."""


def _count_bytes(spec: TensorSpec) -> int:
    return math.prod(spec.shape) * spec.item_bytes


def has_many_small_tensors(tensors: tuple[TensorSpec, ...]) -> bool:
    small_count = sum(_count_bytes(spec) <= MAX_SMALL_TENSOR_BYTES for spec in tensors)
    return small_count >= MIN_SMALL_TENSOR_COUNT


def _create_view(spec: TensorSpec, buffer: Array, offset: int) -> Array:
    view = buffer[offset : offset + _count_bytes(spec)].view(spec.dtype).reshape(spec.shape)
    view.flags.writeable = False
    return view


class ReusableViews:
    """Views of a copy of an update's small tensors. A copy is cheaper than a new view."""

    def __init__(self, tensors: tuple[TensorSpec, ...]) -> None:
        self._large: list[tuple[TensorSpec, int]] = []
        self._copies: list[list[int]] = []
        """The source offset, destination offset and byte count of each run of small tensors."""
        small, source, destination, is_in_run = [], 0, 0, False
        for spec in tensors:
            byte_count = _count_bytes(spec)
            if is_small := byte_count <= MAX_SMALL_TENSOR_BYTES:
                if not is_in_run:
                    destination += (source - destination) % 64  # Keeps the source's alignment.
                    self._copies.append([source, destination, 0])
                self._copies[-1][2] += byte_count
                small.append((spec, destination))
                destination += byte_count
            else:
                self._large.append((spec, source))
            source, is_in_run = source + byte_count, is_small
        self._buffer = np.empty(destination, np.uint8)
        self._small_views = [_create_view(spec, self._buffer, offset) for spec, offset in small]
        self._template: dict[str, Array] = dict.fromkeys(
            sorted(spec.name for spec in tensors), np.empty(0)
        )
        self._template.update(zip((spec.name for spec, _ in small), self._small_views, strict=True))
        self._own_reference_count = self._count_references()

    def _count_references(self) -> int:
        # numpy makes `_buffer` the base of every view that the program derives.
        return sys.getrefcount(self._buffer) + _small_tensors.count_references(self._small_views)

    def is_referenced(self) -> bool:
        """Return whether the program has kept an array that `load_views` would overwrite."""
        return self._count_references() != self._own_reference_count

    def load_views(self, update_buffer: Array) -> dict[str, Array]:
        """Return the read-only tensors of `update_buffer`, in the order of their names."""
        for source, destination, count in self._copies:
            self._buffer[destination : destination + count] = update_buffer[source : source + count]
        views = self._template.copy()
        for spec, offset in self._large:
            views[spec.name] = _create_view(spec, update_buffer, offset)
        return views
