"""The interface through which a rank's event loop drives its heals."""

import threading
import weakref
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from contextlib import closing
from typing import Any

from epochfence.healing.download import DownloadCancelledError, Transfer
from epochfence.healing.fetcher import Fetcher, FetchScope
from epochfence.healing.messages import TransferTag
from epochfence.healing.server import LEARNER_UPLOAD_COUNT, MEMBER_UPLOAD_COUNT, ChunkServer
from epochfence.healing.session import HealSession, Learner
from epochfence.protocol.rank_messages import GrantReplay, Heal, RankReply, RestartReplay
from epochfence.protocol.records import NO_STEP, Address, HealProgress, StepValue
from epochfence.state.manifest import Manifest
from epochfence.state.saved_copy import Staging
from epochfence.state.shard import Shard
from epochfence.state.update import Update
from epochfence.storage import CheckpointStore
from epochfence.transport.credentials import Token

CLOSE_TIMEOUT_SECONDS = 2.0


class Healer:
    """No method but `fetch_update`, `fetch_manifest` and `close` blocks.

    `reply` and `fail` are called from any thread. When a heal starts, the live state must equal
    `shard.position`, or that position must be invalid.
    """

    def __init__(
        self,
        shard: Shard,
        store: CheckpointStore,
        server: ChunkServer,
        *,
        rank: int,
        token: Token,
        rate_limit: float | None,
        environment: dict[str, str],
        apply_update: Callable[[Update], object],
        run_on_trainer: Callable[[Callable[[], Any]], Future[Any]],
        reply: Callable[[RankReply], None],
        fail: Callable[[BaseException], None],
        get_final_step: Callable[[], int] = lambda: NO_STEP,
    ) -> None:
        self._server = server
        self._learner = Learner(
            shard,
            store,
            server.catalog,
            rank,
            token,
            rate_limit,
            environment,
            apply_update,
            run_on_trainer,
            reply,
            fail,
            get_final_step,
        )
        self._session: HealSession | None = None
        self._fetched: Callable[[], Staging | None] = lambda: None

    def start_heal(self, command: Heal) -> None:
        """Start a heal, or continue it with another transfer, snapshot or set of sources."""
        self._server.set_epoch(command.job_id, command.epoch)
        if self._session is None:
            self._server.limit_uploads(LEARNER_UPLOAD_COUNT)
            self._session = HealSession(self._learner, command)
        else:
            self._session.adopt_transfer(command)

    def follow_target(self, target: StepValue) -> None:
        if self._session is not None:
            self._session.follow_target(target)

    def spool_updates(self, saved: StepValue) -> None:
        """Fetch the updates up to `saved` before the sources delete them, but keep the target."""
        if self._session is not None:
            self._session.spool_updates(saved)

    def order_replay(self, command: GrantReplay | RestartReplay) -> None:
        if self._session is not None:
            self._session.order_replay(command)

    def abort_transfers(self, ids: Iterable[str]) -> None:
        """Stop fetching if `ids` has the current transfer. Verified data is kept."""
        for transfer_id in ids:
            if self._session is not None:
                self._session.abort_transfer(transfer_id)

    def stop_heal(self) -> None:
        """End the heal. A closure that is already running finishes and verifies its updates."""
        session, self._session = self._session, None
        if session is not None:
            session.stop_heal()
            self._server.limit_uploads(MEMBER_UPLOAD_COUNT)

    def wait_for_replay(self) -> None:
        """After `stop_heal`, block until a closure that was already running has finished."""
        with self._learner.state_lock:
            pass

    def get_progress(self) -> HealProgress | None:
        """Return the progress of the heal, or of the fetch of an adopted update."""
        if session := self._session:
            return session.get_progress()
        if staging := self._fetched():
            verified_bytes = sum(map(staging.manifest.get_chunk_bytes, list(staging.chunks)))
            return HealProgress(NO_STEP, staging.manifest.byte_count, verified_bytes)
        return None

    def fetch_update(
        self,
        checksum: str,
        job_id: str,
        epoch: int,
        sources: dict[int, Address],
        cancelled: threading.Event,
        reduced: Update | None,
    ) -> Update | None:
        """Block until the sealed update is obtained, or return None once `cancelled` is set.

        Only the chunks are downloaded that `reduced`, the last all-reduce's output, lacks.
        """
        held = self._server.catalog.find_update(checksum) or reduced

        def reuse_chunks(staging: Staging) -> None:
            if held is not None:
                staging.copy_matching_chunks(held.data)
            self._fetched = weakref.ref(staging)
            # Few members may hold the update, so the others relay its chunks.
            self._server.catalog.publish_chunks(staging)

        with self._open_fetcher(job_id, epoch, sources) as fetcher:
            try:
                update, _ = fetcher.fetch_update(
                    checksum, None, FetchScope(cancelled), reuse_chunks
                )
            except DownloadCancelledError:
                return None
        self._server.add_update(update)
        return update

    def fetch_manifest(
        self,
        checksum: str,
        job_id: str,
        epoch: int,
        sources: dict[int, Address],
        cancelled: threading.Event,
    ) -> Manifest | None:
        """Block until a source has sent the manifest, or return None once `cancelled` is set."""
        if layout := self._learner.gradient_layouts.get(checksum):
            return layout.manifest
        with self._open_fetcher(job_id, epoch, sources) as fetcher:
            try:
                return fetcher.fetch_manifests(checksum, 0, FetchScope(cancelled), is_update=True)[
                    0
                ]
            except DownloadCancelledError:
                return None

    def get_gradient_layout(self) -> Manifest | None:
        """Return the job's gradient layout, if a heal has fetched it."""
        layouts = list(self._learner.gradient_layouts.values())
        return layouts[-1].manifest if layouts else None

    def _open_fetcher(
        self, job_id: str, epoch: int, sources: dict[int, Address]
    ) -> closing[Fetcher]:
        fetcher = Fetcher(self._learner.token, [self._learner.store])
        fetcher.transfer = Transfer(TransferTag(job_id, epoch, ""), tuple(sources.values()))
        return closing(fetcher)

    def close(self) -> None:
        session = self._session
        self.stop_heal()
        if session is not None:
            session.join_thread(CLOSE_TIMEOUT_SECONDS)
