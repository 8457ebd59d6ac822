"""Observes whether the program saves or copies its model, or reads `Step.is_warmup`."""

from contextlib import ExitStack
from functools import partial
from typing import Any

from torch import nn
from torch.jit import ScriptModule

from epochfence.protocol.steps import Step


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


class StateReadHook:
    """A pre-hook of `state_dict`. It also sees `torch.save(model)` and `copy.deepcopy(model)`."""

    def __init__(self, model: nn.Module) -> None:
        self.has_read = False
        self._handles = ExitStack()
        for module in model.modules():
            if not isinstance(module, ScriptModule):
                handle = module.register_state_dict_pre_hook(self)  # type: ignore[no-untyped-call]
                self._handles.enter_context(handle)

    def __call__(self, module: nn.Module, prefix: str, keep_vars: bool) -> None:
        self.has_read = True

    def __reduce__(self) -> tuple[Any, ...]:
        """The copy gets a hook without an effect, which can be loaded without epochfence."""
        self.has_read = True
        return partial, (slice,)

    def remove_hooks(self) -> None:
        self._handles.close()
