"""Detects an edit of a group's own gradient, which a plain loop would make on the mean."""

import torch
from torch import Tensor, nn

from epochfence.errors import ConfigurationError


def _compute_norm(gradient: Tensor) -> float:
    values = gradient._values() if gradient.is_sparse else gradient
    dtype = torch.promote_types(values.dtype, torch.float32)
    return float(torch.linalg.vector_norm(values.detach(), dtype=dtype))


class GradientGuard:
    """Compares norms, since a write through `.data` does not change a tensor's version."""

    def __init__(self, model: nn.Module) -> None:
        self._norms = [
            (name, parameter, _compute_norm(parameter.grad))
            for name, parameter in model.named_parameters()
            if parameter.grad is not None
        ]

    def check_unmodified(self) -> None:
        """Clearing a gradient is allowed, as between the backward passes of two losses."""
        for name, parameter, expected in self._norms:
            actual = 0.0 if parameter.grad is None else _compute_norm(parameter.grad)
            if actual and repr(actual) != repr(expected):
                raise ConfigurationError(
                    f"the gradient of {name!r} changed after backward(), but it is only this "
                    "group's; use the framework's clipping by norm, or edit the mean gradient in "
                    "optimizer.register_step_pre_hook"
                )
