"""The advice of each stall says what ends it."""

from scenarios.runner import ScenarioRunner

from epochfence.monitoring.advice import select_advice
from epochfence.protocol.service_messages import Recover
from epochfence.quorum.failover.forced_recovery import handle_recover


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


def get_stall_advice(runner, service):
    status = runner._get_status(service)
    return select_advice(status["stall_kind"], status["stall_reason"])


def test_running_groups_without_the_log_are_not_told_to_start():
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=3 min_replicas=2
        start A,0,1,2
        save-steps A 0,1,2
        copy-disk 0
        save-steps A 0,1,2 5
        power-off 1,2
        lose-disk A
        restore-disk 0
        start A,0,1,2
        sleep 10
    """)
    assert get_stall_advice(runner, "A").startswith("All groups already run")
    risk = handle_recover(runner.job.services[0].machine.state, Recover(force=False)).risk
    assert "disks that no running group uses" in risk and "--groups" not in risk
    saved = dict(runner.job.invariants.saved)
    runner.run_script("force A\nsave-steps A 0,1,2")
    assert saved.items() < runner.job.invariants.saved.items()


def test_standby_of_a_previous_job_is_told_to_empty_its_directory():
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=3 min_replicas=2 service_count=3 lists_standbys=true
        start A,B,0,1,2
        save-steps A 0,1,2
        lose-disk A
        save-steps B 0,1,2
        kill B
        lose-disk 0,1,2
        abandon-history
        start A,B,0,1,2
        save-steps A 0,1,2
        sleep 3
        kill A
        sleep 10
    """)
    assert "with an empty --data-dir" in get_stall_advice(runner, "B")
    runner.run_script("lose-disk B\nstart B\nsave-steps B 0,1,2")
