"""Anonymous mappings, which a forked process inherits only if a callback has forked it."""

import ctypes
import mmap
import os
import weakref
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np

MADV_HUGEPAGE = 14
_MADV_WIPEONFORK, _MADV_KEEPONFORK = 18, 19
_libc = ctypes.CDLL(None)
_mappings: weakref.WeakValueDictionary[int, mmap.mmap] = weakref.WeakValueDictionary()
_running_callbacks: list[None] = []
_kept_mappings: list[mmap.mmap] = []


def _advise_kernel(mapping: mmap.mmap, advice: int) -> None:
    # `mapping.madvise` would hold the GIL while it waits for other threads' page faults.
    address = np.frombuffer(mapping, np.uint8).ctypes.data
    _libc.madvise(ctypes.c_void_p(address), ctypes.c_size_t(len(mapping)), advice)


def map_memory(byte_count: int) -> mmap.mmap:
    mapping = mmap.mmap(-1, byte_count, flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
    _advise_kernel(mapping, MADV_HUGEPAGE)
    # Otherwise forking a data loader's worker makes every page copy-on-write.
    _advise_kernel(mapping, _MADV_WIPEONFORK)
    _mappings[id(mapping)] = mapping
    return mapping


@contextmanager
def share_buffers_with_forks() -> Iterator[None]:
    """Run a callback whose arguments are views of these mappings. A child would read zeros."""
    _running_callbacks.append(None)
    try:
        yield
    finally:
        _running_callbacks.pop()


def _keep_mappings() -> None:
    for reference in _mappings.valuerefs() if _running_callbacks else ():
        if (mapping := reference()) is not None:
            _advise_kernel(mapping, _MADV_KEEPONFORK)
            _kept_mappings.append(mapping)


def _wipe_mappings_again() -> None:
    while _kept_mappings:
        _advise_kernel(_kept_mappings.pop(), _MADV_WIPEONFORK)


os.register_at_fork(before=_keep_mappings, after_in_parent=_wipe_mappings_again)
