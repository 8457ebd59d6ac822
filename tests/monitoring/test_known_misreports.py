"""Known issues of the incident history, the group states and the credentials."""

from contextlib import suppress

from jobs.known_issues import check_promise, mark_known_issue, parametrize_trigger
from scenarios.scripted_job import recover_job
from scenarios.test_known_omissions import get_status, start_scenario

from epochfence import ConfigurationError
from epochfence.quorum.effects import IncidentEvent
from epochfence.quorum.incidents.history import IncidentHistory
from epochfence.quorum.incidents.refusals import RefusalTable
from epochfence.quorum.incidents.tracker import IncidentTracker
from epochfence.transport.handshake import load_token

OBSERVATION_SECONDS = 0.1


class TrackedScenario:
    """A simulated job whose service records incidents."""

    def __init__(self, options=""):
        self.runner, self.history = start_scenario(options), IncidentHistory()
        self._tracker = IncidentTracker(self.history, 0, 1000.0)
        self._machine = machine = self.runner.job.services[0].machine
        take_effects = machine.take_effects

        def record_effects():
            for effect in (effects := take_effects()):
                if isinstance(effect, IncidentEvent):
                    self._tracker.record_event(machine.state, effect)
            return effects

        machine.take_effects = record_effects

    def observe_script(self, script, seconds):
        """Return the incident summary of `seconds` after `script`."""
        self.runner.run_script(script)
        for _ in range(round(seconds / OBSERVATION_SECONDS)):
            self.runner.run_script(f"sleep {OBSERVATION_SECONDS}")
            self._tracker.update_roster(self._machine.state)
            self._tracker.observe_state(self._machine.state)
        return self.history.get_summary(1000.0)


def test_freeze_in_a_job_at_its_minimum_is_a_fault_of_its_host():
    scenario = TrackedScenario()
    scenario.observe_script("drain 2 --force\nsave-steps A 0,1", 2)
    scenario.observe_script("pause 1", 8)
    (total,) = scenario.observe_script("resume 1", 3).hosts
    assert total.host == "group-1" and total.seconds_lost > 5
    assert total.fault_count == 1


def test_abandoned_steps_lower_the_goodput():
    scenario = TrackedScenario()
    scenario.observe_script("", 20)
    summary = scenario.observe_script("roll-back A 0", 5)
    assert get_status(scenario.runner).parent_job_id
    assert 0.1 < summary.goodput < 0.3


@mark_known_issue("all abandoned steps count with the last step time")
def test_goodput_after_a_rollback_allows_for_a_changed_step_time():
    scenario = TrackedScenario()
    job = scenario.runner.job
    usual_seconds, job.compute_seconds = job.compute_seconds, 1.0
    scenario.observe_script("", 15)
    job.compute_seconds = usual_seconds
    scenario.observe_script("", 5)
    summary = scenario.observe_script("roll-back A 0", 5)
    check_promise(summary.goodput < 0.3, summary.goodput)


@parametrize_trigger("late_groups", {1, 2, 3}, {0, 1, 2, 3}, "no heartbeat shows the all-reduce")
def test_heartbeats_that_an_all_reduce_delays_are_no_stall(late_groups):
    job = recover_job()
    for group in range(4):
        job.heartbeat_fields[group]["is_receiving"] = True
    job.run_for(0.5)
    job.responsive -= late_groups
    job.run_for(4)
    status = job.get_status()
    assert status.stall_kind in (None, "below_minimum")
    check_promise(status.stall_kind is None, status.stall_reason)


def test_hang_is_charged_to_its_rank():
    scenario = TrackedScenario("group_size=2")
    scenario.runner.job.members[2][1].is_hung = True
    (incident,) = scenario.observe_script("", 6).recent
    assert (incident.kind, incident.group) == ("fault", 2)
    assert incident.rank == 1


def test_killed_group_is_not_shown_as_finished():
    scenario = TrackedScenario("final_step=12")
    scenario.observe_script("kill 2", 0.5)
    scenario.observe_script("wait A has_run_ended=True", 0.5)
    states = [
        RefusalTable().explain_absence(group, scenario.history.roster, True).state
        for group in get_status(scenario.runner).group_details
    ]
    assert states == ["finished", "finished", "absent"]


@mark_known_issue("only the length is checked")
def test_guessable_token_is_refused():
    with suppress(ConfigurationError):
        check_promise(not load_token("a" * 20))
