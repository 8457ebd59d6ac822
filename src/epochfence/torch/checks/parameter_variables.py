"""The gradient hooks and the attributes of a parameter, which no restart restores."""

from functools import partial
from typing import Any

import torch
from torch import Tensor

from epochfence.torch.checks.variables import EntryVariable, Variable

_Hook = tuple[int, int, object]
"""The index of a hook's registry, its key there, and the hook."""


def _unwrap_hook(hook: Any) -> Any:
    return _unwrap_hook(hook.func) if isinstance(hook, partial) else hook


def _get_hook_name(hook: object) -> str:
    function = _unwrap_hook(hook)
    name = getattr(function, "__qualname__", type(function).__qualname__)
    line_number = getattr(getattr(function, "__code__", None), "co_firstlineno", 0)
    return f"{getattr(function, '__module__', None)}.{name}:{line_number}"


def _list_registries(parameter: Tensor) -> tuple[Any, Any]:
    with torch._C.DisableTorchFunction():  # A mode or a subclass would observe a read.
        return parameter._backward_hooks, parameter._post_accumulate_grad_hooks


def _list_program_hooks(parameter: Tensor) -> list[_Hook]:
    if not any(registries := _list_registries(parameter)):
        return []
    return [
        (index, key, hook)
        for index, registry in enumerate(registries)
        for key, hook in (registry or {}).items()
        if not _get_hook_name(hook).startswith("epochfence.")
    ]


def list_hook_names(parameter: Tensor) -> list[str]:
    return [_get_hook_name(hook) for _, _, hook in _list_program_hooks(parameter)]


def list_public_attributes(parameter: Tensor) -> tuple[tuple[str, Any], ...]:
    """Libraries such as Dynamo mark a parameter with private attributes."""
    attributes = vars(parameter)
    return tuple([i for i in attributes.items() if not i[0].startswith("_")]) if attributes else ()


class GradientHookVariable(Variable):
    """Compares hooks by their code, so a trial keeps the hook whose handle the program now has."""

    def __init__(self, parameter: Tensor) -> None:
        self._parameter = parameter
        super().__init__("", partial(_list_program_hooks, parameter), self._assign_hooks)

    def _record_value(self) -> None:
        super()._record_value()
        self._hook_names = list_hook_names(self._parameter)

    def is_changed(self) -> bool:
        return list_hook_names(self._parameter) != self._hook_names

    def _assign_hooks(self, hooks: list[_Hook]) -> None:
        """Autograd references each registry, and calls its hooks in insertion order."""
        registries = _list_registries(self._parameter)
        for index, key, _ in self._read():
            del registries[index][key]
        for index, key, hook in hooks:
            registries[index][key] = hook
        for registry in filter(None, registries):
            for key in sorted(registry):
                registry[key] = registry.pop(key)


class ParameterAttributeVariable(EntryVariable):
    def __init__(self, parameter: Tensor) -> None:
        self._parameter = parameter
        super().__init__("", vars(parameter), set())

    def list_entries(self) -> tuple[tuple[str, Any], ...]:
        return list_public_attributes(self._parameter)
