"""An optimizer that only steps other optimizers, such as torchtitan's OptimizersContainer."""

from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack
from functools import wraps
from typing import Any
from weakref import WeakValueDictionary

from torch import nn
from torch.optim import Optimizer
from torch.utils.hooks import RemovableHandle

from epochfence.errors import ConfigurationError
from epochfence.torch.checks.unsaved_state import UnsavedStateGuard, is_user_hook
from epochfence.torch.determinism import isolate_update, limit_threads
from epochfence.torch.optim.optimizer_step import OptimizerStep, derive_update_seed
from epochfence.torch.optim.optimizers import Optimizers, list_contained_optimizers
from epochfence.torch.optim.shard_generators import (
    CompilingShardGenerators,
    ShardGenerators,
    find_shard_addresses,
)
from epochfence.torch.optim.square_root import ExactSquareRoots

_hooked_optimizers: WeakValueDictionary[int, Optimizer] = WeakValueDictionary()
"""A member has no reference to its container, so each registration of a step hook is recorded."""


def _record_registrations(register: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(register)
    def register_hook(self: Optimizer, *arguments: Any, **keywords: Any) -> Any:
        _hooked_optimizers[id(self)] = self
        return register(self, *arguments, **keywords)

    return register_hook


for _name in ("register_step_pre_hook", "register_step_post_hook"):
    setattr(Optimizer, _name, _record_registrations(getattr(Optimizer, _name)))


def _iter_instantiated_classes(base: type[Optimizer]) -> Iterator[type[Optimizer]]:
    """`Optimizer.__init__` wraps the `step` of its class. None of torch's own is a container."""
    for subclass in base.__subclasses__():
        is_instantiated = getattr(vars(subclass).get("step"), "hooked", False)
        if is_instantiated and not subclass.__module__.startswith("torch.optim."):
            yield subclass
        yield from _iter_instantiated_classes(subclass)


_UNOBSERVED_CLASSES = [*_iter_instantiated_classes(Optimizer)] if RemovableHandle.next_id else []
"""An instance of these may have got a step hook before this module recorded registrations."""


def _refuse_unobserved_optimizers(optimizers: Optimizers) -> None:
    passed = (*optimizers.containers, *optimizers.members)
    for optimizer_class in _UNOBSERVED_CLASSES:
        if not any(isinstance(each, optimizer_class) for each in passed):
            raise ConfigurationError(
                f"a {optimizer_class.__name__} and a hook were created before epochfence.torch was "
                "imported, so it may be a container whose step hooks would never run; pass it as "
                "optimizer=, or import epochfence.torch before creating any optimizer"
            )


def refuse_omitted_containers(optimizers: Optimizers) -> None:
    """Raise if a member's container has step hooks, but was not passed to the Replica."""
    _refuse_unobserved_optimizers(optimizers)
    for reference in _hooked_optimizers.valuerefs():
        container = reference()
        if container is None or container in optimizers.containers:
            continue
        if not any(each in optimizers.members for each in list_contained_optimizers(container)):
            continue
        registries = container._optimizer_step_pre_hooks, container._optimizer_step_post_hooks
        if any(is_user_hook(hook) for registry in registries for hook in registry.values()):
            raise ConfigurationError(
                f"an optimizer belongs to a {type(container).__name__} with step hooks, which "
                "would never run; pass that container as optimizer= instead of its members"
            )


class ContainerStep:
    """Runs a container's own `step`, and thereby its hooks and its members."""

    def __init__(
        self, model: nn.Module, container: Optimizer, index: int, steps: list[OptimizerStep]
    ) -> None:
        self._container, self._index = container, index
        self._members = list_contained_optimizers(container)
        self._guards = [UnsavedStateGuard(model, container)]
        self._guards += [step.unsaved_state for step in steps if step.optimizer in self._members]
        are_flat = all(step.has_flat_state for step in steps if step.optimizer in self._members)
        self._generators_type = ShardGenerators if are_flat else CompilingShardGenerators
        self._initial_options = self._format_own_options()

    def _format_own_options(self) -> str:
        saved_ids = {id(group) for member in self._members for group in member.param_groups}
        groups = (group for group in self._container.param_groups if id(group) not in saved_ids)
        return repr([{k: v for k, v in group.items() if k != "params"} for group in groups])

    def _has_own_state(self) -> bool:
        saved_ids = {id(state) for member in self._members for state in member.state.values()}
        return any(id(state) not in saved_ids for state in self._container.state.values())

    def run_step(self, update: Mapping[str, Any], step_index: int) -> None:
        seed = derive_update_seed(update, step_index, self._index)
        shards = {k: v for each in self._members for k, v in find_shard_addresses(each).items()}
        with ExitStack() as contexts:
            contexts.enter_context(limit_threads(is_single_threaded=True))
            contexts.enter_context(isolate_update(seed, runs_user_code=True))
            if shards:
                contexts.enter_context(self._generators_type(shards, seed))
            contexts.enter_context(ExactSquareRoots())
            for guard in self._guards:
                contexts.enter_context(guard.check_step())
            self._container.step()
        if self._has_own_state() or self._format_own_options() != self._initial_options:
            raise ConfigurationError(
                f"state or param_groups of the container {type(self._container).__name__} "
                "changed, but only those of its members are saved; change the members instead"
            )
