"""The advice of each stall says what ends it."""

from scenarios.runner import ScenarioRunner

from epochfence.monitoring.advice import select_advice


def test_bare_majority_is_told_to_start_the_absent_group():
    def get_advice():
        status = runner._get_status("A")
        return select_advice(status["stall_kind"], status["stall_reason"])

    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=3 min_replicas=2
        start A,0,1,2
        save-steps A 0,1,2
        power-off 1,2
        sleep 10
        expect A stall_kind=below_minimum
    """)
    assert "more than min_replicas" in get_advice()
    runner.run_script("""
        start 1
        sleep 10
        expect A stall_kind=unconfirmed_epoch 'stall_reason~waiting for group 2'
    """)
    assert get_advice().startswith("Start the groups that the job waits for")
    runner.run_script("""
        start 2
        save-steps A 0,1,2
    """)
