"""The error of the rotated encodings cancels, also for inputs that are far from normal."""

import numpy as np
import pytest
from state.test_quantization import create_values, decode_values, encode_values, sum_units


@pytest.mark.parametrize("compression", ["int4", "int2"])
@pytest.mark.parametrize("ratio", [0.3, 0.05])
def test_small_element_of_a_mostly_zero_unit_keeps_its_sum(compression, ratio):
    actual = expected = 0
    for step in range(100):
        rows = np.zeros((3, 1000, 64), np.float32)
        rows[..., [5, 40]] = (1 + 0.02 * create_values((3, 1000, 2), step)) * [1, ratio]
        rows = rows.reshape(3, -1)
        units = sum_units(compression, [encode_values(compression, row, step) for row in rows])
        actual += decode_values(compression, units, rows[0], step)[40::64].sum()
        expected += rows[:, 40::64].sum()
    assert actual == pytest.approx(expected, rel=0.02)


@pytest.mark.parametrize("ratio", [1.3, 2, 4, 20])
def test_int2_counts_a_small_contribution_once(ratio):
    rows = create_values((2, 1 << 21)) * np.float32([[ratio], [1]])
    units = sum_units("int2", [encode_values("int2", row) for row in rows])
    coefficients = np.linalg.lstsq(rows.T, decode_values("int2", units, rows[0]))[0]
    assert coefficients == pytest.approx([1, 1], abs=0.03)


@pytest.mark.parametrize(
    "large", [[1] * 8, [1] * 20, [1] * 40, [1, 1, 2] * 18, [*np.linspace(0.98, 1.02, 62)]], ids=len
)
def test_small_element_beside_equal_magnitudes_keeps_its_sum(large):
    unit = np.float32(large + [0.1] + [0] * (63 - len(large)))
    values = np.random.default_rng(0).permuted(np.tile(unit, (1000, 1)), axis=1).ravel()
    steps = [decode_values("int4", encode_values("int4", values, s), values, s) for s in range(50)]
    assert np.mean(steps, 0)[values == unit[len(large)]].mean() == pytest.approx(0.1, rel=0.02)
