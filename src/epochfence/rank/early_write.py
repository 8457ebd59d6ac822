"""Writes the chunks of an update while it is reduced, applied and sealed.

The seal then proves that they are still the received bytes. See journal/early-stripe-write.md.
"""

import threading
import time
import weakref
from collections.abc import Iterator, Sequence

from epochfence.protocol.records import Stripe
from epochfence.rank.threads import RankThreads
from epochfence.state.finished_chunks import FinishedChunks, FinishedSpans
from epochfence.state.manifest import UpdateLink
from epochfence.state.update import Update
from epochfence.storage import CheckpointStore
from epochfence.storage.interface import WrittenChunks

POLL_SECONDS = 0.01
MAX_BATCH_BYTES = 64 << 20
"""A cancelled write ends after its current batch."""


class EarlyWrite:
    def __init__(
        self,
        store: CheckpointStore,
        threads: RankThreads,
        update: Update,
        link: UpdateLink,
        stripe: Stripe,
        spans: FinishedSpans | None,
    ) -> None:
        """`spans` are those of a running all-reduce, or None if `update` is complete."""
        self._update, self._stripe, self._spans = weakref.ref(update), stripe, spans
        self.busy_seconds = 0.0
        self._store = store
        self._is_cancelled = False
        self._ended = threading.Event()
        """The all-reduce has finished, or the write is cancelled."""
        if spans is None:
            self._ended.set()
        self._future = threads.run_in_pool(lambda: self._write_chunks(update, link))

    def _iter_batches(self, update: Update) -> Iterator[Sequence[int]]:
        chunk_count, chunk_bytes = len(update.chunks), len(update.chunks[0])
        finished = FinishedChunks(self._spans or (), chunk_bytes)
        started: set[int] = set()
        while len(started) < chunk_count and not self._is_cancelled:
            indexes = range(chunk_count) if self._ended.is_set() else finished.list_indexes(update)
            batch = [i for i in indexes if i not in started][: MAX_BATCH_BYTES // chunk_bytes]
            if batch:
                started.update(batch)
                yield batch
            else:
                idle_at = time.monotonic()
                self._ended.wait(POLL_SECONDS)
                self.busy_seconds -= time.monotonic() - idle_at

    def _write_chunks(self, update: Update, link: UpdateLink) -> WrittenChunks | None:
        started_at = time.monotonic()
        written = self._store.write_chunks(update, link, self._stripe, self._iter_batches(update))
        self.busy_seconds += time.monotonic() - started_at
        return written

    def is_running(self) -> bool:
        return not self._future.done()

    def adopt_update(self, update: Update, stripe: Stripe | None, spans: object) -> bool:
        """Write the rest of the complete `update`, if it is the result of the same all-reduce."""
        if is_same := self._update() is update and self._spans is spans and self._stripe == stripe:
            self._ended.set()
        return is_same

    def wait_for_chunks(self) -> WrittenChunks | None:
        return self._future.result()

    def cancel_write(self) -> None:
        """This does not block. The file is reused once the write has ended."""
        self._is_cancelled = True
        self._ended.set()
        self._future.add_done_callback(self._release_file)

    def _release_file(self, _: object) -> None:
        future = self._future
        if not (future.cancelled() or future.exception()) and (written := future.result()):
            self._store.discard_chunks(written)
