"""The digests of a group's last records, in a memory file of its launcher or else of its process.

A new leader cannot tell its disk from an old copy. The memory file is in no backup, so
records that match it are as trustworthy as those of a process that kept running.
"""

import logging
import os
from collections.abc import Iterator
from contextlib import contextmanager
from io import FileIO
from pathlib import Path

import msgspec
from xxhash import xxh3_128_digest

from epochfence.protocol.records import HardState, ProgressRecord
from epochfence.system.memory_file import (
    RECORD_DIGESTS_FILE_NAME,
    create_memory_file,
    get_descriptor_path,
    open_memory_file,
)

logger = logging.getLogger(__name__)
DIGEST_BYTES = 16
_OFFSETS = {HardState: 0, ProgressRecord: 2 * DIGEST_BYTES}
"""Each type has the digest of its last synced record, and that of the write in progress."""
_closed_replica_digests: dict[Path, bytes] = {}
# Otherwise a parent and its child could each count another version of the records as current.
os.register_at_fork(after_in_child=_closed_replica_digests.clear)


def _compute_digest(record: HardState | ProgressRecord) -> bytes:
    return xxh3_128_digest(msgspec.msgpack.encode(record))


@contextmanager
def open_process_digests(data_directory: Path) -> Iterator[Path]:
    """Yield a memory file with the digests of this process's last Replica on `data_directory`."""
    with FileIO(create_memory_file(RECORD_DIGESTS_FILE_NAME), "r+") as file:
        os.pwrite(file.fileno(), _closed_replica_digests.pop(data_directory, b""), 0)
        try:
            yield get_descriptor_path(file.fileno())
        finally:
            _closed_replica_digests[data_directory] = file.readall()


class RecordDigests:
    """Without a usable memory file, no record matches."""

    def __init__(self, path: Path | None) -> None:
        self._file: FileIO | None = None
        try:
            self._file = open_memory_file(path, RECORD_DIGESTS_FILE_NAME) if path else None
        except OSError as error:
            logger.warning("cannot open %s, so a restart cannot verify its disk: %s", path, error)

    def has_record(self, record: HardState | ProgressRecord) -> bool:
        if self._file is None:
            return False
        digests = os.pread(self._file.fileno(), 2 * DIGEST_BYTES, _OFFSETS[type(record)])
        return _compute_digest(record) in (digests[:DIGEST_BYTES], digests[DIGEST_BYTES:])

    def begin_write(self, record: HardState | ProgressRecord) -> None:
        """Accept both `record` and its predecessor, since the process may end in the write."""
        if self._file:
            offset = _OFFSETS[type(record)] + DIGEST_BYTES
            os.pwrite(self._file.fileno(), _compute_digest(record), offset)

    def complete_write(self, record: HardState | ProgressRecord) -> None:
        if self._file:
            os.pwrite(self._file.fileno(), 2 * _compute_digest(record), _OFFSETS[type(record)])

    def clear_digests(self) -> None:
        if self._file:
            self._file.truncate(0)

    def close(self) -> None:
        if self._file:
            self._file.close()
