"""A recovered epoch has an unsaved step 0 that no running group has acknowledged."""

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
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


@parametrize_trigger("is_heal_late", False, True, "the chosen position predates the group's heal")
def test_one_force_suffices_if_the_source_fails_as_a_heal_starts(is_heal_late):
    """Group 1 has step 0, and fails before its epoch starts. The state of group 2 replaces it."""
    runner = ScenarioRunner(seed=0)
    runner.run_script(f"""
        job group_count=4 min_replicas=1 has_distinct_states=true
        hold 0 0 StoreStep
        hold A 1,2,3 OpenTransfer
        start A,0,1,2,3
        wait A epoch=1 groups=0
        power-off A,0,1,2,3
        release A,0
        start A,1,2,3
        wait A stall_kind=recovering stall_reason~--force
        sleep 1
        drop 1,2,3 A ProposalSynced
        hold A 2 OpenTransfer
        force A
        wait-held A
        {"" if is_heal_late else "release A"}
        sleep {0 if is_heal_late else 1}
        kill 1
        release 1,2,3
        wait A epoch>1
        release A
        sleep 20
    """)
    status = runner.job.services[0].machine.get_status()
    if not status.counters["commits"]:
        assert status.group_details[2].detail == "does not hold saved step 0"
        runner.run_script("expect A stall_reason~--force\nforce A\nsave-steps A 2,3")
    check_promise(status.counters["commits"], status.stall_reason)
