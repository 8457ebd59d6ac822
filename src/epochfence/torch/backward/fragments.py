"""Sends the gradients of one fragment of the model per step, in arrays that all fragments share.

The layout of a submission is therefore constant, and has the size of the largest fragment.
See journal/diloco.md.
"""

from collections import Counter
from collections.abc import Collection, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

from epochfence.errors import ConfigurationError
from epochfence.state.gradients import Gradients
from epochfence.state.memory import Array
from epochfence.state.quantization import UNIT_LENGTH
from epochfence.torch.backward.gradients import MAX_PACKED_ELEMENT_COUNT, GradientBuckets
from epochfence.torch.device.buckets import DeviceGradientBuckets
from epochfence.torch.model.parameters import sort_parameters
from epochfence.torch.tensors import get_dense_strides, get_local_tensor, wrap_local_tensor

Fragments = Sequence[Collection[Tensor]]
FRAGMENT_PRESENCE_KEY = "fragment_presence"
"""Per parameter, whether it has a gradient."""


class _Slot(NamedTuple):
    parameter: Tensor
    fragment_index: int
    array_name: str
    offset: int

    def view_elements(self, flat: Tensor) -> Tensor:
        shard = get_local_tensor(self.parameter)
        offset = int(flat.storage_offset()) + self.offset
        return flat.as_strided(shard.shape, get_dense_strides(shard), offset)


class FragmentBuckets(GradientBuckets):
    """The base class gets a placeholder parameter for each shared array."""

    def __init__(self, parameters: dict[str, Tensor], fragments: Fragments) -> None:
        indexes = {id(p): index for index, fragment in enumerate(fragments) for p in fragment}
        ends: Counter[tuple[int, str]] = Counter()
        self._slots: list[_Slot] = []
        placeholders: dict[str, Tensor] = {}
        for name, parameter in sort_parameters(parameters).items():
            shard, index = get_local_tensor(parameter), indexes[id(parameter)]
            is_large = shard.numel() > MAX_PACKED_ELEMENT_COUNT
            name = f"fragment.{'large' if is_large else 'small'}.{shard.dtype}"
            self._slots.append(_Slot(parameter, index, name, ends[index, name]))
            # No unit of the compression has the elements of two parameters.
            ends[index, name] += shard.numel() + (-shard.numel() % UNIT_LENGTH if is_large else 0)
            length = max(ends[index, name], len(placeholders.get(name, ())))
            placeholders[name] = shard.new_empty(()).expand(length)
        super().__init__(placeholders, group_size=1)

    def list_compressible_keys(self) -> list[str]:
        return [key for key in super().list_compressible_keys() if ".large." in key]

    def _select_slots(self, presence: Array) -> list[_Slot]:
        slots = [slot for slot, fraction in zip(self._slots, presence, strict=True) if fraction]
        if len(indexes := {slot.fragment_index for slot in slots}) > 1:
            raise ConfigurationError(
                f"the fragments {sorted(indexes)} have gradients in one step, expected one"
            )
        return slots

    @torch.no_grad()
    def collect_gradients(self) -> dict[str, Any]:
        presence = np.array([slot.parameter.grad is not None for slot in self._slots], np.float32)
        for slot in self._select_slots(presence):
            placeholder, gradient = self.parameters[slot.array_name], slot.parameter.grad
            if placeholder.grad is None:
                placeholder.grad = placeholder.new_zeros(len(placeholder))
            assert gradient is not None
            slot.view_elements(placeholder.grad).copy_(get_local_tensor(gradient))
        arrays = super().collect_gradients()
        self._clear_placeholders()
        return arrays | {FRAGMENT_PRESENCE_KEY: presence}

    def assign_gradients(
        self, update: Gradients, scale: float, sparse_inputs: Collection[str], *, is_read_only: bool
    ) -> dict[str, Array]:
        super().assign_gradients(update, scale, (), is_read_only=is_read_only)
        for slot in self._select_slots(update[FRAGMENT_PRESENCE_KEY]):
            flat = self.parameters[slot.array_name].grad
            assert flat is not None
            slot.parameter.grad = wrap_local_tensor(slot.view_elements(flat), slot.parameter)
        self._clear_placeholders()
        return {}

    def _clear_placeholders(self) -> None:
        for placeholder in self.parameters.values():
            placeholder.grad = None


class DeviceFragmentBuckets(FragmentBuckets, DeviceGradientBuckets):
    """The shared arrays are on the parameters' device."""
