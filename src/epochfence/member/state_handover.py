"""Refuses a change of the state between two Replicas, which the job's state would replace."""

import weakref
from collections.abc import Callable, Collection, Mapping
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_64_hexdigest

from epochfence.errors import create_unsaved_change_error
from epochfence.protocol.member_settings import MemberSettings
from epochfence.state.memory import Array

Description = dict[str, str]
"""A text or a digest for each entry of the state, by the entry's name in an error."""
MAX_LISTED_NAMES = 5


class _ClosedReplica(NamedTuple):
    stage: str
    opening: Description
    saved: Description
    loop_end: Description


_closed_replicas: dict[object, _ClosedReplica] = {}
"""By member, this process's last Replica."""
_first_openings: dict[object, Description] = {}
"""By member, the state that the program has created for this process's first Replica."""
_library_arrays = weakref.WeakValueDictionary[int, Array]()


def exempt_array(array: Array) -> None:
    """The library owns `array`, and expects the job's state to replace it."""
    _library_arrays[id(array)] = array


def is_exempt_array(array: object) -> bool:
    return id(array) in _library_arrays


def describe_arrays(arrays: Mapping[str, Array]) -> Description:
    return {
        repr(name): xxh3_64_hexdigest(np.ravel(array).view(np.uint8).data)
        for name, array in arrays.items()
        if not is_exempt_array(array)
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
        self.loop_end: Description = {}
        """The program's objects after its last loop, with the changes of an unsubmitted step."""
        self.recreatable_names: Collection[str] = ()
        """The entries that every stage may create again."""
        self.deferred_names: Collection[str] = ()
        """The entries whose change is reported in `replaced_entries` instead of being refused."""
        self.replaced_entries: Description = {}
        """The previous stage's values of those that the program has changed."""

    @property
    def is_enabled(self) -> bool:
        return bool(self._stage)

    def record_opening(self) -> None:
        self.opening = self.describe_state() if self._stage else {}
        if self._stage:
            _first_openings.setdefault(self._key, dict(self.opening))

    def _list_changed_names(self, closed: _ClosedReplica) -> list[str]:
        opening, first = self.opening, _first_openings[self._key]
        saved = {name: value for name, value in closed.saved.items() if name in opening}
        changed = [n for n in saved if opening[n] not in (saved[n], closed.loop_end.get(n))]
        compared = saved.keys() - self.deferred_names
        recreated = {name for name in compared if opening[name] == first.get(name)}
        if recreated == compared:  # It continues like a new process, as in `sh -c "a && b"`.
            return []
        if closed.stage != self._stage:
            recreated &= {*self.recreatable_names}
            return [name for name in changed if name not in recreated]
        # A retry resumes its stage. It may create some objects again, or all with other values.
        trained = {
            name for name in compared if closed.opening.get(name, saved[name]) != saved[name]
        }
        if trained <= {*changed}:
            return []
        return [name for name in changed if name in compared - recreated]

    def check_opening(self) -> None:
        """Call this before the first loop, at which the job enters the stage."""
        if (closed := _closed_replicas.get(self._key)) is None:
            return
        changed = self._list_changed_names(closed)
        self.replaced_entries = {n: closed.saved[n] for n in changed if n in self.deferred_names}
        if changed := [name for name in changed if name not in self.replaced_entries]:
            listed = ", ".join(changed[:MAX_LISTED_NAMES])
            listed += ", ..." * (len(changed) > MAX_LISTED_NAMES)
            raise create_unsaved_change_error(
                f"{listed} changed between the Replica of stage={closed.stage!r} and that of "
                f"stage={self._stage!r}, which continues from the job's saved state and would "
                "discard the change; pass the previous Replica's objects unchanged, and make the "
                "change in a step or in its update. To start with other weights or a new "
                "optimizer, train this stage as a new job from an export. With PyTorch, create "
                "both Replicas with the same requires_grad flags, and freeze layers afterwards"
            )
        del _closed_replicas[self._key]

    def record_close(self, *, is_own_result: bool) -> None:
        """Without `is_own_result`, the state may be a later stage's, as after a restart."""
        _closed_replicas.pop(self._key, None)
        if self._stage and is_own_result:
            _closed_replicas[self._key] = _ClosedReplica(
                self._stage, self.opening, self.describe_state(), self.loop_end
            )
