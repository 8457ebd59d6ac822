"""An outage, as of a file system, makes all groups raise exceptions on healthy batches."""

import pytest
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
