"""Moves gradients between the parameters and the core's flat arrays and sparse rows."""

import math
import weakref
from collections.abc import Collection
from itertools import accumulate, compress
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

from epochfence.errors import ConfigurationError
from epochfence.state import _sums
from epochfence.state.gradients import Gradients
from epochfence.state.memory import Array, compute_checksum, map_parallel
from epochfence.torch.backward.sparse import ROWS_PREFIX, SparseParameter
from epochfence.torch.model.parameters import sort_parameters
from epochfence.torch.tensors import (
    count_shards,
    get_dense_strides,
    get_local_tensor,
    get_storage_address,
    has_exclusive_storage,
    is_distributed,
    view_as_array,
    view_as_tensor,
    wrap_local_tensor,
)
from epochfence.torch.update_format import find_update_format

PRESENCE_KEY = "presence"
DUPLICATES_KEY = "duplicates"
"""Per dense parameter, whether an earlier pipeline stage counts it in the norm."""
DENSITY_KEY = "density"
"""Per sparse parameter, whether its gradient was dense, as after a use outside its embedding."""
MAX_PACKED_ELEMENT_COUNT = 1 << 14
"""Up to this size, an extra copy into a shared array is cheaper than an array of its own."""
ALIGNMENT_ELEMENT_COUNT = 16
NORM_ROW_ELEMENT_COUNT = 1 << 10
NORM_TAIL_ELEMENT_COUNT = 1 << 13
NORM_TASK_ELEMENT_COUNT = 1 << 21


class _Flat(NamedTuple):
    tensor: Tensor
    views: list[Tensor]
    gradients: list[Tensor]
    """The views, as DTensors where the parameters are."""


class Bucket:
    """One flat array for the gradients of `parameters`, each in its parameter's memory order."""

    def __init__(self, parameters: dict[str, Tensor], norm_weight: float) -> None:
        self.key = f"gradient.{next(iter(parameters))}"
        self.parameters = list(parameters.values())
        self.norm_weight = norm_weight
        shards = [get_local_tensor(parameter) for parameter in self.parameters]
        alignment = ALIGNMENT_ELEMENT_COUNT if len(shards) > 1 else 1
        offsets = [0, *accumulate(-(-shard.numel() // alignment) * alignment for shard in shards)]
        self._element_count, self._dtype = offsets.pop(), shards[0].dtype
        self._geometries = [
            (shard.shape, get_dense_strides(shard), offset)
            for shard, offset in zip(shards, offsets, strict=True)
        ]
        self._flat: _Flat | None = None
        self._submitted: tuple[weakref.ref[Tensor], Tensor] | None = None
        """A gradient that was submitted in place and shares its memory with no other tensor."""
        self._streamed: weakref.ref[torch.UntypedStorage] | None = None
        """The storage of the last streamed gradient, if that was exclusive."""
        self.disowned_address: int | None = None
        """Of the storage of the last unpacked gradient, if no later step reuses that."""

    def _create_views(self, tensor: Tensor) -> _Flat:
        views = [tensor.as_strided(*geometry) for geometry in self._geometries]
        return _Flat(tensor, views, list(map(wrap_local_tensor, views, self.parameters)))

    def _ensure_flat(self) -> _Flat:
        if self._flat is None:
            allocate = torch.zeros if len(self.parameters) > 1 else torch.empty
            self._flat = self._create_views(
                allocate(self._element_count, dtype=self._dtype, device="cpu")
            )
        return self._flat

    def pack_gradients(self, gradients: list[Tensor | None], reused_addresses: set[int]) -> Array:
        """`reused_addresses` detects a tensor that is the gradient of two parameters."""
        first, self._submitted = gradients[0], None
        if len(gradients) == 1 and first is not None and first.stride() == self._geometries[0][1]:
            is_streamed = self._streamed is not None and self._streamed() is first.untyped_storage()
            is_reusable = first.dtype == self._dtype and has_exclusive_storage(
                first, is_allocated_by_torch=is_streamed
            )
            tensor = first.data.as_strided((first.numel(),), (1,))
            if is_reusable and first.data_ptr() not in reused_addresses:
                reused_addresses.add(first.data_ptr())
                self._submitted = (weakref.ref(first), tensor)
            return view_as_array(tensor)
        flat = self._ensure_flat()
        views = [view for view, g in zip(flat.views, gradients, strict=True) if g is not None]
        if len(views) < len(gradients):
            flat.tensor.zero_()
        if views:
            torch._foreach_copy_(views, [g for g in gradients if g is not None])
        return view_as_array(flat.tensor)

    @torch.no_grad()
    def pack_if_local(self) -> Array | None:
        """Pack the only parameter's gradient, unless that needs a collective."""
        (parameter,) = self.parameters
        if getattr(parameter.grad, "placements", None) != getattr(parameter, "placements", None):
            return None
        array = self.pack_gradients([_get_local_gradient(parameter)], set())
        self._streamed = self._submitted and weakref.ref(self._submitted[1].untyped_storage())
        self.release_submitted()
        return array

    def wait_for_array(self) -> bool:
        """Return whether the last packed array is usable. Safe on any thread."""
        return True

    def compute_checksum(self, array: Array) -> int:
        """Identify the content of `array`, the last packed one. Safe on any thread."""
        return compute_checksum(array.view(np.uint8).data)

    def unpack_gradients(self, mean: Array, scale: float, *, is_read_only: bool) -> list[Tensor]:
        """Copy `mean`, unless the optimizer only reads it, since the core stores it afterwards.

        The copy overwrites the submitted gradient, unless the program still references that.
        """
        submitted, self._submitted, self.disowned_address = self._submitted, None, None
        source = mean.view()
        source.flags.writeable = True  # torch has no read-only tensors.
        values = view_as_tensor(source)
        is_verbatim = scale == 1 and values.dtype == self._dtype
        if is_read_only and is_verbatim and len(self.parameters) == 1:
            return self._create_views(values).gradients
        if submitted is not None and submitted[0]() is None:
            flat, self._flat = self._create_views(submitted[1]), None
            self.disowned_address = get_storage_address(flat.tensor)
        else:
            flat = self._ensure_flat()
        if scale == 1:
            flat.tensor.copy_(values)
        else:
            torch.mul(values, scale, out=flat.tensor)
        # A hook that assigns `grad.data` rebinds the view, which packing must then not reuse.
        return (flat if is_read_only else self._create_views(flat.tensor)).gradients

    def split_mean(self, mean: Array) -> list[Array]:
        """Return each parameter's elements."""
        return [mean[start : start + shape.numel()] for shape, _, start in self._geometries]

    def release_submitted(self) -> None:
        self._submitted = None


def redistribute_gradient(parameter: Tensor) -> Tensor | None:
    """Give `parameter.grad` the parameter's placements, which may take a collective."""
    gradient = parameter.grad
    if (
        gradient is not None
        and is_distributed(gradient)
        and is_distributed(parameter)
        and gradient.placements != parameter.placements
    ):
        parameter.grad = gradient.redistribute(placements=parameter.placements)
    return parameter.grad


def _get_local_gradient(parameter: Tensor) -> Tensor | None:
    gradient = parameter.grad
    if gradient is None or (type(gradient) is Tensor and not gradient.is_sparse):
        return gradient
    if is_distributed(gradient) and is_distributed(parameter):
        gradient = redistribute_gradient(parameter)
        assert gradient is not None
        return get_local_tensor(gradient)
    return gradient.to_dense()


def _sum_row_squares(rows: Array) -> float:
    sums = np.empty(len(rows), rows.dtype)
    _sums.sum_row_squares(np.ascontiguousarray(rows), sums, rows.dtype == np.float64)
    return float(sums.sum(dtype=np.float64))


def _sum_squares(values: Array) -> float:
    # The result is part of the update. BLAS and torch depend on the thread count, and einsum fuses
    # its multiplications on Arm. Short rows bound the error of the float32 sums.
    values = values.astype(np.promote_types(values.dtype, np.float32), copy=False)
    split_index = len(values) - len(values) % NORM_ROW_ELEMENT_COUNT
    rows, tail = values[:split_index].reshape(-1, NORM_ROW_ELEMENT_COUNT), values[split_index:]
    total, tail_total = _sum_row_squares(rows), 0.0
    if total == math.inf:
        total, tail = 0.0, values
    for start in range(0, len(tail), NORM_TAIL_ELEMENT_COUNT):
        part = tail[None, start : start + NORM_TAIL_ELEMENT_COUNT]
        tail_total += _sum_row_squares(part.astype(np.float64))
    return total + tail_total


class GradientBuckets:
    bucket_type = Bucket

    def __init__(
        self,
        parameters: dict[str, Tensor],
        group_size: int,
        sparse_names: frozenset[str] = frozenset(),
        masked_names: Collection[str] = (),
        *,
        is_sorted: bool = True,
    ) -> None:
        """The gradients of `sparse_names` travel as rows, those of `masked_names` with a mask."""
        if not parameters:
            raise ConfigurationError("the optimizer has no parameter with requires_grad=True")
        self.parameters = parameters
        members: dict[object, dict[str, Tensor]] = {}
        self._group_size, self._sparse_names = group_size, sparse_names
        self._sparse: list[SparseParameter] = []
        self._other_layouts: dict[tuple[frozenset[str], bool], GradientBuckets] = {}
        for name, parameter in (sort_parameters(parameters) if is_sorted else parameters).items():
            if name in sparse_names:
                self._sparse.append(SparseParameter(name, parameter, has_mask=name in masked_names))
                continue
            is_packed = get_local_tensor(parameter).numel() <= MAX_PACKED_ELEMENT_COUNT
            key = (parameter.dtype, count_shards(parameter)) if is_packed else name
            members.setdefault(key, {})[name] = parameter
        # The sum over the group's ranks then counts a replicated element once.
        self.buckets = [
            self.bucket_type(named, count_shards(next(iter(named.values()))) / group_size)
            for named in members.values()
        ]
        self.dense_parameters = [p for bucket in self.buckets for p in bucket.parameters]

    def is_sparse(self, name: str) -> bool:
        return name in self._sparse_names

    def list_gradient_keys(self) -> list[str]:
        return [bucket.key for bucket in self.buckets] + [each.key for each in self._sparse]

    def list_compressible_keys(self) -> list[str]:
        return [bucket.key for bucket in self.buckets if len(bucket.parameters) == 1]

    def list_bfloat16_keys(self) -> list[str]:
        keys = [b.key for b in self.buckets if b.parameters[0].dtype == torch.bfloat16]
        return keys + [each.key for each in self._sparse if each.parameter.dtype == torch.bfloat16]

    def _find_layout(self, update: Gradients) -> "GradientBuckets":
        """Return the buckets that packed `update`.

        Before 0.4.0, every gradient was dense. Before 0.5.0, they were in registration order.
        """
        keys = (
            [key for key in update if key.startswith(ROWS_PREFIX)] if DENSITY_KEY in update else []
        )
        names = frozenset(key.removeprefix(ROWS_PREFIX) for key in keys)
        is_sorted = find_update_format(update).is_sorted
        if names == self._sparse_names and is_sorted:
            self._other_layouts = {}  # Their buffers may be as large as the tables.
            return self
        layout = self._other_layouts.get((names, is_sorted)) or type(self)(
            self.parameters, self._group_size, names, is_sorted=is_sorted
        )
        self._other_layouts = {(names, is_sorted): layout}
        return layout

    @torch.no_grad()
    def collect_gradients(self) -> dict[str, Any]:
        """The result is valid until `assign_gradients`. A gradient of None is sent as zero."""
        arrays: dict[str, Any] = {}
        presence = []
        reused_addresses: set[int] = set()
        for bucket in self.buckets:
            gradients = [_get_local_gradient(parameter) for parameter in bucket.parameters]
            arrays[bucket.key] = bucket.pack_gradients(gradients, reused_addresses)
            presence += [gradient is not None for gradient in gradients]
        if self._sparse:
            gradients = [each.parameter.grad for each in self._sparse]
            presence += [gradient is not None for gradient in gradients]
            is_dense = [gradient is not None and not gradient.is_sparse for gradient in gradients]
            arrays[DENSITY_KEY] = np.array(is_dense, np.float32)
            for each in self._sparse:
                arrays |= each.pack_gradient()
        arrays[PRESENCE_KEY] = np.array(presence, np.float32)
        return arrays

    def unpack_means(self, update: Gradients, scale: float, *, is_read_only: bool) -> list[Tensor]:
        """Return the gradient of each of `dense_parameters`."""
        gradients = []
        for bucket in self.buckets:
            gradients += bucket.unpack_gradients(
                update[bucket.key], scale, is_read_only=is_read_only
            )
        return gradients

    def assign_gradients(
        self, update: Gradients, scale: float, sparse_inputs: Collection[str], *, is_read_only: bool
    ) -> dict[str, Array]:
        """Set `grad` of every parameter for which at least one contributor had a gradient.

        Only `sparse_inputs` may get a sparse one. Returns the row indexes of each that did.
        """
        layout, rows = self._find_layout(update), {}
        gradients = layout.unpack_means(update, scale, is_read_only=is_read_only)
        presence = iter(update[PRESENCE_KEY].tolist())
        for parameter, gradient in zip(layout.dense_parameters, gradients, strict=True):
            parameter.grad = gradient if next(presence) else None
        for index, (each, fraction) in enumerate(zip(layout._sparse, presence, strict=True)):
            is_dense = bool(update[DENSITY_KEY][index]) or each.name not in sparse_inputs
            each.parameter.grad = (
                each.unpack_gradient(update, scale, is_dense=is_dense) if fraction else None
            )
            if not is_dense:
                rows[each.name] = each.get_mean(update).indexes.copy()
        return rows

    def copy_unless_disowned(self, gradients: list[Tensor]) -> list[Tensor]:
        """Return assigned `gradients` in memory that no later step overwrites."""
        addresses = {bucket.disowned_address for bucket in self.buckets}
        return [
            g if not g.is_sparse and get_storage_address(g) in addresses else g.clone()
            for g in gradients
        ]

    def release_submitted(self) -> None:
        """Free the gradients of a step that was not applied, before the next backward pass."""
        for bucket in self.buckets:
            bucket.release_submitted()

    def compute_squared_norm(self, update: Gradients) -> float:
        """Return this rank's share of the squared norm. Safe on any thread."""
        means = [(update[bucket.key], bucket.norm_weight) for bucket in self.buckets]
        if DUPLICATES_KEY in update and update[DUPLICATES_KEY].any():
            parts = ((p, b.norm_weight) for b in self.buckets for p in b.split_mean(update[b.key]))
            means = list(compress(parts, update[DUPLICATES_KEY] == 0))
        means += [(s.get_mean(update).values.ravel(), 1 / self._group_size) for s in self._sparse]
        tasks = []
        for mean, weight in means:
            values = mean.view(mean.real.dtype)
            tasks += [
                (values[start : start + NORM_TASK_ELEMENT_COUNT], weight)
                for start in range(0, len(values), NORM_TASK_ELEMENT_COUNT)
            ]
        byte_count = sum(values.nbytes for values, _ in tasks)
        return sum(map_parallel(lambda task: _sum_squares(task[0]) * task[1], tasks, byte_count))
