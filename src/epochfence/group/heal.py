"""The leader's logic while its group is outside the epoch."""

from msgspec.structs import replace

from epochfence.group.context import Gather, GroupContext
from epochfence.group.replay_order import ReplayOrder
from epochfence.group.warmup_check import CheckPhase, LearnerCheck, create_warmup_command
from epochfence.protocol import rank_messages as ranks
from epochfence.protocol.records import NO_STEP, Checksums, StepValue, TransferRecord
from epochfence.protocol.service_messages import (
    Follow,
    OpenTransfer,
    Position,
    TransferFailed,
    Warmup,
)
from epochfence.protocol.stripe_sources import select_sources


class HealDriver:
    """Lives from the group's exclusion to its admission."""

    def __init__(self, context: GroupContext, restores_initial_state: bool) -> None:
        self._context = context
        self._opening: OpenTransfer | None = None
        self._id_number = self._min_final_step = 0
        self._has_replay_mismatch = False
        self._warmup_request: Warmup | None = None
        """The service's request that came with the newest target."""
        self._warmup: Gather[ranks.Computed] | None = None
        self._check = LearnerCheck(context)
        context.broadcast_command(ranks.CancelReduce())
        self._stop_ranks(restores_initial_state)

    def _stop_ranks(self, restores_initial_state: bool) -> None:
        """End any step or heal, and request each rank's position."""
        self._is_started = False
        self._replay_order: ReplayOrder | None = None
        """It exists during the heal of a group whose updates may run collectives."""
        self._newest_target: StepValue | None = None
        self._target: StepValue | None = None
        """The ranks' target. It stops at the first step that ends the iteration."""
        self._target_warmup: Warmup | None = None
        self._spooled_step = NO_STEP
        self._is_target_saved = False
        self._positions: dict[int, ranks.RankPosition] = {}
        self._reported: Position | None = None
        self._rollback: Gather[ranks.RankPosition] = self._context.create_gather()
        command = ranks.Rollback(
            self._rollback.request_id,
            waits_for_background=True,
            restores_initial_state=restores_initial_state,
        )
        self._context.broadcast_command(command)

    def limit_target(self, saved_step: int, id_number: int) -> None:
        """Keep the ranks from passing `saved_step` or following an abandoned history."""
        target = self._newest_target
        if target and (target.step > max(0, saved_step) or id_number != self._id_number):
            self._stop_ranks(restores_initial_state=False)

    @property
    def transfer(self) -> TransferRecord | None:
        return self._opening.transfer if self._opening else None

    def get_checksums(self) -> Checksums:
        """Return the checksums of the ranks' state, or () if a heal may still replace it."""
        if not self._rollback.is_complete:
            return ()
        checksums = tuple(self._positions[rank].checksum for rank in sorted(self._positions))
        if self._target and checksums != self._target.checksums:
            return ()  # Even after an abort, the ranks install the data that they have fetched.
        return checksums if all(checksums) else ()

    def repeat_position(self) -> None:
        self._reported = None

    def open_transfer(self, message: OpenTransfer) -> None:
        self._opening, self._is_started, self._id_number = message, False, message.id_number
        self._newest_target, self._warmup_request = message.target, message.warmup
        self._is_target_saved = message.checkpoint is not None
        self._min_final_step = message.min_final_step
        self._discard_stale_positions(message.target)

    def _discard_stale_positions(self, new_target: StepValue) -> None:
        """Restart the heal if a rank has reported `new_target`, but is healing to another state."""
        if (target := self._target) and any(
            position.checksum == new_target.checksums[rank] != target.checksums[rank]
            for rank, position in self._positions.items()
        ):
            self._restart_heal()

    def abort_transfers(self, transfer_ids: tuple[str, ...]) -> None:
        if self.transfer and self.transfer.transfer_id in transfer_ids:
            self._opening = None

    def follow_commit(self, message: Follow) -> None:
        if self._newest_target is None or message.target.step >= self._newest_target.step:
            self._newest_target, self._is_target_saved = message.target, True
            self._warmup_request = message.warmup
            self._discard_stale_positions(message.target)

    def handle_reply(self, rank: int, reply: ranks.RankReply) -> None:
        match reply:
            case ranks.RankPosition():
                self._rollback.add_reply(rank, reply.request_id, reply)
                is_current = reply.request_id in (None, self._rollback.request_id)
                if is_current and self._rollback.has_reply(rank):
                    self._positions[rank] = reply
                    if reply.has_replay_mismatch:
                        self._restart_at_snapshot()
            case ranks.Computed() if self._warmup:
                if self._warmup.add_reply(rank, reply.request_id, reply):
                    self._context.record_computation(self._warmup)
                    self._warmup = None
                    self._check.finish_warmup()
            case ranks.ReplayRequested() if self._replay_order:
                self._replay_order.record_request(rank, reply)
            case ranks.WarmupCompared():
                self._check.handle_reply(rank, reply)
            case TransferFailed() if self.transfer:
                if reply.transfer_id == self.transfer.transfer_id:
                    self._context.send_message(reply)

    def _restart_at_snapshot(self) -> None:
        """A snapshot below the target is saved, so the iteration may end on it."""
        self._has_replay_mismatch = True
        self._context.record_replay_mismatch()
        self._restart_heal()

    def _restart_heal(self) -> None:
        newest = self._newest_target, self._is_target_saved
        self._stop_ranks(restores_initial_state=False)
        self._newest_target, self._is_target_saved = newest

    def _start_heal(self, opening: OpenTransfer, target: StepValue) -> None:
        context, snapshot = self._context, opening.transfer.snapshot
        if self._has_replay_mismatch and context.final_step <= snapshot.step < target.step:
            no_updates = ("",) * len(snapshot.checksums)
            target = StepValue(snapshot.step, snapshot.checksums, no_updates)
        self._is_started, self._target, self._target_warmup = True, target, self._warmup_request
        if any(reply.has_collective_update for reply in self._rollback.get_replies()):
            self._replay_order = self._replay_order or ReplayOrder(context)
        replay_round_id = self._replay_order.begin_round() if self._replay_order else 0
        for rank in context.joined_ranks:
            command = ranks.Heal(
                opening.transfer.transfer_id,
                opening.job_id,
                opening.transfer.epoch,
                select_sources(opening.sources, opening.offers, rank),
                opening.transfer.snapshot,
                target,
                opening.checkpoint,
                opening.environment,
                opening.gradient_layouts[rank] if opening.gradient_layouts else "",
                id_number=opening.id_number,
                recorded_id=opening.recorded_id,
                upload=opening.upload,
                is_job_running=opening.warmup is not None,
                has_stage_ended=context.stage_end_step is not None,
                replay_round_id=replay_round_id,
            )
            context.send_command(rank, command)

    def _order_replay(self) -> None:
        if self._replay_order is None or self._target is None:
            return
        positions, target = self._positions, self._target
        # A shard that no update changes has the target's checksum at every step of the replay.
        finished = [
            rank
            for rank, each in positions.items()
            if (each.step, each.checksum) == (target.step, target.checksums[rank])
        ]
        if self._replay_order.advance(finished):
            self._positions = {rank: replace(each, checksum="") for rank, each in positions.items()}

    @property
    def _may_warm_up(self) -> bool:
        """The job is running, so no member waits for a warm-up."""
        context = self._context
        is_requested = self._warmup_request and self._target_warmup and not context.stall_reason
        is_step_left = self._target is not None and self._target.step < context.final_step
        return bool(is_requested and is_step_left)

    @property
    def _is_warmup_due(self) -> bool:
        if self._warmup or self._target is None or not self._may_warm_up:
            return False
        return not self._context.has_computed or self._check.needs_warmup(self._target)

    @property
    def _is_ready(self) -> bool:
        phase = self._check.phase
        is_checking = phase is not CheckPhase.ENDED and self._may_warm_up
        return not (
            self._warmup or self._is_warmup_due or is_checking or phase is CheckPhase.REFUSED
        )

    def _request_check(self, target: StepValue) -> None:
        """Check a process whose own steps have not led to `target`: a new or a rolled back one."""
        context = self._context
        checksums = tuple(reply.checksum for reply in self._rollback.get_replies())
        is_new = not context.has_computed and target.step > 0 and checksums != target.checksums
        if context.has_warmup_check and (is_new or target.step < context.last_member_step):
            context.is_check_due, context.last_member_step = True, target.step
        self._check.start_check()

    def _repeat_warmup(self) -> bool:
        """Return whether the warm-up check keeps the ranks at their target."""
        if not (self._check.is_repeating and self._may_warm_up):
            return False
        assert self._target is not None and self._target_warmup is not None
        if self.get_checksums() != self._target.checksums:
            return self._has_installed_state
        self._check.repeat_warmup(self._target.step + 1, self._target_warmup)
        return True

    @property
    def _has_installed_state(self) -> bool:
        """Every rank has reported a verified step of this heal, or has needed no change."""
        assert self._target is not None
        return all(
            position.checksum == self._target.checksums[rank]
            or (position.request_id is None and position.checksum)
            for rank, position in self._positions.items()
        )

    def _start_warmup(self, opening: OpenTransfer) -> bool:
        """Return False unless all ranks hold the target, which they then compute on."""
        target, warmup = self._target, self._target_warmup
        assert target is not None and warmup is not None
        if self.get_checksums() != target.checksums:
            return False
        self._warmup = self._context.create_gather()
        warmup = self._check.begin_warmup(target, warmup, opening.sources)
        command = create_warmup_command(self._warmup.request_id, target.step + 1, warmup)
        self._context.broadcast_command(command)
        return True

    def _spool_updates(self, newest: StepValue) -> None:
        """Keep the target, on which all ranks warm up. The sources delete updates meanwhile."""
        assert self._target is not None
        if newest.step > max(self._spooled_step, self._target.step):
            self._spooled_step = newest.step
            self._context.broadcast_command(Follow(newest, is_replayed=False))

    def advance(self) -> None:
        context, newest = self._context, self._newest_target
        if not self._rollback.is_complete:
            return
        min_final_step = self._min_final_step if context.stage_end_step is None else 0
        final_step = max(context.final_step, min_final_step)
        if self._opening and newest and not context.is_finished:
            if not self._is_started:
                self._request_check(newest)
                self._start_heal(self._opening, newest)
            elif self._repeat_warmup() or (
                self._is_warmup_due
                and not self._start_warmup(self._opening)
                and self._has_installed_state
            ):
                self._spool_updates(newest)
            elif self._target and self._target.step < min(newest.step, final_step):
                self._target, self._target_warmup = newest, self._warmup_request
                context.broadcast_command(Follow(newest))
        self._order_replay()
        checksums = self.get_checksums()
        is_at_target = self._target is not None and checksums == self._target.checksums
        if (
            self._target
            and self._is_target_saved
            and is_at_target
            and self._target.step >= min_final_step
        ):
            context.finish_at(self._target.step)
        self._report_position(checksums)

    def _get_inherited_step(self) -> int:
        """Ranks whose updates run collectives can replay only from one common step."""
        replies = self._rollback.get_replies()
        steps = {reply.inherited_step for reply in replies}
        is_common_required = any(reply.has_collective_update for reply in replies)
        return NO_STEP if is_common_required and len(steps) > 1 else min(steps)

    def _report_position(self, checksums: Checksums) -> None:
        steps = {position.step for position in self._positions.values()}
        is_at_target = self._target is not None and checksums == self._target.checksums
        is_initial = checksums == tuple(
            "" if reply.is_copied else reply.checksum for reply in self._rollback.get_replies()
        )
        position = Position(
            min(steps),
            checksums if len(steps) == 1 or is_at_target else (),
            self._is_ready,
            max(position.replay_seconds for position in self._positions.values()),
            is_mixed=not (is_initial or is_at_target),
            inherited_step=self._get_inherited_step(),
        )
        if position != self._reported and self._context.is_synchronized:
            self._reported = position
            # A group whose disk hangs must not be admitted again.
            self._context.send_when_durable(position)
