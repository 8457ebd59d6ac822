"""Finds the inner optimizers' copies of the weights, which must follow each synchronization.

Otherwise the next step would return the weights to a master copy, or move them toward the slow
weights of Lookahead or of a schedule-free optimizer.
"""

import logging
from collections.abc import Iterable, Mapping
from typing import Any

import torch
from torch import Tensor
from torch.optim import Optimizer

from epochfence.errors import ConfigurationError
from epochfence.torch.optim.optimizer_copies import OptimizerCopy, list_inner_optimizers
from epochfence.torch.tensors import get_local_tensor, get_storage_address

logger = logging.getLogger(__name__)
TRIAL_MAGNITUDE = 128.0
"""Of each weight in the trial. It is far from the gradients, the steps and their moments."""
TRIAL_TOLERANCE = 0.25
"""The relative distance of a copy from its weight, and the fraction of signs that may revert."""
_Entries = list[tuple[Optimizer, Any]]
"""Optimizers, each with a key of a parameter's `state`."""


def _is_weight_copy(value: object, parameter: Tensor, weights: Tensor) -> bool:
    """`value` is near `weights`, and is a plain tensor with memory of its own."""
    if not isinstance(value, Tensor) or hasattr(get_local_tensor(value), "__tensor_flatten__"):
        return False
    shard = get_local_tensor(value)
    return (
        shard.shape == weights.shape
        and shard.is_floating_point()
        and get_storage_address(value) != get_storage_address(parameter)
        and torch.allclose(shard.cpu().double(), weights.cpu().double(), TRIAL_TOLERANCE, 0)
    )


def _find_entries(owners: Iterable[Optimizer], parameter: Tensor, weights: Tensor) -> _Entries:
    states = ((owner, owner.state.get(parameter, {})) for owner in owners)
    return [
        (owner, key)
        for owner, state in states
        for key, value in state.items()
        if _is_weight_copy(value, parameter, weights)
    ]


def list_optimizer_tree(optimizer: Optimizer) -> list[Optimizer]:
    return [optimizer, *list_inner_optimizers(optimizer)]


def _list_copies(entries: Iterable[tuple[Optimizer, Any]], parameter: Tensor) -> list[Tensor]:
    """A wrapper may share its `state`, so each tensor is returned once."""
    values = (optimizer.state.get(parameter, {}).get(key) for optimizer, key in entries)
    return list(dict.fromkeys(get_local_tensor(v) for v in values if isinstance(v, Tensor)))


@torch.no_grad()
def load_weights(parameter: Tensor, weights: Tensor, copies: Iterable[Tensor]) -> None:
    """Each copy keeps its distance from the parameter, such as a rounding error."""
    for copy in copies:
        copy.sub_(get_local_tensor(parameter).to(copy)).add_(get_local_tensor(weights).to(copy))
    get_local_tensor(parameter).detach().copy_(get_local_tensor(weights))


class WeightCopies:
    def __init__(self, optimizers: Iterable[Optimizer], parameters: Mapping[str, Tensor]) -> None:
        """It steps a copy of each optimizer that is not one of `torch.optim`."""
        self._parameters = parameters
        self.entries: dict[str, _Entries] = {}
        """By parameter name, those that hold a copy."""
        for optimizer in optimizers:
            if type(optimizer).__module__.startswith("torch.optim."):
                continue
            try:
                self._run_trial(optimizer)
            except ConfigurationError:
                raise
            except Exception as error:  # Its step may need a closure, or sparse gradients.
                logger.warning(
                    "a trial step of inner_optimizer %s failed, so a copy of the weights in its "
                    "state would not follow the synchronizations: %r",
                    type(optimizer).__name__,
                    error,
                )

    def list_copies(self, name: str) -> list[Tensor]:
        entries = self.entries.get(name)
        return _list_copies(entries, self._parameters[name]) if entries else []

    @torch.no_grad()
    def _run_trial(self, optimizer: Optimizer) -> None:
        """Step a copy with large weights, and then test that it keeps their negation."""
        tree = list_optimizer_tree(optimizer)
        ids = {id(p) for each in tree for group in each.param_groups for p in group["params"]}
        originals = {name: p for name, p in self._parameters.items() if id(p) in ids}
        trial = OptimizerCopy(optimizer, originals, ())
        owners = dict(zip(list_optimizer_tree(trial.optimizer), tree, strict=True))
        trained = {name: p for name, p in trial.parameters.items() if p.requires_grad}
        generator, weights = torch.Generator().manual_seed(0), {}
        existing_entries = set[tuple[Optimizer, Any]]()
        for name, parameter in trained.items():
            shard = get_local_tensor(parameter)
            signs = torch.randn(shard.shape, generator=generator, device="cpu").sign_()
            weights[name] = signs.mul_(TRIAL_MAGNITUDE).to(shard)
            if shard.any():  # A copy of zeros equals a new moment, so it is found by its key.
                existing_entries.update(_find_entries(owners, parameter, shard))
        for name, parameter in trained.items():
            load_weights(parameter, weights[name], _list_copies(existing_entries, parameter))
        trial.run_step(seed=0)
        for name, parameter in trained.items():
            entries = _find_entries(owners, parameter, weights[name])
            load_weights(parameter, -weights[name], _list_copies(entries, parameter))
            if entries:
                self.entries[name] = [(owners[owner], key) for owner, key in entries]
        trial.run_step(seed=1)
        for name, parameter in trained.items():
            is_reverted = (get_local_tensor(parameter) * weights[name]).real > 0
            if is_reverted.sum() > TRIAL_TOLERANCE * is_reverted.numel():
                raise ConfigurationError(
                    f"a step of inner_optimizer {type(optimizer).__name__} returns parameter "
                    f"{name!r} to its earlier value, and so would undo each synchronization; keep "
                    "its copy as a tensor of the parameter's shape in optimizer.state[parameter], "
                    "or train float32 parameters under torch.autocast"
                )
