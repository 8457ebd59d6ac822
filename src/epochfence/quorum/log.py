"""The service's durable log: one SQLite table of checksummed records."""

import logging
import os
import shutil
import sqlite3
import tempfile
import time
import zlib
from collections.abc import Sequence
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import get_args

import msgspec
from msgspec.structs import replace

from epochfence.errors import StorageError
from epochfence.protocol.records import (
    CommitRecord,
    LogRecord,
    TermRecord,
)
from epochfence.quorum.log_reserve import LogReserve
from epochfence.recovery.logs import LOG_FILE_NAME, read_current_records
from epochfence.system.directories import copy_linked_file, create_directory
from epochfence.system.directory_lock import DirectoryLock, DirectoryLockedError

logger = logging.getLogger(__name__)
FORMAT_VERSION = 11
"""Each version (1, 2, 4, 7, 8, 11) has an odd number of set bits, so a flipped bit yields none."""
ORIGIN_FILE_NAME = "origin"
"""An empty file that is never written. No copy of it has its inode's change time."""
RETAINED_RECORD_COUNT = 100_000
PRUNE_INTERVAL = 1000
REOPEN_DELAY_SECONDS = 0.25
"""Lets a recursive deletion of the directory end."""
_CORRUPTION_CODES = (sqlite3.SQLITE_ERROR, sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)
_COLUMNS = [
    (b"sequence", b"INTEGER", 1),
    (b"kind", b"TEXT", 0),
    (b"payload", b"BLOB", 0),
    (b"crc", b"INTEGER", 0),
]
_WRITE_VERSION_OFFSET = 18


class _CorruptLogError(StorageError):
    """SQLite, or a check of its result, rejected the log."""


def _check_structure(database: sqlite3.Connection) -> None:
    if (verdict := database.execute("PRAGMA integrity_check(1)").fetchone()[0]) != b"ok":
        raise ValueError(f"the integrity check returned {verdict!r}")
    columns = database.execute("SELECT name, type, pk FROM pragma_table_info('records')").fetchall()
    if columns != _COLUMNS:
        raise ValueError(f"the table has the columns {columns}")
    kinds = {kind for (kind,) in database.execute("SELECT DISTINCT quote(kind) FROM records")}
    if unknown := kinds - {f"'{kind.__name__}'".encode() for kind in get_args(LogRecord)}:
        raise ValueError(f"a record has the unknown kind {min(unknown)!r}")


def _read_log(path: Path) -> list[LogRecord]:
    """Return the current records. An absent file is created, for its owner only."""
    with open(os.open(path, os.O_RDONLY | os.O_CREAT, 0o600), "rb") as file:
        write_version = os.pread(file.fileno(), 1, _WRITE_VERSION_OFFSET)
    try:
        with closing(sqlite3.connect(path)) as database:
            database.text_factory = bytes
            version = database.execute("PRAGMA user_version").fetchone()[0] & 0xFFFFFFFF
            if version and version.bit_count() % 2 == 0:
                raise ValueError(f"format {version} has even parity")
            if version > FORMAT_VERSION:
                raise StorageError(f"{path} has format {version}, expected {FORMAT_VERSION}")
            if write_version > b"\x02":  # SQLite would open the file as read-only.
                raise ValueError(f"the SQLite write version is {write_version[0]}")
            if not version and not database.execute("SELECT 1 FROM sqlite_master").fetchall():
                return []
            _check_structure(database)
            return read_current_records(database)
    except sqlite3.DatabaseError as error:
        if error.sqlite_errorcode & 0xFF not in _CORRUPTION_CODES:
            raise
        raise _CorruptLogError(f"{path} is corrupt ({error})") from error
    except (ValueError, msgspec.DecodeError) as error:
        raise _CorruptLogError(f"{path} is corrupt ({error})") from error


def _confirm_corruption(path: Path) -> None:
    """Raise unless a copy is corrupt too, because SQLite also reports EIO as corruption."""
    with tempfile.TemporaryDirectory() as directory:
        for source in (path, *path.parent.glob(f"{path.name}-wal")):
            shutil.copyfile(source, Path(directory, source.name))
        try:
            _read_log(Path(directory, path.name))
        except _CorruptLogError:
            return
    raise StorageError(f"cannot open {path}: a read failed, but its contents are valid; try again")


def _copy_linked_files(path: Path) -> None:
    for suffix in ("", "-wal", "-shm"):
        copy_linked_file(path.with_name(path.name + suffix))


def _read_or_replace_log(path: Path) -> list[LogRecord]:
    _copy_linked_files(path)
    try:
        return _read_log(path)
    except _CorruptLogError as error:
        _confirm_corruption(path)
        # The groups remember the history, so a corrupt log is the same as an empty one.
        backup_name = f"{path.name}.corrupt-{time.time_ns()}"
        logger.error("%s; renaming it to %s", error, backup_name)
    for source in (*path.parent.glob(f"{path.name}-*"), path):
        source.rename(source.with_name(source.name.replace(path.name, backup_name)))
    return _read_log(path)


def _compute_origin_checksum(path: Path) -> int:
    """Return 31 bits that differ between the log at `path` and any copy of its files."""
    origin_path = path.with_name(ORIGIN_FILE_NAME)
    with suppress(FileExistsError):
        origin_path.touch(0o600, exist_ok=False)
    identity = (path.parent.stat().st_ino, path.stat().st_ino, origin_path.stat().st_ctime_ns)
    return zlib.crc32(repr(identity).encode()) >> 1


class ServiceLog:
    """Holds an exclusive lock on `directory` until closed."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / LOG_FILE_NAME
        self._append_count = 0
        self._reserve = LogReserve(directory)
        self._open_log()

    def _open_log(self) -> None:
        directory = self._path.parent
        try:
            create_directory(directory)
            lock = DirectoryLock(directory, is_blocking=False)
        except DirectoryLockedError:
            raise StorageError(f"another service uses data directory {directory}") from None
        except OSError as error:
            raise StorageError(f"cannot open data directory {directory}: {error}") from error
        with ExitStack() as stack:
            stack.callback(lock.release)
            try:
                self.initial_records = self._reserve.retry_write(
                    lambda: _read_or_replace_log(self._path)
                )
                self._database = stack.enter_context(closing(sqlite3.connect(self._path)))
                self._reserve.retry_write(self._create_table)
                self._reserve.retry_write(self._clear_copied_log_id)
                self._file_status = self._path.stat()
            except (OSError, sqlite3.Error) as error:
                raise StorageError(f"cannot open {self._path}: {error}") from error
            self._reserve.allocate_space()
            stack.callback(self._reserve.delete_file)
            self._resources = stack.pop_all()

    def _create_table(self) -> None:
        self._database.executescript(
            f"""
            PRAGMA journal_mode = WAL;
            PRAGMA synchronous = FULL;
            CREATE TABLE IF NOT EXISTS records (
                sequence INTEGER PRIMARY KEY, kind TEXT, payload BLOB, crc INTEGER
            );
            PRAGMA user_version = {FORMAT_VERSION};
            """
        )

    def _clear_copied_log_id(self) -> None:
        """A recovery trusts the log with the newest epoch's `log_id`, but a copy may be old."""
        checksum = _compute_origin_checksum(self._path)
        if self._database.execute("PRAGMA application_id").fetchone()[0] == checksum:
            return
        for index, record in enumerate(self.initial_records):
            if isinstance(record, TermRecord) and record.log_id:
                cleared = replace(record, log_id=0)
                self._insert_payloads([(TermRecord.__name__, msgspec.msgpack.encode(cleared))])
                self.initial_records[index] = cleared
        self._database.execute(f"PRAGMA application_id = {checksum}")

    def _reopen_linked_files(self) -> None:
        """Leave the open files to their backup. SQLite's close does not write a replaced file."""
        self._reserve.retry_write(lambda: _copy_linked_files(self._path))
        self.close()
        self._open_log()

    def _reopen_if_needed(self) -> list[LogRecord]:
        """Return the records that a recreated log lacks. SQLite goes on writing a deleted file."""
        try:
            with suppress(FileNotFoundError):
                if os.path.samestat(self._file_status, file_status := self._path.stat()):
                    if file_status.st_nlink > 1:
                        self._reopen_linked_files()
                    return []
            records = read_current_records(self._database)
        except (OSError, ValueError, sqlite3.Error) as error:
            raise StorageError(f"cannot write {self._path}: {error}") from error
        logger.warning("%s was deleted; rewriting its current records", self._path)
        with suppress(sqlite3.Error):  # If it was only moved, it is a copy from now on.
            self._database.execute("PRAGMA application_id = 0")
        self.close()
        time.sleep(REOPEN_DELAY_SECONDS)
        self._open_log()
        return records

    def append_records(self, records: Sequence[LogRecord]) -> None:
        """Write `records` in one transaction that is durable on return."""
        records = [*self._reopen_if_needed(), *records]
        payloads = [(type(record).__name__, msgspec.msgpack.encode(record)) for record in records]
        self._append_count += 1
        try:
            self._reserve.retry_write(lambda: self._insert_payloads(payloads))
        except sqlite3.Error as error:
            raise StorageError(f"cannot write {self._path}: {error}") from error
        if not self._reserve.is_allocated:
            self._reserve.allocate_space()

    def _insert_payloads(self, payloads: list[tuple[str, bytes]]) -> None:
        with self._database:
            self._database.executemany(
                "INSERT INTO records (kind, payload, crc) VALUES (?, ?, ?)",
                [(kind, payload, zlib.crc32(payload)) for kind, payload in payloads],
            )
            if self._append_count % PRUNE_INTERVAL == 0:
                self._prune_commits()

    def _prune_commits(self) -> None:
        self._database.execute(
            """
            DELETE FROM records WHERE kind = :commit AND sequence < (
                SELECT sequence - :retained FROM records WHERE kind = :commit
                ORDER BY sequence DESC LIMIT 1)
            """,
            {"commit": CommitRecord.__name__, "retained": RETAINED_RECORD_COUNT},
        )

    def close(self) -> None:
        self._resources.close()
