"""Finds the state that an optimizer will create, by stepping a copy on trial parameters."""

import copy
import inspect
from collections import OrderedDict, defaultdict
from contextlib import AbstractContextManager, nullcontext
from typing import Any

import torch
from torch import Tensor
from torch.optim import Optimizer
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_map_only

from epochfence.errors import ConfigurationError
from epochfence.torch.checks.unsaved_state import ONE_TIME_FLAG_PREFIXES
from epochfence.torch.determinism import is_elementwise
from epochfence.torch.device.generators import fork_torch_generators
from epochfence.torch.tensors import allocate_zeros, get_local_tensor, is_distributed

_COLLECTIVE_NAMESPACES = ("c10d", "_c10d_functional", "_dtensor")


def create_refusal(optimizer: Optimizer, reason: str) -> ConfigurationError:
    return ConfigurationError(f"optimizer {type(optimizer).__name__} cannot be replayed: {reason}")


class _CollectiveGuard(TorchDispatchMode):  # type: ignore[no-untyped-call]
    """The ranks may stop probing at different parameters, so their collectives would not match."""

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if any(hasattr(tensor_type, "placements") for tensor_type in types):
            return NotImplemented  # DTensor then issues its local operations and collectives.
        if func.namespace in _COLLECTIVE_NAMESPACES:
            raise RuntimeError(f"it runs the collective {func}")
        return func(*args, **(kwargs or {}))


class _CompilingCollectiveGuard(_CollectiveGuard):  # type: ignore[no-untyped-call]
    """An unsharded parameter's step may be compiled. A shard's needs `StateDictState` for that."""

    @classmethod
    def ignore_compile_internals(cls) -> bool:
        return True


def validate_optimizer(optimizer: Optimizer) -> None:
    closure = inspect.signature(type(optimizer).step).parameters.get("closure")
    if closure is not None and closure.default is inspect.Parameter.empty:
        raise create_refusal(optimizer, "its step evaluates the model through a closure")


def probe_state(
    optimizer: Optimizer, group: dict[str, Any], parameter: Tensor, *, is_sparse: bool = False
) -> dict[str, Any]:
    """Return zeros in the layout that the state of `parameter` has after a step.

    With `is_sparse`, the step has a sparse gradient. Neither `parameter` nor `optimizer` changes.
    """
    existing = optimizer.state.get(parameter, {})
    if not is_elementwise(optimizer) or is_distributed(parameter) or parameter.numel() < 2:
        state = _run_trial_step(optimizer, group, parameter, existing, is_sparse)
        return {k: v.zero_() if isinstance(v, Tensor) else v for k, v in state.items()}
    # A trial step at full size would take the time of a step, and six times the parameter's memory.
    small = parameter.new_ones(2)
    small_state = _resize_state(existing, parameter, small)
    state = _run_trial_step(optimizer, group, small, small_state, is_sparse)
    return _resize_state(state, small, parameter)


def _resize_state(state: dict[str, Any], source: Tensor, target: Tensor) -> dict[str, Any]:
    """Replace tensors by zeros, which have the layout of `target` if they had that of `source`."""
    return {
        key: allocate_zeros(target if value.shape == source.shape else value, value.dtype)
        if isinstance(value, Tensor)
        else value
        for key, value in state.items()
    }


def _run_trial_step(
    optimizer: Optimizer,
    group: dict[str, Any],
    parameter: Tensor,
    existing: dict[str, Any],
    is_sparse: bool,
) -> dict[str, Any]:
    trial_parameter = torch.ones_like(parameter).requires_grad_()
    gradient = torch.ones_like(parameter)
    trial_parameter.grad = gradient.to_sparse(1) if is_sparse else gradient
    probe = object.__new__(type(optimizer))
    attributes: dict[str, Any] = {
        name: OrderedDict() if name.endswith("_hooks") else value
        for name, value in vars(optimizer).items()
        if name != "step"  # A scheduler's wrapper, which is bound to `optimizer`.
    }
    options = {key: value for key, value in group.items() if key != "params"}
    options = tree_map_only(Tensor, Tensor.clone, options)  # The step may write them in place.
    attributes["param_groups"] = [{**options, "params": [trial_parameter]}]
    attributes["state"] = defaultdict(dict, {trial_parameter: copy.deepcopy(existing)})
    vars(probe).update(attributes)
    address = get_local_tensor(trial_parameter).data_ptr()
    guard: AbstractContextManager[object] = nullcontext()
    if torch.distributed.is_initialized() and torch.distributed.get_world_size() > 1:
        guard_type = _CollectiveGuard if is_distributed(parameter) else _CompilingCollectiveGuard
        guard = guard_type()  # type: ignore[no-untyped-call]
    try:
        with guard, fork_torch_generators():
            probe.step()
    except Exception as error:
        if "torch.compile" in str(error):  # It would also skip those functions in later steps.
            torch.compiler.reset()
        reason = f"a trial step on a parameter of shape {list(parameter.shape)} failed: {error}"
        raise create_refusal(optimizer, reason) from error
    if get_local_tensor(trial_parameter).data_ptr() != address:
        raise create_refusal(optimizer, "its step reallocates parameters")
    for name, value in vars(probe).items():
        is_state = name in attributes or isinstance(value, int | float | Tensor)
        is_changed = is_state and attributes.get(name) is not value
        if is_changed and not name.startswith(ONE_TIME_FLAG_PREFIXES):
            reason = f"its step changes attribute {name!r}, which is not in state or param_groups"
            raise create_refusal(optimizer, reason)
    if not all(isinstance(key, Tensor) for key in probe.state):
        raise create_refusal(optimizer, "its state has an entry that belongs to no parameter")
    state: dict[str, Any] = probe.state[trial_parameter]
    for key, value in state.items():
        if isinstance(value, Tensor) and value.is_sparse:
            raise create_refusal(optimizer, f"state {key!r} is a sparse tensor")
        if isinstance(value, Tensor) and hasattr(get_local_tensor(value), "__tensor_flatten__"):
            raise create_refusal(optimizer, f"state {key!r} is a tensor subclass")
    return state
