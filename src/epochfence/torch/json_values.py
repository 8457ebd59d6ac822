"""Small values of a `state_dict()` as JSON that keeps their types."""

import json
from collections import Counter
from typing import Any

import numpy as np
import torch

from epochfence.errors import ConfigurationError

_SEQUENCE_TYPES: dict[str, Any] = {"list": list, "tuple": tuple}


def encode_value(value: Any) -> Any:
    """Return a JSON scalar, or a list that starts with the name of the value's type."""
    if isinstance(value, np.generic):
        return ["numpy", value.dtype.name, value.item()]
    if value is None or isinstance(value, bool | int | float | str):
        return value
    if isinstance(value, list | tuple):
        return ["list" if isinstance(value, list) else "tuple", *map(encode_value, value)]
    if isinstance(value, dict):
        # Functions are code, not state. Loading leaves them in place.
        keys = sorted((key for key in value if not callable(value[key])), key=repr)
        items = ([encode_value(key), encode_value(value[key])] for key in keys)
        return ["counter" if isinstance(value, Counter) else "dict", *items]
    if isinstance(value, torch.Tensor):
        return ["tensor", str(value.dtype).removeprefix("torch."), value.tolist()]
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
        case ["dtype", dtype]:
            return getattr(torch, dtype)
        case ["dict" | "counter" as kind, *items]:
            mapping = {decode_value(key): decode_value(item) for key, item in items}
            return Counter(mapping) if kind == "counter" else mapping
        case [kind, *items]:
            return _SEQUENCE_TYPES[kind](map(decode_value, items))
    return value


format_json = json.JSONEncoder(separators=(",", ":")).encode


def format_value(value: Any) -> str:
    return format_json(encode_value(value))


def parse_value(text: str) -> Any:
    return decode_value(json.loads(text))
