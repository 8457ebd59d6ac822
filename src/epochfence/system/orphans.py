"""Reaps the orphans that a container's PID 1 inherits."""

import os
import threading
import time
from contextlib import suppress

SCAN_INTERVAL_SECONDS = 2.0
"""The code that has started a child gets this long to collect its exit code."""


def _list_zombies() -> set[int]:
    zombies = set()
    for pid in map(int, filter(str.isdecimal, os.listdir("/proc"))):
        with suppress(ChildProcessError):
            if os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                zombies.add(pid)
    return zombies


def _reap_orphans() -> None:
    previous: set[int] = set()
    while True:
        time.sleep(SCAN_INTERVAL_SECONDS)
        zombies = _list_zombies()
        for pid in zombies & previous:
            with suppress(ChildProcessError):
                os.waitpid(pid, os.WNOHANG)
        previous = zombies - previous


def start_orphan_reaper() -> None:
    """Do nothing unless this process is PID 1."""
    if os.getpid() == 1:
        threading.Thread(target=_reap_orphans, name="orphan-reaper", daemon=True).start()
