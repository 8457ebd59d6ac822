"""Detects a file system that is configured, but not mounted."""

import os
import re
from pathlib import Path

CONFIGURED_TABLE_PATH = Path("/etc/fstab")
MOUNTED_TABLE_PATH = Path("/proc/self/mounts")


def _read_mount_points(table_path: Path) -> set[Path]:
    """No entry is resolved, since any other mount of the machine may hang."""
    rows = (line.split() for line in table_path.read_bytes().splitlines())
    names = (row[1] for row in rows if len(row) > 1 and not row[0].startswith(b"#"))
    return {
        Path(os.fsdecode(re.sub(rb"\\([0-3][0-7]{2})", lambda m: bytes([int(m[1], 8)]), name)))
        for name in names
    }


def find_absent_mount(directory: Path) -> Path | None:
    """Return the mount point in /etc/fstab that would contain `directory`, if it is unmounted."""
    try:
        configured = _read_mount_points(CONFIGURED_TABLE_PATH)
        mounted = _read_mount_points(MOUNTED_TABLE_PATH)
    except OSError:
        return None  # A container may lack either table.
    resolved = directory.resolve()
    for path in (resolved, *resolved.parents)[:-1]:  # A chroot's table lacks the root directory.
        if path in mounted:
            return None
        if path in configured:
            return path
    return None
