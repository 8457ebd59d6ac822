"""Large buffers, and the threads that copy and hash them."""

import mmap
import os
import sys
import weakref
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import cache
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]
ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")

MAX_THREAD_COUNT = 8
MIN_BYTES_PER_THREAD = 4 << 20
MIN_MAPPED_BYTES = 256 << 10
MAX_FREE_BUFFER_COUNT = 2
_MADV_WIPEONFORK = 18


def _map_memory(byte_count: int) -> mmap.mmap:
    mapping = mmap.mmap(-1, byte_count, flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
    if sys.platform == "linux":
        # Without WIPEONFORK, forking a data loader worker makes every page copy-on-write.
        for advice in (mmap.MADV_HUGEPAGE, _MADV_WIPEONFORK):
            with suppress(OSError):
                mapping.madvise(advice)
    return mapping


def allocate_buffer(byte_count: int) -> Array:
    """Return zeroed bytes, on huge pages if `byte_count` is large."""
    if byte_count < MIN_MAPPED_BYTES:
        return np.zeros(byte_count, np.uint8)
    return np.frombuffer(_map_memory(byte_count), np.uint8)


class BufferPool:
    """Reuses a buffer once no array or memoryview references it, which avoids page faults."""

    def __init__(self) -> None:
        self._free: deque[mmap.mmap] = deque(maxlen=MAX_FREE_BUFFER_COUNT)

    def acquire_buffer(self, byte_count: int) -> Array:
        """Return `byte_count` uninitialized bytes."""
        if byte_count < MIN_MAPPED_BYTES:
            return np.empty(byte_count, np.uint8)
        try:
            mapping = self._free.pop()
        except IndexError:
            mapping = _map_memory(byte_count)
        if len(mapping) != byte_count:
            mapping = _map_memory(byte_count)
        # numpy makes `buffer` the base of every view that derives from it.
        buffer = np.frombuffer(mapping, np.uint8)
        weakref.finalize(buffer, self._free.append, mapping)
        return buffer


@cache
def get_thread_limit() -> int:
    cpu_count = len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count()
    return min(MAX_THREAD_COUNT, cpu_count or 1)


@cache
def _get_executor() -> ThreadPoolExecutor:
    return ThreadPoolExecutor(MAX_THREAD_COUNT, "epochfence-memory")


os.register_at_fork(after_in_child=_get_executor.cache_clear)


def count_threads(byte_count: int) -> int:
    return max(1, min(get_thread_limit(), byte_count // MIN_BYTES_PER_THREAD))


def map_parallel(
    function: Callable[[ItemT], ResultT], items: Sequence[ItemT], byte_count: int
) -> list[ResultT]:
    """Apply `function` to `items`, which cover `byte_count` bytes. The caller takes part."""
    helper_count = min(count_threads(byte_count), len(items)) - 1
    if helper_count <= 0:
        return [function(item) for item in items]
    results: list[Any] = [None] * len(items)
    indexes = iter(range(len(items)))

    def process_items() -> None:
        for index in indexes:
            results[index] = function(items[index])

    helpers = []
    with suppress(RuntimeError):  # The executor refuses work during interpreter shutdown.
        for _ in range(helper_count):
            helpers.append(_get_executor().submit(process_items))
    try:
        process_items()
    finally:
        for helper in helpers:
            if not helper.cancel():
                helper.result()
    return results
