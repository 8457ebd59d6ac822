"""The status's goodput equals the saved batches' share of those of an undisturbed job."""

import pytest
from monitoring.test_known_misreports import TrackedScenario
from scenarios.test_known_omissions import get_status

from epochfence.monitoring.summary import create_summary
from epochfence.pool.stragglers import Straggler
from epochfence.quorum.incidents.efficiency import EfficiencyMeter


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


def measure_losses(samples):
    """Each sample is a suspected fraction, the named stragglers and a step time."""
    state, meter = TrackedScenario().runner.job.services[0].machine.state, EfficiencyMeter()
    meter.measure_loss(state, 0, 0.0)
    for state.stragglers.suspected_fraction, state.stragglers.stragglers, seconds in samples:
        yield meter.measure_loss(state, 1, seconds)


def test_slow_link_has_its_full_cost_beside_a_group_that_is_always_suspected():
    """A small failure domain's group sends for longer, and a link's estimate is a lower bound."""
    losses = measure_losses([(0.05, (), 2.0)] * 10 + [(0.17, (), 3.0)] * 12)
    assert list(losses) == pytest.approx([0.0] * 10 + [1.0] * 12)


def test_straggler_without_an_undisturbed_step_costs_its_estimate():
    straggler = Straggler(1, "computation", (0,), 1.3, 0.08, False, 16)
    *_, loss = measure_losses([(0.08, (), 2.0)] * 15 + [(0.08, (straggler,), 2.0)])
    assert loss == pytest.approx(0.16)


def test_fault_after_a_straggler_is_measured_against_undisturbed_steps():
    """The median of the last steps, which a fault's own loss excludes, is still the slow one."""
    scenario = TrackedScenario("compute_seconds=0.7")
    scenario.observe_script("", 15)
    scenario.runner.job.slowdowns[1] = 3
    scenario.observe_script("", 70)
    scenario.runner.job.slowdowns.clear()
    before = scenario.observe_script("", 10)
    first_count = get_status(scenario.runner).batch_count
    after = scenario.observe_script("pause 2", 2)
    useful = [each.training_seconds - each.degraded_seconds for each in (before, after)]
    full_step_count = (get_status(scenario.runner).batch_count - first_count) / 3
    assert 0.6 < (useful[1] - useful[0]) / full_step_count < 0.85  # The steps' own range.
