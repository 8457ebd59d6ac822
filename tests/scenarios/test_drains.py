"""A drain outlives the service, and needs --force to stall the job."""

import pytest
from scenarios.runner import ScenarioRunner

START = """
job group_count=4 min_replicas=3 compute_seconds=10 copy_speed=1
start A,0,1,2,3
save-steps A 0,1,2,3
"""


@pytest.mark.parametrize(
    "script",
    [
        "pause 1; wait A group_details.1.state=silent; drain 2; sleep 0.1; resume 1",
        "drain 2; sleep 1; kill 1; sleep 25; start 1",
        "drain 2; sleep 1; kill 1; sleep 25; kill A; start A,1",
        "kill A,0,1,3; start A; sleep 3; expect A stall_kind=recovering; drain 2; sleep 1; "
        "start 0,1,3",
        "kill 1; roll-back A 0; wait A saved_step=0; drain 2; sleep 1; start 1",
    ],
    ids=["silent", "later_failure", "cancellation_and_restart", "recovery", "rollback"],
)
def test_drain_below_the_minimum_is_refused(script):
    runner = ScenarioRunner(0)
    runner.run_script(START + script.replace("; ", "\n"))
    (result,) = runner.job.operator.drain_results
    assert not result.is_successful and "below min_replicas=3" in result.text
    runner.run_script("save-steps A 0,1,2,3 3")


def test_drain_continues_after_a_restart_of_the_service():
    ScenarioRunner(0).run_script(START + "drain 2\nsleep 1\nkill A\nstart A\nsave-steps A 0,1,3")
