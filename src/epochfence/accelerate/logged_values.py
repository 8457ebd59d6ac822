"""Selects what an iteration may log if its batch belongs to no saved step."""

from collections.abc import Iterable, Mapping
from typing import Any

import numpy
from torch import Tensor


def _convert_to_float32(value: object) -> numpy.float32 | None:
    if isinstance(value, Tensor) and value.numel() == 1:
        value = value.item()
    return numpy.float32(value) if isinstance(value, float | numpy.floating) else None


def select_saved_values(values: Mapping[str, Any], saved: Iterable[object]) -> dict[str, Any]:
    """Return the `values` that equal one of the floats in `saved`, at a loss tensor's precision."""
    numbers = set(map(_convert_to_float32, saved)) - {None}
    return {name: value for name, value in values.items() if _convert_to_float32(value) in numbers}
