"""The group's durable memory, in the data directory of rank 0."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from epochfence.errors import StorageError
from epochfence.group.record_digests import RecordDigests
from epochfence.protocol.records import HardState, ProgressRecord
from epochfence.storage import DiskStore
from epochfence.storage.origin import DirectoryOrigin
from epochfence.storage.record_file import RecordFile


class RecordFiles:
    def __init__(self, store: DiskStore, digests_path: Path | None = None) -> None:
        self._store = store
        self._origin = DirectoryOrigin(store.directory / "progress")
        # A repair rewrites them in this order. A disk that lacks either counts as empty.
        self._progress = store.open_record("progress", ProgressRecord, self._origin)
        self._membership = store.open_record("membership", HardState)
        self._has_progress = self._progress.load() is not None
        membership, progress = self.load_records()
        self._loaded_member_epoch = membership.member_epoch
        self._last_acknowledgement = progress.acknowledgement
        self._digests = RecordDigests(digests_path)
        self.is_current = self._digests.has_record(membership) and self._digests.has_record(
            progress
        )
        if not self.is_current:
            self._digests.clear_digests()
        if not self.is_copy:
            self._origin.mark_original()
        self._may_be_overwritten = False
        self._thread = ThreadPoolExecutor(1, "epochfence-memory")

    @property
    def is_copy(self) -> bool:
        """Whether the files were copied or restored since their last acknowledgement."""
        return self._origin.is_copy

    @property
    def has_copied_files(self) -> bool:
        """Whether `is_copy` rests on more than a change time."""
        return self._origin.has_copied_files

    def load_records(self) -> tuple[HardState, ProgressRecord]:
        membership, progress = self._membership.load(), self._progress.load()
        if membership is None:
            return HardState(), ProgressRecord()
        if progress is None:  # Its epochs are still history, but its acknowledgements are lost.
            membership = replace(membership, has_participated=False, first_epoch=0, member_epoch=0)
        return membership, progress or ProgressRecord()

    def _write_file(self, record: HardState | ProgressRecord) -> None:
        if self.is_current:
            self._digests.begin_write(record)
        if isinstance(record, HardState):
            self._store.write_with_repair(partial(self._membership.write, record))
        else:
            self._store.write_with_repair(partial(self._progress.write, record))
        if self.is_current:
            self._digests.complete_write(record)

    def _create_progress(self) -> None:
        """Write `progress` only once `membership` no longer claims a participation."""
        for record in self.load_records():
            self._write_file(record)
        self._has_progress = True

    def _is_membership_overwritten(self) -> bool:
        stored = RecordFile(self._store.directory / "membership", HardState, is_read_only=True)
        return stored.load() != self._membership.load()

    def _refresh_origin(self) -> None:
        """Record that the directory is no copy, after the write of a new acknowledgement."""
        if self.is_copy:
            self._origin.mark_original()
            return
        with suppress(OSError, StorageError):  # The next acknowledgement retries.
            if self._origin.has_changed_attributes() or (
                self._may_be_overwritten and self._is_membership_overwritten()
            ):
                # A restore in place changes the same attributes, and may still be running.
                self._may_be_overwritten = True
                self._membership.rewrite_file()
                self._progress.rewrite_file()  # Also writes the identity of `_origin`.

    def _write_record(self, memory: HardState | ProgressRecord) -> str | None:
        is_admitted = (
            isinstance(memory, HardState) and memory.member_epoch != self._loaded_member_epoch
        )
        try:
            if not self._has_progress and (is_admitted or isinstance(memory, ProgressRecord)):
                self._create_progress()
            self._write_file(memory)
            if is_admitted and not self.is_current:
                for record in self.load_records():
                    self._digests.complete_write(record)
                self.is_current = True
            acknowledgement = memory.acknowledgement if isinstance(memory, ProgressRecord) else None
            if acknowledgement not in (None, self._last_acknowledgement):
                self._last_acknowledgement = acknowledgement
                self._refresh_origin()
        except OSError as error:
            return str(error)
        return None

    def write_record(
        self, memory: HardState | ProgressRecord, on_done: Callable[[str | None], None]
    ) -> None:
        written = asyncio.wrap_future(self._thread.submit(self._write_record, memory))
        written.add_done_callback(lambda future: on_done(future.result()))

    def close(self) -> None:
        self._thread.shutdown()
        self._digests.close()
