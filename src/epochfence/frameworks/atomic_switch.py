"""Replaces several files of a directory at once, so that no crash leaves a mix of two versions.

The directory itself cannot be exchanged, since it may be a mount point or hold other files. So each
file first becomes a symbolic link through `current`, a link in a *view* that holds both versions.
One rename points `current` at the new version, and the new files then replace their links.

Every rename starts in the directory of `prepare_switch`. So each happens once, any process can
complete the sequence, and renaming that directory fences a paused process.
"""

import errno
import os
import shutil
from contextlib import suppress
from pathlib import Path
from uuid import uuid4

from epochfence.frameworks.work_directory import (
    WORK_DIRECTORY_NAME,
    link_file,
    link_replaced_files,
    list_files,
    move_entries,
    sync_tree,
)
from epochfence.storage.files import sync_directory

_UNSUPPORTED_ERRNOS = frozenset({errno.EPERM, errno.ENOSYS, errno.EOPNOTSUPP, errno.ENOTSUP})


def _needs_several_renames(source: Path, destination: Path) -> bool:
    entries = list(source.iterdir())
    is_one_new_entry = len(entries) == 1 and not (destination / entries[0].name).exists()
    return not is_one_new_entry and len(list_files(source)) > 1


def prepare_switch(directory: Path, parent: Path, destination: Path) -> bool:
    """Prepare to move the entries of `directory / "files"` into `destination`.

    The view will be in the work directory of `parent`. Return False if the move will not be atomic,
    because the file system has no symbolic links.
    """
    source = directory / "files"
    if (directory / "switch").exists() or not _needs_several_renames(source, destination):
        return True
    switch_id = uuid4().hex
    (switch := directory / switch_id).mkdir()
    try:
        (switch / f"{switch_id}.next").symlink_to("new")
    except OSError as error:
        if error.errno not in _UNSUPPORTED_ERRNOS:
            raise
        return False
    (view := switch / f"{switch_id}.view").mkdir()
    published_view = (parent / WORK_DIRECTORY_NAME).resolve() / view.name
    relative_destination = os.path.relpath(destination.resolve(), published_view)
    (view / "destination").write_bytes(os.fsencode(relative_destination))
    link_replaced_files(source, destination, view / "old")
    (view / "current").symlink_to("old")
    for name in list_files(source):
        link_file(source / name, view / "new" / name)
        (link := switch / "links" / name).parent.mkdir(parents=True, exist_ok=True)
        link_directory = (destination / name).parent.resolve()
        link.symlink_to(os.path.relpath(published_view / "current" / name, link_directory))
    sync_tree(switch)
    sync_directory(switch)
    switch.rename(directory / "switch")
    sync_directory(directory)
    return True


def switch_files(directory: Path, destination: Path) -> None:
    """Run or complete the prepared move. `directory` must be in the view's work directory."""
    switch, work_directory = directory / "switch", directory.parent
    for next_link in list(switch.glob("*.next")):
        view = work_directory / f"{next_link.stem}.view"
        with suppress(FileNotFoundError):  # Another process has moved it.
            (switch / view.name).rename(view)
        sync_directory(work_directory)
        move_entries(switch / "links", destination)
        with suppress(FileNotFoundError):
            next_link.replace(view / "current")
            sync_directory(view)
    move_entries(directory / "files", destination)


def _has_links(view: Path) -> bool:
    destination = view / os.fsdecode((view / "destination").read_bytes())
    for name in list_files(view / "new"):
        with suppress(OSError):  # The file is absent, or no link.
            if view.name in (destination / name).readlink().parts:
                return True
    return False


def delete_unused_views(parent: Path) -> None:
    """Delete the views in the work directory of `parent` to which no file links or will link."""
    work_directory = parent / WORK_DIRECTORY_NAME
    for view in list(work_directory.glob("*.view")):
        with suppress(FileNotFoundError):  # Another process is deleting it.
            pending_ids = {link.stem for link in work_directory.glob("*/switch/*.next")}
            if view.stem not in pending_ids and not _has_links(view):
                shutil.rmtree(view, ignore_errors=True)
