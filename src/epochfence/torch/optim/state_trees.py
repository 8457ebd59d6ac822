"""The nested values of an optimizer's `state_dict()` as a JSON structure and its plain tensors."""

import copy
from collections import deque
from collections.abc import Callable, Mapping
from enum import Enum
from typing import Any, cast

import numpy as np
import torch
from torch import Tensor

from epochfence.errors import ConfigurationError
from epochfence.torch.auxiliary.json_values import decode_value, encode_value
from epochfence.torch.tensors import get_local_tensor, is_distributed

_Factory = Callable[[Any], object]


def _create_subclass_factory(tensor: Any) -> _Factory:
    tensor_type, context = type(tensor), tensor.__tensor_flatten__()[1]
    layout = tensor.shape, tensor.stride()
    return lambda items: tensor_type.__tensor_unflatten__(items, context, *layout)


def _create_distributed_factory(tensor: Any) -> _Factory:
    tensor_type, mesh, placements = type(tensor), tensor.device_mesh, tensor.placements
    layout = {"shape": tensor.shape, "stride": tensor.stride()}
    return lambda local: tensor_type.from_local(local, mesh, placements, **layout)


def _create_object_factory(object_type: type[object]) -> _Factory:
    def create_object(attributes: dict[str, object]) -> object:
        vars(result := object.__new__(object_type)).update(attributes)
        return result

    return create_object


def _create_dict_factory(value: dict[Any, Any]) -> _Factory:
    (empty := copy.copy(value)).clear()

    def create_dict(items: dict[Any, Any]) -> object:
        (result := copy.copy(empty)).update(items)
        return result

    return create_dict


def _decompose_value(value: Any) -> tuple[object, _Factory]:
    """Return the content of `value`, and a function that builds such a value from its content."""
    value_type = type(value)
    if isinstance(value, Tensor) and is_distributed(value):
        return get_local_tensor(value), _create_distributed_factory(value)
    if hasattr(value, "__tensor_flatten__"):
        names = value.__tensor_flatten__()[0]
        return {name: getattr(value, name) for name in names}, _create_subclass_factory(value)
    if isinstance(value, np.ndarray):
        return torch.from_numpy(value), Tensor.numpy
    if isinstance(value, torch.Generator):
        device = value.device
        return value.get_state(), lambda state: torch.Generator(device).set_state(state)
    if isinstance(value, Enum):
        return value.name, value_type.__getitem__
    if isinstance(value, dict):
        return dict(value), _create_dict_factory(value)
    if isinstance(value, deque):
        return [list(value), value.maxlen], lambda content: value_type(*content)
    if isinstance(value, list | tuple):
        return list(value), getattr(value_type, "_make", value_type)
    if callable(value) or isinstance(value, torch.device):  # Code and devices are no state.
        return None, lambda _: value
    if hasattr(value, "__dict__") and cast(object, value_type.__new__) is object.__new__:
        return vars(value), _create_object_factory(value_type)
    raise ConfigurationError(f"its state_dict() holds a {value_type.__name__}")


class TreeCodec:
    """It decodes only the types that it has encoded in this process, so it imports nothing."""

    def __init__(self) -> None:
        self._factories: dict[tuple[str, str], _Factory] = {}
        """By path and type name."""

    def encode_tree(
        self, tree: object, root: str, references: Mapping[int, str]
    ) -> tuple[Any, dict[str, Tensor]]:
        """Return the structure, and its tensors by path. `references` names parameters by id."""
        tensors: dict[str, Tensor] = {}
        paths = dict(references)

        def encode_node(value: Any, path: str) -> Any:
            value_type = type(value)
            if value is None or value_type in (bool, int, float, str):
                return value
            if isinstance(value, np.generic | torch.dtype):
                return ["value", encode_value(value)]
            if id(value) in paths:
                return ["reference", paths[id(value)]]
            if value_type in (Tensor, torch.nn.Parameter):
                tensors[path], paths[id(value)] = value, path
                return ["tensor"]
            if value_type is dict:
                items = ([encode_value(k), encode_node(v, f"{path}.{k}")] for k, v in value.items())
                return ["dict", *items]
            if value_type is list:
                return ["list", *(encode_node(v, f"{path}.{i}") for i, v in enumerate(value))]
            content, factory = _decompose_value(value)
            name = f"{value_type.__qualname__}{getattr(value, 'placements', '')}"
            self._factories[path, name] = self._factories["", name] = factory
            return ["built", name, encode_node(content, path)]

        return encode_node(tree, root), tensors

    def decode_tree(self, structure: Any, root: str, tensors: Mapping[str, Tensor]) -> Any:
        """`tensors` has those of the structure by path, and the parameters by name."""

        def decode_node(node: Any, path: str) -> Any:
            match node:
                case ["value", encoded]:
                    return decode_value(encoded)
                case ["reference", target]:
                    return tensors[target]
                case ["tensor"]:
                    return tensors[path]
                case ["dict", *items]:
                    pairs = ((decode_value(key), item) for key, item in items)
                    return {key: decode_node(item, f"{path}.{key}") for key, item in pairs}
                case ["list", *items]:
                    return [decode_node(item, f"{path}.{i}") for i, item in enumerate(items)]
                case ["built", name, content]:
                    factory = self._factories.get((path, name)) or self._factories.get(("", name))
                    if factory is None:
                        raise ConfigurationError(
                            f"the saved {path} is a {name}, but this process's optimizer has not "
                            "created that type in its first steps"
                        )
                    return factory(decode_node(content, path))
            return node

        return decode_node(structure, root)
