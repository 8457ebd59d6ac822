"""Verifies that a sampler or stream gives the same batches in all groups and runs.

A contributor sends the digest of its batch with its gradient. Those with a later batch have read
that one too, and compare it before they apply the update. The state keeps the last digest.
"""

import struct
from collections.abc import Mapping
from typing import Any

import numpy as np
from xxhash import xxh3_64_intdigest

from epochfence.errors import ConfigurationError
from epochfence.state.memory import Array
from epochfence.torch.sampling import SampleOrder
from epochfence.torch.sequential_source import MAX_STEP_PARTS

BATCH_DIGESTS_KEY = "batch_digests"
SLOT_COUNT = 16
"""The all-reduce keeps one record of the groups that share a slot."""
_RECORD = struct.Struct(">QQQ")
"""The batch index, the digest of the loaders' orders, and that of the batch's items."""


class PartDigests:
    """The digests of the parts that one loader has recently read."""

    def __init__(self, order: SampleOrder) -> None:
        self.order = order
        self._digests: dict[int, str] = {}

    def add_digests(self, digests: Mapping[int, str]) -> None:
        self._digests |= digests
        if len(self._digests) > 2 * MAX_STEP_PARTS:
            self._digests = dict(list(self._digests.items())[-MAX_STEP_PARTS:])

    def clear_digests(self) -> None:
        self._digests = {}

    def list_digests(self, batch_index: int) -> list[str | None]:
        return list(map(self._digests.get, self.order.list_parts(batch_index)))


def select_saved_record(update: Mapping[str, Any]) -> dict[str, str]:
    """Return the entry of the state for the update's last batch, if that has a digest."""
    record = max(update[BATCH_DIGESTS_KEY].tolist()) if BATCH_DIGESTS_KEY in update else b""
    return {BATCH_DIGESTS_KEY: record.ljust(_RECORD.size, b"\0").hex()} if record else {}


class BatchVerifier:
    def __init__(self, group: int) -> None:
        self._group = group
        self._batch_index: int | None = None
        self._loaders: dict[PartDigests, None] = {}
        """Those that have loaded the batch of the step in progress."""
        self._submitted_loaders: list[PartDigests] = []
        self._saved_record = ""

    def begin_step(self, batch_index: int, saved_record: str) -> None:
        self._batch_index, self._loaders, self._saved_record = batch_index, {}, saved_record

    def discard_saved_record(self) -> None:
        self._saved_record = ""

    def record_load(self, loader: PartDigests, batch_index: int) -> None:
        if batch_index == self._batch_index:
            self._loaders[loader] = None

    def _compute_record(self, batch_index: int) -> tuple[int, int, int] | None:
        loaders = self._submitted_loaders
        digests = [digest for loader in loaders for digest in loader.list_digests(batch_index)]
        if not digests or None in digests:
            return None
        texts = repr([loader.order for loader in loaders]), repr(digests)
        order_digest, item_digest = (xxh3_64_intdigest(text.encode()) for text in texts)
        return batch_index, order_digest, item_digest

    def collect_records(self) -> Array:
        """Compare the state's record, and return this step's."""
        self._submitted_loaders = list(self._loaders)
        self.check_records(bytes.fromhex(self._saved_record), "the last saved step")
        records = np.zeros(SLOT_COUNT, f"S{_RECORD.size}")
        if self._batch_index is not None and (record := self._compute_record(self._batch_index)):
            records[self._group % SLOT_COUNT] = _RECORD.pack(*record)
        return records

    def check_records(self, records: bytes, owner: str) -> None:
        for expected in _RECORD.iter_unpack(records) if self._submitted_loaders else ():
            actual = self._compute_record(expected[0])
            if actual and actual[:2] == expected[:2] and actual != expected:
                raise ConfigurationError(
                    f"the sampler or stream of group {self._group} has other items in batch "
                    f"{expected[0]} than that of {owner}, so samples would be repeated or skipped; "
                    "give all groups and runs the same data and order, and move a transform that "
                    "the loop changes to collate_fn. To continue on other data, restart all "
                    "groups with override_inputs='sample_order'"
                )
