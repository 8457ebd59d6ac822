"""Preallocated disk space for the records with which the service frees a disk that it shares."""

import os
import shutil
import sqlite3
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

RESERVE_BYTES = 2 << 20
RELEASE_BYTES = 32 << 10
"""Released per failed write. The members would take a larger part for their updates."""
FREE_SPACE_FACTOR = 4
"""Leaves most free space to the members, who may have released it to truncate their logs."""
_FULL_DISK_CODES = (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR_SHMSIZE)
ResultT = TypeVar("ResultT")


class LogReserve:
    """A failure to allocate is no error: the log works without a reserve until its disk is full."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / "log.reserve"
        self.is_allocated = False

    def allocate_space(self) -> None:
        flags = os.O_WRONLY | os.O_CREAT
        with suppress(OSError), open(os.open(self._path, flags, 0o600), "wb") as file:
            missing_bytes = RESERVE_BYTES - os.fstat(file.fileno()).st_size
            if shutil.disk_usage(self._path).free >= FREE_SPACE_FACTOR * missing_bytes:
                os.posix_fallocate(file.fileno(), 0, RESERVE_BYTES)
                self.is_allocated = True

    def _release_part(self) -> bool:
        """Return whether any space was released."""
        self.is_allocated = False
        with suppress(OSError):
            byte_count = self._path.stat().st_size
            os.truncate(self._path, max(0, byte_count - RELEASE_BYTES))
            return byte_count > 0
        return False

    def retry_write(self, write: Callable[[], ResultT]) -> ResultT:
        """Repeat the atomic `write` with more released space for as long as the disk is full."""
        while True:
            try:
                return write()
            except sqlite3.OperationalError as error:
                if error.sqlite_errorcode not in _FULL_DISK_CODES or not self._release_part():
                    raise

    def delete_file(self) -> None:
        with suppress(OSError):
            self._path.unlink()
