"""Compares the entries of a mapping by identity, without a Python loop."""

from collections.abc import Mapping
from operator import is_

from epochfence.state import _small_tensors


class Bindings:
    """The keys and values that `mapping` has at construction."""

    def __init__(self, mapping: Mapping[str, object]) -> None:
        self._mapping, self._keys, self._values = mapping, list(mapping), list(mapping.values())

    def is_unchanged(self) -> bool:
        """Return whether the mapping has the same entries in the same order."""
        mapping = self._mapping
        if type(mapping) is dict and _small_tensors.match_entries(
            mapping, self._keys, self._values
        ):
            return True
        return list(mapping) == self._keys and all(map(is_, mapping.values(), self._values))
