"""Decides from the simulated disks and memories, not the service's status, if a step is lost."""

from epochfence.protocol.records import CommitRecord, EpochRecord, Snapshot
from epochfence.protocol.service_messages import Resize
from epochfence.testing.simulator.branches import Branch
from epochfence.testing.simulator.data_model import count_copies
from epochfence.testing.simulator.job import Job


def _is_destroyed(job: Job, branch: Branch, rank: int, checksum: str, step: int) -> bool:
    """Return whether faults destroyed all promised copies of a chunk that `step` needs."""
    losses = job.invariants.disk_losses
    if count_copies((disks[rank] for disks in job.disks), checksum):
        return False
    # If every record of two later steps is lost too, a checkpoint may have superseded the chunk.
    is_superseded = step + 1 < branch.saved_step or branch is not job.invariants.branch
    if is_superseded and losses.tolerated_count < 0:
        return True
    return count_copies(losses.merge_lost_disks(rank), checksum) >= losses.promised_copy_count


def _list_groups_with_state(job: Job, rank: int, states: set[str]) -> set[int]:
    return {m.group for m in job.iter_members() if m.rank == rank and m.saved_state in states}


def _list_recoverable_groups(
    job: Job, branch: Branch, rank: int, checkpoint: Snapshot, step: int
) -> set[int]:
    """Return the groups whose `rank` can reach `step` from its memory or from `checkpoint`."""
    invariants, states = job.invariants, set()
    for value in (branch.saved[s] for s in range(step, checkpoint.step, -1)):
        states.add(value.checksums[rank])
        is_corrupt = value.checksums[rank] in invariants.flipped_results
        if is_corrupt or _is_destroyed(job, branch, rank, value.update_checksums[rank], step):
            return _list_groups_with_state(job, rank, states)
    if _is_destroyed(job, branch, rank, checkpoint.checksums[rank], step):
        return _list_groups_with_state(job, rank, {*states, checkpoint.checksums[rank]})
    return set(range(len(job.disks)))


def _get_recorded_size(job: Job) -> Resize:
    epochs = [
        record for log in job.service_disks for record in log if isinstance(record, EpochRecord)
    ]
    memberships = (disks[0].membership for disks in job.disks)
    epochs += (each.epoch for each in memberships if each.epoch and each.has_participated)
    size = max(epochs, key=lambda epoch: epoch.order).job if epochs else job.settings
    return Resize(size.group_count, size.min_replicas)


def _is_resize_destroyed(job: Job) -> bool:
    """Return whether no record is left of the configuration that the remaining groups fit."""
    size = _get_recorded_size(job)
    remaining = set(range(size.group_count)) - job.operator.destroyed_groups
    return len(remaining) < size.min_replicas and job.invariants.disk_losses.tolerated_count < 0


def is_unrecoverable(job: Job) -> bool:
    """Return whether faults beyond the limits keep every group from the newest recorded step."""
    if _is_resize_destroyed(job):
        return True
    records = [record for log in job.service_disks for record in log]
    commits = [record for record in records if isinstance(record, CommitRecord)]
    commits += filter(None, (disks[0].progress.commit for disks in job.disks))
    epochs = [record for record in records if isinstance(record, EpochRecord)]
    epochs += filter(None, (disks[0].membership.epoch for disks in job.disks))
    newest = max(epochs, key=lambda epoch: epoch.order, default=None)
    branch = job.invariants.get_branch(newest.number) if newest else job.invariants.branch
    commits += filter(None, [newest.base_commit if newest else None])
    commits = [c for c in commits if branch.saved.get(c.value.step) == c.value]
    epoch = job.invariants.last_epoch
    if commits:
        commit = max(commits, key=lambda c: (c.value.step, c.checkpoint.step))
        checkpoint, step = commit.checkpoint, commit.value.step
    elif epoch and epoch.adopted and epoch.adopted.value.step == 0:
        checkpoint, step = epoch.adopted.value.snapshot, 0
    else:
        return False
    # The service refuses a group outside the job, whatever its initial state is.
    ranks, groups = range(job.group_size), set(range(_get_recorded_size(job).group_count))
    groups.update(g for g, disks in enumerate(job.disks) if disks[0].membership.has_participated)
    return not groups.intersection(
        *(_list_recoverable_groups(job, branch, r, checkpoint, step) for r in ranks)
    )
