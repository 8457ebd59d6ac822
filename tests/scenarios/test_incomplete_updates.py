"""One of two holders has acknowledged an unsaved step, and a rank of it loses the update."""

from jobs.known_issues import check_promise, parametrize_trigger
from scenarios.runner import ScenarioRunner

from epochfence.testing.simulator.data_model import Disk


def restart_with_replaced_rank_disk(*, is_old_copy):
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=3 min_replicas=2 group_size=2
        start A,0,1,2
        save-steps A 0,1,2
        kill 2
        save-steps A 0,1 5
    """)
    disk = runner.job.disks[0][1].copy_disk() if is_old_copy else Disk()
    runner.run_script("""
        save-steps A 0,1
        hold 1 1 Apply
        wait-held 1
        sleep 0.2
        power-off A,0,1
        release 1
    """)
    runner.job.replace_disk(0, 1, disk)
    runner.run_script("start A,0,1,2\nsleep 60")
    return runner


@parametrize_trigger("is_old_copy", False, True, "no report shows that a rank's disk is old")
def test_job_resumes_without_an_operator(is_old_copy):
    runner = restart_with_replaced_rank_disk(is_old_copy=is_old_copy)
    status = runner.job.services[0].machine.get_status()
    assert status.counters["commits"] or "lack parts of its update" in status.stall_reason
    check_promise(status.counters["commits"], status.stall_reason)


def test_stall_without_absent_groups_names_the_command_that_ends_it():
    runner = restart_with_replaced_rank_disk(is_old_copy=True)
    saved = dict(runner.job.invariants.saved)
    runner.run_script("""
        expect A groups=0,1,2 stall_kind=missing_data stall_reason~--force
        force A
        save-steps A 0,1,2
    """)
    assert saved.items() < runner.job.invariants.saved.items()
