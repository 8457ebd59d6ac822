"""Small summaries of a computation's results, which a trial compares."""

import math
from collections.abc import Mapping, Sequence
from itertools import combinations, starmap
from typing import Any

import numpy as np

from epochfence.state.batch_sum import widen_gradients
from epochfence.state.sparse import SparseGradient
from epochfence.torch.data.batch_digests import BATCH_DIGESTS_KEY
from epochfence.torch.data.stateful_streams import CURSORS_KEY
from epochfence.torch.update_format import STATE_CHANGE_KEY

SEGMENT_COUNT = 1024
HOST_TOLERANCE, DEVICE_TOLERANCE = 1e-5, 1e-3
"""A cache of another length may round differently, and a device's kernels may be unordered."""
NOISE_FACTOR = 2
_IGNORED_PREFIXES = (BATCH_DIGESTS_KEY, CURSORS_KEY, STATE_CHANGE_KEY)
Summary = dict[str, Any]


def _summarize_array(array: Any) -> object:
    """Every element affects the result, which has sums and absolute sums of segments."""
    if array.dtype.kind not in "fc":
        return array.tobytes()
    values = array.reshape(-1)
    starts = np.arange(0, len(values), len(values) // SEGMENT_COUNT | 1)
    with np.errstate(all="ignore"):
        return np.concatenate([np.add.reduceat(each, starts) for each in (values, np.abs(values))])


def summarize_contribution(contribution: Mapping[str, Any]) -> Summary:
    summary: Summary = {}
    for key, value in contribution.items():
        if not key.startswith(_IGNORED_PREFIXES):
            if isinstance(widened := widen_gradients({key: value})[key], SparseGradient):
                summary[f"the rows of {key!r}"], widened = widened.indexes.tobytes(), widened.values
            summary[repr(key)] = _summarize_array(widened)
    return summary


def is_finite(summary: Summary) -> bool:
    return all(np.isfinite(each).all() for each in summary.values() if isinstance(each, np.ndarray))


def _compute_distance(actual: Any, expected: Any) -> float:
    """Return the relative difference of two entries, which is infinite unless both are numbers."""
    if not (isinstance(actual, np.ndarray) and isinstance(expected, np.ndarray)):
        return 0.0 if type(actual) is type(expected) and actual == expected else math.inf
    if actual.shape != expected.shape:
        return math.inf
    actual, expected = actual.astype(np.complex128), expected.astype(np.complex128)
    with np.errstate(all="ignore"):
        difference = np.linalg.norm(actual - expected)
        distance = float(difference and difference / np.linalg.norm(expected))
    return math.inf if math.isnan(distance) else distance


def find_differences(
    trials: Sequence[Summary], expected: Summary, tolerance: float
) -> dict[str, bool]:
    """Return the keys in which `expected` differs by more than the trials do from each other.

    A key's value is whether several trials agree on it, so that noise cannot explain it.
    Only the step itself makes an assignment that it guards with `not step.is_warmup`.
    """
    differences = {}
    for key, value in expected.items():
        values = [trial[key] for trial in trials if key in trial]
        if isinstance(value, np.ndarray):
            values = [each for each in values if is_finite({key: each})] or values[:1]
        noise = max(starmap(_compute_distance, combinations(values, 2)), default=0.0)
        distance = min((_compute_distance(each, value) for each in values), default=0.0)
        if distance > max(tolerance, NOISE_FACTOR * noise):
            differences[key] = len(trials) > 1 and noise <= tolerance
    return differences
