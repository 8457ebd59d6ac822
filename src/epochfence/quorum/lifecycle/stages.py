"""Moves the job from one stage to the next, and ends the iterations of the stages before it.

A stage is the name that a program gives a Replica. The last commit lists the stages that the job
has entered. Only the last of them is admitted to an epoch, and all others have ended.
"""

from collections import Counter

from msgspec.structs import replace

from epochfence.protocol.service_messages import EndStage
from epochfence.quorum.admission.sessions import refuse_group
from epochfence.quorum.lifecycle.departures import remove_at_head
from epochfence.quorum.state import Group, JobState


def _is_open(state: JobState, group: Group) -> bool:
    """Return whether the group may still train in its Replica."""
    if not group.has_reported:  # A member's stage is unknown until it reconnects.
        return group.is_member and state.get_silence(group) <= state.settings.heartbeat_timeout
    has_left = group.departure.has_started or state.run_end.has_run_ended(group.run.number)
    return state.is_responsive(group) and not has_left


def _find_next_stages(state: JobState, outside: list[Group]) -> tuple[str, ...]:
    """Return the stages of a program whose new stage is due, or an empty tuple.

    It is due once no other Replica is open, or too few other groups remain for an epoch.
    """
    waiting = [
        group
        for group in outside
        if state.is_in_new_stage(group)
        and group.id < state.settings.group_count
        and _is_open(state, group)
        and state.has_step_left(group)
        and state.run_end.may_step(group.run.number)
    ]
    if not waiting:
        return ()
    ((stages, _),) = Counter(group.run.stages for group in waiting).most_common(1)
    others = [g for g in state.configured_groups if not (g.has_reported and g.stage == stages[-1])]
    can_others_train = len(others) >= state.settings.min_replicas
    return () if can_others_train and any(_is_open(state, g) for g in others) else stages


def _enter_stage(state: JobState, program_stages: tuple[str, ...]) -> None:
    """The program's earlier stages end too, even those in which the job has saved no step."""
    assert state.commit is not None and program_stages[-1] not in state.stages
    stages = tuple(dict.fromkeys((*state.stages, *program_stages)))
    state.amend_commit(replace(state.commit, stages=stages, stage_start_step=state.saved_step))
    state.add_notice(f"stage {stages[-1]!r} starts at saved step {state.saved_step}")


def _end_iterations(state: JobState, group: Group) -> None:
    # After a rollback below the stage's end, only the current stage can reach that step again.
    step = state.stage_start_step if 0 <= state.stage_start_step <= state.saved_step else 0
    if step < group.run.announced_stage_end:
        group.run.record_stage_end(step)
        state.send_message([group], EndStage(group.stage, step))


def advance_stages(state: JobState) -> None:
    stage = state.stage
    outside = [group for group in state.groups if group.has_reported and group.stage != stage]
    if state.commit is None or not outside:
        return
    if state.change.proposal is None and (stages := _find_next_stages(state, outside)):
        _enter_stage(state, stages)
        outside = [g for g in state.groups if g.has_reported and g.stage != state.stage]
    for group in outside:
        if group.is_member:
            remove_at_head(state, group, f"is not in stage {state.stage!r}")
        if state.has_stage_ended(group):
            _end_iterations(state, group)
        elif not group.stage and state.has_step_left(group):
            reason = (
                f"the Replica of group {group.id} has no stage, but the job is in "
                f"stage={state.stage!r}; pass that name to continue it, or a new one to end it"
            )
            refuse_group(state, group, reason)
