"""Describes a model's attributes and non-persistent buffers, and finds their changes."""

import json
import math
import weakref
from collections.abc import Iterable, Sized
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn

from epochfence.torch.model.parameters import strip_wrappers

MODULE_ATTRIBUTES = frozenset(vars(nn.Module()))
"""Every module has these, such as `training` and the registries of its hooks."""
_IGNORED_ATTRIBUTES = MODULE_ATTRIBUTES | {"_current_fx_name"}
"""Lightning keeps the name of the running hook there, and a trial begins inside a hook."""
MAX_TEXT_LENGTH = 128
MAX_SAMPLE_LENGTH = 256
_SCALAR_TYPES = frozenset({type(None), bool, int, float, str})
_SAMPLED_DTYPES = frozenset(
    {torch.bool, torch.uint8, torch.int8, torch.int16, torch.int32, torch.int64}
    | {torch.float16, torch.bfloat16, torch.float32, torch.float64}
    | {torch.complex64, torch.complex128}
)


class Attribute(NamedTuple):
    module: str
    name: str

    def __str__(self) -> str:
        return ".".join(filter(None, ("model", *self)))


class Value(NamedTuple):
    """Of a value that is neither a scalar nor a plain tensor, only the type is known."""

    kind: str
    """SCALAR_KIND, a tensor's dtype and shape, or the name of another type."""
    text: str = ""
    """The JSON of a scalar, or of a tuple of scalars."""
    elements: bytes = b""
    """A tensor's sampled elements."""
    positions: tuple[int, ...] = ()
    """If `elements` is a part of the sample, their positions in it."""

    @property
    def is_scalar(self) -> bool:
        return self.kind == SCALAR_KIND

    def parse_scalar(self) -> object:
        value = json.loads(self.text)
        return tuple(value) if isinstance(value, list) else value

    def parse_tensor_kind(self) -> tuple[torch.dtype, list[int]]:
        """Return the dtype and the shape of a value with `elements`."""
        name, bracket, shape = self.kind.removeprefix("torch.").partition("[")
        return getattr(torch, name), json.loads(bracket + shape)

    @property
    def is_whole_tensor(self) -> bool:
        if self.positions or not self.elements:
            return False
        dtype, shape = self.parse_tensor_kind()
        return len(self.elements) == math.prod(shape) * dtype.itemsize


SCALAR_KIND = "scalar"
ABSENT = Value(SCALAR_KIND)
NONE_BUFFER = Value("a ellipsis")
"""A non-persistent buffer of None is no scalar, since only a tensor can replace it."""
EMPTY_VALUES = frozenset({ABSENT, Value(SCALAR_KIND, "null"), NONE_BUFFER})
VOLATILE = Value("volatile")
"""A tensor that consecutive steps have written. Reading it would wait for its device each time."""


@lru_cache(maxsize=256)
def create_sample_indexes(element_count: int, device: torch.device) -> Tensor:
    # An odd stride visits different columns of a matrix with an even width.
    stride = -(-element_count // MAX_SAMPLE_LENGTH) | 1
    with torch.inference_mode(False):
        return torch.arange(0, element_count, stride, device=device)


def _is_plain_tensor(tensor: Tensor) -> bool:
    return (
        type(tensor) is Tensor
        and tensor.layout == torch.strided
        and not (tensor.is_meta or tensor.is_nested or tensor.is_inference())
    )


def _describe_tensor(tensor: Tensor) -> Value:
    if tensor.requires_grad or tensor.dtype not in _SAMPLED_DTYPES or not tensor.numel():
        return Value(Tensor.__name__)
    sample = tensor.take(create_sample_indexes(tensor.numel(), tensor.device))
    elements = sample.cpu().view(torch.uint8).numpy().tobytes()
    return Value(f"{tensor.dtype}{list(tensor.shape)}", elements=elements)


def _describe_object(value: Any) -> Value:
    if isinstance(value, np.bool_ | np.integer | np.floating):
        value = value.item()
    items = value if type(value) is tuple and len(value) < MAX_TEXT_LENGTH else (value,)
    if _SCALAR_TYPES.issuperset(map(type, items)):
        try:
            if len(text := json.dumps(value)) <= MAX_TEXT_LENGTH:
                return Value(SCALAR_KIND, text)
        except ValueError:  # An integer has too many digits.
            pass
    return Value(f"a {type(value).__name__}")


class _TensorState(NamedTuple):
    """It has no strong reference, which would keep the previous step's activation in memory."""

    reference: weakref.ref[Tensor]
    version: tuple[int, int]
    """The version counter and the address."""
    is_written: bool


class _Bindings:
    """Notices an assignment of another object to any of several modules, without a Python loop."""

    def __init__(self, modules: Iterable[nn.Module]) -> None:
        self._containers: list[Sized] = []
        self._owners: list[dict[str, object]] = []
        self._names: list[str] = []
        for module in modules:
            attributes = vars(module)
            self._containers += attributes, module._non_persistent_buffers_set
            self._names += (names := attributes.keys() - _IGNORED_ATTRIBUTES)
            self._owners += [attributes] * len(names)
        self._numbers = self._read_numbers()

    def _read_numbers(self) -> list[int]:
        return [*map(len, self._containers), *map(id, map(dict.get, self._owners, self._names))]

    def is_unchanged(self) -> bool:
        return self._read_numbers() == self._numbers


class ModuleValues:
    """The values of one module, as of the last `find_changes`."""

    def __init__(self, module: nn.Module) -> None:
        self.module = module
        self.values: dict[str, Value] = {}
        self._objects: dict[str, object] = {}
        """The scalars, which this reference keeps from passing their ids to new objects."""
        self._bindings: _Bindings | None = None
        self._tensors: dict[str, _TensorState] = {}
        self._find_written_values()
        self._tensors = {n: each._replace(is_written=False) for n, each in self._tensors.items()}

    def _update_tensor(self, name: str, tensor: Tensor, previous: _TensorState | None) -> Value:
        version = tensor._version, tensor.data_ptr()
        is_written = not (previous and previous.reference() is tensor and previous[1] == version)
        self._tensors[name] = _TensorState(weakref.ref(tensor), version, is_written)
        if is_written and previous and previous.is_written:
            return VOLATILE
        # A write through `data` has no version, so the sample of a CPU tensor is read each time.
        if is_written or tensor.is_cpu or self.values[name] is VOLATILE:
            return _describe_tensor(tensor)
        return self.values[name]

    def _find_written_values(self) -> dict[str, Value]:
        module, attributes = self.module, vars(self.module)
        objects = {name: attributes[name] for name in attributes.keys() - _IGNORED_ATTRIBUTES}
        for name in module._non_persistent_buffers_set & module._buffers.keys():
            # `_describe_object` returns NONE_BUFFER for Ellipsis.
            objects[name] = Ellipsis if (tensor := module._buffers[name]) is None else tensor
        tensors, self._tensors, values = self._tensors, {}, {}
        for name, value in objects.items():
            if self._objects.get(name, self) is value:
                values[name] = self.values[name]
            elif isinstance(value, Tensor) and _is_plain_tensor(value):
                values[name] = self._update_tensor(name, value, tensors.get(name))
            else:
                values[name] = _describe_object(value)
        previous, self.values = self.values, values
        self._objects = {name: objects[name] for name, value in values.items() if value.is_scalar}
        self._bindings = None if self.has_tensors else _Bindings([module])
        names = {name for name, state in self._tensors.items() if state.is_written}
        if values != previous:
            names.update(name for name, _ in values.items() ^ previous.items())
        return {name: previous.get(name, ABSENT) for name in names}

    @property
    def has_tensors(self) -> bool:
        return bool(self._tensors or self.module._non_persistent_buffers_set)

    def is_unwritten_tensor(self, name: str) -> bool:
        return name in self._tensors and not self._tensors[name].is_written

    def find_changes(self) -> dict[str, Value] | None:
        """Return the previous values of changed scalars and written tensors, or None if idle."""
        if self._bindings is None or not self._bindings.is_unchanged():
            return self._find_written_values()
        return None


class ModelValues:
    def __init__(self, model: nn.Module) -> None:
        self._modules = {strip_wrappers(n): ModuleValues(m) for n, m in model.named_modules()}
        self.initial_values: dict[Attribute, Value] = {}
        """Of the attributes that have other values now, in the order of their first changes."""
        self.revision = 0
        """It increases whenever `get_value` has a new result."""
        self._active = {name: each for name, each in self._modules.items() if each.has_tensors}
        """These are checked one by one. A module that has changed once may do so in each step."""
        self._record_idle_bindings()

    def _record_idle_bindings(self) -> None:
        modules = (each.module for name, each in self._modules.items() if name not in self._active)
        self._idle_bindings = _Bindings(modules)

    def find_module(self, attribute: Attribute) -> nn.Module | None:
        return values.module if (values := self._modules.get(attribute.module)) else None

    def find_device(self, attribute: Attribute) -> torch.device:
        """No record has a tensor's device, so it is that of its module or of the model."""
        modules = (self._modules[name].module for name in (attribute.module, *self._modules))
        devices = (parameter.device for module in modules for parameter in module.parameters())
        return next(devices, torch.device("cpu"))

    def get_value(self, attribute: Attribute) -> Value:
        return self._modules[attribute.module].values.get(attribute.name, ABSENT)

    def find_changes(self) -> set[Attribute]:
        """Return the attributes that have changed since the last call."""
        changes, is_idle = set(), self._idle_bindings.is_unchanged()
        for module_name, module in (self._active if is_idle else self._modules).items():
            if (previous_values := module.find_changes()) is not None:
                self._active[module_name] = module
                for name, previous in sorted(previous_values.items()):
                    attribute, self.revision = Attribute(module_name, name), self.revision + 1
                    # The first sample of a tensor that was VOLATILE is no change of that tensor.
                    if not (previous is VOLATILE and module.is_unwritten_tensor(name)):
                        changes.add(attribute)
                    initial = self.initial_values.setdefault(attribute, previous)
                    if initial == self.get_value(attribute):
                        del self.initial_values[attribute]
        if not is_idle:
            self._record_idle_bindings()
        return changes
