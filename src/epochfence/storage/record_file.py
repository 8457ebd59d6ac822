"""One durable record that survives torn writes, flipped bits and a full disk."""

import os
import threading
from contextlib import nullcontext, suppress
from pathlib import Path
from typing import Generic, TypeVar

import msgspec

from epochfence.errors import StorageError
from epochfence.storage import files
from epochfence.storage.origin import DirectoryOrigin

MAGIC = b"EFRECORD"
MIN_REGION_BYTES = 64 << 10
REGION_COUNT = 4
SEQUENCE_BYTES = 8

RecordT = TypeVar("RecordT")


class RecordFile(Generic[RecordT]):
    """Writes alternate between two preallocated slots. A slot holds the record twice."""

    def __init__(
        self,
        path: Path,
        record_type: type[RecordT],
        *,
        is_read_only: bool = False,
        origin: DirectoryOrigin | None = None,
    ) -> None:
        self._path, self._origin = Path(path), origin
        self._decoder = msgspec.msgpack.Decoder(record_type)
        self._lock = threading.Lock()
        self._region_bytes = 0
        self._sequence = 0
        self._next_slot = 0
        self._payload = b""
        files.retry_read(lambda: self._read_file(is_read_only))
        if not is_read_only and not self._region_bytes:
            with suppress(OSError):  # `write` tries again and raises the error.
                self.rewrite_file()

    def _read_file(self, is_read_only: bool) -> None:
        with suppress(FileNotFoundError), files.open_descriptor(self._path) as descriptor:
            self._scan_regions(descriptor)
            if not is_read_only:
                # The last writer may have crashed between its write and its sync.
                files.sync_data(descriptor)
                files.sync_directory(self._path.parent)

    def is_deleted(self) -> bool:
        return bool(self._region_bytes) and not files.is_present(self._path)

    def rewrite_file(self) -> None:
        """Create the file from the newest record in memory. Raises OSError."""
        with self._lock:
            self._replace_file(self._encode_region(self._payload) if self._payload else b"")

    def _scan_regions(self, descriptor: int) -> None:
        status = os.fstat(descriptor)
        file_bytes, region_bytes = status.st_size, MIN_REGION_BYTES
        while region_bytes * REGION_COUNT < file_bytes:
            region_bytes *= 2
        # A truncated file has an unknown region size, so every possible offset is read.
        for offset in range(0, file_bytes, MIN_REGION_BYTES):
            region = files.read_envelope(descriptor, offset, MAGIC, self._path) or b""
            sequence = int.from_bytes(region[:SEQUENCE_BYTES], "little")
            if sequence > self._sequence:
                self._sequence, self._payload = sequence, region[SEQUENCE_BYTES:]
                self._next_slot = 1 - offset // (2 * region_bytes)
        # A file with a hard link, as in a backup, is replaced instead of overwritten.
        if region_bytes * REGION_COUNT == file_bytes and status.st_nlink == 1:
            self._region_bytes = region_bytes

    def _encode_region(self, payload: bytes) -> bytes:
        self._sequence += 1
        sequence = self._sequence.to_bytes(SEQUENCE_BYTES, "little")
        return files.encode_envelope(MAGIC, sequence + payload)

    def _replace_file(self, region: bytes) -> None:
        region_bytes = max(MIN_REGION_BYTES, 1 << (2 * len(region)).bit_length())
        padded, empty = region.ljust(region_bytes, b"\0"), bytes(region_bytes)
        temporary = self._path.with_name(f"{self._path.name}.partial")
        try:
            with files.open_descriptor(temporary, os.O_WRONLY | os.O_CREAT | os.O_TRUNC) as target:
                files.write_at(target, 0, [padded, padded, empty, empty])
                files.sync_data(target)
            with self._origin.allow_replacement() if self._origin else nullcontext():
                temporary.replace(self._path)
        finally:
            temporary.unlink(missing_ok=True)
        self._region_bytes = 0
        files.sync_directory(self._path.parent)
        self._region_bytes, self._next_slot = region_bytes, 1

    def load(self) -> RecordT | None:
        """Return the newest record, or None if there is no intact one."""
        try:
            return self._decoder.decode(self._payload) if self._payload else None
        except msgspec.DecodeError as error:
            raise StorageError(f"{self._path} holds an unsupported record: {error}") from error

    def write(self, record: RecordT) -> None:
        """Replace the record durably. Raises OSError."""
        payload = msgspec.msgpack.encode(record)
        with self._lock:
            region = self._encode_region(payload)
            if len(region) > self._region_bytes:
                self._replace_file(region)
            else:
                offset = 2 * self._next_slot * self._region_bytes
                with files.open_descriptor(self._path, os.O_WRONLY) as descriptor:
                    files.write_at(descriptor, offset, [region])
                    files.write_at(descriptor, offset + self._region_bytes, [region])
                    files.sync_data(descriptor)
                self._next_slot = 1 - self._next_slot
            self._payload = payload
