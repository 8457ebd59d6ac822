"""The close of one stage's Replica ends no iteration of a later stage."""

import pytest
from scenarios.scripted_job import ADDRESS
from scenarios.test_runs import SEED_COUNT, ProgramRunner

from epochfence.group.context import SendToRanks
from epochfence.group.machine import LEAVE_WITHOUT_SERVICE_SECONDS, GroupMachine
from epochfence.group.session import LeaderIdentity
from epochfence.protocol.rank_messages import Join, RankDescription
from epochfence.protocol.records import NO_STEP, HardState, ProgressRecord
from epochfence.protocol.service_messages import Leave, Release

SCRIPTS = {
    "healed-group-opens-its-next-replica-first": """
        job group_count=3 min_replicas=2 final_step=20
        program 100 1:30 2:30
        start A,0,1,2
        wait A saved_step=10
        kill 0
        wait A saved_step=20
        start 0
        wait-finished 0 20
        start-run 0 30
        wait-finished 1,2 20
        start-run 1,2 30
        wait-finished 0,1,2 30
    """,
    "earlier-command-trains-again-after-a-rollback": """
        job group_count=2 min_replicas=2 final_step=20
        start A,0,1
        wait-finished 0,1 20
        start-run 0,1 60
        wait A saved_step=22
        roll-back A 0
        wait-result 'is complete'
        kill 1
        start-run 1 20
        wait-finished 1 20
        start-run 1 60
        wait-finished 0,1 60
    """,
    "all-groups-end-the-run-in-an-earlier-command-after-a-rollback": """
        job group_count=2 min_replicas=2 final_step=20
        start A,0,1
        wait-finished 0,1 20
        start-run 0,1 60
        wait A saved_step=22
        roll-back A 0
        wait-result 'is complete'
        kill 0,1
        start-run 0,1 20
        wait-finished 0,1 20
        expect A ended_run_count=2
    """,
}


@pytest.mark.parametrize("name", SCRIPTS)
def test_stage_end_scenario(name, monkeypatch):
    for seed in range(SEED_COUNT):
        ProgramRunner(seed, monkeypatch).run_script(SCRIPTS[name], name)


def join_rank(leader, rank, process_id, closed_replica_count):
    description = RankDescription(None, "layout", 1, NO_STEP, has_computed=False)
    join = Join(
        0, rank, 2, process_id, ADDRESS, description, closed_replica_count=closed_replica_count
    )
    assert leader.handle_join(join, 0.0) is None


def create_leader():
    leader = GroupMachine(LeaderIdentity(0, 2, 0, ADDRESS), HardState(), ProgressRecord(), 0.0)
    join_rank(leader, 0, process_id=0, closed_replica_count=0)
    return leader


def list_released_ranks(leader):
    leader.advance(LEAVE_WITHOUT_SERVICE_SECONDS)
    commands = (effect for effect in leader.take_effects() if isinstance(effect, SendToRanks))
    return [rank for each in commands if isinstance(each.command, Release) for rank in each.ranks]


def test_close_that_precedes_the_join_of_a_later_replica_releases_only_its_rank():
    leader = create_leader()
    leader.handle_rank_message(0, Leave(can_step=False), 0.0)
    join_rank(leader, 1, process_id=1, closed_replica_count=1)
    assert leader.is_released
    assert list_released_ranks(leader) == [0] and leader.released_process_ids == ()


def test_release_of_a_group_omits_the_next_replica_of_a_rank_that_has_left_by_itself():
    leader = create_leader()
    join_rank(leader, 1, process_id=1, closed_replica_count=0)
    leader.handle_rank_message(1, Leave(can_step=False), 0.0)
    leader.handle_rank_lost(1, "its connection closed", 0.0)
    join_rank(leader, 1, process_id=2, closed_replica_count=1)
    assert list_released_ranks(leader) == [0] and leader.released_process_ids == ()


@pytest.mark.parametrize("is_named", [False, True])
def test_only_a_program_without_stages_waits_long_for_a_restart(monkeypatch, is_named):
    """The next stage's steps would otherwise wait ten minutes for a group whose start hangs."""
    runner = ProgramRunner(0, monkeypatch)
    runner.run_script("job group_count=3 min_replicas=2 final_step=20")
    runner.run_script("name-stages 0,1,2 first" if is_named else "")
    runner.run_script("start A,0,1,2\nwait A saved_step=10\nkill 2")
    runner.job.services[0].machine.state.readers.expect_groups({2: 0})
    runner.run_script("wait A saved_step=20\nsleep 50")
    assert len(list(runner.job.iter_members())) == 2
    runner.run_script("sleep 20")
    assert len(list(runner.job.iter_members())) == (0 if is_named else 2)
