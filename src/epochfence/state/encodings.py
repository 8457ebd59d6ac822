"""How the values of a gradient travel, and the arithmetic that averages them."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache
from typing import Any, ClassVar

import ml_dtypes  # noqa: F401  Registers the names of its dtypes with numpy.
import numpy as np
from xxhash import xxh3_64_intdigest

from epochfence.protocol.records import MAX_GROUP_COUNT
from epochfence.state import _hashes, _sums
from epochfence.state.memory import Array, ArrayChecksum

Dtype = np.dtype[Any]
NATIVE_FORMATS = {
    np.dtype(name): index
    for index, name in enumerate(("float32", "bfloat16", "float16", "float64"))
}
"""As numbered in native.h."""
MIN_FUSED_BYTES = 241
"""XXH3 has other algorithms for shorter inputs."""


def _sum_natively(
    operands: Sequence[Array], output: Array, divisor: int | None, *, is_hashed: bool
) -> list[int]:
    pairs = [(operand.view(np.uint8), NATIVE_FORMATS[operand.dtype]) for operand in operands]
    target = (output.view(np.uint8), NATIVE_FORMATS[output.dtype])
    return _sums.sum_operands(pairs, *target, divisor or 1, 1.0, is_hashed)


@dataclass(frozen=True)
class Encoding:
    """The element types of a contribution, of a partial sum and of the mean."""

    input_dtype: Dtype
    partial_dtype: Dtype
    output_dtype: Dtype
    is_in_update: ClassVar[bool] = True
    """The mean is a part of the update, whose seal verifies the checksums of its results."""

    @property
    def decoded_item_bytes(self) -> int:
        return self.output_dtype.itemsize

    def sum_operands(self, operands: Sequence[Array], output: Array, divisor: int | None) -> None:
        """Add in the given order. With `divisor`, write the mean, which is rounded once."""
        _sum_natively(operands, output, divisor, is_hashed=False)

    def sum_and_hash(
        self, operands: Sequence[Array], output: Array, divisor: int | None
    ) -> list[int]:
        """Like `sum_operands`, and return the XXH3-64 of each operand and then of `output`."""
        if type(self) is Encoding and output.itemsize <= 4 and len(output) >= MIN_FUSED_BYTES:
            return _sum_natively(operands, output, divisor, is_hashed=True)
        self.sum_operands(operands, output, divisor)
        return [xxh3_64_intdigest(array.view(np.uint8).data) for array in (*operands, output)]


@dataclass(frozen=True)
class MaximumEncoding(Encoding):
    """For byte strings, of which the update has the largest."""

    def sum_operands(self, operands: Sequence[Array], output: Array, divisor: int | None) -> None:
        output[:] = list(map(max, zip(*operands, strict=True)))


def scale_values(values: Array, factor: float) -> Array:
    """Return `factor` times the numbers in `values`. Narrow floats and integers are widened."""
    if not values.dtype.isnative:
        values = values.astype(values.dtype.newbyteorder("="))
    if values.itemsize == 1 and values.dtype.kind in "fV" and np.can_cast(values.dtype, np.float32):
        values = values.astype(np.float32)
    if values.dtype.kind == "S" or (
        factor == 1 and values.dtype.kind not in "biu" and values.dtype != np.float16
    ):
        return values
    if values.dtype not in NATIVE_FORMATS or values.dtype == np.float64:
        return np.multiply(
            values, factor, dtype=np.float64 if values.dtype.kind in "biu" else values.dtype
        )
    output = np.empty(values.shape, np.float32 if values.dtype == np.float16 else values.dtype)
    operand = (values.ravel().view(np.uint8), NATIVE_FORMATS[values.dtype])
    _sums.sum_operands(
        [operand], output.ravel().view(np.uint8), NATIVE_FORMATS[output.dtype], 1, factor
    )
    return output


FLOAT64_ENCODING = Encoding(*[np.dtype(np.float64)] * 3)


@cache
def _get_magnitude_limit(dtype: Dtype) -> int:
    """Return the bits of the largest value that is finite, and that overflows no sum."""
    sum_limit = float(np.finfo(np.promote_types(dtype, np.float32)).max) / (2 * MAX_GROUP_COUNT)
    limit = min(sum_limit, float(np.nextafter(np.array(np.inf, dtype), np.zeros((), dtype))))
    return int(np.array(limit, dtype).view(f"u{dtype.itemsize}"))


def find_magnitude(values: Array) -> float:
    """Return the largest absolute value, or infinity if it could overflow a sum or is NaN."""
    # Integers order the magnitudes of floats, NaN last, and are fast in 16 bits too.
    size = values.itemsize
    largest_positive = int(values.view(f"i{size}").max())
    largest_negative = int(values.view(f"u{size}").max()) - (1 << (8 * size - 1))
    return _decode_magnitude(max(largest_positive, largest_negative), values.dtype)


def copy_floats(
    target: Array, source: Array, *, bypasses_cache: bool = False
) -> tuple[float, ArrayChecksum]:
    """Copy `source`, which may be `target`, and return the copy's magnitude and checksum.

    Both arrays are flat, contiguous and of one dtype. This makes one pass over memory.
    """
    if target.nbytes < MIN_FUSED_BYTES:
        target[:] = source
        return find_magnitude(target), ArrayChecksum(target)
    checksum, bits = _hashes.copy_floats(
        target.view(np.uint8), source.view(np.uint8), target.itemsize, bypasses_cache
    )
    return _decode_magnitude(bits, target.dtype), ArrayChecksum(target, checksum)


def _decode_magnitude(bits: int, dtype: Dtype) -> float:
    limit = _get_magnitude_limit(dtype)
    return float(np.array(bits, f"u{dtype.itemsize}").view(dtype)) if bits <= limit else np.inf
