"""Creates directories that survive a power loss."""

import os
import shutil
from pathlib import Path


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    except OSError as error:
        error.strerror, error.filename = f"fsync: {error.strerror}", str(directory)
        raise
    finally:
        os.close(descriptor)


def create_directory(directory: Path) -> None:
    """Create `directory` and its parents, and sync every entry of its path."""
    for path in reversed((directory, *directory.parents)):
        if not path.is_dir():
            path.mkdir(0o700, exist_ok=True)
    # Also the existing ones: a script's `mkdir -p`, or a process that crashed, has not synced them.
    path = directory.resolve()
    while not os.path.ismount(path):
        path = path.parent
        if os.access(path, os.R_OK | os.W_OK):
            sync_directory(path)


def copy_linked_file(path: Path) -> None:
    """Replace `path` with a copy if it has a hard link, so that a write changes no backup."""
    if path.exists() and path.stat().st_nlink > 1:
        copy = Path(shutil.copy(path, path.with_suffix(".partial")))
        with copy.open("rb") as file:
            os.fsync(file.fileno())
        copy.replace(path)
        sync_directory(path.parent)
