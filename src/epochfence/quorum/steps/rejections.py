"""Repeats a step without its rejected gradients, under a revision of the epoch's schedule.

No attempt finishes while a member withholds a rejected gradient, and only a newer schedule makes
it discard one. So a recovery that misses a revision saves nothing that contradicts it.
"""

from epochfence.protocol.planning import MAX_SEARCHED_COUNT_PER_GROUP, has_distant_replacements
from epochfence.protocol.records import ScheduleRevision
from epochfence.protocol.schedule import list_contributors
from epochfence.protocol.service_messages import GradientRejected
from epochfence.quorum.epochs.membership import (
    LOSS_LIMIT_SECONDS,
    LOSS_QUIET_SECONDS,
    get_ready_learners,
)
from epochfence.quorum.epochs.removal import remove_member, require_epoch_change
from epochfence.quorum.epochs.scheduling import plan_next_schedule
from epochfence.quorum.state import Counter, Group, JobState
from epochfence.quorum.state.epoch_change import Hold
from epochfence.quorum.steps.commit import can_number_attempt, get_retry_delay, start_attempt
from epochfence.quorum.steps.quarantine import (
    announce_quarantine,
    find_computed_batch,
    record_fault,
)

MAX_REJECTED_GRADIENTS = 3
SEARCH_RETRY_SECONDS = 0.1
MAX_SEARCH_FAILURE_COUNT = 4 * MAX_SEARCHED_COUNT_PER_GROUP
"""With a fixed global batch, a search spends up to three attempts on each batch."""


def _get_rejection_delay(state: JobState, step: int) -> float:
    """A search in order needs many attempts to pass a bad range, so its delay does not grow."""
    is_searching = state.attempt.failure_streak <= MAX_SEARCH_FAILURE_COUNT
    if is_searching and not has_distant_replacements(state.schedule, step):
        return SEARCH_RETRY_SECONDS
    return get_retry_delay(state)


def handle_rejected_gradient(state: JobState, group: Group, message: GradientRejected) -> None:
    if group.id in state.attempt.rejected_groups:
        return
    step = state.saved_step + 1
    state.count_events(Counter.REJECTED_GRADIENTS)
    state.attempt.record_rejection(group.id, state.now)
    cause = f"had {'an outlying' if message.is_outlier else 'a non-finite'} gradient in step {step}"
    index = find_computed_batch(state, state.schedule, step, group.id)
    state.add_notice(f"{cause}, on {'its list' if index is None else f'batch {index}'}", group)
    state.add_incident("rejected_gradient", cause, group)
    if not record_fault(state, group, "outlier" if message.is_outlier else "non_finite"):
        group.steps.set_rejection_count(group.steps.rejected_gradient_count + 1)
    members, settings = state.get_members(), state.settings
    suspects = [member for member in members if member.steps.rejected_gradient_count]
    required_count = min(settings.min_replicas, len(state.schedule.contributors))
    contributors = list_contributors(state.schedule, step)
    is_scarce = len(members) - len(suspects) < required_count
    if is_scarce or state.attempt.rejected_groups.issuperset(contributors):
        # The data or the shared state is at fault, or no removal would leave enough gradients.
        for suspect in suspects:
            suspect.steps.set_rejection_count(1)
        if state.attempt.failure_streak:
            text = f"step {step} has too few finite gradients; retrying with other batches"
            state.attempt.report_stall("non_finite_gradients", text)
            state.change.delay_until(state.now + _get_rejection_delay(state, step))
        state.attempt.count_failure()
    if group.steps.rejected_gradient_count >= MAX_REJECTED_GRADIENTS:
        remove_member(state, group, f"had {MAX_REJECTED_GRADIENTS} non-finite gradients in a row")
    elif state.adopted:
        require_epoch_change(state, f"group {group.id} {cause}")
    state.request_advance()


def _is_revision_due(state: JobState) -> bool:
    """A step's first rejection is handled at once. Further ones are gathered into one revision."""
    previous = state.history.revision
    if previous is None or previous.schedule.first_step <= state.saved_step:
        return True
    rejections = state.attempt.rejections
    return state.has_reached(rejections.get_deadline(LOSS_QUIET_SECONDS, LOSS_LIMIT_SECONDS))


def revise_schedule(state: JobState) -> None:
    """Take the rejected batches out of the step, unless an epoch change is about to."""
    attempt, change, epoch = state.attempt, state.change, state.epoch
    if not attempt.rejected_groups or change.causes or change.proposal:
        return
    if not (can_number_attempt(state) and _is_revision_due(state)):
        return
    if attempt.stall and get_ready_learners(state):  # No step boundary may come to admit them.
        require_epoch_change(state, f"step {state.saved_step + 1} needs other groups' gradients")
        return
    assert epoch is not None and state.commit is not None
    revision = ScheduleRevision(
        epoch.number,
        epoch.term,
        attempt.number + 1,
        state.commit,
        plan_next_schedule(state, epoch.groups),
        tuple(sorted(attempt.rejected_groups)),
    )
    announce_quarantine(state, revision.schedule)
    state.history.set_revision(revision)
    attempt.clear_rejections()
    change.clear_batch_faults()
    if change.hold is None and change.earliest_at > state.now:
        change.set_hold(Hold(change.earliest_at))
    start_attempt(state, revision.attempt)
