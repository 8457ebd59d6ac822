"""Files that every group is ready to write, so that none is lost with its writer.

The first group to lock a path writes a temporary copy and renames it, and the others skip it.
Groups without a shared file system each write their own copy.
"""

import fcntl
import os
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from epochfence.protocol.records import get_lineage_id

WORK_DIRECTORY_NAME = ".epochfence-writes"
LOCK_TIMEOUT_SECONDS = 30.0
"""A writer may be paused, so a group then writes its own copy. Renames keep that safe."""
_POLL_SECONDS = 0.02


def _get_work_path(path: Path, suffix: str) -> Path:
    directory = path.absolute().parent / WORK_DIRECTORY_NAME
    directory.mkdir(parents=True, exist_ok=True)
    return directory / f"{path.name}.{suffix}"


@contextmanager
def lock_path(path: Path) -> Iterator[None]:
    deadline = time.monotonic() + LOCK_TIMEOUT_SECONDS
    with _get_work_path(path, "lock").open("a") as file:
        while time.monotonic() < deadline:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                time.sleep(_POLL_SECONDS)
        try:
            yield
        finally:
            fcntl.flock(file, fcntl.LOCK_UN)  # A forked worker may share the descriptor.


def _move_tree(source: Path, destination: Path) -> None:
    """A new directory appears whole. An existing one keeps its other files."""
    try:
        source.replace(destination)
    except OSError:
        if not (source.is_dir() and destination.is_dir()):
            raise
        for child in source.iterdir():
            _move_tree(child, destination / child.name)


@dataclass(frozen=True)
class OutputWriter:
    """Writes files that describe one saved step."""

    job_id: str
    step_index: int
    group: int
    is_training: bool

    def _read_record(self, path: Path) -> tuple[int, int] | None:
        """Return the step and the group of this job's last write of `path`."""
        with suppress(FileNotFoundError, ValueError):
            job_id, step_index, group = _get_work_path(path, "record").read_text().split()
            if job_id == self.job_id:
                return int(step_index), int(group)
        return None

    def is_foreign_file(self, path: Path) -> bool:
        """Return whether `path` exists, and neither this job nor a parent of it has written it."""
        if not path.exists():
            return False
        with lock_path(path):
            record = _get_work_path(path, "record")
            job_id = record.read_text().partition(" ")[0] if record.exists() else ""
        return get_lineage_id(job_id) != get_lineage_id(self.job_id)

    def write_path(self, path: Path, write: Callable[[str], object]) -> None:
        """`write` creates the file or directory under the temporary name that it is given."""
        self._write_entries(path, lambda directory: write(os.path.join(directory, path.name)))

    def write_files(self, directory: Path, subject: str, write: Callable[[str], object]) -> None:
        """`write` creates files in a temporary directory, which are then added to `directory`."""
        self._write_entries(directory / f".{subject}", write)

    def _write_entries(self, path: Path, write: Callable[[str], object]) -> None:
        with lock_path(path):
            step_index, group = self._read_record(path) or (-1, -1)
            is_duplicate = step_index == self.step_index and group != self.group
            if step_index > self.step_index or (
                is_duplicate and self.is_training and path.exists()
            ):
                return
            temporary = _get_work_path(path.with_name(f"group-{self.group}"), "partial")
            shutil.rmtree(temporary, ignore_errors=True)  # Left by a killed process.
            temporary.mkdir()
            try:
                write(str(temporary))
                if (self._read_record(path) or (-1,))[0] > self.step_index:
                    return  # This process was paused for longer than the lock's timeout.
                for entry in list(temporary.iterdir()):
                    _move_tree(entry, path.parent / entry.name)
                (temporary / "record").write_text(f"{self.job_id} {self.step_index} {self.group}")
                (temporary / "record").replace(_get_work_path(path, "record"))
            finally:
                shutil.rmtree(temporary, ignore_errors=True)
