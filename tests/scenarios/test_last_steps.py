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


def test_non_finite_period_in_the_last_step_quarantines_no_batch():
    runner = ScenarioRunner(0)
    runner.run_script("""
        job group_count=3 min_replicas=2 final_step=12
        bad-batches 33:9999 non_finite
        start A,0,1,2
        wait A counters.rejected_gradients>11
    """)
    runner.job.bad_batches.clear()
    runner.run_script("wait A saved_step=12")
    assert not runner.job.invariants.get_schedule().quarantined
