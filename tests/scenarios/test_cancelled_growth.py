"""An added group is lost during its heal, and the growth is cancelled."""

import pytest
from scenarios.test_known_omissions import start_scenario

from epochfence.quorum.replication.transfers import LEASE_SECONDS


@pytest.mark.parametrize("fault", ["", "kill A\nstart A"], ids=["same term", "new term"])
def test_heal_of_a_lost_added_group_ends_and_releases_its_checkpoint(fault):
    runner = start_scenario("retained_checkpoints=0 checkpoint_interval=8 compute_seconds=0.5")
    runner.job.add_groups(4)
    runner.run_script("resize A 4 3\nstart 3\nwait A transfers.group=3")
    snapshot = runner.job.services[0].machine.state.groups[3].heal.snapshot
    runner.run_script(f"""
        power-off 3
        disconnect A 3
        cancel-commands
        {fault}
        sleep 10
        expect A epoch=1 group_count=3
        expect-transfers-ended
    """)
    checkpoints = runner.job.services[0].machine.state.checkpoints
    assert snapshot.step in checkpoints.retention.checkpoint_steps
    runner.run_script(f"sleep {LEASE_SECONDS}")
    assert snapshot.step not in checkpoints.retention.checkpoint_steps
    assert checkpoints.retention.log_floor > snapshot.step
    runner.run_script("resize A 4 3\nstart 3\nsave-steps A 0,1,2,3")


@pytest.mark.parametrize("fault", ["", "kill A\nstart A"], ids=["same term", "new term"])
def test_heal_of_a_lost_added_group_ends_without_a_reset_of_its_connection(fault):
    runner = start_scenario("retained_checkpoints=0 checkpoint_interval=8 compute_seconds=0.5")
    runner.job.add_groups(4)
    runner.run_script("resize A 4 3\nstart 3\nwait A transfers.group=3")
    snapshot = runner.job.services[0].machine.state.groups[3].heal.snapshot
    runner.run_script(f"""
        power-off 3
        cancel-commands
        {fault}
        sleep 10
        expect A epoch=1 group_count=3
        expect-transfers-ended
        sleep {LEASE_SECONDS}
    """)
    retention = runner.job.services[0].machine.state.checkpoints.retention
    assert snapshot.step not in retention.checkpoint_steps and retention.log_floor > snapshot.step
    runner.run_script("resize A 4 3\nstart 3\nsave-steps A 0,1,2,3")
