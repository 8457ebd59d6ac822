"""Refuses a read of the weights in a hook at the start of an epoch or a step.

A fault repeats those hooks with their original counters, but with the weights of a later step.
"""

from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from contextvars import ContextVar
from typing import Any

import torch
from torch import nn
from torch.optim import Optimizer
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

from epochfence.errors import create_unsaved_change_error

_FRAMEWORK_PACKAGES = ("lightning.", "transformers.")
_METADATA_FUNCTIONS = frozenset(
    {"__set__", "__hash__", "__len__", "requires_grad_", "register_hook", "is_floating_point"}
    | {"numel", "nelement", "size", "dim", "element_size"}
)
_is_suspended = ContextVar("is_suspended", default=False)


def is_framework_object(value: object) -> bool:
    return type(value).__module__.startswith(_FRAMEWORK_PACKAGES)


@contextmanager
def suspend_hook_guard() -> Iterator[None]:
    """Wraps a framework's evaluation or writer, whose output a repeated hook skips."""
    token = _is_suspended.set(True)
    try:
        yield
    finally:
        _is_suspended.reset(token)


class _WeightReadDetector(TorchFunctionMode):
    def __init__(self, hook_name: str) -> None:
        super().__init__()
        self._hook_name, self._has_read = hook_name, False

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = func(*args, **(kwargs or {}))
        name = getattr(func, "__name__", "")
        is_metadata = name in _METADATA_FUNCTIONS or (
            name == "__get__" and not isinstance(result, torch.Tensor)
        )
        operands = () if is_metadata else tree_leaves((args, kwargs))
        if any(isinstance(each, nn.Parameter) for each in operands):
            self.record_read()
        return result

    def record_read(self, _: Optimizer | None = None) -> None:
        if not _is_suspended.get():
            self._has_read = True
            self.check_reads()

    def check_reads(self) -> None:
        if self._has_read:
            raise create_unsaved_change_error(
                f"{self._hook_name} reads the weights or the optimizer's state, but a fault "
                "repeats that hook with those of a later step; read them in a hook at the end of a "
                "step or an epoch; if they go only to the framework's loggers, or a repeated call "
                "is otherwise harmless, set the option idempotent_start_hooks=True"
            )


@contextmanager
def _guard_call(hook_name: str, optimizers: Iterable[Optimizer]) -> Iterator[None]:
    with ExitStack() as handles, _WeightReadDetector(hook_name) as detector:
        for optimizer in optimizers:
            handles.enter_context(optimizer.register_state_dict_pre_hook(detector.record_read))
        yield
    detector.check_reads()  # The hook may have caught the error.


def has_program_hook(hook_name: str, owners: Iterable[object]) -> bool:
    modules = (getattr(getattr(each, hook_name, None), "__module__", "") for each in owners)
    return not all(str(module).startswith(_FRAMEWORK_PACKAGES) for module in modules)


def guard_start_hooks(
    hook_name: str, owners: Iterable[object], optimizers: Iterable[Optimizer]
) -> AbstractContextManager[None]:
    """Wraps the calls of the method `hook_name` of `owners`, if the program defines one."""
    if not has_program_hook(hook_name, owners):
        return nullcontext()
    return _guard_call(hook_name, optimizers)
