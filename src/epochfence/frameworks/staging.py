"""Complete copies of an output, which any process can rename into place or revoke.

All renames of a write, including that of its record, start in its staging directory. Renaming that
directory therefore fences a paused writer, and a crashed writer's remaining files are not lost.
"""

import errno
import os
import shutil
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path
from uuid import uuid4

from epochfence.frameworks.atomic_switch import delete_unused_views, switch_files
from epochfence.frameworks.records import (
    WriteRecord,
    compute_file_digest,
    load_record,
    store_record,
)
from epochfence.frameworks.work_directory import (
    WORK_DIRECTORY_NAME,
    get_work_path,
    list_files,
    sync_parents,
    sync_tree,
)
from epochfence.storage.files import sync_directory


@dataclass(frozen=True)
class StagedWrite:
    directory: Path
    path: Path
    record: WriteRecord


def commit_directory(temporary: Path, parent: Path, suffix: str) -> None:
    """Durably move `temporary` into the work directory of `parent`, under a unique name."""
    sync_tree(temporary)
    sync_directory(temporary)
    temporary.rename(get_work_path(parent / uuid4().hex, suffix))
    sync_directory(parent / WORK_DIRECTORY_NAME)


def stage_write(temporary: Path, parent: Path, path: Path, record: WriteRecord) -> None:
    """`temporary / "files"` has new entries of `path.parent`. `parent` is that or `path`."""
    (temporary / "name").write_bytes(os.fsencode(path.relative_to(parent)))
    files = {str(name): temporary / "files" / name for name in list_files(temporary / "files")}
    digests = {name: compute_file_digest(file) for name, file in files.items() if file.is_file()}
    store_record(temporary / "record", replace(record, files=digests))
    commit_directory(temporary, parent, "staged")


def list_staged_writes(parent: Path) -> list[StagedWrite]:
    writes = []
    for directory in (parent / WORK_DIRECTORY_NAME).glob("*.staged"):
        with suppress(FileNotFoundError):  # Another process has published or revoked it.
            path = parent / os.fsdecode((directory / "name").read_bytes())
            if record := load_record(directory / "record"):
                writes.append(StagedWrite(directory, path, record))
    return writes


def _publish_record(write: StagedWrite) -> None:
    record_path = get_work_path(write.path, "record")
    try:
        (write.directory / "record").replace(record_path)
    except OSError as error:
        if error.errno != errno.EXDEV:
            raise
        if (write.directory / "record").exists():  # `write.path` is a mount point.
            store_record(record_path, write.record)
    sync_directory(record_path.parent)


def _revoke_write(write: StagedWrite) -> None:
    with suppress(FileNotFoundError):
        revoked = write.directory.rename(write.directory.with_suffix(".revoked"))
        shutil.rmtree(revoked, ignore_errors=True)


def publish_writes(path: Path, is_outdated: Callable[[WriteRecord], bool]) -> None:
    """Revoke the staged writes of `path` except the newest, and then complete that one."""
    writes = [w for each in (path.parent, path) for w in list_staged_writes(each) if w.path == path]
    writes.sort(
        key=lambda write: (write.record.sort_key, write.record.write_index, write.directory.name)
    )
    for write in writes:
        try:
            if write is writes[-1] and not is_outdated(write.record):
                switch_files(write.directory, path.parent)
                sync_parents(path.parent)
                _publish_record(write)
        except OSError:
            # Without its record, another process has published or revoked the write.
            if (write.directory / "record").exists():
                _revoke_write(write)  # Each later start would fail in the same way.
                raise
        _revoke_write(write)
        delete_unused_views(write.directory.parents[1])
