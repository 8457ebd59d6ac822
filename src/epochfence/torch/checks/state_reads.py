"""Observes whether the program saves, copies or uses its model, or reads `Step.is_warmup`."""

from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn
from torch.jit import ScriptModule
from torch.overrides import TorchFunctionMode, _pop_mode, _push_mode
from torch.utils._pytree import tree_leaves

from epochfence.protocol.steps import Step
from epochfence.torch.checks.variables import find_storage_address

_METADATA_FUNCTIONS = frozenset(
    {"__get__", "__set__", "__len__", "__hash__", "data_ptr", "untyped_storage", "requires_grad_"}
    | {"dim", "element_size", "is_contiguous", "is_floating_point", "numel", "size", "stride"}
)
"""These read no element. The result of `data` has the parameter's storage, so its use is seen."""


class ObservedStep(Step):
    """A program that has not read `is_warmup` computes a warm-up exactly as it computes a step."""

    is_warmup_read = _is_warmup = False

    @property
    def is_warmup(self) -> bool:
        vars(self)["is_warmup_read"] = True
        return self._is_warmup

    @is_warmup.setter
    def is_warmup(self, value: bool) -> None:
        vars(self)["_is_warmup"] = value


def _pop_modes() -> list[TorchFunctionMode]:
    """Empty the thread's stack, and return its modes from the bottom to the top."""
    count = torch._C._len_torch_function_stack()
    return [_pop_mode() for _ in range(count)][::-1]  # type: ignore[no-untyped-call]


def _push_modes(modes: list[TorchFunctionMode]) -> None:
    for mode in modes:
        _push_mode(mode)  # type: ignore[no-untyped-call]


class _ParameterReadMode(TorchFunctionMode):
    """Sees each eager operation on a parameter's memory, through any reference."""

    def __init__(self, model: nn.Module) -> None:
        self.has_read = False
        self._addresses = set(map(find_storage_address, model.parameters())) - {None}

    def __torch_function__(
        self, func: Callable[..., Any], types: Any, args: Any = (), kwargs: Any = None
    ) -> Any:
        is_observed = not (torch.compiler.is_compiling() or self.has_read)
        if is_observed and getattr(func, "__name__", "") not in _METADATA_FUNCTIONS:
            tensors = (each for each in tree_leaves((args, kwargs)) if isinstance(each, Tensor))
            self.has_read = not self._addresses.isdisjoint(map(find_storage_address, tensors))
        return func(*args, **(kwargs or {}))

    def install_mode(self) -> None:
        """A `with` block of the program pops the top, and a default device must be the bottom."""
        modes = _pop_modes()
        device_mode = getattr(torch._GLOBAL_DEVICE_CONTEXT, "device_context", None)
        modes.insert(int(bool(modes) and modes[0] is device_mode), self)
        _push_modes(modes)

    def remove_mode(self) -> None:
        _push_modes([mode for mode in _pop_modes() if mode is not self])


class StateReadHook:
    """A pre-hook of `state_dict`. It also sees `torch.save(model)` and `copy.deepcopy(model)`."""

    def __init__(self, model: nn.Module) -> None:
        self._has_read, self._mode = False, _ParameterReadMode(model)
        self._handles = ExitStack()
        self._mode.install_mode()
        for module in model.modules():
            if not isinstance(module, ScriptModule):
                handle = module.register_state_dict_pre_hook(self)  # type: ignore[no-untyped-call]
                self._handles.enter_context(handle)

    @property
    def has_read(self) -> bool:
        return self._has_read or self._mode.has_read

    def record_read(self) -> None:
        """Without the mode, a compiled evaluation needs no recompilation."""
        self._has_read = True
        self._mode.remove_mode()

    def __call__(self, module: nn.Module, prefix: str, keep_vars: bool) -> None:
        self._has_read = True

    def __reduce__(self) -> tuple[Any, ...]:
        """The copy gets a hook without an effect, which can be loaded without epochfence."""
        self._has_read = True
        return partial, (slice,)

    def remove_hooks(self) -> None:
        self._mode.remove_mode()
        self._handles.close()
