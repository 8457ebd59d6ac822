"""Liveness checks of standbys. Each starts from a healthy job, and no operator acts in them."""

import itertools

from epochfence.protocol.records import TermRecord
from epochfence.testing.simulator.invariants import require
from epochfence.testing.simulator.job import Job

DISCOVERY_SECONDS = 3.0
TAKEOVER_SECONDS = 5.0
SETTLE_SECONDS = 10.0
OBSERVATION_SECONDS = 10.0


def _count_terms(job: Job) -> int:
    return sum(isinstance(record, TermRecord) for log in job.service_disks for record in log)


def _run_for(job: Job, seconds: float) -> int:
    """Return the number of commits in that time."""
    commit_count = job.invariants.commit_count
    job.world.run_until(job.world.now + seconds)
    return job.invariants.commit_count - commit_count


def _check_lost_machine(job: Job, groups: list[int]) -> None:
    """The active service's machine loses power for good, with a group if the job can spare one."""
    active = job.get_active_service()
    job.world.log_event("LOSE MACHINE", active.name)
    active.kill(is_silent=True)
    group_count, min_replicas = job.size.group_count, job.size.min_replicas
    if group_count - len(groups) + 1 < min_replicas < len(groups):
        job.power_off_group(job.world.random.choice(groups))
    # The seed's steps and messages may be slow, which is no part of the takeover.
    step_seconds = job.compute_seconds + job.update_seconds + 10 * job.world.max_delay_seconds
    timeout = TAKEOVER_SECONDS + step_seconds
    require(_run_for(job, timeout), "P5", f"no step is saved {timeout:g} s after a lost service")


def _check_stable_partition(job: Job, groups: list[int]) -> None:
    """Some links to and between the services fail for good."""
    world, services = job.world, [service.host for service in job.iter_services()]
    group_hosts = [f"group-{group}" for group in groups]
    probability = world.random.choice((0.2, 0.5))
    links = [pair for pair in itertools.combinations(services, 2) if world.random.random() < 0.7]
    links += [
        pair
        for pair in itertools.product(services, group_hosts)
        if world.random.random() < probability
    ]
    world.log_event("BLOCK", links)
    world.blocked = {*links, *(pair[::-1] for pair in links)}
    _run_for(job, SETTLE_SECONDS)
    term_count = _count_terms(job)
    commit_count = _run_for(job, OBSERVATION_SECONDS)
    require(_count_terms(job) == term_count, "P5", "terms keep changing in a stable partition")
    can_progress = any(world.blocked.isdisjoint((s, g) for g in group_hosts) for s in services)
    require(commit_count or not can_progress, "P5", "a service that reaches all groups is unused")


def check_takeover(job: Job, groups: list[int]) -> None:
    for index in range(len(job.services)):
        job.start_service(index)
    _run_for(job, DISCOVERY_SECONDS)
    job.world.random.choice((_check_lost_machine, _check_stable_partition))(job, groups)
