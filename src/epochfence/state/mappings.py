"""Anonymous mappings, which a forked process inherits only if a callback has forked it."""

import ctypes
import mmap
import os
import weakref
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np
from numpy.typing import NDArray

MADV_HUGEPAGE = 14
_MADV_WIPEONFORK, _MADV_KEEPONFORK = 18, 19
_libc = ctypes.CDLL(None)
_mappings: weakref.WeakValueDictionary[int, mmap.mmap] = weakref.WeakValueDictionary()
_running_callbacks: list[None] = []
_kept_mappings: list[mmap.mmap] = []
_shared_mappings: list[mmap.mmap] = []
"""It has one entry for each callback or fork that needs a mapping."""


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


def _find_mappings(arrays: Iterable[NDArray[Any]]) -> list[mmap.mmap]:
    """Return the results of `map_memory` of which `arrays` are views."""
    mappings: list[mmap.mmap] = []
    owners: dict[int, object] = {id(array.base): array.base for array in arrays}
    for owner in owners.values():
        while isinstance(owner, np.ndarray | memoryview):
            owner = owner.base if isinstance(owner, np.ndarray) else owner.obj
        if (mapping := _mappings.get(id(owner))) is not None:
            mappings.append(mapping)
    return mappings


def _share_mappings(mappings: list[mmap.mmap]) -> None:
    for mapping in mappings:
        _shared_mappings.append(mapping)
        _advise_kernel(mapping, _MADV_KEEPONFORK)


def _unshare_mappings(mappings: list[mmap.mmap]) -> None:
    for mapping in mappings:
        _shared_mappings.remove(mapping)
        if mapping not in _shared_mappings:
            _advise_kernel(mapping, _MADV_WIPEONFORK)
            if mapping in _shared_mappings:  # Another thread has shared it during that call.
                _advise_kernel(mapping, _MADV_KEEPONFORK)


@contextmanager
def share_buffers_with_forks(arguments: Iterable[NDArray[Any]]) -> Iterator[None]:
    """Run a callback whose `arguments` may be views of these mappings. A child would read zeros.

    A native fork runs no handler, and so inherits only the mappings of `arguments`.
    """
    mappings = _find_mappings(arguments)
    _share_mappings(mappings)
    _running_callbacks.append(None)
    try:
        yield
    finally:
        _running_callbacks.pop()
        _unshare_mappings(mappings)


def _keep_mappings() -> None:
    for reference in _mappings.valuerefs() if _running_callbacks else ():
        if (mapping := reference()) is not None:
            _share_mappings([mapping])
            _kept_mappings.append(mapping)


def _wipe_mappings_again() -> None:
    while _kept_mappings:
        _unshare_mappings([_kept_mappings.pop()])


os.register_at_fork(before=_keep_mappings, after_in_parent=_wipe_mappings_again)
