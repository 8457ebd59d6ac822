"""A stop whose boundary a silent member blocks must not stall the next run."""

from scenarios.runner import ScenarioRunner

from epochfence.protocol.service_messages import Leave


def test_next_run_ends_a_stop_beside_a_silent_member():
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=3 min_replicas=2 has_launchers=true compute_seconds=1
        start A,0,1,2
        save-steps A 0,1,2
    """)
    runner.job.members[0][0].send_reply(Leave(can_step=False))
    runner.run_script("""
        save-steps A 1,2
        sleep 0.1
        request-stop 2
        pause 1
    """)
    runner.job.operator.restart_processes([0])
    runner.run_script("sleep 30")
    runner.job.operator.restart_processes([2])
    runner.run_script("save-steps A 0,2")
