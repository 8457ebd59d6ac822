"""With `--applied-steps carry`, keeps a step that the survivors of a loss have already applied."""

from epochfence.protocol.records import CarriedStep
from epochfence.protocol.service_messages import QueryStage
from epochfence.quorum.model import Group, JobState, StageQuery
from epochfence.quorum.settings import AppliedSteps

ANSWER_TIMEOUT_SECONDS = 0.1


def resolve_applied_step(state: JobState, members: list[Group]) -> bool:
    """Carry the current attempt if it is applied. Return False while that is not known yet."""
    is_loss = state.commit is not None and state.hold is None and not state.failure_streak
    if state.settings.applied_steps == AppliedSteps.ABORT or not is_loss or state.carried:
        return True
    if state.stage_query is None or state.stage_query.order != state.attempt_order:
        state.stage_query = StageQuery(state.attempt_order, state.now)
        state.send_message(members, QueryStage())
    query = state.stage_query
    is_answered = all(group.id in query.is_applied for group in members)
    if not (is_answered or state.has_reached(query.sent_at + ANSWER_TIMEOUT_SECONDS)):
        return False
    applied = [group.id for group in members if query.is_applied.get(group.id)]
    is_acknowledged = all(group in state.acknowledgements for group in applied)
    if not (is_acknowledged or state.has_reached(query.sent_at + state.settings.heartbeat_timeout)):
        return False
    values = {acknowledgement.value for acknowledgement in state.acknowledgements.values()}
    if len(values) == 1:
        state.carried = CarriedStep(values.pop())
    return True
