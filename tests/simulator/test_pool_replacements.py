"""Two machines return after a service has proposed an epoch with their empty replacements."""

import pytest
from jobs.known_issues import check_promise, parametrize_trigger

from epochfence.protocol.service_messages import Recover
from epochfence.quorum.settings import QuorumSettings
from epochfence.testing.simulator.pool.job import PoolJob
from epochfence.testing.simulator.pool.runner import (
    cut_power,
    start_everything,
    wait_for_groups,
    wait_until,
)
from epochfence.testing.simulator.world import World, connect_processes


def run_until_proposal(group_count, min_replicas):
    world = World(1, None)
    job = PoolJob(world, QuorumSettings(group_count, min_replicas), group_size=1, service_count=1)
    for _ in range(group_count + 2):
        job.add_machine()
    start_everything(job, 2.0)
    wait_for_groups(job, group_count)
    lost = [machine for machine in job.machines if machine.record.position is not None][:2]
    for machine in lost:
        job.power_off_machine(machine)
    positions, end_time = {machine.record.position for machine in lost}, world.now + 30
    state = job.get_active_service().machine.state
    while not (state.change.proposal and positions <= set(state.change.proposal.record.groups)):
        assert world.now < end_time
        world.run_until(world.now + 0.001)
    return job


def has_resumed_after_power_loss(job):
    cut_power(job)
    saved_step = job.invariants.saved_step
    start_everything(job, 2.0)
    job.world.run_until(job.world.now + 45)
    return job.invariants.saved_step > saved_step + 2


@pytest.mark.parametrize("min_replicas", [2, 3])
def test_proposal_that_cannot_be_confirmed_replaces_no_disk(min_replicas):
    job = run_until_proposal(3, min_replicas)
    job.world.run_until(job.world.now + 5)
    reason = job.get_active_service().machine.get_status().stall_reason
    assert "the job is not on the disks of groups" in reason and "recover --force" in reason
    assert has_resumed_after_power_loss(job)


@parametrize_trigger("delay", 5.0, 0.0, "a group cannot vote with its old and its proposed disk")
def test_power_loss_during_the_admission_of_two_replacements(delay):
    job = run_until_proposal(4, 2)
    job.world.run_until(job.world.now + delay)
    has_resumed = has_resumed_after_power_loss(job)
    service = job.get_active_service()
    reason = service.machine.get_status().stall_reason
    if not has_resumed:  # The advice works, and the invariants show that it loses no step.
        assert "recover --force" in reason
        saved_step = job.invariants.saved_step
        client, server = connect_processes(job.machines[0].launcher, service)
        service.accept_connection(server)
        client.send_message(Recover(force=True))
        wait_until(job, lambda: job.invariants.saved_step > saved_step + 2, 60, "step")
    check_promise(has_resumed, reason)
