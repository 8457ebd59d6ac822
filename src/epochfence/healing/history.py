"""The checksums of one rank's saved steps, from commit records and the update chain."""

import threading
from typing import NamedTuple

from epochfence.healing.fetcher import Fetcher, FetchScope, MissingDataError
from epochfence.healing.messages import MAX_MANIFEST_COUNT
from epochfence.protocol.records import StepValue


class ForeignBaseError(Exception):
    """A state is not in the job's history."""


class HistoryEntry(NamedTuple):
    step: int
    checksum: str
    update_checksum: str


class History:
    def __init__(self, fetcher: Fetcher, rank: int, target: StepValue) -> None:
        self._fetcher = fetcher
        self._rank = rank
        self._entries: dict[int, HistoryEntry] = {}
        self._walk_lock = threading.Lock()
        self.target = self._add_value(target)
        """The replay stops there."""
        self.saved_step = target.step
        """The updates up to it can be fetched. It exceeds the target while a warm-up is due."""

    def _convert_value(self, value: StepValue) -> HistoryEntry:
        return HistoryEntry(
            value.step, value.checksums[self._rank], value.update_checksums[self._rank]
        )

    def _add_value(self, value: StepValue) -> HistoryEntry:
        entry = self._entries[value.step] = self._convert_value(value)
        return entry

    def is_continued_by(self, value: StepValue) -> bool:
        """False if `value` may replace the target, as a new term can for an initial state."""
        if value.step > self.target.step:
            return self.target.step > 0
        return self._convert_value(value) == self.target

    def advance_target(self, value: StepValue) -> None:
        if value.step > self.target.step:
            self.target = self._add_value(value)
            self.saved_step = max(self.saved_step, value.step)

    def add_saved_step(self, value: StepValue) -> None:
        if value.step > self.saved_step:
            self.saved_step = self._add_value(value).step

    def get_entry(self, step: int) -> HistoryEntry:
        """Return the entry of a step that is resolved."""
        return self._entries[step]

    def resolve_base(self, step: int, checksum: str, scope: FetchScope) -> None:
        """Resolve `step`. Raises ForeignBaseError unless it has `checksum`."""
        entry = self.resolve_step(step, scope)
        if entry.checksum != checksum:
            raise ForeignBaseError(f"step {step} has checksum {entry.checksum}, not {checksum}")

    def forget_step(self, step: int) -> None:
        """Bound memory during a long replay. A later lookup walks the chain again."""
        if step < self.target.step:
            self._entries.pop(step, None)

    def resolve_step(self, step: int, scope: FetchScope) -> HistoryEntry:
        """Return the entry of `step`, which is at most `saved_step`, by walking the chain back."""
        if (entry := self._entries.get(step)) is not None:
            return entry
        with self._walk_lock:
            entry = self._entries[min(known for known in list(self._entries) if known >= step)]
            while entry.step > step:
                count = min(MAX_MANIFEST_COUNT, entry.step - step)
                for manifest in self._fetcher.fetch_manifests(
                    entry.update_checksum, entry.step, scope, is_update=True, count=count
                )[:count]:
                    link = manifest.link
                    if link is None or link.step != entry.step:
                        raise MissingDataError(
                            f"object {manifest.checksum} is not the update of step {entry.step}"
                        )
                    entry = HistoryEntry(link.step - 1, link.base_checksum, link.previous_checksum)
                    self._entries[entry.step] = entry
            return entry
