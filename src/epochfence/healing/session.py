"""One heal of one rank, across all its transfers: plan, copy, install and replay."""

import logging
import math
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any, TypeVar

from epochfence.errors import ReplayMismatchError
from epochfence.healing.catalog import Catalog
from epochfence.healing.download import DownloadCancelledError, Transfer
from epochfence.healing.environment import describe_differences
from epochfence.healing.feed import UpdateFeed
from epochfence.healing.fetcher import Fetcher, FetchScope, MissingDataError
from epochfence.healing.history import ForeignBaseError, History, HistoryEntry
from epochfence.healing.messages import TransferTag
from epochfence.healing.planner import HealPlan, StateVersion, choose_plan, plan_snapshot
from epochfence.healing.replay import ChecksumMismatchError, replay_batch, verify_replay
from epochfence.healing.replay_gate import ReplayGate
from epochfence.healing.spool import Spool
from epochfence.objectstore.chunks import UploadedShard
from epochfence.objectstore.client import StoreError
from epochfence.protocol.rank_messages import (
    GrantReplay,
    Heal,
    RankPosition,
    RankReply,
    RestartReplay,
)
from epochfence.protocol.records import NO_STEP, Address, HealProgress, Snapshot, StepValue
from epochfence.protocol.service_messages import TransferFailed
from epochfence.state.manifest import ChunkSet, Manifest
from epochfence.state.saved_copy import Staging
from epochfence.state.shard import Shard
from epochfence.state.update import Update
from epochfence.storage import CheckpointStore
from epochfence.transport.credentials import Token

logger = logging.getLogger(__name__)
MAX_MISMATCH_COUNT = 3
"""Per snapshot. A running job offers a second one, which may follow the step that fails."""
MISSING_TIMEOUT_SECONDS = 5.0
MONITOR_SECONDS = 0.1
ResultT = TypeVar("ResultT")


@dataclass(frozen=True)
class Learner:
    """What all heals of a rank share. `reply` and `fail` are called from any thread."""

    shard: Shard
    store: CheckpointStore
    catalog: Catalog
    rank: int
    token: Token
    rate_limit: float | None
    environment: dict[str, str]
    apply_update: Callable[[Update], object]
    run_on_trainer: Callable[[Callable[[], Any]], Future[Any]]
    reply: Callable[[RankReply], None]
    fail: Callable[[BaseException], None]
    get_final_step: Callable[[], int]
    state_lock: threading.Lock = field(default_factory=threading.Lock)
    """Held while a closure changes the live state, also one of a heal that was stopped."""
    gradient_layouts: dict[str, ChunkSet] = field(default_factory=dict)
    """Those that heals have fetched, by checksum."""


class HealSession:
    """An *attempt* pursues one plan. Another snapshot or a failure of the plan ends it."""

    def __init__(self, learner: Learner, command: Heal) -> None:
        self._learner = learner
        self._shard = learner.shard
        self._fetcher = Fetcher(learner.token, [learner.store], learner.rate_limit)
        self._spool = Spool(learner.store.directory, self._shard.byte_count, self._fetcher.buffers)
        self._changed = threading.Condition()
        self._stopped = threading.Event()
        self._cancelled = threading.Event()
        self._gate = ReplayGate(self._changed, self._stopped, learner.run_on_trainer, learner.reply)
        self._gate.begin_round(command.replay_round_id)
        self._command = command
        self._sources: dict[int, Address] = {}
        self._history = History(self._fetcher, learner.rank, command.target)
        self._adopt_equal_target()
        self._feed_error: BaseException | None = None
        self._unusable: set[StateVersion] = set()
        self._mismatch_count = 0
        self._staging: Staging | None = None
        self._feed: UpdateFeed | None = None
        self._total_bytes = self._verified_bytes = 0
        self._verified_step = NO_STEP
        self._replay_seconds = 0.0
        self._start_time = self._target_time = time.monotonic()
        self._adopt_command(command)
        self._thread = threading.Thread(
            target=self._run_attempts, name="epochfence-heal", daemon=True
        )
        self._thread.start()
        threading.Thread(target=self._monitor_missing, name="epochfence-heal", daemon=True).start()
        threading.Thread(target=self._prefetch_layout, name="epochfence-heal", daemon=True).start()

    def _adopt_equal_target(self) -> bool:
        """The target's checksum may admit the rank at any time, so that state must not change."""
        target = self._history.target
        if is_equal := self._shard.position[1] == target.checksum and not self._gate.needs_snapshot:
            self._shard.position = target[:2]
        return is_equal

    def _prefetch_layout(self) -> None:
        """Otherwise the first all-reduce after the admission waits for the gradient layout."""
        learner, checksum = self._learner, self._command.gradient_layout
        if not checksum or learner.catalog.find_manifest(checksum):
            return
        scope = FetchScope(self._stopped, is_missing_fatal=True)
        with suppress(DownloadCancelledError, MissingDataError):
            (manifest,) = self._fetcher.fetch_manifests(checksum, 0, scope, is_update=True)
            layout = learner.gradient_layouts[checksum] = ChunkSet(manifest, {})
            learner.catalog.publish_chunks(layout)

    def _adopt_command(self, command: Heal) -> None:
        if command.snapshot != self._command.snapshot:
            self._sources.clear()
        self._command = command
        tag = TransferTag(command.job_id, command.epoch, command.transfer_id)
        # The service lists only the groups that are connected to it. The others may still serve.
        self._sources |= command.sources
        self._fetcher.transfer = Transfer(tag, tuple(dict.fromkeys(self._sources.values())))

    def _must_retry_upload(self, command: Heal) -> bool:
        """An attempt tries its upload once, and then waits for the sources."""
        is_retry = command.transfer_id != self._command.transfer_id and self._fetcher.upload_error
        return bool(command.upload and (is_retry or command.upload != self._command.upload))

    def _open_upload(self, command: Heal) -> None:
        fetcher, rank = self._fetcher, self._learner.rank
        fetcher.upload, fetcher.upload_error = None, ""
        try:
            if command.upload:
                fetcher.upload = UploadedShard(
                    command.upload, rank, command.snapshot.checksums[rank]
                )
        except StoreError as error:
            fetcher.upload_error = str(error)

    def adopt_transfer(self, command: Heal) -> None:
        with self._changed:
            if not self._history.is_continued_by(command.target):
                self._history = History(self._fetcher, self._learner.rank, command.target)
                self._cancel_attempt()
            elif command.snapshot != self._command.snapshot or self._must_retry_upload(command):
                self._cancel_attempt()
            self._adopt_command(command)
            self._gate.begin_round(command.replay_round_id)
            self.follow_target(command.target)
            if self._shard.position == self._history.target[:2] and not self._gate.needs_snapshot:
                self._report_position(self._shard.position)

    def order_replay(self, command: GrantReplay | RestartReplay) -> None:
        if isinstance(command, GrantReplay):
            self._gate.grant_request()
            return
        logger.info("the ranks of the group hold different steps; restarting from the snapshot")
        with self._changed:
            self._gate.needs_snapshot = True
            self._cancel_attempt()
            self._gate.begin_round(command.round_id)

    def follow_target(self, target: StepValue) -> None:
        with self._changed:
            if self._verified_step >= self._history.target.step:
                self._target_time = time.monotonic()
            self._history.advance_target(target)
            self._changed.notify_all()

    def spool_updates(self, saved: StepValue) -> None:
        with self._changed:
            self._history.add_saved_step(saved)
            self._changed.notify_all()

    def abort_transfer(self, transfer_id: str) -> None:
        if transfer_id == self._command.transfer_id:
            self._fetcher.transfer = None

    def stop_heal(self) -> None:
        with self._changed:
            self._stopped.set()
            self._cancel_attempt()
        logger.info(
            "heal ended at step %d after %.3f s: received %d state bytes and %d update bytes",
            self._verified_step,
            time.monotonic() - self._start_time,
            self._fetcher.state_bytes,
            self._fetcher.update_bytes,
        )

    def join_thread(self, timeout: float) -> None:
        self._thread.join(timeout)

    def get_progress(self) -> HealProgress:
        fetcher, staging, feed = self._fetcher, self._staging, self._feed
        elapsed_seconds = max(MONITOR_SECONDS, time.monotonic() - self._start_time)
        bytes_per_second = (fetcher.state_bytes + fetcher.update_bytes) / elapsed_seconds
        if staging is not None:
            indexes = list(staging.chunks)
            self._verified_bytes = sum(map(staging.manifest.get_chunk_bytes, indexes))
        return HealProgress(
            self._verified_step,
            self._total_bytes,
            self._verified_bytes,
            fetcher.state_bytes,
            fetcher.update_bytes,
            fetcher.rejected_chunk_count,
            min(fetcher.missing.copy().values(), default=""),
            feed.estimate_avoidable_hold(bytes_per_second) if feed else 0.0,
        )

    def _cancel_attempt(self) -> None:
        with self._changed:
            self._cancelled.set()
            self._changed.notify_all()

    def _fail_feed(self, error: BaseException) -> None:
        with self._changed:
            self._feed_error = self._feed_error or error
            self._cancel_attempt()

    def _monitor_missing(self) -> None:
        """Fail the transfer if exactly the same data is missing for MISSING_TIMEOUT_SECONDS."""
        deadlines: dict[TransferFailed, float] = {}
        while not self._stopped.wait(MONITOR_SECONDS):
            now, transfer = time.monotonic(), self._fetcher.transfer
            reasons = self._fetcher.missing.copy().values()
            failures = [TransferFailed(transfer.tag.transfer_id, r) for r in reasons if transfer]
            deadlines = {f: deadlines.get(f, now + MISSING_TIMEOUT_SECONDS) for f in failures}
            if expired := [failure for failure, deadline in deadlines.items() if now >= deadline]:
                self._learner.reply(expired[0])
                deadlines.clear()

    def _report_position(self, position: StateVersion) -> None:
        with self._changed:
            self._verified_step = position[0] if position[1] else NO_STEP
            if not self._stopped.is_set():
                self._learner.reply(RankPosition(*position, None, self._replay_seconds))

    def _run_attempts(self) -> None:
        try:
            self._shard.reserve_pin_memory(0)  # The spool needs that memory.
            spooled_history = self._history
            while True:
                with self._changed:
                    if self._stopped.is_set():
                        return
                    self._cancelled, self._feed_error = threading.Event(), None
                    cancelled, command, history = self._cancelled, self._command, self._history
                if history is not spooled_history:
                    spooled_history = history
                    self._spool.discard_through(math.inf)
                    self._unusable.clear()
                try:
                    self._run_attempt(command, history, cancelled)
                except DownloadCancelledError:
                    continue
                except ChecksumMismatchError as error:
                    self._count_mismatch(error)
        except BaseException as error:
            self._learner.fail(error)
        finally:
            self._fetcher.close()
            self._spool.discard_through(math.inf)

    def _request_snapshot_target(self) -> bool:
        """Return False unless the iteration of an ended stage can end without a replay."""
        with self._changed:
            command = self._command
            if not (command.has_stage_ended and command.snapshot.step < self._history.target.step):
                return False
            if not self._stopped.is_set():
                self._learner.reply(RankPosition(*self._shard.position, has_replay_mismatch=True))
            self._changed.wait_for(lambda: self._stopped.is_set() or self._command is not command)
            return True

    def _count_mismatch(self, error: ChecksumMismatchError) -> None:
        if self._request_snapshot_target():
            logger.info("%s; this Replica's stage ends on the snapshot", error)
            return
        self._mismatch_count += 1
        self._report_position(self._shard.position)
        if self._mismatch_count == MAX_MISMATCH_COUNT and self._command.is_job_running:
            logger.warning("%s; requesting a newer snapshot", error)
            with self._changed:
                failed_id = self._command.transfer_id
                self._learner.reply(TransferFailed(failed_id, str(error)))
                self._changed.wait_for(
                    lambda: self._stopped.is_set() or self._command.transfer_id != failed_id
                )
            return
        if self._mismatch_count % MAX_MISMATCH_COUNT == 0:
            details = describe_differences(self._learner.environment, self._command.environment)
            raise ReplayMismatchError(
                f"{error} ({self._mismatch_count} mismatches). apply_update must be deterministic "
                "and read only its arguments. If another command saved these steps, resume with "
                f"that one, or give each command its own stage=NAME. {details}"
            )
        logger.warning("%s; restarting from the snapshot", error)

    def _get_base(self, snapshot: Snapshot) -> StateVersion:
        return snapshot.step, snapshot.checksums[self._learner.rank]

    def _run_attempt(self, command: Heal, history: History, cancelled: threading.Event) -> None:
        snapshot = self._get_base(command.snapshot)
        self._open_upload(command)
        with self._learner.state_lock:
            position = self._shard.position
        plan = (
            plan_snapshot(self._fetcher, FetchScope(cancelled), position, snapshot)
            if self._gate.needs_snapshot
            else choose_plan(
                self._shard,
                self._fetcher,
                self._learner.store.list_stripe_files(),
                FetchScope(cancelled),
                position=position,
                snapshot=snapshot,
                checkpoint=self._get_base(command.checkpoint) if command.checkpoint else None,
                is_job_running=command.is_job_running,
                target=history.target,
                unusable=self._unusable,
            )
        )
        # The service retains the snapshot and later updates; an older base is opportunistic.
        scope = FetchScope(cancelled, is_missing_fatal=plan.base[0] < snapshot[0])
        try:
            self._run_plan(plan, history, scope)
        except (ForeignBaseError, MissingDataError) as error:
            if plan.base == snapshot:
                raise ChecksumMismatchError(
                    f"the snapshot of step {snapshot[0]} is not in the job's update chain"
                ) from error
            logger.info("cannot heal from step %d: %r", plan.base[0], error)
            self._unusable.add(plan.base)
            if self._shard.position[0] < snapshot[0]:
                self._unusable.add(self._shard.position)
        except ChecksumMismatchError:
            # The steps before the snapshot may come from a run with other update code.
            files = self._learner.store.list_stripe_files()
            self._unusable |= {plan.base, *((f.step, f.checksum) for f in files)} - {snapshot}
            raise

    def _run_plan(self, plan: HealPlan, history: History, scope: FetchScope) -> None:
        base_step = plan.base[0]
        if plan.manifest is None:
            history.resolve_base(*plan.base, scope)
        self._spool.discard_through(base_step)
        self._spool.has_disk_space = True
        feed = self._feed = UpdateFeed(
            base_step,
            history,
            self._fetcher,
            self._spool,
            self._learner.catalog,
            scope,
            self._changed,
            self._fail_feed,
        )
        try:
            if plan.manifest is not None:
                self._copy_state(plan.manifest, base_step, history, scope)
            elif plan.base == history.target[:2]:
                self._report_position(plan.base)
            self._replay_updates(feed, history, scope)
        except DownloadCancelledError:
            if self._feed_error is None:
                raise
            raise self._feed_error from None
        finally:
            self._feed = None
            self._cancel_attempt()
            feed.join_threads()

    def _copy_state(
        self, manifest: Manifest, step: int, history: History, scope: FetchScope
    ) -> None:
        start_time = time.monotonic()
        staging = self._shard.begin_staging(manifest, scope.cancelled.is_set)
        if staging is None:
            raise DownloadCancelledError
        self._staging, self._total_bytes = staging, manifest.byte_count
        self._fetcher.fetch_state(staging, step, scope)
        history.resolve_base(step, manifest.checksum, scope)
        copied_time = time.monotonic()
        if not self._mutate_state(lambda: self._shard.install_staging(staging, step), scope):
            if not self._shard.position[1]:
                self._report_position(self._shard.position)
            raise DownloadCancelledError
        logger.info(
            "copied %d bytes of step %d in %.3f s, and installed them in %.3f s",
            manifest.byte_count,
            step,
            copied_time - start_time,
            time.monotonic() - copied_time,
        )
        self._staging, self._verified_bytes = None, manifest.byte_count
        self._report_position((step, manifest.checksum))

    def _replay_updates(self, feed: UpdateFeed, history: History, scope: FetchScope) -> None:
        start_time = time.monotonic()
        feed.mark_base_complete()

        def apply_update(update: Update) -> None:
            self._learner.catalog.add_update(update)
            try:
                self._learner.apply_update(update)
            except Exception as error:
                if not self._command.has_stage_ended:
                    raise
                text = f"apply_update raised {error!r} in the replay of step {update.link.step}"
                raise ChecksumMismatchError(text) from error

        def report_replay(update_count: int) -> None:
            nonlocal start_time
            now = time.monotonic()
            start_time = max(start_time, self._target_time)
            self._replay_seconds, start_time = (now - start_time) / update_count, now
            if self._shard.position[0] >= history.target.step:
                # The service holds a boundary for this long, and the next update is not
                # spooled as these may have been.
                self._replay_seconds = max(self._replay_seconds, feed.fetch_seconds)
            self._report_position(self._shard.position)

        def replay_alone() -> None:
            feed.mark_replay_started()
            if update_count := replay_batch(self._shard, feed, history, apply_update):
                report_replay(update_count)

        def replay_with_group(update: Update, reached: HistoryEntry) -> None:
            with self._learner.state_lock:
                feed.mark_replay_started()
                self._shard.invalidate_position()
                apply_update(update)
                history.forget_step(reached.step - 1)
                verify_replay(self._shard, reached.step - 1, reached)
                report_replay(1)

        while feed.wait_for_update(None):
            if not self._gate.round_id:
                self._mutate_state(replay_alone, scope)
            elif (update := feed.take_update()) is not None:
                entry = history.get_entry(update.link.step)
                replay = partial(replay_with_group, update, entry)
                self._gate.run_when_granted(entry.step, replay, scope.cancelled)
                del update, replay  # The buffer can take the next update.
            self._spool.discard_through(self._shard.position[0])
        raise DownloadCancelledError

    def _mutate_state(self, mutate: Callable[[], ResultT], scope: FetchScope) -> ResultT:
        """Run `mutate` on the training thread, unless the attempt is cancelled before then."""
        outcome: Future[ResultT] = Future()

        def run_closure() -> None:
            with self._learner.state_lock:
                if scope.cancelled.is_set():
                    return
                if self._adopt_equal_target():
                    self._cancel_attempt()
                    return
                try:
                    outcome.set_result(mutate())
                except Exception as error:
                    outcome.set_exception(error)
            with self._changed:
                self._changed.notify_all()

        self._learner.run_on_trainer(run_closure)
        with self._changed:
            self._changed.wait_for(lambda: outcome.done() or scope.cancelled.is_set())
        with self._learner.state_lock:
            if not outcome.done():
                raise DownloadCancelledError
        return outcome.result()
