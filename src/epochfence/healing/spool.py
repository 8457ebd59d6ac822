"""Holds fetched updates until they are replayed: in memory, then in unlinked files."""

import os
import shutil
import tempfile
import threading
from contextlib import suppress
from pathlib import Path
from typing import IO, NamedTuple

from epochfence.state.manifest import ChunkSet, Manifest, compute_digests, decode_manifest
from epochfence.state.memory import BufferPool
from epochfence.state.update import Update
from epochfence.storage import files

MIN_MEMORY_BYTES = 32 << 20
MAX_PENDING_BYTES = 24 << 20
"""Fetches of this size fill the link. More only add threads and page faults."""
ENTRY_OVERHEAD_BYTES = 16 << 10
RESERVED_DISK_BYTES = 256 << 20
FILE_BYTES = 1 << 30
"""A file is freed once all its updates are replayed, while later ones are still being spooled."""


class _InMemory(NamedTuple):
    update: Update
    published: ChunkSet
    """The chunk server offers the update for as long as this reference exists."""


class _OnDisk(NamedTuple):
    checksum: str
    file: IO[bytes]
    offset: int
    manifest_bytes: int


def _get_cost(manifest: Manifest) -> int:
    return manifest.byte_count + 4 * len(manifest.encoding) + ENTRY_OVERHEAD_BYTES


class Spool:
    """Thread-safe. Updates are keyed by step."""

    def __init__(self, directory: Path, shard_bytes: int, buffers: BufferPool) -> None:
        self._directory = directory
        self._budget_bytes = max(MIN_MEMORY_BYTES, shard_bytes // 2)
        self._reserved_bytes = RESERVED_DISK_BYTES + shard_bytes
        self._buffers = buffers
        self._lock = threading.Lock()
        self._file_lock = threading.Lock()
        self._entries: dict[int, _InMemory | _OnDisk] = {}
        self._memory_bytes = self._entry_bytes = self._file_bytes = 0
        self._files: list[IO[bytes]] = []
        self.has_disk_space = True

    def has_step(self, step: int) -> bool:
        return step in self._entries

    def has_room(self, pending_count: int, *, may_spill: bool) -> bool:
        """Whether another update may be fetched while `pending_count` are being fetched."""
        if not self._entry_bytes or pending_count * self._entry_bytes > MAX_PENDING_BYTES:
            return not pending_count
        needed_bytes = (pending_count + 1) * self._entry_bytes
        if may_spill and self.has_disk_space:
            return not pending_count or needed_bytes <= self._budget_bytes // 2
        return self._memory_bytes + needed_bytes <= self._budget_bytes

    def count_bundle_updates(self) -> int:
        """Return how many updates leave room for a second bundle and for those being replayed."""
        byte_count = min(MAX_PENDING_BYTES // 2, self._budget_bytes // 4)
        return byte_count // self._entry_bytes if self._entry_bytes else 1

    def add_update(
        self, update: Update, published: ChunkSet, *, is_urgent: bool, may_spill: bool
    ) -> None:
        """Keep `update`. If memory and disk are full, drop it and clear `has_disk_space`."""
        step, cost = update.link.step, _get_cost(update.manifest)
        with self._lock:
            self._entry_bytes = cost
            # While spilling is possible, half of the budget is for the fetches in progress.
            can_spill = may_spill and self.has_disk_space
            budget_bytes = self._budget_bytes // 2 if can_spill else self._budget_bytes + cost
            if is_urgent or self._memory_bytes + cost <= budget_bytes:
                self._remove_entry(step)
                self._entries[step] = _InMemory(update, published)
                self._memory_bytes += cost
                return
        try:
            self._spill_update(update)
        except OSError:
            self.has_disk_space = False

    def _spill_update(self, update: Update) -> None:
        manifest = update.manifest
        with self._file_lock:
            if shutil.disk_usage(self._directory).free < self._reserved_bytes + update.byte_count:
                raise OSError(f"{self._directory} has no space for spooled updates")
            if not self._files or self._file_bytes >= FILE_BYTES:
                self._files.append(tempfile.TemporaryFile(dir=self._directory))  # noqa: SIM115
                self._file_bytes = 0
            file = self._files[-1]
            entry = _OnDisk(manifest.checksum, file, self._file_bytes, len(manifest.encoding))
            files.write_at(file.fileno(), entry.offset, [manifest.encoding, *update.chunks])
            self._file_bytes += entry.manifest_bytes + update.byte_count
            with self._lock:
                self._entries.setdefault(update.link.step, entry)

    def _remove_entry(self, step: int) -> _InMemory | _OnDisk | None:
        entry = self._entries.pop(step, None)
        if isinstance(entry, _InMemory):
            self._memory_bytes -= _get_cost(entry.update.manifest)
        return entry

    def take_update(self, step: int) -> Update | None:
        """Remove and return the update. None if it is absent or its disk copy is corrupt."""
        with self._lock:
            entry = self._remove_entry(step)
        if not isinstance(entry, _OnDisk):
            return entry.update if entry else None
        with self._file_lock, suppress(OSError):
            if entry.file.closed:
                return None
            descriptor = entry.file.fileno()
            encoding = os.pread(descriptor, entry.manifest_bytes, entry.offset)
            if (manifest := decode_manifest(encoding, entry.checksum)) is not None:
                update = Update.from_manifest(manifest, self._buffers)
                files.read_at(descriptor, entry.offset + entry.manifest_bytes, update.chunks)
                if compute_digests(update.chunks) == manifest.digests:
                    return update
        return None

    def discard_through(self, last_step: float) -> None:
        with self._file_lock:
            with self._lock:
                for step in [step for step in self._entries if step <= last_step]:
                    self._remove_entry(step)
                used = {each.file for each in self._entries.values() if isinstance(each, _OnDisk)}
            while self._files and self._files[0] not in used:
                self._files.pop(0).close()
