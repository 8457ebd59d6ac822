"""Removes groups that heartbeat but make no progress.

A group reports how long it has been in the program's code, so no epoch change and no restart of
the service resets that evidence.
"""

from epochfence.protocol.schedule import get_batch_index, get_batch_indexes
from epochfence.quorum.quarantine import record_fault
from epochfence.quorum.removal import remove_member
from epochfence.quorum.state import Group, JobState
from epochfence.quorum.state.group import Role

LATE_SECONDS = 2.8
"""With the delay of a heartbeat and of the epoch change, the others go on within 3 s."""
LATE_COMPUTATION_COUNT = 3
JOB_HANG_SECONDS = 40.0
JOB_HANG_MARGIN_SECONDS = 10.0
JOB_HANG_COMPUTATION_COUNT = 10
FIRST_COMPUTATION_SECONDS = 1800.0


def _get_busy_seconds(state: JobState, group: Group) -> float:
    session = group.session
    # While rank 0 holds the GIL, only its watchdog is heard.
    watched_seconds = min(session.heard_at, state.now) - session.heartbeat_at
    extra_seconds = max(0.0, watched_seconds - session.heartbeat.extension_seconds)
    return session.heartbeat.busy_seconds + extra_seconds * (session.heard_at <= state.now)


def _get_slowest_computation(state: JobState) -> float:
    """The groups' last computations count too, since this term may not have saved them."""
    reported = (group.session.heartbeat.last_compute_seconds for group in state.get_members())
    return max([state.suspicion.get_slowest_computation(), *reported])


def _find_blocking_groups(state: JobState, members: list[Group], waiting: set[int]) -> list[Group]:
    """Return the members for which most others, or enough to go on, wait."""
    assert state.epoch is not None
    acknowledged, step = state.attempt.tally.acknowledgers, state.saved_step + 1
    if not (waiting or acknowledged):
        return []
    # Spares compute nothing and always wait, so they say nothing about the job's speed.
    member_ids = {group.id for group in members}
    voters = member_ids.intersection(get_batch_indexes(state.schedule, step))
    voters = voters if len(voters) > 1 else member_ids
    # Once the all-reduce has ended for most, a group that is still in it is the one that lags.
    is_reduced = 2 * len(voters & acknowledged) >= len(voters)
    waiting = acknowledged if is_reduced else waiting | acknowledged
    waiting_count = len(waiting & voters)
    can_continue = waiting_count >= state.settings.min_replicas
    blocking = []
    for group in members:
        if group.id in waiting or state.is_extended(group):
            group.reset_blocking_timer()
        elif can_continue or 2 * waiting_count > len(voters) - (group.id in voters):
            blocking.append(group)
    return blocking


def _is_late(state: JobState, group: Group, slowest_seconds: float) -> bool:
    heartbeat, suspicion = group.session.heartbeat, state.suspicion
    # A first computation may compile, and a call that holds the GIL ends by itself as a rule.
    if heartbeat.is_gil_held or not (group.session.gradient_layouts and slowest_seconds):
        return False
    usual_seconds = LATE_COMPUTATION_COUNT * slowest_seconds
    return heartbeat.busy_seconds > max(LATE_SECONDS, usual_seconds, suspicion.tolerated_seconds)


def _find_hung_batches(state: JobState) -> set[int]:
    """Return the batches on which a group has exceeded the progress timeout."""
    suspects = state.schedule.suspects if state.epoch else ()
    recorded = {batch.batch_index for batch in suspects if batch.fault == "hung"}
    return recorded.union(state.suspicion.list_hung_batches())


def _remove_repeated_hangs(state: JobState, waiting: set[int], hung_batches: set[int]) -> None:
    """A group that is late on one of `hung_batches` is hung, however few groups wait or remain."""
    excluded = waiting | state.attempt.tally.acknowledgers | state.suspicion.suspects
    for group_id, index in get_batch_indexes(state.schedule, state.saved_step + 1).items():
        group = state.groups[group_id]
        if index not in hung_batches or group_id in excluded or not group.is_member:
            continue
        if not state.is_extended(group) and _is_late(state, group, _get_slowest_computation(state)):
            _remove_busy_group(state, group, _get_busy_seconds(state, group), Role.HUNG)


def _remove_blocking_groups(state: JobState, members: list[Group], waiting: set[int]) -> None:
    timeout = state.settings.progress_timeout
    blocking = _find_blocking_groups(state, members, waiting)
    can_continue = len(members) - len(blocking) >= state.settings.min_replicas
    slowest_seconds = _get_slowest_computation(state) if blocking else 0.0
    for group in blocking:
        if group.id in state.suspicion.suspects:
            continue
        seconds = state.now - group.mark_blocking(state.now)
        if seconds > timeout:
            _remove_busy_group(state, group, timeout, Role.HUNG)
        elif can_continue and _is_late(state, group, slowest_seconds):
            _remove_busy_group(state, group, _get_busy_seconds(state, group), Role.LATE)


def _remove_busy_group(state: JobState, group: Group, seconds: float, role: Role) -> None:
    cause = f"made no progress on step {state.saved_step + 1} for {round(seconds, 1):g} s"
    if role is Role.LATE:
        # A slow batch is no bad batch, so this attempt counts only once the group is hung.
        batch_index = get_batch_index(state.schedule, state.saved_step + 1, group.id)
        state.suspicion.record_late_batch(group.id, batch_index)
    is_excused = role is Role.HUNG and record_fault(state, group, "hung")
    remove_member(state, group, cause, is_excused=is_excused, role=role)


def _get_first_computation_limit(state: JobState) -> float:
    """After a batch has hung or crashed, a hang is likelier than a much slower compilation."""
    suspicion, suspects = state.suspicion, state.schedule.suspects if state.epoch else ()
    has_bad_batch = any(batch.fault in ("hung", "exited") for batch in suspects)
    has_bad_batch |= bool(suspicion.list_hung_batches())
    if not (has_bad_batch and suspicion.first_computation_seconds):
        return FIRST_COMPUTATION_SECONDS
    factor = suspicion.job_hang_factor * JOB_HANG_COMPUTATION_COUNT
    return min(factor * suspicion.first_computation_seconds, FIRST_COMPUTATION_SECONDS)


def _remove_hung_majority(state: JobState, members: list[Group]) -> None:
    """With few groups that wait, only a much longer time tells a hang from a slow job."""
    limit = state.suspicion.job_hang_factor * max(
        JOB_HANG_SECONDS,
        state.settings.progress_timeout + JOB_HANG_MARGIN_SECONDS,
        JOB_HANG_COMPUTATION_COUNT * _get_slowest_computation(state),
    )
    first_limit = max(limit, _get_first_computation_limit(state))
    shares = {
        group: _get_busy_seconds(state, group)
        / (limit if group.session.gradient_layouts else first_limit)
        for group in members
        if group.session.final_step > state.saved_step
    }
    if max(shares.values(), default=0.0) > 1:
        state.suspicion.record_job_hang()
        for group, share in shares.items():
            if share > 0.9:
                _remove_busy_group(state, group, _get_busy_seconds(state, group), Role.HUNG)


def _is_hung_outside_epoch(state: JobState, group: Group) -> bool:
    """A group may be removed for another fault during a hang, and then never becomes a learner."""
    session = group.session
    if group.position or group.heal.transfer or not (group.is_learner and session.report):
        return False
    if not (session.gradient_layouts or session.report.was_member):
        return False
    slowest = max(state.suspicion.get_slowest_computation(), session.heartbeat.last_compute_seconds)
    limit = max(state.settings.progress_timeout, JOB_HANG_COMPUTATION_COUNT * slowest)
    if not session.gradient_layouts:
        limit = max(limit, JOB_HANG_SECONDS, _get_first_computation_limit(state))
    return session.final_step > state.saved_step and session.heartbeat.busy_seconds > limit


def remove_hung_groups(state: JobState, members: list[Group], waiting: set[int]) -> None:
    hung_batches = _find_hung_batches(state)
    for group in state.groups:
        if group.role is Role.LATE and (
            _get_busy_seconds(state, group) > state.settings.progress_timeout
            or state.suspicion.get_late_batch(group.id) in hung_batches
        ):
            group.mark_hung()
            state.suspicion.confirm_hang(group.id)
        elif group.role is Role.OUTSIDE and _is_hung_outside_epoch(state, group):
            group.mark_hung()
            if state.commit and state.change.causes and not state.history.rollback:
                state.change.record_hang(group.id)
    for group in map(state.groups.__getitem__, state.suspicion.suspects):
        if state.get_silence(group) > state.settings.heartbeat_timeout:
            group.reset_blocking_timer()  # The duration of a partition is no evidence of a hang.
    if hung_batches and members and not state.change.causes and state.change.hold is None:
        _remove_repeated_hangs(state, waiting, hung_batches)
    if members and not state.change.causes and state.change.hold is None:
        _remove_blocking_groups(state, members, waiting)
    commit_times = state.history.commit_times
    if state.now - (commit_times[-1] if commit_times else state.started_at) > LATE_SECONDS:
        _remove_hung_majority(state, [group for group in members if group.is_member])
