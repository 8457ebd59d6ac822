"""Delays the chunks of an upload or export until the link is idle, unless it hardly ever is."""

import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

MAX_PAUSE_SECONDS = 1.0
"""A chunk waits this long for a running all-reduce, so that an upload ends beside a long one."""
POLL_SECONDS = 0.005
SATURATED_FRACTION = 0.75
"""Above it, pauses cost more than the idle time gains (journal/uploads-and-the-witness.md)."""
MIN_REDUCTION_COUNT = 2
"""Before this many have ended, a long computation may follow the running all-reduce."""


class LinkUsage:
    """Counts the samples in which an all-reduce was running."""

    def __init__(self) -> None:
        self._sample_count = self._busy_count = self._ended_count = 0
        self._was_reducing = False
        self.is_saturated = False

    def add_sample(self, is_reducing: bool) -> None:
        self._sample_count += 1
        self._busy_count += is_reducing
        self._ended_count += self._was_reducing and not is_reducing
        self._was_reducing = is_reducing
        self.is_saturated = (
            self._ended_count >= MIN_REDUCTION_COUNT
            and self._busy_count >= SATURATED_FRACTION * self._sample_count
        )


@contextmanager
def pace_transfer(
    is_reducing: Callable[[], bool], cancelled: threading.Event
) -> Iterator[Callable[[], None]]:
    """Yield the function that a thread calls before it transfers a chunk."""
    usage, finished = LinkUsage(), threading.Event()

    def sample_link() -> None:
        while not finished.wait(POLL_SECONDS):
            usage.add_sample(is_reducing())

    def wait_for_link() -> None:
        deadline = time.monotonic() + MAX_PAUSE_SECONDS
        while is_reducing() and not usage.is_saturated and time.monotonic() < deadline:
            if cancelled.wait(POLL_SECONDS):
                return

    threading.Thread(target=sample_link, name="epochfence-pacing", daemon=True).start()
    try:
        yield wait_for_link
    finally:
        finished.set()
