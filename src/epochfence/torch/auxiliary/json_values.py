"""Small values of a `state_dict()` as JSON that keeps their types."""

import json
from collections import Counter
from functools import partial
from typing import Any

import numpy as np
import torch

from epochfence.errors import ConfigurationError

_SEQUENCE_TYPES: dict[str, Any] = {"list": list, "tuple": tuple}
_Path = tuple[object, ...]
"""The index of a parameter group, the key of an option, and indexes into that option."""


def encode_value(value: Any, *, keeps_structure: bool = False) -> Any:
    """Return a JSON scalar, or a list that starts with the name of the value's type.

    `keeps_structure` keeps the order of keys and the shape of an empty tensor. The stored
    checksums of `param_groups` and schedulers cover an encoding without either.
    """
    if isinstance(value, np.generic):
        return ["numpy", value.dtype.name, value.item()]
    if value is None or isinstance(value, bool | int | float | str):
        return value
    encode = partial(encode_value, keeps_structure=True) if keeps_structure else encode_value
    if isinstance(value, list | tuple):
        return ["list" if isinstance(value, list) else "tuple", *map(encode, value)]
    if isinstance(value, dict):
        # Functions are code, not state. Loading leaves them in place.
        keys = [key for key in value if not callable(value[key])]
        if not keeps_structure:
            keys.sort(key=repr)
        items = ([encode(key), encode(value[key])] for key in keys)
        return ["counter" if isinstance(value, Counter) else "dict", *items]
    if isinstance(value, torch.Tensor):
        dtype = str(value.dtype).removeprefix("torch.")
        if keeps_structure and not value.numel():
            encoded = ["empty", dtype, list(value.shape)]
        else:
            encoded = ["tensor", dtype, value.tolist()]
        return encoded if value.is_cpu else ["device", encoded]
    if isinstance(value, torch.dtype):
        return ["dtype", str(value).removeprefix("torch.")]
    raise ConfigurationError(
        f"param_groups or a state_dict() holds a {type(value).__name__}; expected "
        "numbers, strings, tensors, functions, and lists, tuples or dicts of them"
    )


def decode_value(value: Any) -> Any:
    match value:
        case ["numpy", dtype, item]:
            return np.dtype(dtype).type(item)
        case ["tensor", dtype, items]:
            return torch.tensor(items, dtype=getattr(torch, dtype))
        case ["empty", dtype, shape]:
            return torch.empty(shape, dtype=getattr(torch, dtype))
        case ["device", encoded]:  # A machine without an accelerator can still load an export.
            accelerator = torch.accelerator.current_accelerator(check_available=True)
            return decode_value(encoded).to(accelerator or "cpu")
        case ["dtype", dtype]:
            return getattr(torch, dtype)
        case ["dict" | "counter" as kind, *items]:
            mapping = {decode_value(key): decode_value(item) for key, item in items}
            return Counter(mapping) if kind == "counter" else mapping
        case [kind, *items]:
            return _SEQUENCE_TYPES[kind](map(decode_value, items))
    return value


class OptionCodec:
    """Encodes options, and keeps the identity of their original tensors, which a loop may fill.

    The encoding marks an original tensor, since the loop may also assign another in its place.
    """

    def __init__(self, groups: list[dict[str, Any]]) -> None:
        self._originals: dict[_Path, torch.Tensor] = {}
        for index, group in enumerate(groups):
            for key, value in group.items():
                self._record_originals((index, key), value)

    def _record_originals(self, path: _Path, value: object) -> None:
        if isinstance(value, torch.Tensor):
            self._originals[path] = value
        for index, item in enumerate(value) if isinstance(value, list | tuple) else ():
            self._record_originals((*path, index), item)

    def encode_option(self, path: _Path, value: object) -> Any:
        if isinstance(value, torch.Tensor) and value is self._originals.get(path):
            return ["original", encode_value(value)]
        if isinstance(value, list | tuple):
            items = (self.encode_option((*path, index), item) for index, item in enumerate(value))
            return ["list" if isinstance(value, list) else "tuple", *items]
        return encode_value(value)

    def decode_option(self, path: _Path, value: Any) -> Any:
        match value:
            case ["original", encoded]:
                tensor = decode_value(encoded)
                original = self._originals.get(path, tensor)
                if (original.dtype, original.shape) != (tensor.dtype, tensor.shape):
                    original = tensor  # Another program saved the option.
                original.detach().copy_(tensor)
                self._originals[path] = original
                return original
            case ["list" | "tuple" as kind, *items]:
                values = (self.decode_option((*path, i), item) for i, item in enumerate(items))
                return _SEQUENCE_TYPES[kind](values)
        return decode_value(value)

    def encode_group(self, index: int, options: dict[str, Any]) -> Any:
        """Without original tensors, the result is that of `encode_value`."""
        keys = sorted(options, key=repr)
        items = ([encode_value(k), self.encode_option((index, k), options[k])] for k in keys)
        return ["dict", *items]

    def decode_group(self, index: int, encoded: Any) -> dict[str, Any]:
        items = ((decode_value(key), value) for key, value in encoded[1:])
        return {key: self.decode_option((index, key), value) for key, value in items}


format_json = json.JSONEncoder(separators=(",", ":")).encode


def format_value(value: Any) -> str:
    return format_json(encode_value(value))


def parse_value(text: str) -> Any:
    return decode_value(json.loads(text))
