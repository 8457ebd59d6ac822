"""Writes a rank's stripes of updates and checkpoints, and reports failures to its leader."""

import logging
import math
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from functools import partial

from epochfence.protocol.rank_messages import RankPosition, RankReply
from epochfence.protocol.records import Snapshot, Stripe
from epochfence.protocol.service_messages import StorageFailed
from epochfence.rank.threads import RankThreads
from epochfence.state.manifest import Manifest, UpdateLink
from epochfence.state.saved_copy import CorruptPinError
from epochfence.state.shard import Shard
from epochfence.state.update import Update
from epochfence.storage import CheckpointStore
from epochfence.storage.interface import WrittenChunks
from epochfence.storage.space_reserve import FULL_DISK_ERRNOS, ReserveExhaustedError

logger = logging.getLogger(__name__)
DIRECTORY_CHECK_SECONDS = 1.0
MAX_PAUSE_SECONDS = 1.0
MAX_PAUSE_SHARE = 0.5
"""Of the step's computation, so that checkpoints have the disk for at least half of the time."""
MIN_EARLY_WRITE_BYTES = 64 << 20
MIN_EARLY_WRITE_SHARE = 0.4
"""Of the computation. After a longer write, the next one starts before the apply."""

EarlyWrite = Future[tuple[WrittenChunks | None, float]]
"""Its result has the seconds that it took."""


class StripeWriter:
    def __init__(
        self,
        rank: int,
        shard: Shard,
        store: CheckpointStore,
        threads: RankThreads,
        send_reply: Callable[[RankReply], None],
    ) -> None:
        self._rank, self._shard, self._store = rank, shard, store
        self._threads, self._send_reply = threads, send_reply
        self.job_id: str | None = None
        """The job to which the next write binds the disk."""
        self.update_bytes = 0
        """Of the last update, or 0 before the first."""
        self._pause_seconds = self._spare_seconds = 0.0
        self._compute_seconds = self._write_seconds = 0.0
        self._saved_at = -math.inf
        self._reported_loss_count = 0
        self._closed = threading.Event()
        self._monitor = threading.Thread(
            target=self._monitor_directory, name="epochfence-directory", daemon=True
        )
        self._monitor.start()

    def _monitor_directory(self) -> None:
        """Detect deletions that no write detects: of older files, or in a stalled job."""
        while not self._closed.wait(DIRECTORY_CHECK_SECONDS):
            try:
                self._store.repair_directory()
            except OSError as error:
                logger.warning("cannot check data directory %s: %s", self._store.directory, error)
            self._report_lost_stripes()

    def _report_lost_stripes(self) -> None:
        if (loss_count := self._store.loss_count) > self._reported_loss_count:
            self._reported_loss_count = loss_count
            reason = f"rank {self._rank}: stripes in {self._store.directory} were deleted"
            self._send_reply(StorageFailed(reason))

    def close(self) -> None:
        """Write the whole saved copy if no checkpoint has superseded the deleted stripes."""
        self._closed.set()
        self._monitor.join()
        step, checksum = self._shard.position
        try:
            self._store.repair_directory()
            if self._store.lost_step is not None:
                self.resume_background_writes()
                if pin := self._shard.pin_stripe(checksum, Stripe(0, 1)):
                    self._store.write_checkpoint(pin, step)
        except OSError as error:
            logger.error("%s may not hold step %d: %s", self._store.directory, step, error)

    def record_computation(self, seconds: float) -> None:
        self._compute_seconds = seconds
        self._spare_seconds = min(MAX_PAUSE_SECONDS, MAX_PAUSE_SHARE * seconds)
        self._pause_seconds = self._spare_seconds

    def save_step(self, manifest: Manifest, step: int) -> None:
        """A save overlaps the next computation, so it has time to wait for a new checkpoint."""
        self._saved_at = time.monotonic()
        self._shard.wait_for_pin_surplus(self._spare_seconds)
        self._shard.save_step(manifest, step)

    def pause_background_writes(self) -> None:
        """Reserve the disk for the syncs of a commit, at most once per computation.

        Each sync would wait behind checkpoints and deletions. See journal/kill-stall.md.
        """
        pause_seconds, self._pause_seconds = self._pause_seconds, 0.0
        self._store.background_gate.close_gate(pause_seconds)

    def resume_background_writes(self) -> None:
        self._store.background_gate.open_gate()

    def bind_job(self, job_id: str) -> None:
        """Mark a learner's disk, so that it never takes part in starting the job anew."""
        with suppress(OSError):  # The first stripe's write tries again and reports the error.
            self._store.bind_job(job_id)

    def _write_durably(self, write: Callable[[], None]) -> bool:
        try:
            if self.job_id is not None:
                self._store.bind_job(self.job_id)
            write()
        except OSError as error:
            logger.warning("cannot write a stripe: %s", error, extra={"cause": str(error)})
            if isinstance(error, CorruptPinError):
                # The group leaves its epoch, and the rollback then checks the live state too.
                self._shard.discard_saved_copy()
                self._send_reply(RankPosition(self._shard.position[0], checksum=""))
            failure = StorageFailed(
                f"rank {self._rank}: {error}",
                is_disk_full=error.errno in FULL_DISK_ERRNOS,
                is_reserve_exhausted=isinstance(error, ReserveExhaustedError),
            )
            self._send_reply(failure)
            return False
        return True

    @property
    def is_disk_slow(self) -> bool:
        return self._write_seconds > MIN_EARLY_WRITE_SHARE * self._compute_seconds

    def start_early_write(
        self, update: Update, link: UpdateLink, stripe: Stripe | None
    ) -> EarlyWrite | None:
        """Write a large update's chunks before its seal. See journal/early-stripe-write.md."""
        if not (stripe and update.byte_count >= MIN_EARLY_WRITE_BYTES):
            return None

        def write_chunks() -> tuple[WrittenChunks | None, float]:
            started_at = time.monotonic()
            return self._store.write_chunks(update, link, stripe), time.monotonic() - started_at

        return self._threads.run_in_pool(write_chunks)

    def discard_early_write(self, early: EarlyWrite | None) -> None:
        if early and (written := early.result()[0]):
            with suppress(OSError):  # The next process deletes it.
                written.path.unlink()

    def write_update(
        self, update: Update, stripe: Stripe | None, early: EarlyWrite | None = None
    ) -> float | None:
        """Return the seconds that the write took, or None if it failed."""
        written, early_seconds = early.result() if early else (None, 0.0)
        started_at, self.update_bytes = time.monotonic() - early_seconds, update.byte_count
        if stripe and not self._write_durably(
            partial(self._store.write_update, update, stripe, written)
        ):
            return None
        if stripe:
            manifest_bytes = len(update.manifest.encoding)
            self._store.reserve_space(
                self._shard.byte_count + manifest_bytes, update.byte_count + manifest_bytes
            )
        self._report_lost_stripes()
        self._write_seconds = time.monotonic() - started_at
        return self._write_seconds

    def start_checkpoint(
        self, snapshot: Snapshot, stripe: Stripe | None, on_written: Callable[[], None]
    ) -> None:
        """Write `stripe` of the saved copy in the background, then call `on_written`."""

        def write_pin(write: Callable[[], None]) -> None:
            if self._write_durably(write):
                on_written()

        def pin_stripe() -> None:
            if stripe is None:
                on_written()
            elif pin := self._shard.pin_stripe(snapshot.checksums[self._rank], stripe):
                # No step precedes the checkpoint of step 0.
                next_save_time = self._saved_at + self._compute_seconds
                pin.save_time = next_save_time if snapshot.step else math.inf
                write = partial(self._store.write_checkpoint, pin, snapshot.step)
                written = self._threads.run_in_pool(partial(write_pin, write))
                written.add_done_callback(lambda _: pin.release())
            else:
                reason = f"rank {self._rank} no longer holds step {snapshot.step}"
                self._send_reply(StorageFailed(reason))

        self._threads.read_state(pin_stripe)
