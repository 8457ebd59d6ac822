"""Identifies the run to which a launcher's members belong, and learns of its end."""

import random
from contextlib import suppress
from pathlib import Path

from epochfence.errors import StorageError
from epochfence.protocol.records import ProgressRecord
from epochfence.protocol.status import LauncherStatus
from epochfence.system.run_file import LauncherRun, RunFile

MAX_READ_RECORDS = 8
"""In an outage, all launchers of a job may read one file system."""


def count_stored_run_ends(data_directory: Path, job_id: str) -> int:
    """Return the number of ended runs, by the records of some groups in a shared directory."""
    from epochfence.storage.record_file import RecordFile  # It imports numpy.

    paths, count = list(data_directory.glob("group-*")), 0
    for path in random.Random().sample(paths, min(len(paths), MAX_READ_RECORDS)):
        with suppress(OSError, StorageError):  # That group reports a failed disk.
            stored_id = RecordFile(path / "rank-0/job", str, is_read_only=True).load()
            record = RecordFile(path / "rank-0/progress", ProgressRecord, is_read_only=True).load()
            if stored_id == job_id and record and record.commit:
                count = max(count, record.commit.run_number + record.commit.is_final)
    return count


class RunTracker:
    """A launcher takes part in every run that had not ended when it started."""

    def __init__(self) -> None:
        self.run_number: int | None = None
        self.has_ended = False
        self.file: RunFile | None = None
        self._first_number: int | None = None
        self._has_seen_recovery = False

    def _record_ended_runs(self, count: int) -> None:
        self.has_ended |= self.run_number is not None and self.run_number < count

    def _write_file(self, *, is_abandoned: bool) -> None:
        if self.file and self.run_number is not None:
            self.file.write_run(LauncherRun(self.run_number, is_abandoned))

    def record_outage(self, stored_end_count: int) -> None:
        """Without a service, the members of a run that has ended release themselves."""
        self._record_ended_runs(stored_end_count)
        self._write_file(is_abandoned=self.has_ended)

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
        if status.run_number >= self._first_number:
            self.run_number, self.has_ended = status.run_number, has_ended
            self._write_file(is_abandoned=False)
