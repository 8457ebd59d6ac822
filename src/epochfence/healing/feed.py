"""Fetches the updates after a base step ahead of their replay."""

import math
import threading
import time
from collections.abc import Callable, Sized

from epochfence.healing.catalog import Catalog
from epochfence.healing.download import DownloadCancelledError
from epochfence.healing.fetcher import Fetcher, FetchScope
from epochfence.healing.history import History
from epochfence.healing.provisional import count_dense_bytes
from epochfence.healing.spool import Spool
from epochfence.protocol.erasure_code import MAX_CODED_HOLDER_COUNT
from epochfence.state.manifest import Manifest
from epochfence.state.saved_copy import Staging
from epochfence.state.update import Update

FETCH_THREAD_COUNT = 8
"""An update takes two round trips. The spool's budget allows fewer fetches of large ones."""
SLOW_FETCH_SECONDS, MAX_SLOW_FETCH_COUNT = 3.0, 2
"""More fetches on a slow link would delay the next replay until the transfer's lease expires."""
MAX_BUNDLE_UPDATE_COUNT, MAX_BUNDLE_SECONDS = 32, 5.0
UNBUNDLED_STEP_COUNT = 2
"""The newest updates are fetched alone, since the time of such a fetch determines a hold."""
MIN_PREFETCH_SECONDS, MIN_PREFETCH_BYTES = 0.1, 1 << 20
"""A faster or smaller update is fetched after its commit, which spares the sources the probes."""
COPY_PRIORITY_SECONDS = 1.0
"""Updates wait this long for the copy of the base. Spooled ones need new pages, whose faults slow
a fast copy, while those that are fetched during the replay reuse its buffers."""
MAX_UNFETCHED_STEPS = 64
"""During the replay, older updates are spooled to the disk, since sources keep only 256 or more."""
MAX_BACKLOG_GROWTH = 2
"""Bounds the disk use of a learner that replays more slowly than the job saves steps."""


class UpdateFeed:
    """Runs until `scope` is cancelled. `changed` is notified of each new target and update."""

    def __init__(
        self,
        base_step: int,
        history: History,
        fetcher: Fetcher,
        spool: Spool,
        catalog: Catalog,
        scope: FetchScope,
        changed: threading.Condition,
        on_error: Callable[[BaseException], None],
    ) -> None:
        self._history = history
        self._fetcher = fetcher
        self._spool = spool
        self._catalog = catalog
        self._scope = scope
        self._changed = changed
        self._on_error = on_error
        self._replay_step = self._fetch_step = base_step + 1
        self._pending: set[int] = set()
        self._initial_backlog: float | None = None
        """The updates that were left when the replay started, or math.inf while it is paused."""
        self._last_manifest: Manifest | None = None
        self._is_base_complete = self._has_prefetched = False
        self._prefetched_chunks: Sized = ()
        self.fetch_seconds = 0.0
        """The duration of the last fetch of a saved update, unless a later prefetch was faster."""
        self._threads = [
            threading.Thread(target=self._fetch_updates, name="epochfence-updates", daemon=True)
            for _ in range(FETCH_THREAD_COUNT)
        ]
        for thread in self._threads:
            thread.start()

    def _is_obtained(self, step: int) -> bool:
        return step in self._pending or self._spool.has_step(step)

    def _find_next_step(self) -> int | None:
        # The spool drops an update that does not fit, or whose disk copy is corrupt.
        if not self._is_obtained(self._replay_step):
            step = self._replay_step
        elif self.fetch_seconds > SLOW_FETCH_SECONDS and len(self._pending) >= MAX_SLOW_FETCH_COUNT:
            return None
        else:
            self._fetch_step = max(self._fetch_step, self._replay_step)
            while self._is_obtained(self._fetch_step):
                self._fetch_step += 1
            step = self._fetch_step
            if not self._spool.has_room(len(self._pending), may_spill=self._may_spill(step)):
                return None
        return step if step <= self._get_last_fetchable_step() else None

    def _find_next_steps(self) -> range:
        """Return the steps of the next fetch. In a large job, they wait for a bundle's room."""
        if (step := self._find_next_step()) is None:
            return range(0)
        count, transfer = 1, self._fetcher.transfer
        if transfer is not None and len(transfer.addresses) > MAX_CODED_HOLDER_COUNT:
            limit = min(
                MAX_BUNDLE_UPDATE_COUNT,
                self._spool.count_bundle_updates(),
                self._history.saved_step - UNBUNDLED_STEP_COUNT - step + 1,
            )
            while count < limit and (count + 1) * self.fetch_seconds <= MAX_BUNDLE_SECONDS:
                if self._is_obtained(step + count):
                    break
                count += 1
        pending_count = len(self._pending) + count - 1
        if count > 1 and not self._spool.has_room(pending_count, may_spill=self._may_spill(step)):
            count = int(step == self._replay_step)
        return range(step, step + count)

    def _may_spill(self, step: int) -> bool:
        return self._initial_backlog is None or (
            self._history.saved_step - step > MAX_UNFETCHED_STEPS
            and step - self._replay_step <= MAX_BACKLOG_GROWTH * self._initial_backlog
        )

    def mark_replay_started(self) -> None:
        if self._initial_backlog in (None, math.inf):
            self._initial_backlog = self._history.saved_step - self._replay_step

    def _is_prefetch_useful(self) -> bool:
        return (
            self._is_base_complete
            and self._last_manifest is not None
            and self.fetch_seconds >= MIN_PREFETCH_SECONDS
            and count_dense_bytes(self._last_manifest) >= MIN_PREFETCH_BYTES
        )

    def _get_last_fetchable_step(self) -> int:
        return self._history.saved_step + (not self._pending and self._is_prefetch_useful())

    def mark_base_complete(self) -> None:
        """Start fetching and permit prefetches, since the link would otherwise be idle."""
        with self._changed:
            self._is_base_complete = True
            self._changed.notify_all()

    def estimate_avoidable_hold(self, bytes_per_second: float) -> float:
        """Return the seconds that the first prefetch still needs. Only that one starts late."""
        manifest = self._last_manifest
        if manifest is None or self._has_prefetched or not self._is_prefetch_useful():
            return 0.0
        update_seconds = min(self.fetch_seconds, manifest.byte_count / max(1.0, bytes_per_second))
        return update_seconds * (1 - len(self._prefetched_chunks) / manifest.chunk_count)

    def _fetch_updates(self) -> None:
        try:
            with self._changed:
                self._changed.wait_for(
                    lambda: self._is_base_complete or self._scope.cancelled.is_set(),
                    COPY_PRIORITY_SECONDS,
                )
            while True:
                with self._changed:
                    while not self._scope.cancelled.is_set():
                        if steps := self._find_next_steps():
                            break
                        self._changed.wait()
                    else:
                        return
                    self._pending.update(steps)
                if len(steps) > 1:
                    self._fetch_bundle(steps)
                else:
                    self._fetch_update(steps[0])
                    self._finish_fetch(steps[0])
        except DownloadCancelledError:
            return
        except BaseException as error:
            self._on_error(error)

    def _finish_fetch(self, step: int) -> None:
        with self._changed:
            self._pending.remove(step)
            if not self._spool.has_step(step):
                self._fetch_step = min(self._fetch_step, step)
            self._changed.notify_all()

    def _fetch_bundle(self, steps: range) -> None:
        checksum = [self._history.resolve_step(s, self._scope) for s in steps][-1].update_checksum
        start_time, publish = time.monotonic(), self._catalog.publish_chunks
        for update, staging in self._fetcher.fetch_updates(checksum, steps, self._scope, publish):
            self._spool_update(update, staging)
            self._finish_fetch(update.link.step)
        self.fetch_seconds = (time.monotonic() - start_time) / len(steps)

    def _fetch_update(self, step: int) -> None:
        def find_checksum() -> str | None:
            if step > self._history.saved_step:
                return None
            return self._history.resolve_step(step, self._scope).update_checksum

        def publish_prefetched(staging: Staging) -> None:
            self._prefetched_chunks = staging.chunks
            publish(staging)

        publish = self._catalog.publish_chunks
        checksum, start_time = find_checksum(), time.monotonic()
        if checksum is None:
            assert self._last_manifest is not None
            update, staging = self._fetcher.prefetch_update(
                self._last_manifest, step, self._scope, publish_prefetched, find_checksum
            )
            self._has_prefetched, self._prefetched_chunks = True, ()
            self.fetch_seconds = min(self.fetch_seconds, time.monotonic() - start_time)
        else:
            update, staging = self._fetcher.fetch_update(checksum, step, self._scope, publish)
            self.fetch_seconds = time.monotonic() - start_time
        self._spool_update(update, staging)

    def _spool_update(self, update: Update, staging: Staging) -> None:
        self._last_manifest, step = update.manifest, update.link.step
        is_urgent, may_spill = step == self._replay_step, self._may_spill(step)
        self._spool.add_update(update, staging, is_urgent=is_urgent, may_spill=may_spill)

    def wait_for_update(self, timeout: float | None) -> bool:
        """Return whether the next update to replay is spooled."""

        def is_ready() -> bool:
            step = self._replay_step
            is_spooled = self._spool.has_step(step) and step not in self._pending
            return is_spooled and step <= self._history.target.step

        with self._changed:
            self._changed.wait_for(lambda: self._scope.cancelled.is_set() or is_ready(), timeout)
            return is_ready() and not self._scope.cancelled.is_set()

    def take_update(self) -> Update | None:
        """Return the update that `wait_for_update` announced, or None if it is fetched again."""
        step = self._replay_step
        with self._changed:
            self._pending.add(step)
        self._catalog.release_updates()  # The next fetch reuses the last replayed buffer.
        update = self._spool.take_update(step)
        with self._changed:
            self._pending.remove(step)
            self._replay_step += update is not None
            if self._replay_step > self._history.target.step and self._initial_backlog is not None:
                self._initial_backlog = math.inf  # A long warm-up may follow.
            if self._replay_step <= self._get_last_fetchable_step():
                self._changed.notify_all()
        return update

    def join_threads(self) -> None:
        for thread in self._threads:
            thread.join()
