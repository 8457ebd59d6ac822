"""A recovery must not drop a saved step because the pool has assigned spares with empty disks."""

import pytest
from pool.test_idle_spares import run_for, start_job, wait_for_steps

from epochfence.pool.machine import COLD_START_SECONDS
from epochfence.quorum.settings import QuorumSettings
from epochfence.testing.simulator.pool.job import PoolJob
from epochfence.testing.simulator.pool.runner import (
    STEP_SECONDS,
    cut_power,
    start_everything,
    wait_for_groups,
)
from epochfence.testing.simulator.world import World

POLL_SECONDS = 0.0005


def save_next_step(job):
    """Return before the groups have acknowledged a further step, which syncs the commit."""
    saved_step, deadline = job.invariants.saved_step, job.world.now + STEP_SECONDS
    while job.invariants.saved_step == saved_step:
        assert job.world.now < deadline
        run_for(job, POLL_SECONDS)


def start_job_with_takeover(spare_count):
    """Return the job, and the index of the killed service whose log has proposed the epoch."""
    job = PoolJob(World(0, None), QuorumSettings(5, 5), 1, 2)
    job.has_large_updates = True
    for _ in range(5 + spare_count):
        job.add_machine()
    start_everything(job, 1.0)
    wait_for_groups(job, 5)
    epoch, proposer = job.invariants.last_epoch, job.get_active_service()
    index = job.services.index(proposer)
    proposer.kill(is_silent=True)
    wait_for_steps(job)
    assert job.invariants.last_epoch == epoch
    return job, index


def boot_machines(job, service_index, machines):
    job.start_service(service_index)
    for machine in machines:
        job.boot_machine(machine)


@pytest.mark.parametrize("spare_count", [1, 2])
def test_spares_and_one_old_disk_do_not_drop_a_saved_step(spare_count):
    job, service_index = start_job_with_takeover(spare_count)
    holders = {machine.record.position: machine for machine in job.machines}
    spares = [machine for machine in job.machines if machine.record.position is None]
    present = [holders[0], holders[1], holders[2], *spares]
    save_next_step(job)
    old_disk = holders[0].directories[0, 0].copy_disk()
    save_next_step(job)
    saved_step, epoch_number = job.invariants.saved_step, job.invariants.last_epoch.number
    cut_power(job)

    # No disk disputes the step yet. The power fails again before the spares' programs start.
    job.hung_hosts = {machine.host for machine in spares}
    boot_machines(job, service_index, present)
    run_for(job, COLD_START_SECONDS + 5)
    assert all(machine.record.position is not None for machine in spares)
    cut_power(job)
    job.hung_hosts.clear()
    holders[0].directories[0, 0] = job.disks[0][0] = old_disk
    boot_machines(job, service_index, present)
    run_for(job, STEP_SECONDS)
    for position in (3, 4):
        job.boot_machine(holders[position])
    wait_for_steps(job)

    # A recomputation has the same checksums here, so only the epochs show that it has occurred.
    later_epochs = [e for e in job.invariants.epochs.values() if e.number > epoch_number]
    kept_steps = [epoch.base_commit.value.step + bool(epoch.adopted) for epoch in later_epochs]
    assert min(kept_steps) >= saved_step


def test_service_still_knows_of_its_pool_after_it_raises_its_term():
    job, _ = start_job(3, 2, spare_count=0)
    machine = job.get_active_service().machine._role
    term = machine.state.term
    machine._raise_term(term)
    assert machine.state.term > term and machine.state.has_pool
