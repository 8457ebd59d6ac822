"""Compressed gradients. To the all-reduce, a unit of 64 quantized values is one element."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from epochfence.state import _quantization
from epochfence.state.encodings import NATIVE_FORMATS, Encoding, find_magnitude
from epochfence.state.manifest import TensorSpec
from epochfence.state.memory import Array

UNIT_LENGTH = 64
MAX_EXACT_ELEMENT_COUNT = 1 << 14
"""Tensors up to this size, such as biases and norms, are never compressed."""
COMPRESSIBLE_DTYPES = ("float32", "bfloat16", "float16")
SCALE_BYTES = 2
MIN_PARTIAL_SUM_BIT_COUNT = 4
"""A third rounding to 2 bits makes the error exceed the mean (journal/partial-sum-width.md)."""


def _get_bit_count(units: Array) -> int:
    return (units.itemsize - SCALE_BYTES) * 8 // UNIT_LENGTH


@dataclass(frozen=True)
class QuantizedEncoding(Encoding):
    bit_count: int

    @property
    def decoded_item_bytes(self) -> int:
        return UNIT_LENGTH * np.dtype(np.float32).itemsize

    def sum_operands(self, operands: Sequence[Array], output: Array, divisor: int | None) -> None:
        """Add in float32, and quantize the result."""
        pairs = [(operand.view(np.uint8), _get_bit_count(operand)) for operand in operands]
        _quantization.sum_operands(
            pairs, output.view(np.uint8), _get_bit_count(output), divisor or 1
        )

    def _get_arguments(self, values: Array, units: Array) -> tuple[Array, int, Array, int]:
        value_format = NATIVE_FORMATS[values.dtype]
        return values.view(np.uint8), value_format, units.view(np.uint8), self.bit_count

    def encode_values(self, values: Array, units: Array, step: int) -> float:
        """Write the flat `values` to `units`, and return their `find_magnitude`."""
        magnitude = _quantization.encode_values(*self._get_arguments(values, units), step)
        return find_magnitude(np.array([magnitude], np.float32))

    def decode_values(self, values: Array, units: Array, step: int) -> None:
        _quantization.decode_values(*self._get_arguments(values, units), step)


def _create_encoding(bit_count: int) -> QuantizedEncoding:
    unit, partial_unit = (
        np.dtype(f"V{SCALE_BYTES + UNIT_LENGTH * count // 8}")
        for count in (bit_count, max(bit_count, MIN_PARTIAL_SUM_BIT_COUNT))
    )
    return QuantizedEncoding(unit, partial_unit, unit, bit_count)


QUANTIZED_ENCODINGS = {f"int{bit_count}": _create_encoding(bit_count) for bit_count in (8, 4, 2)}


def create_quantized_spec(mean: TensorSpec, compression: str) -> TensorSpec:
    """The dtype, such as "int4:bfloat16", also names the decoded one. An item is a unit."""
    unit_bytes = QUANTIZED_ENCODINGS[compression].output_dtype.itemsize
    return TensorSpec(mean.name, f"{compression}:{mean.dtype}", mean.shape, unit_bytes)


def parse_mean_dtype(dtype: str) -> tuple[QuantizedEncoding | None, str]:
    compression, _, decoded_dtype = dtype.rpartition(":")
    return QUANTIZED_ENCODINGS[compression] if compression else None, decoded_dtype


def count_items(spec: TensorSpec) -> int:
    element_count = math.prod(spec.shape)
    return -(-element_count // UNIT_LENGTH) if ":" in spec.dtype else element_count
