"""Assigns each leader process to a run, and starts the next run.

The end of a run applies only to the processes of that run. A process learns its run from the
service or from its launcher. One that knows none belongs to the current run, unless that has ended
or the group's program has already closed a Replica in it. A lagging program's next Replica follows
the run that its previous one has left, so that it starts no run that the others will never join.
"""

from msgspec.structs import replace

from epochfence.quorum.state import Group, JobState


def list_open_groups(state: JobState) -> list[Group]:
    """Return the responsive groups of the current run whose Replicas are open."""
    return [
        group
        for group in state.configured_groups
        if group.run.number == state.run_end.number
        and state.is_responsive(group)
        and not group.departure.has_started
    ]


def has_steps_left(state: JobState, groups: list[Group]) -> bool:
    return any(map(state.has_step_left, groups))


def is_in_later_run(state: JobState, group: Group) -> bool:
    return group.run.number is not None and group.run.number > state.run_end.number


def has_active_session(group: Group) -> bool:
    """Return whether the group's leader is connected, and has not been released."""
    has_ended = group.has_reported and group.departure.has_ended
    return group.session.connection is not None and not has_ended


def get_run_number(group: Group) -> int | None:
    """Return the run of the group's leader, also before its report or the recovery."""
    hello = group.session.hello
    return hello.run_number if hello and group.run.number is None else group.run.number


def _select_run(state: JobState, group: Group, reported_number: int | None) -> int:
    end, hello = state.run_end, group.session.hello
    assert hello is not None
    if reported_number is not None:
        return min(reported_number, end.number + 1)  # A recovery may have lost later runs.
    if group.run.number is not None:
        return group.run.number
    has_left = hello.left_run_number is not None and hello.left_run_number >= end.number
    is_over = end.has_ended or (end.is_stop_pending and not list_open_groups(state))
    if has_left or not is_over:
        return end.number + has_left
    if hello.is_next_replica and hello.left_run_number is not None:
        # The other programs have closed this Replica already, unless its stage is new.
        return end.number + 1 if state.is_in_new_stage(group) else hello.left_run_number + 1
    return end.number + 1


def _assign_run(state: JobState, group: Group, number: int) -> None:
    end = state.run_end
    group.run.assign_run(number)
    if number == end.number:
        end.set_ended_groups(end.stop.ended_groups - {group.id})


def _evaluate_report(state: JobState, group: Group) -> None:
    assert group.session.report is not None
    end, stop = state.run_end, group.session.report.stop
    _assign_run(state, group, _select_run(state, group, stop.run_number))
    group.run.record_known_stop(stop)
    if stop.is_requested:
        group.run.record_stop_request()
    elif stop.ended_groups and group.run.number == end.number:
        returned = {g.id for g in state.groups if g.run.number == end.number}
        end.set_ended_groups(end.stop.ended_groups | (stop.ended_groups - returned))


def assign_runs(state: JobState) -> None:
    """Evaluate new reports. A group of a later run joins the current one by saving a step in it."""
    end, later_groups = state.run_end, []
    for group in state.groups:
        if group.has_reported:
            if group.run.known_stop is None:
                _evaluate_report(state, group)
            if is_in_later_run(state, group):
                later_groups.append(group)
    if not end.is_running or not later_groups:
        # A stop waits for a step that may have been saved, and that step may need these groups.
        needs_step = state.commit is None or state.is_adopted_step_claimed
        end.set_later_run_admission(end.is_stop_pending and needs_step)
        return
    open_groups = list_open_groups(state)
    # Programs that are past their final step must not block an epoch, and be removed as hung.
    end.set_later_run_admission(not open_groups or has_steps_left(state, open_groups))
    has_epoch_saved = state.commit is not None and state.commit.epoch == state.epoch_number
    if not open_groups and not any(group.is_member for group in later_groups):
        end.record_closed_step(state.saved_step)  # The closes may have reached no service.
    for group in later_groups:
        if (group.is_member and has_epoch_saved) or (
            group.run.has_requested_stop and not open_groups
        ):
            _assign_run(state, group, end.number)


def defer_new_stages(state: JobState) -> None:
    """Keep the stop of an earlier stage from ending a stage that the job has not entered yet."""
    groups = [group for group in list_open_groups(state) if state.is_in_new_stage(group)]
    if not any(group.run.has_requested_stop for group in groups):
        for group in groups:
            _assign_run(state, group, state.run_end.number + 1)


def start_next_run(state: JobState) -> None:
    state.run_end.start_next_run()
    number = state.run_end.number
    state.add_notice(f"run {number} starts")
    for group in state.groups:
        if group.run.has_closed and group.run.number == number:
            group.run.assign_run(number - 1)  # It has only repeated that run, and is yet to leave.
    if state.commit:
        commit = replace(
            state.commit,
            run_number=number,
            is_final=False,
            is_stopped=False,
            stage_start_step=state.saved_step,
        )
        state.amend_commit(commit)
    state.request_advance()


def is_next_run_due(state: JobState) -> bool:
    end = state.run_end
    if end.is_running or (end.is_stop_pending and list_open_groups(state)):
        return False
    # Only a commit can tell a silent group that its run has ended. Later runs help to save it.
    needs_step = state.commit is None or (end.is_stop_pending and state.is_adopted_step_claimed)
    if needs_step and any(
        group.run.number == end.number and not group.departure.has_started for group in state.groups
    ):
        return False
    later_groups = [g for g in state.groups if g.is_learner and is_in_later_run(state, g)]
    return has_steps_left(state, later_groups)
