"""Writes a pinned stripe to a new file, or over the chunks that differ in an obsolete one."""

import errno
import os
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import cache

from epochfence.state.manifest import Manifest, compute_digest, get_stripe_chunks
from epochfence.state.memory import allocate_buffer
from epochfence.state.saved_copy import CorruptPinError, Pin, PinEvictedError
from epochfence.storage import files
from epochfence.storage.stripe_file import StripeFile

CHECKPOINT_SYNC_BYTES = 1 << 20
"""Bounds the dirty checkpoint data that a concurrent sync of an update can wait for."""
MIN_UNCHANGED_FRACTION = 1 / 8
"""With fewer unchanged chunks, an obsolete file is not worth its disk space."""


def is_worth_reusing(obsolete: StripeFile, retained: StripeFile) -> bool:
    """Predict from the last checkpoint whether the next one has enough unchanged chunks."""
    with suppress(OSError):
        old, new = obsolete.read_manifest(), retained.read_manifest()
        if old and new:
            indexes = get_stripe_chunks(old.chunk_count, obsolete.stripe)
            unchanged_count = sum(old.get_digest(i) == new.get_digest(i) for i in indexes)
            return unchanged_count > MIN_UNCHANGED_FRACTION * len(indexes)
    return False


def read_chunk_digests(entry: StripeFile) -> dict[int, bytes]:
    """Return the digest that the file's header states for each chunk offset."""
    with suppress(OSError):
        if manifest := entry.read_manifest():
            offsets = entry.get_chunk_offsets(manifest)
            return {offset: manifest.get_digest(index) for index, offset in offsets.items()}
    return {}


@cache
def _compute_zero_digest(byte_count: int) -> bytes:
    return compute_digest([bytes(byte_count)])


class CheckpointWriter:
    """Advances `entry.end_offset`, and releases each chunk of `pin` once the file has it."""

    def __init__(
        self, descriptor: int, pin: Pin, entry: StripeFile, wait_for_disk: Callable[[], bool]
    ) -> None:
        """`wait_for_disk` precedes each paced chunk, and returns False to cancel the write."""
        self._descriptor, self._pin, self._entry = descriptor, pin, entry
        self._wait_for_disk = wait_for_disk
        self._indexes = get_stripe_chunks(pin.manifest.chunk_count, pin.stripe)

    def write_chunks(self, stored_digests: dict[int, bytes]) -> None:
        """Write and sync the chunks, but for those that verify at an offset of `stored_digests`.

        Chunks go directly to the disk while the next save is distant. Then the writes lead the
        paced syncs by the pin's remaining surplus. The page cache holds those chunks, and the save
        needs no second copy of them.
        """
        entry, manifest = self._entry, self._pin.manifest
        range_start, range_bytes = entry.end_offset, 0
        ranges: deque[tuple[int, int]] = deque()
        buffer = allocate_buffer(manifest.chunk_bytes if stored_digests else 0).data
        old_size = os.fstat(self._descriptor).st_size
        for index in self._indexes:
            if is_paced := self._pin.can_wait_for_disk():
                self._wait_until_writable()
            byte_count, digest = manifest.get_chunk_bytes(index), manifest.get_digest(index)
            is_large = byte_count >= files.MIN_DIRECT_WRITE_BYTES
            if (
                is_large
                and entry.end_offset >= old_size
                and digest == _compute_zero_digest(byte_count)
            ):
                # Two thirds of Adam's initial state are zeros, which a hole represents.
                os.ftruncate(self._descriptor, entry.end_offset + byte_count)
            elif not (
                stored_digests.get(entry.end_offset) == digest
                and self._verify_stored_chunk(manifest, index, buffer[:byte_count])
            ):
                self._write_chunk(index, is_direct=is_large and is_paced and not ranges)
                range_bytes += byte_count
            entry.end_offset += byte_count
            # A pin with a chunk serves the manifest, which a reused file does not have yet.
            if index != self._indexes[-1]:
                self._pin.release_chunk(index)
            if range_bytes >= CHECKPOINT_SYNC_BYTES:
                ranges.append((range_start, entry.end_offset))
                range_start, range_bytes = entry.end_offset, 0
            if ranges and is_paced:
                self._sync_range(*ranges.popleft())
        while ranges:
            self._wait_until_writable()
            self._sync_range(*ranges.popleft())
        files.sync_data(self._descriptor)

    def _wait_until_writable(self) -> None:
        if not self._wait_for_disk():
            raise self._create_eviction_error()

    def _sync_range(self, start: int, stop: int) -> None:
        os.utime(self._descriptor)  # A draining launcher sees progress after the last write too.
        if stop == self._entry.end_offset:
            files.sync_data(self._descriptor)
        else:
            files.sync_range(self._descriptor, start, stop)

    def overwrite_file(self, header: bytes, stored_digests: dict[int, bytes]) -> None:
        """A crash leaves the old file, one without a valid header, or the complete new one."""
        files.write_at(self._descriptor, 0, [bytes(files.BLOCK_BYTES)])
        files.sync_data(self._descriptor)
        # A chunk that is never rewritten must be verified on the disk, not in the page cache.
        os.posix_fadvise(self._descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        self.write_chunks(stored_digests)
        os.ftruncate(self._descriptor, self._entry.end_offset)
        files.write_at(self._descriptor, 0, [header])
        files.sync_data(self._descriptor)

    def _verify_stored_chunk(self, manifest: Manifest, index: int, buffer: memoryview) -> bool:
        try:
            files.read_at(self._descriptor, self._entry.end_offset, [buffer])
        except OSError:
            return False
        return manifest.verify_chunk(index, buffer)

    def _create_eviction_error(self) -> PinEvictedError:
        step = self._entry.step
        return PinEvictedError(errno.ECANCELED, f"the checkpoint of step {step} was superseded")

    def _write_chunk(self, index: int, *, is_direct: bool) -> None:
        pin, entry = self._pin, self._entry
        chunk, is_valid = None, False
        # A save that detaches the pin during the write replaces the entry; write it again.
        while (current := pin.chunks.get(index)) is not chunk and current is not None:
            chunk = current
            if is_direct:
                files.write_directly(self._descriptor, entry.end_offset, chunk)
            else:
                files.write_at(self._descriptor, entry.end_offset, [chunk])
            is_valid = pin.manifest.verify_chunk(index, chunk)
        if current is None:
            raise self._create_eviction_error()
        if not is_valid:
            raise CorruptPinError(
                errno.EBADMSG, f"chunk {index} of the saved copy of step {entry.step} is corrupt"
            )
