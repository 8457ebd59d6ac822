"""The host copy of the saved state, its copy-on-write pins and its use as a staging buffer."""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from weakref import WeakSet

from epochfence.protocol.records import Stripe
from epochfence.state.layout import Layout, copy_memory
from epochfence.state.manifest import ChunkSet, Manifest, get_stripe_chunks, split_chunks
from epochfence.state.memory import allocate_buffer, map_parallel

PIN_BUDGET_SLACK_BYTES = 64 << 20


class PinEvictedError(OSError):
    """A newer pin needed the memory of this one. The disk is too slow to hold stripes."""


class Pin(ChunkSet):
    """A stripe of a saved state. It shares the saved copy's memory until that is overwritten."""

    def __init__(self, content: ChunkSet, stripe: Stripe) -> None:
        indexes = get_stripe_chunks(content.manifest.chunk_count, stripe)
        super().__init__(content.manifest, {index: content.chunks[index] for index in indexes})
        self.stripe = stripe
        self.is_detached = False
        self._lock = threading.Lock()

    def replace_chunk(self, index: int, copy: memoryview) -> None:
        with self._lock:
            if index in self.chunks:
                self.chunks[index] = copy

    def release_chunk(self, index: int) -> None:
        with self._lock:
            self.chunks.pop(index, None)

    def release(self) -> None:
        with self._lock:
            self.chunks.clear()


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

    def revoke(self) -> None:
        """Return once no thread writes to `targets`, now or later."""
        with self._condition:
            self.is_revoked = True
            for interrupt in self._interrupts:
                interrupt()
            self._condition.wait_for(lambda: not self._interrupts)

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
    """One buffer of the shard's size. The caller serializes all methods but `find_chunk_sets`."""

    def __init__(self, layout: Layout) -> None:
        self._layout = layout
        self.data = allocate_buffer(layout.byte_count).data
        self.content: ChunkSet | None = None
        self._pins: WeakSet[Pin] = WeakSet()
        self._pins_lock = threading.Lock()

    def _get_pins(self) -> list[Pin]:
        with self._pins_lock:
            return [pin for pin in self._pins if pin.chunks]

    def find_chunk_sets(self, checksum: str) -> list[ChunkSet]:
        candidates = (*self._get_pins(), self.content)
        return [each for each in candidates if each and each.manifest.checksum == checksum]

    def create_pin(self, stripe: Stripe) -> Pin:
        assert self.content is not None
        pin = Pin(self.content, stripe)
        with self._pins_lock:
            self._pins.add(pin)
        return pin

    def _detach_pins(self) -> None:
        pins = self._get_pins()
        attached = [pin for pin in pins if not pin.is_detached]
        if not attached:
            return
        shared = {index: view for pin in attached for index, view in pin.chunks.copy().items()}
        needed_bytes = sum(map(len, shared.values()))
        budget_bytes = len(self.data) + PIN_BUDGET_SLACK_BYTES - needed_bytes
        for pin in sorted(set(pins).difference(attached), key=lambda pin: len(pin.chunks)):
            budget_bytes -= len(pin.chunks) * self._layout.chunk_bytes
            if budget_bytes < 0:
                pin.release()

        def detach_chunk(index: int) -> None:
            copy = allocate_buffer(len(shared[index])).data
            copy_memory(copy, shared[index])
            for pin in attached:
                pin.replace_chunk(index, copy)

        # The disk writer releases chunks in ascending order, so the last ones are copied first.
        map_parallel(detach_chunk, sorted(shared, reverse=True), needed_bytes)
        for pin in attached:
            pin.is_detached = True

    def invalidate(self) -> dict[int, memoryview]:
        """Make the buffer writable, and return the chunks that were valid."""
        content, self.content = self.content, None
        if content is None:
            return {}
        if isinstance(content, Staging):
            content.revoke()
        self._detach_pins()
        chunks = content.chunks.copy()
        content.chunks.clear()
        return chunks

    def store_state(self, manifest: Manifest) -> None:
        """Copy the live arrays, which `manifest` describes."""
        self.invalidate()
        self._layout.copy_bytes(self.data, to_flat=True)
        chunks = split_chunks(self.data, manifest.chunk_bytes)
        self.content = ChunkSet(manifest, dict(enumerate(chunks)))

    def find_reusable_chunks(self, manifest: Manifest) -> set[int]:
        """Return the chunks of `manifest` that the buffer already holds."""
        content = self.content
        if content is None:
            return set()
        get_digest = content.manifest.get_digest
        return {i for i in content.chunks.copy() if get_digest(i) == manifest.get_digest(i)}

    def begin_staging(self, manifest: Manifest) -> Staging:
        if isinstance(self.content, Staging):
            self.content.revoke()
        staging = Staging(manifest, split_chunks(self.data, manifest.chunk_bytes))
        staging.chunks.update({i: staging.targets[i] for i in self.find_reusable_chunks(manifest)})
        self.invalidate()
        self.content = staging
        return staging

    def close(self) -> None:
        for pin in self._get_pins():
            pin.release()
        self.invalidate()
        self.data = memoryview(b"")
