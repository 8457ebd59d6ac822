"""Simulated pools resume after a power loss."""

import pytest

from epochfence.pool.machine import COLD_START_SECONDS
from epochfence.protocol.pool import CordonMachine, MachineRecord
from epochfence.quorum.settings import QuorumSettings
from epochfence.testing.simulator.pool.job import PoolJob
from epochfence.testing.simulator.pool.runner import (
    cut_power,
    start_everything,
    wait_for_groups,
    wait_until,
)
from epochfence.testing.simulator.store import STORE_URL
from epochfence.testing.simulator.world import World, connect_processes


@pytest.mark.parametrize("is_cordoned", [False, True])
def test_pool_resumes_when_all_its_disks_return(is_cordoned):
    world = World(0, None)
    job = PoolJob(world, QuorumSettings(3, 2), group_size=1, service_count=1)
    *_, machine = (job.add_machine() for _ in range(3))
    start_everything(job, 2.0)
    wait_for_groups(job, 3)
    if is_cordoned:
        service = job.get_active_service()
        client, server = connect_processes(machine.launcher, service)
        service.accept_connection(server)
        client.send_message(CordonMachine(machine.host, True, force=True))
        wait_until(job, lambda: machine.record.cordon, 60, "cordon")
        wait_for_groups(job, 2)
    cut_power(job)
    saved_step = job.invariants.saved_step
    start_everything(job, 2.0)
    world.run_until(world.now + 70)
    reason = job.get_active_service().machine.get_status().stall_reason
    assert job.invariants.saved_step > saved_step + 2, reason


@pytest.mark.parametrize("kept_disk_count", [0, 1])
def test_stopped_pool_waits_only_once_before_it_resumes_from_its_upload(kept_disk_count):
    world = World(0, None)
    job = PoolJob(world, QuorumSettings(5, 3, checkpoint_url=STORE_URL), 1, service_count=1)
    for _ in range(5):
        job.add_machine()
    job.final_step = 10
    start_everything(job, 2.0)
    wait_until(job, lambda: job.store.index and job.store.index.is_sealed, 60, "seal")
    cut_power(job)
    job.service_disks[0].clear()
    for machine in job.machines[kept_disk_count:]:
        machine.record, machine.directories = MachineRecord(machine.host), {}
    job.final_step = 1000
    job.invariants.permit_forced_recovery()
    start_everything(job, 1.0, job.machines[:1])
    world.run_until(world.now + 1)
    start_everything(job, 1.0)
    started_at = world.now
    wait_until(job, lambda: job.invariants.saved_step > 10, 120, "step")
    assert world.now - started_at < 1.5 * COLD_START_SECONDS
