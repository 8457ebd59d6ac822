"""A group of the next run arrives while a stop waits for a step that may have been saved."""

import pytest
from scenarios.runner import ScenarioRunner

from epochfence.protocol.service_messages import Leave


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


@pytest.mark.parametrize("has_restart", [False, True])
def test_group_that_missed_a_stop_finishes_during_the_next_run(has_restart):
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=2 min_replicas=2
        start A,0,1
        save-steps A 0,1
        hold 0 A Acknowledge
        wait-held 0
        reach 0 none
        disconnect 0 A
        release 0
        sleep 3
    """)
    late_member, leaving_member = runner.job.iter_members()
    leaving_member.send_reply(Leave(can_step=False))
    runner.run_script("wait-sent A 1 WriteCheckpoint")
    if has_restart:
        runner.run_script("kill A\nstart A")
    runner.run_script("sleep 3")
    assert leaving_member.has_exited_cleanly
    leaving_member.has_exited_cleanly = False
    runner.run_script("start 1\nsleep 3")
    assert runner.job.services[0].machine.state.run_end.number == 1
    runner.run_script("reach 0 A\nsleep 120")
    assert late_member.has_exited_cleanly
    runner.run_script("restart-hung-groups 5\nsave-steps A 0,1")
