"""Reads and writes the attributes and non-persistent buffers of a model's modules."""

from collections.abc import Collection, Iterable
from dataclasses import dataclass
from enum import Enum
from itertools import islice
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn

from epochfence.torch.json_values import decode_value, encode_value
from epochfence.torch.parameters import strip_wrappers
from epochfence.torch.source_digest import is_program_module
from epochfence.torch.tensors import get_storage_address, view_as_array
from epochfence.torch.unsaved_state import MODULE_ATTRIBUTES, list_storages

MAX_TENSOR_BYTES = 2048
MAX_TUPLE_LENGTH = 64
MODE_NAME = "training"
"""Its value is None if a module is in its parent's mode."""
_SCALAR_TYPES = frozenset({type(None), bool, int, float, str, torch.dtype})
_NUMPY_TYPES = (np.bool_, np.int32, np.int64, np.float32, np.float64)
AttributeKey = tuple[str, str]
"""The names of a module and of its attribute."""


class Marker(Enum):
    ABSENT = "absent"
    ACTIVATION = "activation"
    """A tensor of one step's autograd graph."""


class Unsaved(NamedTuple):
    """A value that cannot be saved. `identity` reveals most of its changes."""

    identity: object


@dataclass(frozen=True)
class NumpyValue:
    """Unwrapped, its comparison with a tuple would be elementwise."""

    value: np.generic


class TensorValue(NamedTuple):
    is_original: bool
    """It is the tensor with which the loop began, to which the program may hold references."""
    is_buffer: bool
    dtype: torch.dtype
    shape: tuple[int, ...]
    data: str


def encode_attribute(value: object) -> Any:
    if value is Marker.ABSENT:
        return {}
    if type(value) is NumpyValue:
        return encode_value(value.value)
    return {"tensor": encode_value(value)} if type(value) is TensorValue else encode_value(value)


def decode_attribute(encoded: Any) -> object:
    if not isinstance(encoded, dict):
        value = decode_value(encoded)
        return NumpyValue(value) if type(value) in _NUMPY_TYPES else value
    return TensorValue(*decode_value(encoded["tensor"])) if encoded else Marker.ABSENT


def _is_plain_tensor(tensor: Tensor) -> bool:
    return (
        type(tensor) is Tensor
        and tensor.is_cpu
        and tensor.layout == torch.strided
        and not (tensor.is_nested or tensor.is_quantized or tensor.is_inference())
        and not (tensor.is_conj() or tensor.is_neg())
        and torch._C._has_storage(tensor)
    )


def _is_program_class(cls: Any) -> bool:
    return any(is_program_module(base.__module__) for base in cls.__mro__)


def _get_mode(module: nn.Module) -> bool | None:
    """A frozen ScriptModule has none."""
    return getattr(module, MODE_NAME, None)


def _describe_structure(module: nn.Module) -> Unsaved:
    """A flag may record that this process has registered a hook or a submodule."""
    hooks = [module._forward_hooks, module._forward_pre_hooks, module._backward_hooks]
    counts = [len(p._backward_hooks or ()) for p in module._parameters.values() if p is not None]
    return Unsaved((sum(map(len, hooks), sum(counts)), *map(id, module._modules.values())))


class AttributeValues:
    def __init__(self, model: nn.Module, saved_tensors: Iterable[Tensor]) -> None:
        self.modules = {strip_wrappers(name): module for name, module in model.named_modules()}
        self._library_names = {
            name for name, module in self.modules.items() if not _is_program_class(type(module))
        }
        self._saved_addresses = set(list_storages(list(saved_tensors)))
        self._originals = {
            (prefix, name): value
            for prefix, module in self.modules.items()
            for name, value in (*vars(module).items(), *module._buffers.items())
            if type(value) is Tensor and value.numel() <= MAX_TENSOR_BYTES
        }

    def _describe_tensor(self, key: AttributeKey, tensor: Tensor) -> object:
        if tensor.requires_grad:
            return Marker.ACTIVATION
        if not _is_plain_tensor(tensor) or get_storage_address(tensor) in self._saved_addresses:
            return Unsaved(id(tensor))
        if tensor.nbytes > MAX_TENSOR_BYTES:
            return Unsaved((id(tensor), tensor.data_ptr(), tensor.shape, tensor._version))
        return TensorValue(
            tensor is self._originals.get(key),
            key[1] in self.modules[key[0]]._buffers,
            tensor.dtype,
            tuple(tensor.shape),
            view_as_array(tensor).tobytes().hex(),
        )

    def _describe_value(self, key: AttributeKey, value: Any) -> object:
        if isinstance(value, Tensor):
            return self._describe_tensor(key, value)
        if type(value) in _NUMPY_TYPES:
            return NumpyValue(value)
        is_short_tuple = type(value) is tuple and len(value) <= MAX_TUPLE_LENGTH
        if is_short_tuple and _SCALAR_TYPES.issuperset(map(type, value)):
            return value
        items: Collection[object] = ()
        if isinstance(value, list | dict | set):
            items = value.values() if isinstance(value, dict) else value
        elif _is_program_class(type(value)):
            items = getattr(value, "__dict__", {}).values()
        return Unsaved((id(value), len(items), *map(id, islice(items, MAX_TUPLE_LENGTH))))

    def read_values(self) -> dict[AttributeKey, object]:
        values: dict[AttributeKey, object] = {}
        for prefix, module in self.modules.items():
            attributes = vars(module)
            if names := module._non_persistent_buffers_set:
                attributes = attributes | {n: v for n, v in module._buffers.items() if n in names}
            for name in attributes.keys() - MODULE_ATTRIBUTES:
                if type(value := attributes[name]) not in _SCALAR_TYPES:
                    value = self._describe_value((prefix, name), value)
                # Those of a library describe this process, as DDP's `_has_rebuilt_buckets` does.
                is_private = name[:1] == "_" and prefix in self._library_names
                values[prefix, name] = Unsaved(value) if is_private else value
            values[prefix, "_modules"] = _describe_structure(module)
            mode = _get_mode(module)
            is_inherited = mode == _get_mode(self._get_parent(prefix))
            values[prefix, MODE_NAME] = None if is_inherited else mode
        return values

    def _get_parent(self, prefix: str) -> nn.Module:
        parent: nn.Module = self.modules.get(prefix.rpartition(".")[0], self.modules[prefix])
        return parent

    def write_value(self, key: AttributeKey, value: Any) -> None:
        module, name = self.modules[key[0]], key[1]
        if name == MODE_NAME:
            is_training = self._get_parent(key[0]).training if value is None else value
            for each in module.modules():  # An overridden `train` may write parameters.
                each.training = is_training
        elif value is Marker.ABSENT:
            delattr(module, name)
        elif type(value) is not TensorValue:
            setattr(module, name, value.value if type(value) is NumpyValue else value)
        else:
            tensor = self._originals.get(key) if value.is_original else None
            if tensor is None or (tensor.dtype, tensor.shape) != (value.dtype, value.shape):
                tensor = torch.empty(value.shape, dtype=value.dtype, device="cpu")
            array = view_as_array(tensor)
            array[...] = np.frombuffer(bytes.fromhex(value.data), array.dtype).reshape(value.shape)
            if value.is_buffer:
                module.register_buffer(name, tensor, persistent=False)
            else:
                setattr(module, name, tensor)
