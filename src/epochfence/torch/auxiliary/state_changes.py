"""A contributor's changes of auxiliary state, as a byte string of which the all-reduce keeps one.

The largest string wins: the one with the most changes, and among those the lowest group's.
"""

import json
import struct
import zlib
from typing import Any

import numpy as np

from epochfence.errors import ConfigurationError
from epochfence.protocol.records import MAX_GROUP_COUNT
from epochfence.state.memory import Array
from epochfence.torch.auxiliary.json_values import format_json

_HEADER = struct.Struct(">III")
"""The change count, the inverted group index and the length."""


class StateChanges:
    """A change is compressed against the saved text, from which it differs little."""

    def __init__(self, group: int) -> None:
        self.tie_index = group
        """In a reproducible job, it is the batch's offset in its step instead."""
        self._submitted: dict[str, bytes] = {}
        self.assigned_options: list[tuple[int, str, Any]] = []
        """The last step assigned these entries of `param_groups`, by group index and key."""
        self.overruled: dict[str, int] = {}
        """The subjects in which the last update differs from this group's, with their winners."""

    def pack_change(
        self, subject: str, value: Any, change_count: int, saved: bytes, capacity: int
    ) -> Array:
        text = self._submitted[subject] = format_json(value).encode()
        compressor = zlib.compressobj(zdict=saved)
        payload = compressor.compress(text) + compressor.flush()
        header = _HEADER.pack(change_count, MAX_GROUP_COUNT - self.tie_index, len(payload))
        if len(data := header + payload) > capacity:
            raise ConfigurationError(
                f"one step's changes of {subject} need {len(data)} compressed bytes, more than "
                f"{capacity}; keep large values in persistent buffers"
            )
        return np.array([data], f"S{capacity}")

    def unpack_change(self, subject: str, array: Array, saved: bytes) -> Any:
        _, inverted_group, length = _HEADER.unpack_from(data := array.tobytes())
        text = zlib.decompressobj(zdict=saved).decompress(data[_HEADER.size :][:length])
        if self._submitted.pop(subject, text) != text:
            self.overruled[subject] = MAX_GROUP_COUNT - inverted_group
        return json.loads(text)

    def begin_update(self, *, is_contributed: bool) -> None:
        self.overruled = {}
        if not is_contributed:
            self._submitted = {}
