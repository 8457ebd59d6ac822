"""The attributes that a contributor's steps have changed, as a part of the update and the state.

Nothing restores them. `attribute_trials.py` compares them with those of another process.
"""

import json
import struct
import zlib
from base64 import b64decode, b64encode
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np

from epochfence.state.memory import Array
from epochfence.torch.checks.attribute_values import (
    EMPTY_VALUES,
    VOLATILE,
    Attribute,
    ModelValues,
    Value,
)

ATTRIBUTES_KEY = "module_attributes"
CAPACITY_BYTES = 1024
MAX_ELEMENT_COUNT = 8
"""A record has this many changed elements of a tensor's sample."""
MAX_WHOLE_TENSOR_BYTES = 256
"""Of a tensor that has replaced None, a record has all elements up to this size, or else none."""
_HEADER = struct.Struct(">IH")
"""The number of changed attributes, and the length. The all-reduce keeps the largest record."""


class AttributeRecord(NamedTuple):
    values: dict[Attribute, Value]
    is_complete: bool
    """Every attribute without an entry in `values` has its initial value, or is VOLATILE."""


def select_changed_elements(value: Value, reference: Value, item_bytes: int) -> Value:
    """Return the first elements of a tensor's sample, or of a part of it, that differ."""
    shape = (-1, item_bytes)
    elements = np.frombuffer(value.elements, np.uint8).reshape(shape)
    positions = np.array(value.positions or range(len(elements)))
    references = np.frombuffer(reference.elements, np.uint8).reshape(shape)[positions]
    indexes = np.flatnonzero((elements != references).any(axis=1))[:MAX_ELEMENT_COUNT]
    return Value(value.kind, "", elements[indexes].tobytes(), tuple(positions[indexes].tolist()))


def _encode_entry(model: ModelValues, attribute: Attribute, max_tensor_bytes: int) -> list[object]:
    value, initial = model.get_value(attribute), model.initial_values[attribute]
    if value.elements and value.kind == initial.kind:
        item_bytes = getattr(model.find_module(attribute), attribute.name).element_size()
        value = select_changed_elements(value, initial, item_bytes)
        return [*attribute, value.kind, "", value.elements.hex(), value.positions]
    if (
        initial in EMPTY_VALUES
        and len(value.elements) <= max_tensor_bytes
        and value.is_whole_tensor
    ):
        return [*attribute, value.kind, "", value.elements.hex(), ()]
    return [*attribute, value.kind, value.text, "", ()]


def create_empty_record() -> Array:
    return np.zeros(1, f"S{CAPACITY_BYTES}")


def pack_record(
    model: ModelValues, stage: str | None, max_tensor_bytes: int = MAX_WHOLE_TENSOR_BYTES
) -> Array:
    """A full record omits whole tensors first, and then the modules that have changed last."""
    modules: dict[str, list[list[object]]] = {}
    for attribute in model.initial_values:
        if model.get_value(attribute) is not VOLATILE:
            entry = _encode_entry(model, attribute, max_tensor_bytes)
            modules.setdefault(attribute.module, []).append(entry)
    entry_count, module_count = sum(map(len, modules.values())), len(modules)
    while entry_count:
        entries = [entry for each in list(modules.values())[:module_count] for entry in each]
        text = json.dumps([stage, len(entries) == entry_count, entries], separators=(",", ":"))
        payload = zlib.compress(text.encode())
        if len(data := _HEADER.pack(entry_count, len(payload)) + payload) <= CAPACITY_BYTES:
            return np.array([data], f"S{CAPACITY_BYTES}")
        if max_tensor_bytes:
            return pack_record(model, stage, max_tensor_bytes=0)
        if not module_count:  # The name of the stage is too long.
            break
        module_count //= 2
    return create_empty_record()


def store_record(update: Mapping[str, Any], program_values: dict[str, Any]) -> None:
    """An update of a release before 0.6.0 has no record, and neither has its state."""
    program_values.pop(ATTRIBUTES_KEY, None)
    if ATTRIBUTES_KEY in update:
        _, length = _HEADER.unpack_from(data := update[ATTRIBUTES_KEY].tobytes())
        if length:
            program_values[ATTRIBUTES_KEY] = b64encode(data[_HEADER.size :][:length]).decode()


def decode_record(text: str, stage: str | None) -> AttributeRecord:
    """`text` is the entry of `program_values`. That of another stage describes another model."""
    if not text:
        return AttributeRecord({}, is_complete=True)
    recorded_stage, is_complete, entries = json.loads(zlib.decompress(b64decode(text)))
    values = {
        Attribute(module, name): Value(kind, scalar, bytes.fromhex(elements), tuple(positions))
        for module, name, kind, scalar, elements, positions in entries
    }
    return (
        AttributeRecord(values, is_complete)
        if recorded_stage == stage
        else AttributeRecord({}, False)
    )
