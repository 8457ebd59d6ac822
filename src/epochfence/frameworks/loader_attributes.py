"""Lets all batches of a step see the collator and the dataset as its first batch did.

A step's hooks run after its first batch is loaded, but before the further batches of a list and
before the batch of a repeated attempt. A hook's assignment would thus reach only some of them.
"""

from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from functools import partial
from itertools import islice
from types import MethodType, ModuleType
from typing import Any

MAX_OBJECT_COUNT = 64
MAX_ENTRY_COUNT = 64
"""Of one object or container. The samples of a dataset must not add to a step's time."""
_SCALAR_TYPES = (int, float, str, type(None))
_MISSING = object()
_Namespace = dict[Any, Any]


def _is_scalar(value: object) -> bool:
    entries = value if isinstance(value, tuple) else (value,)
    return all(isinstance(each, _SCALAR_TYPES) for each in entries[:MAX_ENTRY_COUNT])


def _copy_public_entries(namespace: _Namespace) -> _Namespace:
    entries = list(namespace.items())  # Another thread may add one.
    return {name: value for name, value in entries if not str(name).startswith("_")}


def _copy_namespaces(roots: Sequence[object]) -> list[tuple[_Namespace, _Namespace]]:
    """Return the namespaces that `roots` reach by public names, each with a copy of those names."""
    objects, copies = list(roots), {}
    for value in islice(objects, MAX_OBJECT_COUNT):  # The list grows in breadth-first order.
        children: Sequence[object] = ()
        namespace = value if isinstance(value, dict) else getattr(value, "__dict__", None)
        if isinstance(value, MethodType):
            children = [value.__self__]
        elif isinstance(value, partial):
            children = [value.func, *value.args, value.keywords]
        elif isinstance(value, list | tuple):
            children = value if len(value) <= MAX_ENTRY_COUNT else ()
        elif isinstance(namespace, dict) and not isinstance(value, ModuleType):
            if len(namespace) <= MAX_ENTRY_COUNT and id(namespace) not in copies:
                copies[id(namespace)] = namespace, _copy_public_entries(namespace)
                children = list(copies[id(namespace)][1].values())
        objects.extend(each for each in children if not isinstance(each, _SCALAR_TYPES))
    return list(copies.values())


def _assign_entry(namespace: _Namespace, name: object, value: object) -> None:
    if value is _MISSING:
        namespace.pop(name, None)
    else:
        namespace[name] = value


class LoaderAttributes:
    """Covers public attributes with a number, a string, None, or a tuple of those.

    Other values may be resources, such as an open file, whose earlier state no longer exists.
    """

    def __init__(self, roots: Sequence[object]) -> None:
        self._roots = roots
        self._copies: list[tuple[_Namespace, _Namespace]] = []
        """They follow the latest load, so they include the loader's own assignments."""
        self._initial_values: dict[tuple[int, object], tuple[_Namespace, object]] = {}
        """By the namespace's id and the name, what the step's other code has replaced."""

    def _record_assignments(self) -> None:
        for namespace, previous in self._copies:
            for name, value in _copy_public_entries(namespace).items():
                initial = previous.get(name, _MISSING)
                is_changed = value is not initial and _is_scalar(value)
                if is_changed and (initial is _MISSING or _is_scalar(initial)):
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
            yield
        self._copies = _copy_namespaces(self._roots)
