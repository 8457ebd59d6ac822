"""Recognizes the tensors of a training batch, and its loss, as arguments of a collective."""

import weakref
from collections.abc import Iterator, Mapping

from torch import Tensor

from epochfence.torch.checks.variables import find_storage_address


def _iter_tensors(value: object) -> Iterator[Tensor]:
    if isinstance(value, Tensor):
        yield value
    elif isinstance(value, Mapping | list | tuple):
        for item in value.values() if isinstance(value, Mapping) else value:
            yield from _iter_tensors(item)


def _find_addresses(value: object) -> set[int | None]:
    return set(map(find_storage_address, _iter_tensors(value))) - {None}


class TrainingValues:
    """It finds their views too, but no result of a computation."""

    def __init__(self) -> None:
        self._tensors: list[weakref.ref[Tensor]] = []
        """They keep no memory alive, since a script has its own reference to what it gathers."""

    def begin_batch(self, batch: object) -> None:
        self._tensors = [*map(weakref.ref, _iter_tensors(batch))]

    def add_loss(self, loss: Tensor) -> None:
        self._tensors.append(weakref.ref(loss))

    def exclude_evaluation_batch(self, batch: object) -> None:
        """Both loaders may return views of one dataset, or one buffer of their collator."""
        addresses = _find_addresses(batch) if self._tensors else set()
        self._tensors = [t for t in self._tensors if addresses.isdisjoint(_find_addresses(t()))]

    def has_training_value(self, value: object) -> bool:
        addresses = _find_addresses([reference() for reference in self._tensors])
        return not addresses.isdisjoint(_find_addresses(value))
