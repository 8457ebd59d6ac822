"""Refuses a change of the state between two Replicas, which the job's state would replace."""

import weakref
from collections.abc import Callable, Mapping

import numpy as np
from xxhash import xxh3_64_hexdigest

from epochfence.errors import create_unsaved_change_error
from epochfence.protocol.member_settings import MemberSettings
from epochfence.state.memory import Array

Description = dict[str, str]
"""A text or a digest for each entry of the state, by the entry's name in an error."""
MAX_LISTED_NAMES = 5
_closed_replicas: dict[object, tuple[str, Description, Description]] = {}
"""By member, the stage of this process's last Replica, and its state when it opened and closed."""
_library_arrays = weakref.WeakValueDictionary[int, Array]()


def exempt_array(array: Array) -> None:
    """The library owns `array`, and expects the job's state to replace it."""
    _library_arrays[id(array)] = array


def describe_arrays(arrays: Mapping[str, Array]) -> Description:
    return {
        repr(name): xxh3_64_hexdigest(np.ravel(array).view(np.uint8).data)
        for name, array in arrays.items()
        if id(array) not in _library_arrays
    }


class StateHandover:
    """Only a Replica with a stage can follow or precede another, so no other one pays for this."""

    def __init__(
        self, settings: MemberSettings, stage: str | None, describe_state: Callable[[], Description]
    ) -> None:
        self._key, self._stage = (settings.quorum, settings.data_directory), stage
        self.describe_state = describe_state
        self.opening: Description = {}
        """The state that the program has given this Replica."""

    def record_opening(self) -> None:
        self.opening = self.describe_state() if self._stage else {}

    def check_opening(self) -> None:
        """Call this before the first loop, at which the job enters the stage."""
        if self._key not in _closed_replicas:
            return
        stage, initial, closed = _closed_replicas[self._key]
        names = [name for name in self.opening if name in closed]
        changed = [name for name in names if self.opening[name] != closed[name]]
        # To resume a stage, a program may create all of its state again, as after a restart.
        is_recreated = stage == self._stage and all(
            name in changed for name in names if initial.get(name, closed[name]) != closed[name]
        )
        if changed and not is_recreated:
            listed = ", ".join(changed[:MAX_LISTED_NAMES])
            listed += ", ..." * (len(changed) > MAX_LISTED_NAMES)
            raise create_unsaved_change_error(
                f"{listed} changed between the Replica of stage={stage!r} and that of "
                f"stage={self._stage!r}, which continues from the job's saved state and would "
                "discard the change; pass the previous Replica's objects unchanged, and make the "
                "change in a step or in its update. To start with other weights or a new "
                "optimizer, train this stage as a new job from an export"
            )
        del _closed_replicas[self._key]

    def record_close(self, *, is_own_result: bool) -> None:
        """Without `is_own_result`, the state may be a later stage's, as after a restart."""
        _closed_replicas.pop(self._key, None)
        if self._stage and is_own_result:
            _closed_replicas[self._key] = self._stage, self.opening, self.describe_state()
