"""Mutual exclusion for the code that prepares data, which DDP runs on one process first."""

from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from functools import cache
from pathlib import Path

from epochfence.frameworks.work_directory import get_work_path, lock_path, renew_lock


class PreparationLock:
    def __init__(self, directory: Path) -> None:
        self._path = directory / "preparation"
        self._is_held, self._block_count = False, 0

    @contextmanager
    def hold_lock(self) -> Iterator[None]:
        """Admit one of the processes that share the directory at a time. Reentrant.

        A paused holder times out, unless no process has completed its block yet.
        """
        if self._is_held:
            yield
            return
        path = self._path
        marker = get_work_path(path, f"{self._block_count}.completed")
        first_lock = lock_path(path.with_name("first-preparation"), has_timeout=False)
        self._block_count += 1
        with lock_path(path), renew_lock(path), nullcontext() if marker.exists() else first_lock:
            self._is_held = True
            try:
                yield
                marker.touch()
            finally:
                self._is_held = False


@cache
def get_preparation_lock(directory: Path) -> PreparationLock:
    """A process has one instance per directory, so the blocks of several frameworks may nest."""
    return PreparationLock(directory)
