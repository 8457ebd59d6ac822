"""A safety check of replaced machines that return. It starts from a healthy job, and ends it."""

from epochfence.testing.simulator.data_model import Disk
from epochfence.testing.simulator.invariants import require
from epochfence.testing.simulator.job import Job
from epochfence.testing.simulator.supervision import (
    CONVERGENCE_SECONDS,
    supervise_until,
    wait_for_steps,
)

OBSERVATION_SECONDS = 8.0


def _save_steps(job: Job, groups: list[int], min_epoch_count: int = 0) -> None:
    def is_complete() -> bool:
        epoch, is_new = job.invariants.last_epoch, len(job.invariants.epochs) >= min_epoch_count
        return is_new and epoch is not None and list(epoch.groups) == groups

    supervise_until(job, groups, is_complete, CONVERGENCE_SECONDS, f"epoch of groups {groups}")
    wait_for_steps(job, groups, 3)


def check_replacement(job: Job) -> None:
    """Empty disks or a copy replace some machines, whose originals then get another service."""
    random, size = job.world.random, job.size
    groups, is_copy = list(range(size.group_count)), random.random() < 0.5
    _save_steps(job, groups)
    count = 1 if is_copy else min(size.min_replicas - 1, size.group_count // 2)
    count = min(count, job.invariants.disk_losses.tolerated_count)
    if count <= 0:
        return
    replaced = random.sample(groups, count)
    job.world.log_event("REPLACE", (replaced, "copy" if is_copy else "empty"))
    job.has_launchers = True
    originals = {group: (job.disks[group][:], job.members[group][:]) for group in replaced}
    for member in [member for member in job.iter_members() if member.group in replaced]:
        member.kill()
        job.replace_disk(member.group, member.rank, member.disk if is_copy else Disk())
    _save_steps(job, groups, len(job.invariants.epochs) + 1)

    others = [group for group in groups if group not in replaced]
    isolated = random.sample(others, size.group_count - size.min_replicas if is_copy else 0)
    remaining = [group for group in groups if group not in isolated]
    for member in [member for member in job.iter_members() if member.group in isolated]:
        member.kill()
    _save_steps(job, remaining)

    job.world.log_event("RETURN", (replaced, isolated))
    for service in job.iter_services():
        service.kill(is_silent=True)
    job.service_disks[0].clear()
    for group in remaining:
        job.power_off_group(group)
        job.erase_disks(group)
    for group, (disks, members) in originals.items():
        job.disks[group][:], job.members[group] = disks, members
    epoch = job.invariants.last_epoch
    job.operator.restart_processes(groups)
    job.world.run_until(job.world.now + OBSERVATION_SECONDS)
    require(job.invariants.last_epoch == epoch, "P1", f"the replaced groups {replaced} continue")
