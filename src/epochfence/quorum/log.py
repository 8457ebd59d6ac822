"""The service's durable log: one SQLite table of checksummed records."""

import fcntl
import logging
import os
import sqlite3
import time
import zlib
from collections.abc import Sequence
from pathlib import Path

import msgspec

from epochfence.errors import StorageError
from epochfence.protocol.records import (
    CommitRecord,
    EpochRecord,
    LogRecord,
    TransferRecord,
)

logger = logging.getLogger(__name__)
FORMAT_VERSION = 1
LOG_FILE_NAME = "quorum.sqlite3"
RETAINED_RECORD_COUNT = 100_000
PRUNE_INTERVAL = 1000
_decoder: msgspec.msgpack.Decoder[LogRecord] = msgspec.msgpack.Decoder(LogRecord)


class ServiceLog:
    """Holds an exclusive lock on `directory` until closed."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / LOG_FILE_NAME
        self._append_count = 0
        try:
            directory.mkdir(parents=True, exist_ok=True)
            self._lock = os.open(directory, os.O_RDONLY)
        except OSError as error:
            raise StorageError(f"cannot open data directory {directory}: {error}") from error
        try:
            fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            self.initial_records = self._open_or_replace()
        except BlockingIOError:
            os.close(self._lock)
            raise StorageError(f"another service uses data directory {directory}") from None
        except StorageError:
            self.close()
            raise
        except sqlite3.Error as error:
            os.close(self._lock)
            raise StorageError(f"cannot open {self._path}: {error}") from error

    def _open_or_replace(self) -> list[LogRecord]:
        try:
            return self._open_database()
        except sqlite3.OperationalError:
            raise
        except (sqlite3.DatabaseError, msgspec.DecodeError) as error:
            # The groups remember the history, so a corrupt log is the same as an empty one.
            self._database.close()
            backup_name = f"{LOG_FILE_NAME}.corrupt-{time.time_ns()}"
            logger.error("%s is corrupt (%s); renaming it to %s", self._path, error, backup_name)
            for path in self._path.parent.glob(f"{LOG_FILE_NAME}-*"):
                path.rename(path.with_name(path.name.replace(LOG_FILE_NAME, backup_name)))
            self._path.rename(self._path.with_name(backup_name))
            return self._open_database()

    def _open_database(self) -> list[LogRecord]:
        self._database = database = sqlite3.connect(self._path)
        (version,) = database.execute("PRAGMA user_version").fetchone()
        if version not in (0, FORMAT_VERSION):
            raise StorageError(f"{self._path} has format {version}, expected {FORMAT_VERSION}")
        database.executescript(
            f"""
            PRAGMA journal_mode = WAL;
            PRAGMA synchronous = FULL;
            CREATE TABLE IF NOT EXISTS records (
                sequence INTEGER PRIMARY KEY, kind TEXT, payload BLOB, crc INTEGER
            );
            PRAGMA user_version = {FORMAT_VERSION};
            """
        )
        return self._read_current_records()

    def _read_current_records(self) -> list[LogRecord]:
        """Return the last term, epoch and commit, and the transfer records of that epoch."""
        rows = self._database.execute(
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
            raise sqlite3.DatabaseError("a record has an incorrect CRC-32")
        return [_decoder.decode(payload) for payload, _ in rows]

    def append_records(self, records: Sequence[LogRecord]) -> None:
        """Write `records` in one transaction that is durable on return."""
        payloads = [(type(record).__name__, msgspec.msgpack.encode(record)) for record in records]
        self._append_count += 1
        try:
            with self._database:
                self._database.executemany(
                    "INSERT INTO records (kind, payload, crc) VALUES (?, ?, ?)",
                    [(kind, payload, zlib.crc32(payload)) for kind, payload in payloads],
                )
                if self._append_count % PRUNE_INTERVAL == 0:
                    self._prune_commits()
        except sqlite3.Error as error:
            raise StorageError(f"cannot write {self._path}: {error}") from error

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
        self._database.close()
        os.close(self._lock)
