"""Files that every group is ready to write, so that none is lost with its writer.

The first group to lock a path writes a temporary copy, syncs it and renames it, and the others
skip it. Groups without a shared file system each write their own copy. Each path has a record of
its last write or removal, and a process at an earlier step leaves the path unchanged.
"""

import logging
import os
import shutil
import time
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any
from uuid import uuid4

from epochfence.errors import ConfigurationError
from epochfence.frameworks.atomic_switch import delete_unused_views, prepare_switch, switch_files
from epochfence.frameworks.output_directories import is_job_training
from epochfence.frameworks.records import NO_JOB_ID, WriteRecord, load_record, store_record
from epochfence.frameworks.staging import (
    commit_directory,
    list_staged_writes,
    publish_writes,
    stage_write,
)
from epochfence.frameworks.work_directory import (
    WORK_DIRECTORY_NAME,
    create_temporary_directory,
    get_work_path,
    link_replaced_files,
    list_files,
    lock_path,
)
from epochfence.storage.files import sync_directory

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class _RetainedOutput:
    """What a path held from step `written` until step `removed`.

    `directory` has a removed best checkpoint as `content`, or overwritten files in `files`.
    """

    directory: Path
    original_path: Path
    written: WriteRecord
    removed: WriteRecord


def _list_retained_outputs(parent: Path) -> list[_RetainedOutput]:
    outputs = []
    for directory in (parent / WORK_DIRECTORY_NAME).glob("*.retained"):
        written, removed = load_record(directory / "written"), load_record(directory / "removed")
        if written and removed:
            path = parent / removed.details["name"]
            outputs.append(_RetainedOutput(directory, path, written, removed))
    return outputs


def read_record(path: Path) -> WriteRecord | None:
    return load_record(get_work_path(path, "record"))


def _write_record(path: Path, record: WriteRecord) -> None:
    store_record(get_work_path(path, "record"), record)


@dataclass(frozen=True)
class OutputWriter:
    """Writes and removes files on behalf of one saved step."""

    job_id: str
    step_index: int
    group: int
    is_training: bool
    generation: int = 0
    first_steps: Mapping[str, int] = field(default_factory=dict)
    """The step from which this job, and each that a rollback has forked it from, continued."""
    fetch_restore_points: Callable[[], list[int] | None] = list
    """Returns the steps that a rollback can return to, or None if they are unknown."""
    join_time: float = 0.0
    """The Unix time before this process joined, when the job was at no later step than this."""
    delete_path: Callable[[str], object] | None = None
    """The framework's own removal, which may cover further files."""
    terms: Mapping[str, int] = field(default_factory=dict)
    current_term: str | None = None
    """That of this group's epoch, which may have saved no step yet. None if it has entered none."""
    add_directory: Callable[[Path, str], object] = lambda *_: None
    """Receives the directory of each write, and the job's lineage id."""
    write_counts: Counter[tuple[int, Path]] = field(default_factory=Counter)
    """This group's writes by step index and path. A repeated epilogue counts them from 0 again."""

    @property
    def position(self) -> WriteRecord:
        return WriteRecord(
            self.job_id, self.step_index, self.group, self.generation, terms=self.terms
        )

    def is_in_history(self, record: WriteRecord) -> bool:
        """Return whether `record` is of this job, or of a parent's step that no rollback undid."""
        if record.has_diverged_from(self.position):
            return False
        if record.job_id == self.job_id or record.job_id not in self.first_steps:
            return record.job_id == self.job_id
        first_step = self.first_steps[record.job_id]
        return all(record.step_index <= s for s in self.first_steps.values() if s > first_step)

    def is_foreign(self, record: WriteRecord | None) -> bool:
        return record is not None and record.lineage_id not in (self.position.lineage_id, NO_JOB_ID)

    def _is_abandoned(self, path: Path, record: WriteRecord) -> bool:
        """Return whether `record` is of a history that a restored backup has replaced."""
        is_newer, term = record.is_newer_than(self.position), record.find_term(record.step_index)
        marker = get_work_path(
            path.with_name(f"{record.job_id}-{term}-{record.step_index}"), "abandoned"
        )
        if record.job_id == self.job_id and record.has_diverged_from(self.position):
            marker.touch()
            return True
        if self.terms and record.step_index < min(self.terms.values()):
            return marker.exists()  # The job's state has dropped the terms of that step.
        if not is_newer or self.current_term in record.terms:
            return False
        # No term tells the histories apart, but a later step cannot precede `join_time`.
        record_path = get_work_path(path, "record")
        (clock_path := record_path.with_name("clock")).touch()
        clock_lag = max(0.0, time.time() - clock_path.stat().st_mtime)  # That of a file server.
        return record_path.stat().st_mtime + clock_lag < self.join_time

    def is_undone(self, path: Path, record: WriteRecord) -> bool:
        """Return whether `record` is a write of a step that this job is known to have abandoned."""
        if record.is_removed or record.step_index <= 0:
            return False
        if record.lineage_id != self.position.lineage_id:
            return False
        if record.is_newer_than(self.position):
            return bool(self.terms) and self._is_abandoned(path, record)
        if record.job_id in (self.job_id, *self.first_steps):
            return not self.is_in_history(record)
        # `first_steps` omits a parent that saved no step of this history, and those before 0.5.0.
        first_steps = self.first_steps.values()
        is_covered = any(step_index < record.step_index for step_index in first_steps)
        return is_covered and record.step_index not in first_steps

    def is_superseded(self, path: Path) -> bool:
        if (record := read_record(path)) is None:
            return False
        return record.is_newer_than(self.position) and not self._is_abandoned(path, record)

    def read_records(self, paths: Iterable[Path], last_step: int) -> dict[Path, WriteRecord]:
        """Return the records of those `paths` that this history wrote, oldest first."""
        records = [
            (path, record)
            for path in paths
            if (record := read_record(path))
            and 0 <= record.step_index <= last_step
            and not record.is_removed
            and not self._is_abandoned(path, record)
            and self.is_in_history(record)
        ]
        return dict(sorted(records, key=lambda item: (item[1].step_index, item[0])))

    def is_overwritten(self, path: Path) -> bool:
        """Return whether the content of `path` is of an abandoned step or of another job."""
        record = read_record(path)
        if record is None or record.is_removed or record.step_index < 0:
            return False
        # `is_in_history` would also reject the parents of a job that 0.4.0 has rolled back.
        is_other_history = self.is_foreign(record) or record.has_diverged_from(self.position)
        return is_other_history or self._is_abandoned(path, record)

    def reserve_name(self, path: Path) -> bool:
        """Return False if `path` belongs to another job, or to an earlier step of this history."""
        with lock_path(path):
            record = read_record(path)
            if record and record.lineage_id == self.position.lineage_id:
                return not (path.exists() and self.read_records([path], self.step_index - 1))
            if path.exists() or (record and record.step_index < 0):
                return False
            _write_record(path, replace(self.position, step_index=-1))
            return True

    def write_path(
        self, path: Path, write: Callable[[str], object], details: Mapping[str, Any] | None = None
    ) -> None:
        """`write` creates the file or directory under the temporary name that it is given."""
        path = path.absolute()
        self._write_entries(path, lambda parent: write(os.path.join(parent, path.name)), details)

    def write_files(self, directory: Path, subject: str, write: Callable[[str], object]) -> None:
        """`write` creates files in a temporary directory, which are then added to `directory`."""
        self._write_entries(directory.absolute() / f".{subject}", write, None)

    def _write_entries(
        self, path: Path, write: Callable[[str], object], details: Mapping[str, Any] | None
    ) -> None:
        write_index = self.write_counts[self.step_index, path]
        self.write_counts[self.step_index, path] += 1
        with lock_path(path):
            self.add_directory(path.parent, self.position.lineage_id)
            self._publish_writes(path)
            if record := read_record(path):
                self._check_owner(path, record)
            if self.is_superseded(path):
                logger.warning(
                    "not writing %s at step %d, since a later step has written or removed it",
                    path,
                    self.step_index,
                )
                return
            if record and record.is_same_step(self.position) and record.write_index >= write_index:
                is_duplicate = record.group != self.group and path.exists()
                is_outdated = record.write_index > write_index and any(
                    (path.parent / name).exists() for name in record.files or ()
                )
                if self.is_training and (is_duplicate or is_outdated):
                    return
                write_index = record.write_index
            # An existing directory may be on another file system than its parent.
            parent = path if path.is_dir() else path.parent
            with create_temporary_directory(parent, self.group) as temporary:
                self.add_directory(parent, self.position.lineage_id)
                (files := temporary / "files").mkdir()
                write(str(files))
                if not prepare_switch(temporary, parent, path.parent):
                    self._check_sequential_move(path, record, files)
                self._retain_replaced_files(path, parent, files)
                written = replace(self.position, details=details or {}, write_index=write_index)
                stage_write(temporary, parent, path, written)
            self._publish_writes(path)
        if record and record.step_index >= 0:
            self._delete_expired_outputs(parent)

    def _check_sequential_move(self, path: Path, record: WriteRecord | None, files: Path) -> None:
        """Refuse to replace the files of another step one by one, since a crash would mix both."""
        if record and record.step_index == self.step_index and self.is_in_history(record):
            return
        if any((path.parent / name).exists() for name in list_files(files)):
            raise ConfigurationError(
                f"cannot replace several files in {path if path.is_dir() else path.parent} at "
                "once, since its file system has no symbolic links; save into a new directory, "
                "such as one with the step in its name"
            )

    def _check_owner(self, path: Path, record: WriteRecord) -> None:
        is_taken = self.is_foreign(record) and self.job_id != NO_JOB_ID and not record.is_removed
        if is_taken and is_job_training(path.parent, record.lineage_id):
            raise ConfigurationError(
                f"{path} is an output of job {record.lineage_id}, which is still training; give "
                "each job its own output directory"
            )

    def _publish_writes(self, path: Path) -> None:
        def is_outdated(staged: WriteRecord) -> bool:
            if (record := read_record(path)) is None:
                return False
            if record.is_same_step(staged):
                return record.write_index > staged.write_index
            return record.is_newer_than(staged) and not self._is_abandoned(path, record)

        publish_writes(path, is_outdated)

    def _retain_replaced_files(self, path: Path, parent: Path, files: Path) -> None:
        """Keep what `files` will overwrite, while a rollback can return to a step that had it."""
        if (written := self.read_records([path], self.step_index - 1).get(path)) is None:
            return
        details = {"name": str(path.relative_to(parent))}
        with create_temporary_directory(parent, self.group) as temporary:
            link_replaced_files(files, path.parent, temporary / "files")
            store_record(temporary / "written", written)
            store_record(temporary / "removed", replace(self.position, details=details))
            # A group that has not waited for the lock may have replaced some of them.
            records = [each.record for each in list_staged_writes(parent) if each.path == path]
            if not any(r and r.is_newer_than(written) for r in (*records, read_record(path))):
                commit_directory(temporary, parent, "retained")

    def remove_path(
        self, path: Path, *, is_retained: bool = False, root: Path | None = None
    ) -> None:
        """With `is_retained`, keep it hidden while a rollback can return to a step that had it.

        It is kept in `root`, by default its parent, where later removals delete it once it expires.
        """
        root = root or path.parent
        details = {"name": str(path.relative_to(root))}
        with lock_path(path):
            self._publish_writes(path)
            written = read_record(path)
            if not path.exists() or self.is_superseded(path) or self.is_foreign(written):
                return
            removed = replace(self.position, is_removed=True, details=details)
            if is_retained and written and not written.is_removed:
                directory = get_work_path(root / uuid4().hex, "retained")
                directory.mkdir(parents=True)
                store_record(directory / "written", written)
                store_record(directory / "removed", removed)
                self._move_content(path, directory)
            elif self.delete_path:
                with suppress(FileNotFoundError):  # Another group has not waited for the lock.
                    self.delete_path(str(path))
            else:
                with create_temporary_directory(path.parent, self.group) as directory:
                    self._move_content(path, directory)
            _write_record(path, removed)
        self._delete_expired_outputs(root)

    def _move_content(self, path: Path, directory: Path) -> None:
        with suppress(FileNotFoundError):  # Another group has not waited for the lock.
            path.rename(directory / "content")
        sync_directory(directory)

    def _delete_expired_outputs(self, parent: Path) -> None:
        retained = _list_retained_outputs(parent)
        outputs = [each for each in retained if self.position.is_newer_than(each.removed)]
        if outputs and (steps := self.fetch_restore_points()) is not None:
            for output in outputs:
                lifetime = range(output.written.step_index, output.removed.step_index)
                if not any(step_index in lifetime for step_index in steps):
                    self._delete_output(output)

    def _delete_output(self, output: _RetainedOutput) -> None:
        if self.delete_path:
            with lock_path(path := output.original_path), suppress(FileNotFoundError):
                if read_record(path) == output.removed and not path.exists():
                    (output.directory / "content").rename(path)
                    self.delete_path(str(path))
        shutil.rmtree(output.directory, ignore_errors=True)

    def restore_paths(self, parent: Path) -> None:
        """Complete the interrupted writes in `parent`, and undo the changes of abandoned steps."""
        for staged in list_staged_writes(parent):
            self._publish_writes(staged.path)
        for output in _list_retained_outputs(parent):
            path = output.original_path
            with suppress(FileNotFoundError):
                if self._is_kept(path, output.written) and not self._is_kept(path, output.removed):
                    with lock_path(path):
                        self._restore_output(output)

    def _is_kept(self, path: Path, record: WriteRecord) -> bool:
        """Without `terms`, the changes of steps that a restored backup has abandoned are kept."""
        return self.is_in_history(record) and not (self.terms and self._is_abandoned(path, record))

    def _restore_output(self, output: _RetainedOutput) -> None:
        path, files = output.original_path, output.directory / "files"
        record = read_record(path)
        if record is None or record.is_removed:
            is_replaceable = not path.exists() or files.exists()
        else:
            is_replaceable = not (self._is_kept(path, record) or self.is_foreign(record))
        if not is_replaceable or self.is_superseded(path):
            return
        if (content := output.directory / "content").exists():
            files.mkdir(exist_ok=True)
            content.rename(files / path.name)
        if record and not record.is_removed:
            # After a restored backup, which may have a new id, no other copy of that step exists.
            backup = output.directory.with_name(f"{uuid4().hex}.replaced")
            link_replaced_files(files, path.parent, backup)
            logger.warning(
                "restoring the files of step %d in %s; those of abandoned step %d are in %s",
                output.written.step_index,
                path.parent,
                record.step_index,
                backup,
            )
        parent = output.directory.parents[1]
        prepare_switch(output.directory, parent, path.parent)
        switch_files(output.directory, path.parent)
        _write_record(path, output.written)
        shutil.rmtree(output.directory)
        delete_unused_views(parent)
