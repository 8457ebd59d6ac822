"""The known issue of the goodput after a jump of the service's clock."""

from jobs.known_issues import check_promise, parametrize_trigger
from monitoring.test_known_misreports import TrackedScenario

from epochfence.quorum.incidents.tracker import IncidentTracker


@parametrize_trigger("jump_seconds", 0, 3600, "an outage is the difference of two Unix times")
def test_goodput_ignores_a_clock_jump_before_a_restart(jump_seconds):
    scenario = TrackedScenario()
    scenario.observe_script("", 20)
    scenario.runner.run_script("kill A\nstart A")
    scenario._machine = scenario.runner.job.services[0].machine
    scenario._tracker = IncidentTracker(scenario.history, 100, 1000.0 + jump_seconds)
    scenario._tracker.observe_state(scenario._machine.state)
    summary = scenario.observe_script("", 10)
    check_promise(summary.goodput > 0.8, summary.goodput)
