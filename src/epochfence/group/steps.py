"""The leader's logic while its group is a member of an epoch."""

import math
import operator
from collections.abc import Sequence
from dataclasses import dataclass
from enum import Enum, auto
from typing import Any

from msgspec.structs import replace

from epochfence.group.audit import StepAudit
from epochfence.group.context import Gather, GroupContext
from epochfence.group.warmup_check import CheckPhase, MemberCheck, create_warmup_command
from epochfence.protocol import rank_messages as ranks
from epochfence.protocol.adoption import has_same_update
from epochfence.protocol.batch_counts import get_batch_count
from epochfence.protocol.columns import MessageColumns
from epochfence.protocol.erasure_code import find_step_stripe
from epochfence.protocol.failure_domains import list_sites
from epochfence.protocol.records import (
    NO_STEP,
    Acknowledgement,
    CommitRecord,
    Directory,
    EpochRecord,
    ProgressRecord,
    ScheduleRevision,
    StepValue,
)
from epochfence.protocol.schedule import (
    compute_list_digest,
    count_batches_before,
    count_contributors,
    find_suspect,
    get_batch_list,
    is_step_audited,
    select_warmup_batch,
)
from epochfence.protocol.service_messages import (
    Acknowledge,
    AuditDirective,
    BatchStarted,
    Directive,
    GradientRejected,
    ReduceFailed,
    StorageFailed,
    ToService,
    UpdateAbsent,
    Warmup,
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
    batch_indexes: tuple[int, ...]
    """The ascending batches of the sum, once `computed` is complete. A warm-up step has none."""
    computed: Gather[ranks.Computed]
    verified: Gather[ranks.StateVerified]
    keeps_sum: bool = False
    is_isolated: bool = False
    """The service knows the only batch that this computation adds."""
    earlier_seconds: float = 0.0
    """The duration of the computations that this one continues."""
    is_reproducible: bool = False
    scatter_attempt: tuple[int, int] | None = None
    """The epoch and the attempt of the last StartScatter for this gradient."""
    audited: tuple[int, Gather[ranks.Computed]] | None = None
    """One batch of the sum, and the replies that have its digests."""
    is_outlier: bool = False
    computed_at: float = math.inf
    reduced_at: float = 0.0

    @property
    def is_rejected(self) -> bool:
        return self.is_outlier or not all(self.computed.iter_values("is_finite"))

    def get_duration(self) -> float:
        """Return the seconds of the rank that took the longest."""
        seconds: float = max(self.computed.iter_values("compute_seconds"))
        return self.earlier_seconds + seconds

    def find_slowest_rank(self) -> int:
        columns = map(self.computed.list_values, ("compute_seconds", "group_wait_seconds"))
        seconds = list(map(operator.sub, *columns))
        return seconds.index(max(seconds))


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
        self._audit = StepAudit(context)
        self._check = MemberCheck(context)
        self._probed_group: int | None = None
        """A learner waits for a warm-up on that group's batch."""
        self._last_compute_id = 0
        """The ranks keep only the sum of this request."""
        self._reduced: Gather[ranks.Reduced] | None = None
        self._repair: Gather[ranks.Reduced] | None = None
        """The only RepairReduce of this attempt."""
        self._is_result_lost = False
        self._is_resumable = True
        """The last update was large enough to start early or to repair, or there was none."""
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

    @property
    def _is_repairing(self) -> bool:
        return self.is_reducing and self._reduced is self._repair

    def is_waiting(self, are_ranks_blocked: bool) -> bool:
        """Return whether only other groups or the service keep this group from progressing."""
        if self._phase is AttemptPhase.COMPUTING:
            return (self._is_held or self._audit.is_waiting) and are_ranks_blocked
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

    def _get_batch_list(self, step: int) -> tuple[int, ...]:
        return get_batch_list(self._schedule, step, self._context.group)

    def _enter_epoch(self, epoch: EpochRecord, additions: Directory, directive: Directive) -> None:
        layouts = directive.gradient_layouts
        self.epoch, self._is_layout_served = epoch, bool(layouts)
        self._schedule = epoch.schedule
        if self._gradient and self._gradient.is_reproducible != epoch.schedule.is_reproducible:
            self._gradient = None
        self._offers = directive.offers
        known = self._directory | additions
        self._directory = {group: known[group] for group in epoch.groups}
        head = self.commit.value if self.commit else self._get_adopted_value()
        assert head is not None
        sites = list_sites(epoch.groups, epoch.failure_domains)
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
                inherited_slices=epoch.inherited_slices,
                sites=sites,
                generation=epoch.job.generation,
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
        self.commit, self._context.last_member_step = commit, commit.value.step
        # The next acknowledgement syncs it. Until then the last one stands for this step.
        self._context.progress = replace(self._context.progress, commit=commit)
        self._context.broadcast_command(ranks.CommitStep(commit.value, commit.epoch))
        self._gradient, self._next_gradient = self._next_gradient, None
        if self._schedule.audit_interval:
            self._audit = StepAudit(self._context)
        self._is_applied, self._value, self._applied = False, None, None
        self._reset_attempt()

    def _reset_attempt(self) -> None:
        if self.is_reducing:
            self._context.broadcast_command(ranks.CancelReduce())
        self._phase = AttemptPhase.COMPUTING
        self._reduced = self._repair = self._outcome = None
        self._is_result_lost = False

    def _set_hold(self, directive: Directive) -> None:
        self._is_held = directive.is_held or directive.is_closing
        self._is_closing = self._is_answer_due = directive.is_closing

    def handle_directive(self, directive: Directive, epoch: EpochRecord) -> None:
        was_closing = self._is_closing
        self._set_hold(directive)
        if (epoch.number, directive.attempt) == (self.epoch.number, self.attempt):
            if directive.lost_groups and not was_closing and self._may_repair():
                self._start_repair(directive.lost_groups)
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

    def _may_repair(self) -> bool:
        """Return whether the other members of this attempt may hold all results between them."""
        if self._repair or not self._is_resumable or self._get_adopted_value():
            return False
        if self._get_batch_list(self.step) and not (
            self._gradient and self._gradient.verified.is_complete
        ):
            return False
        return self.is_reducing or (
            isinstance(self._outcome, ReduceFailed) and self._outcome.is_link_fault
        )

    def _start_repair(self, lost_groups: tuple[int, ...]) -> None:
        self._phase, self._outcome = AttemptPhase.REDUCING, None
        self._reduced = self._repair = self._context.create_gather()
        command = ranks.RepairReduce(self._reduced.request_id, self.step, self.attempt, lost_groups)
        self._context.broadcast_command(command)

    def _may_be_outlier(self, batch_list: tuple[int, ...]) -> bool:
        return any(
            batch.fault == "outlier"
            and batch.batch_index in batch_list
            and batch.groups[-1] != self._context.group
            for batch in self._schedule.suspects
        )

    def _start_scatter(self, gradient: Gradient) -> None:
        """Let the operands of the next step use the links while this one is stored and saved."""
        attempt = (self.epoch.number, self.attempt)
        if gradient.scatter_attempt == attempt or self._is_closing or gradient.audited:
            return
        if gradient.batch_indexes == self._get_batch_list(gradient.step):
            gradient.scatter_attempt = attempt
            request = (gradient.computed.request_id, self._may_be_outlier(gradient.batch_indexes))
            self._context.broadcast_command(
                ranks.StartScatter(gradient.step, self.attempt, *request)
            )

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

    def handle_audit_directive(self, directive: AuditDirective) -> None:
        if (directive.epoch, directive.step, directive.attempt) != self.attempt_order:
            return
        if directive.is_repeated:
            self._audit, self._gradient = StepAudit(self._context), None
        self._audit.handle_directive(directive)

    def repeat_outcome(self) -> None:
        self._audit.repeat_report()
        if self._outcome is not None:
            self._context.send_when_durable(self._outcome)

    def _report_outcome(self, outcome: ToService) -> None:
        self._phase, self._outcome = AttemptPhase.REPORTED, outcome
        if self._context.is_synchronized:
            self.repeat_outcome()

    def _create_compute(
        self, request_id: int, step: int, batch_index: int, **fields: Any
    ) -> ranks.Compute:
        schedule, self._last_compute_id = self._schedule, request_id
        return ranks.Compute(
            request_id,
            step,
            batch_index,
            is_speculative=self._is_applied,
            contributor_count=count_contributors(schedule, step),
            consumed_batch_count=count_batches_before(schedule, step),
            fixed_batch_count=get_batch_count(schedule.batch_counts, step),
            is_reproducible=schedule.is_reproducible,
            **fields,
        )

    def _advance_audit(self, gradient: Gradient) -> bool:
        """Return whether `gradient` may be reduced."""
        if not is_step_audited(self._schedule, self.step):
            return True
        assert gradient.audited is not None
        if not gradient.computed.is_complete:
            return False

        def create_probe(request_id: int, index: int) -> ranks.Compute:
            return self._create_compute(
                request_id, self.step, index, is_warmup=True, is_audited=True
            )

        batch_index, computed = gradient.audited
        digests = tuple(computed.list_values("batch_digest"))
        return self._audit.advance(self.attempt_order, (batch_index, digests), create_probe)

    def _announce_failed_batch(self, step: int, batch_indexes: Sequence[int]) -> list[int]:
        """Return the first of a list's batches that has failed, which is then computed alone."""
        suspects = (batch.batch_index for batch in self._schedule.suspects)
        failed = sorted({*self._schedule.isolated, *suspects}.intersection(batch_indexes))[:1]
        if failed:
            self._context.send_message(BatchStarted(step, failed[0]))
        return failed

    def _start_compute(
        self,
        step: int,
        batch_list: tuple[int, ...],
        continued: Gradient | None = None,
        *,
        is_repetition: bool = False,
    ) -> Gradient:
        """Compute what `continued` lacks of `batch_list`, but a batch that has failed alone."""
        context, schedule = self._context, self._schedule
        summed = continued.batch_indexes if continued else ()
        missing = sorted(set(batch_list).difference(summed))
        keeps_sum = len(batch_list) > 1
        failed = self._announce_failed_batch(step, missing) if keeps_sum else []
        first_index, *further = failed or missing or [select_warmup_batch(schedule, step)]
        computed: Gather[ranks.Computed] = context.create_gather()
        verified: Gather[ranks.StateVerified] = Gather(computed.request_id, computed.rank_count)
        audited = continued.audited if continued else None
        is_audited = audited is None and is_step_audited(schedule, step)
        command = self._create_compute(
            computed.request_id,
            step,
            first_index,
            is_warmup=not batch_list,
            is_audited=is_audited,
            further_batch_indexes=tuple(further),
            keeps_sum=keeps_sum,
            continues_sum=continued is not None,
            is_repetition=is_repetition,
        )
        context.broadcast_command(command)
        indexes = tuple(sorted((*summed, *(failed or missing))))
        seconds = continued.get_duration() if continued else 0.0
        details = keeps_sum, bool(failed), seconds, schedule.is_reproducible
        audited = (first_index, computed) if is_audited else audited
        return Gradient(step, indexes, computed, verified, *details, audited=audited)

    def _describe_warmup(self, batch_index: int) -> Warmup:
        schedule, step = self._schedule, self.step
        return Warmup(
            count_contributors(schedule, step),
            count_batches_before(schedule, step),
            batch_index,
            fixed_batch_count=get_batch_count(schedule.batch_counts, step),
            is_reproducible=schedule.is_reproducible,
        )

    def _may_repeat_as_step(self, batch_list: tuple[int, ...]) -> bool:
        """Return whether the step itself may be the second repetition, which saves a warm-up."""
        if not (self._context.has_matching_warmups and len(batch_list) == 1 and self.step > 1):
            return False
        schedule = self._schedule
        return not (find_suspect(schedule, batch_list[0]) or is_step_audited(schedule, self.step))

    def _repeat_warmup(self, batch_list: tuple[int, ...]) -> None:
        """In a new job no batch is known to work, and a crash is blamed on the group's own."""
        step, batch_index = self.step, select_warmup_batch(self._schedule, self.step)
        if step == 1 and self._check.phase is CheckPhase.REPETITION_DUE:
            failed = self._announce_failed_batch(step, batch_list) if len(batch_list) > 1 else []
            batch_index = min(failed or batch_list)
        elif self._may_repeat_as_step(batch_list):
            batch_index = batch_list[0]
            if self._check.may_compare_step(step, self._describe_warmup(batch_index)):
                self._gradient = self._start_compute(step, batch_list, is_repetition=True)
                self._check.compare_step(self._gradient.computed.request_id)
        if self._check.compared_request_id and self._check.phase is CheckPhase.REPETITION_DUE:
            self._gradient = None  # A warm-up aborts a step that has differed from the first one.
        self._check.repeat_warmup(step, self._describe_warmup(batch_index))

    def _start_probe(self, group: int) -> None:
        """It precedes the contribution, after which the program expects the step's update."""
        schedule, self._probed_group = self._schedule, None
        batch_list = get_batch_list(schedule, self.step, group)
        if batch_list and not find_suspect(schedule, batch_list[0]):
            gather: Gather[ranks.Computed] = self._context.create_gather()
            warmup = self._describe_warmup(batch_list[0])
            command = create_warmup_command(gather.request_id, self.step, warmup)
            self._context.broadcast_command(replace(command, is_check=True, probed_group=group))

    @property
    def _is_first_warmup_due(self) -> bool:
        """A process's first computation may round differently, as before DDP orders its buckets."""
        context, schedule = self._context, self._schedule
        are_bits_compared = schedule.is_reproducible or schedule.audit_interval > 0
        return are_bits_compared and not (context.has_computed or self._check.has_warmed_up)

    def _complete_gradient(self, batch_list: tuple[int, ...]) -> bool:
        """Return whether the last computation that `batch_list` needs has been requested."""
        gradient = self._gradient if self._gradient and self._gradient.step == self.step else None
        if gradient and not gradient.audited and is_step_audited(self._schedule, self.step):
            gradient = None  # It was computed for a step with one contributor.
        if gradient and gradient.batch_indexes == batch_list:
            return True
        is_continued = (
            gradient is not None
            and gradient.keeps_sum
            and gradient.computed.request_id == self._last_compute_id
            and set(batch_list).issuperset(gradient.batch_indexes)
        )
        if (
            gradient
            and is_continued
            and (not gradient.computed.is_complete or gradient.is_rejected)
        ):
            return False
        if self._probed_group is not None and not is_continued:
            self._start_probe(self._probed_group)
        elif self._is_first_warmup_due:
            self._start_probe(self._context.group)
        self._gradient = self._start_compute(
            self.step, batch_list, gradient if is_continued else None
        )
        return self._gradient.batch_indexes == batch_list

    def _may_speculate(self, batch_list: tuple[int, ...]) -> bool:
        """A retried step is saved first, since a crash on the next list would be blamed on it."""
        schedule, step = self._schedule, self.step
        if self._probed_group is not None or self._check.phase is not CheckPhase.ENDED:
            return False
        is_retry = bool(schedule.isolated) and schedule.first_step == step
        return not is_retry and not any(
            batch.step >= step or batch.batch_index in batch_list
            for batch in schedule.suspects
            if schedule.batch_counts or batch.fault == "exited"
        )

    def advance(self) -> None:
        self._advance_attempt()
        if self._is_resumable and self._next_gradient:
            self._start_scatter(self._next_gradient)
        if self._is_answer_due and not self._will_acknowledge():
            self._is_answer_due = False
            self._context.send_message(UpdateAbsent(*self.attempt_order, self._is_result_lost))

    def _will_acknowledge(self) -> bool:
        if self._phase is AttemptPhase.REPORTED:
            return isinstance(self._outcome, Acknowledge)
        return self._is_applied or self._phase is AttemptPhase.APPLYING or self._is_repairing

    def _is_gradient_rejected(self) -> bool:
        gradient = self._gradient
        if gradient is None or not gradient.is_rejected:
            return False
        is_scheduled = set(self._get_batch_list(self.step)).issuperset(gradient.batch_indexes)
        is_contributed = bool(gradient.batch_indexes) and not self._get_adopted_value()
        return gradient.computed.is_complete and is_scheduled and is_contributed

    def _advance_attempt(self) -> None:
        context, step = self._context, self.step
        may_apply = self._is_repairing if self._is_held else self.is_reducing
        if may_apply and self._reduced and self._reduced.is_complete:
            self._start_apply(self._reduced)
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
        batch_list, is_requested = self._get_batch_list(step), True
        if batch_list and self._check.is_required(step):
            self._repeat_warmup(batch_list)
            return
        # A member with weight zero needs the gradient's layout. If no peer has one yet, the peers
        # are in their first computation too, so this warm-up delays nobody.
        if batch_list or not (context.has_computed or self._is_layout_served):
            is_requested = self._complete_gradient(batch_list)
            # A program may declare inputs during its first computation.
            if not context.has_computed:
                return
        if self._gradient and self._is_gradient_rejected():
            if self._gradient.computed.request_id == self._check.compared_request_id:
                # Non-finite results show no difference, so the check starts again.
                context.is_check_due, context.has_matching_warmups = True, False
                self._check = MemberCheck(context)
            if self._is_closing or not self._is_held:
                self._report_outcome(
                    GradientRejected(*self.attempt_order, self._gradient.is_outlier)
                )
            return
        contributed = self._gradient if batch_list else None
        is_ready = is_requested and (contributed is None or self._advance_audit(contributed))
        if is_ready and not self._is_held:
            self._phase, self._reduced = AttemptPhase.REDUCING, context.create_gather()
            context.broadcast_command(
                ranks.Reduce(
                    self._reduced.request_id,
                    self.epoch.number,
                    step,
                    self.attempt,
                    is_contributor=bool(batch_list),
                    compute_request_id=contributed.computed.request_id if contributed else None,
                    may_be_outlier=self._may_be_outlier(batch_list),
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
            stripe = find_step_stripe(self.epoch, context.group, value.step)
            context.broadcast_command(ranks.StoreStep(self._applied.request_id, value.step, stripe))
            return
        if self._is_held:
            return
        self._phase, self._reduced = AttemptPhase.REDUCING, context.create_gather()
        others = {g: peers for g, peers in self._directory.items() if g != context.group}
        for rank in context.joined_ranks:
            sources = select_sources(others, self._offers, rank)
            context.send_command(rank, ranks.FetchUpdate(self._reduced.request_id, value, sources))

    def _find_gradient(self, request_id: int) -> Gradient | None:
        for gradient in (self._next_gradient, self._gradient):
            if gradient and gradient.computed.request_id == request_id:
                return gradient
        return None

    def add_early_replies(self, senders: list[int], replies: MessageColumns[Any]) -> bool:
        """Record replies of one type, and return True, if all are current and none is the last."""
        gather: Gather[Any] | None = None
        match replies.first:
            case ranks.Computed(request_id) if gradient := self._find_gradient(request_id):
                gather = gradient.computed
            case ranks.StateVerified(request_id, True) if gradient := self._find_gradient(
                request_id
            ):
                gather = None if replies.varying else gradient.verified
            case ranks.Reduced() if self.is_reducing:
                gather = self._reduced
            case ranks.Applied():
                gather = self._applied
        return gather is not None and gather.add_early_replies(senders, replies)

    def gather_reply(self, rank: int, reply: ranks.RankReply, now: float) -> bool:
        """Record a Computed, Reduced or Applied. Return whether it completes its command."""
        if type(reply) is ranks.Computed:
            for gradient in (self._next_gradient, self._gradient):
                if gradient and gradient.computed.add_reply(rank, reply.request_id, reply):
                    gradient.computed_at = now
                    if gradient.is_isolated and not gradient.is_rejected:
                        self._context.send_message(BatchStarted(gradient.step, None))
                    self._context.record_computation(gradient.computed)
                    return True
            return self._audit.add_reply(rank, reply)
        if type(reply) is ranks.Reduced and self._reduced and self.is_reducing:
            if self._gradient:
                self._gradient.reduced_at = now
            return self._reduced.add_reply(rank, reply.request_id, reply)
        if (
            type(reply) is ranks.Applied
            and self._applied
            and self._applied.add_reply(rank, reply.request_id, reply)
        ):
            self._finish_apply(self._applied)
            return True
        return False

    def handle_reply(self, rank: int, reply: ranks.RankReply) -> None:
        match reply:
            case ranks.StateVerified() if gradient := self._find_gradient(reply.request_id):
                gradient.verified.add_reply(rank, reply.request_id, reply)
            case ranks.ReduceError() if self._reduced and self.is_reducing:
                if (
                    reply.request_id == self._reduced.request_id
                    and reply.is_outlier
                    and self._gradient
                ):
                    self._gradient.is_outlier = True
                elif reply.request_id == self._reduced.request_id:
                    self._is_result_lost = reply.is_result_lost
                    if reply.is_corrupt:
                        self._gradient = None
                    self._context.broadcast_command(ranks.CancelReduce())
                    failure = ReduceFailed(
                        *self.attempt_order, reply.peers, reply.reason, reply.is_link_fault
                    )
                    self._report_outcome(failure)
            case ranks.WarmupCompared():
                self._check.handle_reply(rank, reply)
            case ranks.ProbeRequested():
                self._probed_group = reply.group
            case StorageFailed() if self._phase is AttemptPhase.APPLYING:
                # The write may have been this attempt's, which then gets no other outcome.
                self._outcome = reply

    def _start_apply(self, reduced: Gather[ranks.Reduced]) -> None:
        context, step = self._context, self.step
        summands = [summand for summand in reduced.list_values("summand") if summand is not None]
        self._phase, self._applied = AttemptPhase.APPLYING, context.create_gather()
        self._is_applied, self._is_resumable = True, any(reduced.iter_values("is_resumable"))
        stripe = find_step_stripe(self.epoch, context.group, step)
        group_sum = _add_summands(summands) if summands else None
        may_fail = self._is_step_of_later_stage
        command = ranks.Apply(self._applied.request_id, step, stripe, group_sum, may_fail)
        context.broadcast_command(command)
        batch_list = self._get_batch_list(step + 1)
        if step < context.final_step and batch_list and self._may_speculate(batch_list):
            self._next_gradient = self._start_compute(step + 1, batch_list)

    def _finish_apply(self, applied: Gather[ranks.Applied]) -> None:
        value = self._value = StepValue(
            self.step,
            tuple(applied.list_values("checksum")),
            tuple(applied.list_values("update_checksum")),
        )
        if self._is_step_of_later_stage and value != self._get_adopted_value():
            # Equal acknowledgements of this result could outvote the right one.
            self.has_stage_mismatch = True
        elif value.step and not all(value.update_checksums):
            self._start_rollback()
            self._phase = AttemptPhase.COMPUTING
            if not self._get_adopted_value():
                reason = "its update changed in memory"
                self._report_outcome(ReduceFailed(*self.attempt_order, (), reason))
        elif self._phase is AttemptPhase.APPLYING:  # Otherwise the stripes are an earlier epoch's.
            self._phase = AttemptPhase.REPORTED
            if all(applied.iter_values("is_stored")):
                self._acknowledge_step(value, applied)

    def _acknowledge_step(self, value: StepValue, applied: Gather[ranks.Applied]) -> None:
        step = value.step
        batch_list = self._get_batch_list(step)
        seconds, wait_seconds, slowest_rank, send_times = 0.0, 0.0, 0, [0.0]
        if self._reduced and self._reduced.is_complete:
            send_times = self._reduced.list_values("send_seconds")
        if self._gradient and batch_list and not self._get_adopted_value():
            batch_list, seconds = self._gradient.batch_indexes, self._gradient.get_duration()
            slowest_rank = self._gradient.find_slowest_rank()
            wait_seconds = max(0.0, self._gradient.reduced_at - self._gradient.computed_at)
        revision = self._context.membership.revision
        acknowledgement = Acknowledgement(
            value,
            self.epoch.number,
            self.attempt,
            next(iter(batch_list), None),
            revision.attempt if revision else 0,
            compute_list_digest(batch_list),
        )
        first_seconds = max(
            self._context.progress.first_compute_seconds, self._context.compute_times.first_seconds
        )
        self._context.persist_record(ProgressRecord(self.commit, acknowledgement, first_seconds))
        self._context.update_bytes = max(applied.iter_values("update_bytes"))
        self._report_outcome(
            Acknowledge(
                acknowledgement,
                self._context.update_bytes,
                seconds,
                slowest_rank,
                max(applied.iter_values("sync_seconds")),
                not self._context.compute_times.last_seconds,
                apply_seconds=max(applied.iter_values("apply_seconds")),
                reduce_wait_seconds=wait_seconds,
                send_seconds=(send_seconds := max(send_times)),
                slowest_sender=send_times.index(send_seconds),
            )
        )
