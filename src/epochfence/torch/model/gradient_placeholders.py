"""Stands in for `grad` after a list's last batch, whose gradient the core's sum has taken.

Code such as `clip_grad_norm_` skips a gradient of None, and would silently have no effect.
"""

from collections.abc import Mapping
from typing import Any

import torch
from torch import Tensor

from epochfence.errors import create_unsaved_change_error


class _Placeholder(Tensor):
    """Has a parameter's shape and no memory. Only `zero_grad` may operate on it."""

    parameter_name: str
    __torch_function__: Any = torch._C._disabled_torch_function_impl

    def __repr__(self, **_: object) -> str:  # type: ignore[override]
        return f"<accumulated gradient of {self.parameter_name!r}>"

    @classmethod
    def __torch_dispatch__(  # type: ignore[override]
        cls, func: Any, types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        if func.overloadpacket in (torch.ops.aten.zero_, torch.ops.aten._foreach_zero_):
            return args[0] if isinstance(args[0], Tensor) else None
        raise create_unsaved_change_error(
            f"a parameter's grad was used in {func} after the step's last batch was accumulated, "
            "but with accumulate=True, grad holds only the batch in progress; to clip the step's "
            "mean gradient, pass max_grad_norm and read replica.gradient_norm, and to edit it, "
            "use optimizer.register_step_pre_hook. Edit or all-reduce a batch's gradient between "
            "loss.backward() and accumulate_gradients()"
        )


def _create_placeholder(name: str, parameter: Tensor) -> _Placeholder:
    placeholder: _Placeholder = Tensor._make_wrapper_subclass(
        _Placeholder, parameter.shape, dtype=parameter.dtype, device=parameter.device
    )
    placeholder.parameter_name = name
    return placeholder


class GradientPlaceholders:
    def __init__(self, parameters: Mapping[str, Tensor]) -> None:
        self._parameters = parameters
        self._placeholders: dict[str, _Placeholder] = {}

    def assign_placeholders(self) -> None:
        for name, parameter in self._parameters.items():
            if parameter.requires_grad:
                if name not in self._placeholders:
                    self._placeholders[name] = _create_placeholder(name, parameter)
                parameter.grad = self._placeholders[name]

    def remove_placeholders(self) -> None:
        """Keep any other gradient that the program has assigned."""
        for name, placeholder in self._placeholders.items():
            if self._parameters[name].grad is placeholder:
                self._parameters[name].grad = None
