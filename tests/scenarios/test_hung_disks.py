"""A group that blocks a step outside the program's code makes no batch a suspect."""

import pytest
from scenarios.runner import ScenarioRunner


@pytest.mark.parametrize("options", ["", "batches_per_step=6"])
def test_hung_disk_moves_no_batch(options):
    runner = ScenarioRunner(seed=0)
    runner.run_script(f"job group_count=3 min_replicas=2 {options}")
    runner.run_script("start A,0,1,2\nsave-steps A 0,1,2")
    runner.job.members[2][0]._store_update = lambda *arguments: None
    state, suspects = runner.job.services[0].machine.state, set()
    while state.groups[2].is_member:
        assert runner.world.now < 60
        runner.run_script("sleep 0.01")
    for _ in range(100):
        suspects.update(state.schedule.suspects)
        runner.run_script("sleep 0.01")
    runner.run_script("save-steps A 0,1")
    assert not suspects
