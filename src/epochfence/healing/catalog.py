"""Finds the chunks of an object in a member's memory and on its disk."""

import threading
from collections import deque
from typing import NamedTuple
from weakref import WeakValueDictionary

from epochfence.healing.provisional import FinishedSpans, ReductionOutput
from epochfence.protocol.records import Stripe
from epochfence.state.manifest import ChunkSet, Manifest
from epochfence.state.shard import Shard
from epochfence.state.update import Update
from epochfence.storage import StripeSource
from epochfence.storage.stripe_file import StripeFile

MAX_RECENT_UPDATE_COUNT = 64
MIN_RECENT_UPDATE_BYTES = 16 << 20
MIN_QUEUE_FILLING_BYTES = 1 << 20
MAX_CACHED_MANIFEST_COUNT, MAX_CACHED_MANIFEST_BYTES = 256, 1 << 20


class Copy(NamedTuple):
    """Some chunks of an object: memory by chunk index, or file offsets, also of parities."""

    holder: ChunkSet | StripeFile
    locations: dict[int, memoryview] | dict[int, int]


def select_copy(copies: list[Copy], index: int, copy_index: int) -> int:
    """Return the position in `copies` of the one that serves chunk `index`."""
    candidates = [number for number, copy in enumerate(copies) if index in copy.locations]
    return candidates[copy_index % len(candidates)]


class Catalog:
    def __init__(self, shard: Shard | None, store: StripeSource) -> None:
        self._shard = shard
        self._store = store
        self._budget_bytes = max(MIN_RECENT_UPDATE_BYTES, shard.byte_count // 16 if shard else 0)
        self._lock = threading.Lock()
        self._recent_updates: deque[Update] = deque(maxlen=MAX_RECENT_UPDATE_COUNT)
        self._published: WeakValueDictionary[str, ChunkSet] = WeakValueDictionary()
        self._manifests: dict[str, Manifest] = {}
        """The most recently found ones. Many learners ask for the same updates."""
        self._reduction: ReductionOutput | None = None
        self.is_scattering = False
        """An all-reduce has started early, and has no output yet."""

    def add_update(self, update: Update) -> None:
        """Keep `update`, and as many of its predecessors as fit in the budget."""
        with self._lock:
            if update not in self._recent_updates:
                self._recent_updates.append(update)
            self._evict_updates(min_count=1)

    def release_updates(self) -> None:
        """Make room for the next update. One that exceeds the budget is then served from disk."""
        with self._lock:
            self._evict_updates(min_count=0)

    def _evict_updates(self, min_count: int) -> None:
        updates = self._recent_updates
        byte_count = sum(update.byte_count for update in updates)
        while len(updates) > min_count and byte_count > self._budget_bytes:
            byte_count -= updates.popleft().byte_count

    def publish_chunks(self, chunk_set: ChunkSet) -> None:
        """Offer `chunk_set` for as long as its owner references it."""
        with self._lock:
            self._published[chunk_set.manifest.checksum] = chunk_set

    def publish_reduction(self, step: int, update: Update, finished_spans: FinishedSpans) -> None:
        """Offer the finished chunks of `update`, the output of a running all-reduce."""
        self._reduction = ReductionOutput(step, update, finished_spans)

    def is_reducing(self) -> bool:
        """Return whether an all-reduce is running that is large enough to fill a link's queue."""
        reduction = self._reduction
        return self.is_scattering or (
            reduction is not None
            and reduction.manifest.byte_count >= MIN_QUEUE_FILLING_BYTES
            and reduction.is_running()
        )

    def find_update(self, checksum: str) -> Update | None:
        with self._lock:
            updates = list(reversed(self._recent_updates))
        return next((each for each in updates if each.manifest.checksum == checksum), None)

    def _find_chunk_sets(self, checksum: str) -> list[ChunkSet]:
        if (update := self.find_update(checksum)) is not None:
            return [update.chunk_set]
        with self._lock:
            published = self._published.get(checksum)
        if published:
            return [published]
        return self._shard.find_chunk_sets(checksum) if self._shard else []

    def find_manifest(self, checksum: str) -> Manifest | None:
        if (cached := self._manifests.get(checksum)) is not None:
            return cached
        if (reduction := self._reduction) and reduction.manifest.checksum == checksum:
            return reduction.manifest
        chunk_sets = self._find_chunk_sets(checksum)
        manifest = chunk_sets[0].manifest if chunk_sets else self._store.read_manifest(checksum)
        if manifest is not None:
            self._cache_manifest(manifest)
        return manifest

    def _cache_manifest(self, manifest: Manifest) -> None:
        with self._lock:
            self._manifests[manifest.checksum] = manifest
            fitting_count = MAX_CACHED_MANIFEST_BYTES // len(manifest.encoding)
            while len(self._manifests) > max(1, min(MAX_CACHED_MANIFEST_COUNT, fitting_count)):
                del self._manifests[next(iter(self._manifests))]

    def find_stripe(self, checksum: str) -> Stripe | None:
        """Return the stripe of the object's newest file."""
        return next((entry.stripe for entry in self._store.find_stripe_files(checksum)), None)

    def find_copies(self, manifest: Manifest) -> list[Copy]:
        """Return memory before disk: a pin releases a chunk only after the file has it."""
        checksum = manifest.checksum
        copies = [Copy(each, each.chunks.copy()) for each in self._find_chunk_sets(checksum)]
        reduction = self._reduction
        if reduction and reduction.manifest.checksum == checksum:
            finished = reduction.find_finished_chunks()
            copies += [Copy(*finished)] if finished else []
        for entry in self._store.find_stripe_files(checksum):
            copies.append(Copy(entry, entry.get_symbol_offsets(manifest)))
        return copies

    def clear_updates(self) -> None:
        with self._lock:
            self._recent_updates.clear()
            self._published.clear()
