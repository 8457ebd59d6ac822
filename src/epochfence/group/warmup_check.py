"""Decides whether a process's steps depend on the earlier steps of that process. No I/O.

Every computation of the check is a warm-up on the job's current state, or a step that is reduced
only if it equals one. A result that changes in one direction when it is repeated shows undeclared
state. Any other difference may be noise or depend on the group, so it counts only if two processes
with equal histories have identical results.
"""

from collections.abc import Callable
from enum import Enum, auto

from msgspec.structs import replace

from epochfence.errors import UNDECLARED_STATE_PREFIX
from epochfence.group.context import Gather, GroupContext
from epochfence.protocol import rank_messages as ranks
from epochfence.protocol.rank_messages import CheckOutcome
from epochfence.protocol.records import Directory, StepValue
from epochfence.protocol.service_messages import GradientMismatch, Refusal, Warmup

REQUIRED_MISMATCH_COUNT = 3
"""One step may differ for another reason, such as a flipped bit or a change by one group."""
MAX_INCONCLUSIVE_COUNT = 2
MAX_LISTED_DIFFERENCES = 3


class CheckPhase(Enum):
    ENDED = auto()
    WARMUP_DUE = auto()
    COMPUTING = auto()
    COMPARING = auto()
    """The ranks compare a warm-up with a member's computation of the same step and batch."""
    REPETITION_DUE = auto()
    REPEATING = auto()
    CONFIRMING = auto()
    """The ranks find out whether two processes with equal histories have identical results."""
    REFUSED = auto()


def create_warmup_command(request_id: int, step: int, warmup: Warmup) -> ranks.Compute:
    return ranks.Compute(
        request_id,
        step,
        warmup.batch_index,
        is_warmup=True,
        contributor_count=warmup.contributor_count,
        consumed_batch_count=warmup.consumed_batch_count,
        fixed_batch_count=warmup.fixed_batch_count,
        is_reproducible=warmup.is_reproducible,
    )


class _RepetitionCheck:
    """Repeats one warm-up until the ranks have classified the series of its results."""

    def __init__(self, context: GroupContext, phase: CheckPhase) -> None:
        self._context, self.phase = context, phase
        self._results: Gather[ranks.WarmupCompared] | None = None
        self._repeated_step = 0
        self._finding: tuple[str, tuple[str, ...]] = ("", ())
        """The observation and the differing values that a refusal names."""

    @property
    def has_warmed_up(self) -> bool:
        return self._repeated_step > 0

    def _request_results(
        self, phase: CheckPhase, create_command: Callable[[int, int], ranks.RankCommand]
    ) -> None:
        """`create_command` receives the request id and the rank."""
        self.phase, self._results = phase, self._context.create_gather()
        for rank in self._context.joined_ranks:
            self._context.send_command(rank, create_command(self._results.request_id, rank))

    def repeat_warmup(self, step: int, warmup: Warmup) -> None:
        """Request the next repetition if it is due. The ranks hold the state before `step`."""
        if self.phase is CheckPhase.REPETITION_DUE:
            self._repeated_step = step
            # A restart may have changed the inputs, and other ones would need another restart.
            if (stored := self._context.stored_repetition) and stored[0] == step:
                warmup = replace(warmup, batch_index=stored[1], contributor_count=stored[2])
            self._request_results(
                CheckPhase.REPEATING,
                lambda request_id, _: replace(
                    create_warmup_command(request_id, step, warmup), is_check=True
                ),
            )

    def handle_reply(self, rank: int, reply: ranks.WarmupCompared) -> None:
        if not (self._results and self._results.add_reply(rank, reply.request_id, reply)):
            return
        result = max(self._results.get_replies(), key=lambda each: each.outcome)
        if self.phase is not CheckPhase.REPEATING:
            self._review_comparison(result)
        elif result.outcome is CheckOutcome.INCOMPLETE:
            self.phase = CheckPhase.REPETITION_DUE
        elif result.outcome < CheckOutcome.DIFFERENT:
            self._review_reproduction()
        else:
            observation = f"has repeated step {self._repeated_step} with different results"
            self._finding = observation, result.differences
            if result.outcome is CheckOutcome.DRIFTING:
                # Every restart repeats this comparison, so the refusal is not stored.
                self._refuse_program(is_stored=False)
            else:
                self._start_confirmation()

    def _review_comparison(self, result: ranks.WarmupCompared) -> None:
        raise NotImplementedError

    def _review_reproduction(self) -> None:
        self._end_check()

    def _start_confirmation(self) -> None:
        raise NotImplementedError

    def _end_check(self) -> None:
        self.phase, self._context.is_check_due = CheckPhase.ENDED, False
        self._context.has_passed_check = True

    def _describe_finding(self) -> str:
        observation, differences = self._finding
        return (
            f"on the same state and batch, the process of group {self._context.group} "
            f"{observation} ({', '.join(differences[:MAX_LISTED_DIFFERENCES])})"
        )

    def _refuse_program(self, *, is_stored: bool) -> None:
        context, self.phase = self._context, CheckPhase.REFUSED
        reason = (
            f"{UNDECLARED_STATE_PREFIX}: {self._describe_finding()}. A step depends on a value "
            "that a restart loses, such as a counter, a random generator, a module attribute or a "
            "non-persistent buffer; derive it from step.index or step.batch_index, or add it to "
            "the saved state. "
            "If the difference is intended, set EPOCHFENCE_WARMUP_CHECK=false"
        )
        context.send_message(GradientMismatch(reason))
        if is_stored:
            context.broadcast_command(ranks.RecordRefusal(reason))
        context.broadcast_command(Refusal(reason, is_fatal=True))


class MemberCheck(_RepetitionCheck):
    """Checks a group that was admitted without a warm-up, as at a start or after a rollback."""

    def __init__(self, context: GroupContext) -> None:
        super().__init__(
            context, CheckPhase.REPETITION_DUE if context.is_check_due else CheckPhase.ENDED
        )
        self._requested: list[tuple[int, Warmup]] = []
        """The step and the inputs of each repetition so far."""
        self.compared_request_id: int | None = None
        """That of the step's computation, if it has served as a repetition."""

    def repeat_warmup(self, step: int, warmup: Warmup) -> None:
        if self.phase is CheckPhase.REPETITION_DUE:
            self._requested.append((step, warmup))
        super().repeat_warmup(step, warmup)

    def may_compare_step(self, step: int, inputs: Warmup) -> bool:
        """Return whether the only repetition so far has had `inputs`, which are those of `step`."""
        is_due = self.phase is CheckPhase.REPETITION_DUE and self.compared_request_id is None
        return is_due and self._requested == [(step, inputs)]

    def compare_step(self, request_id: int) -> None:
        """Take the results of the step's computation `request_id` as the second repetition."""
        self.phase, self.compared_request_id = CheckPhase.REPEATING, request_id
        self._results = Gather(request_id, self._context.group_size)

    def is_required(self, step: int) -> bool:
        """Return whether the check must precede a contribution to `step`, as in a new job."""
        context = self._context
        is_new_job = step == 1 and context.has_warmup_check and not context.has_passed_check
        if is_new_job and self.phase is CheckPhase.ENDED:
            self.phase = CheckPhase.REPETITION_DUE
        return self.phase is not CheckPhase.ENDED

    def _start_confirmation(self) -> None:
        self._request_results(
            CheckPhase.CONFIRMING, lambda request_id, _: ranks.CompareRepetition(request_id)
        )

    def _review_comparison(self, result: ranks.WarmupCompared) -> None:
        if result.outcome is CheckOutcome.EQUAL:
            self._refuse_program(is_stored=True)
        elif result.outcome is CheckOutcome.INCOMPLETE:
            # The job's state stays the same while the group is absent, so a second process decides.
            self.phase = CheckPhase.REFUSED
            reason = (
                f"{self._describe_finding()}, which is either noise or undeclared state. Start it "
                "again, as `epochfence run` does: the next process compares its result with this "
                "one's, and continues if it is noise. EPOCHFENCE_WARMUP_CHECK=false skips the check"
            )
            self._context.broadcast_command(ranks.RequireRestart(reason))
            self._context.is_check_restart_due = True
        else:
            self._end_check()


class LearnerCheck(_RepetitionCheck):
    """Checks a learner of a running job. A warm-up that matches a member's step ends the check."""

    def __init__(self, context: GroupContext) -> None:
        super().__init__(context, CheckPhase.ENDED)
        self._compared: tuple[StepValue, int, Directory] | None = None
        """The state of the latest warm-up, the group that computes its batch, and all addresses."""
        self._prober: int | None = None
        self._mismatched_steps: list[int] = []
        self._inconclusive_count = 0
        self._has_reproduced = False

    @property
    def is_repeating(self) -> bool:
        return self.phase in (CheckPhase.REPETITION_DUE, CheckPhase.REPEATING)

    def start_check(self) -> None:
        if self._context.is_check_due and self.phase is CheckPhase.ENDED:
            self.phase = CheckPhase.WARMUP_DUE

    def needs_warmup(self, target: StepValue) -> bool:
        is_new_step = self._compared is None or self._compared[0].step != target.step
        return self.phase is CheckPhase.WARMUP_DUE and is_new_step

    def begin_warmup(self, target: StepValue, warmup: Warmup, sources: Directory) -> Warmup:
        """Return what the ranks compute on `target`."""
        if self.phase is not CheckPhase.WARMUP_DUE:
            return warmup
        if not (warmup.reference and warmup.reference[0] in sources):
            self._count_inconclusive_result()
            return warmup
        group, batch_index = warmup.reference
        self.phase, self._compared = CheckPhase.COMPUTING, (target, group, sources)
        self._prober = warmup.prober if warmup.prober in sources else None
        return replace(warmup, batch_index=batch_index, reference=None)

    def finish_warmup(self) -> None:
        if self.phase is not CheckPhase.COMPUTING:
            return
        assert self._compared is not None
        target, group, sources = self._compared
        self._request_results(
            CheckPhase.COMPARING,
            lambda request_id, rank: ranks.CompareWarmup(
                request_id, sources[group][rank], target.checksums[rank]
            ),
        )

    def _count_inconclusive_result(self) -> None:
        self._inconclusive_count += 1
        if not self._has_reproduced:
            self.phase = CheckPhase.REPETITION_DUE
        elif self._inconclusive_count < MAX_INCONCLUSIVE_COUNT:
            self.phase = CheckPhase.WARMUP_DUE
        else:
            self._end_check()

    def _review_reproduction(self) -> None:
        self._has_reproduced = True
        if self._mismatched_steps:
            self.phase = CheckPhase.WARMUP_DUE
        else:
            self._end_check()

    def _review_comparison(self, result: ranks.WarmupCompared) -> None:
        assert self._compared is not None
        target, group, sources = self._compared
        if self.phase is CheckPhase.CONFIRMING and result.outcome is CheckOutcome.EQUAL:
            self._refuse_program(is_stored=True)
        elif self.phase is CheckPhase.CONFIRMING and result.outcome is CheckOutcome.DIFFERENT:
            assert self._prober is not None
            for rank in self._context.joined_ranks:
                members = sources[group][rank], sources[self._prober][rank]
                self._context.send_command(rank, ranks.RecordMemberDifference(members))
            self._end_check()
        elif self.phase is CheckPhase.CONFIRMING or result.outcome is CheckOutcome.EQUAL:
            self._end_check()
        elif result.outcome is CheckOutcome.UNAVAILABLE:
            self._count_inconclusive_result()
        else:
            self._mismatched_steps.append(target.step + 1)
            steps = ", ".join(map(str, self._mismatched_steps))
            self._finding = f"differs from group {group} in steps {steps}", result.differences
            if not self._has_reproduced:
                self.phase = CheckPhase.REPETITION_DUE
            elif len(self._mismatched_steps) < REQUIRED_MISMATCH_COUNT:
                self.phase = CheckPhase.WARMUP_DUE
            else:
                self._start_confirmation()

    def _start_confirmation(self) -> None:
        """Let a second member compute one batch of the compared member."""
        if self._compared is None:
            self._end_check()
            return
        target, group, sources = self._compared
        if (prober := self._prober) is not None:
            self._request_results(
                CheckPhase.CONFIRMING,
                lambda request_id, rank: ranks.CompareMembers(
                    request_id, sources[prober][rank], group, sources[group][rank], target.step
                ),
            )
        elif self._has_reproduced:
            # Without a second member, a dependence on the group equals undeclared state.
            self._refuse_program(is_stored=True)
        else:
            self._end_check()
