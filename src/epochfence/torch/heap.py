"""Keeps the memory of one step's activations resident for the next step."""

import ctypes
import os
import platform
from collections.abc import Iterator
from contextlib import contextmanager

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3
_UNLIMITED = -1
MAX_HEAP_ALLOCATION_BYTES = 32 << 20
"""The limit of glibc's adaptive threshold, which any call of `mallopt` turns off."""
MIN_TRIMMED_GROWTH_BYTES = 128 << 20


def trim_heap() -> None:
    """Return the heap's free pages to the kernel."""
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        malloc_trim(0)


class HeapTrimmer:
    """Trims the heap after each step in which it has grown.

    In glibc 2.36, an aligned allocation does not fit the hole that an equal one has left. The
    heap then grows by most of a gradient, while the holes stay resident.
    """

    def __init__(self) -> None:
        self._sbrk = getattr(ctypes.CDLL(None), "sbrk", None)
        if self._sbrk:
            self._sbrk.argtypes, self._sbrk.restype = [ctypes.c_ssize_t], ctypes.c_ssize_t
        self._heap_end = self._find_heap_end()

    def _find_heap_end(self) -> int:
        return int(self._sbrk(0)) if self._sbrk else 0

    def trim_after_growth(self) -> None:
        if (heap_end := self._find_heap_end()) - self._heap_end >= MIN_TRIMMED_GROWTH_BYTES:
            self._heap_end = heap_end
            trim_heap()


@contextmanager
def disable_heap_trimming() -> Iterator[None]:
    """Does nothing if the environment configures glibc's allocator.

    The optimizer's state and the core's buffers are outside the heap, so its top is free after a
    step. glibc would return that to the kernel, and the next step would fault it in page by page.
    """
    is_configured = "glibc.malloc." in os.environ.get("GLIBC_TUNABLES", "") or any(
        f"MALLOC_{name}_THRESHOLD_" in os.environ for name in ("TRIM", "MMAP")
    )
    if is_configured or platform.libc_ver()[0] != "glibc":
        yield
        return
    mallopt = ctypes.CDLL(None).mallopt
    mallopt(_M_MMAP_THRESHOLD, MAX_HEAP_ALLOCATION_BYTES)
    mallopt(_M_TRIM_THRESHOLD, _UNLIMITED)
    try:
        yield
    finally:
        mallopt(_M_TRIM_THRESHOLD, 2 * MAX_HEAP_ALLOCATION_BYTES)  # The adaptive ratio.
