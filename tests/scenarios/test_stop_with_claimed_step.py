"""A group of the next run arrives while a stop waits for a step that may have been saved."""

import pytest
from scenarios.runner import ScenarioRunner


@pytest.mark.parametrize("script", ["resume 0,1", "kill 0,1", "resume 0\nkill 1"])
def test_next_run_waits_for_the_claimed_step_of_silent_groups(script):
    runner = ScenarioRunner(seed=0)
    runner.run_script(f"""
        job group_count=3 min_replicas=3
        start A,0,1,2
        save-steps A 0,1,2
        hold 0,1,2 A Acknowledge
        wait-held 0,1,2
        power-off A,0,1,2
        release 0,1,2
        start A,0,1
        wait A stall_kind=below_minimum
        sleep 3
        request-stop 0
        sleep 1
        pause 0,1
        sleep 3
        start 2
        sleep 1
        {script}
    """)
    for _ in range(4):
        runner.run_script("sleep 2")
        runner.job.operator.restart_processes([0, 1, 2])
    runner.run_script("save-steps A 0,1,2")
