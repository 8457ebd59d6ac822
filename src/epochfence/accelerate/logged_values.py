"""Selects what an iteration may log if its batch belongs to no saved step."""

import logging
from collections.abc import Iterable, Mapping
from typing import Any

import numpy
from torch import Tensor

from epochfence.frameworks.metric_names import validate_metric_names

logger = logging.getLogger(__name__)


def _convert_to_float32(value: object) -> numpy.float32 | None:
    if isinstance(value, Tensor) and value.numel() == 1:
        value = value.item()
    return numpy.float32(value) if isinstance(value, float | numpy.floating) else None


class RepeatedLogFilter:
    def __init__(self, batch_independent_metrics: object) -> None:
        self._declared_names = validate_metric_names(batch_independent_metrics)
        self._omitted_names: set[str] = set()

    def select_values(self, values: Mapping[str, Any], saved: Iterable[object]) -> dict[str, Any]:
        """Return the declared `values`, and those that equal a float in `saved` as float32."""
        numbers = set(map(_convert_to_float32, saved)) - {None}
        selected = {
            name: value
            for name, value in values.items()
            if name in self._declared_names or _convert_to_float32(value) in numbers
        }
        if names := values.keys() - selected.keys() - self._omitted_names:
            self._omitted_names |= names
            logger.warning(
                "log() omits %s for a step that this process has not computed, since they may be "
                "of another batch; list those that depend on no training batch, such as an "
                "evaluation's, in the option batch_independent_metrics",
                sorted(names),
            )
        return selected
