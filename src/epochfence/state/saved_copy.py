"""The host copy of the saved state, its copy-on-write pins and its use as a staging buffer."""

import math
import struct
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple
from weakref import WeakSet

from epochfence.protocol.records import STRIPE_COPY_COUNT, Stripe
from epochfence.state.layout import Layout, copy_memory
from epochfence.state.manifest import (
    ChunkSet,
    Manifest,
    compute_digests,
    get_stripe_chunks,
    split_chunks,
)
from epochfence.state.memory import Array, BufferPool, map_parallel
from epochfence.state.shared_memory import open_saved_buffer

PIN_BUDGET_SLACK_BYTES = 64 << 20
REFRESH_PERIOD_SAVES = 16
"""An unchanged chunk is copied this often, so that flipped bits do not accumulate."""
ROW_REFRESH_PERIOD_SAVES = 8 * REFRESH_PERIOD_SAVES
"""The same for a chunk of which saves copy single rows. Such steps are little more than a hash."""
MAX_RESERVED_FRACTION = 9 / 16
"""Of the shard, for the pin reserve, the retained gradient and the update together."""
MIN_RESERVE_LIMIT_BYTES = 8 << 20
PAGE_CACHE_BYTES_PER_SECOND = 1e9
"""About half of what one thread writes and verifies, since it shares the cores."""
_TRAILER = struct.Struct("<q16s")
"""Follows the data: the step and the checksum of the last complete save."""


class InheritedBase(NamedTuple):
    """A complete state that an earlier process left. It may not be in this job's history."""

    step: int
    manifest: Manifest


class RowChanges(NamedTuple):
    """Between two states, each tensor that `rows` names differs in those rows only."""

    base_checksum: str
    checksum: str
    rows: Mapping[str, Array]


class PinEvictedError(OSError):
    """A newer pin needed the memory of this one. The disk is too slow to hold stripes."""


class CorruptPinError(OSError):
    """A pinned chunk differs from its digest."""


class Pin(ChunkSet):
    """A stripe of a saved state. It shares each chunk's memory until that is overwritten."""

    def __init__(self, content: ChunkSet, stripe: Stripe, reserve_limit_bytes: int) -> None:
        indexes = get_stripe_chunks(content.manifest.chunk_count, stripe)
        super().__init__(content.manifest, {index: content.chunks[index] for index in indexes})
        self.stripe = stripe
        self.surplus_bytes = max(0, sum(map(len, self.chunks.values())) - reserve_limit_bytes)
        """The writer releases this much before the next save, or that save allocates it."""
        self.save_time = -math.inf
        """When the next save is expected, on the monotonic clock."""
        self.surplus_released = threading.Event()
        self._released_bytes = 0
        self.detached_indexes: set[int] = set()
        self._lock = threading.Lock()

    def detach_chunk(self, index: int, copy: memoryview) -> None:
        """Replace chunk `index` with `copy` if it still shares the saved copy's memory."""
        with self._lock:
            if index in self.chunks and index not in self.detached_indexes:
                self.detached_indexes.add(index)
                self.chunks[index] = copy

    def can_wait_for_disk(self) -> bool:
        """Return False while the writer must hand the surplus to the page cache."""
        byte_count = self.surplus_bytes - self._released_bytes
        seconds = byte_count / PAGE_CACHE_BYTES_PER_SECOND
        return byte_count <= 0 or time.monotonic() + seconds < self.save_time

    def release_chunk(self, index: int) -> None:
        with self._lock:
            self._released_bytes += len(self.chunks.pop(index, b""))
        if self._released_bytes >= self.surplus_bytes:
            self.surplus_released.set()

    def release(self) -> None:
        with self._lock:
            self.chunks.clear()
        self.surplus_released.set()


class Staging(ChunkSet):
    """An object that is being received. `chunks` holds the verified entries of `targets`."""

    def __init__(self, manifest: Manifest, targets: list[memoryview]) -> None:
        super().__init__(manifest, {})
        self.targets = targets
        self.is_revoked = False
        self._condition = threading.Condition()
        self._interrupts: list[Callable[[], None]] = []

    @property
    def is_complete(self) -> bool:
        return len(self.chunks) == len(self.targets)

    @contextmanager
    def register_writer(self, interrupt: Callable[[], None]) -> Iterator[None]:
        """Permit writes to `targets` and `chunks`. `interrupt` must end the block promptly."""
        with self._condition:
            if self.is_revoked:
                raise InterruptedError("the staging buffer was revoked")
            self._interrupts.append(interrupt)
        try:
            yield
        finally:
            with self._condition:
                self._interrupts.remove(interrupt)
                self._condition.notify_all()

    def revoke_writers(self) -> None:
        """Return once no thread writes to `targets`, now or later."""
        with self._condition:
            self.is_revoked = True
            for interrupt in self._interrupts:
                interrupt()
            self._condition.wait_for(lambda: not self._interrupts)

    def copy_matching_chunks(self, data: memoryview) -> None:
        """Take the chunks that match the manifest from `data`, the bytes of a similar object."""
        candidates = split_chunks(data[: self.manifest.byte_count], self.manifest.chunk_bytes)

        def copy_chunk(index: int) -> None:
            if len(target := self.targets[index]) == len(candidates[index]):
                copy_memory(target, candidates[index])
                if self.manifest.verify_chunk(index, target):
                    self.chunks[index] = target

        map_parallel(copy_chunk, range(len(candidates)), len(data))

    def discard_corrupt_chunks(self) -> int:
        """Verify `chunks` again, and return how many were discarded."""
        entries = list(self.chunks.items())
        results = map_parallel(
            lambda entry: self.manifest.verify_chunk(*entry), entries, self.manifest.byte_count
        )
        for (index, _), is_valid in zip(entries, results, strict=True):
            if not is_valid:
                self.chunks.pop(index, None)
        return results.count(False)


class SavedCopy:
    """One buffer of the shard's size.

    The caller serializes the methods that change the buffer or create pins.
    """

    def __init__(self, layout: Layout, memory_path: Path | None) -> None:
        """With `memory_path`, a launcher's memory file, the buffer outlives the process."""
        self._layout = layout
        array, is_inherited = open_saved_buffer(memory_path, layout.byte_count + _TRAILER.size)
        self.data, self._trailer = array.data[: layout.byte_count], array.data[layout.byte_count :]
        self.content: ChunkSet | None = None
        self._pins: WeakSet[Pin] = WeakSet()
        self._pins_lock = threading.Lock()
        self._pin_buffers = BufferPool(max_free_count=0)
        self._reserve_limit_bytes = MIN_RESERVE_LIMIT_BYTES
        self._refresh_index = 0
        self._inherited_base = self._inherit_content() if is_inherited else None

    def _inherit_content(self) -> InheritedBase | None:
        """Make the buffer's chunks reusable. Returns None if it is torn or corrupt."""
        layout = self._layout
        chunks = split_chunks(self.data, layout.chunk_bytes)
        digests = compute_digests(chunks)
        manifest = Manifest(layout.specs, layout.byte_count, layout.chunk_bytes, digests)
        self.content = ChunkSet(manifest, dict(enumerate(chunks)))
        step, checksum = _TRAILER.unpack(self._trailer)
        return InheritedBase(step, manifest) if checksum.hex() == manifest.checksum else None

    def get_inherited_base(self) -> InheritedBase | None:
        """Returns None once the buffer holds anything else."""
        base = self._inherited_base
        if base and len(self.find_reusable_chunks(base.manifest)) == base.manifest.chunk_count:
            return base
        return None

    def record_position(self, step: int, checksum: str) -> None:
        """Tell the next process which saved step the buffer holds."""
        _TRAILER.pack_into(self._trailer, 0, step, bytes.fromhex(checksum))

    def reserve_pin_memory(self, group_count: int, update_bytes: int = 0) -> None:
        """Keep memory resident for the checkpoint that follows the loss of one of `group_count`.

        The next step waits for a pin to be detached, and page faults can take 20 times as long as
        the copy. A `group_count` of 0 frees the memory.
        """
        shard_bytes, chunk_bytes = len(self.data), self._layout.chunk_bytes
        spare_bytes = int(MAX_RESERVED_FRACTION * shard_bytes) - 2 * update_bytes
        self._reserve_limit_bytes = max(MIN_RESERVE_LIMIT_BYTES, spare_bytes if group_count else 0)
        stripe_bytes = shard_bytes * min(1, STRIPE_COPY_COUNT / max(1, group_count - 1))
        byte_count = min(stripe_bytes, self._reserve_limit_bytes) if group_count else 0
        self._pin_buffers.reserve_buffers(math.ceil(byte_count / chunk_bytes), chunk_bytes)

    def _get_pins(self) -> list[Pin]:
        with self._pins_lock:
            return [pin for pin in self._pins if pin.chunks]

    def wait_for_pin_surplus(self, timeout: float) -> None:
        deadline = time.monotonic() + timeout
        for pin in self._get_pins():
            if pin.surplus_bytes and not pin.detached_indexes:
                pin.surplus_released.wait(max(0.0, deadline - time.monotonic()))

    def find_chunk_sets(self, checksum: str) -> list[ChunkSet]:
        candidates = (*self._get_pins(), self.content)
        return [each for each in candidates if each and each.manifest.checksum == checksum]

    def create_pin(self, stripe: Stripe) -> Pin:
        assert self.content is not None
        pin = Pin(self.content, stripe, self._reserve_limit_bytes)
        with self._pins_lock:
            self._pins.add(pin)
        return pin

    def _evict_pins(self, overwritten: set[int]) -> None:
        """Release the pins that exceed the budget once `overwritten` are detached, oldest first."""
        kept: dict[tuple[int, int], int] = {}
        for pin in sorted(self._get_pins(), key=lambda pin: len(pin.detached_indexes)):
            sizes = kept | {
                (index, id(view) if index in pin.detached_indexes else 0): len(view)
                for index, view in pin.chunks.copy().items()
                if index in overwritten or index in pin.detached_indexes
            }
            if sum(sizes.values()) > len(self.data) + PIN_BUDGET_SLACK_BYTES:
                pin.release()
            else:
                kept = sizes

    def _detach_pins(self, overwritten: set[int]) -> None:
        self._evict_pins(overwritten)
        pins = self._get_pins()
        shared = {
            index: view
            for pin in pins
            for index, view in pin.chunks.copy().items()
            if index in overwritten and index not in pin.detached_indexes
        }

        def detach_chunk(index: int) -> None:
            buffer = self._pin_buffers.acquire_buffer(self._layout.chunk_bytes)
            copy = buffer.data[: len(shared[index])]
            copy_memory(copy, shared[index])
            for pin in pins:
                pin.detach_chunk(index, copy)

        # The disk writer releases chunks in ascending order, so the last ones are copied first.
        map_parallel(detach_chunk, sorted(shared, reverse=True), sum(map(len, shared.values())))

    def _invalidate_content(self, overwritten: set[int]) -> None:
        """Withdraw `content`, and make the chunks `overwritten` writable."""
        content, self.content = self.content, None
        self._detach_pins(overwritten)
        if content is not None:
            content.chunks.clear()

    def discard_content(self) -> None:
        self._invalidate_content(set())

    def _revoke_staging(self) -> None:
        if isinstance(self.content, Staging):
            self.content.revoke_writers()

    def store_state(self, manifest: Manifest, changes: RowChanges | None = None) -> None:
        """Copy the chunks of the live arrays, which `manifest` describes, that have changed."""
        self._revoke_staging()
        chunks = split_chunks(self.data, manifest.chunk_bytes)
        reusable = self.find_reusable_chunks(manifest)
        self._refresh_index = (self._refresh_index + 1) % ROW_REFRESH_PERIOD_SAVES

        def find_refreshed(period: int) -> range:
            return range(self._refresh_index % period, len(chunks), period)

        overwritten = (
            set(range(len(chunks))).difference(reusable).union(find_refreshed(REFRESH_PERIOD_SAVES))
        )
        base = self.content
        rows: Mapping[str, Array] = {}
        if changes and base and changes[:2] == (base.manifest.checksum, manifest.checksum):
            rows = changes.rows if len(base.chunks) == len(chunks) else {}
        self._invalidate_content(overwritten)
        patched = self._layout.store_rows(self.data, rows)
        patched.difference_update(find_refreshed(ROW_REFRESH_PERIOD_SAVES))
        self._layout.store_chunks(self.data, overwritten - patched)
        self.content = ChunkSet(manifest, dict(enumerate(chunks)))

    def find_reusable_chunks(self, manifest: Manifest) -> set[int]:
        """Return the chunks of `manifest` that the buffer already holds."""
        content = self.content
        if content is None:
            return set()
        get_digest = content.manifest.get_digest
        return {i for i in content.chunks.copy() if get_digest(i) == manifest.get_digest(i)}

    def begin_staging(self, manifest: Manifest) -> Staging:
        self._revoke_staging()
        staging = Staging(manifest, split_chunks(self.data, manifest.chunk_bytes))
        staging.chunks.update({i: staging.targets[i] for i in self.find_reusable_chunks(manifest)})
        self._invalidate_content(set(range(manifest.chunk_count)))
        self.content = staging
        return staging

    def close(self) -> None:
        for pin in self._get_pins():
            pin.release()
        self._revoke_staging()
        self.discard_content()
        self.data = self._trailer = memoryview(b"")
        self.reserve_pin_memory(0)
