"""Known issues in which a range of bad batches stalls the job for good."""

from jobs.known_issues import check_promise, mark_known_issue, parametrize_trigger
from scenarios.runner import ScenarioRunner
from scenarios.test_known_omissions import get_status, start_scenario


@mark_known_issue("the quarantine's capacity follows the issued batches")
def test_job_passes_an_early_range_of_bad_batches():
    runner = start_scenario(script="bad-batches 30:330 non_finite\nsleep 100")
    saved_step = get_status(runner).saved_step
    runner.run_script("sleep 60")
    status = get_status(runner)
    assert status.stall_kind in (None, "bad_batches")
    check_promise(status.saved_step > saved_step, status.stall_reason)


@parametrize_trigger("batch_count", 4, 32, "over 8 exits in one epoch change count for no batch")
def test_job_passes_a_range_of_batches_that_crash_their_groups(batch_count):
    runner, groups = ScenarioRunner(seed=0), ",".join(map(str, range(16)))
    runner.run_script(f"""
        job group_count=16 min_replicas=9 has_launchers=true compute_seconds=0.5
        bad-batches 64:{64 + batch_count} exited
        start A,{groups}
        save-steps A {groups}
        restart-hung-groups 30
    """)
    status = get_status(runner)
    check_promise(status.saved_step > 5 or status.quarantined_batches, status.stall_reason)
