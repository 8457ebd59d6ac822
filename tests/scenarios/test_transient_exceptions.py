"""An outage, as of a file system, makes all groups raise exceptions on healthy batches."""

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from scenarios.runner import ScenarioRunner
from scenarios.test_bad_ranges import check_batches_are_contiguous
from scenarios.test_known_omissions import get_status

GROUP_COUNT = 20
GROUPS = ",".join(map(str, range(GROUP_COUNT)))
each_batch_mode = pytest.mark.parametrize("batches_per_step", [0, GROUP_COUNT])


def start_job(batches_per_step):
    runner = ScenarioRunner(seed=0)
    options = f"min_replicas={GROUP_COUNT} batches_per_step={batches_per_step}"
    runner.run_script(f"""
        job group_count={GROUP_COUNT} has_launchers=true compute_seconds=0.3 {options}
        start A,{GROUPS}
        save-steps A {GROUPS}
    """)
    return runner


def run_outage(runner, exception_count, step_count):
    """Return once `step_count` steps are saved after the outage."""
    runner.run_script(f"sleep 0.1\nbad-batches 0:9999 exited\nkill {GROUPS}")
    for _ in range(exception_count):
        runner.run_script(f"start {GROUPS}\nwait A epoch>{get_status(runner).epoch}\nsleep 0.6")
    runner.job.bad_batches.clear()
    last_step = get_status(runner).saved_step + step_count
    runner.run_script(f"start {GROUPS}\nwait A saved_step>{last_step - 1}")
    assert get_status(runner).saved_step == last_step


@each_batch_mode
def test_batches_of_a_repeated_exception_are_retried_in_one_step(batches_per_step):
    """Without a fixed global batch, no retry directly follows the step of its failure."""
    run_outage(runner := start_job(batches_per_step), 2, 2 if batches_per_step else 3)
    check_batches_are_contiguous(runner)


@each_batch_mode
def test_single_exception_after_an_earlier_outage_moves_no_batch(batches_per_step):
    run_outage(runner := start_job(batches_per_step), 2, 8)
    runner.run_script("bad-batches 0:9999 exited\nsleep 1")
    runner.job.bad_batches.clear()
    runner.run_script(f"start {GROUPS}\nwait A saved_step>{get_status(runner).saved_step}")
    check_batches_are_contiguous(runner)


def start_short_job(batches_per_step, final_step):
    """Only 6 of its 10 groups return after their exit in step 5."""
    runner = ScenarioRunner(seed=0)
    options = f"batches_per_step={batches_per_step} final_step={final_step}"
    runner.run_script(f"""
        job group_count=10 min_replicas=6 has_launchers=true compute_seconds=0.3 {options}
        start A,0,1,2,3,4,5,6,7,8,9
        wait A saved_step=4
        sleep 0.1
        kill 0,1,2,3,4,5,6,7,8,9
    """)
    return runner


def count_pending_batches(batches_per_step, exception_count, final_step):
    runner = start_short_job(batches_per_step, final_step)
    runner.run_script("bad-batches 0:9999 exited")
    for _ in range(exception_count):
        runner.run_script(f"start 0,1,2,3,4,5\nwait A epoch>{get_status(runner).epoch}\nsleep 0.6")
    runner.job.bad_batches.clear()
    runner.run_script(f"start 0,1,2,3,4,5\nwait A saved_step={final_step}")
    used_batches = runner.job.invariants.branch.used_batches
    return max(used_batches) + 1 - len(used_batches)


@pytest.mark.parametrize(
    ("batches_per_step", "exception_count", "final_step"),
    [(0, 2, 9), (0, 2, 14), (0, 2, 18), (10, 3, 7), (10, 3, 9)],
)
def test_replacements_pass_over_no_more_batches_than_the_remaining_steps_consume(
    batches_per_step, exception_count, final_step
):
    assert count_pending_batches(batches_per_step, exception_count, final_step) == 0


@parametrize_trigger("exception_count", 3, 4, "the service takes them for a range of bad batches")
def test_long_outage_before_the_last_steps_leaves_no_batch_pending(exception_count):
    pending_count = count_pending_batches(0, exception_count, 14)
    check_promise(pending_count == 0, pending_count)


@pytest.mark.parametrize("batches_per_step", [0, 6])
def test_persistent_exceptions_in_the_last_steps_are_still_passed_over(batches_per_step):
    runner = start_short_job(batches_per_step, 7)
    first_index = len(runner.job.invariants.branch.used_batches)
    runner.run_script(f"bad-batches {first_index}:{first_index + 20} exited")
    for _ in range(5):
        runner.run_script(f"start 0,1,2,3,4,5\nwait A epoch>{get_status(runner).epoch}\nsleep 0.6")
        if get_status(runner).saved_step > 4:
            return
    pytest.fail("step 5 was not saved within a launcher's restarts")
