"""Saves the small attributes and non-persistent buffers that a loop changes.

Each group keeps its own values while it computes consecutive steps. The state has one group's,
which replace them after a heal, a resume or a rollback.
"""

import base64
import json
import struct
import zlib
from collections.abc import Mapping
from typing import Any

import numpy as np

from epochfence.protocol.records import MAX_GROUP_COUNT
from epochfence.state.memory import Array
from epochfence.torch.attribute_values import (
    MODE_NAME,
    AttributeKey,
    AttributeValues,
    Marker,
    Unsaved,
    decode_attribute,
    encode_attribute,
)
from epochfence.torch.json_values import format_json

ATTRIBUTES_KEY = "module_attributes.2"
CAPACITY_BYTES = 4096
_HEADER = struct.Struct(">II")
"""The attribute count and the inverted group index. The all-reduce keeps the largest string."""
_Values = dict[AttributeKey, object]


def store_attributes(update: Mapping[str, Any], program_values: dict[str, Any]) -> None:
    program_values.pop(ATTRIBUTES_KEY, None)
    if ATTRIBUTES_KEY in update and (data := update[ATTRIBUTES_KEY].item()):
        program_values[ATTRIBUTES_KEY] = base64.b64encode(data[_HEADER.size :]).decode()


def _decode_entry(entry: str) -> list[Any]:
    """Return rows of the module's name, the attribute's, its setup flag and its encoded value."""
    data = base64.b64decode(entry).ljust(CAPACITY_BYTES, b"\0")  # numpy strips trailing zeros.
    return list(json.loads(zlib.decompressobj().decompress(data))) if entry else []


def _get_unit(key: AttributeKey) -> tuple[str, bool]:
    """A module's attributes are saved all or none, since one may be the length of a cache."""
    return key[0], key[1] == MODE_NAME


class ModuleAttributes:
    def __init__(self, attributes: AttributeValues, group: int) -> None:
        self._attributes, self._group = attributes, group
        self._values: _Values = {}
        """As last read or written."""
        self._initial_values: _Values = {}
        """Of the attributes that a loop has changed."""
        self._setup_keys: set[AttributeKey] = set()
        """Changed only in a process's first step, as by a hook that it does not run again."""
        self._first_step_index: int | None = None
        self._has_submitted = False
        self._unsaved_units: set[tuple[str, bool]] = set()
        self._values_by_step: dict[int, _Values] = {}
        """At the start of the steps that an abort may repeat."""
        self._step_index: int | None = None
        """The step that the live values belong to."""

    def _exclude_module(self, prefix: str) -> None:
        """An ancestor's attribute may describe this module's cache too."""
        parts = prefix.split(".")
        self._unsaved_units |= {(".".join(parts[:n]), False) for n in range(len(parts) + 1)}

    def _record_changes(self, *, is_between_steps: bool) -> None:
        previous, self._values = self._values, self._attributes.read_values()
        for key in previous | self._values if previous and previous != self._values else ():
            old, new = previous.get(key, Marker.ABSENT), self._values.get(key, Marker.ABSENT)
            if old is new or old == new:
                continue
            if self._has_submitted:
                self._setup_keys.discard(key)
            elif key not in self._initial_values:
                self._setup_keys.add(key)
            initial = self._initial_values.setdefault(key, old)
            if Unsaved in (type(old), type(new)):
                self._exclude_module(key[0])
            elif is_between_steps and new == initial:  # The state would lack this reset.
                self._unsaved_units.add(_get_unit(key))

    def _select_saved(self, values: _Values) -> _Values:
        keys = (k for k in sorted(self._initial_values) if _get_unit(k) not in self._unsaved_units)
        items = ((key, values.get(key, Marker.ABSENT)) for key in keys)
        return {key: value for key, value in items if value is not Marker.ACTIVATION}

    def discard_steps(self) -> None:
        """Make the next step load the state's values."""
        self._step_index, self._values_by_step = None, {}

    def begin_step(self, step_index: int, saved_entry: str, *, is_new_loop: bool) -> bool:
        """Restore the values unless they are those of this step. Return whether one differed."""
        if is_new_loop:  # A restarted program repeats its code between the loops.
            self._values = self._attributes.read_values()
        else:
            self._record_changes(is_between_steps=True)
        live = self._values
        if step_index != self._step_index:
            self.write_values(self._find_step_values(step_index, saved_entry))
        self._first_step_index = self._first_step_index or step_index
        previous = {i: v for i, v in self._values_by_step.items() if i == step_index - 1}
        self._step_index, self._values_by_step = step_index, previous | {step_index: self._values}
        return self._values is not live and self._values != live

    def _load_entry(self, entry: str) -> _Values:
        values: _Values = {}
        for prefix, name, is_setup, encoded in _decode_entry(entry):
            if prefix in self._attributes.modules:
                values[key := (prefix, name)] = decode_attribute(encoded)
                if not is_setup:
                    self._setup_keys.discard(key)
                elif key not in self._initial_values:
                    self._setup_keys.add(key)
                self._initial_values.setdefault(key, self._values.get(key, Marker.ABSENT))
        return self._initial_values | values

    def _find_step_values(self, step_index: int, saved_entry: str) -> _Values:
        own_setup_keys = set(self._setup_keys)
        values = self._values_by_step.get(step_index) or self._load_entry(saved_entry)
        own_setup_keys &= self._setup_keys
        precedes_setup = step_index in (1, self._first_step_index)
        return {
            key: value
            for key, value in self._select_saved(values).items()
            if key not in own_setup_keys
            and not (precedes_setup and key[1] != MODE_NAME and value in (None, Marker.ABSENT))
        }

    def copy_values(self) -> _Values:
        """Return the current values of the saved attributes, for `write_values`."""
        self._record_changes(is_between_steps=False)
        return self._select_saved(self._values)

    def write_values(self, values: _Values) -> None:
        self._record_changes(is_between_steps=False)
        for key, value in values.items():
            # Writing a mode also changes those of the descendants, which follow in this order.
            is_different = key[1] == MODE_NAME or value != self._values.get(key, Marker.ABSENT)
            is_saved = type(value) is not Unsaved and _get_unit(key) not in self._unsaved_units
            if is_different and is_saved:
                self._attributes.write_value(key, value)
        self._values = self._attributes.read_values()

    def collect_changes(self, *, is_warmup: bool) -> Array:
        self._record_changes(is_between_steps=False)
        self._has_submitted = True
        self._step_index = None if is_warmup or not self._step_index else self._step_index + 1
        while len(data := self._pack_values()) > CAPACITY_BYTES:
            values = self._select_saved(self._values)
            largest = max(values, key=lambda key: len(repr(values[key])))
            self._unsaved_units.add(_get_unit(largest))
            self._exclude_module(largest[0])
        return np.array([data], f"S{CAPACITY_BYTES}")

    def _pack_values(self) -> bytes:
        for key, value in self._select_saved(self._values).items():
            if type(value) is Unsaved:  # It was assigned between two loops.
                self._exclude_module(key[0])
        if not (values := self._select_saved(self._values)):
            return b""
        text = format_json(
            [(*k, k in self._setup_keys, encode_attribute(v)) for k, v in values.items()]
        )
        header = _HEADER.pack(len(values), MAX_GROUP_COUNT - self._group)
        return header + zlib.compress(text.encode())
