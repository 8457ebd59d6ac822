"""Finds the training loader's copies of a DataModule's state that a load has not updated.

A loader's value is a *copy* of an entry of the state if both were equal at the start, and training
has changed both to the same value. Each step saves these pairs, since only it can observe them.
"""

from collections import deque
from collections.abc import Collection, Iterator
from functools import partial
from types import MethodType, ModuleType
from typing import Any

import numpy as np
from lightning.pytorch import LightningDataModule, Trainer
from torch import Tensor, nn

MAX_OBJECT_COUNT = 512
MAX_ENTRY_COUNT = 64
"""Of one container or array. The samples of a dataset must not add to a step's time."""
MAX_COPY_COUNT = 8
"""A step may change only 4 KiB of the saved values."""
_RECORD_KEY = "loader_copies"
_SCALAR_TYPES = frozenset({bool, int, float, str})
"""A list of them is one value."""
_OPAQUE_TYPES = (type, ModuleType, nn.Module, Tensor, Trainer, LightningDataModule)


def _list_children(value: Any) -> Collection[tuple[object, object]]:
    if isinstance(value, _OPAQUE_TYPES):
        return ()
    if isinstance(value, MethodType):
        return [("__self__", value.__self__)]
    if isinstance(value, partial):
        return [("args", value.args), ("keywords", value.keywords)]
    if type(value) in (list, tuple):
        items = enumerate(value) if len(value) <= MAX_ENTRY_COUNT else ()
        return [(index, item) for index, item in items if type(item) not in _SCALAR_TYPES]
    entries = value if isinstance(value, dict) else getattr(value, "__dict__", {})
    return [*entries.items()] if len(entries) <= MAX_ENTRY_COUNT else ()


def iter_objects(roots: dict[Any, Any]) -> Iterator[tuple[str, Any]]:
    """Yield the objects that `roots` reaches, the nearest ones first, each with its path."""
    pending, visited_ids = deque((str(name), each) for name, each in roots.items()), set()
    remaining_count = MAX_OBJECT_COUNT
    while pending and remaining_count:
        yield (item := pending.popleft())
        (path, value), remaining_count = item, remaining_count - 1
        if len(pending) < remaining_count and id(value) not in visited_ids:
            visited_ids.add(id(value))
            pending.extend((f"{path}.{name}", child) for name, child in _list_children(value))


def _describe_value(value: Any) -> object:
    """Return None unless `value` is plain data. The result equals itself, even for a NaN."""
    if isinstance(value, int | float | str | np.number):
        return value if value == value else "nan"
    if type(value) is np.ndarray and value.size <= MAX_ENTRY_COUNT and value.dtype.kind in "biuf":
        return repr(value.tolist())
    if type(value) is Tensor and value.is_cpu and value.numel() <= MAX_ENTRY_COUNT:
        return None if value.is_sparse or value.is_nested else repr(value.tolist())
    if type(value) in (list, tuple) and len(value) <= MAX_ENTRY_COUNT:
        return repr([*value]) if _SCALAR_TYPES.issuperset(map(type, value)) else None
    return "None" if value is None else None


def _read_values(roots: dict[Any, Any]) -> dict[str, object]:
    values = ((path, _describe_value(value)) for path, value in iter_objects(roots))
    return {path: value for path, value in values if value is not None}


class LoaderCopies:
    def __init__(
        self, roots: dict[str, Any], state: dict[str, Any], values: dict[str, Any]
    ) -> None:
        """`roots` are the loader's objects by name, and `values` is saved with each step."""
        self._roots, self._values = roots, values
        self._initial_values, self._initial_entries = _read_values(roots), _read_values(state)
        self._known_copies: dict[str, str] = {}
        """By a value's path, that of its entry, for all copies that this process has observed."""
        self._last_values = self._initial_values
        self._independent_paths: set[str] = set()
        """These values have changed to a value that no entry had, and so are no copies."""
        self._outdated: dict[str, tuple[str, object, object]] = {}
        """The copies that differed from their entries after the load, with both values then."""

    def record_copies(self, state: dict[str, Any]) -> None:
        """Call before each submission."""
        initial, copies = self._initial_entries, dict[str, str]()
        entries, values = _read_values(state), _read_values(self._roots)
        changes = {
            (initial[path], entry): path
            for path, entry in entries.items()
            if initial.get(path, entry) != entry
        }
        for path, value in values.items():
            if value != self._last_values.get(path) and value not in entries.values():
                self._independent_paths.add(path)
            entry_path = changes.get((self._initial_values.get(path), value))
            if entry_path and path not in self._independent_paths and len(copies) < MAX_COPY_COUNT:
                copies[path] = entry_path
        self._last_values = values
        self._known_copies |= copies
        self._values.pop(_RECORD_KEY, None)
        if copies:
            self._values[_RECORD_KEY] = copies

    def compare_copies(self, state: dict[str, Any]) -> None:
        """Call after a discontinuity, before any hook. An unchanged entry is in no saved pair."""
        entries, values = _read_values(state), _read_values(self._roots)
        copies = {
            path: entry_path
            for path, entry_path in self._known_copies.items()
            if entries.get(entry_path) == self._initial_entries[entry_path]
        }
        self._outdated = {
            path: (entry_path, entries[entry_path], values[path])
            for path, entry_path in (copies | self._values.get(_RECORD_KEY, {})).items()
            if path in values and entries.get(entry_path, values[path]) != values[path]
        }

    @property
    def has_outdated_copies(self) -> bool:
        return bool(self._outdated)

    def find_outdated_copy(self, state: dict[str, Any]) -> str:
        """Describe a copy if the hooks and the loader have changed neither it nor its entry."""
        entries, values = _read_values(state), _read_values(self._roots)
        outdated, self._outdated = self._outdated, {}
        for path, (entry_path, entry, value) in outdated.items():
            if values.get(path) == value and entries.get(entry_path) == entry:
                return f"{path} at {value}, although {entry_path!r} is {entry}"
        return ""
