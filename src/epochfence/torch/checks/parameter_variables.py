"""The gradient hooks and the attributes of a parameter, which no restart restores."""

from contextlib import suppress
from functools import partial
from types import FunctionType
from typing import Any

import torch
from torch import Tensor

from epochfence.torch.checks.variables import EntryVariable, Variable, is_equal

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


def _list_bound_values(hook: Any) -> tuple[object, ...]:
    """Return the arguments, the closure's values or the object that `hook` is bound to."""
    if isinstance(hook, partial):
        return *hook.args, *hook.keywords.values(), *_list_bound_values(hook.func)
    if not isinstance(hook, FunctionType):
        return (getattr(hook, "__self__", hook),)
    values = [*(hook.__defaults__ or ()), *(hook.__kwdefaults__ or {}).values()]
    for cell in hook.__closure__ or ():
        with suppress(ValueError):  # The cell is empty.
            values.append(cell.cell_contents)
    return tuple(values)


def _describe_hook(hook: object) -> tuple[object, ...]:
    return _get_hook_name(hook), *_list_bound_values(hook)


def _list_names(hooks: list[_Hook]) -> list[tuple[int, str]]:
    return [(index, _get_hook_name(hook)) for index, _, hook in hooks]


def list_hook_names(parameter: Tensor) -> list[str]:
    """A digest has only these, since a correct hook's closure may differ between processes."""
    return [_get_hook_name(hook) for _, _, hook in _list_program_hooks(parameter)]


def list_public_attributes(parameter: Tensor) -> tuple[tuple[str, Any], ...]:
    """Libraries such as Dynamo mark a parameter with private attributes."""
    attributes = vars(parameter)
    return tuple([i for i in attributes.items() if not i[0].startswith("_")]) if attributes else ()


class GradientHookVariable(Variable):
    """Compares hooks by their code and their bound values, and not by their handles."""

    def __init__(self, parameter: Tensor) -> None:
        self._parameter = parameter
        super().__init__("", partial(_list_program_hooks, parameter), self._assign_hooks)

    def is_changed(self) -> bool:
        actual = self._read()
        return len(actual) != len(self._value) or not all(
            first is second or is_equal(_describe_hook(first), _describe_hook(second))
            for (*_, first), (*_, second) in zip(actual, self._value, strict=True)
        )

    def _assign_hooks(self, hooks: list[_Hook]) -> None:
        """Autograd references each registry, and calls its hooks in insertion order.

        Hooks with the same code keep the current keys, whose handles the program now has.
        """
        registries, actual = _list_registries(self._parameter), self._read()
        if _list_names(actual) == _list_names(hooks):
            hooks = [(old[0], old[1], new[2]) for old, new in zip(actual, hooks, strict=True)]
        for index, key, _ in actual:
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
