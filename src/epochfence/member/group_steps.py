"""The leader's logic while its group is a member of an epoch."""

import math
from dataclasses import dataclass
from enum import Enum, auto

from epochfence.member.group_context import Gather, GroupContext
from epochfence.protocol import rank_messages as ranks
from epochfence.protocol.records import (
    NO_STEP,
    Acknowledgement,
    CommitRecord,
    Directory,
    EpochRecord,
    ProgressMemory,
    StepValue,
    find_stripe,
)
from epochfence.protocol.schedule import count_batches_before, count_contributors, get_batch_index
from epochfence.protocol.service_messages import (
    AbortedResult,
    Acknowledge,
    Directive,
    GradientRejected,
    GradientVerified,
    ReduceFailed,
    StageReport,
    StorageFailed,
    ToService,
)

MIN_VERIFIED_COMPUTE_SECONDS = 0.05
MAX_VERIFICATION_SHARE = 0.2
"""The limit of a checksum's duration, relative to the all-reduce's. It bounds the slowdown of an
all-reduce that is limited by memory bandwidth."""


class Stage(Enum):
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
    verified: Gather[ranks.StateVerified] | None
    """None if the ranks do not verify their states after this computation."""


class StepDriver:
    """Lives from the group's admission to its exclusion."""

    def __init__(
        self, context: GroupContext, epoch: EpochRecord, directory: Directory, directive: Directive
    ) -> None:
        self._context = context
        self._directory: Directory = {}
        self.commit = directive.commit
        self.attempt = directive.attempt
        self._is_held = directive.is_held
        self._stage = Stage.COMPUTING
        self._gradient: Gradient | None = None
        self._next_gradient: Gradient | None = None
        self._reduced: Gather[ranks.Reduced] | None = None
        self._applied: Gather[ranks.Applied] | None = None
        self._is_applied = False
        self._checksum_seconds = math.inf
        self._should_verify = False
        self._value: StepValue | None = None
        """The result of the applied step, once every rank has its checksum."""
        self._outcome: ToService | None = None
        self._rollbacks: dict[tuple[int, int], Gather[ranks.RankPosition]] = {}
        """By the epoch and attempt that they undid, since the gradients were computed."""
        self._enter_epoch(epoch, directory)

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
        return self._stage is Stage.REDUCING

    @property
    def _verified(self) -> Gather[ranks.StateVerified] | None:
        return self._gradient.verified if self._gradient else None

    def is_waiting(self, are_ranks_blocked: bool) -> bool:
        """Return whether only other groups or the service keep this group from progressing."""
        if self._stage is Stage.COMPUTING:
            return self._is_held and are_ranks_blocked
        if self.is_reducing:
            # A rank withholds a part of its gradient until it has verified its state.
            return self._verified is None or self._verified.is_complete
        return self._stage is Stage.REPORTED and are_ranks_blocked

    def _get_carried_value(self) -> StepValue | None:
        carried = self.epoch.carried
        return carried.value if carried and carried.value.step == self.step else None

    def _get_batch_index(self, step: int) -> int | None:
        return get_batch_index(self.epoch.schedule, step, self._context.group)

    def _enter_epoch(self, epoch: EpochRecord, additions: Directory) -> None:
        self.epoch = epoch
        known = self._directory | additions
        self._directory = {group: known[group] for group in epoch.groups}
        head = self.commit.value if self.commit else self._get_carried_value()
        assert head is not None
        for rank in self._context.joined_ranks:
            peers = {group: addresses[rank] for group, addresses in self._directory.items()}
            command = ranks.EnterEpoch(epoch.job.job_id, epoch.number, peers, epoch.schedule, head)
            self._context.send_command(rank, command)

    def promote_step(self, commit: CommitRecord | None) -> None:
        """Adopt `commit` if it saves the step that this group has acknowledged."""
        if commit is None or commit.value != self._value:
            return
        # Another epoch may have reached equal bytes with other contributors.
        if commit.epoch != self.epoch.number and self._get_carried_value() is None:
            return
        self.commit = commit
        # The next acknowledgement syncs it. Until then the last one stands for this step.
        self._context.progress = ProgressMemory(commit, self._context.progress.acknowledgement)
        self._context.broadcast_command(ranks.Promote(commit.value, commit.epoch))
        self._gradient, self._next_gradient = self._next_gradient, None
        self._is_applied, self._value = False, None
        self._rollbacks.clear()
        self._reset_attempt()

    def _reset_attempt(self) -> None:
        if self.is_reducing:
            self._context.broadcast_command(ranks.CancelReduce())
        self._stage = Stage.COMPUTING
        self._reduced = self._applied = self._outcome = None

    def handle_directive(self, directive: Directive, epoch: EpochRecord) -> None:
        self._is_held = directive.is_held
        if (epoch.number, directive.attempt) == (self.epoch.number, self.attempt):
            return
        aborted = (self.epoch.number, self.attempt)
        self.attempt = directive.attempt
        self._reset_attempt()
        carried = epoch.carried.value if epoch.carried else None
        if self._is_applied and (
            directive.discards_gradients or self._value != carried or not carried
        ):
            self._start_rollback(aborted)
        if directive.discards_gradients:
            self._gradient = None
            self._rollbacks.clear()
        if epoch.number != self.epoch.number:
            self._enter_epoch(epoch, directive.addresses or {})

    def _start_rollback(self, aborted: tuple[int, int]) -> None:
        gather: Gather[ranks.RankPosition] = self._context.create_gather()
        self._rollbacks[aborted] = gather
        # Of several ranks, one may have started the step and wait for the others in a collective.
        skipped = self._next_gradient if self._context.group_size == 1 else None
        skipped_id = skipped.computed.request_id if skipped else None
        command = ranks.Rollback(gather.request_id, skipped_request_id=skipped_id)
        self._context.broadcast_command(command)
        self._is_applied, self._value, self._next_gradient = False, None, None

    def report_stage(self) -> None:
        self._context.send_message(StageReport(*self.attempt_order, self._is_applied))
        # The service may abort on this answer, so nothing is applied before its next directive.
        self._is_held = True

    def repeat_outcome(self) -> None:
        if self._outcome is not None:
            self._context.send_when_durable(self._outcome)

    def _report_outcome(self, outcome: ToService) -> None:
        self._stage, self._outcome = Stage.REPORTED, outcome
        if self._context.is_synchronized:
            self.repeat_outcome()

    def _start_compute(self, step: int, batch_index: int | None) -> Gradient:
        schedule = self.epoch.schedule
        computed: Gather[ranks.Computed] = self._context.create_gather()
        verified: Gather[ranks.StateVerified] = Gather(computed.request_id, computed.rank_count)
        should_verify = self._should_verify or self._context.verification == "always"
        command = ranks.Compute(
            computed.request_id,
            step,
            batch_index or 0,
            is_warmup=batch_index is None,
            is_speculative=self._is_applied,
            contributor_count=count_contributors(schedule, step),
            consumed_batch_count=count_batches_before(schedule, step),
            verifies_state=should_verify and batch_index is not None,
        )
        self._context.broadcast_command(command)
        return Gradient(step, batch_index, computed, verified if command.verifies_state else None)

    def _plan_verification(self, replies: list[ranks.Reduced]) -> None:
        """Verify the next gradient if, in this step, that would have been cheap and useful."""
        computed = self._gradient.computed.replies.values() if self._gradient else ()
        self._should_verify = (
            self._context.verification == "if_cheap"
            and any(reply.compute_seconds > MIN_VERIFIED_COMPUTE_SECONDS for reply in computed)
            and self._checksum_seconds
            < MAX_VERIFICATION_SHARE * max(reply.reduce_seconds for reply in replies)
        )

    def _report_verification(self) -> None:
        if self._verified and self._verified.is_complete and self._stage is not Stage.COMPUTING:
            self._context.send_message(GradientVerified(*self.attempt_order))

    def advance(self) -> None:
        context, step = self._context, self.step
        if self.is_reducing and self._reduced and self._reduced.is_complete and not self._is_held:
            self._start_apply(self._reduced.get_replies())
        if self._stage is not Stage.COMPUTING:
            return
        if carried := self._get_carried_value():
            self._start_carried_step(carried)
            return
        if step > context.final_step:
            context.finish_at(step - 1)
            return
        batch_index = self._get_batch_index(step)
        # A member with weight zero needs no gradient, but it needs the gradient's layout.
        if batch_index is not None or not context.has_computed:
            gradient = self._gradient
            if gradient is None or (gradient.step, gradient.batch_index) != (step, batch_index):
                gradient = self._gradient = self._start_compute(step, batch_index)
            if not gradient.computed.is_complete:
                return
            is_finite = all(reply.is_finite for reply in gradient.computed.get_replies())
            if batch_index is not None and not is_finite and not self._is_held:
                self._report_outcome(GradientRejected(*self.attempt_order))
                return
        if not self._is_held:
            self._stage, self._reduced = Stage.REDUCING, context.create_gather()
            context.broadcast_command(
                ranks.Reduce(
                    self._reduced.request_id,
                    self.epoch.number,
                    step,
                    self.attempt,
                    is_contributor=batch_index is not None,
                )
            )
            self._report_verification()

    def _start_carried_step(self, value: StepValue) -> None:
        context = self._context
        if self._is_held:
            return
        if value.step == 0 or self._is_applied:
            self._stage, self._applied = Stage.APPLYING, context.create_gather()
            stripe = find_stripe(self.epoch.holders, context.group)
            context.broadcast_command(ranks.Reaffirm(self._applied.request_id, value.step, stripe))
            return
        self._stage, self._reduced = Stage.REDUCING, context.create_gather()
        for rank in context.joined_ranks:
            sources = {g: peers[rank] for g, peers in self._directory.items() if g != context.group}
            context.send_command(rank, ranks.FetchUpdate(self._reduced.request_id, value, sources))

    def gather_reply(self, rank: int, reply: ranks.RankReply) -> bool:
        """Record a Computed, Reduced or Applied. Return whether it completes its command."""
        if type(reply) is ranks.Computed:
            for gradient in (self._next_gradient, self._gradient):
                if gradient and gradient.computed.add_reply(rank, reply.request_id, reply):
                    self._context.has_computed = True
                    return True
        elif type(reply) is ranks.Reduced and self._reduced and self.is_reducing:
            return self._reduced.add_reply(rank, reply.request_id, reply)
        elif (
            type(reply) is ranks.Applied
            and self._applied
            and self._applied.add_reply(rank, reply.request_id, reply)
        ):
            self._acknowledge_step(self._applied.get_replies())
            return True
        return False

    def handle_reply(self, rank: int, reply: ranks.RankReply) -> None:
        match reply:
            case ranks.StateVerified() if self._verified:
                if self._verified.add_reply(rank, reply.request_id, reply):
                    self._report_verification()
            case ranks.ReduceError() if self._reduced and self.is_reducing:
                if reply.request_id == self._reduced.request_id:
                    self._context.broadcast_command(ranks.CancelReduce())
                    failure = ReduceFailed(*self.attempt_order, reply.peers, reply.reason)
                    self._report_outcome(failure)
            case StorageFailed() if self._stage is Stage.APPLYING:
                # The write may have been this attempt's, which then gets no other outcome.
                self._outcome = reply
            case ranks.RankPosition():
                for rollback in self._rollbacks.values():
                    rollback.add_reply(rank, reply.request_id, reply)

    def _start_apply(self, replies: list[ranks.Reduced]) -> None:
        context, step = self._context, self.step
        summands = [reply.summand for reply in replies if reply.summand is not None]
        self._stage, self._applied = Stage.APPLYING, context.create_gather()
        self._is_applied = True
        stripe = find_stripe(self.epoch.holders, context.group)
        group_sum = math.fsum(summands) if summands else None
        context.broadcast_command(ranks.Apply(self._applied.request_id, step, stripe, group_sum))
        if not self._get_carried_value():
            self._plan_verification(replies)
        batch_index = self._get_batch_index(step + 1)
        if step < context.final_step and batch_index is not None:
            self._next_gradient = self._start_compute(step + 1, batch_index)

    def _acknowledge_step(self, replies: list[ranks.Applied]) -> None:
        step = self.step
        self._value = StepValue(
            step,
            tuple(reply.checksum for reply in replies),
            tuple(reply.update_checksum for reply in replies),
        )
        if step > 0:
            self._checksum_seconds = max(reply.checksum_seconds for reply in replies)
        batch_index = self._get_batch_index(step)
        durations = [0.0]
        if self._gradient and batch_index is not None and not self._get_carried_value():
            batch_index = self._gradient.batch_index
            durations = [reply.compute_seconds for reply in self._gradient.computed.get_replies()]
        acknowledgement = Acknowledgement(self._value, self.epoch.number, self.attempt, batch_index)
        self._context.persist_memory(ProgressMemory(self.commit, acknowledgement))
        self._report_outcome(
            Acknowledge(
                acknowledgement,
                max(reply.update_bytes for reply in replies),
                max(durations),
                durations.index(max(durations)),
                max(reply.sync_seconds for reply in replies),
                tuple(
                    AbortedResult(*order, tuple(r.aborted_checksum for r in gather.get_replies()))
                    for order, gather in self._rollbacks.items()
                ),
            )
        )
