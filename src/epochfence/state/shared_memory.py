"""A rank's exclusive mapping of the memory file in which its launcher holds the saved copy.

The mapping is the only reference to an open file description that has an exclusive `flock`. The
kernel therefore releases the lock exactly when the process can no longer write to the file.
"""

import ctypes
import errno
import logging
import mmap
import os
import weakref
from pathlib import Path
from typing import NamedTuple

import numpy as np

from epochfence.state.memory import Array, allocate_buffer, map_parallel
from epochfence.system.memory_file import (
    SAVED_COPY_FILE_NAME,
    check_system_call,
    open_memory_file,
    try_lock_file,
)

logger = logging.getLogger(__name__)
HUGE_PAGE_BYTES = 2 << 20
_MADV_POPULATE_WRITE = 23
_MADV_COLLAPSE = 25
_MAP_FIXED = 0x10
_MAP_FAILED = ctypes.c_void_p(-1).value
_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype = ctypes.c_void_p
_libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
_libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]
_libc.madvise.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]


class SavedBuffer(NamedTuple):
    array: Array
    is_inherited: bool
    """An earlier process has mapped it. Its bytes are untrusted."""


def _unmap_range(pid: int, address: int, byte_count: int) -> None:
    if os.getpid() == pid:  # A forked child may have mapped something else at `address`.
        _libc.munmap(address, byte_count)


def _map_descriptor(descriptor: int, byte_count: int) -> Array:
    """Map at a huge page boundary. `mmap.mmap` would keep a descriptor that children inherit."""
    reserved_bytes = byte_count + HUGE_PAGE_BYTES
    start = _libc.mmap(None, reserved_bytes, 0, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, 0)
    check_system_call(start != _MAP_FAILED)
    address = start + -start % HUGE_PAGE_BYTES
    memory = (ctypes.c_uint8 * byte_count).from_address(address)
    # Daemon threads may still use the memory while the interpreter exits.
    weakref.finalize(memory, _unmap_range, os.getpid(), start, reserved_bytes).atexit = False
    protection, flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED | _MAP_FIXED
    check_system_call(_libc.mmap(address, byte_count, protection, flags, descriptor, 0) == address)
    check_system_call(_libc.madvise(address, byte_count, mmap.MADV_DONTFORK) == 0)
    return np.frombuffer(memoryview(memory), np.uint8)


def use_huge_pages(array: Array) -> None:
    """Fault the contiguous `array` in, on huge pages, unless the kernel rejects that advice."""
    start, end = array.ctypes.data, array.ctypes.data + array.nbytes
    start, end = start + -start % HUGE_PAGE_BYTES, end - end % HUGE_PAGE_BYTES

    def prefault_huge_page(address: int) -> None:
        # MADV_COLLAPSE needs one present page. Unlike MADV_HUGEPAGE, it works with the default
        # of transparent_hugepage/shmem_enabled.
        _libc.madvise(address, 1, _MADV_POPULATE_WRITE)
        _libc.madvise(address, HUGE_PAGE_BYTES, _MADV_COLLAPSE)

    map_parallel(prefault_huge_page, range(start, end, HUGE_PAGE_BYTES), len(array))


def _map_memory_file(path: Path, byte_count: int) -> SavedBuffer:
    with open_memory_file(path, SAVED_COPY_FILE_NAME) as file:
        descriptor = file.fileno()
        if not try_lock_file(descriptor):
            raise OSError(errno.EBUSY, "another Replica maps it")
        is_inherited = os.fstat(descriptor).st_size == byte_count
        os.ftruncate(descriptor, byte_count)
        array = _map_descriptor(descriptor, byte_count)
    if not is_inherited:
        use_huge_pages(array)
    return SavedBuffer(array, is_inherited)


def open_saved_buffer(path: Path | None, byte_count: int) -> SavedBuffer:
    """Map the memory file `path`. Without a usable one, allocate private memory."""
    if path is not None:
        try:
            return _map_memory_file(path, byte_count)
        except OSError as error:
            logger.warning("cannot map %s, so a restart will copy a snapshot: %s", path, error)
    return SavedBuffer(allocate_buffer(byte_count), is_inherited=False)
