"""A rank's protocol logic: commands and completions in, effects out.

Real, simulated and lightweight members run this machine, and differ only in their workers.
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypeVar

from msgspec.structs import replace

from epochfence.protocol import rank_messages as ranks
from epochfence.protocol.records import ScheduleRevision, StepValue
from epochfence.protocol.schedule import count_batches
from epochfence.protocol.service_messages import CheckpointWritten
from epochfence.rank import effects as work
from epochfence.rank.effects import Completion, RankEffect
from epochfence.state.manifest import UpdateLink

CompletionT = TypeVar("CompletionT", bound=Completion)
_UPDATE_COMPLETIONS = (
    work.RowsSelected,
    work.UpdateObtained,
    work.ReductionFailed,
    work.SummandComputed,
)
_BACKGROUND_COMPLETIONS = frozenset((work.UpdateStored, work.SummandComputed))
_WITHDRAWAL_REASON = "the program withdrew its partial gradients"
_APPLY_COMPLETIONS = (work.StateHashed, work.UpdateStored)


@dataclass(slots=True)
class _AppliedStep:
    """From the command to apply an update until that step is saved or restored."""

    request_id: int
    """Of the command that the next Applied answers."""
    update: Any
    hashed: work.StateHashed | None = None
    stored: work.UpdateStored | None = None
    speculation_id: int | None = None
    """The request of the computation that runs on this step."""


class RankMachine:
    """Execute `take_effects` in order after every call."""

    def __init__(self, rank: int, *, has_summand: bool = False) -> None:
        self._rank, self._has_summand = rank, has_summand
        self.epoch: ranks.EnterEpoch | None = None
        self.head: StepValue | None = None
        """The last saved step, while the rank is a member."""
        self.computed_layout: str | None = None
        """The digest of the program's gradient layout, once it has computed."""
        self.knows_saved_step = False
        """The rank has heard of a saved step, so it keeps no copy of its initial state."""
        self._effects: list[RankEffect] = []
        self._handlers: dict[tuple[type[Completion], int], Callable[[Any], None]] = {}
        """By the type and request of each completion that is still expected."""
        self._has_layout = False
        self._reduce: ranks.Reduce | None = None
        self._deferred_reduce: ranks.Reduce | None = None
        self._gradient: work.GradientStarted | None = None
        self._previous_gradient: work.GradientStarted | None = None
        """A retry may still ask for it. The worker knows whether it was overwritten."""
        self._pending_scatter: ranks.StartScatter | None = None
        """It waits for the first part of its gradient."""
        self._last_operation: tuple[int, int, int] | None = None
        """The epoch, attempt and step of the last all-reduce, which cannot start twice."""
        self._reduced_operation: tuple[int, int, int] | None = None
        """The last one that had outputs."""
        self._scattered: work.GradientStarted | None = None
        """The input of the last all-reduce while it only exchanges operands."""
        self._update: Any = None
        self._applied: _AppliedStep | None = None
        self._background: set[tuple[type[Completion], int]] = set()
        """Running work that can hang: writes and the program's `compute_summand`."""
        self._withheld_position: ranks.RankPosition | None = None

    @property
    def applied_step(self) -> int | None:
        return self.head.step + 1 if self.head and self._applied else None

    def take_effects(self) -> list[RankEffect]:
        effects, self._effects = self._effects, []
        return effects

    def handle_completion(self, completion: Completion) -> None:
        """The one place that drops the completion of a superseded request."""
        key = (type(completion), completion.request_id)
        self._background.discard(key)
        if handler := self._handlers.pop(key, None):
            handler(completion)
        if self._withheld_position and not self._background:
            self._send_reply(self._withheld_position)
            self._withheld_position = None

    def handle_command(self, command: ranks.RankCommand) -> None:
        # Every step has these four commands, and a class pattern takes several times as long.
        if type(command) is ranks.Compute:
            self._start_computation(command)
        elif type(command) is ranks.Reduce:
            self._start_reduce(command)
        elif type(command) is ranks.Apply:
            self._apply_update(command)
        elif type(command) is ranks.CommitStep:
            self._save_step(command)
        else:
            self._handle_rare_command(command)

    def _handle_rare_command(self, command: ranks.RankCommand) -> None:
        match command:
            case ranks.EnterEpoch():
                self._enter_epoch(command)
            case ScheduleRevision():
                # A rank that has just replaced another one is in no epoch.
                self.epoch = self.epoch and replace(self.epoch, schedule=command.schedule)
            case ranks.FetchUpdate():
                self._start_download(command)
            case ranks.StartScatter():
                self._pending_scatter = command
                self._effects.append(command)
                self._start_scatter()
            case ranks.RepairReduce():
                self._start_repair(command)
            case ranks.CancelReduce():
                self._forget_update()
                self._pending_scatter = self._scattered = None
                self._effects.append(command)
            case ranks.StoreStep():
                self._store_step(command)
            case ranks.Rollback():
                self._restore_state(command)
            case ranks.WriteStripe():
                effect = work.StoreCheckpoint(
                    command.checkpoint_id, command.snapshot, command.stripe
                )
                self._store_checkpoint(effect, CheckpointWritten(command.checkpoint_id))
            case ranks.Heal(checkpoint=checkpoint):
                self.knows_saved_step |= checkpoint is not None
                self._effects.append(command)
            case _:
                self._effects.append(command)

    def _send_reply(self, reply: ranks.RankReply) -> None:
        self._effects.append(work.SendReply(reply))

    def _await_completion(
        self, kind: type[CompletionT], request_id: int, handler: Callable[[CompletionT], None]
    ) -> None:
        self._handlers[kind, request_id] = handler
        if kind in _BACKGROUND_COMPLETIONS:
            self._background.add((kind, request_id))

    def _supersede_requests(self, *kinds: type[Completion]) -> None:
        self._handlers = {key: f for key, f in self._handlers.items() if key[0] not in kinds}

    def _enter_epoch(self, command: ranks.EnterEpoch) -> None:
        self.epoch, self.head = command, command.value
        self._pending_scatter = self._scattered = None
        self._effects.append(command)
        self._supersede_requests(work.LayoutObtained, work.RowsSelected)
        if command.gradient_layout and not self._has_layout:
            self._effects.append(work.FetchLayout(command.epoch, command.gradient_layout))
            self._await_completion(work.LayoutObtained, command.epoch, self._adopt_layout)

    def _adopt_layout(self, _: Completion) -> None:
        self._has_layout = True
        if self._deferred_reduce:
            self._start_reduce(self._deferred_reduce)

    def _hold_gradient(self, started: work.GradientStarted) -> None:
        """This runs again if the program withdraws its parts and hands over others."""
        self._await_completion(work.GradientStarted, started.request_id, self._hold_gradient)
        if (reduce := self._reduce) and reduce.compute_request_id == started.request_id:
            self._forget_update()
            self._send_reply(ranks.ReduceError(reduce.request_id, (), _WITHDRAWAL_REASON, False))
        if self._gradient and self._gradient.request_id != started.request_id:
            self._previous_gradient = self._gradient
        self._gradient = started
        self._adopt_layout(started)
        self._start_scatter()

    def _start_computation(self, command: ranks.Compute) -> None:
        if command.is_check:
            self._effects.append(command)
            return
        verdicts: list[bool] = []
        unverified: list[work.GradientStored] = []
        digested = [work.BatchDigested(command.request_id, "")]

        def release_if_valid(is_valid: bool) -> None:
            """Only a complete, finite gradient of a verified state may reach an update."""
            verdicts.append(is_valid)
            held = self._gradient
            if verdicts == [True, True] and held and held.request_id == command.request_id:
                self._effects.append(work.ReleaseGradient(held.gradient))

        def report_gradient(stored: work.GradientStored) -> None:
            # A heal repairs a corrupt state, so its digest must not fail an audit.
            if command.is_audited and not verdicts:
                unverified.append(stored)
                return
            self._handlers.pop((work.GradientStarted, stored.request_id), None)
            self.computed_layout = stored.layout
            result = (stored.is_finite, stored.compute_seconds, stored.layout, digested[-1].digest)
            self._send_reply(ranks.Computed(stored.request_id, *result))
            self._adopt_layout(stored)
            release_if_valid(stored.is_finite)

        def report_verification(ended: work.VerificationEnded) -> None:
            self._send_reply(
                ranks.StateVerified(ended.request_id, ended.is_intact, ended.modification)
            )
            release_if_valid(ended.is_intact)
            if unverified:
                report_gradient(unverified.pop())

        self._effects.append(command)
        if not command.is_warmup:
            self._await_completion(work.GradientStarted, command.request_id, self._hold_gradient)
        if command.is_audited:
            self._await_completion(work.BatchDigested, command.request_id, digested.append)
        self._await_completion(work.GradientStored, command.request_id, report_gradient)
        self._await_completion(work.VerificationEnded, command.request_id, report_verification)
        if command.is_speculative and self._applied:
            self._applied.speculation_id = command.request_id

    # Obtaining the update.

    def _forget_update(self) -> None:
        self._update = self._reduce = self._deferred_reduce = None
        self._supersede_requests(*_UPDATE_COMPLETIONS)

    def _start_scatter(self) -> None:
        command, gradient = self._pending_scatter, self._gradient
        if not (command and gradient and gradient.request_id == command.compute_request_id):
            return
        assert self.epoch is not None
        self._pending_scatter, operation = None, (self.epoch.epoch, command.attempt, command.step)
        if operation != self._last_operation:
            self._last_operation, self._scattered = operation, gradient
            arguments = (self.epoch.schedule, gradient.gradient, command.may_be_outlier)
            reduction = work.ReduceGradient(
                gradient.request_id, command.step, command.attempt, *arguments
            )
            self._effects.append(work.ScatterGradient(reduction))

    def _start_reduce(self, command: ranks.Reduce) -> None:
        assert self.epoch is not None
        self._forget_update()
        self._pending_scatter, gradient = None, self._gradient
        if gradient is None or gradient.request_id != command.compute_request_id:
            gradient = self._previous_gradient
        gradient = gradient if command.is_contributor else None
        started_id = gradient.request_id if gradient else None
        if not self._has_layout or started_id != command.compute_request_id:
            self._deferred_reduce = command
            return
        operation = (self.epoch.epoch, command.attempt, command.step)
        is_scattered = operation == self._last_operation
        scattered, self._scattered, self._last_operation = self._scattered, None, operation
        if is_scattered and (scattered is None or scattered is not gradient):
            # The peers already have operands of another gradient for this attempt.
            self._send_reply(ranks.ReduceError(command.request_id, (), _WITHDRAWAL_REASON, False))
            return
        self._reduce = command
        self._effects.append(
            work.ReduceGradient(
                command.request_id,
                command.step,
                command.attempt,
                self.epoch.schedule,
                gradient.gradient if gradient else None,
                command.may_be_outlier,
                is_scattered,
            )
        )
        self._await_update(command.request_id)
        self._await_completion(work.RowsSelected, command.request_id, self._reduce_rows)
        self._reduced_operation = operation

    def _start_repair(self, command: ranks.RepairReduce) -> None:
        self._forget_update()
        if self.epoch and self._reduced_operation == (
            self.epoch.epoch,
            command.attempt,
            command.step,
        ):
            self._effects.append(work.RepairUpdate(command.request_id, command.lost_groups))
            self._await_update(command.request_id)
        else:
            reason = "its all-reduce had not started"
            self._send_reply(ranks.ReduceError(command.request_id, (), reason, False))

    def _await_update(self, request_id: int) -> None:
        handler = self._start_summand if self._has_summand else self._hold_update
        self._await_completion(work.UpdateObtained, request_id, handler)
        self._await_completion(work.ReductionFailed, request_id, self._report_failure)

    def _report_failure(self, failure: work.ReductionFailed) -> None:
        flags = (failure.is_link_fault, failure.is_outlier, failure.is_corrupt)
        self._send_reply(
            ranks.ReduceError(
                failure.request_id, failure.peers, failure.reason, *flags, failure.is_result_lost
            )
        )

    def _reduce_rows(self, selected: work.RowsSelected) -> None:
        self._effects.append(work.ReduceRows(selected.rows))

    def _start_download(self, command: ranks.FetchUpdate) -> None:
        self._forget_update()
        self._pending_scatter = self._scattered = None
        checksum = command.value.update_checksums[self._rank]
        self._effects.append(work.DownloadUpdate(command.request_id, checksum, command.sources))
        self._await_completion(work.UpdateObtained, command.request_id, self._hold_update)

    def _start_summand(self, obtained: work.UpdateObtained) -> None:
        self._effects.append(work.ComputeSummand(obtained.request_id, obtained.update))
        self._await_completion(
            work.SummandComputed,
            obtained.request_id,
            lambda computed: self._hold_update(obtained, computed.summand),
        )

    def _hold_update(self, obtained: work.UpdateObtained, summand: float | None = None) -> None:
        self._update = obtained.update
        self._send_reply(ranks.Reduced(obtained.request_id, summand, obtained.is_resumable))

    # Applying and storing it.

    def _apply_update(self, command: ranks.Apply) -> None:
        assert self.head is not None and self.epoch is not None and self._update is not None
        link = UpdateLink(
            command.step,
            self.head.checksums[self._rank],
            self.head.update_checksums[self._rank],
            count_batches(self.epoch.schedule, command.step),
            command.group_sum,
        )
        update, self._update = self._update, None
        self._applied = _AppliedStep(command.request_id, update)
        is_single_group = len(self.epoch.peers) == 1
        self._effects.append(
            work.ApplyUpdate(
                command.request_id, update, link, command.stripe, is_single_group, command.may_fail
            )
        )
        self._await_completion(work.StateHashed, command.request_id, self._record_result)
        self._await_completion(work.UpdateStored, command.request_id, self._record_result)

    def _store_step(self, command: ranks.StoreStep) -> None:
        assert self.head is not None
        request_id = command.request_id
        if command.step == 0:
            reply = ranks.Applied(request_id, self.head.checksums[self._rank], "")
            effect = work.StoreCheckpoint(request_id, self.head.snapshot, command.stripe)
            self._store_checkpoint(effect, reply)
            return
        applied = self._applied
        assert applied is not None
        applied.request_id, applied.stored = request_id, None
        self._supersede_requests(work.UpdateStored)
        self._effects.append(
            work.StoreUpdate(request_id, command.step, applied.update, command.stripe)
        )
        self._await_completion(work.UpdateStored, request_id, self._record_result)

    def _record_result(self, completion: work.StateHashed | work.UpdateStored) -> None:
        applied = self._applied
        assert applied is not None
        if isinstance(completion, work.StateHashed):
            applied.hashed = completion
        else:
            applied.stored = completion
        if applied.hashed and (stored := applied.stored):
            self._send_reply(
                ranks.Applied(
                    applied.request_id,
                    applied.hashed.checksum,
                    stored.checksum,
                    stored.byte_count,
                    stored.sync_seconds or 0.0,
                    is_stored=stored.sync_seconds is not None,
                    apply_seconds=applied.hashed.apply_seconds,
                )
            )

    def _store_checkpoint(self, effect: work.StoreCheckpoint, reply: ranks.RankReply) -> None:
        self._supersede_requests(work.CheckpointStored)
        self._effects.append(effect)
        self._await_completion(
            work.CheckpointStored, effect.request_id, lambda _: self._send_reply(reply)
        )

    # The end of an applied step.

    def _save_step(self, command: ranks.CommitStep) -> None:
        value, applied = command.value, self._applied
        self.head, self.knows_saved_step = value, True
        self._effects.append(command)
        # A rank that joined after the step was applied has nothing to save.
        hashed = applied.hashed if applied else None
        if hashed is None or hashed.checksum != value.checksums[self._rank]:
            return
        assert self.epoch is not None
        self._applied = None
        self._supersede_requests(*_APPLY_COMPLETIONS)
        schedule = self.epoch.schedule
        self._effects.append(
            work.SaveState(value.step, command.epoch, hashed.checksum, hashed.state, schedule)
        )

    def _restore_state(self, command: ranks.Rollback) -> None:
        def report_position(restored: work.StateRestored) -> None:
            position = ranks.RankPosition(
                restored.step,
                restored.checksum,
                restored.request_id,
                is_copied=restored.is_copied,
                has_collective_update=restored.has_collective_update,
                inherited_step=restored.inherited_step,
            )
            if command.waits_for_background:
                self._withheld_position = position
            else:
                self._send_reply(position)

        if self._scattered:
            self._effects.append(ranks.CancelReduce())
        self._pending_scatter = self._scattered = None
        applied, self._applied, self._withheld_position = self._applied, None, None
        self._supersede_requests(*_APPLY_COMPLETIONS)
        if applied:  # The training thread discards that gradient, so no completion follows.
            self._handlers = {
                key: f for key, f in self._handlers.items() if key[1] != applied.speculation_id
            }
        self._effects.append(
            work.RestoreState(
                command.request_id,
                applied is not None,
                command.restores_initial_state,
                command.skipped_request_id,
            )
        )
        self._await_completion(work.StateRestored, command.request_id, report_position)
