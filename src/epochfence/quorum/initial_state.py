"""Chooses which group's initial state becomes step 0."""

import collections

from epochfence.protocol.records import CarriedStep, Checksums, StepValue
from epochfence.protocol.service_messages import Exclude, PrepareSource
from epochfence.quorum.checkpoints import get_head_holders
from epochfence.quorum.membership import ARRIVAL_LIMIT_SECONDS
from epochfence.quorum.model import Heal, JobState
from epochfence.quorum.removal import remove_member
from epochfence.quorum.transfers import abort_all_transfers

RESTORE_RETRY_SECONDS = 1.0


def _replace_initial_state(state: JobState, checksums: Checksums | None) -> None:
    state.carried = (
        CarriedStep(StepValue(0, checksums, ("",) * len(checksums))) if checksums else None
    )
    abort_all_transfers(state, "the initial state changed")
    for group in state.groups:
        remove_member(state, group, "holds an abandoned initial state", is_failure=False)
        group.heal = Heal()


def choose_initial_state(state: JobState) -> None:
    """Before step 0 is saved, make the most common initial state the head."""
    if state.commit or state.is_carried_step_claimed:
        return
    if state.carried and get_head_holders(state):
        return
    formed = [group for group in state.groups if group.is_learner and state.is_responsive(group)]
    if any(group.position is None for group in formed) and not state.has_reached(
        state.first_position_at + ARRIVAL_LIMIT_SECONDS
    ):
        return
    positions = [group.position for group in formed if group.position]
    state_counts = collections.Counter(
        p.checksums for p in positions if p.checksums and not p.is_mixed
    )
    mixed = [group for group in formed if group.position and group.position.is_mixed]
    if state_counts:
        _replace_initial_state(state, state_counts.most_common(1)[0][0])
        state.send_message(get_head_holders(state), PrepareSource())
    elif mixed and state.has_reached(state.restore_requested_at + RESTORE_RETRY_SECONDS):
        state.restore_requested_at = state.now
        _replace_initial_state(state, None)
        reason = "no group holds a whole initial state"
        state.send_message(mixed, Exclude(reason, None, restores_initial_state=True))
