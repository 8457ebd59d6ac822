"""Known issues in which a range of bad batches stalls the job for good."""

from jobs.known_issues import check_promise, parametrize_trigger
from scenarios.test_known_omissions import get_status, start_scenario


@parametrize_trigger("batch_count", 3000, 20_000, "a step passes over at most 4,096 batches")
def test_job_passes_a_long_range_of_bad_batches(batch_count):
    runner = start_scenario(script=f"bad-batches 30:{30 + batch_count} non_finite\nsleep 60")
    saved_step = get_status(runner).saved_step
    runner.run_script("sleep 60")
    status = get_status(runner)
    assert status.stall_kind in (None, "bad_batches", "non_finite_gradients")
    check_promise(status.saved_step > saved_step, status.stall_reason)
