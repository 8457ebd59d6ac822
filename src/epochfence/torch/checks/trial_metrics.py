"""Tells the metrics that a trial reproduces from those that depend on a reset attribute."""

import logging
import math

from epochfence.state.metrics import Metrics, convert_metrics
from epochfence.torch.checks.step_results import DEVICE_TOLERANCE

logger = logging.getLogger(__name__)


class TrialMetrics:
    def __init__(self) -> None:
        self._values: dict[bool, dict[str, float]] = {}
        """Of the step in progress, by whether its trial has reported them."""
        self._is_reproduced: dict[str, bool] = {}
        """By name, whether every trial of this process has had its step's value."""

    def begin_step(self) -> None:
        self._values = {}

    def record_metrics(self, metrics: Metrics | None, *, is_trial: bool) -> None:
        self._values[is_trial] = convert_metrics(metrics)
        if (trial_values := self._values.get(True)) is None:
            return
        for name, value in self._values.get(False, {}).items():
            other = trial_values.get(name, math.nan)
            is_equal = math.isclose(value, other, rel_tol=DEVICE_TOLERANCE)
            self._is_reproduced[name] = is_equal and self._is_reproduced.get(name, True)

    def mask_metrics(self, metrics: Metrics | None, step_index: int | None) -> Metrics | None:
        """Return a trial's `metrics` with NaN for each value that may differ from its step's."""
        names = sorted(k for k in convert_metrics(metrics) if not self._is_reproduced.get(k))
        if not (names and metrics):
            return metrics
        logger.warning(
            "step %s has NaN for the metrics %s: the program has left its loop in a warm-up of "
            "that step, which may compute other values; leave only if `not step.is_warmup`",
            step_index,
            ", ".join(map(repr, names)),
        )
        return {**metrics, **dict.fromkeys(names, math.nan)}
