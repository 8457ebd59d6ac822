"""Decides whether a new process's steps depend on the earlier steps of their process. No I/O.

The learner first *calibrates*: its first computation is step 1 on the initial state, which was also
another process's first computation. Unless the results are identical, the program depends on its
group, its machine or noise, and the check ends. Otherwise it repeats step 1, which needs no other
process and so also covers a resume. In a running job, it then computes a member's current step.
"""

from enum import Enum, auto

from msgspec.structs import replace

from epochfence.errors import UNDECLARED_STATE_PREFIX
from epochfence.group.context import Gather, GroupContext
from epochfence.protocol import rank_messages as ranks
from epochfence.protocol.records import Address, Directory, StepValue
from epochfence.protocol.service_messages import GradientMismatch, Refusal, Warmup

REQUIRED_MISMATCH_COUNT = 3
"""One step may differ for another reason, such as a flipped bit or a change by one group."""
REQUIRED_DISTINCT_RESULT_COUNT = 3
"""Of step 1. A first computation may differ from all later ones, as after a lazy initialization."""
MAX_INCONCLUSIVE_COUNT = 2
MAX_LISTED_DIFFERENCES = 3


class CheckPhase(Enum):
    UNSTARTED = auto()
    PLANNING = auto()
    """The ranks fetch the inputs of step 1. The heal waits, since it replaces the initial state."""
    CALIBRATING = auto()
    REPEATING = auto()
    WARMUP_DUE = auto()
    COMPUTING = auto()
    COMPARING = auto()
    ENDED = auto()
    REFUSED = auto()


def create_warmup_command(
    request_id: int, step: int, warmup: Warmup, *, is_calibration: bool = False
) -> ranks.Compute:
    return ranks.Compute(
        request_id,
        step,
        warmup.batch_index,
        is_warmup=True,
        contributor_count=warmup.contributor_count,
        consumed_batch_count=warmup.consumed_batch_count,
        is_calibration=is_calibration,
        fixed_batch_count=warmup.fixed_batch_count,
        is_reproducible=warmup.is_reproducible,
    )


class WarmupCheck:
    def __init__(self, context: GroupContext) -> None:
        self._context = context
        self.phase = CheckPhase.UNSTARTED
        self._plans: Gather[ranks.CalibrationPlanned] | None = None
        self._results: Gather[ranks.WarmupCompared] | None = None
        self._calibration_count = 0
        self._compared: tuple[StepValue, int, tuple[Address, ...]] | None = None
        """The state of the latest warm-up, and the group that computes the same batch on it."""
        self._mismatched_steps: list[int] = []
        self._inconclusive_count = 0

    @property
    def is_running(self) -> bool:
        return self.phase not in (CheckPhase.UNSTARTED, CheckPhase.ENDED)

    @property
    def needs_initial_state(self) -> bool:
        phases = CheckPhase.PLANNING, CheckPhase.CALIBRATING, CheckPhase.REPEATING
        return self.phase in phases

    def needs_warmup(self, target: StepValue) -> bool:
        is_new_step = self._compared is None or self._compared[0].step != target.step
        return self.phase is CheckPhase.WARMUP_DUE and is_new_step

    def prepare_heal(self, is_checked: bool, warmup: Warmup | None, sources: Directory) -> bool:
        """Return whether the heal may start. `warmup` is None unless the job is running."""
        context = self._context
        if self.phase is CheckPhase.UNSTARTED and not is_checked:
            self.phase = CheckPhase.ENDED
        elif self.phase is CheckPhase.UNSTARTED:
            self.phase, self._plans = CheckPhase.PLANNING, context.create_gather()
            member = sources.get(warmup.reference[0]) if warmup and warmup.reference else None
            for rank in context.joined_ranks:
                source = member[rank] if member else None
                context.send_command(rank, ranks.PlanCalibration(self._plans.request_id, source))
        return not (self.needs_initial_state or self.phase is CheckPhase.REFUSED)

    def begin_warmup(self, target: StepValue, warmup: Warmup, sources: Directory) -> Warmup:
        """Return what the ranks compute on `target`."""
        if self.phase is not CheckPhase.WARMUP_DUE:
            return warmup
        if not (warmup.reference and warmup.reference[0] in sources):
            self._count_inconclusive_result()
            return warmup
        group, batch_index = warmup.reference
        self.phase, self._compared = CheckPhase.COMPUTING, (target, group, sources[group])
        warmup = replace(warmup, batch_index=batch_index, reference=None)
        if self._mismatched_steps:  # Computing the step twice reveals noise that began later.
            gather: Gather[ranks.Computed] = self._context.create_gather()
            command = create_warmup_command(gather.request_id, target.step + 1, warmup)
            self._context.broadcast_command(command)
        return warmup

    def finish_warmup(self) -> None:
        if self.phase is not CheckPhase.COMPUTING:
            return
        assert self._compared is not None
        context, (target, _, sources) = self._context, self._compared
        self.phase, self._results = CheckPhase.COMPARING, context.create_gather()
        for rank in context.joined_ranks:
            request = (self._results.request_id, sources[rank], target.checksums[rank])
            context.send_command(rank, ranks.CompareWarmup(*request))

    def handle_reply(
        self, rank: int, reply: ranks.CalibrationPlanned | ranks.WarmupCompared
    ) -> None:
        if isinstance(reply, ranks.CalibrationPlanned):
            if self._plans and self._plans.add_reply(rank, reply.request_id, reply):
                self._start_calibration()
        elif self._results and self._results.add_reply(rank, reply.request_id, reply):
            results = [result.differences for result in self._results.get_replies()]
            if self.needs_initial_state:
                self._review_calibration(results)
            else:
                self._review_comparison(results)

    def _start_calibration(self) -> None:
        assert self._plans is not None
        warmups = {plan.warmup for plan in self._plans.get_replies()}
        if len(warmups) > 1 or (warmup := warmups.pop()) is None:
            self.phase = CheckPhase.ENDED
            return
        self.phase = CheckPhase.REPEATING if self._calibration_count else CheckPhase.CALIBRATING
        self._calibration_count += 1
        self._results = self._context.create_gather()
        command = create_warmup_command(self._results.request_id, 1, warmup, is_calibration=True)
        self._context.broadcast_command(command)

    def _review_calibration(self, results: list[tuple[str, ...] | None]) -> None:
        assert self._plans is not None
        differences = next(filter(None, results), None)
        if None in results:
            self.phase = CheckPhase.ENDED
        elif self.phase is CheckPhase.REPEATING and not differences:
            has_member = all(plan.is_comparable for plan in self._plans.get_replies())
            self.phase = CheckPhase.WARMUP_DUE if has_member else CheckPhase.ENDED
        elif differences and self._calibration_count == REQUIRED_DISTINCT_RESULT_COUNT:
            # Every restart repeats this comparison, so the refusal is not stored.
            observation = f"has computed step 1 with {self._calibration_count} different results"
            self._refuse_program(observation, differences, is_stored=False)
        else:
            self._start_calibration()

    def _count_inconclusive_result(self) -> None:
        self._inconclusive_count += 1
        may_retry = self._inconclusive_count < MAX_INCONCLUSIVE_COUNT
        self.phase = CheckPhase.WARMUP_DUE if may_retry else CheckPhase.ENDED

    def _review_comparison(self, results: list[tuple[str, ...] | None]) -> None:
        if differences := next(filter(None, results), None):
            assert self._compared is not None
            self._mismatched_steps.append(self._compared[0].step + 1)
            self.phase = CheckPhase.WARMUP_DUE
            if len(self._mismatched_steps) == REQUIRED_MISMATCH_COUNT:
                steps = ", ".join(map(str, self._mismatched_steps))
                observation = f"differs from group {self._compared[1]} in steps {steps}"
                self._refuse_program(observation, differences, is_stored=True)
        elif None in results:
            self._count_inconclusive_result()
        else:
            self.phase = CheckPhase.ENDED

    def _refuse_program(
        self, observation: str, differences: tuple[str, ...], *, is_stored: bool
    ) -> None:
        context, self.phase = self._context, CheckPhase.REFUSED
        reason = (
            f"{UNDECLARED_STATE_PREFIX}: on the same state and batch, the new process of "
            f"group {context.group} {observation} "
            f"({', '.join(differences[:MAX_LISTED_DIFFERENCES])}). A step depends on a value that "
            "a restart loses, such as a counter, a random generator, a module attribute or a "
            "non-persistent buffer; derive it from step.index or step.batch_index, or add it to "
            "the saved state. "
            "If the difference is intended, set EPOCHFENCE_WARMUP_CHECK=false"
        )
        context.send_message(GradientMismatch(reason))
        if is_stored:
            context.broadcast_command(ranks.RecordRefusal(reason))
        context.broadcast_command(Refusal(reason, is_fatal=True))
