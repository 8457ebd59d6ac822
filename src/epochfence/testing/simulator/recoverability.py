"""Decides from the simulated disks and memories, not the service's status, if a step is lost."""

from epochfence.protocol.records import CommitRecord, Snapshot
from epochfence.testing.simulator.data_model import count_copies
from epochfence.testing.simulator.job import Job


def _is_destroyed(job: Job, rank: int, checksum: str, step: int) -> bool:
    """Return whether faults destroyed all promised copies of a chunk that `step` needs."""
    losses = job.invariants.disk_losses
    if count_copies((disks[rank] for disks in job.disks), checksum):
        return False
    # If every record of two later steps is lost too, a checkpoint may have superseded the chunk.
    if step + 1 < job.invariants.saved_step and losses.tolerated_count < 0:
        return True
    return count_copies(losses.merge_lost_disks(rank), checksum) >= losses.promised_copy_count


def _list_groups_with_state(job: Job, rank: int, states: set[str]) -> set[int]:
    return {m.group for m in job.iter_members() if m.rank == rank and m.saved_state in states}


def _list_recoverable_groups(job: Job, rank: int, checkpoint: Snapshot, step: int) -> set[int]:
    """Return the groups whose `rank` can reach `step` from its memory or from `checkpoint`."""
    invariants, states = job.invariants, set()
    for value in (invariants.saved[s] for s in range(step, checkpoint.step, -1)):
        states.add(value.checksums[rank])
        is_corrupt = value.checksums[rank] in invariants.flipped_results
        if is_corrupt or _is_destroyed(job, rank, value.update_checksums[rank], step):
            return _list_groups_with_state(job, rank, states)
    if _is_destroyed(job, rank, checkpoint.checksums[rank], step):
        return _list_groups_with_state(job, rank, {*states, checkpoint.checksums[rank]})
    return set(range(len(job.disks)))


def is_unrecoverable(job: Job) -> bool:
    """Return whether faults beyond the limits keep every group from the newest recorded step."""
    records = [record for log in job.service_disks for record in log]
    commits = [record for record in records if isinstance(record, CommitRecord)]
    commits += filter(None, (disks[0].progress.commit for disks in job.disks))
    commits = [c for c in commits if job.invariants.saved.get(c.value.step) == c.value]
    epoch = job.invariants.last_epoch
    if commits:
        commit = max(commits, key=lambda c: (c.value.step, c.checkpoint.step))
        checkpoint, step = commit.checkpoint, commit.value.step
    elif epoch and epoch.adopted and epoch.adopted.value.step == 0:
        checkpoint, step = epoch.adopted.value.snapshot, 0
    else:
        return False
    ranks = range(job.group_size)
    return not set.intersection(
        *(_list_recoverable_groups(job, r, checkpoint, step) for r in ranks)
    )
