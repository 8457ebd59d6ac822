"""The native sums equal numpy's, bit for bit."""

import numpy as np
import pytest
from xxhash import xxh3_64_intdigest

from epochfence.state.encodings import Encoding


def create_encoding(name):
    dtype = np.dtype(name)
    return Encoding(dtype, np.promote_types(dtype, np.float32), dtype)


def create_operand(dtype, generator):
    """Return every finite value of a 16-bit dtype that overflows no sum, or random wider ones."""
    bits = np.dtype(f"u{dtype.itemsize}")
    if dtype.itemsize == 2:
        values = generator.permutation(1 << 16).astype(bits).view(dtype)
    else:
        values = generator.integers(0, np.iinfo(bits).max, 1 << 16, bits).view(dtype)
    with np.errstate(invalid="ignore"):
        values[~(abs(values.astype(np.float64)) < 1e37)] = -0.0
    return values[:-3]


@pytest.mark.parametrize("operand_count", [1, 2, 7])
@pytest.mark.parametrize("name", ["float16", "bfloat16", "float32", "float64"])
def test_mean_and_partial_sum_equal_numpy(name, operand_count):
    encoding, generator = create_encoding(name), np.random.default_rng(0)
    operands = [create_operand(encoding.input_dtype, generator) for _ in range(operand_count)]
    expected = operands[0].astype(encoding.partial_dtype)
    for operand in operands[1:]:
        expected += operand.astype(encoding.partial_dtype)

    partial_sum, mean = np.empty_like(expected), np.empty_like(operands[0])
    encoding.sum_operands(operands, partial_sum, None)
    assert partial_sum.tobytes() == expected.tobytes()

    encoding.sum_operands([partial_sum, operands[0]], mean, operand_count + 1)
    expected += operands[0].astype(expected.dtype)
    assert mean.tobytes() == (expected / (operand_count + 1)).astype(name).tobytes()


def test_operand_of_another_length_is_refused():
    with pytest.raises(ValueError, match="length"):
        create_encoding("float32").sum_operands([np.ones(3, "f4")], np.empty(4, "f4"), 1)


@pytest.mark.parametrize("name", ["float32", "bfloat16", "float16", "float64"])
@pytest.mark.parametrize("length", [1, 240, 241, 256, 257, 512, 1024, 1025, 2048, 40_001])
@pytest.mark.parametrize("divisor", [None, 3])
def test_fused_checksums_equal_those_of_the_library(name, length, divisor):
    encoding, generator = create_encoding(name), np.random.default_rng(length)
    dtypes = (encoding.input_dtype, encoding.partial_dtype, encoding.input_dtype)
    operands = [generator.standard_normal(length).astype(dtype) for dtype in dtypes]
    output, expected = np.empty((2, length), name if divisor else encoding.partial_dtype)
    encoding.sum_operands(operands, expected, divisor)
    checksums = encoding.sum_and_hash(operands, output, divisor)
    assert output.tobytes() == expected.tobytes()
    assert checksums == [xxh3_64_intdigest(array.tobytes()) for array in (*operands, expected)]
