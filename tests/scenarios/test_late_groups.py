"""A group reaches the end of a run after the other groups have left that run."""

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from scenarios.test_known_omissions import get_status
from scenarios.test_runs import ProgramRunner


def close_saved_iteration_in_second_run(monkeypatch, *, requests_stop, second_stages="a"):
    """Group 0 completes `iter_steps(5)` and closes, while groups 1 and 2 train to step 200."""
    runner = ProgramRunner(0, monkeypatch)
    runner.run_script(f"""
        job group_count=3 min_replicas=2 final_step=5 has_launchers=true
        name-stages 0,1,2 a
        program 1000 0:5
        start A,0,1,2
        wait-finished 0,1,2 5
        name-stages 1,2 {second_stages}
        start-run 1,2 200
        save-steps A 1,2
        start-run 0 5
        sleep 3
    """)
    member = runner.job.members[0][0]
    assert member.is_alive and member.leader.machine.context.finished_step >= 5
    if requests_stop:
        runner.run_script("request-stop 0")
    runner.run_script("sleep 5")
    return runner


@pytest.mark.parametrize("requests_stop", [False, True])
def test_earlier_replica_does_not_stop_the_next_run(monkeypatch, requests_stop):
    runner = close_saved_iteration_in_second_run(
        monkeypatch, requests_stop=requests_stop, second_stages="a,b"
    )
    assert runner.job.members[0][0].has_exited_cleanly
    runner.run_script("name-stages 0 a,b\nstart-run 0 200\nsleep 120")
    assert all(ranks[0].has_exited_cleanly for ranks in runner.job.members[1:])
    finished_steps = [ranks[0].finished_step for ranks in runner.job.members]
    assert finished_steps == [200] * 3


def test_stop_after_a_saved_iteration_ends_a_resumed_run(monkeypatch):
    """Group 0 has no further Replica, so its request applies to the current run."""
    runner = close_saved_iteration_in_second_run(monkeypatch, requests_stop=True)
    runner.run_script("expect A ended_run_count=2 saved_step<200")


@parametrize_trigger("is_restarted", False, True, "the restarted service fences the standby")
def test_late_group_learns_the_end_that_a_standby_has_recorded(monkeypatch, is_restarted):
    runner = ProgramRunner(0, monkeypatch)
    runner.run_script("""
        job group_count=4 min_replicas=3 service_count=2 lists_standbys=true final_step=60
        start A,B,0,1,2,3
        wait A saved_step=40
        pause 3
        kill A
        wait-finished 0,1,2 60
        expect B is_finished=True
    """)
    if is_restarted:
        runner.run_script("start A")
    runner.run_script("sleep 1\nresume 3\nsleep 100")
    check_promise(runner.job.members[3][0].has_exited_cleanly, get_status(runner).stall_reason)
