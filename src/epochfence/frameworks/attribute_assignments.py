"""Observes the assignments to attributes of named objects. A path is `name.attribute`."""

import inspect
import threading
from collections import deque
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from types import MethodType, ModuleType
from typing import Any

import torch
from torch import nn

from epochfence.torch.checks.variables import is_library_module
from epochfence.torch.data.loader_options import is_stream

MAX_OBJECT_COUNT = MAX_ENTRY_COUNT = 64
_IGNORED_KEYS = frozenset({"training", "_current_fx_name", "_metric_attributes"})
_COMPUTATION_NAMES = frozenset({"forward", "_call_impl", "fetch", "__getitem__"})
"""What a model's call or a sample's load assigns, as in an evaluation, is a cache or statistic."""
_MISSING = object()


def find_loader_objects(loader: object) -> dict[str, object]:
    """Return by name the dataset, the collator, and the nearest objects that they hold."""
    pending = deque((name, getattr(loader, name, None)) for name in ("dataset", "collate_fn"))
    objects: dict[int, tuple[str, object]] = {}
    while pending and len(objects) < MAX_OBJECT_COUNT:
        name, value = pending.popleft()
        value = value.__self__ if isinstance(value, MethodType) else value
        if id(value) in objects or isinstance(value, type | ModuleType | torch.Tensor):
            continue
        if not isinstance(attributes := getattr(value, "__dict__", None), dict):
            continue
        if is_stream(value) and hasattr(type(value), "load_state_dict"):
            continue  # The job restores it, and its position differs between the groups.
        objects[id(value)] = name, value
        for key, child in list(attributes.items()):
            if not str(key).startswith("_"):
                items = child[:MAX_ENTRY_COUNT] if type(child) in (list, tuple) else ()
                pending.append((f"{name}.{key}", child))
                pending.extend((f"{name}.{key}.{i}", item) for i, item in enumerate(items))
    return dict(objects.values())


def _find_namespace(owner: object, key: str) -> dict[str, Any]:
    if isinstance(owner, nn.Module) and key in owner._non_persistent_buffers_set:
        return owner._buffers
    return getattr(owner, "__dict__", {})


def get_attribute(owner: object, key: str) -> object:
    """It calls no property, and returns a placeholder for a parameter or a persistent buffer."""
    return _find_namespace(owner, key).get(key, _MISSING)


def _is_inside_computation() -> bool:
    frame = inspect.currentframe()
    while frame and frame.f_code.co_name not in _COMPUTATION_NAMES:
        frame = frame.f_back
    return frame is not None


@contextmanager
def observe_assignments(owners: Mapping[str, object]) -> Iterator[dict[str, object]]:
    """Yields the previous values by path. A comparison would miss an equal value's assignment."""
    names = {id(owner): name for name, owner in reversed([*owners.items()])}
    previous_values: dict[str, object] = {}
    thread_id = threading.get_ident()

    def replace_method(cls: Any) -> None:
        assign = cls.__setattr__
        own_method = vars(cls).get("__setattr__")
        has_private_keys = cls is nn.Module or not is_library_module(cls.__module__)

        def record_assignment(owner: object, key: str, value: object) -> None:
            if torch.compiler.is_compiling() or id(owner) not in names or key in _IGNORED_KEYS:
                assign(owner, key, value)
                return
            previous = get_attribute(owner, key)
            assign(owner, key, value)
            is_visible = get_attribute(owner, key) is not _MISSING and "." not in key
            is_visible &= has_private_keys or not key.startswith("_")
            if is_visible and threading.get_ident() == thread_id and not _is_inside_computation():
                previous_values.setdefault(f"{names[id(owner)]}.{key}", previous)

        with suppress(TypeError):  # A built-in class is immutable.
            type.__setattr__(cls, "__setattr__", record_assignment)
            if own_method is None:
                restorations.callback(type.__delattr__, cls, "__setattr__")
            else:
                restorations.callback(type.__setattr__, cls, "__setattr__", own_method)

    with ExitStack() as restorations:
        for cls in {nn.Module if isinstance(v, nn.Module) else type(v) for v in owners.values()}:
            replace_method(cls)
        yield previous_values


def _assign_entry(namespace: dict[str, Any], key: str, value: object) -> None:
    if value is _MISSING:
        namespace.pop(key, None)
    else:
        namespace[key] = value


@contextmanager
def use_attribute_values(
    owners: Mapping[str, object], values: Mapping[str, object]
) -> Iterator[None]:
    """`values` is a result of `observe_assignments`."""
    with ExitStack() as restorations:
        for path, value in values.items():
            name, _, key = path.rpartition(".")
            namespace = _find_namespace(owners[name], key)
            restorations.callback(_assign_entry, namespace, key, namespace.get(key, _MISSING))
            _assign_entry(namespace, key, value)
        yield
