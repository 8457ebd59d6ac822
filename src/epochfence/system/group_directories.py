"""Finds the groups that have stored a job in a data directory."""

import os
import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path


def iter_stored_groups(data_directory: Path, max_probe_count: int | None = None) -> Iterator[int]:
    """Yield the groups that are bound to a job, highest first. Unreadable ones are omitted."""
    names: list[str] = []
    with suppress(OSError):
        names = os.listdir(data_directory)
    groups = [
        int(match[1]) for name in names if (match := re.fullmatch(r"group-([0-9]{1,5})", name))
    ]
    for group in sorted(groups, reverse=True)[:max_probe_count]:
        if os.path.exists(data_directory / f"group-{group}" / "rank-0" / "job"):
            yield group
