"""What a Replica leaves for its launcher and for the program's next Replica."""

from msgspec.structs import replace

from epochfence.protocol.member_settings import MemberSettings
from epochfence.system.program_file import ProgramState, read_program_state, write_program_state

_local_states: dict[object, ProgramState] = {}
"""Replaces the launcher's file in a process that has none."""


class ProgramRecorder:
    def __init__(self, settings: MemberSettings) -> None:
        self._path = settings.program_file_path
        self._key = (settings.quorum, settings.data_directory)

    def read_state(self) -> ProgramState:
        stored = read_program_state(self._path) if self._path else None
        return stored or _local_states.get(self._key, ProgramState())

    def update_state(self, **changes: object) -> None:
        state = _local_states[self._key] = replace(self.read_state(), **changes)
        if self._path:
            write_program_state(self._path, state)

    def record_close_position(self, final_step: int) -> None:
        if (state := self.read_state()).finished_step == final_step:
            self.update_state(close_position=(state.closed_replica_count, final_step))

    def has_closed_before_restart(self, final_step: int) -> bool:
        """Return whether the previous process closed the open Replica after `final_step`."""
        state = self.read_state()
        if (state.finished_step or 0) > final_step:  # The job has passed that close.
            return False
        return state.previous_close_position == (state.closed_replica_count, final_step)

    def count_closed_replica(self) -> None:
        self.update_state(closed_replica_count=self.read_state().closed_replica_count + 1)
