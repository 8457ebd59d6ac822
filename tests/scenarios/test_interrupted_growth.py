"""Added groups replace the proposal of their epoch with the next one, and then count as empty."""

import pytest
from scenarios.runner import ScenarioRunner

TWO_SERVICE_CRASHES = """job group_count=3 min_replicas=2
start A,0,1,2
save-steps A 0,1,2
resize A 7 4
start 3,4,5,6
hold A 3,4,5,6 Directive
hide-epoch-start A 0,1,2
kill A
release A
hold 0,1,2 A ProposalSynced
start A
wait-sent 3,4,5,6 A ProposalSynced
kill A
release 0,1,2
start A
sleep 60
"""


def test_stall_names_the_added_groups_and_its_command():
    conditions = "'stall_reason~groups 3, 4, 5, 6' stall_reason~--force"
    ScenarioRunner(seed=0).run_script(f"{TWO_SERVICE_CRASHES}expect A {conditions}")


@pytest.mark.xfail(strict=True, reason="the added groups count as lost disks")
def test_growth_resumes_after_two_service_crashes():
    ScenarioRunner(seed=0).run_script(f"{TWO_SERVICE_CRASHES}expect A counters.commits>0")
