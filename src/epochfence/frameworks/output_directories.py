"""The directories into which a job writes outputs, and the jobs that are training into each."""

import fcntl
import hashlib
import os
from contextlib import ExitStack, suppress
from pathlib import Path
from uuid import uuid4

from epochfence.frameworks.work_directory import WORK_DIRECTORY_NAME, get_work_path
from epochfence.storage.files import sync_directory

MAX_LOCK_COUNT = 32
"""Each lock takes a descriptor, and a script may write every step into a new directory."""


def _hash_path(path: Path) -> str:
    return hashlib.sha256(os.fsencode(path)).hexdigest()[:16]


def is_job_training(directory: Path, lineage_id: str) -> bool:
    """Return whether a process of that job is in its loop, and has recently written there."""
    for lock in (directory / WORK_DIRECTORY_NAME).glob(f"{lineage_id}.*.job"):
        with suppress(FileNotFoundError), lock.open() as file:
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return True
    return False


class OutputDirectories:
    def __init__(self, data_root: Path) -> None:
        # A copy of `data_root` at another path must not change the original job's outputs.
        self._index = get_work_path(data_root / _hash_path(data_root), "outputs")
        self._locks: dict[Path, ExitStack] = {}
        """In the order of their last use."""
        self._is_training = True
        self._new_directories: list[Path] = []
        """The index lacked them, so they may have outputs of a run that this job has abandoned."""

    def list_directories(self) -> list[Path]:
        """Return those of all processes that have used this data directory."""
        names = (entry.read_bytes() for entry in self._index.glob("*"))
        return sorted(Path(os.fsdecode(name)) for name in names if name)

    def take_new_directories(self) -> list[Path]:
        """Return those that this process has added to the index since the previous call."""
        directories, self._new_directories = self._new_directories, []
        return directories

    def add_directory(self, directory: Path, lineage_id: str) -> None:
        if directory in self._locks:
            self._locks[directory] = self._locks.pop(directory)
            return
        if len(self._locks) == MAX_LOCK_COUNT:
            self._locks.pop(next(iter(self._locks))).close()
        resources = self._locks[directory] = ExitStack()
        if self._is_training:
            lock = get_work_path(directory / lineage_id, f"{uuid4().hex}.job")
            fcntl.flock(resources.enter_context(lock.open("w")), fcntl.LOCK_EX)
            resources.callback(lock.unlink, missing_ok=True)
        entry = self._index / _hash_path(directory)
        if not os.path.exists(entry):
            self._new_directories.append(directory)
        with suppress(OSError):  # A group continues to train when its data directory fails.
            self._index.mkdir(parents=True, exist_ok=True)
            entry.write_bytes(os.fsencode(directory))
            sync_directory(self._index)

    def release_locks(self) -> None:
        self._is_training = False
        for resources in self._locks.values():
            resources.close()
