"""Keeps a step that the survivors of a loss have already applied, which saves a computation."""

from epochfence.protocol.records import CarriedStep
from epochfence.protocol.schedule import get_batch_indexes
from epochfence.protocol.service_messages import QueryStage
from epochfence.quorum.model import Group, JobState, StageQuery
from epochfence.quorum.settings import AppliedSteps

ANSWER_TIMEOUT_SECONDS = 0.1


def _find_unverified_contributors(state: JobState) -> list[Group]:
    """Return the groups whose gradient in the current attempt may come from corrupt weights."""
    assert state.epoch is not None
    if state.settings.applied_steps == AppliedSteps.CARRY:
        return []
    contributors = get_batch_indexes(state.epoch.schedule, state.saved_step + 1)
    order = state.attempt_order
    return [state.groups[g] for g in contributors if state.groups[g].verified_attempt != order]


def _is_compared(state: JobState, group: Group) -> bool:
    """Return whether equal acknowledgements prove the state that `group` computed on."""
    acknowledgements = state.acknowledgements
    return group.id in acknowledgements and len(acknowledgements) > 1 and not group.aborted_results


def resolve_applied_step(state: JobState, members: list[Group]) -> bool:
    """Carry the current attempt if it is applied. Return False while that is not known yet."""
    is_loss = state.commit is not None and state.hold is None and not state.failure_streak
    if state.settings.applied_steps == AppliedSteps.ABORT or not is_loss or state.carried:
        return True
    if state.epoch is None or state.epoch.job != state.job:
        return True  # A forced recovery may have changed the number of groups.
    unverified = _find_unverified_contributors(state)
    if not all(group.is_member or _is_compared(state, group) for group in unverified):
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
    if len(values) == 1 and all(_is_compared(state, group) for group in unverified):
        state.carried = CarriedStep(values.pop())
    return True
