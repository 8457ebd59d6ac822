"""Finds the state that an optimizer will create, by stepping a copy on stand-in parameters."""

import copy
import inspect
from collections import OrderedDict, defaultdict
from contextlib import AbstractContextManager, nullcontext
from typing import Any

import torch
from torch import Tensor
from torch.optim import Optimizer
from torch.utils._python_dispatch import TorchDispatchMode

from epochfence.errors import ConfigurationError
from epochfence.torch.tensors import get_local_tensor, is_distributed

_COLLECTIVE_NAMESPACES = ("c10d", "_c10d_functional", "_dtensor")


def create_refusal(optimizer: Optimizer, reason: str) -> ConfigurationError:
    return ConfigurationError(f"optimizer {type(optimizer).__name__} cannot be replayed: {reason}")


class _CollectiveGuard(TorchDispatchMode):  # type: ignore[no-untyped-call]
    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if any(hasattr(tensor_type, "placements") for tensor_type in types):
            return NotImplemented  # DTensor then issues its local operations and collectives.
        if func.namespace in _COLLECTIVE_NAMESPACES:
            raise RuntimeError(f"it runs the collective {func}, but each rank replays alone")
        return func(*args, **(kwargs or {}))


def validate_optimizer(optimizer: Optimizer) -> None:
    if not isinstance(optimizer, Optimizer):
        raise ConfigurationError(
            f"optimizer is a {type(optimizer).__name__}, expected torch.optim.Optimizer"
        )
    closure = inspect.signature(type(optimizer).step).parameters.get("closure")
    if closure is not None and closure.default is inspect.Parameter.empty:
        raise create_refusal(optimizer, "its step evaluates the model through a closure")
    if isinstance(optimizer, torch.optim.SparseAdam):
        raise create_refusal(optimizer, "it needs sparse gradients, and updates are dense")


def probe_state(optimizer: Optimizer, group: dict[str, Any], parameter: Tensor) -> dict[str, Any]:
    """Return the state of `parameter` after a step. Neither it nor `optimizer` changes."""
    stand_in = torch.ones_like(parameter).requires_grad_()
    stand_in.grad = torch.ones_like(parameter)
    probe = object.__new__(type(optimizer))
    attributes: dict[str, Any] = {
        name: OrderedDict() if name.endswith("_hooks") else value
        for name, value in vars(optimizer).items()
        if name != "step"  # A scheduler's wrapper, which is bound to `optimizer`.
    }
    options = {key: value for key, value in group.items() if key != "params"}
    attributes["param_groups"] = [{**options, "params": [stand_in]}]
    attributes["state"] = defaultdict(
        dict, {stand_in: copy.deepcopy(optimizer.state.get(parameter, {}))}
    )
    vars(probe).update(attributes)
    address = get_local_tensor(stand_in).data_ptr()
    guard: AbstractContextManager[object] = nullcontext()
    if is_distributed(parameter):
        guard = _CollectiveGuard()  # type: ignore[no-untyped-call]
    try:
        with guard, torch.random.fork_rng(devices=[]):
            probe.step()
    except Exception as error:
        reason = f"a trial step on a parameter of shape {list(parameter.shape)} failed: {error}"
        raise create_refusal(optimizer, reason) from error
    if get_local_tensor(stand_in).data_ptr() != address:
        raise create_refusal(optimizer, "its step reallocates parameters")
    for name, value in attributes.items():
        if getattr(probe, name) is not value and not name.startswith("_warned"):
            reason = f"its step changes attribute {name!r}, which is not in state or param_groups"
            raise create_refusal(optimizer, reason)
    state: dict[str, Any] = probe.state[stand_in]
    return state
