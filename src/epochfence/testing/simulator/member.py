"""A simulated member: its link to its leader, and its RankMachine with simulated workers."""

from collections import deque
from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING

from epochfence.group.links import LeaderLink
from epochfence.group.machine import HEARTBEAT_SECONDS
from epochfence.protocol import rank_messages as ranks
from epochfence.protocol import service_messages as messages
from epochfence.protocol.erasure_code import select_stored_stripe
from epochfence.protocol.own_checksums import expand_own_checksums
from epochfence.protocol.records import NO_STEP, Address, ScheduleRevision, Stripe
from epochfence.protocol.status import LeaveCause
from epochfence.protocol.uploads import UploadStripe
from epochfence.rank import effects as work
from epochfence.rank.machine import RankMachine
from epochfence.rank.runner import RankRunner
from epochfence.rank.trainer_queue import TrainerQueue
from epochfence.testing.simulator import data_model
from epochfence.testing.simulator.invariants import InvariantError, require
from epochfence.testing.simulator.leader import LeaderShell
from epochfence.testing.simulator.peers import HealModel, ReduceModel, copy_stripe
from epochfence.testing.simulator.program import select_program
from epochfence.testing.simulator.world import Endpoint, Process, connect_processes

if TYPE_CHECKING:
    from epochfence.testing.simulator.job import Job

FIRST_COMPUTATION_SECONDS = 0.5
"""Added in every second seed, which makes learners warm up."""
MAX_EXIT_ATTEMPTS = 4
"""A write to a full disk may have failed."""
FLIPPED_PREFIX = "flipped-"


class MemberProcess(Process):
    def __init__(self, job: "Job", group: int, rank: int, initial_state: str) -> None:
        self.process_id = job.world.random.getrandbits(60)
        self.address = Address(f"group-{group}", len(job.members_by_address))
        super().__init__(job.world, f"group-{group}", f"g{group}r{rank}")
        self.job, self.group, self.rank = job, group, rank
        self.disk, self.start_id = job.disks[group][rank], job.start_ids.get(group, "")
        self.is_machine_off = self.is_hung = self.has_exited_cleanly = self.is_refused = False
        self.has_corrupt_optimizer = self.has_corrupt_update = False
        self.has_non_finite_gradient = self._has_computed = self._has_layout = False
        self.on_apply: Callable[[MemberProcess], None] | None = None
        self.on_compute: Callable[[ranks.Compute], object] | None = None
        self.on_verified: Callable[[], object] | None = None
        self.state = self.saved_state = self._initial_state = initial_state
        self.saved_step = 0
        self.inherited: tuple[int, str] | None = None
        """The previous process's saved step and state, until a heal or an epoch replaces them."""
        self.recent_updates: deque[str] = deque(maxlen=2)
        self._gradient: data_model.SimulatedGradient | None = None
        """Of the current computation, once it has stored a part."""
        self._sum: dict[int, str] = {}
        """The `states` of the last computation that keeps its sum."""
        self._stored_gradient: data_model.SimulatedGradient | None = None
        self._overwriting_request_id: int | None = None
        self.epoch: ranks.EnterEpoch | None = None
        self._followed_epoch = 0
        """That of the last EnterEpoch or Heal."""
        self.revision_attempt = 0
        self.machine = RankMachine(rank, has_summand=job.world.seed % 3 == 0)
        self._runner = RankRunner(self.machine, self._execute_effect, self.send_reply)
        self.complete = self._runner.handle_completion
        self._program, self._final_step = select_program(job.world.seed, group), job.final_step
        self._target_step = self._program.get_next_target(0, job.final_step)
        self._evaluated_at, self._exit_attempt_count = 0.0, 0
        self.finished_step: int | None = None
        """Where its last iteration has ended."""
        self._is_computing = False
        self._submission: Callable[[], None] | None = None
        """Ends the computation once the previous step is saved or restored."""
        self._queue = TrainerQueue()
        self._verification: work.VerificationEnded | None = None
        self._leave: messages.Leave | None = None
        self._reducer, self._healer = ReduceModel(self), HealModel(self)
        self._link: Endpoint | None = None
        self._leader_link = LeaderLink()
        self.leader = LeaderShell(self) if rank == 0 else None
        if self.leader:
            self.leader.machine.handle_join(self._create_join(), self.world.now)
        self.schedule_action(self.world.draw_delay(), self._send_heartbeat)

    def flip_state_bit(self) -> None:
        self.state = FLIPPED_PREFIX + data_model.compute_digest(self.name, self.world.now)

    def get_saved_copy(self) -> tuple[int, str] | None:
        """Return what the next process on this machine inherits."""
        if self.is_machine_off:
            return None
        return (self.saved_step, self.saved_state) if self.saved_step else self.inherited

    def _create_join(self) -> ranks.Join:
        job = self.job
        description = ranks.RankDescription(
            self.disk.job_id,
            "layout",
            1000,
            self._target_step,
            self._has_computed,
            gradient_layout=self.machine.computed_layout or "",
            epoch_number=self.epoch.epoch if self.epoch else 0,
            knows_saved_step=self.machine.knows_saved_step,
            applied_step=self.machine.applied_step,
            stored_step=max((step for step, _ in self.disk.steps.values()), default=None),
        )
        identity = (self.group, self.rank, job.group_size, self.process_id)
        return ranks.Join(
            *identity,
            self.address,
            description,
            stages=self._program.stages,
            start_id=self.start_id,
        )

    def send_reply(self, reply: ranks.RankReply) -> None:
        if isinstance(reply, messages.Leave):
            self._leave = reply
        if self.leader:
            self.schedule_action(0.0, partial(self.leader.handle_reply, 0, reply))
            return
        reply = self._leader_link.record_reply(reply)
        if self._link:
            self._link.send_message(reply)

    def _send_heartbeat(self) -> None:
        self.schedule_action(HEARTBEAT_SECONDS, self._send_heartbeat)
        self.run_trainer()
        is_blocked = not (self._is_computing or self.is_hung)
        progress = self._healer.advance() or self._reducer.get_download_progress()
        self.send_reply(
            ranks.RankHeartbeat(
                is_blocked,
                max(0.0, self._evaluated_at - self.world.now),
                self._reducer.advance(),
                progress,
            )
        )
        if self.leader:
            self.leader.advance()
        elif self._link is None and self._leave:
            self._exit_cleanly()
        elif self._link is None:
            self._connect_leader()

    def _connect_leader(self) -> None:
        leader = self.job.members[self.group][0]
        if leader and leader.leader and (endpoints := connect_processes(self, leader)):
            self._link = endpoints[0]
            self._link.on_message = partial(self._receive_command, leader.address)
            self._link.on_close = self._lose_leader
            leader.leader.accept_rank(endpoints[1])
            for message in self._leader_link.create_first_messages(self._create_join()):
                self._link.send_message(message)

    def _receive_command(self, leader: Address, command: ranks.RankCommand) -> None:
        self._leader_link.record_command(command, leader)
        self.execute_command(expand_own_checksums(command, self.rank))

    def _lose_leader(self) -> None:
        self._link = None

    def _exit_cleanly(self) -> None:
        self.has_exited_cleanly = True
        self.kill()

    def _exit_after_writes(self) -> None:
        """Closing a Replica waits for the leader's records."""
        progress = self.leader.machine.context.progress if self.leader else self.disk.progress
        if progress == self.disk.progress or self._exit_attempt_count >= MAX_EXIT_ATTEMPTS:
            self._exit_cleanly()
        else:
            self._exit_attempt_count += 1
            self.schedule_action(self.world.max_delay_seconds, self._exit_after_writes)

    def execute_command(self, command: ranks.RankCommand) -> None:
        if isinstance(command, messages.Ping):
            return
        self.world.log_event(self.name, command)
        if isinstance(command, ScheduleRevision):
            self.revision_attempt = command.attempt
            self.job.invariants.check_revision(command)
        self.is_refused |= isinstance(command, messages.Refusal)
        self._runner.execute_command(command)
        self.run_trainer()

    def _complete_later(self, completion: work.Completion) -> None:
        self.schedule_action(self.world.draw_delay(), partial(self.complete, completion))

    def _execute_effect(self, effect: work.RankEffect) -> None:
        match effect:
            case ranks.Compute() | ranks.Finish() | work.ApplyUpdate():
                self._queue.put_item(effect)
            case ranks.EnterEpoch():
                previous_epoch = self.epoch.epoch if self.epoch else 0
                self.job.invariants.check_epoch_entry(self.name, effect.epoch, previous_epoch)
                self._healer.stop_heal()
                self.epoch, self.saved_step, self.inherited = effect, effect.value.step, None
                self.revision_attempt, self._followed_epoch = 0, effect.epoch
            case work.ReduceGradient() | work.DownloadUpdate():
                self._reducer.start(effect)
            case ranks.StartScatter():
                self._overwriting_request_id = effect.compute_request_id
            case work.ScatterGradient():
                self._reducer.check_order(effect.reduction)
            case work.RepairUpdate():
                self._reducer.start_repair(effect)
            case work.ReleaseGradient():
                effect.gradient.is_released = True
                self._reducer.send_gradient()
            case ranks.CancelReduce():
                self._reducer.cancel()
            case work.FetchLayout():
                self._has_layout = True
                self._complete_later(work.LayoutObtained(effect.request_id))
            case work.ComputeSummand():
                self._complete_later(work.SummandComputed(effect.request_id, 1.0))
            case work.StoreUpdate():
                self._store_update(effect.request_id, effect.step, effect.update, effect.stripe)
            case work.StoreCheckpoint():
                self._store_checkpoint(effect)
            case work.SaveState():
                assert self.machine.head is not None
                self.job.invariants.check_announced_commit(
                    self.name, effect.epoch, self.machine.head, effect.batch_lists, self.rank
                )
                self.saved_state, self.saved_step = effect.checksum, effect.step
                self._queue.put_item(effect)
            case work.RestoreState():
                self._overwriting_request_id = None
                self._healer.stop_heal()
                self._queue.put_item(effect)
            case ranks.Heal():
                self._followed_epoch = effect.epoch
                self._healer.handle_command(effect)
            case messages.Follow() | messages.AbortTransfers():
                self._healer.handle_command(effect)
            case ranks.CopyStripe():
                self.schedule_action(self.world.draw_delay(), partial(copy_stripe, self, effect))
            case UploadStripe():
                upload = partial(self.job.store.upload_stripe, self, effect)
                self.schedule_action(self.world.random.random() / 2, upload)
            case messages.Retain():
                self.disk.retain_objects(effect.checkpoint_steps, effect.log_floor)
            case messages.ProbeLinks():
                peers = {
                    g: self.job.members_by_address[a[self.rank]] for g, a in effect.groups.items()
                }
                failed = (g for g, peer in peers.items() if not self.world.can_exchange(self, peer))
                self.send_reply(messages.LinksProbed(tuple(failed)))
            case messages.DescribeState():
                self.send_reply(messages.TensorDigests({"weights": self.state}))
            case messages.Release() if self.leader and str(LeaveCause.RESIZE) in effect.reason:
                release = partial(self.job.operations.release_group, self.group)
                self.schedule_action(self.world.draw_delay(), release)
            case messages.Release():
                self.schedule_action(self.world.draw_delay(), self._exit_after_writes)

    # The training thread.

    def queue_task(self, task: Callable[[], None]) -> None:
        self._queue.put_item(task)
        self.run_trainer()

    def run_trainer(self) -> None:
        while self.is_alive and not (self._is_computing or self.is_hung):
            if self._submission and not self._queue.has_unsaved_step:
                submit, self._submission = self._submission, None
                submit()
                continue
            match self._queue.take_task() if self._submission else self._queue.take_item():
                case None:
                    return
                case ranks.Compute() as command:
                    self._start_compute(command)
                case ranks.Finish() as finish:
                    self._finish(finish)
                case work.ApplyUpdate() as effect:
                    self._apply_update(effect)
                case work.RestoreState() as effect:
                    self._restore_state(effect)
                case task if callable(task):
                    task()

    def check_contribution(self, step: int) -> None:
        self.job.invariants.check_contribution(
            self.name, self._followed_epoch, self.rank, step, self.saved_state
        )

    def _start_compute(self, command: ranks.Compute) -> None:
        if on_compute := self.on_compute:
            self.on_compute = None
            on_compute(command)
        self._is_computing, self._gradient, state = True, None, self.state
        if not command.is_speculative:
            self.check_contribution(command.step)

        is_last_rank = self.rank == self.job.group_size - 1
        faults = [self.job.bad_batches.get(i) for i in command.batch_list] if is_last_rank else []
        # A crash or a hang ends the list early.
        length, fault = next(
            ((n, f) for n, f in enumerate(faults, 1) if f in ("exited", "hung")),
            (len(command.batch_list), next(filter(None, faults), None)),
        )
        require(self._sum or not command.continues_sum, "P8", f"{self.name} has no sum to continue")
        states = (self._sum if command.continues_sum else {}).copy()
        is_repeated = not states.keys().isdisjoint(command.batch_list)
        require(not is_repeated, "P8", f"{self.name} adds a batch to its sum twice")
        if command.is_audited and is_last_rank:
            state = self.job.faulty_groups.get(self.group, state)
        states |= dict.fromkeys(command.batch_list, state)
        self._sum = states if command.keeps_sum else {}

        def submit_partial_gradient() -> None:
            is_early = self._overwriting_request_id == command.request_id
            can_store = self._has_layout and (is_early or self._queue.is_base_saved(command))
            if can_store and not (self.is_hung or command.keeps_sum):
                self._store_gradient(command, states)

        def submit_gradient() -> None:
            if not self._queue.is_discarded(command):
                self._finish_verification()
                self._has_computed = self._has_layout = True
                is_finite, self.has_non_finite_gradient = not self.has_non_finite_gradient, False
                is_finite &= fault != "non_finite"
                is_intact = self.state == self.saved_state
                self._verification = work.VerificationEnded(command.request_id, is_intact)
                seconds_to_verify = self.world.draw_delay() * (20 if self.on_verified else 1)
                self.schedule_action(seconds_to_verify, self._finish_verification)
                self._store_gradient(command, states)
                if command.is_audited:
                    digest = data_model.compute_gradient(state, command.batch_index)
                    self.complete(work.BatchDigested(command.request_id, digest))
                self.complete(
                    work.GradientStored(command.request_id, is_finite, seconds, "gradient")
                )

        def finish_compute() -> None:
            if fault and self.job.on_bad_batch:
                self.job.on_bad_batch(self)
            if fault == "exited":
                self._exit_on_bad_batch()
            if fault in ("exited", "hung"):
                return
            self._is_computing, self._submission = False, submit_gradient
            self.run_trainer()

        seconds = self.job.compute_seconds * self.world.random.uniform(0.8, 1.2)
        seconds *= length * self.job.slowdowns.get(self.group, 1)
        seconds /= max(1, command.fixed_batch_count // self.job.size.min_replicas)
        seconds += FIRST_COMPUTATION_SECONDS * (not self._has_computed) * (self.world.seed % 2)
        if fault and self.job.do_bad_batches_fail_at_once:
            seconds = 0.0
        for _ in range(self.job.partial_submission_count):
            self.schedule_action(seconds * self.world.random.random(), submit_partial_gradient)
        self.schedule_action(seconds, finish_compute)

    def _exit_on_bad_batch(self) -> None:
        if self.job.do_bad_batches_raise and self.is_alive:
            if self.leader:
                self.leader.handle_reply(0, messages.ProgramRaised())
            else:
                self.send_reply(messages.ProgramRaised())
        self.kill()

    def _store_gradient(self, command: ranks.Compute, states: dict[int, str]) -> None:
        """Store a part of the gradient, sometimes after withdrawing the earlier parts."""
        if self._gradient and self.world.random.random() < self.job.withdrawal_probability:
            self.world.log_event("WITHDRAW", self.name)
            self._gradient.states = dict.fromkeys(states, data_model.WITHDRAWN_STATE)
            self._gradient = None
        if self._gradient is None and not command.is_warmup:
            stage = self._program.stages[-1] if self._program.stages else ""
            if self._stored_gradient:
                self._stored_gradient.is_overwritten = True
            self._stored_gradient = self._gradient = data_model.SimulatedGradient(states, stage)
            self.complete(work.GradientStarted(command.request_id, self._gradient))

    def _finish_verification(self) -> None:
        if verification := self._verification:
            self._verification = None
            if on_verified := self.on_verified:
                self.on_verified = None
                on_verified()
            self.complete(verification)

    def _apply_update(self, effect: work.ApplyUpdate) -> None:
        self._finish_verification()
        update = "" if self.has_corrupt_update else effect.update
        if self.has_corrupt_optimizer:  # No verification covers an `update_only` tensor.
            self.flip_state_bit()
        self.has_corrupt_optimizer = self.has_corrupt_update = False
        is_flipped = self.state.startswith(FLIPPED_PREFIX)
        self.state = data_model.apply_update(self.state, update)
        if is_flipped:
            self.job.invariants.flipped_results.add(self.state)
        self.recent_updates.append(update)
        if self.on_apply:
            self.on_apply(self)
        self._complete_later(work.StateHashed(effect.request_id, self.state))
        self._store_update(effect.request_id, effect.link.step, update, effect.stripe)

    def _write_stripe(
        self, checksum: str, step: int, is_checkpoint: bool, stripe: Stripe | None
    ) -> bool:
        if stripe and self.disk.is_full:
            self.send_reply(messages.StorageFailed("no space left", True, True))
            return False
        if stripe:
            self.disk.write_stripe(checksum, step, is_checkpoint, stripe)
            self.disk.job_id = self.epoch.job_id if self.epoch else self.disk.job_id
        return True

    def _store_update(self, request_id: int, step: int, update: str, stripe: Stripe | None) -> None:
        if stripe and not self.job.has_large_updates:
            stripe = select_stored_stripe(stripe, update_bytes=0)

        def finish_write() -> None:
            is_written = self._write_stripe(update, step, False, stripe)
            self.complete(work.UpdateStored(request_id, update, 100, 0.0 if is_written else None))

        self.schedule_action(self.world.draw_delay(), finish_write)

    def _store_checkpoint(self, effect: work.StoreCheckpoint) -> None:
        checksum = effect.snapshot.checksums[self.rank]
        self.job.invariants.check_snapshot(self.name, self.rank, effect.snapshot, self.saved_state)

        def finish_write() -> None:
            if self._write_stripe(checksum, effect.snapshot.step, True, effect.stripe):
                self.complete(work.CheckpointStored(effect.request_id))

        self.schedule_action(self.world.draw_delay() + self.world.random.random() / 3, finish_write)

    def _exit_for_initial_state(self) -> None:
        if not self.job.operator.has_forced_recovery:
            raise InvariantError("P6", f"{self.name} must restart without a forced recovery")
        self.kill()

    def _restore_state(self, effect: work.RestoreState) -> None:
        if effect.restores_initial_state and not self.machine.knows_saved_step:
            self.saved_state, self.saved_step = self._initial_state, 0
        elif effect.restores_initial_state and self.saved_state != self._initial_state:
            self.schedule_action(self.world.draw_delay(), self._exit_for_initial_state)
            return
        self._finish_verification()
        self.state, self.has_corrupt_optimizer = self.saved_state, False
        is_copied = self.state != self._initial_state
        position = (self.saved_step, self.state)
        inherited_step = self.inherited[0] if self.inherited else NO_STEP
        self.complete(
            work.StateRestored(
                effect.request_id, *position, is_copied, inherited_step=inherited_step
            )
        )

    def _finish(self, finish: ranks.Finish) -> None:
        self.job.invariants.check_final_state(self.name, self.rank, finish.step, self.saved_state)
        if finish.step < self._target_step and not finish.is_stopped:
            return  # It belongs to an earlier call.

        def continue_program() -> None:
            self._is_computing = False
            if finish.is_stopped or finish.step >= self._final_step:
                self.finished_step = finish.step
                self.send_reply(messages.Leave(can_step=False))
            else:
                self._target_step = self._program.get_next_target(finish.step, self._final_step)
                self.send_reply(ranks.SetFinalStep(self._target_step))

        if (seconds := self._program.evaluation_seconds) and self.finished_step is None:
            self._is_computing, self._evaluated_at = True, self.world.now + seconds
            self.schedule_action(seconds, continue_program)
        else:
            continue_program()
