"""The leader's logic while its group is a member of an epoch."""

import math
from dataclasses import dataclass
from enum import Enum, auto

from msgspec.structs import replace

from epochfence.group.context import Gather, GroupContext
from epochfence.protocol import rank_messages as ranks
from epochfence.protocol.adoption import has_same_update
from epochfence.protocol.records import (
    NO_STEP,
    Acknowledgement,
    CommitRecord,
    Directory,
    EpochRecord,
    ProgressRecord,
    ScheduleRevision,
    StepValue,
    find_stripe,
)
from epochfence.protocol.schedule import (
    count_batches_before,
    count_contributors,
    find_suspect,
    get_batch_index,
    select_warmup_batch,
)
from epochfence.protocol.service_messages import (
    Acknowledge,
    Directive,
    GradientRejected,
    ReduceFailed,
    StorageFailed,
    ToService,
    UpdateAbsent,
)
from epochfence.protocol.stripe_sources import select_sources


class AttemptPhase(Enum):
    COMPUTING = auto()
    REDUCING = auto()
    APPLYING = auto()
    REPORTED = auto()
    """The attempt's outcome is with the service: an acknowledgement or a failure."""


@dataclass(slots=True)
class Gradient:
    step: int
    batch_index: int | None
    """None for a warm-up step."""
    computed: Gather[ranks.Computed]
    verified: Gather[ranks.StateVerified]
    is_outlier: bool = False
    computed_at: float = math.inf
    reduced_at: float = 0.0


def _add_summands(summands: list[float]) -> float:
    try:
        return math.fsum(summands)
    except (OverflowError, ValueError):  # The sum overflows, or has infinities of both signs.
        return sum(summands)


class StepDriver:
    """Lives from the group's admission to its exclusion."""

    def __init__(
        self, context: GroupContext, epoch: EpochRecord, directory: Directory, directive: Directive
    ) -> None:
        self._context = context
        self._directory: Directory = {}
        self.commit = directive.commit
        self.attempt = directive.attempt
        self._set_hold(directive)
        self._phase = AttemptPhase.COMPUTING
        self._gradient: Gradient | None = None
        self._next_gradient: Gradient | None = None
        self._reduced: Gather[ranks.Reduced] | None = None
        self._applied: Gather[ranks.Applied] | None = None
        self._is_applied = False
        self._value: StepValue | None = None
        """The result of the applied step, once every rank has its checksum."""
        self._outcome: ToService | None = None
        self.has_stage_mismatch = False
        """It has not reproduced a later stage's adopted step, and must leave the epoch."""
        self._enter_epoch(epoch, directory, directive)

    @property
    def step(self) -> int:
        """The first unsaved step."""
        return (self.commit.value.step if self.commit else NO_STEP) + 1

    @property
    def attempt_order(self) -> tuple[int, int, int]:
        """The epoch, step and number of the current attempt."""
        return (self.epoch.number, self.step, self.attempt)

    @property
    def is_reducing(self) -> bool:
        return self._phase is AttemptPhase.REDUCING

    def is_waiting(self, are_ranks_blocked: bool) -> bool:
        """Return whether only other groups or the service keep this group from progressing."""
        if self._phase is AttemptPhase.COMPUTING:
            return self._is_held and are_ranks_blocked
        if self.is_reducing:
            # A rank withholds a part of its gradient until it has verified its state.
            return self._gradient is None or self._gradient.verified.is_complete
        return self._phase is AttemptPhase.REPORTED and are_ranks_blocked

    def _get_adopted_value(self) -> StepValue | None:
        adopted = self.epoch.adopted
        return adopted.value if adopted and adopted.value.step == self.step else None

    @property
    def _is_step_of_later_stage(self) -> bool:
        return bool(self._get_adopted_value()) and self._context.is_in_earlier_stage(self.commit)

    def _get_batch_index(self, step: int) -> int | None:
        return get_batch_index(self._schedule, step, self._context.group)

    def _enter_epoch(self, epoch: EpochRecord, additions: Directory, directive: Directive) -> None:
        layouts = directive.gradient_layouts
        self.epoch, self._is_layout_served = epoch, bool(layouts)
        self._schedule = epoch.schedule
        self._offers = directive.offers
        known = self._directory | additions
        self._directory = {group: known[group] for group in epoch.groups}
        head = self.commit.value if self.commit else self._get_adopted_value()
        assert head is not None
        for rank in self._context.joined_ranks:
            peers = {group: addresses[rank] for group, addresses in self._directory.items()}
            layout = layouts[rank] if layouts else ""
            command = ranks.EnterEpoch(
                epoch.job.job_id,
                epoch.number,
                peers,
                epoch.schedule,
                head,
                layout,
                epoch.job.fork,
                epoch.job.id_number,
            )
            self._context.send_command(rank, command)
        if directive.revision:  # The group has missed the epoch's first directive.
            self._revise_schedule(directive.revision)

    def commit_step(self, commit: CommitRecord | None) -> None:
        """Adopt `commit` if it saves the step that this group has acknowledged."""
        if commit is None or commit.value != self._value:
            return
        # Another epoch may have reached equal bytes with other contributors.
        if commit.epoch != self.epoch.number and self._get_adopted_value() is None:
            return
        self.commit = commit
        # The next acknowledgement syncs it. Until then the last one stands for this step.
        self._context.progress = replace(self._context.progress, commit=commit)
        self._context.broadcast_command(ranks.CommitStep(commit.value, commit.epoch))
        self._gradient, self._next_gradient = self._next_gradient, None
        self._is_applied, self._value, self._applied = False, None, None
        self._reset_attempt()

    def _reset_attempt(self) -> None:
        if self.is_reducing:
            self._context.broadcast_command(ranks.CancelReduce())
        self._phase = AttemptPhase.COMPUTING
        self._reduced = self._outcome = None

    def _set_hold(self, directive: Directive) -> None:
        self._is_held = directive.is_held or directive.is_closing
        self._is_closing = self._is_answer_due = directive.is_closing

    def handle_directive(self, directive: Directive, epoch: EpochRecord) -> None:
        self._set_hold(directive)
        if (epoch.number, directive.attempt) == (self.epoch.number, self.attempt):
            return
        previous_attempt, self.attempt = self.attempt, directive.attempt
        if epoch.number != self.epoch.number and isinstance(self._outcome, GradientRejected):
            self._gradient = None  # If the batch is issued to this group again, it is recomputed.
        self._reset_attempt()
        is_adopted = epoch.adopted is not None and epoch.adopted.value.step == self.step
        if self._is_applied and (self.attempt or not is_adopted):
            self._start_rollback()
        if epoch.number != self.epoch.number:
            self._enter_epoch(epoch, directive.addresses or {}, directive)
        elif directive.revision and directive.revision.attempt > previous_attempt:
            self._revise_schedule(directive.revision)

    def _revise_schedule(self, revision: ScheduleRevision) -> None:
        context, self._schedule = self._context, revision.schedule
        # Writes are ordered, so this one is durable before the next acknowledgement.
        context.persist_record(replace(context.membership, revision=revision))
        context.broadcast_command(revision)
        if context.group in revision.rejected_groups:
            self._gradient = None

    def _start_rollback(self) -> None:
        # Of several ranks, one may have started the step and wait for the others in a collective.
        skipped = self._next_gradient if self._context.group_size == 1 else None
        skipped_id = skipped.computed.request_id if skipped else None
        gather: Gather[ranks.RankPosition] = self._context.create_gather()
        command = ranks.Rollback(gather.request_id, skipped_request_id=skipped_id)
        self._context.broadcast_command(command)
        self._is_applied, self._value, self._applied, self._next_gradient = False, None, None, None

    def repeat_outcome(self) -> None:
        if self._outcome is not None:
            self._context.send_when_durable(self._outcome)

    def _report_outcome(self, outcome: ToService) -> None:
        self._phase, self._outcome = AttemptPhase.REPORTED, outcome
        if self._context.is_synchronized:
            self.repeat_outcome()

    def _start_compute(self, step: int, batch_index: int | None) -> Gradient:
        schedule = self._schedule
        computed: Gather[ranks.Computed] = self._context.create_gather()
        verified: Gather[ranks.StateVerified] = Gather(computed.request_id, computed.rank_count)
        command = ranks.Compute(
            computed.request_id,
            step,
            select_warmup_batch(schedule, step) if batch_index is None else batch_index,
            is_warmup=batch_index is None,
            is_speculative=self._is_applied,
            contributor_count=count_contributors(schedule, step),
            consumed_batch_count=count_batches_before(schedule, step),
        )
        self._context.broadcast_command(command)
        return Gradient(step, batch_index, computed, verified)

    def advance(self) -> None:
        self._advance_attempt()
        if self._is_answer_due and not self._will_acknowledge():
            self._is_answer_due = False
            self._context.send_message(UpdateAbsent(*self.attempt_order))

    def _will_acknowledge(self) -> bool:
        if self._phase is AttemptPhase.REPORTED:
            return isinstance(self._outcome, Acknowledge)
        return self._is_applied or self._phase is AttemptPhase.APPLYING

    def _is_gradient_rejected(self) -> bool:
        gradient = self._gradient
        if gradient is None or (
            not gradient.is_outlier and all(r.is_finite for r in gradient.computed.replies.values())
        ):
            return False
        is_scheduled = gradient.batch_index == self._get_batch_index(self.step)
        is_contributed = gradient.batch_index is not None and not self._get_adopted_value()
        return gradient.computed.is_complete and is_scheduled and is_contributed

    def _advance_attempt(self) -> None:
        context, step = self._context, self.step
        if self.is_reducing and self._reduced and self._reduced.is_complete and not self._is_held:
            self._start_apply(self._reduced.get_replies())
        if self.is_reducing and self._is_gradient_rejected():
            context.broadcast_command(ranks.CancelReduce())
            self._phase = AttemptPhase.COMPUTING
        if self._phase is not AttemptPhase.COMPUTING:
            return
        if adopted := self._get_adopted_value():
            self._start_adopted_step(adopted)
            return
        if step > context.final_step:
            context.finish_at(step - 1)
            return
        batch_index = self._get_batch_index(step)
        # A member with weight zero needs the gradient's layout. If no peer has one yet, the peers
        # are in their first computation too, so this warm-up delays nobody.
        if batch_index is not None or not (context.has_computed or self._is_layout_served):
            gradient = self._gradient
            if gradient is None or (gradient.step, gradient.batch_index) != (step, batch_index):
                gradient = self._gradient = self._start_compute(step, batch_index)
            # A program may declare inputs during its first computation.
            if not context.has_computed:
                return
        if self._gradient and self._is_gradient_rejected():
            if self._is_closing or not self._is_held:
                self._report_outcome(
                    GradientRejected(*self.attempt_order, self._gradient.is_outlier)
                )
            return
        contributed = self._gradient if batch_index is not None else None
        suspect = find_suspect(self._schedule, batch_index)
        if not self._is_held:
            self._phase, self._reduced = AttemptPhase.REDUCING, context.create_gather()
            context.broadcast_command(
                ranks.Reduce(
                    self._reduced.request_id,
                    self.epoch.number,
                    step,
                    self.attempt,
                    is_contributor=batch_index is not None,
                    compute_request_id=contributed.computed.request_id if contributed else None,
                    may_be_outlier=suspect is not None
                    and suspect.fault == "outlier"
                    and suspect.groups[-1] != context.group,
                )
            )

    def _start_adopted_step(self, value: StepValue) -> None:
        context = self._context
        if self._is_applied and self._value is None:
            return  # The checksum of the update that is being applied is not known yet.
        if self._is_applied and self._value and not has_same_update(self._value, value):
            self._start_rollback()
        if value.step == 0 or self._is_applied:
            self._phase, self._applied = AttemptPhase.APPLYING, context.create_gather()
            stripe = find_stripe(self.epoch.holders, context.group)
            context.broadcast_command(ranks.StoreStep(self._applied.request_id, value.step, stripe))
            return
        if self._is_held:
            return
        self._phase, self._reduced = AttemptPhase.REDUCING, context.create_gather()
        others = {g: peers for g, peers in self._directory.items() if g != context.group}
        for rank in context.joined_ranks:
            sources = select_sources(others, self._offers, rank)
            context.send_command(rank, ranks.FetchUpdate(self._reduced.request_id, value, sources))

    def gather_reply(self, rank: int, reply: ranks.RankReply, now: float) -> bool:
        """Record a Computed, Reduced or Applied. Return whether it completes its command."""
        if type(reply) is ranks.Computed:
            for gradient in (self._next_gradient, self._gradient):
                if gradient and gradient.computed.add_reply(rank, reply.request_id, reply):
                    gradient.computed_at = now
                    self._context.record_computation(gradient.computed.get_replies())
                    return True
        elif type(reply) is ranks.Reduced and self._reduced and self.is_reducing:
            if self._gradient:
                self._gradient.reduced_at = now
            return self._reduced.add_reply(rank, reply.request_id, reply)
        elif (
            type(reply) is ranks.Applied
            and self._applied
            and self._applied.add_reply(rank, reply.request_id, reply)
        ):
            self._finish_apply(self._applied.get_replies())
            return True
        return False

    def handle_reply(self, rank: int, reply: ranks.RankReply) -> None:
        match reply:
            case ranks.StateVerified() if self._gradient:
                self._gradient.verified.add_reply(rank, reply.request_id, reply)
            case ranks.ReduceError() if self._reduced and self.is_reducing:
                if (
                    reply.request_id == self._reduced.request_id
                    and reply.is_outlier
                    and self._gradient
                ):
                    self._gradient.is_outlier = True
                elif reply.request_id == self._reduced.request_id:
                    if reply.is_corrupt:
                        self._gradient = None
                    self._context.broadcast_command(ranks.CancelReduce())
                    failure = ReduceFailed(
                        *self.attempt_order, reply.peers, reply.reason, reply.is_link_fault
                    )
                    self._report_outcome(failure)
            case StorageFailed() if self._phase is AttemptPhase.APPLYING:
                # The write may have been this attempt's, which then gets no other outcome.
                self._outcome = reply

    def _start_apply(self, replies: list[ranks.Reduced]) -> None:
        context, step = self._context, self.step
        summands = [reply.summand for reply in replies if reply.summand is not None]
        self._phase, self._applied = AttemptPhase.APPLYING, context.create_gather()
        self._is_applied = True
        stripe = find_stripe(self.epoch.holders, context.group)
        group_sum = _add_summands(summands) if summands else None
        may_fail = self._is_step_of_later_stage
        command = ranks.Apply(self._applied.request_id, step, stripe, group_sum, may_fail)
        context.broadcast_command(command)
        batch_index = self._get_batch_index(step + 1)
        if step < context.final_step and batch_index is not None:
            self._next_gradient = self._start_compute(step + 1, batch_index)

    def _finish_apply(self, replies: list[ranks.Applied]) -> None:
        value = self._value = StepValue(
            self.step,
            tuple(reply.checksum for reply in replies),
            tuple(reply.update_checksum for reply in replies),
        )
        if self._is_step_of_later_stage and value != self._get_adopted_value():
            # Equal acknowledgements of this result could outvote the right one.
            self.has_stage_mismatch = self._context.has_other_update = True
        elif value.step and not all(value.update_checksums):
            self._start_rollback()
            self._phase = AttemptPhase.COMPUTING
            if not self._get_adopted_value():
                reason = "its update changed in memory"
                self._report_outcome(ReduceFailed(*self.attempt_order, (), reason))
        elif self._phase is AttemptPhase.APPLYING:  # Otherwise the stripes are an earlier epoch's.
            self._phase = AttemptPhase.REPORTED
            if all(reply.is_stored for reply in replies):
                self._acknowledge_step(value, replies)

    def _acknowledge_step(self, value: StepValue, replies: list[ranks.Applied]) -> None:
        step = value.step
        batch_index = self._get_batch_index(step)
        durations, wait_seconds = [0.0], 0.0
        if self._gradient and batch_index is not None and not self._get_adopted_value():
            batch_index = self._gradient.batch_index
            durations = [reply.compute_seconds for reply in self._gradient.computed.get_replies()]
            wait_seconds = max(0.0, self._gradient.reduced_at - self._gradient.computed_at)
        revision = self._context.membership.revision
        acknowledgement = Acknowledgement(
            value, self.epoch.number, self.attempt, batch_index, revision.attempt if revision else 0
        )
        first_seconds = max(
            self._context.progress.first_compute_seconds, self._context.compute_times.first_seconds
        )
        self._context.persist_record(ProgressRecord(self.commit, acknowledgement, first_seconds))
        self._report_outcome(
            Acknowledge(
                acknowledgement,
                max(reply.update_bytes for reply in replies),
                max(durations),
                durations.index(max(durations)),
                max(reply.sync_seconds for reply in replies),
                not self._context.compute_times.last_seconds,
                apply_seconds=max(reply.apply_seconds for reply in replies),
                reduce_wait_seconds=wait_seconds,
            )
        )
