"""The history's file: lines of a CRC-32 and a JSON value. The first value is the format version."""

import logging
import os
import zlib
from collections.abc import Sequence
from pathlib import Path

import msgspec

from epochfence.errors import ConfigurationError, StorageError
from epochfence.protocol.incidents import IncidentRecord, TrainingClock
from epochfence.quorum.incidents.history import MAX_INCIDENT_COUNT, IncidentHistory
from epochfence.system.directories import copy_linked_file

logger = logging.getLogger(__name__)
FILE_NAME = "incidents.log"
FORMAT_VERSION = 3
"""Format 1 lacks the abandoned steps and the unfinished groups."""
MAX_LINE_COUNT = MAX_INCIDENT_COUNT + 5000
_decoder: msgspec.json.Decoder[IncidentRecord | int] = msgspec.json.Decoder(IncidentRecord | int)


def _format_line(payload: bytes) -> bytes:
    return b"%08x %b" % (zlib.crc32(payload), payload)


def _write_values(path: Path, flags: int, values: Sequence[IncidentRecord | int]) -> None:
    with open(os.open(path, os.O_WRONLY | flags, 0o600), "wb") as file:
        # The leading newline ends a line that a crash or a full disk has left incomplete.
        file.write(b"".join(b"\n" + _format_line(msgspec.json.encode(v)) for v in values))
        # A steady job changes only the clock. A sync of it would compete with the commits.
        if not all(isinstance(value, TrainingClock) and value.mark for value in values):
            file.flush()
            os.fdatasync(file.fileno())


class IncidentFile:
    """The caller holds the lock of `directory`."""

    def __init__(self, directory: Path) -> None:
        self.path = directory / FILE_NAME
        self._line_count = 0

    def read_records(self) -> list[IncidentRecord]:
        try:
            lines = list(filter(None, self.path.read_bytes().split(b"\n")))
        except FileNotFoundError:
            return []
        except OSError as error:
            raise StorageError(f"cannot read {self.path}: {error}") from error
        payloads = [line[9:] for line in lines if line == _format_line(line[9:])]
        if corrupt_count := len(lines) - len(payloads):
            logger.warning("%s has %d corrupt lines, which are dropped", self.path, corrupt_count)
        self._line_count = 0 if corrupt_count else len(lines)
        records = []
        for value in map(_decoder.decode, payloads):
            if not isinstance(value, int):
                records.append(value)
            elif value < FORMAT_VERSION:
                self._line_count = 0  # The next write replaces the file.
            elif value > FORMAT_VERSION:
                raise StorageError(f"{self.path} has format {value}, expected {FORMAT_VERSION}")
        return records

    @property
    def needs_rewrite(self) -> bool:
        return not 0 < self._line_count < MAX_LINE_COUNT

    def append_records(self, records: Sequence[IncidentRecord]) -> None:
        """After an OSError, as for a deleted file, `needs_rewrite` is true."""
        line_count, self._line_count = self._line_count, 0
        copy_linked_file(self.path)
        _write_values(self.path, os.O_APPEND, records)
        self._line_count = line_count + len(records)

    def replace_records(self, records: Sequence[IncidentRecord]) -> None:
        temporary_path = self.path.with_suffix(".tmp")
        _write_values(temporary_path, os.O_CREAT | os.O_TRUNC, [FORMAT_VERSION, *records])
        temporary_path.replace(self.path)
        descriptor = os.open(self.path.parent, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
        self._line_count = 1 + len(records)


def read_stored_history(directory: Path) -> IncidentHistory:
    """Merge the files of the services whose data is in `directory` or its subdirectories."""
    paths = [*directory.glob(FILE_NAME), *directory.glob(f"*/{FILE_NAME}")]
    if not paths:
        raise ConfigurationError(f"neither {directory} nor a directory in it has {FILE_NAME}")
    history = IncidentHistory()
    for path in paths:
        for record in IncidentHistory(IncidentFile(path.parent).read_records()).list_changes():
            history.merge_record(record)
    return history
