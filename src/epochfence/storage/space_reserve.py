"""Preallocated disk space with which a full disk can still store the checkpoint that frees it."""

import errno
import logging
import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from epochfence.storage import files

logger = logging.getLogger(__name__)
RESERVED_UPDATE_COUNT = 4
"""Updates may be deleted two commits after a checkpoint, and one more can be in progress."""
HEADER_ALLOWANCE_BYTES = 16 << 10
FULL_DISK_ERRNOS = frozenset({errno.ENOSPC, errno.EDQUOT})


class ReserveExhaustedError(OSError):
    """The disk is full and its reserve cannot free it, so other files must be deleted."""


class SpaceReserve:
    """Thread-safe. A checkpoint overwrites its part, so no other writer can take that space."""

    def __init__(self, directory: Path) -> None:
        self._checkpoint_path = directory / "checkpoint.reserve"
        self._update_path = directory / "updates.reserve"
        self._lock = threading.Lock()
        self._full_step: int | None = None
        self.is_allocation_pending = False
        """The log of a full disk was truncated, but the reserve does not fit yet."""

    @property
    def is_disk_full(self) -> bool:
        return self._full_step is not None

    def is_empty(self) -> bool:
        return not (self._checkpoint_path.exists() or self._update_path.exists())

    def record_full_disk(self, saved_step: int) -> None:
        if (full_step := self._full_step) is None or saved_step < full_step:
            self._full_step = saved_step

    def record_truncation(self, log_floor: int) -> None:
        if (full_step := self._full_step) is not None and log_floor >= full_step:
            self._full_step, self.is_allocation_pending = None, True

    def record_rollback(self, saved_step: int) -> None:
        """The files after `saved_step`, which may have filled the disk, are deleted."""
        if (full_step := self._full_step) is not None and full_step > saved_step:
            self.record_truncation(full_step)

    def allocate_space(self, checkpoint_bytes: int, update_bytes: int) -> None:
        sizes = {
            self._checkpoint_path: checkpoint_bytes + HEADER_ALLOWANCE_BYTES,
            self._update_path: RESERVED_UPDATE_COUNT * (update_bytes + HEADER_ALLOWANCE_BYTES),
        }
        with self._lock:
            if self.is_disk_full and not self.is_allocation_pending:
                return
            try:
                for path, byte_count in sizes.items():
                    if path.exists() and path.stat().st_nlink > 1:
                        path.unlink()  # A hard link, as in a backup, would keep its space in use.
                    with files.open_descriptor(path, os.O_RDWR | os.O_CREAT) as descriptor:
                        os.posix_fallocate(descriptor, 0, byte_count)
            except OSError as error:
                logger.warning("cannot reserve %d bytes in %s: %s", byte_count, path, error)
                if error.errno in FULL_DISK_ERRNOS:
                    return
            self.is_allocation_pending = False

    @contextmanager
    def use_checkpoint_space(self) -> Iterator[Path | None]:
        """Yield the file to overwrite and rename, if any."""
        with self._lock:
            yield self._checkpoint_path if self._checkpoint_path.exists() else None

    def release_space(self) -> None:
        with self._lock:
            self.is_allocation_pending = False
            self._checkpoint_path.unlink(missing_ok=True)
            self._update_path.unlink(missing_ok=True)
