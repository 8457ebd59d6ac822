"""Failure detection: silent groups, hung groups and broken links."""

from epochfence.quorum.epochs.membership import get_ready_learners
from epochfence.quorum.epochs.removal import remove_member
from epochfence.quorum.failures.hangs import remove_hung_groups
from epochfence.quorum.failures.links import is_reduce_advancing, remove_link_cover, review_links
from epochfence.quorum.lifecycle.runs import is_in_later_run
from epochfence.quorum.state import Group, JobState

GRACE_SECONDS = 2.0
TAKEOVER_GRACE_SECONDS = 0.25
"""Groups that vote are already dialing the standby."""
MAX_GRACE_SECONDS = 20.0
SETTLE_LIMIT_TIMEOUTS = 3


def start_grace_period(state: JobState, *, is_takeover: bool = False) -> None:
    """Reset all failure timers, after a start of the service."""
    grace_seconds = TAKEOVER_GRACE_SECONDS if is_takeover else GRACE_SECONDS
    for group in state.groups:
        if group.has_reported or group.id not in state.recovery.timed_out_groups:
            group.session.record_liveness(state.now + grace_seconds)
        group.reset_blocking_timer()
        group.heal.renew_lease(state.now)
    state.suspicion.record_unreachable_links((), state.now)


def subtract_pause(state: JobState, seconds: float) -> None:
    """A pause of the service is no evidence about any group, and erases none."""
    for group in state.groups:
        session = group.session
        session.record_liveness(session.heard_at + seconds)
        # It may have to reconnect. Renewing that time at every pause would hide a dead group.
        if session.heartbeat_at >= state.suspicion.resumed_at:
            session.record_liveness(state.now + GRACE_SECONDS)
        if (blocking_since := group.blocking_since) is not None:
            group.reset_blocking_timer()
            group.mark_blocking(blocking_since + seconds)
        group.heal.renew_lease(group.heal.progressed_at + seconds)
    if state.operation:
        state.operation.subtract_pause(seconds)
    state.readers.subtract_pause(seconds)
    state.suspicion.record_pause(seconds, state.now)


def _extend_timeouts(state: JobState) -> None:
    """Double the timeouts if the previous epoch change has not led to a saved step."""
    is_unproductive = state.commit and state.commit.epoch < state.epoch_number
    if is_unproductive and not state.change.causes:
        state.suspicion.extend_timeouts()


def _describe_silence(state: JobState, group: Group) -> str:
    if group.has_reported and group.session.heartbeat.silent_rank is not None:
        return f"has a silent rank {group.session.heartbeat.silent_rank}"
    if group.has_reported and group.session.heartbeat.is_service_silent:
        return "receives nothing from the quorum service"
    return f"was silent for more than {state.settings.heartbeat_timeout:g} s"


def _extend_grace_period(state: JobState, members: list[Group]) -> None:
    """While groups arrive after a recovery, the others may be in the listener's backlog."""
    recovery = state.recovery
    if 0 < recovery.last_arrival_at - recovery.completed_at < MAX_GRACE_SECONDS:
        grace_seconds = TAKEOVER_GRACE_SECONDS if recovery.is_automatic else GRACE_SECONDS
        for group in members:
            if group.id not in recovery.arrived_groups:
                group.session.record_liveness(recovery.last_arrival_at + grace_seconds)


def _count_replacements(state: JobState) -> int:
    """Include the groups of the next run, which starts once a removal has ended a pending stop."""
    groups = set(get_ready_learners(state))
    if state.run_end.is_stop_pending:
        later_groups = (g for g in state.configured_groups if is_in_later_run(state, g))
        groups.update(g for g in later_groups if g.is_learner and state.is_responsive(g))
    return len(groups)


def _remove_silent_groups(state: JobState, members: list[Group], is_any_waiting: bool) -> None:
    _extend_grace_period(state, members)
    timeout = state.settings.heartbeat_timeout * state.suspicion.timeout_factor
    now = state.now
    suspects = [group for group in members if now - group.session.heard_at > timeout / 2]
    if not suspects:  # The tick of a large job would delay the first suspicion.
        state.has_reached(min(group.session.heard_at for group in members) + timeout / 2)
    state.suspicion.record_suspects({group.id for group in suspects}, state.now)

    silent = [group for group in suspects if state.has_reached(group.session.heard_at + timeout)]
    # A group that has acknowledged may still owe its peers a part of the all-reduce.
    acknowledged = state.attempt.tally.acknowledgers
    is_commit_blocked = acknowledged and any(group.id not in acknowledged for group in silent)
    # If all members are silent, only learners wait, and a forced recovery needs a proposal.
    is_epoch_lost = all(state.get_silence(g) > state.settings.progress_timeout for g in members)
    is_blocking = state.change.causes or is_any_waiting or is_commit_blocked or is_epoch_lost
    # A dead member soon stops the all-reduce everywhere. A busy link only delays its heartbeats.
    is_reducing = bool(silent) and is_reduce_advancing(state, members)
    # A removal that leaves too few groups gains nothing, and the epoch may still go on.
    if (
        not (silent and is_blocking)
        or is_reducing
        or (len(members) - len(silent) + _count_replacements(state) < state.settings.min_replicas)
    ):
        state.suspicion.cancel_removal()
        return
    removable_since = state.suspicion.mark_removable(state.now)
    # One suspect has been alone for timeout / 2 when it becomes silent, so it waits no longer.
    settled_at = state.suspicion.suspects_changed_at + timeout / 2
    if state.has_reached(min(settled_at, removable_since + SETTLE_LIMIT_TIMEOUTS * timeout)):
        _extend_timeouts(state)
        for group in silent:
            rank = group.session.heartbeat.silent_rank
            remove_member(state, group, _describe_silence(state, group), rank=rank)


def _remove_unreachable_groups(state: JobState, members: list[Group], waiting: set[int]) -> None:
    # A peer that is busy or frozen is also unreachable, so both ends must be waiting.
    reported = [
        (group.id, peer)
        for group in members
        for peer in group.session.heartbeat.unreachable
        if group.id in waiting and peer in waiting
    ]
    # Other flows can starve a link only while they run, and a failed link soon stops them all.
    if reported and is_reduce_advancing(state, members):
        reported = []
    state.suspicion.record_unreachable_links(reported, state.now)
    # A group that is about to be removed as silent explains its links, and spares their other ends.
    links = [
        link
        for link in state.suspicion.unreachable_since
        if state.suspicion.suspects.isdisjoint(link)
    ]
    oldest = min((state.suspicion.unreachable_since[link] for link in links), default=state.now)
    if state.now - oldest > state.settings.link_timeout * state.suspicion.timeout_factor:
        _extend_timeouts(state)
        remove_link_cover(state, dict.fromkeys(links, "no data arrives"))
        state.suspicion.record_unreachable_links((), state.now)


def detect_failures(state: JobState) -> None:
    members = state.get_members()
    step = state.saved_step + 1
    candidates = (group for group in members if group.session.heartbeat.waiting_step == step)
    waiting = {group.id for group in candidates if state.is_waiting_for_commit(group)}
    if members:
        barrier_age = state.now - state.suspicion.barrier_blocked_at
        is_barrier_blocked = barrier_age <= state.settings.heartbeat_timeout
        _remove_silent_groups(state, members, bool(waiting) or is_barrier_blocked)
    remove_hung_groups(state, members, waiting)
    if not state.change.causes and state.change.hold is None:
        _remove_unreachable_groups(state, members, waiting)
    review_links(state, members)
