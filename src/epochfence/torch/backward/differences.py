"""Sends the changes of parameters that only some outer steps of DiLoCo contain.

The layout of a submission is constant, so they travel as the rows of a sparse gradient, and cost
one bit per row in the other steps. See journal/diloco-extra-differences.md.
"""

from collections import Counter
from collections.abc import Collection, Mapping
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from epochfence.state.gradients import Gradients
from epochfence.state.sparse import SparseGradient
from epochfence.torch.model.parameters import sort_parameters
from epochfence.torch.tensors import get_local_tensor, wrap_local_tensor

ROW_LENGTH = 1024
DIFFERENCE_DTYPES = {
    torch.float16: torch.float32,
    torch.bfloat16: torch.float32,
    **{d: d for d in (torch.float32, torch.float64, torch.complex64, torch.complex128)},
}
"""The dtype of a difference, for each dtype of a parameter that has a mean."""


class _Slot(NamedTuple):
    parameter: Tensor
    key: str
    dtype: torch.dtype
    rows: range


class ExtraDifferences:
    def __init__(self, parameters: Mapping[str, Tensor], trained_names: Collection[str]) -> None:
        """A mean difference is a trained parameter's gradient, and is subtracted from another."""
        self._trained_names, self._row_counts = trained_names, Counter[str]()
        self._slots: dict[str, _Slot] = {}
        for name, parameter in sort_parameters(parameters).items():
            if dtype := DIFFERENCE_DTYPES.get(parameter.dtype):
                key = f"differences.{dtype}"
                start = self._row_counts[key]
                # An empty shard has a row too, so that all ranks step the same parameters.
                self._row_counts[key] += get_local_tensor(parameter).numel() // ROW_LENGTH + 1
                self._slots[name] = _Slot(
                    parameter, key, dtype, range(start, self._row_counts[key])
                )
        self.local_values: dict[str, Tensor] = {}
        """The next contribution has the difference between each of these and its parameter."""

    @torch.no_grad()
    def collect_differences(self) -> dict[str, SparseGradient]:
        arrays, values = {}, self.local_values
        for key, dtype in {slot.key: slot.dtype for slot in self._slots.values()}.items():
            slots = {n: s for n, s in self._slots.items() if s.key == key and n in values}
            row_counts = [len(slot.rows) for slot in slots.values()]
            rows = torch.zeros(sum(row_counts), ROW_LENGTH, dtype=dtype, device="cpu")
            for (name, slot), part in zip(
                slots.items(), torch.split(rows, row_counts), strict=True
            ):
                old, new = (get_local_tensor(t).to(dtype) for t in (slot.parameter, values[name]))
                difference = (old - new).masked_fill_(old == new, 0)  # An infinity may stay.
                part.view(-1)[: difference.numel()].copy_(difference.reshape(-1))
            indexes = np.array([index for s in slots.values() for index in s.rows], np.int64)
            arrays[key] = SparseGradient(indexes, rows.numpy(), (self._row_counts[key], ROW_LENGTH))
        self.local_values = {}
        return arrays

    @torch.no_grad()
    def apply_differences(self, update: Gradients) -> None:
        """The updates of 0.6.0 have none."""
        for name, (parameter, key, dtype, rows) in self._slots.items():
            if (mean := update.get(key)) is None:
                continue
            start, stop = np.searchsorted(mean.indexes, [rows.start, rows.stop])
            if start == stop:
                continue
            shard = get_local_tensor(parameter)
            elements = mean.values[start:stop].reshape(-1)[: shard.numel()]
            difference = torch.from_numpy(elements.copy()).view(shard.shape).to(shard.device)
            if name in self._trained_names:
                gradient = torch.empty_like(shard).copy_(difference)
                parameter.grad = wrap_local_tensor(gradient, parameter)
            else:
                shard.copy_(shard.to(dtype) - difference)
