"""A recovered epoch has an unsaved step 0 that no running group has acknowledged."""

import pytest
from scenarios.runner import ScenarioRunner

FORCE_WITH_DELAYED_POSITION = """
    job group_count=3 min_replicas=1 has_distinct_states=true
    hold 0 0 StoreStep
    hold A 1,2 OpenTransfer
    start A,0,1,2
    wait A epoch=1 groups=0
    power-off A,0,1,2
    release A,0
    start A,1,2
    wait A stall_kind=recovering stall_reason~--force
    sleep 1
    hold 2 A Position
    hold A 1 OpenTransfer
    force A
    wait-held 2
    sleep 0.1
"""


@pytest.mark.parametrize("seed", range(3))
def test_one_force_suffices_if_positions_arrive_at_different_times(seed):
    """A delayed heal to the abandoned state would make group 1 refuse the forced epoch."""
    runner = ScenarioRunner(seed)
    runner.run_script(f"""{FORCE_WITH_DELAYED_POSITION}
        release 2
        wait A epoch>1 groups=1
        release A
        save-steps A 1,2
    """)


def test_heals_start_after_the_timeout_for_a_missing_position():
    runner = ScenarioRunner(seed=0)
    runner.run_script(f"""{FORCE_WITH_DELAYED_POSITION}
        release A
        save-steps A 1
        release 2
        save-steps A 1,2
    """)
