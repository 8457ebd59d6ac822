"""A member whose session closes in an epoch change, as when its aggregator's host crashes."""

import pytest
from scenarios.runner import ScenarioRunner


@pytest.mark.parametrize("lost_message", ["Propose", "Directive"])
def test_member_whose_session_closes_in_an_epoch_change_stays(lost_message):
    runner = ScenarioRunner(seed=0)
    runner.run_script(f"""
        job group_count=5 min_replicas=3
        start A,0,1,2,3,4
        save-steps A 0,1,2,3,4
        hold A 3 {lost_message}
        kill 4
        wait A epoch=2
        expect A groups=0,1,2,3
        disconnect A 3
        release A
        save-steps A 0,1,2,3 5
        expect A epoch=2 counters.removals=1
    """)


def test_learner_that_misses_the_proposal_of_its_admission_stays():
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=5 min_replicas=3
        start A,0,1,2,3,4
        save-steps A 0,1,2,3,4
        kill 4
        save-steps A 0,1,2,3
        hold A 4 Propose
        start 4
        wait A epoch=3 groups=0,1,2,3,4
        disconnect A 4
        release A
        save-steps A 0,1,2,3,4 5
        expect A epoch=3 counters.removals=1
    """)
