"""Safety checks of replaced and restored machines. Each starts from a healthy job, and ends it."""

from epochfence.quorum.failover.recovery import COLD_START_SECONDS
from epochfence.testing.simulator.data_model import Disk
from epochfence.testing.simulator.invariants import require
from epochfence.testing.simulator.job import Job
from epochfence.testing.simulator.supervision import (
    CONVERGENCE_SECONDS,
    supervise_until,
    wait_for_steps,
)

OBSERVATION_SECONDS = 8.0


def save_steps(job: Job, groups: list[int], min_epoch_count: int = 0) -> None:
    def is_complete() -> bool:
        epoch, is_new = job.invariants.last_epoch, len(job.invariants.epochs) >= min_epoch_count
        return is_new and epoch is not None and list(epoch.groups) == groups

    supervise_until(job, groups, is_complete, CONVERGENCE_SECONDS, f"epoch of groups {groups}")
    wait_for_steps(job, groups, 3)


def check_replacement(job: Job) -> None:
    """Empty disks or a copy replace some machines, whose originals then get another service."""
    random, size = job.world.random, job.size
    groups, is_copy = list(range(size.group_count)), random.random() < 0.5
    save_steps(job, groups)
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
    save_steps(job, groups, len(job.invariants.epochs) + 1)

    others = [group for group in groups if group not in replaced]
    isolated = random.sample(others, size.group_count - size.min_replicas if is_copy else 0)
    remaining = [group for group in groups if group not in isolated]
    for member in [member for member in job.iter_members() if member.group in isolated]:
        member.kill()
    save_steps(job, remaining)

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


def _power_off_job(job: Job, groups: list[int]) -> None:
    for service in job.iter_services():
        service.kill(is_silent=True)
    for group in groups:
        job.power_off_group(group)


def check_file_restore(job: Job) -> None:
    """Copies of all disks resume the job. Old copies beside an absent or empty disk do not."""
    random, size = job.world.random, job.size
    groups = list(range(size.group_count))
    save_steps(job, groups)
    job.world.log_event("COPY ALL DISKS", groups)
    _power_off_job(job, groups)
    for group in groups:
        job.disks[group][0].is_copy = True
    forced_count, original = job.operator.forced_recovery_count, job.invariants.last_epoch
    # A simulated launcher outlives this power loss, and vouches for its members' disks.
    unverified_count = 0 if job.has_launchers else len(groups)
    save_steps(job, groups, len(job.invariants.epochs) + 1)
    job_ids = {epoch.job.full_id for epoch in (original, job.invariants.last_epoch) if epoch}
    has_required_id = (len(job_ids) == 2) == (unverified_count >= size.min_replicas)
    require(has_required_id, "P1", f"{unverified_count} copies continue under the ids {job_ids}")
    require(job.operator.forced_recovery_count == forced_count, "P5", "a copied job needs a force")

    backups = {group: [disk.copy_disk() for disk in job.disks[group]] for group in groups}
    old_log = random.choice(([], job.service_disks[0][:]))
    holders = sorted(random.sample(groups, random.randint(size.min_replicas, size.group_count)))
    for member in [member for member in job.iter_members() if member.group not in holders]:
        member.kill()
    save_steps(job, holders)

    _power_off_job(job, groups)
    job.service_disks[0][:] = old_log
    lost_group, is_absent = random.choice(holders), random.random() < 0.5
    job.world.log_event("RESTORE", (holders, lost_group, "absent" if is_absent else "empty"))
    for group in holders:
        for rank, disk in enumerate(backups[group]):
            job.replace_disk(group, rank, Disk() if group == lost_group else disk)
    if size.group_count == 1:
        return  # An empty disk is a new job.
    epoch = job.invariants.last_epoch
    job.operator.restart_processes([g for g in groups if g != lost_group or not is_absent])
    job.world.run_until(job.world.now + COLD_START_SECONDS + OBSERVATION_SECONDS)
    require(job.invariants.last_epoch == epoch, "P1", f"the restored groups {holders} continue")
