"""A file that holds an object's manifest and the chunks of one stripe."""

import os
import time
import uuid
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from epochfence.protocol.records import Record, Stripe
from epochfence.state.manifest import Manifest, decode_manifest, get_stripe_chunks
from epochfence.storage import files
from epochfence.storage.parity import get_stripe_symbols

MAGIC = b"EFSTRIPE"
UNREADABLE_CHUNK_SECONDS = 1.0


class _Header(Record, frozen=True, array_like=True):
    step: int
    stripe: Stripe
    checksum: str
    manifest: bytes


_decoder = msgspec.msgpack.Decoder(_Header)


def _read_header(path: Path) -> tuple[_Header, int, int] | None:
    """Return the header, the offset of the first chunk and the file size.

    Returns None if the file is absent or corrupt, and raises OSError if it is unreadable.
    """
    with (
        suppress(FileNotFoundError, msgspec.DecodeError),
        files.open_descriptor(path) as descriptor,
    ):
        if (payload := files.read_envelope(descriptor, 0, MAGIC, path)) is not None:
            data_offset = files.align_to_block(files.ENVELOPE_BYTES + len(payload))
            return _decoder.decode(payload), data_offset, os.fstat(descriptor).st_size
    return None


def encode_header(manifest: Manifest, step: int, stripe: Stripe) -> bytes:
    header = _Header(step, stripe, manifest.checksum, manifest.encoding)
    envelope = files.encode_envelope(MAGIC, msgspec.msgpack.encode(header))
    return envelope.ljust(files.align_to_block(len(envelope)), b"\0")


def create_stripe_files(directory: Path, prefix: str, count: int) -> list[Path]:
    """Create empty files with durable directory entries."""
    if not directory.is_dir():
        directory.mkdir(0o700, exist_ok=True)
    paths = [directory / f"{prefix}-{uuid.uuid4().hex[:16]}.stripe" for _ in range(count)]
    try:
        for path in paths:
            path.touch(0o600, exist_ok=False)
        files.sync_directory(directory)
        files.sync_directory(directory.parent)
    except OSError:
        for path in paths:
            path.unlink(missing_ok=True)
        raise
    return paths


@dataclass(eq=False, slots=True)
class StripeFile:
    """The index entry of a file. The reader verifies chunks; `end_offset` bounds what exists."""

    path: Path
    checksum: str
    step: int
    stripe: Stripe
    data_offset: int
    end_offset: int
    is_update: bool
    is_synced: bool = False
    """This process wrote or verified the file, and synced it."""
    is_open: bool = False
    """This process is writing the file."""
    is_superseded: bool = False
    """Its retained checkpoint has been divided among other holders since."""
    _retry_times: dict[int, float] = field(default_factory=dict)
    """By chunk index: when a chunk whose read failed is offered again."""

    @classmethod
    def load_entry(cls, path: Path, *, is_update: bool) -> "StripeFile | None":
        if (result := _read_header(path)) is None:
            return None
        header, data_offset, size = result
        return cls(path, header.checksum, header.step, header.stripe, data_offset, size, is_update)

    def read_manifest(self) -> Manifest | None:
        result = _read_header(self.path)
        return result and decode_manifest(result[0].manifest, self.checksum)

    def verify_file(self, wait_for_disk: Callable[[], None]) -> bool:
        """Sync the file, and return whether the disk holds every chunk of the stripe."""
        is_intact = False
        with suppress(OSError), files.open_descriptor(self.path) as descriptor:
            wait_for_disk()
            files.sync_data(descriptor)
            files.sync_directory(self.path.parent)
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
            if manifest := self.read_manifest():
                offset = self.data_offset
                for index in get_stripe_chunks(manifest.chunk_count, self.stripe):
                    wait_for_disk()
                    chunk = os.pread(descriptor, manifest.get_chunk_bytes(index), offset)
                    if not manifest.verify_chunk(index, memoryview(chunk)):
                        break
                    offset += len(chunk)
                else:
                    is_intact = True
        self.is_synced = is_intact
        return is_intact

    def record_read_error(self, index: int) -> None:
        """Withhold a chunk briefly, so that readers try its other copies first."""
        self._retry_times[index] = time.monotonic() + UNREADABLE_CHUNK_SECONDS

    def get_chunk_offsets(self, manifest: Manifest) -> dict[int, int]:
        """Return the file offset of each chunk that is present."""
        offsets = self.get_symbol_offsets(manifest)
        return {index: offset for index, offset in offsets.items() if index < manifest.chunk_count}

    def get_symbol_offsets(self, manifest: Manifest) -> dict[int, int]:
        """Like `get_chunk_offsets`, with the parities."""
        offsets, offset, now = {}, self.data_offset, time.monotonic()
        for index in get_stripe_symbols(manifest.chunk_count, self.stripe):
            end = offset + manifest.get_chunk_bytes(index)
            if end <= self.end_offset and now >= self._retry_times.get(index, now):
                offsets[index] = offset
            offset = end
        return offsets
