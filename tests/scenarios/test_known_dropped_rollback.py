"""A known issue: a stop drops a rollback whose checkpoint a busy trainer has yet to install."""

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from scenarios.runner import ScenarioRunner

from epochfence.testing.simulator.invariants import InvariantError


@pytest.mark.parametrize("seed", range(3))
@parametrize_trigger("command", "wake", "hang", "the aborted heal still replaces the state")
def test_loop_ends_with_the_saved_step_after_a_dropped_rollback(command, seed):
    runner = ScenarioRunner(seed)
    runner.run_script(f"""
        job group_count=3 min_replicas=3
        start A,0,1,2
        save-steps A 0,1,2 5
        reset-counts
        drop 2 A Position
        roll-back A 0
        wait-sent A 0 OpenTransfer
        {command} 0
        sleep 1
        request-stop 1
        wait-result 'was dropped'
        release 2
        sleep 1
    """)
    runner.job.members[0][0].is_hung = False
    try:
        runner.run_script("wait-sent 0 A Leave")
    except InvariantError as error:
        check_promise("finishes without step" not in str(error), error)
        raise
