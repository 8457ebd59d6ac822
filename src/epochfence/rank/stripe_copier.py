"""Keeps a rank's stripes of the retained checkpoints: verifies, copies and supersedes them."""

import logging
import threading
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass, field

from epochfence.healing.download import DownloadCancelledError, Transfer
from epochfence.healing.fetcher import Fetcher, FetchScope, MissingDataError
from epochfence.healing.messages import TransferTag
from epochfence.protocol.member_settings import MemberSettings
from epochfence.protocol.rank_messages import CopyStripe, EnterEpoch, KeepStripes, RankReply
from epochfence.protocol.records import STRIPE_COPY_COUNT, Snapshot, Stripe
from epochfence.protocol.service_messages import StripeCopied
from epochfence.state.manifest import ChunkSet, Manifest
from epochfence.state.memory import allocate_buffer
from epochfence.state.saved_copy import Pin, Staging
from epochfence.storage import CheckpointStore
from epochfence.storage.stripe_file import StripeFile
from epochfence.transport.credentials import Token

logger = logging.getLogger(__name__)
WINDOW_BYTES = 16 << 20
WINDOWS_PER_SHARD = 16
ATTEMPT_COUNT = 3
RETRY_SECONDS = 1.5
"""Exceeds the time for which a source withholds a chunk after a failed read."""
CLOSE_TIMEOUT_SECONDS = 2.0
_EMPTY = memoryview(b"")


def _has_same_chunks(left: Stripe, right: Stripe) -> bool:
    return left == right or max(left.count, right.count) <= STRIPE_COPY_COUNT


class _FetchedPin(Pin):
    """Holds one window of a stripe, and fetches the next once the writer has released it."""

    def __init__(
        self, manifest: Manifest, stripe: Stripe, fetch_chunks: Callable[[Staging], None]
    ) -> None:
        self._placeholders = dict.fromkeys(range(manifest.chunk_count), _EMPTY)
        super().__init__(ChunkSet(manifest, self._placeholders), stripe, 0)
        self._remaining, self._fetch_chunks = sorted(self.chunks), fetch_chunks
        window_bytes = min(WINDOW_BYTES, manifest.byte_count // WINDOWS_PER_SHARD)
        self._window_count = max(1, window_bytes // manifest.chunk_bytes)
        self._buffer = allocate_buffer(self._window_count * manifest.chunk_bytes).data
        self._fetch_window()

    def _fetch_window(self) -> None:
        manifest, count = self.manifest, self._window_count
        indexes, self._remaining = self._remaining[:count], self._remaining[count:]
        staging = Staging(manifest, [_EMPTY] * manifest.chunk_count)
        staging.chunks.update(self._placeholders)  # A download skips the chunks that are present.
        for position, index in enumerate(indexes):
            offset = position * manifest.chunk_bytes
            staging.targets[index] = self._buffer[offset : offset + manifest.get_chunk_bytes(index)]
            del staging.chunks[index]
        try:
            self._fetch_chunks(staging)
        finally:
            staging.revoke_writers()
        self.chunks = {index: staging.targets[index] for index in indexes}

    def release_chunk(self, index: int) -> None:
        super().release_chunk(index)
        if self._remaining and not self.chunks:
            self._fetch_window()


@dataclass
class _RunningCopy:
    command: CopyStripe
    """The newest request for this stripe."""
    fetcher: Fetcher
    cancelled: threading.Event = field(default_factory=threading.Event)


class StripeCopier:
    """Runs one copy at a time, on its own thread. No method but `close` blocks."""

    def __init__(
        self,
        settings: MemberSettings,
        store: CheckpointStore,
        token: Token,
        send_reply: Callable[[RankReply], None],
    ) -> None:
        self._rank, self._rate_limit = settings.rank, settings.heal_rate_limit
        self._store, self._token, self._send_reply = store, token, send_reply
        self._lock = threading.Lock()
        self._running: _RunningCopy | None = None
        self._thread: threading.Thread | None = None
        self._requested: tuple[Snapshot, Stripe] | None = None
        """The service may count on this stripe before it has published the new holders."""

    def start_copy(self, command: CopyStripe, epoch: EnterEpoch | None) -> None:
        """Continue the running copy if it is of the same stripe."""
        if epoch is None:
            self._send_reply(StripeCopied(command.request_id, f"rank {self._rank} has no epoch"))
            return
        if self._requested != (command.snapshot, command.stripe):
            self.cancel_copy()
        self._requested = (command.snapshot, command.stripe)
        with self._lock:
            if self._running is None:
                fetcher = Fetcher(self._token, [self._store], self._rate_limit, is_background=True)
                self._running = _RunningCopy(command, fetcher)
                arguments = (self._running, self._thread)
                self._thread = threading.Thread(
                    target=self._run_copy, args=arguments, name="epochfence-copy", daemon=True
                )
                self._thread.start()
            self._running.command = command
        self.enter_epoch(epoch)

    def enter_epoch(self, epoch: EnterEpoch) -> None:
        if copy := self._running:
            addresses = tuple({*epoch.peers.values(), *copy.command.sources.values()})
            copy.fetcher.transfer = Transfer(TransferTag(epoch.job_id, epoch.epoch, ""), addresses)

    def cancel_copy(self) -> None:
        with self._lock:
            copy, self._running = self._running, None
        if copy:
            copy.cancelled.set()

    def _find_files(self, snapshot: Snapshot, stripe: Stripe) -> list[StripeFile]:
        entries = self._store.find_stripe_files(snapshot.checksums[self._rank])
        return [
            e for e in entries if e.step == snapshot.step and _has_same_chunks(e.stripe, stripe)
        ]

    def supersede_stripes(self, command: KeepStripes) -> None:
        """Permit deleting the other checkpoint files of each step whose stripe is durable."""
        protected = self._find_files(*self._requested) if self._requested else []
        for snapshot, stripe in command.stripes:
            kept = self._find_files(snapshot, stripe)
            if any(entry.is_synced and not entry.is_superseded for entry in kept):
                for entry in set(self._store.list_stripe_files()).difference(kept, protected):
                    entry.is_superseded |= entry.step == snapshot.step and not entry.is_update

    def _run_copy(self, copy: _RunningCopy, previous: threading.Thread | None) -> None:
        if previous:
            previous.join()
        error, is_data_missing = "", False
        with closing(copy.fetcher):
            for attempt in range(ATTEMPT_COUNT):
                if copy.cancelled.wait(RETRY_SECONDS if attempt else 0):
                    return
                try:
                    self._copy_stripe(copy)
                    error, is_data_missing = "", False
                except DownloadCancelledError:
                    return
                except MissingDataError as missing:
                    error, is_data_missing = str(missing), True
                    continue
                except OSError as failure:
                    error, is_data_missing = str(failure), False
                break
        with self._lock:
            if self._running is copy:
                self._running, error = None, error and f"rank {self._rank}: {error}"
                self._send_reply(StripeCopied(copy.command.request_id, error, is_data_missing))

    def _copy_stripe(self, copy: _RunningCopy) -> None:
        snapshot, stripe, fetcher = copy.command.snapshot, copy.command.stripe, copy.fetcher

        def wait_for_disk() -> None:
            self._store.background_gate.wait_until_open()
            if copy.cancelled.is_set():
                raise DownloadCancelledError

        def fetch_chunks(staging: Staging) -> None:
            wait_for_disk()
            fetcher.fetch_state(staging, snapshot.step, scope)

        # A file that another thread still writes is neither complete nor corrupt.
        stored = [entry for entry in self._find_files(snapshot, stripe) if not entry.is_open]
        if any(not entry.is_superseded and entry.verify_file(wait_for_disk) for entry in stored):
            return
        scope = FetchScope(copy.cancelled, is_missing_fatal=True)
        checksum = snapshot.checksums[self._rank]
        (manifest,) = fetcher.fetch_manifests(checksum, snapshot.step, scope, is_update=False)
        self._store.copy_checkpoint(_FetchedPin(manifest, stripe, fetch_chunks), snapshot.step)
        self._store.delete_files(stored)
        logger.info("copied a stripe of the retained checkpoint of step %d", snapshot.step)

    def close(self) -> None:
        self.cancel_copy()
        if self._thread:
            self._thread.join(CLOSE_TIMEOUT_SECONDS)
