"""A shrink's removed groups serve an earlier export only while it sends heartbeats."""

import pytest
from scenarios.runner import ScenarioRunner

from epochfence.protocol.service_messages import ExportHeartbeat, RequestSnapshot

EXPORT_CONNECTION = 10**9


@pytest.mark.parametrize("heartbeat_count", [0, 2])
def test_removed_group_is_released_once_an_export_is_silent(heartbeat_count):
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=4 min_replicas=2 retained_checkpoints=0
        start A,0,1,2,3
        save-steps A 0,1,2,3 10
    """)
    runner.job.compute_seconds = 1.0
    machine = runner.job.services[0].machine
    machine.handle_message(EXPORT_CONNECTION, RequestSnapshot(), machine.state.now)
    runner.run_script("sleep 3\nresize A 3 2\nsave-steps A 0,1,2")
    for _ in range(heartbeat_count):
        runner.run_script("sleep 40")
        machine.handle_message(EXPORT_CONNECTION, ExportHeartbeat(), machine.state.now)
    runner.run_script("sleep 40")
    assert not runner.job.operations.released_groups
    runner.run_script("sleep 25")
    assert set(runner.job.operations.released_groups) == {3}
