"""Writes and verifies single chunks of a state in a safetensors file that has its header.

The file has every tensor in C order. A *block* is the smallest part of a tensor that is contiguous
both there and in the state: a byte, one filter of a channels-last weight, or a whole transposed
matrix. Each block is written with the chunk in which it ends. A holder gets the earlier chunks of
that block from its own disk, or else from the staging file in which their holder has put them.
"""

import math
import os
from bisect import bisect_right
from collections.abc import Callable, Iterator, Sequence
from itertools import accumulate
from pathlib import Path

import msgspec
import numpy as np

from epochfence.errors import StorageError
from epochfence.state.manifest import Manifest, TensorSpec
from epochfence.state.memory import Array
from epochfence.storage import files

MAX_HEADER_BYTES = 100_000_000
METADATA_KEY = "__metadata__"


def get_rank_path(directory: Path, rank: int) -> Path:
    return directory / f"rank-{rank}.safetensors"


def get_staging_path(directory: Path, rank: int) -> Path:
    return directory / f".rank-{rank}.staging"


def _count_leading_axes(spec: TensorSpec) -> int:
    """Return how many of the first axes have the same position in the state as in the file."""
    return next((index for index, axis in enumerate(spec.axes) if axis != index), len(spec.axes))


def get_block_bytes(spec: TensorSpec) -> int:
    if not spec.axes:
        return 1
    return max(1, math.prod(spec.shape[_count_leading_axes(spec) :]) * spec.item_bytes)


def _transpose_blocks(spec: TensorSpec, data: memoryview) -> Array:
    """Return a view of the whole blocks in `data` that has the order of the file."""
    axes = spec.axes[_count_leading_axes(spec) :]
    shape = (-1, *(spec.shape[axis] for axis in axes))
    blocks = np.frombuffer(data, f"V{spec.item_bytes}").reshape(shape)
    return blocks.transpose([0, *(np.argsort(axes) + 1).tolist()])


def _iter_contiguous_parts(array: Array, max_bytes: int) -> Iterator[memoryview]:
    if array.nbytes <= max_bytes or array.size == 1:
        yield np.ascontiguousarray(array).reshape(-1).view(np.uint8).data
        return
    for part in np.array_split(array, 2) if len(array) > 1 else array:
        yield from _iter_contiguous_parts(part, max_bytes)


def read_header(descriptor: int) -> bytes:
    header_bytes = int.from_bytes(os.pread(descriptor, 8, 0), "little")
    if header_bytes > (max_bytes := min(os.fstat(descriptor).st_size, MAX_HEADER_BYTES)):
        raise ValueError(f"its header has {header_bytes} bytes, expected at most {max_bytes}")
    return os.pread(descriptor, header_bytes, 8)


class HeaderEntry(msgspec.Struct):
    """It is that of a tensor, or else the metadata, which has the state's `checksum`."""

    data_offsets: tuple[int, int] = (0, 0)
    checksum: str = ""


class ExportFile:
    """Thread-safe. It opens only a file whose header names the state of `manifest`.

    Every byte that it writes is from a verified chunk, so a late write changes nothing.
    """

    def __init__(
        self,
        directory: Path,
        rank: int,
        manifest: Manifest,
        find_chunk: Callable[[int], bytes | None],
    ) -> None:
        """Raises OSError or StorageError. `find_chunk` returns a verified chunk from the disk."""
        self._path = get_rank_path(directory, rank)
        self._staging_path = get_staging_path(directory, rank)
        self._manifest, self._find_chunk = manifest, find_chunk
        sizes = (math.prod(spec.shape) * spec.item_bytes for spec in manifest.tensors)
        self._state_offsets = [0, *accumulate(sizes)]
        try:
            with files.open_descriptor(self._path) as descriptor:
                header = read_header(descriptor)
            entries = msgspec.json.decode(header, type=dict[str, HeaderEntry])
            is_valid = entries.pop(METADATA_KEY).checksum == manifest.checksum
        except (ValueError, KeyError, msgspec.DecodeError):
            is_valid = False
        if not is_valid:
            raise StorageError(f"{self._path} is not an export of the state {manifest.checksum}")
        self._file_offsets = {
            name: 8 + len(header) + entry.data_offsets[0] for name, entry in entries.items()
        }

    def _get_block_start(self, tensor_index: int, position: int) -> int:
        offset_in_tensor = position - self._state_offsets[tensor_index]
        return position - offset_in_tensor % get_block_bytes(self._manifest.tensors[tensor_index])

    def _list_extents(self, index: int) -> list[tuple[int, int, int]]:
        """Return the tensor index, start and stop of the exported blocks that end in a chunk."""
        position, offsets = index * self._manifest.chunk_bytes, self._state_offsets
        end, extents = position + self._manifest.get_chunk_bytes(index), []
        while position < end:
            tensor_index = bisect_right(offsets, position) - 1
            start = self._get_block_start(tensor_index, position)
            position = min(end, offsets[tensor_index + 1])
            stop = self._get_block_start(tensor_index, position)
            if start < stop and self._manifest.tensors[tensor_index].name in self._file_offsets:
                extents.append((tensor_index, start, stop))
        return extents

    def select_written_chunks(self, indexes: Sequence[int]) -> list[int]:
        return [index for index in indexes if self._list_extents(index)]

    def select_staged_chunks(self, indexes: Sequence[int]) -> list[int]:
        """Return those of the consecutive `indexes` that have a block which ends after them."""
        if not indexes or indexes[-1] + 1 == self._manifest.chunk_count:
            return []
        end = (indexes[-1] + 1) * self._manifest.chunk_bytes
        tensor_index = bisect_right(self._state_offsets, end) - 1
        if self._manifest.tensors[tensor_index].name not in self._file_offsets:
            return []
        first_index = self._get_block_start(tensor_index, end) // self._manifest.chunk_bytes
        return [index for index in indexes if index >= first_index]

    def stage_chunk(self, index: int) -> None:
        if (data := self._find_chunk(index)) is None:
            raise StorageError(f"the disk lacks chunk {index} of {self._path}")
        with files.open_descriptor(self._staging_path, os.O_WRONLY) as descriptor:
            files.write_at(descriptor, index * self._manifest.chunk_bytes, [data])
            files.sync_data(descriptor)

    def _load_chunk(self, index: int) -> bytes:
        if (data := self._find_chunk(index)) is not None:
            return data
        if self._staging_path.exists():
            with files.open_descriptor(self._staging_path) as descriptor:
                byte_count = self._manifest.get_chunk_bytes(index)
                data = _read_uncached(descriptor, index * self._manifest.chunk_bytes, byte_count)
            if self._manifest.verify_chunk(index, memoryview(data)):
                return data
        raise StorageError(f"neither the disk nor {self._staging_path} has chunk {index}")

    def _iter_pieces(self, index: int) -> Iterator[tuple[int, memoryview]]:
        """Yield the file offsets and the bytes of the blocks that end in chunk `index`."""
        if not (extents := self._list_extents(index)):
            return
        chunk_bytes = self._manifest.chunk_bytes
        first_index, data = extents[0][1] // chunk_bytes, bytearray()
        for each in range(first_index, index + 1):
            data += self._load_chunk(each)
        for tensor_index, start, stop in extents:
            spec = self._manifest.tensors[tensor_index]
            view = memoryview(data)[start - first_index * chunk_bytes :][: stop - start]
            offset = self._file_offsets[spec.name] + start - self._state_offsets[tensor_index]
            parts = iter([view])
            if spec.axes:
                parts = _iter_contiguous_parts(_transpose_blocks(spec, view), chunk_bytes)
            for part in parts:
                yield offset, part
                offset += len(part)

    def _iter_runs(self, index: int) -> Iterator[tuple[int, bytes]]:
        """Join adjacent pieces, since each request to a network file system is a round trip."""
        start = stop = 0
        run: list[memoryview] = []
        for offset, piece in self._iter_pieces(index):
            if offset != stop or stop - start >= self._manifest.chunk_bytes:
                if run:
                    yield start, b"".join(run)
                start, run = offset, []
            run.append(piece)
            stop = offset + len(piece)
        if run:
            yield start, b"".join(run)

    def write_chunk(self, index: int) -> None:
        with files.open_descriptor(self._path, os.O_WRONLY) as descriptor:
            for offset, data in self._iter_runs(index):
                files.write_at(descriptor, offset, [data])
            files.sync_data(descriptor)

    def verify_chunk(self, index: int) -> None:
        """Read from the file system, which may have lost a write to that of another machine."""
        with files.open_descriptor(self._path) as descriptor:
            for offset, data in self._iter_runs(index):
                if _read_uncached(descriptor, offset, len(data)) != data:
                    raise StorageError(f"chunk {index} in {self._path} does not match its checksum")


def _read_uncached(descriptor: int, offset: int, byte_count: int) -> bytes:
    os.posix_fadvise(descriptor, offset, byte_count, os.POSIX_FADV_DONTNEED)
    data = bytearray(byte_count)
    files.read_at(descriptor, offset, [memoryview(data)])
    return bytes(data)
