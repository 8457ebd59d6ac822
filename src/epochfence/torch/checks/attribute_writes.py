"""Temporary changes of a model's attributes, and the observation of assignments to them."""

from collections.abc import Collection, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from typing import Any

import torch
from torch import Tensor, nn

from epochfence.torch.checks.attribute_values import (
    ABSENT,
    NONE_BUFFER,
    Attribute,
    ModelValues,
    Value,
    create_sample_indexes,
)

_MISSING = object()


def _set_entry(entries: dict[str, Any], name: str, value: object) -> None:
    if value is _MISSING:
        entries.pop(name, None)
    else:
        entries[name] = value


def _create_object(value: Value, device: torch.device) -> object:
    if value.is_whole_tensor:
        dtype, shape = value.parse_tensor_kind()
        return (
            torch.frombuffer(bytearray(value.elements), dtype=dtype)
            .view(shape)
            .to(device, copy=True)
        )
    if value == ABSENT:
        return _MISSING
    return None if value == NONE_BUFFER else value.parse_scalar()


@contextmanager
def _substitute_object(
    module: nn.Module, name: str, substitute: object, *, is_counter: bool
) -> Iterator[None]:
    """A value that the block assigns or writes remains, since it may belong to another change."""
    attributes: dict[str, Any] = module._buffers if name in module._buffers else vars(module)
    previous = attributes.get(name, _MISSING)
    _set_entry(attributes, name, substitute)
    version = getattr(substitute, "_version", None)
    yield
    is_written = version != getattr(substitute, "_version", None)
    if is_counter or (attributes.get(name, _MISSING) is substitute and not is_written):
        _set_entry(attributes, name, previous)


@contextmanager
def _substitute_elements(tensor: Tensor, value: Value) -> Iterator[None]:
    """The tensor gets other memory, since its own may be that of a dataset."""
    previous = tensor.data
    indexes = create_sample_indexes(tensor.numel(), tensor.device)[list(value.positions)]
    elements = torch.frombuffer(bytearray(value.elements), dtype=tensor.dtype).to(tensor.device)
    tensor.data = previous.clone(memory_format=torch.contiguous_format).put_(indexes, elements)
    yield
    if tensor.shape == previous.shape:
        tensor.data = previous


def substitute_values(
    model: ModelValues, values: Mapping[Attribute, Value], counters: Collection[Attribute]
) -> ExitStack:
    """Give the model `values` until the result is closed."""
    substitutions = ExitStack()
    for attribute, value in values.items():
        module, name = model.find_module(attribute), attribute.name
        assert module is not None
        if value.is_scalar or value == NONE_BUFFER or value.is_whole_tensor:
            substitute = _create_object(value, model.find_device(attribute))
            substitutions.enter_context(
                _substitute_object(module, name, substitute, is_counter=attribute in counters)
            )
        # The program may have replaced the tensor after its last submission.
        elif isinstance(tensor := getattr(module, name, None), Tensor) and (
            value.kind == f"{tensor.dtype}{list(tensor.shape)}"
        ):
            substitutions.enter_context(_substitute_elements(tensor, value))
    return substitutions


class AssignmentRecorder:
    """Notices even the assignment of an equal value, by overriding the classes' `__setattr__`."""

    def __init__(self, model: ModelValues, attributes: Collection[Attribute]) -> None:
        modules = {
            each: module for each in attributes if (module := model.find_module(each)) is not None
        }
        self._attributes = {(id(module), each.name): each for each, module in modules.items()}
        self._assigned: set[Attribute] = set()
        self._overrides = ExitStack()
        for module_type in set(map(type, modules.values())):
            self._override_method(module_type)

    def _override_method(self, module_type: Any) -> None:
        set_attribute = module_type.__setattr__

        def record_assignment(module: nn.Module, name: str, value: object) -> None:
            if not torch.compiler.is_compiling() and (id(module), name) in self._attributes:
                self._assigned.add(self._attributes[id(module), name])
            set_attribute(module, name, value)

        if "__setattr__" in vars(module_type):
            self._overrides.callback(setattr, module_type, "__setattr__", set_attribute)
        else:
            self._overrides.callback(delattr, module_type, "__setattr__")
        module_type.__setattr__ = record_assignment

    def close(self) -> set[Attribute]:
        """Return the attributes that were assigned."""
        self._overrides.close()
        return self._assigned
