"""A torchmetrics object holds one process's samples, and no step saves them."""

from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any

from torch import nn
from torchmetrics import Metric

from epochfence.lightning.refusals import refuse_feature


def _refuse_synchronization(name: str, *_: Any, should_sync: bool = True, **__: Any) -> None:
    refuse_feature(
        should_sync,
        f"computing the torchmetrics object {name!r} over training batches, of which it has only "
        "this process's",
        "log the tensor that its call returns in training_step, with on_epoch=True",
    )


def _reset_metric(metric: Metric) -> None:
    del vars(metric)["sync"], vars(metric)["reset"]
    metric.reset()


class MetricObjects:
    def __init__(self, module: nn.Module) -> None:
        self._metrics = {n: each for n, each in module.named_modules() if isinstance(each, Metric)}

    @contextmanager
    def track_updates(self) -> Iterator[None]:
        """Wraps a training batch. The objects that it updates refuse `compute` until a reset."""
        counts = {name: metric.update_count for name, metric in self._metrics.items()}
        yield
        for name, metric in self._metrics.items():
            if metric.update_count > counts[name]:
                vars(metric)["sync"] = partial(_refuse_synchronization, name)
                vars(metric)["reset"] = partial(_reset_metric, metric)
