"""Finds a gradient whose largest value dwarfs those of all other groups.

The all-reduce averages the powers 0, 1 and 2 of each contributor's largest magnitude. All members
get the same means, so all discard the same update, at a cost that is independent of their number.
"""

import math

from epochfence.state.memory import Array

MOMENT_COUNT = 3
OUTLIER_RATIO = 0.999e6
MIN_MAGNITUDE, MAX_MAGNITUDE = 1e-150, 1e150
"""The squares stay within float64. A gradient of zeros is no reference for the others."""


def compute_moments(magnitude: float, may_be_outlier: bool) -> tuple[float, float, float]:
    """With `may_be_outlier`, the gradient is never rejected, but is a reference for the others."""
    magnitude = min(magnitude, MAX_MAGNITUDE)
    square = 0.0 if may_be_outlier else magnitude**2
    return (1.0, magnitude, square) if magnitude >= MIN_MAGNITUDE else (0.0, 0.0, 0.0)


def find_outlier(means: Array, divisor: int) -> float | None:
    """Return the largest magnitude if it is OUTLIER_RATIO times the mean of the others."""
    count, total, squares = (mean * divisor for mean in means.tolist())
    # Beside an outlier, the other squares are negligible.
    largest, other_count = math.sqrt(squares), round(count) - 1
    is_outlier = other_count > 0 and largest * other_count >= OUTLIER_RATIO * (total - largest)
    return largest if is_outlier else None
