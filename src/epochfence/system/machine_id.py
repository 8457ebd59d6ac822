"""Identifies the machine of this process, whichever of its addresses the process uses."""

import os
from functools import cache
from pathlib import Path


@cache
def read_machine_id() -> tuple[str, str]:
    """Return the ids of the running kernel and of this process's network namespace.

    Both are empty in a sandbox that hides them, as systemd's `ProcSubset=pid` does.
    """
    try:
        kernel_id = Path("/proc/sys/kernel/random/boot_id").read_text()[:13]  # 48 random bits.
        return kernel_id, f"{kernel_id}-{os.stat('/proc/self/ns/net').st_ino:x}"
    except OSError:
        return "", ""
