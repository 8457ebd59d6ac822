"""A machine without a position still shows that a job exists, and keeps that job's stripes."""

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from scenarios.runner import ScenarioRunner

from epochfence.protocol.service_messages import Recover
from epochfence.quorum.failover.forced_recovery import handle_recover
from epochfence.quorum.pool_view import create_job_view
from epochfence.quorum.settings import QuorumSettings
from epochfence.testing.simulator.pool.job import PoolJob
from epochfence.testing.simulator.pool.runner import cut_power, start_everything, wait_for_groups
from epochfence.testing.simulator.world import World


def start_empty_machines_before_the_spare(delay_seconds=0.0):
    """Return the job after a power loss that has destroyed the service's disk."""
    job = PoolJob(World(0, None), QuorumSettings(3, 2), 1, 1)
    for _ in range(4):
        job.add_machine()
    start_everything(job, 1.0)
    wait_for_groups(job, 3)
    job.world.run_until(job.world.now + 3)
    cut_power(job)
    job.service_disks[0].clear()
    (spare,) = (machine for machine in job.machines if machine.record.position is None)
    originals = [machine for machine in job.machines if machine is not spare]
    for _ in range(3):
        job.add_machine()
    start_everything(job, 0.0, job.machines[4:])
    while not any(job.iter_members()):
        job.world.run_until(job.world.now + 0.001)
    if delay_seconds:
        job.invariants.permit_history_loss()
        job.reductions.clear()
        job.world.run_until(job.world.now + delay_seconds)
    job.boot_machine(spare)
    return job, originals


@pytest.mark.parametrize("remedy", ["machines", "command"])
def test_no_new_job_starts_beside_a_spare_of_a_stored_one(remedy):
    job, originals = start_empty_machines_before_the_spare()
    epoch = job.invariants.last_epoch
    job.world.run_until(job.world.now + 60)
    service = job.get_active_service().machine
    assert f"belongs to job {epoch.job.job_id}" in service.get_status().stall_reason
    assert job.invariants.last_epoch == epoch
    if remedy == "command":
        assert handle_recover(service.state, Recover(new_job=True)).is_successful
        job.invariants.permit_history_loss()
        job.reductions.clear()
        while service.state.epoch is None:
            job.world.run_until(job.world.now + 0.001)
    else:
        start_everything(job, 1.0, originals)
        wait_for_groups(job, 3)
    assert (job.invariants.last_epoch.job.job_id == epoch.job.job_id) == (remedy == "machines")


@parametrize_trigger("delay_seconds", 0.0, 5.0, "the reports equal those of a first start")
def test_no_new_job_starts_before_the_old_machines_return(delay_seconds):
    job, _ = start_empty_machines_before_the_spare(delay_seconds)
    job.world.run_until(job.world.now + (0 if delay_seconds else 10))
    check_promise(job.get_active_service().machine.state.epoch is None)


def test_service_without_its_members_permits_no_deletion():
    runner = ScenarioRunner(seed=0)
    runner.run_script(
        "job group_count=3 min_replicas=2\nstart A,0,1,2\nsave-steps A 0,1,2 10\nsleep 15"
    )
    state = runner.job.services[0].machine.state
    assert create_job_view(state, None).retention
    runner.run_script("reach 0,1,2 none\nsleep 5")
    assert create_job_view(state, None).retention is None
