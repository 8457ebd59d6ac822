"""Detects uses of a group's own gradient, for which a plain loop would have the mean."""

import math
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial

import torch
from torch import Tensor, nn
from torch.autograd import Variable

from epochfence.errors import ConfigurationError, create_unsaved_change_error


def _compute_norm(gradient: Tensor) -> float:
    values = gradient._values() if gradient.is_sparse else gradient
    values, dtype = values.detach(), torch.promote_types(values.dtype, torch.float32)
    if values.ndim > 1:  # A norm of all elements uses only one of torch's threads.
        values = torch.linalg.vector_norm(values, dim=tuple(range(1, values.ndim)), dtype=dtype)
        dtype = values.dtype
    return float(torch.linalg.vector_norm(values, dtype=dtype))


class GradientGuard:
    """Compares norms, since a write through `.data` does not change a tensor's version."""

    def __init__(self, model: nn.Module | None = None) -> None:
        self._norms: dict[int, tuple[str, Tensor, float]] = {}
        for name, parameter in () if model is None else model.named_parameters():
            self.record_norm(name, parameter)

    def record_norm(self, name: str, parameter: Tensor) -> None:
        if parameter.grad is not None:
            self._norms[id(parameter)] = name, parameter, _compute_norm(parameter.grad)

    def check_unmodified(self) -> None:
        """Clearing a gradient is allowed, as between the backward passes of two losses."""
        for name, parameter, expected in self._norms.values():
            actual = 0.0 if parameter.grad is None else _compute_norm(parameter.grad)
            if actual and repr(actual) != repr(expected):
                raise ConfigurationError(
                    f"the gradient of {name!r} changed after backward(), but it is only this "
                    "group's; use the framework's clipping by norm, or edit the mean gradient in "
                    "optimizer.register_step_pre_hook"
                )


@contextmanager
def guard_backward_passes(model: nn.Module) -> Iterator[None]:
    """Wraps the program's own `backward()` calls, and refuses an edit after any of them."""
    guards: dict[str, GradientGuard] = {}

    def renew_guard(name: str, parameter: Tensor, _: Tensor) -> None:
        if name in guards:
            guards[name].check_unmodified()
        guard = guards[name] = GradientGuard()
        Variable._execution_engine.queue_callback(partial(guard.record_norm, name, parameter))

    with ExitStack() as handles:
        for name, parameter in model.named_parameters():
            if parameter.requires_grad:
                hook = partial(renew_guard, name, parameter)
                handles.enter_context(parameter.register_hook(hook))  # type: ignore[no-untyped-call]
        yield
    for guard in guards.values():
        guard.check_unmodified()


class ClippingGuard:
    """Gradients outside the optimizers are not reduced, so the norm of the mean omits them.

    That has no effect while no group's own norm exceeds `max_norm`, since the mean's cannot then.
    """

    def __init__(self, model: nn.Module, optimized_ids: set[int]) -> None:
        self._optimized = [p for p in model.parameters() if id(p) in optimized_ids]
        self._unowned = {n: p for n, p in model.named_parameters() if id(p) not in optimized_ids}
        self._accumulated_names: set[str] | None = None
        """Those whose gradient includes earlier steps. None before a step's first backward pass."""

    def _compute_unowned_norms(self, parameters: Iterable[Tensor] | None) -> dict[str, float]:
        ids = set(map(id, self._unowned.values() if parameters is None else parameters))
        return {
            name: norm
            for name, p in self._unowned.items()
            if id(p) in ids and p.grad is not None and (norm := _compute_norm(p.grad))
        }

    def begin_step(self) -> None:
        self._accumulated_names = None

    def record_initial_gradients(self) -> None:
        if self._accumulated_names is None:
            self._accumulated_names = set(self._compute_unowned_norms(None))

    def check_norm(self, max_norm: float, parameters: Iterable[Tensor] | None) -> None:
        """The error ends the launcher, since repeated crashes would quarantine the batch."""
        if max_norm == math.inf or not (norms := self._compute_unowned_norms(parameters)):
            return
        optimized_norms = (_compute_norm(p.grad) for p in self._optimized if p.grad is not None)
        # A restart loses a gradient of earlier steps, so its norm here is no upper bound.
        is_accumulated = not norms.keys().isdisjoint(self._accumulated_names or ())
        if is_accumulated or math.hypot(*norms.values(), *optimized_norms) > max_norm:
            raise create_unsaved_change_error(
                f"clipping to max_norm={max_norm} depends on the gradient of {min(norms)!r}, which "
                "is in no optimizer, so it is neither averaged nor saved; set requires_grad=False "
                "on such parameters, or add them to the optimizer with lr=0 to keep the norm"
            )
