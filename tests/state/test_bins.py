"""A binned sum has the same bytes for every order and grouping of its operands."""

import math

import numpy as np
import pytest
from ml_dtypes import bfloat16

from epochfence.protocol.batch_counts import MAX_REPRODUCIBLE_BATCH_COUNT
from epochfence.state import bins
from epochfence.state.batch_sum import BinnedSum


def sum_list(gradients, multiplicity=1):
    total = BinnedSum(frozenset(["gradient"]))
    for gradient in gradients:
        total.add_gradients({"gradient": gradient}, multiplicity)
    ((key, units),) = total.get_gradients().items()
    return key, units


def compute_mean(lists, row_length=1000, multiplicity=1):
    keys, sums = zip(*(sum_list(each, multiplicity) for each in lists), strict=True)
    encoding, rows = bins.parse_key(keys[0])[3], []
    for start in range(0, len(sums), row_length):
        rows.append(np.empty_like(sums[0]))
        encoding.sum_operands(sums[start : start + row_length], rows[-1], None)
    output = np.empty(len(sums[0]), encoding.output_dtype)
    encoding.sum_operands(rows, output, multiplicity * sum(map(len, lists)))
    return bins.restore_means({keys[0]: output})["gradient"]


@pytest.mark.parametrize("dtype", [np.float32, bfloat16, np.float64, np.complex64])
@pytest.mark.parametrize("spread", [0, 3, 12])
def test_mean_is_accurate_and_independent_of_the_assignment(dtype, spread):
    generator = np.random.default_rng(spread)
    values = generator.normal(size=(96, 7, 29)) * np.exp(generator.normal(0, spread, (96, 1, 1)))
    values[:, 0] = values[5] = 0
    gradients = (values * (1 + 2j) if dtype is np.complex64 else values).astype(dtype)
    means = [
        compute_mean(np.array_split(generator.permutation(gradients), group_count), row_length)
        for group_count, row_length in ((1, 1), (3, 3), (20, 5), (96, 16))
    ]
    assert {mean.tobytes() for mean in means} == {means[0].tobytes()}
    assert (means[0].dtype, means[0].shape) == (dtype, (7, 29))
    expected = gradients.astype(np.complex128).mean(axis=0)
    tolerance = {bfloat16: 4e-3, np.float64: 1e-15}.get(dtype, 2e-5)
    assert np.linalg.norm(means[0].astype(complex) - expected) < tolerance * np.linalg.norm(
        expected
    )


@pytest.mark.parametrize(
    "value", [np.float32(2**17 - 2**-7), np.float32(-1e-42), np.float32(1e33), 1e-310, -1e300, 0.1]
)
def test_largest_count_of_an_extreme_value_does_not_overflow(value):
    gradient = np.array(value)
    assert compute_mean([[gradient]], multiplicity=MAX_REPRODUCIBLE_BATCH_COUNT) == pytest.approx(
        value, rel=2**-18 if gradient.dtype == np.float32 else 1e-15, abs=0
    )


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize("value", [-3e6, math.nan, math.inf, None])
def test_magnitude_reveals_an_operand_that_is_not_finite_or_too_large(dtype, value):
    gradient = np.ones(200, dtype)
    gradient[130] = np.finfo(dtype).max / 2 if value is None else value
    key, units = sum_list([np.zeros(200, dtype), gradient, np.ones(200, dtype)])
    expected = pytest.approx(3e6, rel=0.1) if value == -3e6 else math.inf
    assert bins.parse_key(key)[3].find_magnitude(units) == expected


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize("is_reversed", [False, True])
def test_operand_with_a_corrupt_lowest_bin_adds_nothing(dtype, is_reversed):
    """The difference of the bins 0 and -2**31 overflows 32 bits."""
    key, units = sum_list([np.ones(1, dtype)])
    corrupt, total = units.copy(), np.empty_like(units)
    assert units.view(np.int32)[0] == 0
    corrupt.view(np.int32)[0] = -(2**31)
    operands = [corrupt, units] if is_reversed else [units, corrupt]
    bins.parse_key(key)[3].sum_operands(operands, total, None)
    assert total.tobytes() == units.tobytes()
