"""The memory file in which a rank's program records its Replicas.

Its launcher and its next Replica read it. The service's status would not do, since a program can
finish a loop and fail between two statuses.
"""

import os
import zlib
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from epochfence.system.memory_file import create_memory_file, get_descriptor_path, open_memory_file

_FILE_NAME = "epochfence-program"


class ClosePosition(NamedTuple):
    replica_index: int
    final_step: int
    stage: str | None


class ProgramState(msgspec.Struct, frozen=True):
    is_open: bool = False
    finished_step: int | None = None
    """The saved step on which the last `iter_steps` call ended. None while that call runs."""
    is_stopped: bool = False
    """That call ended below its `final_step`, or its Replica has requested a stop."""
    has_missed_run_end: bool = False
    """Its last Replica was released without the run's last step."""
    has_left: bool = False
    """The last Replica was closed, and thereby left run `left_run_number`."""
    has_repeated_run: bool = False
    """The last Replica was closed with the final step of a run before the current one."""
    left_run_number: int | None = None
    """The last run that any Replica has left, even before a restart."""
    awaited_run_number: int = 0
    """The first run to which the last Replica can belong, except after a loop or its close."""
    trained_run_number: int = 0
    """This is the last run in which a loop that computed a step has ended."""
    trained_step: int | None = None
    """That loop has ended on this saved step."""
    is_drained: bool = False
    """The last Replica was drained after its loop, so it raised no MemberReleased."""
    is_signalled: bool = False
    """The process has received SIGTERM inside a Replica."""
    has_lost_rank: bool = False
    """Of rank 0: its group was complete, and now lacks a rank."""
    extended_until: float = 0.0
    """The end of the current `extend_deadline` block's timeout, in `time.monotonic`."""
    is_released: bool = False
    """The last Replica has raised MemberReleased."""
    is_drain_confirmed: bool = False
    """This is `Release.is_drain_confirmed` of that release."""
    needs_restart: bool = False
    """The last Replica has left in order, since a rollback has returned to an earlier loop."""
    standbys: tuple[str, ...] = ()
    released_process_ids: tuple[int, ...] = ()
    """Of rank 0: those of its last Replica's other ranks, if the group was released."""
    stages: tuple[str, ...] = ()
    """The program has opened Replicas with these stages since its start, in this order."""
    closed_replica_count: int = 0
    """Since the program's start."""
    left_stages: tuple[str, ...] = ()
    """The program had opened another stage after each of these before its restart."""
    close_position: ClosePosition | None = None
    """This is set once a close without an error has begun after a completed `iter_steps` call."""
    previous_close_position: ClosePosition | None = None
    """The `close_position` before the restart, beyond which that Replica must not train."""
    refused_after_step: int | None = None
    """The step of `previous_close_position`, once `iter_steps` has refused a higher one."""

    @property
    def next_run_number(self) -> int:
        return 0 if self.left_run_number is None else self.left_run_number + 1


class ProgramFile:
    def __init__(self) -> None:
        self._descriptor = create_memory_file(_FILE_NAME)
        self.path = get_descriptor_path(self._descriptor)
        self._state = ProgramState()

    def read_state(self) -> ProgramState:
        data = os.pread(self._descriptor, os.fstat(self._descriptor).st_size, 0)
        self._state = _decode_state(data) or self._state
        return self._state

    def reset_state(self, close_position: ClosePosition | None) -> None:
        """Prepare a restart of the program."""
        previous = self.read_state()
        state = ProgramState(
            left_run_number=previous.left_run_number,
            left_stages=tuple(dict.fromkeys((*previous.left_stages, *previous.stages[:-1]))),
            previous_close_position=close_position,
        )
        write_program_state(self.path, state)

    def close(self) -> None:
        os.close(self._descriptor)


def _decode_state(data: bytes) -> ProgramState | None:
    """The checksum detects a concurrent write. A paused member would never release a lock."""
    checksum, _, content = data.partition(b"\n")[0].partition(b" ")
    is_valid = checksum == b"%d" % zlib.crc32(content)
    return msgspec.json.decode(content, type=ProgramState) if is_valid else None


def read_program_state(path: Path) -> ProgramState | None:
    """Return None if `path` is not a ProgramFile."""
    with suppress(OSError), open_memory_file(path, _FILE_NAME) as file:
        return _decode_state(file.read())
    return None


def write_program_state(path: Path, state: ProgramState) -> None:
    content = msgspec.json.encode(state)
    with suppress(OSError), open_memory_file(path, _FILE_NAME) as file:
        file.write(b"%d %b\n" % (zlib.crc32(content), content))
