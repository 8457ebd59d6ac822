"""Any optimizer's state, read through `state_dict()` and restored through `load_state_dict()`.

Two trial steps of a copy show which tensors the state will have, and each gets a preallocated slot.
The structure, the numbers and all other tensors are stored in one byte array of fixed capacity.
"""

import copy
import json
from collections.abc import Collection, Mapping
from contextlib import AbstractContextManager, nullcontext
from contextvars import ContextVar
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.optim import Optimizer

from epochfence.errors import ConfigurationError, create_unsaved_change_error
from epochfence.state.memory import Array
from epochfence.torch.auxiliary.json_values import format_json
from epochfence.torch.model.parameters import strip_wrappers
from epochfence.torch.optim.optimizer_copies import OptimizerCopy, list_inner_optimizers
from epochfence.torch.optim.optimizer_probe import create_refusal
from epochfence.torch.optim.state_trees import TreeCodec
from epochfence.torch.tensors import (
    TensorBindings,
    allocate_zeros,
    get_local_tensor,
    get_storage_address,
    validate_tensor,
)

TRIAL_STEP_COUNT = 2
BASE_CAPACITY_BYTES = 16 << 10
STRUCTURE_GROWTH_FACTOR = 2
FORMAT_VERSION = 1
_LENGTH_BYTES = 4
_ROOT = "optimizer"
_is_restoring = ContextVar("is_restoring", default=False)


def refuse_loading(*_: object) -> None:
    """The Replica's pre-hook of `load_state_dict`."""
    if not _is_restoring.get():
        raise RuntimeError(
            "optimizer.load_state_dict() would replace tensors that the Replica holds; call it "
            "before creating the Replica"
        )


def has_own_state_dict(optimizer: Optimizer) -> bool:
    return type(optimizer).state_dict is not Optimizer.state_dict or bool(
        getattr(optimizer, "_optimizer_state_dict_post_hooks", None)
    )


def _view_bytes(tensor: Tensor) -> Tensor:
    return tensor.detach().reshape(-1).contiguous().view(torch.uint8)


def _has_equal_bytes(first: Tensor, second: Tensor) -> bool:
    return first.is_set_to(second) or _view_bytes(first).equal(_view_bytes(second))


def _remove_groups(state: Any) -> Any:
    """`AuxiliaryState` saves `param_groups`, also those of a wrapper's inner optimizer."""
    if not isinstance(state, dict):
        return state
    return {
        key: value if key == "state" else _remove_groups(value)
        for key, value in state.items()
        if key != "param_groups"
    }


def _insert_groups(state: Any, current: Any) -> None:
    if isinstance(state, dict) and isinstance(current, dict):
        for key in current.keys() - {"state"}:
            if key == "param_groups":
                state[key] = current[key]
            else:
                _insert_groups(state.get(key), current[key])


class _StateDictAccess:
    """Names the entries of `state_dict()["state"]` by their parameters instead of by index."""

    def __init__(
        self, optimizer: Optimizer, parameters: Mapping[str, Tensor], codec: TreeCodec, root: str
    ) -> None:
        self._optimizer, self._codec, self._root = optimizer, codec, root
        self._parameters = {f"parameter {strip_wrappers(n)}": p for n, p in parameters.items()}
        self._references = {id(parameter): name for name, parameter in self._parameters.items()}
        self._ordered = [p for group in optimizer.param_groups for p in group["params"]]
        names = {id(parameter): strip_wrappers(name) for name, parameter in parameters.items()}
        indexes = {names[id(parameter)]: index for index, parameter in enumerate(self._ordered)}
        self._indexes = dict(sorted(indexes.items()))

    def read_state(self) -> tuple[Any, dict[str, Tensor]]:
        """Return the structure, and its tensors by path."""
        others = _remove_groups(self._optimizer.state_dict())
        named = {}
        if isinstance(others.get("state"), dict):
            entries = others["state"] = dict(others["state"])
            named = {name: entries.pop(index, None) for name, index in self._indexes.items()}
        trees = {_ROOT: {name: entry for name, entry in named.items() if entry}, self._root: others}
        structure, tensors = [], dict[str, Tensor]()
        for root, tree in trees.items():
            encoded, found = self._codec.encode_tree(tree, root, self._references)
            structure.append(encoded)
            tensors |= found
        return structure, tensors

    def write_state(self, structure: Any, tensors: Mapping[str, Tensor]) -> None:
        optimizer, tensors = self._optimizer, {**self._parameters, **tensors}
        named, state = (
            self._codec.decode_tree(encoded, root, tensors)
            for encoded, root in zip(structure, (_ROOT, self._root), strict=True)
        )
        entries = {self._indexes[name]: entry for name, entry in named.items()}
        if not has_own_state_dict(optimizer):
            # torch's loader would round each tensor to its parameter's dtype.
            optimizer.state.clear()
            optimizer.state.update({self._ordered[i]: entry for i, entry in entries.items()})
            optimizer.state.update(state["state"])
            return
        if entries:
            state["state"] |= entries
        _insert_groups(state, optimizer.state_dict())
        # Schedulers and the loop hold these objects, and a wrapper shares them with its members.
        owners = [optimizer, *list_inner_optimizers(optimizer)]
        groups, token = [list(each.param_groups) for each in owners], _is_restoring.set(True)
        try:
            optimizer.load_state_dict(state)
        finally:
            _is_restoring.reset(token)
            for owner, owned_groups in zip(owners, groups, strict=True):
                owner.param_groups[:] = owned_groups
        for path, tensor in self.read_state()[1].items():
            if path in tensors and tensor.dtype != tensors[path].dtype:
                tensor.data = tensors[path]
        loaded_structure, loaded = self.read_state()
        if format_json(loaded_structure) != format_json(structure) or not all(
            _has_equal_bytes(tensor, tensors[path]) for path, tensor in loaded.items()
        ):
            raise ConfigurationError(
                "load_state_dict() does not restore what state_dict() returned"
            )


class StateDictState:
    """It has the interface of `OptimizerState`, which is faster for flat tensors and numbers."""

    def __init__(
        self,
        optimizer: Optimizer,
        parameters: Mapping[str, Tensor],
        sparse_names: Collection[str],
        optimizer_index: int,
        reserve_bytes: int,
    ) -> None:
        """`parameters` are all those of `optimizer`. All ranks of a group call this together."""
        self._optimizer, self._codec = optimizer, TreeCodec()
        self._root = f"optimizer_{optimizer_index}"
        self._access = _StateDictAccess(optimizer, parameters, self._codec, self._root)
        self.tensors: dict[str, Tensor] = {}
        """The slots, by path."""
        self.restored_attributes: set[str] = set()
        """A step may change these attributes of the optimizer, as the trial steps have shown."""
        self.bindings = TensorBindings(())
        try:
            structure_bytes = self._run_trial(parameters, sparse_names)
        except Exception as error:
            is_explained = isinstance(error, ConfigurationError)
            reason = str(error) if is_explained else f"a trial step on a copy failed: {error!r}"
            raise create_refusal(optimizer, reason) from error
        capacity = BASE_CAPACITY_BYTES + STRUCTURE_GROWTH_FACTOR * structure_bytes + reserve_bytes
        self._array = np.zeros(capacity, np.uint8)
        self.arrays: dict[str, Array] = {f"optimizer_state_dict.{optimizer_index}": self._array}
        self.row_array_names = {
            name: [
                path
                for path, slot in self.tensors.items()
                if path.rpartition(".")[0] == f"{_ROOT}.{strip_wrappers(name)}"
                and slot.shape == get_local_tensor(parameter).shape
            ]
            for name, parameter in parameters.items()
        }
        self._addresses = {get_storage_address(slot) for slot in self.tensors.values()}
        self._live: dict[str, Tensor] = {}
        """The optimizer's tensors as of the last store or load, by path."""
        self.store_state()

    def _run_trial(self, parameters: Mapping[str, Tensor], sparse_names: Collection[str]) -> int:
        """Allocate the slots, and return the length of the structure."""
        trial = OptimizerCopy(self._optimizer, parameters, sparse_names)
        access = _StateDictAccess(trial.optimizer, trial.parameters, self._codec, self._root)
        changes = [trial.run_step(seed) for seed in range(TRIAL_STEP_COUNT)]
        structure, tensors = access.read_state()
        for path, tensor in tensors.items():
            validate_tensor(path, tensor)
            if tensor.numel():
                self.tensors[path] = allocate_zeros(tensor, tensor.dtype)
        self.restored_attributes = set().union(*changes)
        if self.restored_attributes or has_own_state_dict(self._optimizer):
            resumed = OptimizerCopy(self._optimizer, parameters, sparse_names)
            for name, parameter in resumed.parameters.items():
                parameter.detach().copy_(trial.parameters[name].detach())
            resumed_access = _StateDictAccess(
                resumed.optimizer, resumed.parameters, self._codec, self._root
            )
            resumed_access.write_state(structure, {p: t.clone() for p, t in tensors.items()})
            _compare_continuations(trial, resumed, changes)
        return len(format_json(structure))

    def _find_slot(self, path: str, tensor: Tensor) -> Tensor | None:
        slot = self.tensors.get(path)
        is_match = slot is not None and (slot.shape, slot.dtype) == (tensor.shape, tensor.dtype)
        return slot if is_match else None

    def isolate_values(self) -> None:
        """Copy each tensor that is in another path's slot, before storing overwrites that slot."""
        _, tensors = self._access.read_state()
        for path, tensor in tensors.items():
            slot = self._find_slot(path, tensor)
            is_bound = slot is not None and tensor.is_set_to(slot)
            if not is_bound and get_storage_address(tensor) in self._addresses:
                tensor.data = tensor.data.clone()

    def store_state(self, *, is_sorted: bool = True) -> None:
        """Copy each tensor that is not in its slot, such as one that every step replaces."""
        structure, tensors = self._access.read_state()
        layouts: dict[str, object] = {}
        contents: list[bytes] = []
        for path in self._live.keys() & self.tensors.keys():
            if path not in tensors or self._find_slot(path, tensors[path]) is None:
                self.tensors[path].zero_()
        for path, tensor in tensors.items():
            slot = self._find_slot(path, tensor)
            # The strides decide how a matrix product rounds, so a restored tensor keeps them.
            strides = _get_strides(tensor)
            if slot is None:
                dtype = str(tensor.dtype).removeprefix("torch.")
                layouts[path] = [strides, dtype, list(tensor.shape), tensor.is_cpu]
                contents.append(_view_bytes(tensor).cpu().numpy().tobytes())
            elif not tensor.is_set_to(slot):
                slot.copy_(tensor.detach())
                if strides != _get_strides(slot):
                    layouts[path] = [strides]
        text = format_json([FORMAT_VERSION, structure, layouts]).encode()
        content = b"".join([len(text).to_bytes(_LENGTH_BYTES, "little"), text, *contents])
        if (excess := len(content) - len(self._array)) > 0:
            reason = (
                f"its state has grown after its first steps, by {excess} bytes more than is "
                "reserved; start a new job with a larger optimizer_reserve_bytes"
            )
            raise create_refusal(self._optimizer, reason)
        self._array[: len(content)] = np.frombuffer(content, np.uint8)
        self._array[len(content) :] = 0
        if (self.tensors.keys() & tensors.keys()) - self._live.keys():
            self._restore_state()  # The optimizer then has the slots instead of their duplicates.
        else:
            self._record_state(structure, tensors)

    def _record_state(self, structure: Any, tensors: dict[str, Tensor]) -> None:
        self._loaded_content, self._structure = self._array.tobytes(), format_json(structure)
        self._live, self._versions = tensors, [tensor._version for tensor in tensors.values()]

    def _is_loaded(self) -> bool:
        pairs = ((tensor, self._find_slot(path, tensor)) for path, tensor in self._live.items())
        return self._array.tobytes() == self._loaded_content and all(
            slot is None or _has_equal_bytes(tensor, slot) for tensor, slot in pairs
        )

    def load_state(self) -> None:
        """Restore the optimizer if a rollback or a heal has changed the arrays."""
        if not self._is_loaded():
            self._restore_state()

    def _restore_state(self) -> None:
        offset = _LENGTH_BYTES + int.from_bytes(self._array[:_LENGTH_BYTES].tobytes(), "little")
        _, structure, layouts = json.loads(self._array[_LENGTH_BYTES:offset].tobytes())
        tensors = {path: slot.detach() for path, slot in self.tensors.items()}
        for path, (strides, *description) in layouts.items():
            source = tensors.get(path)
            if description:
                dtype, shape, is_cpu = description
                source = torch.empty(shape, dtype=getattr(torch, dtype))
                data = self._array[offset : (offset := offset + source.nbytes)]
                _view_bytes(source).copy_(torch.from_numpy(data))
                source = source if is_cpu else source.to(torch.accelerator.current_accelerator())
            assert source is not None
            tensors[path] = source.new_empty_strided(source.shape, strides).copy_(source)
        try:
            self._access.write_state(structure, tensors)
        except ConfigurationError as error:
            raise create_refusal(self._optimizer, str(error)) from error
        self._record_state(*self._access.read_state())

    def check_unmodified(self) -> None:
        structure, tensors = self._access.read_state()
        if (
            format_json(structure) != self._structure
            or [tensor._version for tensor in self._live.values()] != self._versions
            or not all(map(_has_equal_bytes, tensors.values(), self._live.values()))
        ):
            raise create_unsaved_change_error(
                "optimizer.state was modified outside the update, which a heal cannot replay; "
                "modify it in optimizer.register_step_post_hook"
            )

    def release_unused_slots(self) -> AbstractContextManager[None]:
        return nullcontext()


def _get_strides(tensor: Tensor) -> list[int]:
    return list(torch.empty_like(tensor, device="meta").stride())


def _compare_continuations(
    trial: OptimizerCopy, resumed: OptimizerCopy, changes: list[set[str]]
) -> None:
    """Raise unless `resumed`, which has loaded the state of `trial`, continues as that does."""
    for group, source in zip(
        resumed.optimizer.param_groups, trial.optimizer.param_groups, strict=True
    ):
        group.update({key: copy.deepcopy(v) for key, v in source.items() if key != "params"})
    expected, actual = trial.describe_attributes(), resumed.describe_attributes()
    lost = {name for name in set().union(*changes) if expected[name] != actual.get(name)}
    # A flag of the first step may only guard a lazy initialization, which the next step shows.
    flags = {n for n in lost - changes[-1] if type(getattr(trial.optimizer, n)) is bool}
    if lost == flags:
        # As a scheduler does. Loading may have detached these groups from those that a step reads.
        for group in (*trial.optimizer.param_groups, *resumed.optimizer.param_groups):
            if type(group.get("lr")) is float:
                group["lr"] /= 2
        trial.run_step(TRIAL_STEP_COUNT)
        resumed.run_step(TRIAL_STEP_COUNT)
        pairs = zip(trial.parameters.values(), resumed.parameters.values(), strict=True)
        if all(_has_equal_bytes(*map(get_local_tensor, pair)) for pair in pairs):
            return
    if not lost:
        raise ConfigurationError(
            "a copy that has loaded its state_dict() computes another step, or ignores a new rate "
            "in param_groups; keep any inner optimizer in an attribute, a list or a dict"
        )
    name = min(lost - flags or lost)
    raise ConfigurationError(
        f"its step changes attribute {name!r}, which is not in its state_dict()"
    )
