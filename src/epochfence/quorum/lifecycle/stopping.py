"""Ends a run: on request, or once its programs have closed their Replicas.

The end is a mark on the last commit record, and lowers the final step of the run's groups to that
step. The end of an `iter_steps` call ends nothing, since the program may call it again.
"""

from msgspec.structs import replace

from epochfence.protocol.service_messages import Leave, Stop
from epochfence.protocol.status import LeaveCause
from epochfence.quorum.lifecycle import departures, runs
from epochfence.quorum.replication import checkpoints, transfers
from epochfence.quorum.state import Group, JobState, format_groups
from epochfence.quorum.steps.quarantine import warn_of_pending_batches


def _has_longer_iteration(state: JobState, group: Group) -> bool:
    """Return whether an open Replica of the current run has a higher final step than `group`."""
    final_step = group.session.final_step
    return any(other.session.final_step > final_step for other in runs.list_open_groups(state))


def _is_repeating_earlier_run(state: JobState, group: Group, message: Leave) -> bool:
    """Return whether a restarted program may have closed a Replica that the job had passed."""
    end, final_step = state.run_end, group.session.final_step
    if final_step > state.saved_step:
        return False
    if message.was_member:  # After a rollback, an earlier command has steps left again.
        return state.is_in_earlier_stage(group) and any(
            other.session.final_step > final_step
            for other in state.configured_groups
            if other.run.number == end.number and not other.departure.has_started
        )
    is_completed = end.completed_step == state.saved_step
    if state.is_in_earlier_stage(group) and not (is_completed and state.is_at_head(group)):
        return True
    if _has_longer_iteration(state, group):
        return True
    # The programs with a higher final step may be unreachable, or not be in their loops yet.
    return final_step >= 0 and end.is_running and not is_completed


def _record_close(state: JobState, group: Group, message: Leave) -> None:
    end, closing = state.run_end, [group]
    is_current = group.run.number == end.number
    group.record_closed_stage(is_earlier=is_current and state.is_in_earlier_stage(group))
    if is_current:
        if group.session.final_step <= state.saved_step:
            end.record_closed_step(group.session.final_step)
        is_stopped = end.has_ended and state.commit is not None and state.commit.is_stopped
        if is_stopped and state.is_in_earlier_stage(group):
            return  # The group stays in the run, so that the stop applies to its next Replica.
        if _is_repeating_earlier_run(state, group, message):
            closing += departures.list_repeating_groups(state)
            closed = end.stop.ended_groups.union(each.id for each in closing)
            # Only then does the end of the run lower no group's final step.
            have_all_closed = all(each.id in closed for each in state.configured_groups)
            has_head = any(map(state.is_at_head, closing)) and not state.is_adopted_step_claimed
            if not (have_all_closed and has_head):
                if not (state.is_in_earlier_stage(group) or _has_longer_iteration(state, group)):
                    group.run.record_stage_completion()
                return
        end.set_ended_groups(end.stop.ended_groups.union(each.id for each in closing))
        if 0 <= group.session.final_step <= state.saved_step:
            end.record_completion(state.saved_step)
    for each in closing:
        each.run.record_close()


def handle_leave(state: JobState, group: Group, message: Leave) -> None:
    if group.departure.has_started and not message.can_step:
        return
    if group.run.known_stop is None:
        runs.assign_runs(state)
    if message.can_step or message.is_drain:
        group.departure.request_drain()
        group.run.record_drain_request(
            is_from_signal=message.is_from_signal, needs_restart=message.needs_restart
        )
    if not message.can_step:
        # A group outside the job has had no part in the run, which a growth may let it join.
        if not group.departure.is_drain and group.id < state.settings.group_count:
            _record_close(state, group, message)
        departures.start_leaving(state, group, "left the job")
    state.request_advance()


def _find_stop_cause(state: JobState) -> str | None:
    end, min_replicas = state.run_end, state.settings.min_replicas
    for group in state.groups:
        is_requested = group.run.has_requested_stop and group.run.number == end.number
        if is_requested and not state.has_stage_ended(group):
            return f"group {group.id} requested it"
    if not (ended := end.stop.ended_groups):
        return None
    if sum(group.id not in ended for group in state.configured_groups) < min_replicas:
        return f"{format_groups(ended)} left, and min_replicas={min_replicas}"
    if end.completed_step == state.saved_step:
        groups = runs.list_open_groups(state)
        if not (runs.has_steps_left(state, groups) or any(group.is_member for group in groups)):
            return f"{format_groups(ended)} left after the final step"
    return None


def _can_end_run(state: JobState) -> bool:
    if state.commit is None or state.change.proposal or state.history.rollback:
        return False
    # An earlier term may have chosen this step, and lost its record.
    chosen = Stop(is_requested=True, step=state.saved_step, run_number=state.run_end.number)
    if any(group.run.known_stop == chosen for group in state.groups):
        return True
    is_held = state.change.hold is not None and not (state.change.causes or state.adopted)
    # An earlier term may have saved an adopted step that has claims.
    is_last_step_known = not state.is_adopted_step_claimed
    is_stalled = departures.is_boundary_unreachable(state)
    is_stalled |= checkpoints.is_base_checkpoint_overdue(state)
    return is_held or (is_last_step_known and is_stalled)


def _end_run(state: JobState) -> None:
    assert state.commit is not None
    end, step = state.run_end, state.saved_step
    end.end_run(step)
    state.amend_commit(replace(state.commit, is_final=True, is_stopped=end.completed_step != step))
    state.add_notice(f"the job stops at saved step {step}")
    warn_of_pending_batches(state)
    departures.store_head(state)


def _is_stop_step_unreachable(state: JobState, group: Group, step: int | None) -> bool:
    """Return whether a rollback abandons the last `step` of the ended run of a learner."""
    if group.departure.has_started or group.run.has_reached_end:
        return False
    if step is None:
        return state.saved_step < state.stage_start_step
    # The learner waits if enough groups can save `step` again.
    if step <= state.saved_step or not state.is_at_head(group):
        return False
    active_count = sum(
        state.is_responsive(other) and state.run_end.may_step(other.run.number)
        for other in state.configured_groups
    )
    return active_count < state.settings.min_replicas


def _announce_stop(state: JobState) -> None:
    end, receivers = state.run_end, []
    # Until step 0 is saved, this job may yield to a stored one, which has other run numbers.
    if state.commit:
        end.publish_number()
    for group in state.groups:
        run, known = group.run, group.run.known_stop
        if known is end.stop or known is None or not group.has_reported:
            continue
        if run.number == end.number:
            receivers += [group] if known != end.stop else []
            run.record_known_stop(end.stop)
        elif not (end.has_run_ended(run.number) and state.commit):
            continue
        elif _is_stop_step_unreachable(state, group, known.step):
            departures.start_leaving(state, group, LeaveCause.LATE)
            departures.release_group(state, group)
        elif known.step is None:
            run.record_known_stop(stop := Stop(True, state.saved_step, run_number=run.number))
            state.send_message([group], stop)
    state.send_message(receivers, end.stop)


def _remove_members(state: JobState) -> None:
    """Members may have started the next step. The exclusion rolls it back."""
    for group in state.get_members():
        if state.is_responsive(group) and state.run_end.has_run_ended(group.run.number):
            group.run.record_end()
        departures.remove_at_head(state, group, "was stopped")


def record_iteration_end(state: JobState, group: Group) -> None:
    """Handle a heartbeat with `has_finished_iteration`."""
    if state.run_end.has_run_ended(group.run.number) and not group.run.has_reached_end:
        is_at_head = state.is_at_head(group)
        if is_at_head:
            transfers.complete_transfer(state, group)
        # A program that works after its loop reports no position in a new session.
        known = group.run.known_stop
        if is_at_head or (known and known.step == group.session.final_step):
            group.run.record_end()


def advance_stop(state: JobState) -> None:
    end = state.run_end
    runs.assign_runs(state)
    if end.is_running and (cause := _find_stop_cause(state)):
        end.request_stop()
        state.add_notice(f"stopping the job: {cause}")
    if not end.is_running:
        runs.defer_new_stages(state)
    if end.is_stop_pending and _can_end_run(state):
        _end_run(state)
    _announce_stop(state)
    if end.has_ended:
        _remove_members(state)
    if runs.is_next_run_due(state):
        runs.start_next_run(state)
