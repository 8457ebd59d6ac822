"""Locks and temporary files beside a job's outputs, which other jobs may share."""

import fcntl
import logging
import os
import shutil
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from uuid import uuid4

from epochfence.storage.files import open_descriptor, sync_data, sync_directory

logger = logging.getLogger(__name__)
WORK_DIRECTORY_NAME = ".epochfence-writes"
LOCK_TIMEOUT_SECONDS = 30.0
"""A writer may be paused, so a group then writes its own copy. Renames keep that safe."""
_POLL_SECONDS = 0.02


def get_work_path(path: Path, suffix: str) -> Path:
    return path.absolute().parent / WORK_DIRECTORY_NAME / f"{path.name}.{suffix}"


@contextmanager
def lock_path(path: Path, *, has_timeout: bool = True) -> Iterator[None]:
    """With `has_timeout`, the block runs unlocked after LOCK_TIMEOUT_SECONDS with no renewal."""
    deadline = time.monotonic() + LOCK_TIMEOUT_SECONDS
    lock = get_work_path(path, "lock")
    lock.parent.mkdir(parents=True, exist_ok=True)
    with lock.open("a") as file:
        renewal_time = os.fstat(file.fileno()).st_mtime_ns
        while time.monotonic() < deadline:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                time.sleep(_POLL_SECONDS)
            if (modification_time := os.fstat(file.fileno()).st_mtime_ns) != renewal_time:
                renewal_time, deadline = modification_time, time.monotonic() + LOCK_TIMEOUT_SECONDS
        else:
            if not has_timeout:
                logger.warning("waiting until another process unlocks %s or exits", lock)
                fcntl.flock(file, fcntl.LOCK_EX)
        try:
            yield
        finally:
            fcntl.flock(file, fcntl.LOCK_UN)  # A forked worker may share the descriptor.


@contextmanager
def renew_lock(path: Path) -> Iterator[None]:
    """Restart the timeout of those that wait in `lock_path(path)`, while this process runs."""
    is_released = threading.Event()

    def touch_lock() -> None:
        while not is_released.wait(LOCK_TIMEOUT_SECONDS / 30):
            get_work_path(path, "lock").touch()

    (thread := threading.Thread(target=touch_lock, name="lock-renewal", daemon=True)).start()
    try:
        yield
    finally:
        is_released.set()
        thread.join()


@contextmanager
def create_temporary_directory(parent: Path, group: int) -> Iterator[Path]:
    """Yield an empty directory, and delete those that killed processes of `group` have left."""
    work_directory = parent.absolute() / WORK_DIRECTORY_NAME
    for lock in list(work_directory.glob(f"group-{group}-*.partial/lock")):
        with suppress(OSError), lock.open("r+") as file:
            if file.read():
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                shutil.rmtree(lock.parent, ignore_errors=True)
    directory = work_directory / f"group-{group}-{uuid4().hex}.partial"
    (directory / "files").mkdir(parents=True)
    try:
        with (directory / "lock").open("w") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            print("locked", file=file, flush=True)
            yield directory / "files"
    finally:
        shutil.rmtree(directory, ignore_errors=True)


def sync_tree(directory: Path) -> None:
    for path in directory.rglob("*"):
        if path.is_dir():
            sync_directory(path)
        elif path.is_file():
            with open_descriptor(path) as descriptor:
                sync_data(descriptor)


def sync_parents(directory: Path) -> None:
    """Any of them may be new, up to the root of the file system."""
    directory = directory.resolve()
    while not directory.is_mount():
        directory = directory.parent
        with suppress(PermissionError):
            sync_directory(directory)


def list_files(directory: Path) -> list[Path]:
    """Return the relative paths of the files below `directory`, except in work directories."""
    names = []
    for parent, subdirectories, file_names in os.walk(directory):
        if WORK_DIRECTORY_NAME in subdirectories:
            subdirectories.remove(WORK_DIRECTORY_NAME)
        names += [Path(parent, name).relative_to(directory) for name in file_names]
    return sorted(names)


def link_file(source: Path, target: Path) -> None:
    target.parent.mkdir(parents=True, exist_ok=True)
    try:
        os.link(source, target)
    except OSError:  # The file system has no hard links.
        shutil.copyfile(source, target)


def link_replaced_files(source: Path, destination: Path, backup: Path) -> None:
    """Add to `backup` the files that `move_entries(source, destination)` would replace."""
    backup.mkdir()
    for entry in source.iterdir():
        target = destination / entry.name
        if entry.is_dir():
            link_replaced_files(entry, target, backup / entry.name)
        elif target.is_file():
            with suppress(FileNotFoundError):
                # After an interrupted `switch_files`, `target` is a relative symbolic link.
                link_file(target.resolve(), backup / entry.name)


def move_entries(source: Path, destination: Path) -> None:
    """A new subdirectory appears whole. An existing one keeps its other files."""
    for entry in list(source.iterdir()):
        target = destination / entry.name
        try:
            entry.replace(target)
        except FileNotFoundError:
            if os.path.lexists(entry):  # Otherwise, another process has moved it.
                raise
        except OSError:
            if entry.is_symlink() or entry.is_file() or not target.is_dir():
                raise
            move_entries(entry, target)
    sync_directory(destination)
