"""A real rank: its RankMachine, and the workers that use its state, disk and peers.

Commands, completions and effects are handled on the event loop, which never blocks.
"""

import logging
import socket
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial

from msgspec.structs import replace

from epochfence.collective.reducer import Reducer
from epochfence.errors import (
    MemberReleased,
    ProgramRefusedError,
    ProtocolError,
    RestartRequiredError,
)
from epochfence.group.session import ImplicitData
from epochfence.healing import ChunkServer, Healer
from epochfence.protocol import rank_messages as ranks
from epochfence.protocol import service_messages as messages
from epochfence.protocol.member_settings import MemberSettings
from epochfence.protocol.records import NO_STEP, Address
from epochfence.protocol.uploads import UploadStripe
from epochfence.rank import effects as work
from epochfence.rank.job_identity import JobIdentity
from epochfence.rank.machine import RankMachine
from epochfence.rank.runner import RankRunner
from epochfence.rank.state_worker import Callbacks, EarlyVerification, StateWorker
from epochfence.rank.stripe_copier import StripeCopier
from epochfence.rank.stripe_uploader import StripeUploader
from epochfence.rank.stripe_writer import StripeWriter
from epochfence.rank.threads import RankThreads
from epochfence.rank.trainer import Trainer
from epochfence.rank.update_worker import UpdateWorker
from epochfence.rank.warmup_check.worker import WarmupCheckWorker
from epochfence.state.backend import StateBackend
from epochfence.state.gradients import GradientLayoutError, Gradients
from epochfence.storage import CheckpointStore
from epochfence.transport.credentials import Credentials
from epochfence.transport.handshake import Channel

logger = logging.getLogger(__name__)
RELEASED_EXTENSION_SECONDS = 86_400.0
"""A program that has got MemberReleased is not hung, however long its cleanup takes."""
REFUSAL_TIMEOUT_SECONDS = 5.0


class RankExecutor:
    def __init__(
        self,
        settings: MemberSettings,
        backend: StateBackend,
        store: CheckpointStore,
        reducer: Reducer,
        credentials: Credentials,
        callbacks: Callbacks,
        environment: dict[str, str],
        send_reply: Callable[[ranks.RankReply], None],
        call_on_loop: Callable[[Callable[[], None]], None],
    ) -> None:
        """`send_reply` is called on the event loop. `call_on_loop` must be thread-safe.

        The caller closes `backend`, `store` and `reducer`, after this executor.
        """
        self._backend, self.shard, self.store = backend, backend.shard, store
        self._collective, self.credentials = reducer, credentials
        self._has_default_directory = settings.has_default_data_directory
        self._rank, self._compute_summand = settings.rank, callbacks.compute_summand
        self._machine = RankMachine(settings.rank, has_summand=bool(callbacks.compute_summand))

        self.group_wait_seconds = 0.0
        self._check_seconds: float | None = 0.0
        """`Computed.check_seconds`, or None once that is sent."""

        def send_measured_reply(reply: ranks.RankReply) -> None:
            if type(reply) is ranks.Reduced:
                reply = replace(reply, send_seconds=self._collective.measure_send_seconds())
            elif type(reply) is ranks.Computed:
                if self.group_wait_seconds:
                    reply = replace(reply, group_wait_seconds=self.group_wait_seconds)
                if self._check_seconds:
                    reply = replace(reply, check_seconds=self._check_seconds)
                self._check_seconds = None
            send_reply(reply)

        runner = RankRunner(self._machine, self._execute_effect, send_measured_reply)
        self.execute_command = runner.execute_command
        self._send_reply: Callable[[ranks.RankReply], None]
        self._send_reply = lambda reply: call_on_loop(partial(send_reply, reply))
        self._complete: Callable[[work.Completion], None]
        self._complete = lambda result: call_on_loop(partial(runner.handle_completion, result))
        self.trainer = Trainer(settings.stall_timeout, lambda task: self._states.execute_task(task))
        self.final_step = NO_STEP
        self.extended_until = self.callback_seconds = 0.0
        self._running_summands: set[int] = set()
        """The request ids for which a worker is in the program's `compute_summand`."""
        self.status_warning = ""
        self.standbys: tuple[Address, ...] = ()
        self.release: messages.Release | None = None
        self.released = threading.Event()
        self.on_released: Callable[[messages.Release], None] = lambda release: None
        self.on_group_changed: Callable[[bool], None] = lambda has_lost_rank: None
        self._has_lost_rank = False
        """Called on the training thread, before it raises the exception of that release."""
        self._min_extension_seconds = 0.0
        self._has_finished = False

        with ExitStack() as resources:
            self.threads = RankThreads(self.trainer, self.fail)
            resources.callback(self.threads.close)
            self.warmup_check = WarmupCheckWorker(
                settings,
                environment,
                self.credentials,
                partial(getattr, self._machine, "head"),
                self._send_reply,
            )
            resources.callback(self.warmup_check.cancel_requests)
            self._writer = StripeWriter(
                self._rank, self.shard, self.store, self.threads, self._send_reply
            )
            resources.callback(self._writer.close)
            self._copier = StripeCopier(settings, self.store, self.credentials, self._send_reply)
            resources.callback(self._copier.close)
            self.identity = JobIdentity(self.store, self.trainer, callbacks.on_rollback)
            self._server = ChunkServer(self.shard, self.store)
            resources.callback(self._server.close)
            catalog = self._server.catalog
            self._uploader = StripeUploader(
                self._rank, self.store, catalog.is_reducing, self._send_reply
            )
            resources.callback(self._uploader.cancel_upload)
            self._states: StateWorker = StateWorker(
                backend, callbacks, catalog, self._writer, self.threads, self._complete
            )
            resources.callback(reducer.abort)  # Its callbacks use the threads.
            self._healer = Healer(
                self.shard,
                self.store,
                self._server,
                rank=settings.rank,
                token=self.credentials,
                rate_limit=settings.heal_rate_limit,
                environment=environment,
                apply_update=lambda update: self._states.call_apply_update(update, update.link),
                run_on_trainer=self.threads.run_on_trainer,
                reply=self._send_reply,
                fail=self.trainer.fail,
                get_final_step=lambda: self.final_step,
            )
            resources.callback(self._healer.close)
            self._updates = UpdateWorker(
                self._collective,
                self._healer,
                catalog,
                self.threads,
                self._complete,
                callbacks.describe_layout,
                credentials,
            )
            resources.callback(self._updates.close)
            self.close = resources.pop_all().close

    @property
    def epoch(self) -> ranks.EnterEpoch | None:
        return self._machine.epoch

    # The interface of the member's connections.

    def describe_rank(self) -> ranks.RankDescription:
        return ranks.RankDescription(
            self.credentials.job_id or self.store.job_id,
            self.shard.layout_digest,
            self.shard.byte_count,
            self.final_step,
            has_computed=self._machine.computed_layout is not None,
            gradient_layout=self._machine.computed_layout or "",
            epoch_number=self._machine.epoch.epoch if self._machine.epoch else 0,
            knows_saved_step=self._machine.knows_saved_step,
            applied_step=self._machine.applied_step,
            has_finished=self._has_finished,
            has_warmup_check=self.warmup_check.is_enabled,
            has_matching_warmups=self.warmup_check.has_matching_warmups,
            stored_repetition=self.warmup_check.stored_repetition,
            stored_step=max((e.step for e in self.store.list_stripe_files()), default=None),
        )

    def find_implicit_data(self) -> ImplicitData | None:
        """Call this before the first command, while the state is the program's initial one."""
        if not (self._has_default_directory and self.store.job_id):
            return None
        return ImplicitData(
            str(self.store.directory.parents[1]), self.shard.compute_manifest().checksum
        )

    def create_heartbeat(self) -> ranks.RankHeartbeat:
        return ranks.RankHeartbeat(
            self.trainer.is_blocked and not self._running_summands,
            max(self._min_extension_seconds, self.extended_until - time.monotonic()),
            self._collective.get_unreachable(),
            self._healer.get_progress(),
            self._updates.is_receiving(),
            warning=self.status_warning,
            callback_seconds=self.callback_seconds,
        )

    def count_stale_messages(self) -> dict[str, int]:
        return {
            "collective": self._collective.rejected_count,
            "chunks": self._server.rejected_count,
        }

    def accept_socket(self, client: socket.socket, channel: int) -> None:
        if channel == Channel.COLLECTIVE:
            self._collective.accept(client)
        elif channel == Channel.RESULTS:
            self._updates.result_server.accept(client)
        elif channel == Channel.CHUNKS:
            self._server.accept(client)
        elif channel == Channel.SAMPLES:
            self.warmup_check.accept_socket(client)
        else:
            raise ProtocolError(f"channel {channel} is not served by this member")

    def fail(self, error: BaseException) -> None:
        self.trainer.fail(error)
        self.released.set()

    def _execute_effect(self, effect: work.RankEffect) -> None:
        match effect:
            case ranks.Compute():
                self.trainer.put_item(self._backend.prepare_computation)
                self.trainer.put_item(effect)
            case work.ReduceGradient():
                self._updates.start_reduce(effect)
            case ranks.StartScatter():
                self._updates.permit_overwrite(effect.compute_request_id)
            case work.ScatterGradient():
                self._updates.start_scatter(effect.reduction)
            case work.RepairUpdate():
                self._updates.start_repair(effect)
            case work.ReduceRows():
                self._updates.reduce_rows(effect.rows)
            case work.ReleaseGradient():
                self._updates.release_gradient(effect)
            case work.ComputeSummand():
                self.threads.run_in_pool(partial(self._run_summand, effect))
            case work.ApplyUpdate():
                self._writer.pause_background_writes()
                self.trainer.put_item(effect)
            case ranks.CommitStep():
                self.identity.delete_abandoned_files(effect)
                self._handle_commit()
            case work.SaveState():
                self.threads.read_state(partial(self._writer.save_step, effect.state, effect.step))
                self.trainer.put_item(effect)
            case messages.Ping():
                self.trainer.stall_reason = effect.stall_reason
                self.standbys = effect.standbys or self.standbys
                if effect.has_lost_rank != self._has_lost_rank:
                    self._has_lost_rank = effect.has_lost_rank
                    self.on_group_changed(effect.has_lost_rank)
            case ranks.EnterEpoch():
                self._enter_epoch(effect)
            case work.FetchLayout():
                self._updates.fetch_layout(effect)
            case work.DownloadUpdate():
                self._updates.start_download(effect)
            case ranks.CancelReduce():
                self._updates.cancel_update()
            case work.StoreUpdate():
                self._states.store_update(effect)
            case work.StoreCheckpoint():
                on_written = partial(self._complete, work.CheckpointStored(effect.request_id))
                self._writer.start_checkpoint(effect.snapshot, effect.stripe, on_written)
            case work.RestoreState():
                self._updates.permit_overwrite(None)
                self._healer.stop_heal()
                self.trainer.put_item(effect)
            case ranks.Heal():
                self._start_heal(effect)
            case ranks.GrantReplay() | ranks.RestartReplay():
                self._healer.order_replay(effect)
            case messages.Follow(is_replayed=False):
                self._healer.spool_updates(effect.target)
            case messages.Follow():
                self._healer.follow_target(effect.target)
            case messages.AbortTransfers():
                self._server.abort_transfers(effect.transfer_ids)
                self._healer.abort_transfers(effect.transfer_ids)
            case messages.Retain():
                if effect.full_step is not None:
                    self.store.record_full_disk(effect.full_step, effect.releases_reserve)
                self.store.retain_objects(effect.checkpoint_steps, effect.log_floor)
            case ranks.CopyStripe():
                self._copier.start_copy(effect, self.epoch)
            case UploadStripe():
                self._uploader.start_upload(effect)
            case ranks.KeepStripes():
                self._copier.supersede_stripes(effect)
            case messages.PrepareSource():
                self._healer.stop_heal()
                self.threads.read_state(self.shard.ensure_saved)
            case messages.DescribeState():
                digest = self.shard.compute_tensor_digests
                self.threads.read_state(lambda: self._send_reply(messages.TensorDigests(digest())))
            case ranks.CompareRepetition():
                self.threads.read_state(partial(self.warmup_check.compare_repetition, effect))
            case ranks.RecordMemberDifference():
                self.warmup_check.record_member_difference(effect)
            case ranks.RequireRestart():
                self.fail(RestartRequiredError(effect.reason))
            case ranks.CompareWarmup() | ranks.CompareMembers():
                self.warmup_check.compare_samples(effect)
            case ranks.RecordRefusal():
                self.threads.read_state(partial(self.warmup_check.record_refusal, effect.reason))
            case messages.LogWarning():
                logger.warning("%s", effect.text)
            case messages.LogStack():
                _log_stacks(effect.reason)
            case ranks.Finish():
                self._has_finished = True
                self.identity.announce_healed_id()
                self.trainer.put_item(effect)
            case messages.Release():
                self.trainer.put_item(partial(self._raise_released, effect))
                self.release = effect
                self.released.set()

    def start_early_verification(self, command: ranks.Compute) -> EarlyVerification | None:
        """Overlap the verification with the previous step's commit, if that is still pending."""
        if self.trainer.is_base_saved(command) or self.trainer.queue.is_discarded(command):
            return None
        return self._states.start_early_verification()

    def submit_gradients(
        self,
        gradients: Gradients,
        command: ranks.Compute,
        seconds: float,
        verification: EarlyVerification | None = None,
    ) -> None:
        """Copy `gradients`, which took `seconds` to compute, on the training thread."""
        self._backend.check_bindings()
        if command.is_warmup:  # The leader requests the comparison once it has Computed.
            self.warmup_check.finish_sample(gradients, command, seconds)
        if command.is_check:  # Only its sample is used.
            if (earlier_seconds := self._check_seconds) is not None:
                self._check_seconds = max(earlier_seconds, seconds)
            self._updates.withdraw_gradients(command)
            return
        if verification is None:
            self._states.verify_state(command.request_id)
        self._writer.record_computation(seconds)
        self._uploader.record_computation(seconds)
        with self._report_layout_mismatch():
            self._updates.finish_gradients(gradients, command, seconds)
        if verification is not None:
            self._states.finish_early_verification(verification, command.request_id)
        if not command.is_warmup:  # This overlaps the all-reduce.
            self.warmup_check.finish_sample(gradients, command, seconds)

    def may_store_early(self, command: ranks.Compute) -> bool:
        return self._updates.may_overwrite(command)

    def submit_partial_gradients(self, gradients: Gradients, command: ranks.Compute) -> None:
        may_store = self.trainer.is_base_saved(command)
        with self._report_layout_mismatch():
            self._updates.add_gradients(gradients, command, may_store=may_store)
        self.warmup_check.add_gradients(gradients, command)

    @contextmanager
    def _report_layout_mismatch(self) -> Iterator[None]:
        """End all ranks of the group if its program does not fit the job's gradient layout."""
        try:
            yield
        except GradientLayoutError as error:
            if self._machine.computed_layout is not None:
                raise
            reason = (
                f"the gradient of rank {self._rank} has another layout than the job's: {error}; "
                "restore the program, or start a new job with new data directories"
            )
            self._send_reply(messages.GradientMismatch(reason))
            self.released.wait(REFUSAL_TIMEOUT_SECONDS)  # An exit could overtake the message.
            raise ProgramRefusedError(reason) from None

    def record_batch_digest(self, command: ranks.Compute, digest: str) -> None:
        self._complete(work.BatchDigested(command.request_id, digest))

    def set_magnitude_factor(self, command: ranks.Compute, factor: float) -> None:
        self._updates.set_magnitude_factor(command, factor)

    def record_unweighted_magnitude(self, command: ranks.Compute, magnitude: float) -> None:
        self._updates.record_unweighted_magnitude(command, magnitude)

    def withdraw_gradients(self, command: ranks.Compute) -> None:
        self._updates.withdraw_gradients(command)

    def _run_summand(self, effect: work.ComputeSummand) -> None:
        assert self._compute_summand is not None
        self._running_summands.add(effect.request_id)
        try:
            summand = float(self._compute_summand(effect.update.update.gradients))
        finally:
            self._running_summands.discard(effect.request_id)
        self._complete(work.SummandComputed(effect.request_id, summand))

    def _enter_epoch(self, command: ranks.EnterEpoch) -> None:
        self._healer.stop_heal()
        self.warmup_check.cancel_requests()
        self._writer.job_id = command.job_id
        self.credentials.learn_job_id(command.job_id)
        self._server.set_epoch(command.job_id, command.epoch)
        self._updates.enter_epoch(command)
        self._copier.enter_epoch(command)
        self.identity.enter_epoch(command)
        step, checksum = command.value.step, command.value.checksums[self._rank]
        # If a state recurs, an earlier report can admit a rank that is in its next replay.
        self.threads.read_state(self._healer.wait_for_replay)
        self.threads.read_state(partial(self._states.save_healed_state, step, checksum))
        self._has_reserved_pin_memory = False

    def _handle_commit(self) -> None:
        self._writer.resume_background_writes()
        self._states.initial_state.release_copy()
        if self.epoch and self._writer.update_bytes and not self._has_reserved_pin_memory:
            # Not before an epoch's first commit, when the initial state's copy may still exist.
            self._has_reserved_pin_memory = True
            sizes = (len(self.epoch.peers), self._writer.update_bytes)
            self.threads.run_in_pool(partial(self.shard.reserve_pin_memory, *sizes))

    def _start_heal(self, command: ranks.Heal) -> None:
        self._copier.cancel_copy()
        self.identity.start_heal(command)
        self._updates.release_memory()
        initial_state = self._states.initial_state
        if command.checkpoint is None:  # Step 0 is not saved yet.
            target_checksum = command.target.checksums[self._rank]
            self.threads.read_state(partial(initial_state.create_copy, target_checksum))
        else:
            self.credentials.learn_job_id(command.job_id)
            self.threads.read_state(initial_state.release_copy)
            self.threads.run_in_pool(partial(self._writer.bind_job, command.job_id))
        self._healer.start_heal(command)

    def _raise_released(self, release: messages.Release) -> None:
        self._min_extension_seconds = RELEASED_EXTENSION_SECONDS
        self.on_released(release)
        if release.needs_restart:
            raise RestartRequiredError(
                "a rollback has returned to an earlier loop of a rank of this group; restart the "
                "program. `epochfence run` does so by itself"
            )
        reason, is_late = release.reason, release.has_missed_run_end
        text = (
            "%s; this process exits without running the statements after iter_steps"
            if is_late
            else "released: %s"
        )
        logger.log(
            logging.ERROR if is_late else logging.INFO, text, reason, extra={"cause": reason}
        )
        raise MemberReleased(reason)


def _log_stacks(reason: str) -> None:
    frames = sys._current_frames()
    stacks = [
        f"thread {thread.name}:\n{''.join(traceback.format_stack(frames[thread.ident]))}"
        for thread in threading.enumerate()
        if thread.ident in frames and not thread.name.startswith("epochfence")
    ]
    logger.error("removed as hung: %s\n%s", reason, "".join(stacks), extra={"cause": reason})
