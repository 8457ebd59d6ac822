"""Counts the verified copies that the job keeps if all disks but those of its holders are lost."""

from epochfence.protocol.records import STRIPE_COPY_COUNT, RestorePoint
from epochfence.quorum.state import JobState
from epochfence.quorum.state.copies import count_copies


def get_remaining_holders(state: JobState) -> set[int]:
    """Return the epoch's holders that are not draining."""
    holders = state.epoch.holders if state.epoch and state.is_recovered else ()
    return {group for group in holders if not state.groups[group].departure.is_drain}


def get_promised_copy_count(state: JobState) -> int:
    return min(STRIPE_COPY_COUNT, state.settings.group_count)


def get_target_copy_count(state: JobState) -> int:
    """Return the number of copies that the repairs of this epoch restore."""
    return min(STRIPE_COPY_COUNT, len(state.epoch.holders)) if state.epoch else 0


def count_saved_step_copies(state: JobState, groups: set[int]) -> int:
    """A recovery may start from the checkpoint that any member's synced commit record names."""
    return state.checkpoints.ledger.count_verified_copies(state.checkpoints.synced, groups)


def count_point_copies(state: JobState, point: RestorePoint, groups: set[int]) -> int:
    return count_copies(point.holders, groups - state.restore_points.get_unverified_holders(point))


def count_fewest_copies(state: JobState) -> int:
    """Return the minimum over the saved step and all retained checkpoints."""
    groups = get_remaining_holders(state)
    counts = (count_point_copies(state, point, groups) for point in state.restore_points.points)
    return min([count_saved_step_copies(state, groups), *counts])
