"""The squared norm is a part of the update, so its bits must not depend on the architecture."""

import platform

import numpy as np
import pytest

from epochfence.torch.backward.gradients import _sum_squares

EINSUM = np.einsum


def sum_squares_with_einsum(values):
    """The formula of release 0.6.0."""
    values = values.astype(np.promote_types(values.dtype, np.float32))
    split_index = len(values) - len(values) % 1024
    rows, tail = values[:split_index].reshape(-1, 1024), values[split_index:]
    total = EINSUM("ij,ij->i", rows, rows).sum(dtype=np.float64)
    if total == np.inf:
        total, tail = 0.0, values
    return float(total + EINSUM("i,i->", tail, tail, dtype=np.float64))


def create_values(length, dtype, scale=1.0):
    """Integer arithmetic gives the same values on every platform."""
    return ((np.arange(length) * 2654435761 % 1000003 - 500001) / 250007 * scale).astype(dtype)


@pytest.mark.skipif(platform.machine() != "x86_64", reason="einsum differs on other architectures")
@pytest.mark.parametrize("length", [0, 1, 7, 23, 1023, 1024, 2049, 100_003])
@pytest.mark.parametrize(
    ("dtype", "scale"), [("f2", 1), ("f4", 1), ("f4", 1e-21), ("f4", 1e25), ("f8", 1)]
)
def test_norm_has_the_bits_of_the_previous_release(length, dtype, scale):
    values = create_values(length, dtype, scale)
    assert _sum_squares(values) == sum_squares_with_einsum(values)


@pytest.mark.parametrize(
    ("dtype", "expected"), [("f4", "0x1.046fa9fb8744ap+15"), ("f8", "0x1.046fa9de44a45p+15")]
)
def test_norm_does_not_depend_on_the_rounding_of_einsum(monkeypatch, dtype, expected):
    def round_differently(*arguments, **keywords):
        return np.nextafter(EINSUM(*arguments, **keywords), np.inf)

    monkeypatch.setattr(np, "einsum", round_differently)
    assert _sum_squares(create_values(25_001, dtype)).hex() == expected
