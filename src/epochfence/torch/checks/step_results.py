"""Small summaries of a computation's results, which a trial compares."""

from collections.abc import Mapping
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


def _is_close(actual: Any, expected: Any, tolerance: float) -> bool:
    if not isinstance(expected, np.ndarray):
        return bool(actual == expected)
    if np.shape(actual) != expected.shape:
        return False
    actual, expected = actual.astype(np.complex128), expected.astype(np.complex128)
    with np.errstate(all="ignore"):
        return bool(np.linalg.norm(actual - expected) <= tolerance * np.linalg.norm(expected))


def list_differences(actual: Summary, expected: Summary, tolerance: float) -> list[str]:
    """Only the step itself makes an assignment that it guards with `not step.is_warmup`."""
    keys = (key for key in expected if key in actual)
    return [key for key in keys if not _is_close(actual[key], expected[key], tolerance)]
