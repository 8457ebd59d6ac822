"""Verifies that a sampler or stream gives the same batches in all groups and runs.

A contributor sends the digests of the unconsumed batches that it has read, which include those of
other contributors. A difference shows in the update, so no member applies it. The state keeps the
last digest.
"""

import struct
from collections.abc import Mapping
from typing import Any

import numpy as np
from xxhash import xxh3_64_intdigest

from epochfence.errors import ConfigurationError
from epochfence.protocol.records import Schedule
from epochfence.protocol.schedule import find_batch_position
from epochfence.state.memory import Array
from epochfence.torch.data.sampling import SampleOrder
from epochfence.torch.data.sequential_source import MAX_STEP_PARTS

BATCH_DIGESTS_KEY = "batch_digests.2"
SLOT_COUNT = 32
_RECORD = struct.Struct(">QQQ")
"""The inverted batch index, the digest of the loaders' orders, and that of the batch's items.

The all-reduce keeps a slot's largest record, which is of its lowest batch. Each slot has a second
record with an inverted item digest, so the update has the largest and the smallest digest.
"""
_ALL_BITS = (1 << 64) - 1
_Record = tuple[int, int, int]


class PartDigests:
    """The digests of the parts that one loader has recently read."""

    def __init__(self, order: SampleOrder, *, is_mutable: bool) -> None:
        self.order, self.is_mutable = order, is_mutable
        self._digests: dict[int, str] = {}

    def add_digests(self, digests: Mapping[int, str]) -> None:
        self._digests.update(digests)
        if len(self._digests) > 2 * MAX_STEP_PARTS:
            self._digests = dict(list(self._digests.items())[-MAX_STEP_PARTS:])

    def list_digests(self, batch_index: int) -> list[str | None]:
        return [self._digests.get(index) for index in self.order.list_parts(batch_index)]


def _create_mismatch_error(record: _Record, sources: str) -> ConfigurationError:
    return ConfigurationError(
        f"the sampler or stream has different items in batch {record[0] ^ _ALL_BITS} for "
        f"{sources}, so samples would be repeated or skipped; give all groups and runs the same "
        "data and order, change an order only in set_epoch(), and move a transform that the loop "
        "changes to collate_fn, without persistent_workers. If the program changes the source "
        "between loops or in a framework's hooks, set its attribute is_mutable = True. To continue "
        "on other data, restart all groups with override_inputs='sample_order'"
    )


def verify_batch_records(update: Mapping[str, Any]) -> dict[str, str]:
    """Raise if two contributors differ. Return the state's entry for the last batch, if any."""
    data = update[BATCH_DIGESTS_KEY].tobytes() if BATCH_DIGESTS_KEY in update else b""
    records, entry = list(_RECORD.iter_unpack(data)), {}
    for record, inverted in sorted(zip(records[::2], records[1::2], strict=True), reverse=True):
        if record[0]:
            if record[2] != inverted[2] ^ _ALL_BITS:
                raise _create_mismatch_error(record, "two groups")
            entry = {BATCH_DIGESTS_KEY: _RECORD.pack(*record).hex()}
    return entry


class BatchVerifier:
    def __init__(self, group: int) -> None:
        self._group = group
        self._batch_index: int | None = None
        self._loaders: dict[PartDigests, None] = {}
        """Those that have loaded the batch of the step in progress."""
        self._saved_record = ""
        self._is_inside_loop = self.has_epochs = False
        """Whether iterations begin inside the loop, whose hooks may then change a source."""

    def begin_step(self, batch_index: int, saved_record: str, is_inside_loop: bool = True) -> None:
        """`is_inside_loop` means that the last saved step belongs to this step's loop."""
        self._batch_index, self._loaders, self._saved_record = batch_index, {}, saved_record
        self._is_inside_loop = is_inside_loop

    def record_load(self, loader: PartDigests, batch_index: int) -> None:
        if batch_index == self._batch_index:
            self._loaders[loader] = None

    def _compute_record(self, batch_index: int) -> _Record | None:
        digests = [d for loader in self._loaders for d in loader.list_digests(batch_index)]
        if not digests or None in digests:
            return None
        texts = repr([loader.order for loader in self._loaders]), repr(digests)
        order_digest, item_digest = (xxh3_64_intdigest(text.encode()) for text in texts)
        return batch_index ^ _ALL_BITS, order_digest, item_digest

    def _list_unconsumed(self, schedule: Schedule | None, step_index: int) -> list[int]:
        """A consumed batch may have been read before the loop changed a transform."""
        if schedule is None or not self._loaders or step_index < schedule.first_step:
            return []
        position, last_index = find_batch_position(schedule, step_index), self._batch_index or 0
        end_index = position.batch_count + len(position.pending_batch_indexes)
        new_indexes = range(max(end_index, last_index - MAX_STEP_PARTS), last_index + 1)
        return [*position.pending_batch_indexes, *new_indexes]

    def _check_saved_record(self) -> None:
        may_have_changed = self.has_epochs or not self._is_inside_loop
        if may_have_changed and any(loader.is_mutable for loader in self._loaders):
            return
        for saved in _RECORD.iter_unpack(bytes.fromhex(self._saved_record)):
            actual = self._compute_record(saved[0] ^ _ALL_BITS)
            if actual and actual[:2] == saved[:2] and actual != saved:
                raise _create_mismatch_error(saved, f"group {self._group} and the last saved step")

    def collect_records(self, schedule: Schedule | None, step_index: int) -> Array:
        """Compare the state's record, and return this step's."""
        self._check_saved_record()
        records = np.zeros((SLOT_COUNT, 2), f"S{_RECORD.size}")
        for index in sorted(self._list_unconsumed(schedule, step_index), reverse=True):
            if record := self._compute_record(index):
                inverted = _RECORD.pack(*record[:2], record[2] ^ _ALL_BITS)
                records[index % SLOT_COUNT] = _RECORD.pack(*record), inverted
        return records.ravel()
