"""The digests of a group's last records, in a memory file of its launcher.

A restarted leader cannot tell its disk from an old copy. The launcher's memory is in no backup, so
records that match it are as trustworthy as those of a process that kept running.
"""

import logging
import os
from io import FileIO
from pathlib import Path

import msgspec
from xxhash import xxh3_128_digest

from epochfence.protocol.records import HardState, ProgressRecord
from epochfence.system.memory_file import RECORD_DIGESTS_FILE_NAME, open_memory_file

logger = logging.getLogger(__name__)
DIGEST_BYTES = 16
_OFFSETS = {HardState: 0, ProgressRecord: 2 * DIGEST_BYTES}
"""Each type has the digest of its last synced record, and that of the write in progress."""


def _compute_digest(record: HardState | ProgressRecord) -> bytes:
    return xxh3_128_digest(msgspec.msgpack.encode(record))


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
