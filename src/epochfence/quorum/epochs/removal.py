"""Taking a group out of the epoch, or out of the set of holders."""

from epochfence.protocol.service_messages import Exclude, LogWarning
from epochfence.protocol.status import LeaveCause, RemovalCause
from epochfence.quorum.state import Counter, Group, JobState
from epochfence.quorum.state.departure import DeparturePhase
from epochfence.quorum.state.group import Role


def require_epoch_change(state: JobState, cause: str) -> None:
    """Record that the epoch cannot save another step."""
    state.change.add_cause(cause, lost_at=state.now)
    state.request_advance()


def send_exclusion(state: JobState, group: Group) -> None:
    # The group rolls back on this message, so its acknowledgement can no longer count.
    state.attempt.revoke_acknowledgement(group.id)
    cause = str(group.removal_cause) or f"not a member of epoch {state.epoch_number}"
    if (backoff_seconds := group.failures.eligible_at - state.now) > 0:
        text = (
            f"group {group.id} failed {group.failures.count} times in a row, so it is admitted in "
            f"{backoff_seconds:.0f} s, or as soon as the job is below min_replicas"
        )
        state.add_notice(text)
        state.send_message([group], LogWarning(text))
    commit = group.last_commit or state.history.logged_commit
    id_number = state.job.id_number if state.job else 0
    message = Exclude(
        cause,
        commit,
        group.is_hung,
        saved_step=state.saved_step,
        id_number=id_number,
        epoch_ends=state.epoch.epoch_ends if state.epoch else (),
    )
    state.send_message([group], message)


def remove_member(
    state: JobState,
    group: Group,
    cause: RemovalCause,
    *,
    is_failure: bool = True,
    is_excused: bool = False,
    role: Role = Role.OUTSIDE,
    rank: int | None = None,
) -> None:
    """Take `group` out of the epoch. The next epoch follows once enough groups are ready."""
    if not group.is_member:
        return
    group.leave_epoch(cause, state.commit, role)
    state.attempt.remove_group(group.id)
    if is_failure:
        state.count_events(Counter.REMOVALS)
        state.suspicion.record_failed_epoch(state.epoch_number, f"group {group.id} {cause}")
        state.add_incident("fault", str(cause), group, rank)
    elif cause is LeaveCause.DRAIN:
        state.add_incident("drain", str(cause), group)
    if is_failure and not is_excused:
        group.failures.record_failure(state.now)
    if group.has_reported and not group.departure.has_started:
        send_exclusion(state, group)
    state.add_notice(f"removed from epoch {state.epoch_number}: {cause}", group)
    require_epoch_change(state, f"group {group.id} {cause}")


def suspend_storage(state: JobState, group: Group, reason: str) -> None:
    """Keep `group` out of the holders of the next epochs."""
    if state.now >= group.disk.retry_at:
        group.disk.suspend_storage(state.now)
        cause = f"cannot store stripes: {reason}"
        if group.departure.phase is not DeparturePhase.DRAINING:  # Its release names the drain.
            group.record_cause(cause)
        state.add_notice(cause, group)
        state.add_incident("fault", cause, group)
