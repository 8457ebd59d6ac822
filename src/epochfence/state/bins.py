"""Gradients whose sum does not depend on its order. `_bins.c` describes a unit.

A binned tensor is an array of units under a reserved name, which has its mean's dtype and shape.
To the all-reduce a unit is one element, whose mean is the plain values of that unit.
"""

import math
import re
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache
from typing import Any

import numpy as np

from epochfence.state import _bins
from epochfence.state.encodings import NATIVE_FORMATS, Dtype, Encoding
from epochfence.state.memory import Array

BINNED_PREFIX = "epochfence.binned."
DIGIT_BITS = 18
INVALID_BIN = 1000
_KEY_PATTERN = re.compile(rf"{BINNED_PREFIX}(\w+)\[([0-9,]*)\]\.(.*)", re.DOTALL)


@dataclass(frozen=True)
class BinnedEncoding(Encoding):
    value_dtype: Dtype
    """It is that of the mean, or of its real part."""

    @property
    def unit_length(self) -> int:
        return self.output_dtype.itemsize // self.value_dtype.itemsize

    def sum_operands(self, operands: Sequence[Array], output: Array, divisor: int | None) -> None:
        pairs = [(operand.view(np.uint8), 0) for operand in operands]
        value_format = NATIVE_FORMATS[self.value_dtype]
        _bins.sum_operands(pairs, output.view(np.uint8), value_format, divisor or 0)

    def find_magnitude(self, units: Array) -> float:
        """Return about the largest absolute value, or infinity if an operand was not finite."""
        words = units.view(np.int32).reshape(len(units), -1)
        if (highest_bin := int(words[:, 0].max())) == INVALID_BIN:
            return math.inf
        digits = words[words[:, 0] == highest_bin, 1 : 1 + self.unit_length]
        largest = max(int(digits.max()), -int(digits.min()))
        return math.ldexp(float(largest), DIGIT_BITS * highest_bin)


def _create_encoding(name: str, unit_length: int, digit_count: int) -> BinnedEncoding:
    unit, dtype = np.dtype(f"V{4 + 4 * digit_count * unit_length}"), np.dtype(name)
    return BinnedEncoding(unit, unit, np.dtype(f"V{unit_length * dtype.itemsize}"), dtype)


_ENCODINGS = [
    _create_encoding("float32", 64, 2),
    _create_encoding("bfloat16", 64, 2),
    _create_encoding("float64", 1, 4),
]
BINNED_ENCODINGS = {str(encoding.output_dtype): encoding for encoding in _ENCODINGS}
"""By the dtype of a unit's mean."""


def _get_real_dtype(dtype: Dtype) -> Dtype:
    return np.dtype(f"f{dtype.itemsize // 2}") if dtype.kind == "c" else dtype


@cache
def format_key(name: str, mean_dtype: Dtype, shape: tuple[int, ...]) -> str:
    return f"{BINNED_PREFIX}{mean_dtype}[{','.join(map(str, shape))}].{name}"


@cache
def parse_key(key: str) -> tuple[str, Dtype, tuple[int, ...], BinnedEncoding]:
    """Return the tensor's name, the dtype and shape of its mean, and its encoding."""
    match = _KEY_PATTERN.fullmatch(key)
    assert match is not None, f"{key!r} is not the name of a binned tensor"
    dtype, shape = np.dtype(match[1]), tuple(map(int, filter(None, match[2].split(","))))
    (encoding,) = (each for each in _ENCODINGS if each.value_dtype == _get_real_dtype(dtype))
    return match[3], dtype, shape, encoding


def flatten_values(values: Array) -> Array:
    """Return the contiguous real numbers of `values`."""
    return np.ravel(values).view(_get_real_dtype(values.dtype))


def add_values(units: Array, values: Array, is_first: bool, multiplicity: int) -> None:
    value_format = NATIVE_FORMATS[values.dtype]
    _bins.add_values(
        units.view(np.uint8), values.view(np.uint8), value_format, is_first, multiplicity
    )


def restore_means(gradients: dict[str, Any]) -> dict[str, Any]:
    """Return an update's tensors under the program's names, with their dtypes and shapes."""
    if not any(key.startswith(BINNED_PREFIX) for key in gradients):
        return gradients
    restored = {}
    for key, values in gradients.items():
        if key.startswith(BINNED_PREFIX):
            name, dtype, shape, _ = parse_key(key)
            restored[name] = values.view(np.uint8).view(dtype)[: math.prod(shape)].reshape(shape)
        else:
            restored[key] = values
    return dict(sorted(restored.items()))
