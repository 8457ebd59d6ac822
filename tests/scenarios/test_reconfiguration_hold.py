"""A ready learner waits for another group's copy only for `reconfiguration_hold`."""

import pytest
from scenarios.runner import ScenarioRunner

from epochfence.testing.simulator import member
from epochfence.testing.simulator.program import ProgramSettings


@pytest.mark.parametrize("iteration_length", [None, 4])
def test_learner_is_admitted_beside_an_unfinished_copy(iteration_length, monkeypatch):
    monkeypatch.setattr(member, "select_program", lambda *_: ProgramSettings(iteration_length))
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=5 min_replicas=3 reconfiguration_hold=1
        start A,0,1,2,3,4
        save-steps A 0,1,2,3,4
        kill 3,4
        save-steps A 0,1,2
        drop A 4 OpenTransfer
        start 4
        wait A transfers.group=4
        start 3
        sleep 5
        expect A groups=0,1,2,3
    """)


def test_cancelled_resize_does_not_shorten_the_next_hold(monkeypatch):
    monkeypatch.setattr(member, "select_program", lambda *_: ProgramSettings(1))
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=5 min_replicas=2 reconfiguration_hold=3
        start A,0,1,2,3,4
        save-steps A 0,1,2,3,4
        kill 3
        save-steps A 0,1,2,4
        drop A 3 OpenTransfer
        start 3
        wait A transfers.group=3
        resize A 4 2
        sleep 1
        cancel-commands
        sleep 3
        drain 0
        sleep 2
        expect A groups=0,1,2,4
        sleep 2
        expect A groups=1,2,4
    """)
