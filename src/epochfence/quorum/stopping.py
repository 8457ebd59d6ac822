"""Ends a run before its final step: on request, or once too many loops have ended.

A stop lowers every group's final step to one saved step. The leaders keep a copy of its state in
memory and repeat it in each session, so it outlives the service but not the run.
"""

from msgspec.structs import replace

from epochfence.protocol.service_messages import Stop
from epochfence.quorum import departures
from epochfence.quorum.removal import remove_member
from epochfence.quorum.state import Group, JobState, format_groups


def _request_stop(state: JobState, cause: str) -> None:
    if not state.run_end.stop.is_requested:
        state.run_end.set_stop(Stop(is_requested=True))
        state.add_notice(f"stopping the job: {cause}")


def handle_stop(state: JobState, group: Group, message: Stop) -> None:
    """Merge a request, or what a leader remembers from an earlier session."""
    end = state.run_end
    if message.is_requested:
        _request_stop(state, f"group {group.id} requested it")
        if end.stop.step is None and message.step == state.saved_step:
            _fix_final_step(state)
    elif not end.stop.is_requested:
        absent = {g.id for g in state.groups if g.session.hello is None}
        ended = end.stop.ended_groups | (message.ended_groups & absent)
        end.set_stop(Stop(ended_groups=ended))
    state.request_advance()


def handle_loop_end(state: JobState, group: Group) -> None:
    end = state.run_end
    if not group.departure.has_started and not (group.departure.is_drain or end.stop.is_requested):
        end.set_stop(Stop(ended_groups=end.stop.ended_groups | {group.id}))
    departures.start_leaving(state, group, "left the job")


def handle_arrival(state: JobState, group: Group) -> None:
    """Count a reporting group as present again. The first group of a new run clears the stop."""
    end = state.run_end
    assert group.session.hello is not None
    end.set_stop(replace(end.stop, ended_groups=end.stop.ended_groups - {group.id}))
    if (
        end.stop.is_requested
        and end.participant_ids.isdisjoint(
            (group.session.hello.launcher_id, group.session.hello.process_id)
        )
        and not any(
            g.has_reported and not g.departure.has_ended for g in state.groups if g is not group
        )
    ):
        state.start_run()


def _fix_final_step(state: JobState) -> None:
    state.run_end.set_stop(Stop(is_requested=True, step=state.saved_step))
    state.add_notice(f"the job stops at saved step {state.saved_step}")
    _announce_stop(state)
    departures.store_head(state)
    if state.change.causes or state.change.hold is None:
        # Members may have started the next step. The exclusion rolls it back.
        for group in state.get_members():
            remove_member(state, group, "was stopped", is_failure=False)


def _announce_stop(state: JobState) -> None:
    end = state.run_end
    if end.is_idle:
        return
    receivers = []
    for group in state.groups:
        if end.stop.step is not None:
            group.session.set_final_step(min(group.session.final_step, end.stop.step))
        if group.has_reported and group.session.hello and end.stop.is_requested:
            end.add_participant(group.session.hello.launcher_id or group.session.hello.process_id)
        if group.has_reported and end.mark_informed(group.session.connection):
            receivers.append(group)
    state.send_message(receivers, end.stop)


def advance_stop(state: JobState) -> None:
    ended, min_replicas = state.run_end.stop.ended_groups, state.settings.min_replicas
    if ended and sum(group.id not in ended for group in state.configured_groups) < min_replicas:
        _request_stop(state, f"{format_groups(ended)} left, and min_replicas={min_replicas}")
    is_changing = state.change.proposal or state.history.rollback
    if state.run_end.is_stop_pending and state.commit and not is_changing:
        is_held = state.change.hold is not None and not (state.change.causes or state.adopted)
        # An earlier term may have saved an adopted step that has claims.
        is_last_step_known = not (state.adopted and state.adopted.claims)
        if is_held or (is_last_step_known and departures.is_boundary_unreachable(state)):
            _fix_final_step(state)
    _announce_stop(state)
