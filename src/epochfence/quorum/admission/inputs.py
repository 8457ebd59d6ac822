"""Adds the groups' inputs to the job's record, and refuses a group whose inputs differ from it."""

from collections import Counter

from msgspec.structs import replace

from epochfence.protocol.inputs import (
    LAYOUT_PREFIX,
    InputsAccepted,
    describe_conflicts,
    describe_override,
    find_conflicts,
)
from epochfence.quorum.admission.compression import refuse_other_compressions
from epochfence.quorum.admission.initial_state import report_resumed_state
from epochfence.quorum.admission.sessions import refuse_group
from epochfence.quorum.epochs.removal import require_epoch_change
from epochfence.quorum.state import Group, JobState

VOTE_TIMEOUT_SECONDS = 3.0


def _is_iterating(group: Group) -> bool:
    """Return whether all ranks have started their loops, and so have declared their inputs."""
    return group.has_reported and (group.is_member or group.position is not None)


class _Ballot:
    """The values that the groups propose for inputs that are new or overridden."""

    def __init__(self, state: JobState) -> None:
        assert state.job is not None
        self._recorded = state.job.inputs
        self._group_count = state.settings.group_count
        self._formed_count = sum(group.has_reported for group in state.groups)
        self._votes: dict[str, Counter[str]] = {}
        names_in_use = set()
        for group in filter(_is_iterating, state.groups):
            declaration = state.declarations.get_declaration(group.id)
            for name, value in declaration.inputs.items():
                if self._recorded.get(name) == value:
                    names_in_use.add(name)
                elif name not in self._recorded or name in declaration.overrides:
                    self._votes.setdefault(name, Counter())[value] += 1
        for name in names_in_use:
            self._votes.pop(name, None)

    def get_proposed_names(self, inputs: dict[str, str]) -> list[str]:
        return [name for name in inputs if name in self._votes]

    def is_decided(self, name: str) -> bool:
        votes = self._votes[name]
        return votes.total() >= self._formed_count or 2 * max(votes.values()) > self._group_count

    def take_winner(self, name: str) -> str:
        """Return the most common value, and among those the lowest group's."""
        return self._votes.pop(name).most_common(1)[0][0]


def _answer_declaration(state: JobState, group: Group, ballot: _Ballot) -> None:
    assert state.job is not None
    inputs = state.declarations.get_declaration(group.id).inputs
    if proposed := ballot.get_proposed_names(inputs):
        deadline = state.declarations.start_waiting(group.id, state.now) + VOTE_TIMEOUT_SECONDS
        if not (all(map(ballot.is_decided, proposed)) or state.has_reached(deadline)):
            return
        winners = {name: ballot.take_winner(name) for name in proposed}
        for name in find_conflicts(winners, state.job.inputs):
            state.add_notice(f"{name}={winners[name]} overrides {name}={state.job.inputs[name]}")
        state.history.configure_job(replace(state.job, inputs=state.job.inputs | winners))
    state.declarations.record_answer(group.id)
    if names := find_conflicts(inputs, state.job.inputs):
        text = describe_conflicts(names, f"group {group.id}", inputs, "the job", state.job.inputs)
        advice = f"pass the job's values, or stop all groups and pass {describe_override(names)}"
        if any(name.startswith(LAYOUT_PREFIX) for name in names):
            advice = "restore the program, or start a new job with new data directories"
        elif any(name.startswith("non_persistent_buffers") for name in names):
            advice = f"seed those buffers or make them persistent; otherwise {advice}"
        refuse_group(state, group, f"{text}; {advice}")
        return
    state.send_message([group], InputsAccepted(inputs))
    report_resumed_state(state, group)


def review_declarations(state: JobState) -> None:
    assert state.job is not None
    if state.declarations.get_unanswered_groups():
        refuse_other_compressions(state)
    unanswered = (state.groups[index] for index in state.declarations.get_unanswered_groups())
    if groups := list(filter(_is_iterating, unanswered)):
        if not _has_bound_inputs(state):
            state.history.configure_job(replace(state.job, inputs={}))
        ballot = _Ballot(state)
        for group in groups:
            _answer_declaration(state, group, ballot)
    # No step is saved until an epoch record has made the job's record durable.
    if state.epoch and state.epoch.job.inputs != state.job.inputs and not state.change.causes:
        require_epoch_change(state, "the job's inputs changed")


def _has_bound_inputs(state: JobState) -> bool:
    """Return whether a step or a running group depends on the job's inputs.

    A program that fails in its first step, as with too large a batch, can be corrected.
    """
    return (
        state.saved_step > 0
        or (state.adopted is not None and state.adopted.value.step > 0)
        or any(group.is_member for group in state.groups)
        or any(_is_iterating(g) and state.declarations.is_answered(g.id) for g in state.groups)
    )
