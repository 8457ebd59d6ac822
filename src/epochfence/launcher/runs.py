"""Identifies the run to which a launcher's members belong, and learns of its end."""

import random
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from epochfence.errors import StorageError
from epochfence.launcher.policy import EPOCH_STATES
from epochfence.protocol.member_settings import get_rank_directory
from epochfence.protocol.records import ProgressRecord
from epochfence.protocol.status import LauncherStatus
from epochfence.system.run_file import LauncherRun, RunFile

MAX_READ_RECORDS = 8
"""In an outage, all launchers of a job may read one file system."""


def _read_progress(leader_directory: Path, job_id: str) -> ProgressRecord | None:
    from epochfence.storage.record_file import RecordFile  # It imports numpy.

    with suppress(OSError, StorageError):  # That group reports a failed disk.
        if RecordFile(leader_directory / "job", str, is_read_only=True).load() == job_id:
            path = leader_directory / "progress"
            return RecordFile(path, ProgressRecord, is_read_only=True).load()
    return None


def has_last_checkpoint(leader_directory: Path, job_id: str) -> bool:
    """Return whether the group's last commit record names a checkpoint of its own step."""
    record = _read_progress(leader_directory, job_id)
    commit = record.commit if record else None
    return bool(
        commit and (commit.has_head_checkpoint or commit.checkpoint == commit.value.snapshot)
    )


def count_stored_run_ends(data_directory: Path, job_id: str) -> int:
    """Return the number of ended runs, by the records of some groups in a shared directory."""
    paths, count = list(data_directory.glob("group-*")), 0
    for path in random.Random().sample(paths, min(len(paths), MAX_READ_RECORDS)):
        if (record := _read_progress(path / "rank-0", job_id)) and record.commit:
            count = max(count, record.commit.run_number + record.commit.is_final)
    return count


def count_left_runs(data_directory: Path, job_id: str, defaults: Mapping[int, int | None]) -> int:
    """Return the number of runs that every group in `defaults` has left.

    `defaults` has the `left_run_number` to assume for a group whose rank 0 uses another disk.
    """
    counts = []
    for group, default in defaults.items():
        record = _read_progress(get_rank_directory(data_directory, group, 0), job_id)
        number = record.left_run_number if record else default
        counts.append(0 if number is None else number + 1)
    return min(counts, default=0)


class RunTracker:
    """A launcher joins the active run, or the next run if its groups have left the active one.

    It follows into a later run only if a program of its run, on any machine, has opened another
    Replica. Otherwise that run belongs to the job's next command.
    """

    def __init__(self) -> None:
        self.run_number: int | None = None
        self.is_end_recorded = False
        self.program_run_number = 0
        """The last run that one of this launcher's programs has left or waits for."""
        self._left_run_count = self._peer_run_number = 0
        self.file: RunFile | None = None
        self._first_number: int | None = None
        self._joined_number: int | None = None
        self._has_seen_recovery = False

    @property
    def _own_number(self) -> int:
        number = self._first_number if self.run_number is None else self.run_number
        return max(number or 0, self._left_run_count, self.program_run_number)

    @property
    def needed_number(self) -> int:
        """The last run that the programs of this launcher and of its peers are known to have."""
        return max(self._own_number, self._peer_run_number)

    @property
    def has_ended(self) -> bool:
        return self.is_end_recorded and (self.run_number or 0) >= self.needed_number

    def update_run_range(self) -> tuple[int, int] | None:
        """Return ProgramReport.runs. The first call must follow the initial `skip_runs`."""
        if self._first_number is None:
            return None
        if self._joined_number is None or self._own_number < self._joined_number:
            self._joined_number = self._own_number
        return self._joined_number, self._own_number

    def skip_runs(self, count: int) -> None:
        """Ignore the end of the first `count` runs, unless a group enters an epoch again."""
        self._left_run_count = max(self._left_run_count, count)

    def record_repetition(self, number: int) -> None:
        """A program has exited after it only repeated run `number`, which starts no further run."""
        self._left_run_count = min(self._left_run_count, number)
        if self.run_number is None and self._first_number == number + 1:
            self.run_number, self.is_end_recorded = number, True

    def _record_ended_runs(self, count: int) -> None:
        self.is_end_recorded |= self.run_number is not None and self.run_number < count

    def _write_file(self, *, is_abandoned: bool) -> None:
        if self.file is None or self.run_number is None:
            return
        if self.is_end_recorded and not self.has_ended:
            self.file.clear_run()
        else:
            self.file.write_run(LauncherRun(self.run_number, is_abandoned))

    def record_outage(self, stored_end_count: int) -> None:
        """Without a service, the members of a run that has ended release themselves."""
        self._record_ended_runs(stored_end_count)
        self._write_file(is_abandoned=self.has_ended)

    def record_peer_run(self, number: int) -> None:
        self._peer_run_number = number

    def record_status(self, status: LauncherStatus) -> None:
        if status.first_run_number is None:  # The service's log may lack runs.
            self._has_seen_recovery = True
            self._record_ended_runs(status.ended_run_count)
            return
        if self._first_number is None:
            self._first_number = (
                status.first_run_number if self._has_seen_recovery else status.ended_run_count
            )
        has_ended = status.run_number < status.ended_run_count
        if not has_ended:  # A forced recovery may have lost later runs.
            self._first_number = status.run_number
            if not EPOCH_STATES.isdisjoint(status.group_states.values()):
                self._left_run_count = 0
        self._record_ended_runs(status.ended_run_count)
        is_foreign = self.has_ended and status.run_number > (self.run_number or 0)
        if status.run_number >= self._first_number and not is_foreign:
            self.run_number, self.is_end_recorded = status.run_number, has_ended
        self._write_file(is_abandoned=False)
