"""A leader that has lost a rank sends no report, so its launcher stops it and votes itself."""

import pytest

from epochfence.quorum.settings import QuorumSettings
from epochfence.testing.simulator.pool.job import PoolJob
from epochfence.testing.simulator.pool.runner import start_everything, wait_for_groups
from epochfence.testing.simulator.world import World


@pytest.mark.parametrize("restarts_leaders", [True, False])
def test_standby_takes_over_with_the_votes_of_incomplete_groups(restarts_leaders):
    """With min_replicas=2, a takeover needs the votes of 4 of the 5 groups."""
    world = World(0, None)
    job = PoolJob(world, QuorumSettings(5, 2), group_size=2, service_count=3)
    for _ in range(10):
        job.add_machine()
    start_everything(job, 2.0)
    wait_for_groups(job, 5)
    machines = {machine.record.position: machine for machine in job.machines}
    job.get_active_service().kill(is_silent=True)
    for group in (3, 4):
        machines[2 * group + 1].launcher.kill()  # Its connections close, as in a move.
        if restarts_leaders:
            machines[2 * group].launcher.stop_members()
    saved_step = job.invariants.saved_step
    world.run_until(world.now + 60)
    reasons = [service.machine.get_status().stall_reason for service in job.iter_services()]
    assert job.invariants.saved_step > saved_step + 2, reasons
