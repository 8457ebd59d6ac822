"""The lock on a directory, which also excludes other clients of a network file system."""

import errno
import fcntl
import os
import time
from contextlib import suppress
from pathlib import Path

from epochfence.errors import StorageError

LOCK_FILE_NAME = "lock"
LOCK_TIMEOUT_SECONDS = 3.0
LOCK_RETRY_SECONDS = 0.02
MOUNT_TABLE_PATH = Path("/proc/self/mountinfo")
LOCAL_LOCK_OPTIONS = frozenset({"local_lock=all", "local_lock=flock"})
"""An NFS client with one of these sends no flock to its server. `nolock` implies the first."""


class DirectoryLockedError(StorageError):
    """Another process holds the lock."""


def _require_server_locks(directory: Path) -> None:
    try:
        device, mounts = directory.stat().st_dev, MOUNT_TABLE_PATH.read_bytes().splitlines()
    except OSError:
        return  # A sandbox may hide the table, and the lock reports a missing directory.
    for mount in mounts:
        fields = os.fsdecode(mount).split(" ")
        options = LOCAL_LOCK_OPTIONS.intersection(fields[-1].split(","))
        if options and fields[2] == f"{os.major(device)}:{os.minor(device)}":
            raise OSError(
                errno.ENOLCK,
                f"the NFS mount {fields[4]} has {min(options)}, so another machine could use "
                "this directory at the same time; mount it without nolock and local_lock, or "
                "use a local disk",
            )


class DirectoryLock:
    """Two flocks, which forked children do not keep. Raises OSError or DirectoryLockedError.

    An NFS server sees only the one on the lock file. The one on the directory still excludes
    local processes if that file is deleted, or if a reader finds none.
    """

    def __init__(
        self,
        directory: Path,
        *,
        is_shared: bool = False,
        is_blocking: bool = True,
        previous: "DirectoryLock | None" = None,
        has_unique_name: bool = False,
    ) -> None:
        """`previous` is a lock of this process that the new one replaces.

        With `has_unique_name`, no other machine writes to `directory`, so a local lock suffices.
        """
        if not (is_shared or has_unique_name):
            _require_server_locks(directory)
        self._descriptors: dict[Path, int] = {}
        self._operation = (fcntl.LOCK_SH if is_shared else fcntl.LOCK_EX) | fcntl.LOCK_NB
        timeout = LOCK_TIMEOUT_SECONDS if is_blocking else 0.0
        self._directory, self._deadline = directory, time.monotonic() + timeout
        _held_locks.add(self)
        try:
            if previous and previous._is_path_locked(directory):
                self._descriptors[directory] = os.dup(previous._descriptors[directory])
            else:
                self._lock_path(directory, os.O_RDONLY | os.O_DIRECTORY)
            if is_shared:
                with suppress(FileNotFoundError):
                    self._lock_path(directory / LOCK_FILE_NAME, os.O_RDONLY)
            else:  # NFS grants an exclusive lock only on a file that is open for writing.
                self._lock_path(directory / LOCK_FILE_NAME, os.O_RDWR | os.O_CREAT)
        except BaseException:
            self.release()
            raise

    def _lock_path(self, path: Path, flags: int) -> None:
        descriptor = self._descriptors[path] = os.open(path, flags, 0o600)
        while True:
            try:
                return fcntl.flock(descriptor, self._operation)
            except BlockingIOError:
                if time.monotonic() >= self._deadline:
                    message = f"data directory {self._directory} is locked by another process"
                    raise DirectoryLockedError(message) from None
            except OSError as error:
                raise OSError(error.errno, f"flock: {error.strerror}", str(path)) from error
            time.sleep(LOCK_RETRY_SECONDS)

    def _is_path_locked(self, path: Path) -> bool:
        try:
            return os.path.samestat(os.fstat(self._descriptors[path]), path.stat())
        except (KeyError, FileNotFoundError):
            return False

    def is_held(self) -> bool:
        """Return False if the lock was released, or its file was deleted or replaced."""
        return self._is_path_locked(self._directory / LOCK_FILE_NAME)

    def release(self) -> None:
        _held_locks.discard(self)
        while self._descriptors:
            os.close(self._descriptors.popitem()[1])


def is_directory_locked(directory: Path) -> bool:
    """Return whether another process holds the exclusive lock on `directory`."""
    try:
        DirectoryLock(directory, is_shared=True, is_blocking=False).release()
    except DirectoryLockedError:
        return True
    except OSError:
        pass  # A missing or unreadable directory shows no lock.
    return False


_held_locks: set[DirectoryLock] = set()


def _release_locks_in_child() -> None:
    for lock in list(_held_locks):
        lock.release()


os.register_at_fork(after_in_child=_release_locks_in_child)
