"""Voluntary changes, which take place at a held step boundary and abort no step."""

import math

from epochfence.protocol.records import NO_STEP, STRIPE_COPY_COUNT
from epochfence.protocol.status import LeaveCause
from epochfence.quorum.epochs.domains import list_machines
from epochfence.quorum.epochs.membership import (
    get_ready_learners,
    is_admissible,
    is_resize_ready,
    select_holders,
)
from epochfence.quorum.epochs.removal import require_epoch_change
from epochfence.quorum.epochs.resizing import can_resize
from epochfence.quorum.epochs.scheduling import find_better_shares
from epochfence.quorum.lifecycle import departures
from epochfence.quorum.replication import checkpoints
from epochfence.quorum.state import Group, JobState, format_groups
from epochfence.quorum.state.epoch_change import Hold
from epochfence.quorum.state.group import get_backoff

MIN_HOLD_SECONDS = 0.05
MAX_CATCH_UP_SECONDS = 0.25
STEADY_LAG_SECONDS = 10.0
MAX_STEADY_CATCH_UP_SECONDS = 10.0
MAX_HOLD_DOUBLINGS = 3
THROTTLE_HOLD_SECONDS = 3.0
MAX_LEARNER_ITERATIONS = 2
"""After this many `iter_steps` calls of a learner have ended, a boundary waits for its program."""
DEFERRAL_COST_STEPS = 4.0
"""An admission is deferred by one step if its hold would cost all members this many steps in sum.

The deferral itself costs about 1.5, and lengthens the heal. With 0, members never wait for a large
update, and a heal takes about a sixth longer; math.inf never defers (journal/heal-time.md).
"""


def _is_reservable(state: JobState, group: Group) -> bool:
    """Return whether `group` is a learner that has finished its copy and may get a hold."""
    return (
        is_admissible(state, group)
        and group.failures.is_eligible(state.now)
        and group.heal.transfer is not None
        and group.heal.progress_marker[:1] != (0,)
    )


def _get_lag_steps(state: JobState, group: Group) -> int:
    assert group.position is not None
    return state.saved_step - group.position.step


def _estimate_catch_up(state: JobState, group: Group) -> float | None:
    """Return the seconds until a close learner matches the commit that is being announced."""
    assert group.position is not None
    lag = _get_lag_steps(state, group)
    seconds = lag * group.position.replay_seconds
    # Behind a link with high latency, a learner replays at the job's rate with a constant lag.
    is_steady = state.now - group.heal.steady_since > STEADY_LAG_SECONDS
    limit = MAX_STEADY_CATCH_UP_SECONDS if is_steady else MAX_CATCH_UP_SECONDS
    return seconds if lag <= 1 or 0 < seconds <= limit else None


def _is_next_boundary_cheaper(state: JobState, group: Group, members: list[Group]) -> bool:
    """Return whether a hold would cost `members` more than one more step without `group`."""
    progress = group.session.heartbeat.heal_progress
    # With a larger lag the learner does not prefetch, so every boundary would be deferred.
    if progress is None or not progress.avoidable_hold_seconds or _get_lag_steps(state, group) != 1:
        return False
    free_seconds = max((member.steps.compute_seconds for member in members), default=0.0)
    lost_seconds = len(members) * (progress.avoidable_hold_seconds - free_seconds)
    step_seconds = state.history.get_step_seconds() or 0.0
    is_gaining = progress.avoidable_hold_seconds < step_seconds
    return is_gaining and lost_seconds > DEFERRAL_COST_STEPS * step_seconds


def _track_learner_iterations(state: JobState) -> None:
    for group in state.groups:
        if group.heal.transfer is None:
            if group.run.learner_iteration_count and not group.is_learner:
                group.run.reset_learner_iterations()
            continue
        if state.is_extended(group):
            group.run.record_extension(state.now)
        session, step = group.session, group.position.step if group.position else NO_STEP
        if session.heartbeat.has_finished_iteration and step >= session.final_step:
            group.run.record_learner_iteration(step, state.now)


def _is_program_awaited(state: JobState, group: Group) -> bool:
    """Return whether the job passes each target of a learner while it works between two calls."""
    return (
        group.run.learner_iteration_count >= MAX_LEARNER_ITERATIONS
        and state.now < group.run.active_at + state.settings.progress_timeout
        and group.heal.transfer is not None
        and group.id < state.settings.group_count
        and state.is_responsive(group)
        and group.failures.is_eligible(state.now)
        and state.run_end.may_step(group.run.number)
        and not any(g.departure.is_drain for g in (group, *state.get_members()))
    )


def _plan_learner_hold(state: JobState, group: Group, members: list[Group]) -> float | None:
    """Return the seconds for which this boundary waits for `group`, or None if it does not."""
    heal = group.heal
    if _is_program_awaited(state, group):
        return MIN_HOLD_SECONDS  # `resolve_hold` extends it.
    if group.position is None or not _is_reservable(state, group):
        heal.reset_lag_samples()
        return None
    lag, replay_seconds = _get_lag_steps(state, group), group.position.replay_seconds
    interval_seconds = max(replay_seconds, heal.get_longest_replay_interval())
    # This covers two updates, so the learner gains at least one step at each boundary.
    update_seconds = max(replay_seconds, heal.get_mean_update_seconds())
    throttle_seconds = THROTTLE_HOLD_SECONDS + 2 * update_seconds
    is_replaying = state.now - heal.marker_changed_at < THROTTLE_HOLD_SECONDS + 2 * interval_seconds
    # As a member, a group with a longer update would be removed as hung.
    if is_replaying and heal.get_mean_update_seconds() < state.settings.progress_timeout:
        heal.sample_lag(lag, state.now)
    else:
        heal.reset_lag_samples()
    if state.now < heal.reserve_at and not heal.is_throttling:
        return None
    heal.record_lag(lag, state.now)
    min_seconds = min(throttle_seconds, state.settings.progress_timeout) * heal.is_throttling
    if (seconds := _estimate_catch_up(state, group)) is None:
        return min_seconds or None
    if _is_next_boundary_cheaper(state, group, members):
        return None
    factor = 2.0 ** min(heal.missed_hold_count, MAX_HOLD_DOUBLINGS)
    return max(min_seconds, factor * (MIN_HOLD_SECONDS + 2 * seconds))


def _has_chunk_on_one_host(machines: dict[int, list[str]], holders: tuple[int, ...]) -> bool:
    hosts = [machines[group][0] for group in holders if machines[group]]
    cycle = hosts + hosts[: STRIPE_COPY_COUNT - 1]
    return any(len(set(cycle[i : i + STRIPE_COPY_COUNT])) == 1 for i in range(len(hosts)))


def _needs_other_holders(state: JobState, members: list[Group]) -> bool:
    assert state.epoch is not None
    current = state.epoch.holders
    if len(current) == len(members) and all(state.now >= g.disk.retry_at for g in members):
        return False
    holders = select_holders(state, members)
    is_growing = len(current) < min(len(holders), STRIPE_COPY_COUNT)
    if is_growing or not set(holders).issuperset(current):
        return True
    if len(holders) <= len(current):
        return False
    machines = list_machines([state.groups[group] for group in holders])
    is_exposed = _has_chunk_on_one_host(machines, current)
    return is_exposed and not _has_chunk_on_one_host(machines, holders)


def plan_hold(state: JobState) -> Hold | None:
    """Decide whether the commit that is being announced holds the boundary after it."""
    members = state.get_members()
    estimates = {
        group: seconds
        for group in state.groups
        if group.is_learner and (seconds := _plan_learner_hold(state, group, members))
    }
    is_leaving = state.run_end.is_stop_pending or any(group.departure.is_drain for group in members)
    is_leaving |= state.store.has_final_hold
    is_resizing = can_resize(state, [*members, *estimates])
    if not is_resizing:
        estimates = {g: s for g, s in estimates.items() if g.id < state.settings.group_count}
    is_due = estimates or is_resizing or is_leaving or _needs_other_holders(state, members)
    if state.change.causes or not (is_due or find_better_shares(state)):
        # The end of an `iter_steps` call admits no learner, and must not restart its delay.
        if state.change.causes or any(map(state.has_step_left, members)):
            state.change.cancel_due_change()
        return None
    due_since = state.change.mark_due(state.now)
    has_other_transfers = any(g.heal.transfer and g not in estimates for g in state.groups)
    delay_seconds = state.settings.reconfiguration_hold
    # The next boundary is a whole step away, which may far exceed the delay.
    can_delay = (state.history.get_step_seconds() or 0.0) <= delay_seconds
    if has_other_transfers and can_delay and state.now < due_since + delay_seconds:
        return None
    hold_seconds = max(estimates.values(), default=0.0)
    # Survivors compute first, so the hold is free for at least as long as that takes.
    free_seconds = max(group.steps.compute_seconds for group in members) if estimates else 0.0
    return Hold(math.inf, tuple(estimates), True, duration_seconds=max(hold_seconds, free_seconds))


def _start_drains(state: JobState, members: list[Group]) -> None:
    for group in members:
        if group.departure.is_drain:
            departures.start_leaving(state, group, LeaveCause.DRAIN)


def _start_changes_without_hold(state: JobState) -> None:
    """Abort the unsaved step for any requested drain or resize."""
    _start_drains(state, state.get_members())
    if not state.change.causes and is_resize_ready(state):
        require_epoch_change(state, str(state.requested_resize))


def resolve_hold(state: JobState) -> None:
    """End the hold with an epoch change, or release it."""
    if checkpoints.is_base_checkpoint_overdue(state):  # Only a commit starts a hold.
        _start_changes_without_hold(state)
    state.change.start_hold_timer(state.now)
    _track_learner_iterations(state)
    hold = state.change.hold
    if hold is None or state.change.causes:
        return
    if any(
        _is_program_awaited(state, g) and not (is_admissible(state, g) and state.is_at_head(g))
        for g in hold.reserved
    ):
        return
    pending = [g for g in hold.reserved if is_admissible(state, g) and not state.is_at_head(g)]
    if (pending or not hold.is_voluntary_change) and not state.has_reached(hold.deadline):
        return
    for group in pending:
        group.heal.miss_hold(state.now + get_backoff(0.2, group.heal.missed_hold_count, 10.0))
    if pending:
        cause = f"a step boundary's hold expired for learner {format_groups(g.id for g in pending)}"
        state.add_incident("stall", cause, pending[0] if len(pending) == 1 else None)
    state.change.resolve_hold()
    if hold.is_voluntary_change:
        members = state.get_members()
        _start_drains(state, members)
        if _needs_other_holders(state, members):
            require_epoch_change(state, "the holders changed")
        if find_better_shares(state):
            require_epoch_change(state, "the groups' speeds differ")
        # An admission adds no cause: if the learner dies first, the epoch goes on.
        if state.change.causes or get_ready_learners(state) or is_resize_ready(state):
            return
    state.change.set_hold(None)
    state.change.drop_proposal()
    state.send_message(state.get_members(), state.create_directive())
