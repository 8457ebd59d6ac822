"""Optimizers with `train()` and `eval()`, which write other weights for an evaluation."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from torch.optim import Optimizer

from epochfence.torch.model.parameters import ModelParameters
from epochfence.torch.tensors import get_local_tensor


class OptimizerModes:
    """The job's state always has the weights of the training mode."""

    def __init__(self, optimizers: list[Optimizer]) -> None:
        self.optimizers: list[Any] = [
            optimizer
            for optimizer in optimizers
            if all(callable(getattr(optimizer, name, None)) for name in ("train", "eval"))
        ]
        self._is_evaluating = False
        self._enter_training_mode()

    def _enter_training_mode(self) -> None:
        for optimizer in self.optimizers:
            optimizer.train()

    @contextmanager
    def allow_evaluation(self, parameters: ModelParameters) -> Iterator[None]:
        """Restore a copy of the weights afterwards, since `train()` does not undo a rounding."""
        if not self.optimizers or self._is_evaluating or parameters.has_new_versions():
            yield
            return
        groups = (group for optimizer in self.optimizers for group in optimizer.param_groups)
        tensors = [get_local_tensor(p).detach() for group in groups for p in group["params"]]
        copies, self._is_evaluating = [tensor.clone() for tensor in tensors], True
        try:
            yield
        finally:
            self._is_evaluating = False
            parameters.reshard_modules()
            self._enter_training_mode()
            for tensor, saved in zip(tensors, copies, strict=True):
                tensor.copy_(saved)
            parameters.record_versions()
