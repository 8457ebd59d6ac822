"""Copies of a source's items, since a source may refill one object for each item."""

import copy
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import Any, NamedTuple

import numpy as np
from torch import Tensor
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_map_only

from epochfence.errors import ConfigurationError
from epochfence.torch.model.extra_state import compute_value_digest

_SCALAR_TYPES = frozenset({type(None), bool, int, float, str, bytes})


class _CloneMode(TorchFunctionMode):
    def __torch_function__(
        self, function: Callable[..., Any], types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        if function is Tensor.__deepcopy__:
            return args[0].clone()
        return function(*args, **kwargs or {})


def copy_item(item: Any, memo: dict[int, Any] | None = None) -> Any:
    """Return a deep copy, but of only the viewed part of each tensor's storage."""
    if type(item) in _SCALAR_TYPES:
        return item
    with _CloneMode():
        return copy.deepcopy(item, memo)


def copy_index(index: Any) -> Any:
    """Copy only the containers and arrays of a sampler's item. A key may compare by identity."""
    if type(index) in _SCALAR_TYPES:
        return index
    return tree_map_only((Tensor, np.ndarray), copy_item, index)


def _list_fields(item: Any) -> Iterable[Any]:
    if isinstance(item, dict):
        return item.values()
    if isinstance(item, list | tuple):
        return item
    slots = [getattr(item, name, None) for name in getattr(item, "__slots__", ())]
    return [*slots, *getattr(item, "__dict__", {}).values()]


class _Field(NamedTuple):
    original: object
    """Keeps the id from being reused."""
    digest: str | None
    duplicate: object


class StreamItemCopier:
    """Copies share an unchanged field that consecutive items share, such as a corpus."""

    def __init__(self) -> None:
        self._previous_fields: dict[int, _Field] = {}

    def copy_next_item(self, item: Any) -> Any:
        fields = {id(each): each for each in _list_fields(item) if type(each) not in _SCALAR_TYPES}
        digests: dict[int, str] = {}
        memo: dict[int, Any] = {}
        for key in fields.keys() & self._previous_fields.keys():
            with suppress(ConfigurationError):  # A field without a digest is copied.
                digests[key] = compute_value_digest("field", fields[key])
                if digests[key] == self._previous_fields[key].digest:
                    memo[key] = self._previous_fields[key].duplicate
        duplicate = copy_item(item, memo)
        self._previous_fields = {
            key: _Field(value, digests.get(key), memo.get(key, value))
            for key, value in fields.items()
        }
        return duplicate
