"""Saves the numbers in `training_step`'s result as metrics, for a repeated `on_train_batch_end`.

That hook follows a dry run, which has later weights than the step had.
"""

import zlib
from collections.abc import Mapping
from itertools import islice, zip_longest
from typing import Any

import numpy as np
from torch import Tensor

_SLOT_METRICS = [f"output{slot}" for slot in range(8)]
"""All contributors must submit the same names of metrics."""
_NAMES_METRIC = "output_names"


def _is_number(value: object) -> bool:
    if type(value) is Tensor:
        return not (value.is_complex() or value.is_nested) and value.numel() == 1
    return type(value) in (bool, int, float, np.int64, np.float32, np.float64)


def _select_numbers(outputs: object) -> dict[Any, Any]:
    """The loss is omitted, since it has a metric of its own."""
    items = outputs.items() if isinstance(outputs, Mapping) else ()
    numbers = ((name, value) for name, value in items if name != "loss" and _is_number(value))
    return dict(islice(numbers, len(_SLOT_METRICS)))


def _compute_digest(numbers: Mapping[Any, Any]) -> int:
    return zlib.crc32(repr([*numbers]).encode())


def collect_output_metrics(outputs: object) -> dict[str, Any]:
    """The result has copies of the tensors, whose values are read at the submission."""
    numbers = _select_numbers(outputs)
    values = (v.detach().clone() if isinstance(v, Tensor) else v for v in numbers.values())
    digest = _compute_digest(numbers) if numbers else None
    return {**dict(zip_longest(_SLOT_METRICS, values)), _NAMES_METRIC: digest}


def restore_outputs(outputs: Any, metrics: Mapping[str, float], *, is_saved_batch: bool) -> Any:
    """Return the `outputs` of a dry run with the saved step's means, if it had the same names.

    An integer may describe the dry run's batch or tensors, so it needs `is_saved_batch`.
    """
    numbers = _select_numbers(outputs)
    if not numbers or round(metrics.get(_NAMES_METRIC, -1)) != _compute_digest(numbers):
        return outputs
    for (name, value), metric in zip(numbers.items(), _SLOT_METRICS, strict=False):
        mean, is_tensor = metrics[metric], isinstance(value, Tensor)
        if not (value.is_floating_point() if is_tensor else isinstance(value, float | np.floating)):
            if not (is_saved_batch and np.isfinite(mean)):
                continue
            mean = round(mean)
        numbers[name] = value.new_full(value.shape, mean) if is_tensor else type(value)(mean)
    return {**outputs, **numbers}
