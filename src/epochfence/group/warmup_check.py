"""Decides whether a new process computes what the members compute. No I/O.

The learner first *calibrates*: its first computation is step 1 on the initial state, which was also
another process's first computation. Unless the results are identical, the program depends on its
group, its machine or noise, and the check ends. Otherwise its next warm-ups repeat a member's
current step, and a difference shows that the steps depend on the earlier steps of their process.
"""

from enum import Enum, auto

from epochfence.group.context import Gather, GroupContext
from epochfence.protocol import rank_messages as ranks
from epochfence.protocol.records import Address, Directory, StepValue
from epochfence.protocol.service_messages import GradientMismatch, Refusal, Warmup

REQUIRED_MISMATCH_COUNT = 3
"""One step may differ for another reason, such as a flipped bit or a change by one group."""
MAX_INCONCLUSIVE_COUNT = 2
MAX_LISTED_DIFFERENCES = 3


class CheckPhase(Enum):
    UNSTARTED = auto()
    PLANNING = auto()
    """The ranks fetch the inputs of step 1. The heal waits, since it replaces the initial state."""
    CALIBRATING = auto()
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
    )


class WarmupCheck:
    def __init__(self, context: GroupContext) -> None:
        self._context = context
        self.phase = CheckPhase.UNSTARTED
        self._plans: Gather[ranks.CalibrationPlanned] | None = None
        self._results: Gather[ranks.WarmupCompared] | None = None
        self._compared: tuple[StepValue, int, tuple[Address, ...]] | None = None
        """The state of the latest warm-up, and the group that computes the same batch on it."""
        self._mismatched_steps: list[int] = []
        self._inconclusive_count = 0

    @property
    def is_running(self) -> bool:
        return self.phase not in (CheckPhase.UNSTARTED, CheckPhase.ENDED)

    def needs_warmup(self, target: StepValue) -> bool:
        is_new_step = self._compared is None or self._compared[0].step != target.step
        return self.phase is CheckPhase.WARMUP_DUE and is_new_step

    def prepare_heal(self, warmup: Warmup | None, sources: Directory) -> bool:
        """Return whether the heal may start. `warmup` is None if the group cannot be checked."""
        context = self._context
        if self.phase not in (CheckPhase.UNSTARTED, CheckPhase.PLANNING):
            return True
        if not (warmup and warmup.reference and warmup.reference[0] in sources):
            self.phase = CheckPhase.ENDED
            return True
        if self.phase is CheckPhase.UNSTARTED:
            self.phase, self._plans = CheckPhase.PLANNING, context.create_gather()
            for rank in context.joined_ranks:
                source = sources[warmup.reference[0]][rank]
                context.send_command(rank, ranks.PlanCalibration(self._plans.request_id, source))
        return False

    def begin_warmup(self, target: StepValue, warmup: Warmup, sources: Directory) -> Warmup:
        """Return what the ranks compute on `target`."""
        if self.phase is not CheckPhase.WARMUP_DUE:
            return warmup
        if not (warmup.reference and warmup.reference[0] in sources):
            self._count_inconclusive_result()
            return warmup
        group, batch_index = warmup.reference
        self.phase, self._compared = CheckPhase.COMPUTING, (target, group, sources[group])
        return Warmup(warmup.contributor_count, warmup.consumed_batch_count, batch_index)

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
            is_expected = self.phase is CheckPhase.PLANNING
            if is_expected and self._plans and self._plans.add_reply(rank, reply.request_id, reply):
                self._start_calibration({plan.warmup for plan in self._plans.get_replies()})
        elif self._results and self._results.add_reply(rank, reply.request_id, reply):
            self._review_results([result.differences for result in self._results.get_replies()])

    def _start_calibration(self, plans: set[Warmup | None]) -> None:
        if len(plans) > 1 or (warmup := plans.pop()) is None:
            self.phase = CheckPhase.ENDED
            return
        self.phase, self._results = CheckPhase.CALIBRATING, self._context.create_gather()
        command = create_warmup_command(self._results.request_id, 1, warmup, is_calibration=True)
        self._context.broadcast_command(command)

    def _count_inconclusive_result(self) -> None:
        self._inconclusive_count += 1
        may_retry = self._inconclusive_count < MAX_INCONCLUSIVE_COUNT
        self.phase = CheckPhase.WARMUP_DUE if may_retry else CheckPhase.ENDED

    def _review_results(self, results: list[tuple[str, ...] | None]) -> None:
        if self.phase is CheckPhase.CALIBRATING:
            self.phase = CheckPhase.ENDED if None in results else CheckPhase.WARMUP_DUE
        elif differences := next(filter(None, results), None):
            assert self._compared is not None
            self._mismatched_steps.append(self._compared[0].step + 1)
            self.phase = CheckPhase.WARMUP_DUE
            if len(self._mismatched_steps) == REQUIRED_MISMATCH_COUNT:
                self._refuse_program(self._compared[1], differences)
        elif None in results:
            self._count_inconclusive_result()
        else:
            self.phase = CheckPhase.ENDED

    def _refuse_program(self, reference_group: int, differences: tuple[str, ...]) -> None:
        context, self.phase = self._context, CheckPhase.REFUSED
        reason = (
            f"the program has undeclared state: on the same state and batch, the new process of "
            f"group {context.group} differs from group {reference_group} in steps "
            f"{', '.join(map(str, self._mismatched_steps))} "
            f"({', '.join(differences[:MAX_LISTED_DIFFERENCES])}). A step depends on a value that "
            "a restart loses, such as a counter, a module attribute or a non-persistent buffer; "
            "derive it from step.index or add it to the saved state. "
            "If the difference is intended, set EPOCHFENCE_WARMUP_CHECK=false"
        )
        context.send_message(GradientMismatch(reason))
        context.broadcast_command(ranks.RecordRefusal(reason))
        context.broadcast_command(Refusal(reason, is_fatal=True))
