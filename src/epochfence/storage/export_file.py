"""Writes and verifies single chunks of a state in a safetensors file that has its header."""

import math
import os
from bisect import bisect_right
from itertools import accumulate
from pathlib import Path
from typing import NamedTuple

import msgspec

from epochfence.errors import StorageError
from epochfence.state.manifest import Manifest
from epochfence.storage import files

MAX_HEADER_BYTES = 100_000_000
METADATA_KEY = "__metadata__"


def get_rank_path(directory: Path, rank: int) -> Path:
    return directory / f"rank-{rank}.safetensors"


def read_header(descriptor: int) -> bytes:
    header_bytes = int.from_bytes(os.pread(descriptor, 8, 0), "little")
    if header_bytes > (max_bytes := min(os.fstat(descriptor).st_size, MAX_HEADER_BYTES)):
        raise ValueError(f"its header has {header_bytes} bytes, expected at most {max_bytes}")
    return os.pread(descriptor, header_bytes, 8)


class HeaderEntry(msgspec.Struct):
    """It is that of a tensor, or else the metadata, which has the state's `checksum`."""

    data_offsets: tuple[int, int] = (0, 0)
    checksum: str = ""


class _Extent(NamedTuple):
    chunk_offset: int
    file_offset: int
    byte_count: int


class ExportFile:
    """Thread-safe. It opens only a file whose header names the state of `manifest`."""

    def __init__(self, path: Path, manifest: Manifest) -> None:
        """Raises OSError or StorageError. All tensors must be in C order."""
        self._path, self._manifest = path, manifest
        sizes = (math.prod(spec.shape) * spec.item_bytes for spec in manifest.tensors)
        self._state_offsets = [0, *accumulate(sizes)]
        try:
            with files.open_descriptor(path) as descriptor:
                header = read_header(descriptor)
            entries = msgspec.json.decode(header, type=dict[str, HeaderEntry])
            is_valid = entries[METADATA_KEY].checksum == manifest.checksum
            starts = [entries[spec.name].data_offsets[0] for spec in manifest.tensors]
        except (ValueError, KeyError, msgspec.DecodeError):
            is_valid = False
        if not is_valid or any(spec.axes for spec in manifest.tensors):
            raise StorageError(f"{path} is not an export of the state {manifest.checksum}")
        self._file_offsets = [8 + len(header) + start for start in starts]

    def _list_extents(self, index: int) -> list[_Extent]:
        """The file orders the tensors by their alignment, so a chunk may have several extents."""
        start = position = index * self._manifest.chunk_bytes
        end, offsets = start + self._manifest.get_chunk_bytes(index), self._state_offsets
        extents: list[_Extent] = []
        while position < end:
            tensor_index = bisect_right(offsets, position) - 1
            byte_count = min(end, offsets[tensor_index + 1]) - position
            file_offset = self._file_offsets[tensor_index] + position - offsets[tensor_index]
            if extents and (last := extents[-1]).file_offset + last.byte_count == file_offset:
                extents[-1] = last._replace(byte_count=last.byte_count + byte_count)
            else:
                extents.append(_Extent(position - start, file_offset, byte_count))
            position += byte_count
        return extents

    def write_chunk(self, index: int, data: bytes) -> None:
        with files.open_descriptor(self._path, os.O_WRONLY) as descriptor:
            for chunk_offset, file_offset, byte_count in self._list_extents(index):
                view = memoryview(data)[chunk_offset : chunk_offset + byte_count]
                files.write_at(descriptor, file_offset, [view])
            files.sync_data(descriptor)

    def verify_chunk(self, index: int) -> None:
        """Read from the file system, which may have lost a write to that of another machine."""
        data = memoryview(bytearray(self._manifest.get_chunk_bytes(index)))
        with files.open_descriptor(self._path) as descriptor:
            for chunk_offset, file_offset, byte_count in self._list_extents(index):
                os.posix_fadvise(descriptor, file_offset, byte_count, os.POSIX_FADV_DONTNEED)
                files.read_at(descriptor, file_offset, [data[chunk_offset:][:byte_count]])
        if not self._manifest.verify_chunk(index, data):
            raise StorageError(f"chunk {index} in {self._path} does not match its checksum")
