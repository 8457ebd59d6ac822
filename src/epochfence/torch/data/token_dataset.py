"""Sequences from files of token ids."""

import os
from bisect import bisect_right
from collections.abc import Iterable
from itertools import accumulate
from pathlib import Path

import numpy as np
import torch
from numpy.typing import DTypeLike
from torch.utils.data import Dataset

from epochfence.errors import ConfigurationError
from epochfence.state.encodings import Dtype
from epochfence.system.paths import parse_local_path


def _describe_file(path: Path, dtype: Dtype, header_bytes: int) -> tuple[Dtype, int, int]:
    """Return the dtype, the offset and the number of the tokens."""
    try:
        if path.suffix == ".npy":
            array = np.lib.format.open_memmap(path, "r")
            if not array.flags.c_contiguous:
                raise ValueError("its array is in Fortran order")
            if array.offset + array.nbytes != path.stat().st_size:
                raise ValueError("bytes follow its first array; save one concatenated array")
            dtype, header_bytes = array.dtype, array.offset
        count, remainder = divmod(path.stat().st_size - header_bytes, dtype.itemsize)
        if dtype.kind not in "iu" or count < 0 or remainder or not path.is_file():
            raise ValueError(f"it is not {header_bytes} bytes of header and integers of {dtype}")
    except (OSError, ValueError) as error:
        raise ConfigurationError(f"cannot read token file {path}: {error}") from error
    return dtype, header_bytes, count


class TokenDataset(Dataset[tuple[torch.Tensor, torch.Tensor]]):
    """The files form one text. Sample i has `sequence_length` inputs and their next tokens.

    A `.npy` file has its own dtype. Any other has `header_bytes`, and then tokens of `dtype`.
    """

    def __init__(
        self,
        paths: str | os.PathLike[str] | Iterable[str | os.PathLike[str]],
        sequence_length: int,
        *,
        dtype: DTypeLike = np.uint16,
        header_bytes: int = 0,
    ) -> None:
        # The order of a directory listing differs between machines.
        self._paths = sorted(
            parse_local_path(path, "paths")
            for path in ([paths] if isinstance(paths, str | os.PathLike) else paths)
        )
        self._files = [_describe_file(path, np.dtype(dtype), header_bytes) for path in self._paths]
        self._starts = [0, *accumulate(count for _, _, count in self._files)]
        self._sequence_length = sequence_length
        if not 0 < sequence_length < self._starts[-1]:
            raise ConfigurationError(
                f"sequence_length={sequence_length} must be positive, and below the "
                f"{self._starts[-1]} tokens of the {len(self._paths)} files"
            )

    def __len__(self) -> int:
        return (self._starts[-1] - 1) // self._sequence_length

    def __getitem__(self, index: int) -> tuple[torch.Tensor, torch.Tensor]:
        position = range(len(self))[index] * self._sequence_length
        end, parts = position + self._sequence_length + 1, []
        while position < end:
            file_index = bisect_right(self._starts, position) - 1
            path, (dtype, offset, _) = self._paths[file_index], self._files[file_index]
            offset += (position - self._starts[file_index]) * dtype.itemsize
            count = min(end, self._starts[file_index + 1]) - position
            parts.append(np.fromfile(path, dtype, count, offset=offset).astype(np.int64))
            if len(parts[-1]) != count:
                raise ConfigurationError(f"token file {path} has become shorter")
            position += count
        tokens = torch.from_numpy(np.concatenate(parts))
        return tokens[:-1], tokens[1:]
