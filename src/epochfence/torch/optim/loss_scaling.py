"""A GradScaler in the state. The update unscales, and is skipped if any contributor overflowed."""

from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
import torch
from torch import Tensor

from epochfence.errors import ConfigurationError
from epochfence.state.memory import Array
from epochfence.torch.backward.gradients import redistribute_gradient
from epochfence.torch.tensors import get_local_tensor

OVERFLOW_KEY = "overflow"
OVERFLOW_SUMMAND = -1e300
"""In place of a rank's squared norm, it tells the group's other ranks of the overflow."""
MIN_SCALE = 2.0**-14
"""Below it, the batch or the state is at fault, and the gradient is rejected as usual."""
MAX_GRADIENT = 1e20
"""With the largest weight, a larger value nears the limit at which the core rejects a gradient."""
_FLAG_VALUE = 1e-200
"""Too small to make an outlier of a contribution without gradients."""


class LossScaling:
    def __init__(self, name: str, scaler: torch.amp.GradScaler) -> None:
        self.name, self.scaler = name, scaler

    @classmethod
    def find_scaler(cls, objects: Mapping[str, Any]) -> "LossScaling | None":
        names = [
            n for n, o in objects.items() if isinstance(o, torch.amp.GradScaler) and o.is_enabled()
        ]
        if len(names) > 1:
            raise ConfigurationError(f"state has the GradScalers {names}, expected at most one")
        return cls(names[0], objects[names[0]]) if names else None

    def discard_overflow(self, parameters: Iterable[Tensor]) -> Array:
        """Remove all gradients if one is too large or NaN, and return the contribution's flag."""
        if self.scaler._per_optimizer_states:
            raise ConfigurationError(
                "do not call scaler.unscale_() or scaler.step(); submit_gradients() unscales the "
                "mean gradient, and max_grad_norm clips it"
            )
        # Before the test, so that a rank with an overflow skips none of its group's collectives.
        gradients = {p: g for p in parameters if (g := redistribute_gradient(p)) is not None}
        values = (g._values() if g.is_sparse else get_local_tensor(g) for g in gradients.values())
        has_overflow = self.scaler.get_scale() >= MIN_SCALE and not all(
            v.abs().max().item() <= MAX_GRADIENT for v in values if v.numel()
        )
        for parameter in gradients if has_overflow else ():
            parameter.grad = None
        return np.array([has_overflow * _FLAG_VALUE])

    def compute_next_state(self, *, has_overflow: bool) -> dict[str, Any]:
        """As `GradScaler.update`, whose scale is a float32."""
        state = self.scaler.state_dict()
        count = 0 if has_overflow else state["_growth_tracker"] + 1
        factor = state["backoff_factor"] if has_overflow else 1.0
        if count == state["growth_interval"]:
            count, factor = 0, state["growth_factor"]
        scale = torch.tensor(state["scale"] * factor, dtype=torch.float32)
        return state | {
            "scale": scale.item() if scale.isfinite() else state["scale"],
            "_growth_tracker": count,
        }
