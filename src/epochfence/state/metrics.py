"""Metrics and gradient weights, which travel as reserved tensors of the update."""

import json
import math
from collections.abc import Collection, Mapping
from typing import Any, SupportsFloat

import numpy as np

from epochfence.errors import ConfigurationError
from epochfence.state.bins import restore_means
from epochfence.state.encodings import scale_values
from epochfence.state.gradients import Gradients
from epochfence.state.memory import Array
from epochfence.state.sparse import SparseGradient

RESERVED_PREFIX = "epochfence."
WEIGHT_KEY = f"{RESERVED_PREFIX}weight"
METRIC_PREFIX = f"{RESERVED_PREFIX}metric."
WEIGHTED_NAMES_PREFIX = f"{RESERVED_PREFIX}weighted."
UNWEIGHTED_PREFIX = f"{RESERVED_PREFIX}unweighted."
"""Of the names of metrics whose mean ignores the gradients' weights."""
MIN_WEIGHT, MAX_WEIGHT = 1e-12, 1e12
ZERO_WEIGHT_FACTOR = 2.0**-80
"""Stands for weight 0. It vanishes beside MIN_WEIGHT, and gives the plain mean if all have it."""
MAX_ZERO_WEIGHT_PRODUCT = 2.0**-56
_UNIT = 2.0**-600
"""An exact factor, which keeps a metric from counting as the largest value of its gradient."""
_MAX_FINITE_METRIC = 1e100
"""Times MAX_WEIGHT and `_UNIT`, it is still below every float32."""

Metrics = Mapping[str, SupportsFloat | None]


def _convert_number(name: str, value: Any) -> float:
    try:
        if not isinstance(value, str | bytes):
            return float(value.item() if hasattr(value, "item") else value)
    except (TypeError, ValueError, RuntimeError, OverflowError):
        pass
    raise ConfigurationError(f"{name}={value!r} is not one real number")


def convert_metrics(metrics: Metrics | None) -> dict[str, float]:
    """Return the reported values. `pack_metrics` refuses what is not a mapping."""
    items = metrics.items() if isinstance(metrics, Mapping) else ()
    return {k: _convert_number(f"metrics[{k!r}]", v) for k, v in items if v is not None}


def validate_weight(weight: SupportsFloat) -> float:
    if (value := _convert_number("weight", weight)) and not MIN_WEIGHT <= value <= MAX_WEIGHT:
        raise ConfigurationError(
            f"weight={value} is neither 0 nor in {MIN_WEIGHT:g}..{MAX_WEIGHT:g}"
        )
    return value


def pack_metrics(metrics: Metrics, weight: float) -> dict[str, Array]:
    """A value that is not finite is only counted, so that it does not reject the gradient."""
    if not isinstance(metrics, Mapping) or not all(isinstance(name, str) for name in metrics):
        raise ConfigurationError(f"metrics={metrics!r} is not a mapping from names to numbers")
    arrays = {WEIGHT_KEY: np.array([(weight or ZERO_WEIGHT_FACTOR) * _UNIT])}
    for name, metric in metrics.items():
        row = arrays[METRIC_PREFIX + name] = np.zeros(9)
        if metric is not None:
            value = _convert_number(f"metrics[{name!r}]", metric)
            signs = (not value < _MAX_FINITE_METRIC, not value > -_MAX_FINITE_METRIC)
            value = 0.0 if any(signs) else value
            factor = 1.0 if name.startswith(UNWEIGHTED_PREFIX) else weight
            counts = [sign and factor > 0 for sign in signs]
            row[:] = 1, value, factor, factor * value, not value.is_integer(), *signs, *counts
            row *= _UNIT
    return arrays


def pack_weighted_names(names: Collection[str] | None) -> dict[str, Array]:
    """An offline export has no Replica, so the update names the gradients that have a weight."""
    if names is None:
        return {}
    return {WEIGHTED_NAMES_PREFIX + json.dumps(sorted(map(str, names))): np.zeros(1)}


def _sum_infinities(positive_count: float, negative_count: float) -> float:
    return (math.inf if positive_count else 0.0) - (math.inf if negative_count else 0.0)


class StepMetrics:
    """Those of one update."""

    def __init__(self, gradients: dict[str, Any]) -> None:
        """Removes the reserved tensors from `gradients`."""
        self.mean_weight = 1.0
        self.means: dict[str, float] = {}
        self._totals: dict[str, tuple[float, bool]] = {}
        self.is_present = WEIGHT_KEY in gradients
        if not self.is_present:
            return
        self.mean_weight = float(gradients.pop(WEIGHT_KEY)[0]) / _UNIT
        for key in [key for key in gradients if key.startswith(METRIC_PREFIX)]:
            row = (gradients.pop(key) / _UNIT).tolist()
            count, total, weight, weighted_total, is_fraction, *signs = row
            if count:
                excess, weighted_excess = _sum_infinities(*signs[:2]), _sum_infinities(*signs[2:])
                name = key.removeprefix(METRIC_PREFIX)
                self.means[name] = (
                    weighted_total / weight + weighted_excess if weight else total / count + excess
                )
                self._totals[name] = (total + excess, not (is_fraction or excess))

    def compute_sums(self, batch_count: int) -> dict[str, float]:
        """A sum of integers is exact."""
        return {
            name: float(round(mean * batch_count) if is_integer else mean * batch_count)
            for name, (mean, is_integer) in self._totals.items()
        }


def separate_metrics(gradients: dict[str, Any]) -> tuple[dict[str, Any], StepMetrics]:
    """Return the means that the program's callbacks get. Modifies `gradients`."""
    gradients = restore_means(gradients)
    metrics, names = StepMetrics(gradients), None
    if metrics.is_present:
        for key in [key for key in gradients if key.startswith(WEIGHTED_NAMES_PREFIX)]:
            del gradients[key]
            names = frozenset(json.loads(key.removeprefix(WEIGHTED_NAMES_PREFIX)))
    if metrics.mean_weight not in (0, 1):
        gradients = scale_gradients(gradients, 1 / metrics.mean_weight, names)
    return gradients, metrics


def _apply_factor(values: Array, factor: float) -> Array:
    scaled = scale_values(values, factor or ZERO_WEIGHT_FACTOR)
    if factor or scaled.dtype.kind == "S":
        return scaled
    # A huge value would not vanish beside the other gradients.
    is_huge = np.isfinite(scaled) & (np.abs(scaled) > MAX_ZERO_WEIGHT_PRODUCT)
    return np.where(is_huge, np.zeros((), scaled.dtype), scaled)


def find_unweighted_magnitude(gradients: Gradients, weighted: Collection[str]) -> float:
    """Return the largest absolute value of the gradients that `weighted` does not name."""
    unweighted = (gradient for name, gradient in gradients.items() if name not in weighted)
    arrays = (np.asarray(g.values if isinstance(g, SparseGradient) else g) for g in unweighted)
    numbers = (scale_values(a, 1) for a in arrays if a.size and np.can_cast(a.dtype, np.complex128))
    with np.errstate(invalid="ignore"):
        return max((float(np.abs(array).max()) for array in numbers), default=0.0)


def scale_gradients(
    gradients: Gradients, factor: float, names: Collection[str] | None
) -> dict[str, Any]:
    """Multiply the gradients in `names`, or all. float16 becomes float32, which cannot overflow."""
    scaled: dict[str, Any] = dict(gradients)
    for name, gradient in scaled.items():
        if name.startswith(RESERVED_PREFIX) or (names is not None and name not in names):
            continue
        if isinstance(gradient, SparseGradient):
            values = _apply_factor(np.asarray(gradient.values), factor)
            scaled[name] = SparseGradient(gradient.indexes, values, gradient.shape)
        else:
            scaled[name] = _apply_factor(np.asarray(gradient), factor)
    return scaled
