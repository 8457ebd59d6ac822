"""The simulator attributes lost history to an old disk only under the documented conditions."""

from contextlib import nullcontext

import pytest
from scenarios.runner import ScenarioRunner

from epochfence.testing.simulator.invariants import HistoryConflictError


@pytest.mark.parametrize(
    ("service_fault", "restarted_groups", "expected"),
    [("lose-disk", "1,2", True), ("power-off", "1,2", False), ("lose-disk", "0,1", False)],
)
def test_old_history_needs_an_old_service_disk_and_no_current_group(
    service_fault, restarted_groups, expected
):
    runner = ScenarioRunner(seed=0)
    runner.run_script("job group_count=3 min_replicas=2\nstart A,0,1,2\nsave-steps A 0,1,2")
    old_disk = runner.job.disks[1][0].copy_disk()
    runner.run_script(f"kill 2\nsave-steps A 0,1\n{service_fault} A\npower-off 0,1")
    runner.job.replace_disk(1, 0, old_disk)
    with pytest.raises(HistoryConflictError) if expected else nullcontext():
        runner.run_script(f"start A,{restarted_groups}\nsleep 10")
    assert runner.job.has_resumed_old_history == expected
