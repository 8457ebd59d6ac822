"""Refuses schedulers whose progress no heal, resume or rollback would restore."""

import gc
import inspect
import operator
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from functools import wraps
from typing import Any
from unittest.mock import patch

from torch import nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from epochfence.errors import create_unsaved_change_error
from epochfence.torch.auxiliary.schedulers import needs_argument
from epochfence.torch.auxiliary.state import AuxiliaryState
from epochfence.torch.optim.optimizers import Optimizers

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


def _find_types() -> dict[int, type]:
    """Return all classes by their ids, since a class may be unhashable."""
    types: dict[int, type] = {}
    pending: list[type] = [object]
    while pending:
        if id(value_type := pending.pop()) not in types:
            types[id(value_type)] = value_type
            pending += type.__subclasses__(value_type)
    return types


def _find_scheduler_methods(value_type: type) -> dict[str, Callable[..., Any]]:
    """Return `step` and the methods that name `param_groups`, if `value_type` has both."""
    namespaces = list(map(vars, reversed(value_type.__mro__)))
    if not any(inspect.isfunction(each.get("step")) for each in namespaces) or issubclass(
        value_type, Optimizer | nn.Module
    ):
        return {}
    members = {name: value for each in namespaces for name, value in each.items()}
    methods = {n: v for n, v in members.items() if inspect.isfunction(v) and n != "__init__"}
    names = {
        name
        for each in namespaces
        for name, value in each.items()
        if inspect.isfunction(value) and "param_groups" in value.__code__.co_names
    }
    return {n: method for n, method in methods.items() if names and n in {"step", *names}}


def _read_counters(scheduler: object) -> dict[str, float]:
    return {name: value for name, value in vars(scheduler).items() if type(value) in (int, float)}


def _has_counted(previous: dict[str, float], current: dict[str, float]) -> bool:
    """A float must have grown by 1, since a scheduler may also remember the last rate."""
    return any(
        value != previous.get(name) if type(value) is int else value - 1 == previous.get(name)
        for name, value in current.items()
    )


class SchedulerGuard:
    def __init__(
        self, optimizers: Optimizers, auxiliary: AuxiliaryState, objects: Iterable[object]
    ) -> None:
        """`objects` are those of `state=`."""
        self._optimizers, self._auxiliary = optimizers, auxiliary
        self._objects = list(objects)
        self._saved = {id(each): each for each in self._objects}
        self._stepped: dict[int, object] = {}
        self._idle_candidates: dict[int, object] = {}
        """Possible custom schedulers, except those that are inside a method."""
        self._patches = ExitStack()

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
            with self._patches:
                yield
        finally:
            _active_guards.remove(self)
            if not _active_guards:
                del LRScheduler.__setattr__

    def _list_options(self) -> list[object]:
        return [value for group in self._optimizers.param_groups for value in group.values()]

    def _observe_method(self, method: Callable[..., Any]) -> Callable[..., Any]:
        """A call is a step if it changes a counter and assigns an option, but gets no index."""

        @wraps(method)
        def call_method(owner: object, /, *arguments: Any, **keywords: Any) -> Any:
            if self._idle_candidates.pop(id(owner), None) is None:
                return method(owner, *arguments, **keywords)
            counters, options = _read_counters(owner), self._list_options()
            text = self._auxiliary.format_options()
            try:
                result = method(owner, *arguments, **keywords)
            finally:
                self._idle_candidates[id(owner)] = owner
            if (
                int not in map(type, (*arguments, *keywords.values()))
                and _has_counted(counters, _read_counters(owner))
                and (
                    any(map(operator.is_not, options, self._list_options()))
                    or text != self._auxiliary.format_options()
                )
            ):
                self._stepped[id(owner)] = owner
            return result

        return call_method

    def find_custom_schedulers(self) -> None:
        """Observe the unsaved objects that hold an optimizer but no model, and have `step()`."""
        types = _find_types()
        methods = {key: _find_scheduler_methods(value_type) for key, value_type in types.items()}
        # gc.get_objects() would reference the unfinished tuples of other threads, which then crash.
        for value in gc.get_referrers(*(types[key] for key in types if methods[key])):
            if methods.get(id(type(value))):
                attributes = list(_list_children(value))
                if (
                    any(map(self._is_own_optimizer, attributes))
                    and not any(issubclass(type(each), nn.Module) for each in attributes)
                    and not needs_argument(value)
                    and not self._is_saved(value)
                ):
                    self._idle_candidates[id(value)] = value
        for key in {id(type(value)) for value in self._idle_candidates.values()}:
            for name, method in methods[key].items():
                observer = self._observe_method(method)
                self._patches.enter_context(patch.object(types[key], name, observer))

    def _has_saved_counters(self, scheduler: object) -> bool:
        """Return whether `state=` depends on them. An object may only refer to `scheduler`."""
        counters, texts = _read_counters(scheduler), self._auxiliary.format_objects()
        counters = {name: value for name, value in counters.items() if type(value) is int}
        if "last_epoch" in counters:
            counters = {"last_epoch": counters["last_epoch"]}
        vars(scheduler).update({name: count + 1 for name, count in counters.items()})
        try:
            return not counters or self._auxiliary.format_objects() != texts
        finally:
            vars(scheduler).update(counters)

    def _is_saved(self, scheduler: object) -> bool:
        key = id(scheduler)
        if key not in self._saved and (
            key in _find_contained_objects(self._auxiliary.schedulers.saved)
            or (
                key in _find_contained_objects(self._objects)
                and self._has_saved_counters(scheduler)
            )
        ):
            self._saved[key] = scheduler
        return key in self._saved

    def check_schedulers(self) -> None:
        stepped, self._stepped = self._stepped, {}
        for scheduler in stepped.values():
            if not self._is_saved(scheduler):
                raise create_unsaved_change_error(
                    f"scheduler {type(scheduler).__name__} stepped, but is not saved; pass the "
                    "scheduler to Replica and do not call scheduler.step(), or put it in state=. "
                    "With Accelerate, pass it to prepare()"
                )
