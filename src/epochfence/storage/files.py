"""The versioned, checksummed envelope of all disk formats, and durable file operations."""

import ctypes
import errno
import fcntl
import mmap
import os
import struct
import sys
import time
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TypeVar

import xxhash

from epochfence.errors import StorageError
from epochfence.system.directories import create_directory as create_directory
from epochfence.system.directories import sync_directory as sync_directory

FORMAT_VERSIONS = {b"EFRECORD": 5, b"EFSTRIPE": 2, b"EFORIGIN": 1}
"""By magic. Earlier versions lack only fields that have defaults."""
MAX_PAYLOAD_BYTES = 256 << 20
MAX_VECTOR_LENGTH = 1024
BLOCK_BYTES = 4096
"""The alignment of the addresses, offsets and lengths of direct writes."""
MIN_DIRECT_WRITE_BYTES = 1 << 20
"""Allocating page cache for more can take longer than the write and the sync."""
TRUNCATE_STEP_BYTES = 8 << 20
READ_TIMEOUT_SECONDS = 3.0
READ_RETRY_SECONDS = 0.25
TRANSIENT_ERRNOS = frozenset({errno.EIO, errno.ESTALE, errno.ETIMEDOUT, errno.EAGAIN})
_MS_SYNC = 4 if sys.platform == "linux" else 16
_PREAMBLE = struct.Struct("<8sII16s")
ENVELOPE_BYTES = _PREAMBLE.size + 4

ResultT = TypeVar("ResultT")
_libc = ctypes.CDLL(None, use_errno=True)


def sync_data(descriptor: int) -> None:
    try:
        getattr(os, "fdatasync", os.fsync)(descriptor)
    except OSError as error:
        error.strerror = f"fdatasync: {error.strerror}"
        raise


def sync_range(descriptor: int, start: int, stop: int) -> None:
    """Sync bytes `start` to `stop`, and leave the file's other pages dirty if possible."""
    start -= start % mmap.ALLOCATIONGRANULARITY
    try:
        mapping = mmap.mmap(descriptor, stop - start, offset=start)
    except (OSError, ValueError):  # The file system has no shared mappings, or the file shrank.
        sync_data(descriptor)
        return
    with mapping:
        # `mapping.flush` would hold the GIL, and `sync_file_range` skips the device's cache.
        address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
        if _libc.msync(address, ctypes.c_size_t(len(mapping)), _MS_SYNC):
            code = ctypes.get_errno()
            raise OSError(code, f"msync: {os.strerror(code)}")


def encode_envelope(magic: bytes, payload: bytes) -> bytes:
    digest = xxhash.xxh3_128_digest(payload)
    preamble = _PREAMBLE.pack(magic, FORMAT_VERSIONS[magic], len(payload), digest)
    return preamble + zlib.crc32(preamble).to_bytes(4, "little") + payload


def retry_read(read: Callable[[], ResultT]) -> ResultT:
    """Call `read` until it raises no OSError, for at most READ_TIMEOUT_SECONDS."""
    deadline = time.monotonic() + READ_TIMEOUT_SECONDS
    while True:
        try:
            return read()
        except OSError as error:
            if error.errno not in TRANSIENT_ERRNOS or time.monotonic() >= deadline:
                raise
        time.sleep(READ_RETRY_SECONDS)


def list_directory(directory: Path) -> list[Path]:
    """An absent directory is empty. Unlike `Path.glob`, this raises every other OSError."""
    try:
        return sorted(directory.iterdir())
    except FileNotFoundError:
        return []


def is_present(path: Path) -> bool:
    """Unlike `Path.exists`, this raises every OSError that does not prove absence."""
    try:
        path.stat()
    except FileNotFoundError:
        return False
    return True


def _read_bytes(descriptor: int, offset: int, byte_count: int, path: Path) -> bytes:
    """Only an empty read is the end of the file: a short one can precede an unreadable block."""
    data = b""
    try:
        while len(data) < byte_count and (
            part := os.pread(descriptor, byte_count - len(data), offset + len(data))
        ):
            data += part
    except OSError as error:
        error.filename = str(path)
        raise
    return data


def read_envelope(descriptor: int, offset: int, magic: bytes, path: Path) -> bytes | None:
    """Return the payload at `offset`, or None if it is absent, torn or corrupt. Raises OSError."""
    header = _read_bytes(descriptor, offset, ENVELOPE_BYTES, path)
    preamble, crc = header[: _PREAMBLE.size], int.from_bytes(header[_PREAMBLE.size :], "little")
    # The preamble has its own CRC, so that a flipped bit is not taken for a newer version.
    if len(header) < ENVELOPE_BYTES or preamble[:8] != magic or zlib.crc32(preamble) != crc:
        return None
    _, version, length, digest = _PREAMBLE.unpack(preamble)
    if not 1 <= version <= (expected := FORMAT_VERSIONS[magic]):
        raise StorageError(f"{path} has format version {version}, expected {expected}")
    payload = _read_bytes(descriptor, offset + ENVELOPE_BYTES, min(length, MAX_PAYLOAD_BYTES), path)
    return payload if xxhash.xxh3_128_digest(payload) == digest else None


@contextmanager
def open_descriptor(path: Path, flags: int = os.O_RDONLY) -> Iterator[int]:
    descriptor = os.open(path, flags, 0o600)
    try:
        yield descriptor
    except OSError as error:
        if error.errno and error.filename is None:
            error.filename = str(path)
        raise
    finally:
        os.close(descriptor)


def transfer_vector(
    transfer: Callable[[list[memoryview]], int], views: Sequence[memoryview]
) -> None:
    """Repeat the vectored call `transfer`, which returns a byte count, until `views` are done."""
    remaining = [view for view in views if view]
    index = 0
    while index < len(remaining):
        byte_count = transfer(remaining[index : index + MAX_VECTOR_LENGTH])
        if not byte_count:
            raise OSError(f"the stream ended {sum(map(len, remaining[index:]))} bytes early")
        while index < len(remaining) and byte_count >= len(remaining[index]):
            byte_count -= len(remaining[index])
            index += 1
        if byte_count:
            remaining[index] = remaining[index][byte_count:]


def _transfer_at(
    system_call: Callable[[int, list[memoryview], int], int],
    descriptor: int,
    offset: int,
    views: Sequence[memoryview | bytes],
) -> None:
    def transfer_part(part: list[memoryview]) -> int:
        nonlocal offset
        byte_count = system_call(descriptor, part, offset)
        offset += byte_count
        return byte_count

    transfer_vector(transfer_part, [memoryview(view) for view in views])


def write_at(descriptor: int, offset: int, views: Sequence[memoryview | bytes]) -> None:
    _transfer_at(os.pwritev, descriptor, offset, views)


def align_to_block(byte_count: int) -> int:
    return -(-byte_count // BLOCK_BYTES) * BLOCK_BYTES


def _pad_to_block(view: memoryview | bytes) -> memoryview:
    if isinstance(view, memoryview) and not len(view) % BLOCK_BYTES:
        return view
    padded = memoryview(mmap.mmap(-1, align_to_block(len(view)), flags=mmap.MAP_PRIVATE))
    padded[: len(view)] = view
    return padded


def write_blocks(descriptor: int, offset: int, views: Sequence[memoryview | bytes]) -> None:
    """Pad each of `views` to whole blocks, for a `descriptor` with O_DIRECT."""
    write_at(descriptor, offset, list(map(_pad_to_block, views)))


def overwrite_durably(path: Path, views: Sequence[memoryview | bytes], *, is_direct: bool) -> None:
    """Write `views` at the start of `path`, and sync once.

    `is_direct` bypasses the page cache if the file system can. It needs page-aligned memoryviews,
    and pads each view to whole blocks.
    """
    if is_direct and hasattr(os, "O_DIRECT"):
        try:
            with open_descriptor(path, os.O_WRONLY | os.O_DIRECT) as descriptor:
                write_blocks(descriptor, 0, views)
                sync_data(descriptor)
            return
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
    with open_descriptor(path, os.O_WRONLY) as descriptor:
        write_at(descriptor, 0, views)
        sync_data(descriptor)


def write_directly(descriptor: int, offset: int, view: memoryview) -> None:
    """Like `write_at`, but bypass the page cache if the file system and the alignment permit."""
    flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
    try:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, flags | getattr(os, "O_DIRECT", 0))
        return write_at(descriptor, offset, [view])
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
    finally:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, flags)
    return write_at(descriptor, offset, [view])


def read_at(descriptor: int, offset: int, views: Sequence[memoryview]) -> None:
    _transfer_at(os.preadv, descriptor, offset, views)


def delete_incrementally(path: Path, wait_for_disk: Callable[[], None] = lambda: None) -> None:
    """Delete `path` if it exists. Freeing many blocks at once delays every sync on that disk.

    `wait_for_disk` is called before each part is freed.
    """
    wait_for_disk()
    if not os.access(path, os.W_OK):
        path.unlink(missing_ok=True)
    with suppress(FileNotFoundError), open_descriptor(path, os.O_WRONLY) as descriptor:
        path.unlink()
        if (status := os.fstat(descriptor)).st_nlink:
            return  # A hard link, as in a backup, keeps the content.
        for size in range(status.st_size - TRUNCATE_STEP_BYTES, 0, -TRUNCATE_STEP_BYTES):
            os.ftruncate(descriptor, size)
            sync_data(descriptor)
            wait_for_disk()
