"""The row sums of a two-level all-reduce add little to the error of an int2 mean."""

import numpy as np
import pytest

from epochfence.collective.plans import split_rows
from epochfence.state.quantization import QUANTIZED_ENCODINGS, UNIT_LENGTH

UNIT_COUNT = 256


@pytest.mark.parametrize("group_count", [17, 64, 256])
def test_error_of_uneven_int2_contributions(group_count):
    encoding, shape = QUANTIZED_ENCODINGS["int2"], (group_count, UNIT_COUNT * UNIT_LENGTH)
    gradients = np.random.default_rng(0).standard_normal(shape, np.float32)
    inputs = np.empty((group_count, UNIT_COUNT), encoding.input_dtype)
    for group in range(group_count):
        gradients[group] *= 1 + group % 3
        encoding.encode_values(gradients[group], inputs[group], 1)
    rows = split_rows(range(group_count), 2)
    row_sums = [np.empty(UNIT_COUNT, encoding.partial_dtype) for _ in rows]
    for row, row_sum in zip(rows, row_sums, strict=True):
        encoding.sum_operands([inputs[group] for group in row], row_sum, None)
    output, mean = np.empty(UNIT_COUNT, encoding.output_dtype), np.empty_like(gradients[0])
    encoding.sum_operands(row_sums, output, group_count)
    encoding.decode_values(mean, output, 1)
    expected = gradients.mean(axis=0)
    assert np.linalg.norm(mean - expected) < 0.56 * np.linalg.norm(expected)
    assert mean @ expected == pytest.approx(expected @ expected, rel=0.02)
