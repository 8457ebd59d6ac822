"""The job's head changes while a busy trainer has yet to install a rollback's checkpoint."""

import pytest
from scenarios.runner import ScenarioRunner

pytestmark = pytest.mark.parametrize("seed", range(3))

ROLLBACK_SCRIPT = """
    job group_count=3 min_replicas=3
    start A,0,1,2
    save-steps A 0,1,2 5
    reset-counts
    drop 2 A Position
    roll-back A 0
    wait-sent A 0 OpenTransfer
    hang 0
    sleep 1
"""


def test_loop_ends_with_the_saved_step_after_a_dropped_rollback(seed):
    ScenarioRunner(seed).run_script(f"""{ROLLBACK_SCRIPT}
        request-stop 1
        wait-result 'was dropped'
        release 2
        sleep 1
        wake 0
        wait-sent 0 A Leave
    """)


def test_group_is_not_admitted_when_a_restart_drops_the_rollback(seed):
    """The installation could run between the leader's check and the rank's EnterEpoch."""
    ScenarioRunner(seed).run_script(f"""{ROLLBACK_SCRIPT}
        cancel-commands
        kill A
        release 2
        reset-counts
        start A
        sleep 3
        expect-sent A 0 Directive 0
        wake 0
        save-steps A 0,1,2
    """)


def test_group_is_not_admitted_when_the_fork_reproduces_its_reported_state(seed):
    ScenarioRunner(seed).run_script("""
        job group_count=3 min_replicas=2 batches_per_step=2
        start A,0,1,2
        save-steps A 0,1,2 5
        reset-counts
        roll-back A 0
        wait-sent A 2 OpenTransfer
        hang 2
        wait A job_id~-r
        reset-counts
        save-steps A 0,1 20
        expect-sent A 2 Directive 0
        wake 2
        save-steps A 0,1,2
    """)
