"""Lets Gloo's worker threads finish before the interpreter shuts down.

A worker frees the tensors of a collective after its caller has gone on, and needs the GIL for that.
If it asks for the GIL during finalization, the process aborts.
"""

import time
from contextlib import suppress
from pathlib import Path

TIMEOUT_SECONDS = 5.0
POLL_SECONDS = 0.005
IDLE_POLL_COUNT = 3
"""A worker that waits for the GIL is asleep too, but it runs between two polls."""


def _is_worker_running() -> bool:
    for path in Path("/proc/self/task").iterdir():
        with suppress(OSError):
            if b"(pt_gloo_runloop) R" in (path / "stat").read_bytes():
                return True
    return False


def wait_for_gloo_workers() -> None:
    deadline, idle_count = time.monotonic() + TIMEOUT_SECONDS, 0
    while idle_count < IDLE_POLL_COUNT and time.monotonic() < deadline:
        time.sleep(POLL_SECONDS)
        idle_count = 0 if _is_worker_running() else idle_count + 1
