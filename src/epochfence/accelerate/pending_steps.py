"""All optimizers step in one update, so each `step()` but the last is pending until then."""

from collections.abc import Callable

from torch import Tensor
from torch.optim import Optimizer

from epochfence.errors import ConfigurationError
from epochfence.torch.json_values import format_value


def _format_options(optimizer: Optimizer) -> str:
    return format_value([{**group, "params": None} for group in optimizer.param_groups])


class PendingSteps:
    """Keeps the gradients and options that each optimizer had when the script stepped it."""

    def __init__(self) -> None:
        self._options: dict[Optimizer, str] = {}
        self._gradients: list[tuple[Tensor, Tensor, int]] = []
        self.deferred_calls: list[Callable[[], object]] = []

    def __len__(self) -> int:
        return len(self._options)

    def __contains__(self, optimizer: Optimizer) -> bool:
        return optimizer in self._options

    def add_optimizer(self, optimizer: Optimizer) -> None:
        self._options[optimizer] = _format_options(optimizer)
        parameters = (p for group in optimizer.param_groups for p in group["params"])
        self._gradients += [(p, p.grad, p.grad._version) for p in parameters if p.grad is not None]

    def restore_inputs(self) -> None:
        """Undo a `zero_grad` of a module, and refuse the changes that cannot be undone."""
        is_changed = any(_format_options(each) != text for each, text in self._options.items())
        for parameter, gradient, version in self._gradients:
            is_changed |= gradient._version != version
            parameter.grad = gradient
        if is_changed:
            raise ConfigurationError(
                "the gradients or param_groups of an optimizer changed between its step() and the "
                "last optimizer's, in which all of them step; step all optimizers first"
            )
