"""A growth adds groups that closed a Replica of the current run while they were outside the job."""

import pytest
from scenarios.runner import ScenarioRunner

from epochfence.protocol.service_messages import Leave


@pytest.mark.parametrize("min_replicas", [1, 2])
def test_growth_does_not_stop_the_original_group(min_replicas):
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=1 min_replicas=1 has_exclusive_service=true
        start A,0
        save-steps A 0
        hold A 1,2 OpenTransfer
        resize A 3 3
        sleep 0.5
        start 1,2
        sleep 0.5
    """)
    for group in (1, 2):
        runner.job.members[group][0].send_reply(Leave(can_step=False))
    original = runner.job.members[0][0]
    runner.run_script("sleep 0.1\nrelease A\ncancel-commands\nsleep 2")
    assert list(runner.job.iter_members()) == [original]
    runner.run_script(f"resize A 3 {min_replicas}\nsleep 0.5")
    runner.job.operator.restart_processes([1, 2])
    runner.run_script("wait-result 'is complete'\nsleep 10\nexpect A groups~1,2 stall_kind=None")
    assert original.is_alive, "the run of group 0 was stopped"
