"""Refuses schedulers whose progress no heal, resume or rollback would restore."""

import dis
import gc
import inspect
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from types import CodeType
from typing import Any

from torch import nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from epochfence.errors import create_unsaved_change_error
from epochfence.torch.optimizers import Optimizers
from epochfence.torch.schedulers import needs_argument

MAX_NESTING_DEPTH = 8
_active_guards: list["SchedulerGuard"] = []


def _set_scheduler_attribute(scheduler: LRScheduler, name: str, value: object) -> None:
    """Subclasses override `step` and `__init__`, but each step assigns one of these attributes."""
    object.__setattr__(scheduler, name, value)
    for guard in _active_guards if name in ("last_epoch", "_last_lr") else ():
        guard.record_step(scheduler)


def _list_children(value: object) -> Iterable[object]:
    if isinstance(value, list | tuple | dict):
        return value.values() if isinstance(value, dict) else value
    if isinstance(value, nn.Module | Optimizer | type) or inspect.ismodule(value):
        return ()
    attributes: dict[str, object] = getattr(value, "__dict__", {})
    return attributes.values()


def _find_contained_objects(roots: Iterable[object]) -> dict[int, object]:
    found: dict[int, object] = {}
    for _ in range(MAX_NESTING_DEPTH):
        level = {id(value): value for value in roots if id(value) not in found}
        found |= level
        roots = [child for value in level.values() for child in _list_children(value)]
    return found


def _may_write_options(code: CodeType) -> bool:
    return "param_groups" in code.co_names and (
        not {"update", "fill_"}.isdisjoint(code.co_names)
        or any(each.opname == "STORE_SUBSCR" for each in dis.get_instructions(code))
    )


def _has_scheduler_interface(value_type: type) -> bool:
    """Return whether `value_type` has `step`, and a method that writes `param_groups`."""
    namespaces = list(map(vars, value_type.__mro__))
    return (
        any(inspect.isfunction(namespace.get("step")) for namespace in namespaces)
        and not issubclass(value_type, Optimizer | nn.Module)
        and any(
            inspect.isfunction(member) and _may_write_options(member.__code__)
            for namespace in namespaces
            for member in namespace.values()
        )
    )


def _read_counters(scheduler: object) -> dict[str, int]:
    return {name: value for name, value in vars(scheduler).items() if type(value) is int}


class SchedulerGuard:
    def __init__(self, optimizers: Optimizers, saved_objects: list[object]) -> None:
        """A scheduler is saved if it is in `saved_objects`, or if one of those wraps it."""
        self._optimizers, self._saved_objects = optimizers, saved_objects
        self._contained: dict[int, object] = {}
        self._stepped: dict[int, object] = {}
        self._custom_counters: list[tuple[object, dict[str, int]]] = []

    def _is_own_optimizer(self, value: Any) -> bool:
        """A framework's wrapper shares the parameter groups of the optimizer that it wraps."""
        return issubclass(type(value), Optimizer) and any(
            group is own.param_groups[0]
            for group in getattr(value, "param_groups", ())
            for own in self._optimizers.members
        )

    def record_step(self, scheduler: LRScheduler) -> None:
        if self._is_own_optimizer(vars(scheduler).get("optimizer")):
            self._stepped[id(scheduler)] = scheduler

    @contextmanager
    def observe_steps(self) -> Iterator[None]:
        """An optimizer has no reference to its schedulers, and a scheduler has no hooks."""
        _active_guards.append(self)
        LRScheduler.__setattr__ = _set_scheduler_attribute  # type: ignore[assignment,method-assign]
        try:
            yield
        finally:
            _active_guards.remove(self)
            if not _active_guards:
                del LRScheduler.__setattr__

    def find_custom_schedulers(self) -> None:
        """Record the counters of objects that hold an optimizer but no model, and have `step()`."""
        values = gc.get_objects()
        types = {id(type(value)): type(value) for value in values}  # A type may be unhashable.
        type_ids = {
            key for key, value_type in types.items() if _has_scheduler_interface(value_type)
        }
        for value in values:
            if id(type(value)) in type_ids:
                attributes = list(_list_children(value))
                if (
                    any(map(self._is_own_optimizer, attributes))
                    and not any(issubclass(type(each), nn.Module) for each in attributes)
                    and not needs_argument(value)
                ):
                    self._custom_counters.append((value, _read_counters(value)))

    def check_schedulers(self) -> None:
        stepped, self._stepped = list(self._stepped.values()), {}
        stepped += [
            each for each, counts in self._custom_counters if _read_counters(each) != counts
        ]
        for scheduler in stepped:
            if id(scheduler) not in self._contained:
                self._contained = _find_contained_objects(self._saved_objects)
            if id(scheduler) not in self._contained:
                raise create_unsaved_change_error(
                    f"scheduler {type(scheduler).__name__} stepped, but is not saved; pass the "
                    "scheduler to Replica and do not call scheduler.step(), or put it in state=. "
                    "With Accelerate, pass it to prepare()"
                )
