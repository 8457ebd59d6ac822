"""Detects that a block assigned to auxiliary state the value that it already had, or cleared it."""

import copy
import marshal
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any

from torch import Tensor

_Leaves = dict[tuple[str, tuple[object, ...]], tuple[object, int]]
_CACHED_INTEGER_LIMIT = 1 << 15
_DICT_TYPES = (dict, Counter, OrderedDict, defaultdict)
_SPARE_KEY_COUNT = 64


class _DistinctInteger(int):
    """For an interpreter whose `marshal` returns its cached integers."""


def copy_integers(value: Any) -> Any:
    """Return `value` with integers that differ in identity from any that a program assigns."""
    if type(value) is int and abs(value) < _CACHED_INTEGER_LIMIT:
        # In marshal's format for long integers: a signed count of 15-bit digits, and those.
        digit_count = ((value > 0) - (value < 0)).to_bytes(4, "little", signed=True)
        duplicate = marshal.loads(b"l" + digit_count + abs(value).to_bytes(2, "little"))
        return _DistinctInteger(value) if duplicate is value else duplicate
    if type(value) in (list, tuple):
        return type(value)(map(copy_integers, value))
    if isinstance(value, dict):
        value = copy.copy(value)
        for key, item in value.items():
            value[key] = copy_integers(item)
    return value


def _reserve_capacity(value: Any) -> None:
    """Give dicts and empty lists unused memory, whose release by `clear()` lowers `__sizeof__`."""
    if type(value) is list and not value:
        with suppress(ZeroDivisionError):  # A failed `extend` keeps its preallocation.
            value.extend(1 // divisor for divisor in [0])
    elif type(value) in _DICT_TYPES:
        items = list(value.items())
        value.clear()  # Otherwise each block would double the capacity that the last one reserved.
        for name, item in items:
            value[name] = item
        # These end directly after a resize, so that the block's insertions cause no other.
        keys: list[object] = []
        size = 0
        while len(keys) < _SPARE_KEY_COUNT or dict.__sizeof__(value) == size:
            size = dict.__sizeof__(value)
            keys.append(object())
            value[keys[-1]] = None
        for key in keys:
            del value[key]
    if isinstance(value, dict | list | tuple):
        for item in value.values() if isinstance(value, dict) else value:
            _reserve_capacity(item)


def _read_version(value: object) -> int:
    """Return a number that grows when a tensor is written or a container releases memory."""
    if isinstance(value, dict | list):
        return -(dict.__sizeof__(value) if isinstance(value, dict) else value.__sizeof__())
    return value._version if isinstance(value, Tensor) and not value.is_inference() else 0


def _iter_dicts(name: str, value: Any) -> Iterator[tuple[Any, Any]]:
    """Like `_iter_leaves`, for the dicts that are merged by key."""
    if isinstance(value, dict):
        yield (name, ()), (value, _read_version(value))
        for key, item in value.items():
            yield from _iter_dicts(f"{name}[{key!r}]", item)


def _iter_leaves(
    name: str, value: Any, indexes: tuple[object, ...] = ()
) -> Iterator[tuple[Any, Any]]:
    """Yield each leaf with its version, by the name of its dict entry and its indexes in that."""
    if isinstance(value, dict) and value:
        for key, item in value.items():
            yield from _iter_leaves(f"{name}[{key!r}]", item, indexes)
    elif isinstance(value, list | tuple) and value:
        for index, item in enumerate(value):
            yield from _iter_leaves(name, item, (*indexes, index))
    else:
        yield (name, indexes), (value, _read_version(value))


def _select_identical(leaves: _Leaves, current: Iterator[tuple[Any, Any]]) -> _Leaves:
    return {
        key: leaves[key]
        for key, (value, version) in current
        if key in leaves and leaves[key][0] is value and version <= leaves[key][1]
    }


class AssignmentObserver:
    def __init__(self, name: str, read_state: Callable[[], object]) -> None:
        self._name, self._read_state = name, read_state
        _reserve_capacity(first := read_state())
        second = read_state()  # A `state_dict` may create some of its values in each call.
        self._leaves, self._dicts = (
            _select_identical(dict(iterate(name, first)), iterate(name, second))
            for iterate in (_iter_leaves, _iter_dicts)
        )

    def list_unobserved_names(self) -> list[str]:
        """Return the entries with an empty list that `state_dict` copies, which hides `clear()`."""
        leaves = _iter_leaves(self._name, self._read_state())
        return [
            key[0]
            for key, (value, _) in leaves
            if isinstance(value, list) and key not in self._leaves
        ]

    def _select_unassigned(self) -> _Leaves:
        return _select_identical(self._leaves, _iter_leaves(self._name, self._read_state()))

    def list_assigned_names(self) -> list[str]:
        return [name for name, _ in self._leaves.keys() - self._select_unassigned()]

    def list_reset_names(self) -> list[str]:
        """Return the dicts that were cleared or replaced, except by a copy with their values."""
        # `update` of an empty dict also replaces its memory.
        dicts = {
            key: (value, 0 if value and key in self._leaves else version)
            for key, (value, version) in self._dicts.items()
        }
        kept = _select_identical(dicts, _iter_dicts(self._name, self._read_state()))
        # A constant keeps its identity when it is assigned again.
        unassigned = [
            name
            for (name, _), (value, _) in self._select_unassigned().items()
            if not isinstance(value, bool | str | None)
        ]
        return [
            name
            for name, _ in self._dicts.keys() - kept
            if not any(each.startswith(name) for each in unassigned)
        ]
