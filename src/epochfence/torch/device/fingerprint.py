"""A hash that a device computes with torch's operators, and the host with equal results.

Each row of a buffer has one entry: the sum of its 32-bit words, each multiplied by a random key of
its position, modulo 2^64. It reveals any change of one word, and misses any other change that is
independent of the keys with a probability of at most 2^-31. No order of summation affects it.
"""

from collections.abc import Iterator, Sequence
from functools import cache
from itertools import pairwise

import numpy as np
import torch
from torch import Tensor

from epochfence.state.memory import Array, map_parallel
from epochfence.torch.device._fingerprint import hash_rows

WORD_BYTES = 4
ROW_BYTES = 256 << 10
"""The keys of a row stay in a core's cache."""
DEVICE_TASK_BYTES = 32 << 20
"""The products of one task are a temporary tensor of twice this size."""
HOST_TASK_BYTES = 2 << 20


@cache
def _create_host_keys() -> Array:
    keys = np.random.default_rng(0).integers(-(2**31), 2**31, ROW_BYTES // WORD_BYTES, np.int32)
    keys |= 1
    return keys


@cache
def _create_device_keys(device: torch.device) -> Tensor:
    """The copy blocks, so every stream may read the result."""
    return torch.from_numpy(_create_host_keys().astype(np.int64)).to(device)


def count_rows(byte_count: int) -> int:
    return -(-byte_count // ROW_BYTES)


def view_as_bytes(tensor: Tensor) -> Tensor:
    """Return the memory of a dense `tensor`. A write to the result does not change its version."""
    return tensor.data.as_strided((tensor.numel(),), (1,)).view(torch.uint8)


def _iter_word_matrices(data: Tensor) -> Iterator[Tensor]:
    byte_count = len(data)
    full_bytes = byte_count - byte_count % ROW_BYTES
    starts = [*range(0, full_bytes, DEVICE_TASK_BYTES), full_bytes, byte_count]
    for start, stop in pairwise(starts):
        if start == stop:
            continue
        part = data if stop - start == byte_count else data[start:stop]
        if (stop - start) % WORD_BYTES or part.storage_offset() % WORD_BYTES:
            part = torch.cat([part, part.new_zeros((start - stop) % WORD_BYTES)])
        yield part.view(torch.int32).view(count_rows(stop - start), -1)


def compute_device_fingerprint(buffers: Sequence[Tensor], device: torch.device) -> Tensor:
    """Enqueue the hash of `buffers`, results of `view_as_bytes`, on the current stream."""
    keys = _create_device_keys(device)
    sums = [
        (words * keys[: words.shape[1]]).sum(1)
        for data in buffers
        for words in _iter_word_matrices(data)
    ]
    return sums[0] if len(sums) == 1 else torch.cat(sums or [keys[:0]])


def compute_host_fingerprint(
    buffers: Sequence[Array], copies: Sequence[Array] | None = None
) -> Array:
    """Hash the byte arrays `buffers`. The same pass writes each to its entry of `copies`."""
    fingerprint = np.empty(sum(count_rows(len(data)) for data in buffers), np.int64)
    keys, tasks, row_index = _create_host_keys(), [], 0
    for index, data in enumerate(buffers):
        for start in range(0, len(data), HOST_TASK_BYTES):
            part = data[(span := slice(start, start + HOST_TASK_BYTES))]
            sums = fingerprint[row_index : (row_index := row_index + count_rows(len(part)))]
            tasks.append([part, keys, sums, *([] if copies is None else [copies[index][span]])])
    map_parallel(lambda task: hash_rows(*task), tasks, sum(map(len, buffers)))
    return fingerprint


def find_differing_buffers(byte_counts: Sequence[int], first: Array, second: Array) -> list[int]:
    """Return the indexes of the buffers whose rows differ between two fingerprints."""
    ends = np.cumsum([count_rows(byte_count) for byte_count in byte_counts])
    indexes: list[int] = np.searchsorted(ends, np.flatnonzero(first != second), "right").tolist()
    return list(dict.fromkeys(indexes))
