"""The job trains one named stage at a time, and a stage that it has left gets no step."""

import pytest
from scenarios.test_runs import ProgramRunner

from epochfence.testing.simulator.invariants import InvariantError

SEED_COUNT = 3
STOPPED_FIRST_STAGE = """
    job group_count=3 min_replicas=2 final_step=1000
    name-stages 0,1,2 a
    start A,0,1,2
    wait A saved_step=5
    request-stop 0
    wait-exited 0,1,2
    name-stages 0,1,2 a,b
    start-run 0,1,2 1000
    wait A saved_step=20
"""
FINISH_SECOND_STAGE = """
    name-stages 0,1,2 a,b
    start-run 0,1,2 40
    wait-finished 0,1,2 40
"""
SCRIPTS = {
    "restarted-group-passes-a-stopped-stage": f"""{STOPPED_FIRST_STAGE}
        kill 0
        name-stages 0 a
        start 0
        wait-exited 0
        name-stages 0 a,b
        start-run 0 1000
        save-steps A 0,1,2
    """,
    "stage-stays-ended-after-a-power-loss-and-a-lost-log": f"""{STOPPED_FIRST_STAGE}
        lose-disk A
        kill 0,1,2
        name-stages 0,1,2 a
        start A,0,1,2
        wait-exited 0,1,2
        {FINISH_SECOND_STAGE}
    """,
    "rollback-reopens-no-stage": f"""{STOPPED_FIRST_STAGE}
        roll-back A 0
        wait-result 'is complete'
        wait A saved_step=2
        kill 0,1,2
        name-stages 0,1,2 a
        start 0,1,2
        wait-exited 0,1,2
        expect A saved_step<5
        {FINISH_SECOND_STAGE}
    """,
    "group-in-the-next-stage-waits-for-the-others": """
        job group_count=3 min_replicas=2 final_step=300
        name-stages 0,1,2 a
        start A,0,1,2
        wait A saved_step=5
        close 0
        wait-exited 0
        name-stages 0 a,b
        start-run 0 320
        wait-finished 1,2 300
        name-stages 1,2 a,b
        start-run 1,2 320
        wait-finished 0,1,2 320
    """,
    "stage-ends-if-too-few-groups-remain-in-it": """
        job group_count=3 min_replicas=2 final_step=1000
        name-stages 0,1,2 a
        start A,0,1,2
        wait A saved_step=5
        kill 0,1
        name-stages 0,1 a,b
        start-run 0,1 40
        wait-exited 2
        wait-finished 0,1 40
    """,
    "stage-without-a-step-ends-with-its-successor": """
        job group_count=2 min_replicas=2 final_step=5
        name-stages 0,1 a,b
        start A,0,1
        wait-finished 0,1 5
        name-stages 0,1 a
        start-run 0,1 10
        wait-finished 0,1 5
    """,
    "first-epoch-has-one-stage": """
        job group_count=3 min_replicas=2 final_step=10
        name-stages 0 a,b
        name-stages 1,2 a
        start A,0,1,2
        wait-finished 1,2 10
    """,
}


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize("name", SCRIPTS)
def test_stage_scenario(name, seed, monkeypatch):
    ProgramRunner(seed, monkeypatch).run_script(SCRIPTS[name])


@pytest.mark.parametrize(
    ("name", "violation"),
    [
        ("group-in-the-next-stage-waits-for-the-others", "mixes the stages"),
        ("stage-stays-ended-after-a-power-loss-and-a-lost-log", "trains an ended stage"),
    ],
)
def test_invariant_detects_a_service_that_ignores_stages(name, violation, monkeypatch):
    monkeypatch.setattr("epochfence.group.ranks.RankTable.get_stages", lambda _: ())
    with pytest.raises(InvariantError, match=violation):
        ProgramRunner(0, monkeypatch).run_script(SCRIPTS[name])


def test_repeated_command_with_another_update_does_not_end_below_the_claimed_step(monkeypatch):
    runner = ProgramRunner(0, monkeypatch)
    runner.run_script("""
        job group_count=2 min_replicas=2 final_step=5
        start A,0,1
        wait-finished 0,1 5
        start-run 0,1 30
        wait A saved_step=10
        hold 0,1 A Acknowledge
        wait-held 0,1
        kill A,0,1
        release 0,1
        start A
        start-run 0,1 5
        change-update 0,1
        reset-counts
        sleep 30
        expect-sent 0,1 A Acknowledge 0
    """)
    for (member,) in runner.job.members:
        assert member.is_refused and member.finished_step is None


def test_replica_without_a_name_is_refused_in_a_named_stage(monkeypatch):
    runner, refusals = ProgramRunner(0, monkeypatch), []
    runner.run_script(STOPPED_FIRST_STAGE)
    monkeypatch.setattr(runner.job.operator, "handle_refusal", lambda *args: refusals.append(args))
    runner.run_script("kill 0\nname-stages 0 ''\nstart 0\nsleep 3\nsave-steps A 1,2")
    group, refusal = refusals[0]
    assert group == 0 and refusal.is_fatal and "the job is in stage='b'" in refusal.reason
