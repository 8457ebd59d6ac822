"""Releases a program's iterators outside the step.

A Hugging Face stream of shuffled or interleaved Parquet files sleeps for 5 s in its finalizer.
"""

import threading
from contextlib import suppress

THREAD_NAME = "epochfence-finalizer"
JOIN_TIMEOUT_SECONDS = 0.5


def release_references(references: list[object]) -> None:
    """Clear `references` on another thread. The caller must have no other reference to an entry.

    An ordinary finalizer ends before this returns, so that it cannot race with the next read.
    """
    has_slow_finalizer = any(thread.name == THREAD_NAME for thread in threading.enumerate())
    # It is no daemon, since pyarrow can hang if the interpreter exits during that sleep.
    thread = threading.Thread(target=references.clear, name=THREAD_NAME, daemon=False)
    with suppress(RuntimeError):  # At the limit on threads, the caller's thread finalizes.
        thread.start()
        thread.join(0 if has_slow_finalizer else JOIN_TIMEOUT_SECONDS)
