"""Compares the copies that a service reports, or confirms to a drain, with the simulated disks."""

from collections.abc import Collection
from typing import TYPE_CHECKING

from epochfence.protocol.records import STRIPE_COPY_COUNT
from epochfence.protocol.service_messages import CommandResult
from epochfence.protocol.status import LeaveCause
from epochfence.quorum.replication.copies import count_fewest_copies
from epochfence.quorum.state import JobState
from epochfence.testing.simulator.data_model import count_copies
from epochfence.testing.simulator.invariants import require

if TYPE_CHECKING:
    from epochfence.testing.simulator.job import Job


def _require_copies(job: "Job", state: JobState, groups: Collection[int], count: int) -> None:
    """The disks of `groups` must have `count` copies of all that a recovery or a rollback reads."""
    invariants, epoch = job.invariants, state.epoch
    if epoch is None or epoch != invariants.last_epoch or state.history.rollback:
        return
    if any(job.disks[group][0].membership.term > state.term for group in epoch.holders):
        return  # A superseded service cannot know what its successor has deleted.
    count -= invariants.disk_losses.count_losses_since_epoch(epoch.number)
    branch = invariants.get_branch(epoch.number)
    objects = {
        f"the retained checkpoint of step {point.step}": point.commit.value.checksums
        for point in state.restore_points.points
        if point.step not in invariants.disk_losses.deleted_checkpoint_steps
    }
    commits = (job.disks[group][0].progress.commit for group in epoch.holders if group in groups)
    named = (c.checkpoint for c in commits if c and c.epoch == epoch.number)
    if checkpoint := min(named, key=lambda snapshot: snapshot.step, default=None):
        objects[f"the checkpoint of step {checkpoint.step}"] = checkpoint.checksums
        for step in range(checkpoint.step + 1, state.saved_step + 1):
            objects[f"the update of step {step}"] = branch.saved[step].update_checksums
    for subject, checksums in objects.items() if count > 0 else ():
        for rank, checksum in enumerate(checksums):
            actual_count = count_copies((job.disks[group][rank] for group in groups), checksum)
            text = f"groups {sorted(groups)} have {actual_count} of {count} copies of {subject}"
            require(actual_count >= count, "P7", text)


def check_reported_copies(job: "Job", state: JobState) -> None:
    """The commands confirm a departure once the status shows enough copies."""
    if state.epoch and (count := count_fewest_copies(state)):
        _require_copies(job, state, state.epoch.holders, count)


def check_command_result(job: "Job", state: JobState, result: CommandResult) -> None:
    """The operator may erase the disk of a drained group, unless its copies are pending."""
    if result.is_successful and not result.is_copy_pending and str(LeaveCause.DRAIN) in result.text:
        remaining = [group.id for group in state.groups if not group.departure.is_drain]
        _require_copies(job, state, remaining, min(STRIPE_COPY_COUNT, state.settings.group_count))
