"""Mutual exclusion for the code that prepares data, which DDP runs on one process first."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from functools import cache
from pathlib import Path
from typing import ClassVar

from epochfence.frameworks.work_directory import get_work_path, lock_path, renew_lock


class PreparationLock:
    extend_deadline: ClassVar[Callable[[], AbstractContextManager[object]] | None] = None
    """That of this process's loop, once it has joined its job."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._is_held, self._block_count = False, 0

    @contextmanager
    def hold_lock(self) -> Iterator[None]:
        """Admit one of the processes that share the directory at a time. Reentrant.

        A paused holder times out, unless no process has completed its block yet. Processes that
        have joined use a separate lock, so that the preparation of a restart delays no step.
        """
        if self._is_held:
            yield
            return
        extend_deadline = PreparationLock.extend_deadline
        path = self._directory / ("training-preparation" if extend_deadline else "preparation")
        marker = get_work_path(path, f"{self._block_count}.completed")
        first_lock = lock_path(path.with_name(f"first-{path.name}"), has_timeout=False)
        self._block_count += 1
        with (
            (extend_deadline or nullcontext)(),
            lock_path(path),
            renew_lock(path),
            nullcontext() if marker.exists() else first_lock,
        ):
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
