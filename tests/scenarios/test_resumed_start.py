"""The first step after an orderly stop waits for a group that has reported."""

from jobs.known_issues import check_promise, parametrize_trigger
from scenarios.test_runs import ProgramRunner


@parametrize_trigger("delay_seconds", 2, 8, "the first epoch waits at most 5 s for a late group")
def test_resume_waits_for_a_slightly_late_group(monkeypatch, delay_seconds):
    runner = ProgramRunner(0, monkeypatch)
    runner.run_script(f"""
        job group_count=3 min_replicas=2 final_step=5
        start A,0,1,2
        wait-finished 0,1,2 5
        kill A
        start A
        drop 2 A Position
        start-run 0,1,2 1000
        sleep {delay_seconds}
        release 2
        disconnect 2 A
        save-steps A 0,1,2
    """)
    base_step = runner.job.services[0].machine.state.epoch.base_commit.value.step
    check_promise(base_step == 5, base_step)
