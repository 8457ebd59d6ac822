"""Moves a parameter's sparse gradient to and from the core, as a set of rows."""

import numpy as np
import torch
from torch import Tensor

from epochfence.state.gradients import Gradients
from epochfence.state.shared_memory import use_huge_pages
from epochfence.state.sparse import SparseGradient
from epochfence.torch.tensors import allocate_zeros, view_as_array, view_as_tensor

ROWS_PREFIX = "sparse_gradient."
MASK_PREFIX = "sparse_mask."


def _convert_to_rows(gradient: Tensor) -> SparseGradient:
    if not gradient.is_sparse:
        indexes, rows = torch.arange(len(gradient)), gradient
    elif gradient.sparse_dim() == 1:
        indexes, rows = gradient._indices()[0], gradient._values()
    else:
        gradient = gradient.coalesce()
        row_indexes, *other_indexes = gradient.indices()
        indexes, positions = row_indexes.unique_consecutive(return_inverse=True)
        rows = gradient.values().new_zeros(len(indexes), *gradient.shape[1:])
        rows[positions, *other_indexes] = gradient.values()
    values = view_as_array(rows.resolve_conj())
    return SparseGradient(indexes.numpy(), values, tuple(gradient.shape))


def _copy_rows(mean: SparseGradient) -> tuple[Tensor, Tensor]:
    """The optimizer may write to its gradient, and the core stores the update afterwards."""
    return torch.from_numpy(mean.indexes.copy()), view_as_tensor(mean.values.copy())


def _create_sparse_tensor(indexes: Tensor, values: Tensor, shape: torch.Size) -> Tensor:
    return torch.sparse_coo_tensor(
        indexes, values, shape, is_coalesced=True, check_invariants=False
    )


class SparseParameter:
    def __init__(self, name: str, parameter: Tensor, *, has_mask: bool) -> None:
        """With `has_mask`, a gradient that has only some elements of a row also sends which."""
        self.name, self.parameter, self.key = name, parameter, ROWS_PREFIX + name
        self._mask_key, self._has_mask = MASK_PREFIX + name, has_mask
        if parameter.is_contiguous():  # A step's time is mostly two checksums of this memory.
            use_huge_pages(view_as_array(parameter))

    def _create_empty_gradient(self, dtype: torch.dtype) -> SparseGradient:
        shape = tuple(self.parameter.shape)
        values = view_as_array(torch.empty(0, *shape[1:], dtype=dtype, device="cpu"))
        return SparseGradient(np.empty(0, np.int64), values, shape)

    def pack_gradient(self) -> dict[str, SparseGradient]:
        """A gradient of None has no rows, and a dense one has all."""
        gradient = self.parameter.grad
        if gradient is None:
            packed = {self.key: self._create_empty_gradient(self.parameter.dtype)}
        else:
            packed = {self.key: _convert_to_rows(gradient.to(self.parameter.dtype))}
        if not self._has_mask:
            return packed
        if gradient is None or gradient.sparse_dim() <= 1:
            return packed | {self._mask_key: self._create_empty_gradient(torch.float16)}
        indexes = gradient.coalesce().indices()
        ones = torch.ones(indexes.shape[1], *gradient.shape[len(indexes) :], dtype=torch.float16)
        mask = _create_sparse_tensor(indexes, ones, gradient.shape)
        return packed | {self._mask_key: _convert_to_rows(mask)}

    def get_mean(self, update: Gradients) -> SparseGradient:
        mean = update[self.key]
        assert isinstance(mean, SparseGradient)
        return mean

    def unpack_gradient(self, update: Gradients, scale: float, *, is_dense: bool) -> Tensor:
        indexes, rows = _copy_rows(self.get_mean(update))
        rows = (rows if scale == 1 else rows.mul_(scale)).to(self.parameter.dtype)
        if is_dense:
            return allocate_zeros(self.parameter, rows.dtype).index_copy_(0, indexes, rows)
        mask = update.get(self._mask_key)
        if not isinstance(mask, SparseGradient) or not len(mask.indexes):
            return _create_sparse_tensor(indexes[None], rows, self.parameter.shape)
        masked_indexes, fractions = _copy_rows(mask)
        is_present = torch.ones_like(rows, dtype=torch.bool)
        is_present[torch.searchsorted(indexes, masked_indexes)] = fractions != 0
        is_present |= rows != 0
        positions, *other_indexes = is_present.nonzero(as_tuple=True)
        element_indexes = torch.stack([indexes[positions], *other_indexes])
        return _create_sparse_tensor(element_indexes, rows[is_present], self.parameter.shape)
