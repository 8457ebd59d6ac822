"""All optimizers step in one update, so each `step()` but the last is pending until then."""

from collections.abc import Callable
from functools import partial

from torch import Tensor
from torch.optim import Optimizer

from epochfence.errors import ConfigurationError
from epochfence.torch.auxiliary.json_values import format_value


def _format_options(optimizer: Optimizer) -> str:
    return format_value([{**group, "params": None} for group in optimizer.param_groups])


class PendingSteps:
    """Keeps the gradients and options that each optimizer had when the script stepped it."""

    def __init__(self) -> None:
        self._options: dict[Optimizer, str] = {}
        self._gradients: list[tuple[Tensor, Tensor, int]] = []
        self._unused_parameters: set[Tensor] = set()
        """They had no gradient, and have a placeholder that reveals a module's `zero_grad`."""
        self.deferred_calls: list[Callable[[], object]] = []

    def __len__(self) -> int:
        return len(self._options)

    def __contains__(self, optimizer: Optimizer) -> bool:
        return optimizer in self._options

    def add_optimizer(self, optimizer: Optimizer) -> None:
        self._options[optimizer] = _format_options(optimizer)
        for parameter in (p for group in optimizer.param_groups for p in group["params"]):
            if parameter.grad is None:
                parameter.grad = parameter.new_zeros(()).expand_as(parameter)
                self._unused_parameters.add(parameter)
            elif parameter not in self._unused_parameters:  # An optimizer may list it twice.
                self._gradients.append((parameter, parameter.grad, parameter.grad._version))

    def restore_inputs(self) -> None:
        """Defer a `zero_grad` of a module, and refuse the changes that cannot be undone."""
        for parameter in [*self._unused_parameters, *(entry[0] for entry in self._gradients)]:
            if parameter.grad is None:
                self.deferred_calls.append(partial(setattr, parameter, "grad", None))
        for parameter in self._unused_parameters:
            parameter.grad = None
        is_changed = any(_format_options(each) != text for each, text in self._options.items())
        for parameter, gradient, version in self._gradients:
            is_changed |= gradient._version != version
            parameter.grad = gradient
        if is_changed:
            raise ConfigurationError(
                "the gradients or param_groups of an optimizer changed between its step() and the "
                "last optimizer's, in which all of them step; step all optimizers first"
            )
