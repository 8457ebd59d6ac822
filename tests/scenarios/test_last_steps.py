"""The batches of a job that has a fault shortly before its final step."""

import pytest
from scenarios.runner import ScenarioRunner

JOB = "job group_count=3 min_replicas=2 final_step=12\n"


def list_pending_batches(script):
    runner = ScenarioRunner(0)
    runner.run_script(JOB + script.replace("; ", "\n") + "\nwait A saved_step=12")
    used = runner.job.invariants.branch.used_batches
    return sorted(set(range(max(used))) - used)


@pytest.mark.parametrize("saved_step", [8, 9, 10, 11])
@pytest.mark.parametrize("fault", ["kill", "power-off"])
def test_failed_group_leaves_no_gap(fault, saved_step):
    assert list_pending_batches(f"start A,0,1,2; wait A saved_step={saved_step}; {fault} 0") == []


@pytest.mark.parametrize("batch_index", [30, 33])
@pytest.mark.parametrize("fault", ["exited", "non_finite"])
def test_bad_batch_does_not_block_the_final_step(fault, batch_index):
    script = f"bad-batches {batch_index} {fault}; start A,0,1,2; restart-hung-groups 30"
    assert batch_index in list_pending_batches(script)


def start_job(options, bad_batches):
    runner = ScenarioRunner(0)
    runner.run_script(f"job {options}\nbad-batches {bad_batches} non_finite")
    runner.run_script("start A," + ",".join(map(str, range(len(runner.job.members)))))
    return runner


def list_final_quarantine(runner, final_step):
    runner.run_script(f"wait A saved_step={final_step}\nexpect-no-skipped-batch")
    return sorted(batch.batch_index for batch in runner.job.invariants.get_schedule().quarantined)


@pytest.mark.parametrize(("group_count", "min_replicas"), [(1, 1), (2, 1), (3, 2), (3, 3)])
@pytest.mark.parametrize(("step", "batch_count"), [(12, 1), (11, 1), (11, 5)])
def test_non_finite_batches_of_the_last_steps_are_quarantined(
    group_count, min_replicas, step, batch_count
):
    bad = range(group_count * (step - 1), group_count * (step - 1) + batch_count)
    options = f"group_count={group_count} min_replicas={min_replicas} final_step=12"
    runner = start_job(options, f"{bad.start}:{bad.stop}")
    assert list_final_quarantine(runner, 12) == list(bad)


@pytest.mark.parametrize("step", [10, 98, 100])
@pytest.mark.parametrize("final_step", [100, 115])
def test_temporary_non_finite_period_omits_no_batch(step, final_step):
    runner = start_job(f"group_count=3 min_replicas=2 {final_step=}", f"{3 * step - 3}:9999")
    runner.run_script("wait A stall_kind=non_finite_gradients\nsleep 20")
    runner.job.bad_batches.clear()
    assert list_final_quarantine(runner, final_step) == []
