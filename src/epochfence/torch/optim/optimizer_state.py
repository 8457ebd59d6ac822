"""Per-parameter optimizer state in a layout that is fixed before the first step.

Every entry that the optimizer will create has a preallocated slot. The optimizer creates the entry
itself, in the parameter's first step with a gradient, and the entry then moves into its slot. So
initial values are exact, and a rollback removes entries that did not exist in the saved step.
"""

from collections.abc import Collection, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import chain, repeat
from operator import is_, methodcaller
from typing import Any

import numpy as np
from torch import Tensor
from torch.optim import Optimizer

from epochfence.errors import create_unsaved_change_error
from epochfence.state.memory import Array
from epochfence.torch.heap import trim_heap
from epochfence.torch.model.parameters import strip_wrappers
from epochfence.torch.optim.optimizer_probe import create_refusal, probe_state
from epochfence.torch.tensors import (
    TensorBindings,
    allocate_zeros,
    get_local_tensor,
    get_storage_address,
    is_distributed,
    validate_tensor,
)

_ABSENT, _TENSOR = 0, 1
_SORTED_BIT = 0x80
"""Marks the kinds of a state in name order. Before 0.5.0, slots were in registration order."""
_SCALAR_KINDS: dict[type, int] = {bool: 2, int: 3, float: 4}
TRIM_INTERVAL_BYTES = 16 << 20
"""A first step allocates the state on the heap. Without trims, it would be resident twice."""
_SCALAR_TYPES = {kind: scalar_type for scalar_type, kind in _SCALAR_KINDS.items()}


@dataclass(frozen=True, slots=True)
class _Slot:
    index: int
    tensor: Tensor | None


def _get_layout(value: object) -> tuple[object, object]:
    return getattr(value, "shape", None), getattr(value, "dtype", None)


class _Entries:
    """The keys and values that `optimizer.state` has for `parameters`, compared by identity."""

    def __init__(self, optimizer: Optimizer, parameter_ids: list[int]) -> None:
        # A lookup by parameter would call `Tensor.__hash__`, which is a Python function.
        by_id = dict(zip(map(id, optimizer.state), optimizer.state.values(), strict=True))
        states: list[dict[str, Any]] = list(map(by_id.get, parameter_ids, repeat({})))
        self._layout = (list(map(len, states)), list(chain.from_iterable(states)))
        self.values = list(chain.from_iterable(map(methodcaller("values"), states)))

    def has_same_objects(self, other: "_Entries") -> bool:
        return self._layout == other._layout and all(map(is_, self.values, other.values))

    def has_same_values(self, other: "_Entries") -> bool:
        """Like `has_same_objects`, but a number may have been replaced by an equal one."""
        return self.has_same_objects(other) or (
            self._layout == other._layout
            and all(
                left is right or (type(left) in _SCALAR_KINDS and repr(left) == repr(right))
                for left, right in zip(self.values, other.values, strict=True)
            )
        )


class OptimizerState:
    restored_attributes: Collection[str] = ()
    """The attributes of the optimizer that a step may change."""

    def __init__(
        self,
        optimizer: Optimizer,
        parameters: dict[str, Tensor],
        sparse_names: Collection[str] = (),
        optimizer_index: int = 0,
    ) -> None:
        """The optimizer gets sparse gradients for the parameters `sparse_names`."""
        self._optimizer = optimizer
        self._untrimmed_bytes = 0
        self._slots: list[tuple[str, Tensor, dict[str, _Slot]]] = []
        self.arrays: dict[str, Array] = {}
        self.tensors: dict[str, Tensor] = {}
        self.row_array_names: dict[str, list[str]] = {name: [] for name in parameters}
        """By parameter, the keys of `tensors` that have its shape."""
        group_by_id = {id(p): group for group in optimizer.param_groups for p in group["params"]}
        templates: dict[object, dict[str, Any]] = {}
        slot_count = 0
        for name, parameter in parameters.items():
            group = group_by_id[id(parameter)]
            placements = parameter.placements if is_distributed(parameter) else None
            signature = (
                id(group),
                parameter.shape,
                parameter.stride(),
                parameter.dtype,
                placements,
                is_sparse := name in sparse_names,
            )
            if is_first := signature not in templates:
                templates[signature] = probe_state(optimizer, group, parameter, is_sparse=is_sparse)
            slots = {}
            for key, template in sorted(templates[signature].items()):
                tensor = None
                if isinstance(template, Tensor):
                    validate_tensor(f"optimizer.{name}.{key}", template)
                    tensor = template if is_first else allocate_zeros(template, template.dtype)
                    self.tensors[f"optimizer.{name}.{key}"] = tensor
                    if tensor.shape == parameter.shape:
                        self.row_array_names[name].append(f"optimizer.{name}.{key}")
                elif type(template) not in _SCALAR_KINDS:
                    reason = f"state {key!r} is a {type(template).__name__}, not a tensor or number"
                    raise create_refusal(optimizer, reason)
                slots[key] = _Slot(slot_count, tensor)
                slot_count += 1
            self._slots.append((name, parameter, slots))
            # Moving existing state at once keeps one parameter's worth of it duplicated at most.
            self._move_tensors(name, parameter, slots)
        suffix = f".{optimizer_index}" if optimizer_index else ""
        self._kinds = self.arrays[f"optimizer_state_kinds{suffix}"] = np.zeros(slot_count, np.uint8)
        self._scalars = self.arrays[f"optimizer_state_scalars{suffix}"] = np.zeros(slot_count)
        self._parameter_ids = list(map(id, parameters.values()))
        all_slots = (slot for *_, slots in self._slots for slot in slots.values())
        self.bindings = TensorBindings(s.tensor for s in all_slots if s.tensor is not None)
        by_name = sorted(self._slots, key=lambda entry: strip_wrappers(entry[0]))
        indexes = [slot.index for *_, slots in by_name for slot in slots.values()]
        self._sorted_indexes = np.array(indexes, np.intp)
        self._store_entries(is_sorted=True)

    def _is_stored_sorted(self) -> bool:
        return bool((self._kinds & _SORTED_BIT).any())

    def _decode_entries(self) -> tuple[Array, Array]:
        """Return copies of the kinds and the scalars, by slot index."""
        order = self._sorted_indexes.argsort() if self._is_stored_sorted() else slice(None)
        return self._kinds[order] % _SORTED_BIT, self._scalars[order].copy()

    def _encode_entries(self) -> bytes:
        return self._kinds.tobytes() + self._scalars.tobytes()

    def _move_tensors(self, name: str, parameter: Tensor, slots: dict[str, _Slot]) -> None:
        state = self._optimizer.state.get(parameter, {})
        for key, value in state.items():
            slot = slots.get(key)
            if slot and (value is slot.tensor or type(value) in _SCALAR_KINDS):
                continue
            tensor = slot.tensor if slot else None
            if tensor is None or _get_layout(value) != _get_layout(tensor):
                reason = (
                    f"state {key!r} of {name!r} has another layout than after a first step with "
                    "the constructor's options. To enable an option such as momentum later, start "
                    "a new job whose optimizer is created with it, and disable it in the steps. "
                    "If the optimizer creates state later by itself, pass optimizer_reserve_bytes"
                )
                raise create_refusal(self._optimizer, reason)
            get_local_tensor(tensor).copy_(get_local_tensor(value).detach())
            state[key] = tensor
            self._untrimmed_bytes += get_local_tensor(tensor).nbytes
        if self._untrimmed_bytes >= TRIM_INTERVAL_BYTES:
            self._untrimmed_bytes = 0
            trim_heap()

    @contextmanager
    def release_unused_slots(self) -> Iterator[None]:
        """Enclose a step on a device, so that the entries that it creates replace their slots.

        A slot has its memory back after the block. Otherwise a first step would double the state.
        """
        released = [
            (parameter, key, slot.tensor, storage, storage.nbytes())
            for _, parameter, slots in (self._slots if not self._kinds.all() else ())
            if parameter.grad is not None and not self._optimizer.state.get(parameter)
            for key, slot in slots.items()
            if slot.tensor is not None and not (local := get_local_tensor(slot.tensor)).is_cpu
            if (storage := local.untyped_storage()).nbytes() == local.nbytes
        ]
        for *_, storage, _ in released:
            storage.resize_(0)
        try:
            yield
        finally:
            for parameter, key, tensor, storage, byte_count in released:
                storage.resize_(byte_count)
                state, local = self._optimizer.state.get(parameter, {}), get_local_tensor(tensor)
                value = state.get(key)
                if isinstance(value, Tensor) and _get_layout(value) == _get_layout(tensor):
                    local.copy_(get_local_tensor(value).detach())
                    state[key] = tensor
                else:
                    local.zero_()

    def create_zero_entries(self) -> None:
        """For an optimizer whose entries all start as zeros, create those that its step would.

        It would allocate them on the heap, whose pages later steps then touch again.
        """
        if self._kinds.all():
            return
        for _, parameter, slots in self._slots:
            tensors = {key: slot.tensor for key, slot in slots.items() if slot.tensor is not None}
            is_new = parameter.grad is not None and not self._optimizer.state.get(parameter)
            if is_new and len(tensors) == len(slots) and get_local_tensor(parameter).is_cpu:
                self._optimizer.state[parameter] = {k: t.zero_() for k, t in tensors.items()}

    def isolate_values(self) -> None:
        """Copy each entry that is in another key's slot, before storing that key overwrites it."""
        self.bindings.isolate_values()
        if self._entries.has_same_objects(self._read_entries()):
            return
        addresses = self.bindings.find_addresses()
        for _, parameter, slots in self._slots:
            state = self._optimizer.state.get(parameter, {})
            for key, slot in slots.items():
                value = state.get(key)
                if (
                    value is not slot.tensor
                    and isinstance(value, Tensor)
                    and not value.is_sparse
                    and get_storage_address(value) in addresses
                ):
                    state[key] = value.detach().clone()

    def store_state(self, *, is_sorted: bool = True) -> None:
        """Record which entries exist, and move new tensors into their slots."""
        has_same_order = is_sorted == self._is_stored_sorted() or not self._kinds.any()
        if has_same_order and self._entries.has_same_objects(self._read_entries()):
            self._versions = self._list_versions()
        else:
            self._store_entries(is_sorted=is_sorted)

    def _store_entries(self, *, is_sorted: bool) -> None:
        kinds, scalars = bytearray(len(self._kinds)), self._decode_entries()[1]
        states = self._optimizer.state
        for name, parameter, slots in self._slots:
            for key, value in states.get(parameter, {}).items():
                slot = slots.get(key)
                if slot is None or slot.tensor is None or value is not slot.tensor:
                    self._move_tensors(name, parameter, slots)
                    slot = slots[key]
                kind = _SCALAR_KINDS.get(type(value), _TENSOR)
                kinds[slot.index] = kind | _SORTED_BIT * is_sorted
                if kind != _TENSOR:
                    scalars[slot.index] = value
        order = self._sorted_indexes if is_sorted else slice(None)
        self._kinds[:], self._scalars[:] = np.frombuffer(kinds, np.uint8)[order], scalars[order]
        self._record_entries()

    def load_state(self) -> None:
        """Rebuild `optimizer.state` if a rollback or a heal has changed which entries exist."""
        if self._encode_entries() == self._loaded_entries:
            return
        kinds, scalars = self._decode_entries()
        for _, parameter, slots in self._slots:
            self._optimizer.state.pop(parameter, None)
            for key, slot in slots.items():
                if (kind := kinds[slot.index]) == _TENSOR:
                    self._optimizer.state[parameter][key] = slot.tensor
                elif kind != _ABSENT:
                    scalar = _SCALAR_TYPES[kind](scalars[slot.index])
                    self._optimizer.state[parameter][key] = scalar
        self._record_entries()

    def _read_entries(self) -> _Entries:
        return _Entries(self._optimizer, self._parameter_ids)

    def _record_entries(self) -> None:
        self._loaded_entries: bytes = self._encode_entries()
        self._entries: _Entries = self._read_entries()
        self._tensors = [v for v in self._entries.values if type(v) not in _SCALAR_KINDS]
        self._versions = self._list_versions()

    def _list_versions(self) -> list[int]:
        return [self.bindings.are_intact(), *(tensor._version for tensor in self._tensors)]

    def check_unmodified(self) -> None:
        has_same_values = self._entries.has_same_values(self._read_entries())
        if not has_same_values or self._list_versions() != self._versions:
            raise create_unsaved_change_error(
                "optimizer.state was modified outside the update, which a heal cannot replay; "
                "modify it in optimizer.register_step_post_hook"
            )
