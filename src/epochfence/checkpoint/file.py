"""One rank's exported state as a safetensors file."""

import ast
import math
import os
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, BinaryIO

import ml_dtypes  # noqa: F401 - Registers the names of its dtypes with numpy.
import msgspec
import numpy as np
import xxhash

from epochfence.checkpoint.info import ExportInfo
from epochfence.checkpoint.loaded import record_loaded_export
from epochfence.checkpoint.weights import (
    WEIGHTS_PREFIX,
    compute_weights_checksum,
    count_tensor_bytes,
    locate_weights,
)
from epochfence.errors import ConfigurationError, StorageError
from epochfence.protocol.schedule import BatchRanges
from epochfence.state.layout import Layout
from epochfence.state.manifest import (
    Manifest,
    TensorSpec,
    choose_chunk_bytes,
    compute_digest,
    compute_digests,
    split_chunks,
)
from epochfence.state.memory import Array, allocate_buffer
from epochfence.storage import files
from epochfence.storage.export_file import METADATA_KEY, HeaderEntry, get_rank_path, read_header
from epochfence.system.paths import parse_local_path

FORMAT_VERSION = "2"
SKIPPING_FORMAT_VERSION = "6"
"""Format 2 or 5 with all `skipped_batches`. Formats 4 and 5 list only those above the position."""
WEIGHTS_FORMAT_VERSION = "5"
"""Holds only the weights. In formats 3 and 4, `weights_checksum` is one hash of them in C order."""
READABLE_VERSIONS = ("1", FORMAT_VERSION, "3", "4", WEIGHTS_FORMAT_VERSION, SKIPPING_FORMAT_VERSION)
"""Version 1 has no header checksum."""
_CHECKSUM_PLACEHOLDER = b"0" * 32
"""The value of `header_checksum` while the header is hashed."""
_READ_ERRORS = (
    OSError,
    ValueError,
    LookupError,
    TypeError,
    SyntaxError,
    OverflowError,
    RecursionError,
    msgspec.DecodeError,
)
_DTYPE_CODES = {
    "bool": "BOOL", "bfloat16": "BF16", "complex64": "C64",
    "float8_e4m3fn": "F8_E4M3", "float8_e5m2": "F8_E5M2",
    **{f"float{bits}": f"F{bits}" for bits in (16, 32, 64)},
    **{f"int{bits}": f"I{bits}" for bits in (8, 16, 32, 64)},
    **{f"uint{bits}": f"U{bits}" for bits in (8, 16, 32, 64)},
}  # fmt: skip


def _parse_dtype(name: str) -> np.dtype[Any]:
    try:
        dtype: np.dtype[Any] = np.dtype(ast.literal_eval(name) if name[0] in "[{" else name)
    except MemoryError as error:  # Python's parser raises it when its stack overflows.
        raise ValueError(f"dtype {name[:40]!r} is nested too deeply") from error
    if dtype.hasobject:
        raise ValueError(f"dtype {name} holds references")
    return dtype


def create_tensor_views(tensors: tuple[TensorSpec, ...], buffer: Array) -> dict[str, Array]:
    """Return the tensors of the state whose bytes are `buffer`."""
    views, offset = {}, 0
    for spec in tensors:
        axes = spec.axes or range(len(spec.shape))
        shape = [spec.shape[axis] for axis in axes]
        array = np.ndarray(shape, _parse_dtype(spec.dtype), buffer, offset)
        views[spec.name] = array.transpose(np.argsort(axes).tolist())
        offset += array.nbytes
    return views


def _get_bytes(array: Array) -> memoryview:
    return np.ascontiguousarray(array).reshape(-1).view(np.uint8).data


def _order_by_alignment(tensors: tuple[TensorSpec, ...]) -> list[TensorSpec]:
    return sorted(tensors, key=lambda spec: -spec.item_bytes if spec.dtype in _DTYPE_CODES else 0)


def _get_weights_chunks(tensors: tuple[TensorSpec, ...]) -> tuple[int, int]:
    """Return the offset of the weights in the state of `tensors`, and the size of its chunks."""
    chunk_bytes = choose_chunk_bytes(count_tensor_bytes(tensors), is_update=False)
    return locate_weights(tensors)[1].start, chunk_bytes


def select_exported_tensors(
    tensors: tuple[TensorSpec, ...], info: ExportInfo
) -> tuple[tuple[TensorSpec, ...], slice]:
    """Return those of a state's `tensors` that the export holds, and their bytes in the state."""
    if info.is_weights_only:
        return locate_weights(tensors)
    return tensors, slice(0, count_tensor_bytes(tensors))


def _encode_header(
    rank: int, tensors: tuple[TensorSpec, ...], info: ExportInfo, weights_checksum: str
) -> bytes:
    """A dtype that safetensors lacks is stored as U8 with one more dimension."""
    if any(spec.name == METADATA_KEY for spec in tensors):
        raise ConfigurationError(f"safetensors reserves the tensor name {METADATA_KEY!r}")
    metadata = {
        "header_checksum": _CHECKSUM_PLACEHOLDER.decode(),
        "epochfence_format": FORMAT_VERSION,
        "job_id": info.job_id,
        "step": str(info.step),
        "checksum": info.checksums[rank],
        "checksums": ",".join(info.checksums),
        "batch_count": "" if info.batch_count is None else str(info.batch_count),
        "pending_batch_indexes": msgspec.json.encode(info.pending_batch_indexes).decode(),
        "quarantined_batch_indexes": msgspec.json.encode(info.quarantined_batch_indexes).decode(),
        "inputs": msgspec.json.encode(info.inputs, order="sorted").decode(),
    }
    if info.is_weights_only:
        metadata["epochfence_format"] = WEIGHTS_FORMAT_VERSION
        metadata["weights_checksum"] = weights_checksum
        metadata["weights_chunks"] = msgspec.json.encode(_get_weights_chunks(tensors)).decode()
        tensors, _ = locate_weights(tensors)
    if info.skipped_batches:
        metadata["epochfence_format"] = SKIPPING_FORMAT_VERSION
        metadata["skipped_batches"] = msgspec.json.encode(info.skipped_batches).decode()
    metadata["tensors"] = msgspec.json.encode(tensors).decode()
    header: dict[str, object] = {METADATA_KEY: metadata}
    offset = 0
    for spec in _order_by_alignment(tensors):
        end = offset + math.prod(spec.shape) * spec.item_bytes
        header[spec.name] = {
            "dtype": _DTYPE_CODES.get(spec.dtype, "U8"),
            "shape": spec.shape if spec.dtype in _DTYPE_CODES else (*spec.shape, spec.item_bytes),
            "data_offsets": (offset, end),
        }
        offset = end
    encoding = msgspec.json.encode(header)
    encoding += b" " * (-len(encoding) % 8)
    encoding = encoding.replace(
        _CHECKSUM_PLACEHOLDER, xxhash.xxh3_128_hexdigest(encoding).encode(), 1
    )
    return len(encoding).to_bytes(8, "little") + encoding


@contextmanager
def _create_file(directory: Path, rank: int) -> Iterator[BinaryIO]:
    flags = os.O_WRONLY | os.O_CREAT | os.O_TRUNC
    with open(os.open(get_rank_path(directory, rank), flags, 0o600), "wb") as file:
        yield file
        file.flush()
        os.fsync(file.fileno())


def write_rank_file(
    directory: Path,
    rank: int,
    state: Mapping[str, Array],
    tensors: tuple[TensorSpec, ...],
    info: ExportInfo,
) -> None:
    exported, weights_checksum = select_exported_tensors(tensors, info)[0], ""
    if info.is_weights_only:
        views = (
            _get_bytes(state[spec.name].transpose(spec.axes or list(range(len(spec.shape)))))
            for spec in exported
        )
        weights_checksum = compute_weights_checksum(views, *_get_weights_chunks(tensors))
    header = _encode_header(rank, tensors, info, weights_checksum)
    with _create_file(directory, rank) as file:
        file.write(header)
        for spec in _order_by_alignment(exported):
            file.write(_get_bytes(state[spec.name]))


def write_rank_header(
    directory: Path, rank: int, manifest: Manifest, info: ExportInfo, weights_checksum: str = ""
) -> None:
    """Create the file with its full size, for the holders of the state to fill."""
    header = _encode_header(rank, manifest.tensors, info, weights_checksum)
    exported, _ = select_exported_tensors(manifest.tensors, info)
    with _create_file(directory, rank) as file:
        file.write(header)
        file.truncate(len(header) + count_tensor_bytes(exported))


class _Header(msgspec.Struct):
    """A typed decoder skips unexpected values, which could take gigabytes as Python objects."""

    metadata: dict[str, str] = msgspec.field(name=METADATA_KEY)


def _decode_verified_header(encoding: bytes) -> dict[str, str]:
    """Return the metadata."""
    metadata = msgspec.json.decode(encoding, type=_Header).metadata
    if (version := metadata["epochfence_format"]) not in READABLE_VERSIONS:
        raise ValueError(
            f"it has format version {version}, expected {' or '.join(READABLE_VERSIONS)}"
        )
    if version != "1" or "header_checksum" in metadata:
        expected = metadata["header_checksum"]
        checksum = xxhash.xxh3_128_hexdigest(
            encoding.replace(expected.encode(), _CHECKSUM_PLACEHOLDER, 1)
        )
        if checksum != expected:
            raise ValueError(f"its header checksum is {checksum}, expected {expected}")
    return metadata


def _decode_metadata(metadata: dict[str, str]) -> tuple[tuple[TensorSpec, ...], ExportInfo]:
    info = ExportInfo(
        metadata["job_id"],
        int(metadata["step"]),
        tuple(metadata["checksums"].split(",")),
        int(metadata["batch_count"]) if metadata["batch_count"] else None,
        msgspec.json.decode(
            metadata.get("pending_batch_indexes", "null"), type=tuple[int, ...] | None
        ),
        msgspec.json.decode(metadata.get("inputs", "{}"), type=dict[str, str]),
        msgspec.json.decode(metadata.get("quarantined_batch_indexes", "[]"), type=tuple[int, ...]),
        "weights_checksum" in metadata,
        msgspec.json.decode(metadata.get("skipped_batches", "[]"), type=BatchRanges),
        "header_checksum" in metadata,
    )
    return msgspec.json.decode(metadata["tensors"], type=tuple[TensorSpec, ...]), info


@contextmanager
def _translate_read_errors(path: Path | str, rank: int) -> Iterator[Path]:
    rank_path = get_rank_path(parse_local_path(path, "path"), rank)
    try:
        yield rank_path
    except FileNotFoundError as error:
        raise ConfigurationError(f"export {path} has no file {rank_path.name}") from error
    except _READ_ERRORS as error:
        raise StorageError(f"{rank_path} is not a valid export: {error!r}") from error


def read_metadata(path: Path | str, rank: int) -> tuple[tuple[TensorSpec, ...], ExportInfo]:
    """Verify and decode only the header of the file of `rank`."""
    with _translate_read_errors(path, rank) as file, files.open_descriptor(file) as descriptor:
        return _decode_metadata(_decode_verified_header(read_header(descriptor)))


def find_export_info(directory: Path) -> ExportInfo | None:
    """Return None if the header of rank 0 is absent, unreadable or corrupt."""
    try:
        return read_metadata(directory, 0)[1]
    except (ConfigurationError, StorageError):
        return None


def find_any_rank_info(directory: Path) -> ExportInfo | None:
    """Like `find_export_info`, for an export that may have lost the file of rank 0."""
    for path in sorted(directory.glob("rank-*.safetensors")):
        with suppress(ValueError, ConfigurationError, StorageError):
            return read_metadata(directory, int(path.stem.removeprefix("rank-")))[1]
    return None


def _check_file_size(descriptor: int, header_bytes: int, tensors: tuple[TensorSpec, ...]) -> int:
    """Return the byte count of `tensors`."""
    byte_count = count_tensor_bytes(tensors)
    if 8 + header_bytes + byte_count != (file_bytes := os.fstat(descriptor).st_size):
        raise ValueError(f"it has {file_bytes} bytes, expected {8 + header_bytes + byte_count}")
    return byte_count


def list_incomplete_ranks(directory: Path, info: ExportInfo) -> list[int]:
    """Return the ranks whose files are absent, truncated or of another state. Reads no tensor."""

    def is_rank_complete(rank: int) -> bool:
        try:
            with files.open_descriptor(get_rank_path(directory, rank)) as descriptor:
                encoding = read_header(descriptor)
                tensors, stored = _decode_metadata(_decode_verified_header(encoding))
                _check_file_size(descriptor, len(encoding), tensors)
        except _READ_ERRORS:
            return False
        return stored.checksums == info.checksums

    return [rank for rank in range(len(info.checksums)) if not is_rank_complete(rank)]


def _read_rank_file(path: Path, rank: int) -> tuple[dict[str, Array], ExportInfo]:
    with files.open_descriptor(path) as descriptor:
        encoding = read_header(descriptor)
        metadata, header_bytes = _decode_verified_header(encoding), len(encoding)
        entries = msgspec.json.decode(encoding, type=dict[str, HeaderEntry])
        tensors, info = _decode_metadata(metadata)
        byte_count = _check_file_size(descriptor, header_bytes, tensors)
        buffer = allocate_buffer(byte_count)
        views = create_tensor_views(tensors, buffer)
        for name, view in views.items():
            array = view if view.flags.c_contiguous else np.empty(view.shape, view.dtype)
            offset = 8 + header_bytes + entries[name].data_offsets[0]
            files.read_at(descriptor, offset, [array.reshape(-1).view(np.uint8).data])
            if array is not view:
                view[...] = array
    if "weights_chunks" in metadata:
        chunks = msgspec.json.decode(metadata["weights_chunks"], type=tuple[int, int])
        checksum = compute_weights_checksum([buffer.data], *chunks)
        expected = metadata["weights_checksum"]
    elif info.is_weights_only:
        checksum = compute_digest(_get_bytes(views[spec.name]) for spec in tensors).hex()
        expected = metadata["weights_checksum"]
    else:
        chunk_bytes = choose_chunk_bytes(byte_count, is_update=False)
        digests = compute_digests(split_chunks(buffer.data, chunk_bytes))
        checksum = Manifest(tensors, byte_count, chunk_bytes, digests).checksum
        expected = info.checksums[rank]
    if checksum != expected:
        raise ValueError(f"its checksum is {checksum}, expected {expected}")
    return views, info


def read_export(path: Path | str, rank: int) -> tuple[dict[str, Array], ExportInfo]:
    """Return the verified tensors of `rank` in the export directory `path`."""
    with _translate_read_errors(path, rank) as rank_path:
        views, info = _read_rank_file(rank_path, rank)
    # A machine may have only the files of its own ranks.
    first = find_export_info(Path(path)) or info
    if (first.job_id, first.step, first.checksums) != (info.job_id, info.step, info.checksums):
        raise StorageError(
            f"{path} mixes two exports: rank {rank} has step {info.step} of job {info.job_id}, "
            f"but rank 0 has step {first.step} of job {first.job_id}"
        )
    return views, info


def require_whole_state(path: Path | str, info: ExportInfo) -> None:
    if info.is_weights_only:
        raise ConfigurationError(
            f"export {path} is weights-only, so it has no optimizer state and no tensors but "
            f"{WEIGHTS_PREFIX}*; load the model alone, or use an export without --weights-only"
        )


def load_export(path: Path | str, rank: int, state: Mapping[str, Array]) -> ExportInfo:
    """Verify the file of `rank` in the export directory `path`, then copy it into `state`."""
    views, info = read_export(path, rank)
    if not all(name.startswith(WEIGHTS_PREFIX) for name in map(str, state)):
        require_whole_state(path, info)
    copy_tensors(path, rank, views, state)
    record_loaded_export(info, state.values())
    return info


def copy_tensors(
    path: Path | str, rank: int, views: Mapping[str, Array], state: Mapping[str, Array]
) -> None:
    """Copy `views`, which `read_export(path, rank)` returned, into `state` if all of them fit."""
    rank_path = get_rank_path(parse_local_path(path, "path"), rank)
    exported = {name: f"{view.dtype}{list(view.shape)}" for name, view in views.items()}
    expected = {spec.name: f"{spec.dtype}{list(spec.shape)}" for spec in Layout(state).specs}
    for name in sorted(exported.keys() | expected.keys()):
        if exported.get(name) != expected.get(name):
            raise ConfigurationError(
                f"tensor {name!r} is {exported.get(name, 'absent')} in {rank_path}, "
                f"but {expected.get(name, 'absent')} in state"
            )
    for name, view in views.items():
        state[name][...] = view
