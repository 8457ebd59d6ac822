"""Lets all batches of a step see the collator as its first batch did.

A step's hooks run after its first batch is loaded, but before the further batches of a list and
before the batch of a repeated attempt. A hook's assignment would thus reach only some of them.
The dataset is never reverted: its attributes may describe a file offset or a cached shard.
"""

from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from functools import partial
from io import IOBase
from itertools import islice
from types import MethodType, ModuleType
from typing import Any

import numpy as np
from torch import Tensor

MAX_OBJECT_COUNT = 64
MAX_ENTRY_COUNT = 64
"""Of one container. A vocabulary must not add to a step's time."""
_DATA_TYPES = (int, float, str, type(None), np.generic, np.ndarray, Tensor)
_LEAF_TYPES = (*_DATA_TYPES, ModuleType)
_BUFFER_TYPES = (np.ndarray, Tensor, bytearray, IOBase)
_MISSING = object()
_Namespace = dict[Any, Any]


def _is_public(name: object) -> bool:
    return not str(name).startswith("_")


def _is_plain_data(value: object) -> bool:
    entries = value[:MAX_ENTRY_COUNT] if isinstance(value, tuple | list) else [value]
    return value is _MISSING or all(isinstance(each, _DATA_TYPES) for each in entries)


def _copy_namespaces(root: object, dataset: object) -> list[tuple[_Namespace, _Namespace]]:
    """Return the namespaces that `root` reaches by public names, each with a shallow copy."""
    objects, copies = [root], {}
    for value in islice(objects, MAX_OBJECT_COUNT):  # The list grows in breadth-first order.
        is_large = isinstance(value, list | tuple | dict) and len(value) > MAX_ENTRY_COUNT
        if is_large or value is dataset:
            continue
        children: Sequence[object] = ()
        namespace = value if isinstance(value, dict) else getattr(value, "__dict__", None)
        if isinstance(value, MethodType):
            children = [value.__self__]
        elif isinstance(value, partial):
            children = [value.func, *value.args, value.keywords]
        elif isinstance(value, list | tuple):
            children = value
        elif isinstance(namespace, dict) and id(namespace) not in copies:
            copies[id(namespace)] = namespace, (entries := dict(namespace))
            children = [each for name, each in entries.items() if _is_public(name)]
        objects.extend(each for each in children if not isinstance(each, _LEAF_TYPES))
    return list(copies.values())


def _assign_entry(namespace: _Namespace, name: object, value: object) -> None:
    if value is _MISSING:
        namespace.pop(name, None)
    else:
        namespace[name] = value


def _find_assignments(namespace: _Namespace, previous: _Namespace) -> _Namespace:
    """Return the previous and the current value of each name that has another value."""
    return {
        name: (initial, value)
        for name, value in dict(namespace).items()
        if value is not (initial := previous.get(name, _MISSING))
    }


class LoaderAttributes:
    """Reverts an object only if all its assignments are of public attributes with plain data.

    Another value may be a resource, such as an open file, whose earlier state no longer exists.
    The object's other attributes may have to agree with it. For the same reason, an object is
    skipped if it keeps an array or a file, or if a load has ever assigned one of its attributes.
    """

    def __init__(self, collate_fn: object, dataset: object) -> None:
        self._copy_namespaces = partial(_copy_namespaces, collate_fn, dataset)
        self._stateful_ids: set[int] = set()
        """Of the namespaces to which a load has assigned."""
        self._copies: list[tuple[_Namespace, _Namespace]] = []
        """They follow the latest load, so they include the loader's own assignments."""
        self._initial_values: dict[tuple[int, object], tuple[_Namespace, object]] = {}
        """By the namespace's id and the name, what the step's other code has replaced."""

    def _record_assignments(self) -> None:
        for namespace, previous in self._copies:
            changes = _find_assignments(namespace, previous)
            if not changes or id(namespace) in self._stateful_ids:
                continue
            if any(isinstance(v, _BUFFER_TYPES) for n, v in previous.items() if n not in changes):
                continue
            if all(_is_public(n) and all(map(_is_plain_data, pair)) for n, pair in changes.items()):
                for name, (initial, _) in changes.items():
                    self._initial_values.setdefault((id(namespace), name), (namespace, initial))

    @contextmanager
    def use_initial_values(self, *, is_first_batch: bool) -> Iterator[None]:
        """Wraps each load of a batch."""
        if is_first_batch:
            self._initial_values.clear()
        else:
            self._record_assignments()
        with ExitStack() as restorations:
            for (_, name), (namespace, initial) in self._initial_values.items():
                restorations.callback(_assign_entry, namespace, name, namespace.get(name, _MISSING))
                _assign_entry(namespace, name, initial)
            copies = self._copy_namespaces()
            yield
            self._stateful_ids.update(id(pair[0]) for pair in copies if _find_assignments(*pair))
        self._copies = self._copy_namespaces()
