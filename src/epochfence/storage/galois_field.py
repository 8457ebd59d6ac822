"""Linear algebra on chunks over GF(256), by the ISA-L library that PyECLib's wheels contain.

PyECLib's own interface copies its input and always computes whole rows, 40 times more slowly.
"""

import ctypes
from collections.abc import Sequence
from ctypes.util import find_library
from functools import cache
from importlib import metadata

import numpy as np

from epochfence.errors import StorageError

TABLE_BYTES_PER_COEFFICIENT = 32


@cache
def _load_library() -> ctypes.CDLL:
    bundled = (f for f in metadata.files("pyeclib") or () if f.name.startswith("libisal"))
    if (
        path := next((str(file.locate()) for file in bundled), None) or find_library("isal")
    ) is None:
        raise StorageError("libisal is not installed: install a wheel of pyeclib, or ISA-L itself")
    return ctypes.CDLL(path)


def create_generator_matrix(data_count: int, parity_count: int) -> list[bytes]:
    """Return the rows of the identity, then (1, 1, 1, ...) and (1, 2, 4, ...), as in RAID 6."""
    matrix = ctypes.create_string_buffer((data_count + parity_count) * data_count)
    _load_library().gf_gen_rs_matrix(matrix, data_count + parity_count, data_count)
    return _split_rows(matrix.raw, data_count)


def invert_matrix(rows: Sequence[bytes]) -> list[bytes]:
    size = len(rows)
    matrix = ctypes.create_string_buffer(b"".join(rows), size * size)
    inverse = ctypes.create_string_buffer(size * size)
    if _load_library().gf_invert_matrix(matrix, inverse, size):
        raise ValueError(f"the matrix {rows} is singular")
    return _split_rows(inverse.raw, size)


def _split_rows(matrix: bytes, column_count: int) -> list[bytes]:
    return [matrix[start : start + column_count] for start in range(0, len(matrix), column_count)]


def combine_chunks(coefficients: bytes, sources: Sequence[memoryview], target: memoryview) -> None:
    """Set `target` to the weighted sum of `sources`, without the GIL. Zeros pad a short source."""
    if len(coefficients) != len(sources):
        raise ValueError(f"{len(sources)} sources have {len(coefficients)} coefficients")
    library, count = _load_library(), len(sources)
    arrays = [np.frombuffer(view, np.uint8) for view in (*sources, target)]
    arrays = [a if len(a) >= len(target) else np.pad(a, (0, len(target) - len(a))) for a in arrays]
    tables = ctypes.create_string_buffer(TABLE_BYTES_PER_COEFFICIENT * count)
    library.ec_init_tables(count, 1, coefficients, tables)
    inputs = (ctypes.c_void_p * count)(*(array.ctypes.data for array in arrays[:count]))
    outputs = (ctypes.c_void_p * 1)(arrays[count].ctypes.data)
    library.ec_encode_data(len(target), count, 1, tables, inputs, outputs)
