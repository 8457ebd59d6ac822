"""The status's goodput equals the saved batches' share of those of an undisturbed job."""

import pytest
from monitoring.test_known_misreports import TrackedScenario
from scenarios.test_known_omissions import get_status

from epochfence.monitoring.summary import create_summary


@pytest.mark.parametrize("options", ["", "batches_per_step=6"])
@pytest.mark.parametrize("fault", ["none", "absent", "slow"])
def test_goodput_follows_the_saved_batches(fault, options):
    scenario = TrackedScenario(f"compute_seconds=0.7 {options}")
    runner = scenario.runner
    scenario.observe_script("", 1)
    first_count = get_status(runner).batch_count
    scenario.observe_script("", 60)
    healthy_count = get_status(runner).batch_count - first_count
    if fault == "slow":
        runner.job.slowdowns[1] = 2
    summary = scenario.observe_script("kill 2" if fault == "absent" else "", 120)
    expected = (get_status(runner).batch_count - first_count) / (3 * healthy_count)
    assert (expected > 0.97) == (fault == "none")
    assert summary.goodput == pytest.approx(expected, abs=0.025)


def test_status_names_a_straggler_until_it_recovers():
    scenario = TrackedScenario("compute_seconds=0.7")
    scenario.runner.job.slowdowns[1] = 2
    scenario.observe_script("", 40)
    warnings = create_summary(get_status(scenario.runner)).warnings
    assert [text[:35] for text in warnings] == ["Group 1: rank 0 on group-1 computes"]
    scenario.runner.job.slowdowns.clear()
    scenario.observe_script("", 20)
    assert not create_summary(get_status(scenario.runner)).warnings
