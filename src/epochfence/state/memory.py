"""Large buffers, and the threads that copy and hash them."""

import mmap
import os
import sys
import threading
import weakref
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import cache
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from epochfence.state import _hashes
from epochfence.state.mappings import map_memory

Array = NDArray[Any]
ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")

MAX_THREAD_COUNT = 8
MIN_BYTES_PER_THREAD = 4 << 20
MIN_MAPPED_BYTES = 256 << 10
SWITCH_INTERVAL_SECONDS = 100e-6


def _round_capacity(byte_count: int) -> int:
    """Round up to four significant bits. Pages that are never written take no memory."""
    return byte_count + -byte_count % (1 << max(0, byte_count.bit_length() - 4))


def allocate_buffer(byte_count: int) -> Array:
    """Return zeroed bytes, on huge pages if `byte_count` is large."""
    if byte_count < MIN_MAPPED_BYTES:
        return np.zeros(byte_count, np.uint8)
    return np.frombuffer(map_memory(byte_count), np.uint8)


def compute_checksum(data: memoryview | bytes) -> int:
    """Return XXH3-64 of `data`. The native loop prefetches further ahead than the library's."""
    checksum = _hashes.hash_bytes(data)
    return xxh3_64_intdigest(data) if checksum is None else checksum


class ArrayChecksum:
    """Detects later changes of a contiguous `array`."""

    def __init__(self, array: Array, checksum: int | None = None) -> None:
        """`checksum` is the array's XXH3-64, if the caller has it."""
        self._data = array.reshape(-1).view(np.uint8).data
        self.checksum = compute_checksum(self._data) if checksum is None else checksum

    def is_intact(self) -> bool:
        return compute_checksum(self._data) == self.checksum


class BufferPool:
    """Reuses a buffer once no array or memoryview references it, which avoids page faults.

    It also serves a similar size, since updates with sparse gradients differ from step to step.
    """

    def __init__(self, max_free_count: int) -> None:
        self._max_free_count = max_free_count
        self._replaced_count = 0
        self._free: deque[mmap.mmap] = deque()
        self._mappings: weakref.WeakSet[mmap.mmap] = weakref.WeakSet()
        """The free mappings and those in use."""

    def _create_mapping(self, byte_count: int) -> mmap.mmap:
        mapping = map_memory(_round_capacity(byte_count))
        self._mappings.add(mapping)
        return mapping

    def _release_mapping(self, mapping: mmap.mmap) -> None:
        if self._replaced_count > 0:
            self._replaced_count -= 1
            return
        self._free.append(mapping)
        self._unmap_surplus()

    def _unmap_surplus(self) -> None:
        with suppress(IndexError):
            while len(self._free) > self._max_free_count:
                self._free.popleft()

    def acquire_buffer(self, byte_count: int, *, is_replacement: bool = False) -> Array:
        """Return `byte_count` uninitialized bytes.

        With `is_replacement`, a new mapping displaces the next one that is released.
        """
        if byte_count < MIN_MAPPED_BYTES:
            return np.empty(byte_count, np.uint8)
        try:
            mapping = self._free.pop()
        except IndexError:
            self._replaced_count += is_replacement and bool(self._mappings)
            mapping = self._create_mapping(byte_count)
        if not byte_count <= len(mapping) < 2 * byte_count:
            mapping = self._create_mapping(byte_count)
        # numpy makes `buffer` the base of every view that derives from it.
        buffer = np.frombuffer(mapping, np.uint8, byte_count)
        weakref.finalize(buffer, self._release_mapping, mapping)
        return buffer

    def reserve_buffers(self, buffer_count: int, byte_count: int) -> None:
        """Keep `buffer_count` buffers resident, those in use included. A later call overrides."""
        self._max_free_count = buffer_count
        self._unmap_surplus()
        while byte_count >= MIN_MAPPED_BYTES and len(self._mappings) < self._max_free_count:
            mapping = self._create_mapping(byte_count)
            np.frombuffer(mapping, np.uint8).fill(0)
            self._release_mapping(mapping)


@cache
def get_thread_limit() -> int:
    cpu_count = len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count()
    return min(MAX_THREAD_COUNT, cpu_count or 1)


def _create_executor() -> ThreadPoolExecutor:
    return ThreadPoolExecutor(MAX_THREAD_COUNT, "epochfence-memory")


class _Helpers:
    """The threads of `map_parallel`. Threads start on demand."""

    def __init__(self) -> None:
        self.executor = _create_executor()
        self._lock = threading.Lock()
        self._call_count = 0
        self._switch_seconds = sys.getswitchinterval()

    @contextmanager
    def shorten_switch_interval(self) -> Iterator[None]:
        """Beside a pure-Python thread, every item waits one switch interval for the GIL."""
        with self._lock:
            if not self._call_count:
                self._switch_seconds = sys.getswitchinterval()
                sys.setswitchinterval(min(self._switch_seconds, SWITCH_INTERVAL_SECONDS))
            self._call_count += 1
        try:
            yield
        finally:
            with self._lock:
                self._call_count -= 1
                if not self._call_count:
                    # The interpreter truncates to microseconds.
                    sys.setswitchinterval(self._switch_seconds + 1e-7)

    def reset_in_child(self) -> None:
        if self._call_count:
            sys.setswitchinterval(self._switch_seconds)
        self.executor, self._lock, self._call_count = _create_executor(), threading.Lock(), 0


_helpers = _Helpers()
shorten_switch_interval = _helpers.shorten_switch_interval
os.register_at_fork(after_in_child=_helpers.reset_in_child)


def stop_helper_threads() -> None:
    """End the threads of `map_parallel`. Concurrent and later calls still complete."""
    executor, _helpers.executor = _helpers.executor, _create_executor()
    executor.shutdown()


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

    # A cancelled helper stays in the executor's queue, where it must keep no array alive.
    arguments = [(function, items, results)]

    def process_items() -> None:
        process_item, inputs, outputs = arguments[0]
        for index in indexes:
            outputs[index] = process_item(inputs[index])

    futures = []
    with _helpers.shorten_switch_interval():
        with suppress(RuntimeError):  # The executor or the interpreter is shutting down.
            for _ in range(helper_count):
                futures.append(_helpers.executor.submit(process_items))
        try:
            process_items()
        finally:
            for future in futures:
                if not future.cancel():
                    future.result()
    arguments.clear()
    return results
