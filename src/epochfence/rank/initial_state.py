"""A rank's own initial state, which it can return to until the job has saved step 0.

A copy of another group's initial state may be installed on only some ranks when its source fails.
If that happens to every group, no whole state would be left to become step 0.
"""

from collections.abc import Mapping

import numpy as np

from epochfence.errors import RefusedError
from epochfence.state.memory import Array, allocate_buffer
from epochfence.state.shard import Shard


def _copy_to_mapping(state: Mapping[str, Array]) -> dict[str, Array]:
    """Copies on the heap would stay resident after their release."""
    buffer = allocate_buffer(sum(array.nbytes for array in state.values()))
    copies: dict[str, Array] = {}
    offset = 0
    for name, array in state.items():
        copies[name] = np.ndarray(array.shape, array.dtype, buffer, offset)
        copies[name][...] = array
        offset += array.nbytes
    return copies


class InitialState:
    def __init__(self, state: Mapping[str, Array], shard: Shard) -> None:
        self._state, self._shard = state, shard
        self._checksum = ""
        self._copies: dict[str, Array] = {}

    @property
    def is_replaced(self) -> bool:
        return self._shard.position[1] != self._checksum

    def record_checksum(self) -> None:
        self._shard.save_initial_state()
        self._checksum = self._shard.position[1]

    def create_copy(self, target_checksum: str) -> None:
        """Prepare for a heal to an unsaved step 0 with `target_checksum`."""
        if not (self._copies or self.is_replaced or target_checksum == self._checksum):
            self._copies = _copy_to_mapping(self._state)

    def release_copy(self) -> None:
        self._copies = {}

    def restore_copy(self) -> None:
        """Raises RefusedError if only a new process can recreate the initial state."""
        if not self.is_replaced:
            return
        if not (copies := self._copies):
            raise RefusedError(
                "the job has abandoned its step 0 and needs an initial state, which this process "
                "has overwritten; restart it"
            )
        for name, copy in copies.items():
            self._state[name][...] = copy
        self._shard.save_initial_state()
