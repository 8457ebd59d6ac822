"""Withdraws the outputs of steps that a rollback or a restored backup has abandoned.

They may be the only copies of their steps, so they move into the work directory.
"""

import logging
from contextlib import suppress
from pathlib import Path
from uuid import uuid4

from epochfence.errors import ConfigurationError
from epochfence.frameworks.output import OutputWriter, read_record
from epochfence.frameworks.records import WriteRecord, compute_file_digest
from epochfence.frameworks.work_directory import (
    WORK_DIRECTORY_NAME,
    get_work_path,
    link_file,
    list_files,
    lock_path,
    sync_tree,
)
from epochfence.storage.files import sync_directory

logger = logging.getLogger(__name__)
_UNLISTED_OUTPUT_NAMES = (".model", ".state")
"""The paths of `write_files` whose records before version 4 identify no file."""


def _list_written_files(path: Path, record: WriteRecord) -> list[Path]:
    """Return the files that still have the content of `record`, relative to `path.parent`."""
    if record.files is not None:
        return [
            Path(name)
            for name, digest in record.files.items()
            if (file := path.parent / name).is_file() and compute_file_digest(file) == digest
        ]
    if path.name in _UNLISTED_OUTPUT_NAMES:
        raise ConfigurationError(
            f"{path.parent} has files of the abandoned step {record.step_index}, which an earlier "
            "release wrote without listing them; move that directory away, or delete "
            f"{get_work_path(path, 'record')} to keep them"
        )
    if path.is_dir():
        return [path.name / name for name in list_files(path)]
    return [Path(path.name)] if path.exists() else []


def _withdraw_output(path: Path, record: WriteRecord) -> None:
    if not (names := _list_written_files(path, record)):
        return
    (backup := get_work_path(path.with_name(uuid4().hex), "replaced")).mkdir()
    is_whole_directory = (
        path.is_dir()
        and not (path.is_symlink() or path.is_mount())
        and not any((path / WORK_DIRECTORY_NAME).glob("*.retained"))
        and set(names) == {path.name / name for name in list_files(path)}
    )
    if is_whole_directory:
        path.rename(backup / path.name)
    else:
        for name in names:
            link_file((path.parent / name).resolve(), backup / name)
        sync_tree(backup)
    sync_directory(backup)
    sync_directory(backup.parent)
    for name in () if is_whole_directory else names:
        (path.parent / name).unlink(missing_ok=True)
    logger.warning(
        "moved %s from %s to %s, since the job has abandoned step %d",
        ", ".join(sorted({name.parts[0] for name in names})),
        path.parent,
        backup,
        record.step_index,
    )


def withdraw_abandoned_outputs(writer: OutputWriter, parent: Path) -> None:
    """Call after `writer.restore_paths`, which replaces those that have a retained version."""
    for record_path in list((parent / WORK_DIRECTORY_NAME).glob("*.record")):
        path = parent / record_path.name.removesuffix(".record")
        with suppress(FileNotFoundError):  # Another group has not waited for the lock.
            if (record := read_record(path)) and writer.is_undone(path, record):
                with lock_path(path):
                    if read_record(path) == record:
                        _withdraw_output(path, record)
