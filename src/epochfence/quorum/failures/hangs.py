"""Removes groups that heartbeat but make no progress.

A group reports how long it has been in the program's code, so no epoch change and no restart of
the service resets that evidence.
"""

from epochfence.protocol.schedule import get_max_list_length, list_contributors
from epochfence.protocol.service_messages import LogStack
from epochfence.quorum.epochs.removal import remove_member
from epochfence.quorum.state import Group, JobState
from epochfence.quorum.state.group import Role
from epochfence.quorum.steps.quarantine import find_computed_batch, record_fault

LATE_SECONDS = 2.8
"""With the delay of a heartbeat and of the epoch change, the others go on within 3 s."""
LATE_COMPUTATION_COUNT = 3
AWAITED_COMPUTATION_COUNT = 2
"""The others may keep their gradients, and wait through a whole computation of one group."""
JOB_HANG_SECONDS = 40.0
JOB_HANG_MARGIN_SECONDS = 10.0
JOB_HANG_COMPUTATION_COUNT = 10
FIRST_COMPUTATION_SECONDS = 1800.0
"""The limit until a group of the job has finished a first computation."""
FIRST_COMPUTATION_TIMEOUT_COUNT = 3


def _get_finished_seconds(group: Group) -> float:
    """Return the longest recent time in the program's code that has ended, as in an update."""
    session = group.session
    busy_seconds = max(session.acknowledged_busy_seconds, session.ended_busy_seconds)
    return max(session.heartbeat.last_compute_seconds, busy_seconds)


def _get_list_growth(state: JobState) -> float:
    """Return the factor by which a ramp or a failure has lengthened the longest list."""
    if not (state.epoch and (saved_length := state.suspicion.saved_list_length)):
        return 1.0
    return max(1.0, get_max_list_length(state.schedule, state.saved_step + 1) / saved_length)


def _get_slowest_computation(state: JobState) -> float:
    """The groups' last computations count too, since this term may not have saved them."""
    reported = map(_get_finished_seconds, state.get_members())
    return max([state.suspicion.get_slowest_computation(), *reported]) * _get_list_growth(state)


def _get_expected_computation(state: JobState, waiting: set[int]) -> float:
    """Return the longest time that this step may take, judged by the groups that have ended it."""
    acknowledgers = state.attempt.tally.acknowledgers
    contributors = set(list_contributors(state.schedule, state.saved_step + 1))
    sessions = {g: state.groups[g].session for g in waiting | acknowledgers if g in contributors}
    if not any(session.heartbeat.last_compute_seconds for session in sessions.values()):
        return _get_slowest_computation(state)
    finished = (
        max(
            session.heartbeat.last_compute_seconds,
            session.ended_busy_seconds,
            session.acknowledged_busy_seconds if g in acknowledgers else session.apply_seconds,
        )
        for g, session in sessions.items()
    )
    # After a restart of the service, the other groups' last computations are the only history.
    is_known = state.suspicion.get_slowest_computation() > 0
    usual = (
        state.suspicion.get_tolerated_computation() * _get_list_growth(state)
        if is_known
        else _get_slowest_computation(state)
    )
    return max(usual, *finished)


def _find_blocking_groups(state: JobState, members: list[Group], waiting: set[int]) -> list[Group]:
    """Return the members for which most others, or enough to go on, wait."""
    assert state.epoch is not None
    acknowledged, step = state.attempt.tally.acknowledgers, state.saved_step + 1
    if not (waiting or acknowledged):
        return []
    # Spares compute nothing and always wait, so they say nothing about the job's speed.
    member_ids = {group.id for group in members}
    voters = member_ids.intersection(list_contributors(state.schedule, step))
    voters = voters if len(voters) > 1 else member_ids
    # Once the all-reduce has ended for most, a group that is still in it is the one that lags.
    has_minimum_finished = len(member_ids & acknowledged) >= state.settings.min_replicas
    is_reduced = has_minimum_finished or 2 * len(voters & acknowledged) >= len(voters)
    waiting = acknowledged if is_reduced else waiting | acknowledged
    waiting_count = len(waiting & voters)
    can_continue = has_minimum_finished or waiting_count >= state.settings.min_replicas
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
    schedule, step = state.schedule, state.saved_step + 1
    for group_id in list_contributors(schedule, step):
        group, index = state.groups[group_id], find_computed_batch(state, schedule, step, group_id)
        if index not in hung_batches or group_id in excluded or not group.is_member:
            continue
        if not state.is_extended(group) and _is_late(state, group, _get_slowest_computation(state)):
            _remove_busy_group(state, group, group.session.get_busy_seconds(), Role.HUNG)


def _remove_blocking_groups(state: JobState, members: list[Group], waiting: set[int]) -> None:
    blocking = _find_blocking_groups(state, members, waiting)
    can_continue = len(members) - len(blocking) >= state.settings.min_replicas
    # Most groups of a large job block each commit for a moment, which exceeds no limit.
    min_timeout = state.settings.progress_timeout
    slow = [
        group
        for group in blocking
        if group.id not in state.suspicion.suspects
        and (
            state.now - group.mark_blocking(state.now) > min_timeout
            or group.session.heartbeat.busy_seconds > LATE_SECONDS
        )
    ]
    slowest_seconds = _get_expected_computation(state, waiting) if slow else 0.0
    for group in slow:
        blocking_since = group.mark_blocking(state.now)
        seconds = state.now - blocking_since
        # An earlier heartbeat may be of a long computation that all groups have just ended.
        is_current = group.session.heartbeat_at >= blocking_since
        is_late = is_current and _is_late(state, group, slowest_seconds)
        timeout = state.settings.progress_timeout * state.suspicion.get_start_factor(group.id)
        timeout = max(timeout, AWAITED_COMPUTATION_COUNT * slowest_seconds)
        if seconds > timeout and not _is_within_start_limit(state, group):
            _remove_busy_group(state, group, seconds, Role.HUNG)
        elif can_continue and (seconds > timeout or is_late):
            _remove_busy_group(state, group, group.session.get_busy_seconds(), Role.LATE)


def _remove_busy_group(state: JobState, group: Group, seconds: float, role: Role) -> None:
    cause = f"made no progress on step {state.saved_step + 1} for {round(seconds, 1):g} s"
    # A slow batch is no bad batch, so an attempt counts only once the group is hung. That takes
    # long in a first computation, whose batch would meanwhile hang one successor after another.
    has_failed = role is Role.HUNG or not group.session.gradient_layouts
    # A group that waits for its disk or its all-reduce is not in the program's code.
    has_failed &= group.session.get_busy_seconds() >= min(LATE_SECONDS, seconds / 2)
    if role is Role.LATE:
        batch_index = find_computed_batch(state, state.schedule, state.saved_step + 1, group.id)
        state.suspicion.record_late_batch(group.id, None if has_failed else batch_index)
    else:
        _extend_start_limit(state, group)
    is_excused = has_failed and record_fault(state, group, "hung")
    rank = group.session.heartbeat.busy_rank
    remove_member(state, group, cause, is_excused=is_excused, role=role, rank=rank)


def _extend_start_limit(state: JobState, group: Group) -> None:
    if not group.session.gradient_layouts and (hello := group.session.hello):
        state.suspicion.record_start_hang(group.id, hello.process_id)


def _is_resuming_after_stop(state: JobState) -> bool:
    """Return whether no process has computed since a planned stop."""
    has_computed = any(group.session.gradient_layouts for group in state.groups)
    return state.history.has_stopped_in_order and not has_computed


def _get_start_limit(state: JobState, group: Group, job_hang_limit: float) -> float:
    """Return the limit of a new process's replays and first computation, which may compile."""
    suspicion, suspects = state.suspicion, state.schedule.suspects if state.epoch else ()
    if group.role is Role.LATE:  # Its exclusion has made its own batch a suspect.
        suspects = tuple(batch for batch in suspects if batch.groups != (group.id,))
    # After a batch has hung or crashed, a hang is likelier than a much slower compilation.
    has_bad_batch = any(batch.fault in ("hung", "exited") for batch in suspects)
    has_bad_batch |= bool(suspicion.list_hung_batches())
    has_bad_batch &= not (group.position or group.heal.transfer)  # No warm-up uses such a batch.
    factor = suspicion.get_start_factor(group.id)
    has_bad_batch &= factor == 1  # The kill of a slow start makes its batch a suspect too.
    # The next program may be another one, such as a compiled version.
    is_unknown = not has_bad_batch and _is_resuming_after_stop(state)
    first_seconds = 0.0 if is_unknown else suspicion.first_computation_seconds
    return factor * max(
        job_hang_limit,
        0.0 if has_bad_batch else FIRST_COMPUTATION_TIMEOUT_COUNT * state.settings.progress_timeout,
        JOB_HANG_COMPUTATION_COUNT * first_seconds or FIRST_COMPUTATION_SECONDS,
    )


def _is_within_start_limit(state: JobState, group: Group) -> bool:
    """Return whether a first computation, not a disk, delays `group`, and may still finish."""
    seconds = group.session.get_busy_seconds()
    if group.session.gradient_layouts or seconds < state.settings.progress_timeout / 2:
        return False
    return seconds <= _get_start_limit(state, group, _get_job_hang_limit(state))


def _get_job_hang_limit(state: JobState) -> float:
    usual_seconds = _get_slowest_computation(state)
    if not any(group.session.heartbeat.last_compute_seconds for group in state.get_members()):
        usual_seconds = max(usual_seconds, state.suspicion.first_computation_seconds)
    return max(
        JOB_HANG_SECONDS,
        state.settings.progress_timeout + JOB_HANG_MARGIN_SECONDS,
        JOB_HANG_COMPUTATION_COUNT * usual_seconds,
    )


def _get_callback_seconds(
    state: JobState, members: list[Group], waiting: set[int]
) -> dict[Group, float]:
    """Return the busy times that are no evidence of a job-wide hang.

    A contributor that waits has ended its callbacks, whose duration has raised the job-wide limit.
    A script's barrier is an extension, in which the other groups may wait for a hung callback.
    """
    idle = {
        g.id for g in members if g.id in waiting and g.session.get_busy_seconds() < LATE_SECONDS
    }
    if idle and idle.intersection(list_contributors(state.schedule, state.saved_step + 1)):
        return {}
    seconds = {
        group: group.session.heartbeat.callback_seconds
        for group in members
        if group.session.heartbeat.callback_seconds and not state.is_extended(group)
    }
    return seconds if seconds and len(seconds) > sum(map(state.is_extended, members)) else {}


def _remove_hung_majority(state: JobState, members: list[Group], waiting: set[int]) -> None:
    """With few groups that wait, only a much longer time tells a hang from a slow job."""
    limit = _get_job_hang_limit(state)
    callback_seconds = _get_callback_seconds(state, members, waiting)
    shares = {
        group: (group.session.get_busy_seconds() - callback_seconds.get(group, 0.0))
        / (
            limit * state.suspicion.job_hang_factor
            if group.session.gradient_layouts
            else _get_start_limit(state, group, limit)
        )
        for group in members
        # No group's own limit is below `limit`, and computing it scans all groups.
        if group.session.final_step > state.saved_step
        and group.session.get_busy_seconds() > 0.9 * limit
    }
    if max(shares.values(), default=0.0) > 1:
        hung = [group for group, share in shares.items() if share > 0.9]
        if any(group.session.gradient_layouts for group in hung):
            state.suspicion.record_job_hang()
        for group in hung:
            _remove_busy_group(state, group, group.session.get_busy_seconds(), Role.HUNG)


def _is_hung_outside_epoch(state: JobState, group: Group) -> bool:
    """It may hang in a replay or a warm-up, or be removed or drained during a hang."""
    session, timeout = group.session, state.settings.progress_timeout
    # A restarted program may still be in an iteration that the job has passed.
    is_iterating = session.final_step >= 0 and not session.heartbeat.has_finished_iteration
    is_drained = group.departure.is_drain and group.has_reported and not group.run.is_self_drained
    is_learner = group.is_learner and not state.run_end.has_run_ended(group.run.number)
    if not (is_iterating and (is_learner or is_drained)):
        return False
    seconds = min(group.session.get_busy_seconds(), state.now - group.heal.marker_changed_at)
    replay_seconds = group.position.replay_seconds if group.position else 0.0
    if seconds <= max(timeout, JOB_HANG_COMPUTATION_COUNT * replay_seconds):
        return False
    if not session.gradient_layouts:
        return seconds > _get_start_limit(state, group, _get_job_hang_limit(state))
    slowest = max(state.suspicion.get_slowest_computation(), session.heartbeat.last_compute_seconds)
    return seconds > JOB_HANG_COMPUTATION_COUNT * slowest


def _mark_hung_learner(state: JobState, group: Group) -> None:
    session = group.session
    group.mark_hung()
    _extend_start_limit(state, group)
    cause = f"made no progress outside the epoch for {group.session.get_busy_seconds():.0f} s"
    state.add_notice(cause, group)
    state.send_message([group], LogStack(cause))
    has_computed = session.gradient_layouts or (session.report and session.report.was_member)
    is_in_step = has_computed and group.is_learner and not (group.position or group.heal.transfer)
    if is_in_step and state.commit and state.change.causes and not state.history.rollback:
        state.change.record_hang(group.id)


def _is_late_group_hung(state: JobState, group: Group, hung_batches: set[int]) -> bool:
    if state.suspicion.get_late_batch(group.id) in hung_batches:
        return True
    is_overdue = group.session.get_busy_seconds() > state.settings.progress_timeout
    return is_overdue and not _is_within_start_limit(state, group)


def remove_hung_groups(state: JobState, members: list[Group], waiting: set[int]) -> None:
    hung_batches = _find_hung_batches(state)
    for group in state.groups:
        if group.role is Role.LATE and _is_late_group_hung(state, group, hung_batches):
            group.mark_hung()
            _extend_start_limit(state, group)
            state.suspicion.confirm_hang(group.id)
        elif group.role is Role.OUTSIDE and _is_hung_outside_epoch(state, group):
            _mark_hung_learner(state, group)
    for group in map(state.groups.__getitem__, state.suspicion.suspects):
        if state.get_silence(group) > state.settings.heartbeat_timeout:
            group.reset_blocking_timer()  # The duration of a partition is no evidence of a hang.
    if hung_batches and members and not state.change.causes and state.change.hold is None:
        _remove_repeated_hangs(state, waiting, hung_batches)
    if members and not state.change.causes and state.change.hold is None:
        _remove_blocking_groups(state, members, waiting)
    commit_times = state.history.commit_times
    if state.now - (commit_times[-1] if commit_times else state.started_at) > LATE_SECONDS:
        _remove_hung_majority(state, [group for group in members if group.is_member], waiting)
