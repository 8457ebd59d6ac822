"""Reads the current records of a service's log. `quorum.log` validates and writes that log."""

import shutil
import sqlite3
import tempfile
import zlib
from collections.abc import Iterable
from contextlib import closing
from pathlib import Path

import msgspec

from epochfence.errors import StorageError
from epochfence.protocol.records import (
    CommitRecord,
    EpochRecord,
    LogRecord,
    ScheduleRevision,
    TransferRecord,
    find_newest_revision,
)
from epochfence.recovery.head import LoggedHead

LOG_FILE_NAME = "quorum.sqlite3"
_decoder: msgspec.msgpack.Decoder[LogRecord] = msgspec.msgpack.Decoder(LogRecord)


def read_current_records(database: sqlite3.Connection) -> list[LogRecord]:
    """Return the last record of each kind, and all transfer records of the last epoch."""
    rows = database.execute(
        """
        SELECT payload, crc FROM records
        WHERE sequence IN (SELECT max(sequence) FROM records WHERE kind != :transfer
                           GROUP BY kind)
           OR kind = :transfer AND sequence >
              (SELECT coalesce(max(sequence), 0) FROM records WHERE kind = :epoch)
        ORDER BY sequence
        """,
        {"transfer": TransferRecord.__name__, "epoch": EpochRecord.__name__},
    ).fetchall()
    if any(not isinstance(data, bytes) or zlib.crc32(data) != crc for data, crc in rows):
        raise ValueError("a record has an incorrect CRC-32")
    return [_decoder.decode(payload) for payload, _ in rows]


def find_logged_head(records: Iterable[LogRecord]) -> LoggedHead:
    epoch = commit = revision = None
    for record in records:
        if isinstance(record, EpochRecord):
            epoch = record
        elif isinstance(record, CommitRecord):
            commit = record
        elif isinstance(record, ScheduleRevision):
            revision = record
    return LoggedHead(epoch, commit, find_newest_revision(epoch, [revision]) if epoch else None)


def read_logged_head(path: Path) -> LoggedHead:
    """Read a copy of the log at `path`, since SQLite would change the files of a backup."""
    try:
        with tempfile.TemporaryDirectory() as directory:
            for source in (path, *path.parent.glob(f"{path.name}-wal")):
                shutil.copyfile(source, Path(directory, source.name))
            with closing(sqlite3.connect(Path(directory, path.name))) as database:
                return find_logged_head(read_current_records(database))
    except (OSError, ValueError, sqlite3.Error, msgspec.DecodeError) as error:
        raise StorageError(f"cannot read {path}: {error}") from error
