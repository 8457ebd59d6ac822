"""Memory files that the processes of one machine share. Launchers import this without numpy."""

import ctypes
import errno
import fcntl
import os
from io import FileIO
from pathlib import Path

SAVED_COPY_FILE_NAME = "epochfence-saved-copy"
RECORD_DIGESTS_FILE_NAME = "epochfence-record-digests"
_MFD_CLOEXEC = 1
_libc = ctypes.CDLL(None, use_errno=True)


def check_system_call(is_successful: bool) -> None:
    if not is_successful:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def create_memory_file(name: str) -> int:
    """Return the descriptor of an empty file. conda's Python has no `os.memfd_create`."""
    descriptor: int = _libc.memfd_create(name.encode(), _MFD_CLOEXEC)
    check_system_call(descriptor >= 0)
    return descriptor


def get_descriptor_path(descriptor: int) -> Path:
    """Return the path at which other processes open `descriptor` of this one."""
    return Path(f"/proc/{os.getpid()}/fd/{descriptor}")


def open_memory_file(path: Path, name: str) -> FileIO:
    """Open the memory file that a launcher has created with `name`. Raises OSError."""
    # In another PID namespace, `path` may be any file of an unrelated process.
    if str(path.readlink()) != f"/memfd:{name} (deleted)":
        raise OSError(errno.EINVAL, "it is not a launcher's memory file")
    return path.open("r+b", buffering=0)


def try_lock_file(descriptor: int) -> bool:
    """Return False if another open file description, or a mapping of it, has the lock."""
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
