"""What a Replica leaves for its launcher and for the program's next Replica."""

from msgspec.structs import replace

from epochfence.errors import ConfigurationError
from epochfence.protocol.member_settings import MemberSettings
from epochfence.system.program_file import (
    ClosePosition,
    ProgramState,
    read_program_state,
    write_program_state,
)

MAX_STAGE_LENGTH = 64
_local_states: dict[object, ProgramState] = {}
"""Replaces the launcher's file in a process that has none."""


def validate_stage(stage: object) -> None:
    is_name = isinstance(stage, str) and stage.isprintable() and 0 < len(stage) <= MAX_STAGE_LENGTH
    if not (is_name or stage is None):
        raise ConfigurationError(
            f"stage={stage!r} is not a string of 1 to {MAX_STAGE_LENGTH} printable characters"
        )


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

    def record_stage(self, stage: str | None) -> tuple[str, ...]:
        """Return the program's stages up to `stage`, that of the Replica that it is opening."""
        state = self.read_state()
        stages = state.stages
        if (stages and not stage) or (state.closed_replica_count and not stages):
            raise ConfigurationError(
                "this program opens several Replicas, so each of them needs stage=NAME, including "
                "the first; repeat a name to continue that stage, or use a new one to end it"
            )
        if stage in stages[:-1]:
            raise ConfigurationError(
                f"stage={stage!r} has ended, since this program has opened stage={stages[-1]!r} "
                "after it; give each stage its own name"
            )
        if stage and stage not in stages:
            self.update_state(stages=(stages := (*stages, stage)))
        return stages

    def record_close_position(self, final_step: int, stage: str | None) -> None:
        if (state := self.read_state()).finished_step == final_step:
            position = ClosePosition(state.closed_replica_count, final_step, stage)
            self.update_state(close_position=position)

    def find_previous_close(self, stage: str | None) -> int | None:
        """Return the step on which the previous process closed the open Replica, if it did."""
        state = self.read_state()
        if (close := state.previous_close_position) is None or stage in state.left_stages:
            return None
        is_same = (close.replica_index, close.stage) == (state.closed_replica_count, stage)
        has_job_passed = (state.finished_step or 0) > close.final_step
        return close.final_step if is_same and not has_job_passed else None

    def count_closed_replica(self) -> None:
        self.update_state(closed_replica_count=self.read_state().closed_replica_count + 1)
