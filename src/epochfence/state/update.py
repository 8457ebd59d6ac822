"""The update of one step: the means of its gradients, in one buffer."""

import math
import weakref
from collections.abc import Sequence
from functools import cached_property
from itertools import accumulate, groupby
from operator import attrgetter
from typing import Any

import numpy as np

from epochfence.state.apply_argument import ReusableViews, has_many_small_tensors
from epochfence.state.encodings import Dtype
from epochfence.state.manifest import (
    DIGEST_BYTES,
    ChunkSet,
    Manifest,
    TensorSpec,
    UpdateLink,
    choose_chunk_bytes,
    compute_digests,
    split_chunks,
)
from epochfence.state.memory import Array, BufferPool, map_parallel
from epochfence.state.quantization import UNIT_LENGTH, count_items, parse_mean_dtype
from epochfence.state.sparse import SparseGradient, SparsePacking, Specs, split_specs

GROUP_SUM_KEY = "epochfence.group_sum"
DECODE_TASK_UNITS = 1 << 15
_decoded_buffers = BufferPool(max_free_count=1)


class Packing:
    """The positions of `tensors` in a buffer. Quantized tensors come last."""

    def __init__(self, tensors: tuple[TensorSpec, ...], *, is_shared: bool = False) -> None:
        """With `is_shared`, the updates of many steps use this object."""
        self.tensors = tensors
        exact_count = len(tensors)
        while exact_count and parse_mean_dtype(tensors[exact_count - 1].dtype)[0]:
            exact_count -= 1
        self._exact, self._quantized = tensors[:exact_count], tensors[exact_count:]
        self._reuses_views = is_shared and has_many_small_tensors(self._exact)
        self._reusable_views: ReusableViews | None = None
        self.byte_count = sum(count_items(spec) * spec.item_bytes for spec in tensors)

    @cached_property
    def _runs(self) -> list[tuple[str, slice, list[tuple[str, slice, tuple[int, ...]]]]]:
        """Per run of one dtype: its bytes, and the name, elements and shape of each tensor."""
        runs, start = [], 0
        for dtype, specs in groupby(self._exact, attrgetter("dtype")):
            entries, end = [], 0
            for spec in specs:
                first, end = end, end + math.prod(spec.shape)
                entries.append((spec.name, slice(first, end), spec.shape))
            byte_count = end * np.dtype(dtype).itemsize
            runs.append((dtype, slice(start, start + byte_count), entries))
            start += byte_count
        return runs

    def create_views(self, buffer: Array) -> dict[str, Array]:
        """Return the exact tensors in `buffer`, in the order of their names."""
        views = {}
        for dtype, byte_range, entries in self._runs:
            flat = buffer[byte_range].view(dtype)
            for name, elements, shape in entries:
                views[name] = flat[elements] if len(shape) == 1 else flat[elements].reshape(shape)
        return views if len(self._runs) == 1 else dict(sorted(views.items()))

    def decode_tensors(self, buffer: Array, step: int) -> dict[str, Array]:
        """Return the read-only values of the quantized tensors in `buffer`."""
        if not self._quantized:
            return {}
        encoding, dtypes = parse_mean_dtype(self._quantized[0].dtype)[0], []
        assert encoding is not None
        offsets, unit_offsets = [0], [0, *accumulate(map(count_items, self._quantized))]
        for spec in self._quantized:
            dtypes.append(np.dtype(parse_mean_dtype(spec.dtype)[1]))
            offsets.append(offsets[-1] + count_items(spec) * UNIT_LENGTH * dtypes[-1].itemsize)
        unit_dtype = encoding.output_dtype
        units = buffer[-unit_offsets[-1] * unit_dtype.itemsize :].view(unit_dtype)
        memory, tensors, tasks = _decoded_buffers.acquire_buffer(offsets[-1]), {}, []
        for index, spec in enumerate(self._quantized):
            values = memory[offsets[index] :].view(dtypes[index])[: math.prod(spec.shape)]
            tensor_units = units[unit_offsets[index] : unit_offsets[index + 1]]
            for start in range(0, len(tensor_units), DECODE_TASK_UNITS):
                part = values[start * UNIT_LENGTH :][: DECODE_TASK_UNITS * UNIT_LENGTH]
                tasks.append((part, tensor_units[start : start + DECODE_TASK_UNITS], step))
            tensors[spec.name] = values.reshape(spec.shape)
            tensors[spec.name].flags.writeable = False
        map_parallel(lambda task: encoding.decode_values(*task), tasks, offsets[-1])
        return tensors

    def load_reusable_views(self, buffer: Array) -> dict[str, Array] | None:
        """Return None unless views can be reused. Only the training thread may call this."""
        if self._reusable_views and self._reusable_views.is_referenced():
            # A program that keeps gradients would otherwise pay for new views and the copy.
            self._reuses_views, self._reusable_views = False, None
        if not self._reuses_views:
            return None
        self._reusable_views = self._reusable_views or ReusableViews(self._exact)
        return self._reusable_views.load_views(buffer)


class Update:
    """The mean gradient of one step. `segments` must not change after `seal_chunks`."""

    def __init__(
        self,
        packing: Packing,
        buffer: Array,
        step: int,
        segments: Sequence[tuple[Dtype, int]] = (),
        sparse_specs: Specs = (),
        spare_bytes: int = 0,
    ) -> None:
        """`segments` has the dtype and the length of each output of an all-reduce.

        The last `spare_bytes` of `buffer` are reserved for `append_sparse_tensors`.
        """
        self._packing, self._step = packing, step
        self._allocation, self._buffer = buffer, buffer[: len(buffer) - spare_bytes]
        self._sparse = SparsePacking(sparse_specs, packing.byte_count)
        self._manifest: Manifest | None = None
        self._decoded: dict[str, Array] = {}
        self._offsets = [0, *accumulate(dtype.itemsize * length for dtype, length in segments)]
        self.segments = [
            buffer[start : start + dtype.itemsize * length].view(dtype)
            for start, (dtype, length) in zip(self._offsets, segments, strict=False)
        ]
        self.byte_count = len(self._buffer)

    @classmethod
    def from_manifest(cls, manifest: Manifest, pool: BufferPool) -> "Update":
        """Return a sealed update whose `chunks` the caller fills."""
        assert manifest.link is not None
        buffer = pool.acquire_buffer(manifest.byte_count)
        dense_specs, sparse_specs = split_specs(manifest.tensors)
        update = cls(Packing(dense_specs), buffer, manifest.link.step, (), sparse_specs)
        update._manifest = manifest
        return update

    def append_sparse_tensors(
        self, specs: Specs, pool: BufferPool
    ) -> tuple["Update", dict[str, SparseGradient]]:
        """Return this finished update followed by zeroed tensors, and writable views of those.

        The two updates share memory if the spare bytes suffice.
        """
        buffer, byte_count = self._allocation, SparsePacking(specs, self.byte_count).end_offset
        if len(buffer) < byte_count:
            buffer = pool.acquire_buffer(byte_count)
            buffer[: self.byte_count] = self._buffer
        buffer[self.byte_count : byte_count] = 0
        layouts = [(each.dtype, len(each)) for each in self.segments[: len(self._offsets) - 1]]
        update = Update(self._packing, buffer, self._step, layouts, specs, len(buffer) - byte_count)
        update.segments += self.segments[len(layouts) :]
        return update, update._sparse.create_views(buffer)

    def replace_manifest(self, manifest: Manifest) -> None:
        """Adopt a manifest of the same tensors. The caller verifies `chunks` against it."""
        assert manifest.tensors == self._packing.tensors + self._sparse.specs
        self._manifest = manifest

    def find_byte_range(self, segment_index: int, start: int, count: int) -> range:
        """Return the position in the object of `count` elements of a segment."""
        item_bytes = self.segments[segment_index].itemsize
        offset = self._offsets[segment_index]
        stop = min(self.byte_count, offset + (start + count) * item_bytes)
        return range(offset + start * item_bytes, stop)

    @property
    def manifest(self) -> Manifest:
        assert self._manifest is not None, "the update is not sealed"
        return self._manifest

    @property
    def link(self) -> UpdateLink:
        assert self.manifest.link is not None
        return self.manifest.link

    @cached_property
    def _read_only_buffer(self) -> Array:
        read_only = self._buffer.view()
        read_only.flags.writeable = False
        return read_only

    @cached_property
    def _exact_tensors(self) -> dict[str, Array]:
        return self._packing.create_views(self._read_only_buffer)

    def _add_encoded_tensors(self, exact: dict[str, Array]) -> dict[str, Any]:
        """Add the quantized tensors and the sparse ones."""
        dense_bytes = self._buffer[: self._packing.byte_count]
        decoded = self._decoded or self._packing.decode_tensors(dense_bytes, self._step)
        self._decoded = decoded
        others = decoded | self._sparse.create_views(self._read_only_buffer)
        return dict(sorted((exact | others).items())) if others else exact

    @property
    def gradients(self) -> dict[str, Any]:
        """Read-only arrays and sparse gradients, in the order of their names."""
        return self._add_encoded_tensors(self._exact_tensors)

    @property
    def data(self) -> memoryview:
        return self._buffer.data

    @cached_property
    def address(self) -> int:
        return self._buffer.ctypes.data

    @cached_property
    def chunks(self) -> list[memoryview]:
        return split_chunks(self.data, choose_chunk_bytes(self.byte_count, is_update=True))

    @cached_property
    def chunk_set(self) -> ChunkSet:
        """The chunks of the sealed update."""
        return self.create_chunk_set(self.manifest)

    def create_chunk_set(self, manifest: Manifest) -> ChunkSet:
        """Return the chunks under `manifest`. They are removed when the update is collected.

        They do not keep the buffer from its pool, so a slow upload forces no second allocation.
        """
        memory: Any = self._allocation if self._allocation.base is None else self._allocation.base
        data = memoryview(memory)[: self.byte_count]
        chunks = dict(enumerate(split_chunks(data, manifest.chunk_bytes)))
        weakref.finalize(self, chunks.clear)
        return ChunkSet(manifest, chunks)

    def create_apply_argument(self, link: UpdateLink) -> dict[str, Any]:
        """Return the `gradients` argument of `apply_update`."""
        exact = self._packing.load_reusable_views(self._buffer) or dict(self._exact_tensors)
        gradients = self._add_encoded_tensors(exact)
        self._decoded = {}  # The update is retained for learners, who need only its bytes.
        if link.group_sum is not None:
            gradients[GROUP_SUM_KEY] = np.array(link.group_sum)
        return gradients

    def is_intact(self) -> bool:
        """Return whether the sealed update still matches its manifest."""
        return compute_digests(self.chunks) == self.manifest.digests

    def _create_manifest(self, link: UpdateLink, digests: bytes) -> Manifest:
        chunk_bytes = choose_chunk_bytes(self.byte_count, is_update=True)
        tensors = self._packing.tensors + self._sparse.specs
        return Manifest(tensors, self.byte_count, chunk_bytes, digests, link)

    def predict_manifest(self, link: UpdateLink) -> Manifest:
        """Return the manifest that `seal_chunks` will, but with zeros as its digests."""
        return self._create_manifest(link, bytes(DIGEST_BYTES * len(self.chunks)))

    def seal_chunks(self, link: UpdateLink, digests: bytes | None = None) -> Manifest:
        """Set `manifest`. Without the `digests` of `chunks`, they are computed."""
        if link.group_sum is not None:
            # An int or a numpy scalar would decode to another type than survivors applied.
            link = UpdateLink(
                link.step,
                link.base_checksum,
                link.previous_checksum,
                link.contributor_count,
                float(link.group_sum),
            )
        self._manifest = self._create_manifest(link, digests or compute_digests(self.chunks))
        return self._manifest
