"""Steps copies of a whole optimizer, to find its state and to test that `state_dict()` has all."""

import copy
from collections import OrderedDict
from collections.abc import Collection, Mapping
from contextlib import suppress
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from epochfence.torch.determinism import isolate_update, limit_threads
from epochfence.torch.tensors import get_local_tensor

MAX_ATTRIBUTE_DEPTH = 3
_SAVED_ATTRIBUTES = ("state", "param_groups", "defaults", "_opt_called")


def list_inner_optimizers(optimizer: Optimizer) -> list[Optimizer]:
    """Return those in its attributes and in their lists and dicts, through any further wrappers."""
    optimizers = [optimizer]
    for each in optimizers:
        for value in vars(each).values():
            items = value.values() if isinstance(value, dict) else value
            for item in items if isinstance(value, dict | list | tuple) else [value]:
                if isinstance(item, Optimizer) and item not in optimizers:
                    optimizers.append(item)
    return optimizers[1:]


def _copy_attributes(optimizer: Optimizer, memo: dict[int, Any]) -> Optimizer:
    """`copy.deepcopy` would keep only the state and the groups. The copy has no hooks."""
    optimizers = [optimizer, *list_inner_optimizers(optimizer)]
    duplicates = [object.__new__(type(each)) for each in optimizers]
    memo.update(zip(map(id, optimizers), duplicates, strict=True))
    for original, duplicate in zip(optimizers, duplicates, strict=True):
        for name, value in vars(original).items():
            if name.endswith("_hooks"):
                vars(duplicate)[name] = OrderedDict()
            elif name != "step":  # A scheduler's wrapper, which is bound to `original`.
                vars(duplicate)[name] = value
                with suppress(TypeError, AssertionError):  # A process group or an FSDP module.
                    vars(duplicate)[name] = copy.deepcopy(value, memo)
    return duplicates[0]


def _describe_attribute(value: object, depth: int = MAX_ATTRIBUTE_DEPTH) -> object:
    if isinstance(value, Tensor) and not isinstance(value, nn.Parameter):
        return repr(get_local_tensor(value).detach().double().sum().item())
    if isinstance(value, Optimizer):  # A restore changes the order of its state.
        parameters = (p for group in value.param_groups for p in group["params"])
        value = list(({parameter: {} for parameter in parameters} | dict(value.state)).values())
    if depth and isinstance(value, list | tuple | dict):
        items = value.values() if isinstance(value, dict) else value
        return [_describe_attribute(item, depth - 1) for item in items]
    return repr(value) if isinstance(value, int | float) else None


class OptimizerCopy:
    """An optimizer on copies of its parameters. Its steps may run the group's collectives."""

    def __init__(
        self, optimizer: Optimizer, parameters: Mapping[str, Tensor], sparse_names: Collection[str]
    ) -> None:
        self.parameters: dict[str, Tensor] = {
            name: nn.Parameter(parameter.detach().clone(), parameter.requires_grad)
            for name, parameter in parameters.items()
        }
        memo = {id(parameter): self.parameters[name] for name, parameter in parameters.items()}
        for parameter in parameters.values():
            vars(memo[id(parameter)]).update(
                vars(parameter) if type(parameter) is nn.Parameter else {}
            )
        self.optimizer, self._sparse_names = _copy_attributes(optimizer, memo), sparse_names

    def describe_attributes(self) -> dict[str, object]:
        attributes = vars(self.optimizer).items()
        return {k: _describe_attribute(v) for k, v in attributes if k not in _SAVED_ATTRIBUTES}

    def run_step(self, seed: int) -> set[str]:
        """Step on random gradients, and return the names of the attributes that have changed."""
        previous = self.describe_attributes()
        with limit_threads(is_single_threaded=True), isolate_update(seed, runs_user_code=True):
            for name, parameter in self.parameters.items():
                if parameter.requires_grad:
                    get_local_tensor(gradient := torch.empty_like(parameter)).normal_()
                    is_sparse = name in self._sparse_names
                    parameter.grad = gradient.to_sparse(1) if is_sparse else gradient
            self.optimizer.step()
        for parameter in self.parameters.values():
            parameter.grad = None
        current = self.describe_attributes()
        return {name for name, value in current.items() if value != previous.get(name)}
