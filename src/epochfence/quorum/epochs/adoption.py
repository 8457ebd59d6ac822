"""Chooses the finished update that the next epoch adopts, so that no survivor undoes it.

Every gradient in a finished update is verified, so one group that holds it is enough.
"""

from collections.abc import Collection

from epochfence.protocol.records import MIN_RESUMABLE_BYTES, AdoptedStep, InheritedSlices, Schedule
from epochfence.protocol.schedule import list_contributors
from epochfence.quorum.state import Group, JobState

FETCH_TIMEOUT_SECONDS = 5.0


def close_epoch(state: JobState) -> None:
    """Hold an epoch that must end, and ask its members whether they will acknowledge."""
    if state.change.causes and state.change.closing_since is None:
        state.change.close_epoch(state.now)
        state.send_message(state.get_members(), state.create_directive())


def choose_adopted_step(state: JobState, members: list[Group]) -> bool:
    """Set `state.adopted` from the answers of `members`. Return False while more are needed."""
    adoption, tally = state.adoption, state.attempt.tally
    # Step 0 and the step that a recovery found come before any other.
    if state.change.closing_since is None or state.adopted not in (None, adoption.offered):
        return True
    if state.commit is None or state.epoch is None or state.epoch.job != state.job:
        return True
    # The members could not fetch this epoch's update, so its holder is of no use to the next one.
    dropped = state.epoch.adopted if state.adopted is None else None
    if dropped and dropped.value.step > state.saved_step:
        return True
    survivors = {group.id for group in members}
    held = next((value for value, groups in tally.results.items() if groups & survivors), None)
    # No repair can succeed without a result that its owner never computed.
    absentees = survivors if tally.lost_result_owners else tally.absentees
    # A repair that receives data ends sooner than a fetch or a repetition in the next epoch.
    unanswered = (state.groups[g] for g in survivors - tally.acknowledgers - absentees)
    if any(g.session.heartbeat.is_receiving and state.is_responsive(g) for g in unanswered):
        adoption.record_repair(state.now)
        return False
    # A member may hang in `apply_update`, which only the next epoch detects.
    deadline = (
        max(state.change.closing_since, adoption.repaired_at) + state.settings.progress_timeout
    )
    if not (held or survivors <= absentees or state.has_reached(deadline)):
        return False
    adoption.offer_step(AdoptedStep(held) if held else None)
    state.history.adopt_step(adoption.offered)
    return True


def plan_inherited_slices(
    state: JobState, groups: Collection[int], schedule: Schedule
) -> InheritedSlices | None:
    """Keep the slices whose operands were sent before a failure or during an admission's hold."""
    if state.epoch is None or state.checkpoints.update_bytes < MIN_RESUMABLE_BYTES:
        return None
    step, previous = state.saved_step + 1, state.epoch.inherited_slices
    owners = previous.groups if previous and step <= previous.last_step else state.epoch.groups
    last_step, remaining = step + (state.adopted is not None), set(owners).intersection(groups)
    is_useful = set(groups) != set(owners) and 2 * len(remaining) > max(len(owners), len(groups))
    # A new contributor would change the rows, on which the rounding of a mean depends.
    has_same_rows = remaining.issuperset(list_contributors(schedule, last_step))
    return InheritedSlices(owners, last_step) if is_useful and has_same_rows else None


def _get_fetching_members(state: JobState) -> list[Group]:
    adopted = state.epoch.adopted if state.epoch and state.commit else None
    if adopted is None or adopted.value.step <= state.saved_step:
        return []
    acknowledgers = state.attempt.tally.acknowledgers
    return [
        g
        for g in state.get_members()
        if state.is_waiting_for_commit(g) and g.id not in acknowledgers
    ]


def record_fetch_progress(state: JobState) -> None:
    """Restart the fetch timeout and the progress timeouts, unless a fetch obtains nothing."""
    fetching = _get_fetching_members(state)
    reports = (group.session.heartbeat.heal_progress for group in fetching)
    fetched_bytes = sum(progress.verified_bytes for progress in reports if progress)
    if state.adoption.record_fetch(fetched_bytes if fetching else None, state.now):
        for group in fetching:
            group.reset_blocking_timer()


def is_fetch_stalled(state: JobState) -> bool:
    """Return whether members lack the adopted update, and have long obtained none of it."""
    progressed_at = max(
        state.history.epoch_started_at, state.recovery.completed_at, state.adoption.fetched_at
    )
    return state.now - progressed_at > FETCH_TIMEOUT_SECONDS and bool(_get_fetching_members(state))
