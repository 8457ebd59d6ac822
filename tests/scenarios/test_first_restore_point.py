"""The restore point of step 0 is written before its commit."""

import pytest
from scenarios.runner import ScenarioRunner
from scenarios.test_known_omissions import get_status


def test_disk_lost_between_acknowledgement_and_commit_is_repaired():
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=3 min_replicas=2 retained_checkpoints=1 has_distinct_states=false
        hold 0 A Acknowledge
        start A,0,1,2
        wait-sent 0,1,2 A Acknowledge
        kill 2
        lose-rank-disk 2 0
        sleep 0.02
        release 0
        save-steps A 0,1
        start 2
        save-steps A 0,1,2 20
    """)
    (checksum,) = runner.job.invariants.saved[0].checksums
    assert all(disks[0].chunks.get(checksum) for disks in runner.job.disks)


@pytest.mark.parametrize("is_lost_early", [False, True])
def test_shrink_without_a_lost_group_needs_no_regular_checkpoint(is_lost_early):
    runner = ScenarioRunner(seed=0)
    runner.run_script(f"""
        job group_count=4 min_replicas=2 checkpoint_interval=256 has_distinct_states=false
        {"hold 3 A Acknowledge" if is_lost_early else ""}
        start A,0,1,2,3
        {"wait-sent 0,1,2,3 A Acknowledge" if is_lost_early else "save-steps A 0,1,2,3"}
        kill 3
        save-steps A 0,1,2
        resize A 3 2
        wait-result 'is complete'
        save-steps A 0,1,2 20
    """)
    assert not get_status(runner).is_surplus_needed
