"""Finds the groups that have stored a job in a data directory."""

import os
import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from epochfence.errors import StorageError
from epochfence.storage.record_file import RecordFile

MAX_PROBE_COUNT = 64
"""Every leader of a new job probes, perhaps on one shared file system."""


def _has_job(rank_directory: Path) -> bool:
    with suppress(OSError, StorageError):
        return RecordFile(rank_directory / "job", str, is_read_only=True).load() is not None
    return False


def iter_stored_groups(data_directory: Path, max_probe_count: int | None = None) -> Iterator[int]:
    """Yield the groups that are bound to a job, highest first. Unreadable ones are omitted."""
    names: list[str] = []
    with suppress(OSError):
        names = os.listdir(data_directory)
    groups = [
        int(match[1]) for name in names if (match := re.fullmatch(r"group-([0-9]{1,5})", name))
    ]
    for group in sorted(groups, reverse=True)[:max_probe_count]:
        if any(map(_has_job, data_directory.glob(f"group-{group}/rank-*"))):
            yield group


def find_stored_sibling(rank_directory: Path) -> int | None:
    """Return the highest stored group beside an empty `rank_directory`."""
    if _has_job(rank_directory):
        return None
    return next(iter_stored_groups(rank_directory.parent.parent, MAX_PROBE_COUNT), None)
