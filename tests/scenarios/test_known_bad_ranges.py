"""Known issues in which a range of bad batches stalls the job for good."""

from collections import Counter

from jobs.known_issues import check_promise, parametrize_trigger
from scenarios.runner import ScenarioRunner
from scenarios.test_bad_ranges import LARGE_JOB_GROUPS, kill_all_groups, start_large_job
from scenarios.test_known_omissions import get_status, start_scenario

from epochfence.launcher.policy import MAX_STALLED_FAILURES_OF_ALL


@parametrize_trigger("batch_count", 3000, 20_000, "a step passes over at most 4,096 batches")
def test_job_passes_a_long_range_of_bad_batches(batch_count):
    runner = start_scenario(script=f"bad-batches 30:{30 + batch_count} non_finite\nsleep 60")
    saved_step = get_status(runner).saved_step
    runner.run_script("sleep 60")
    status = get_status(runner)
    assert status.stall_kind in (None, "bad_batches", "non_finite_gradients")
    check_promise(status.saved_step > saved_step, status.stall_reason)


@parametrize_trigger("is_fatal_signal", False, True, "mass exits by a signal look like preemptions")
def test_job_passes_a_range_that_kills_many_groups_at_once(is_fatal_signal):
    runner = start_large_job(12)
    runner.job.do_bad_batches_raise = not is_fatal_signal
    runner.run_script("bad-batches 120:132 exited\nrestart-hung-groups 16")
    check_promise(get_status(runner).saved_step > 11, "step 11 has the batches 120 to 131")


@parametrize_trigger("batch_count", 1, 4, "each crash identifies only one batch of a list")
def test_crashing_batches_of_one_list_stay_within_the_launchers_failure_limit(batch_count):
    runner, crash_counts = ScenarioRunner(seed=0), Counter()
    runner.run_script(f"""
        job group_count=1 min_replicas=1 has_launchers=true batches_per_step=8
        bad-batches 80:{80 + batch_count} exited
        start A,0
        save-steps A 0
    """)
    runner.job.on_bad_batch = lambda _: crash_counts.update([get_status(runner).saved_step])
    runner.run_script("restart-hung-groups 30")
    assert crash_counts
    check_promise(max(crash_counts.values()) < MAX_STALLED_FAILURES_OF_ALL, str(crash_counts))


@parametrize_trigger("options", "final_step=10", "", "the service knows nothing of a later break")
def test_transient_exceptions_before_an_early_end_skip_no_batch(options):
    runner = start_large_job(12, options)
    runner.run_script("wait A saved_step>8\nsleep 0.1\nbad-batches 0:99999 exited")
    kill_all_groups(runner, 1)
    runner.run_script("restart-hung-groups 6")
    runner.job.bad_batches.clear()
    assert get_status(runner).saved_step == 9
    runner.run_script(f"start {LARGE_JOB_GROUPS}\nwait A saved_step>9")
    assert get_status(runner).saved_step == 10
    indexes = sorted(runner.job.invariants.branch.used_batches)
    check_promise(indexes == list(range(len(indexes))), "a break after step 10 leaves a gap")
