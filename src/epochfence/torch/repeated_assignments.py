"""Detects that a block assigned to small state the value that it already had."""

import copy
import marshal
from collections.abc import Callable, Iterator
from typing import Any

from torch import Tensor

_Leaves = dict[tuple[str, tuple[object, ...]], tuple[object, int | None]]
_CACHED_INTEGER_LIMIT = 1 << 15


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
        has_version = isinstance(value, Tensor) and not value.is_inference()
        yield (name, indexes), (value, value._version if has_version else None)


class AssignmentObserver:
    def __init__(self, name: str, read_state: Callable[[], object]) -> None:
        self._name, self._read_state = name, read_state
        # A `state_dict` may create some of its values in each call.
        self._leaves = self._select_identical(dict(_iter_leaves(name, read_state())))

    def _select_identical(self, leaves: _Leaves) -> _Leaves:
        return {
            key: leaves[key]
            for key, (value, version) in _iter_leaves(self._name, self._read_state())
            if key in leaves and leaves[key][0] is value and leaves[key][1] == version
        }

    def list_assigned_names(self) -> list[str]:
        return [name for name, _ in self._leaves.keys() - self._select_identical(self._leaves)]
