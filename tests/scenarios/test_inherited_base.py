"""A restarted group replays from the saved copy that its previous processes have left."""

import pytest
from scenarios.runner import ScenarioRunner


def start_job(group_count, options=""):
    runner = ScenarioRunner(seed=0)
    groups = ",".join(map(str, range(group_count)))
    runner.run_script(f"""
        job group_count={group_count} min_replicas=2 keeps_saved_copies=true {options}
        start A,{groups}
        save-steps A {groups} 80
        reset-counts
    """)
    return runner, groups


@pytest.mark.parametrize("group_count", [3, 5])
@pytest.mark.parametrize(
    ("fault", "absent_steps", "checkpoint_count"),
    [("kill", 4, 1), ("power-off", 4, 2), ("kill", 14, 2)],
)
def test_snapshot_is_written_only_if_a_replay_costs_more(
    group_count, fault, absent_steps, checkpoint_count
):
    """Ten updates are as large as a shard. One checkpoint restores the lost holder's copies."""
    runner, groups = start_job(group_count, "group_size=2")
    runner.run_script(f"""
        {fault} 0
        save-steps A {groups[2:]} {absent_steps}
        start 0
        save-steps A {groups} 10
        expect-sent A 1 WriteCheckpoint {checkpoint_count}
    """)
    assert runner.job.invariants.count_saved_copies(1) == 3


def test_updates_after_the_inherited_step_are_retained_during_a_slow_heal():
    runner, groups = start_job(5, "checkpoint_interval=8")
    runner.run_script(f"kill 0\nsave-steps A {groups[2:]} 6\nhold A 0 OpenTransfer\nstart 0")
    base_step = runner.job.members[0][0].inherited[0]
    runner.run_script(f"save-steps A {groups[2:]} 30")
    state = runner.job.services[0].machine.state
    assert base_step < state.groups[0].heal.snapshot.step < state.checkpoints.synced.step
    assert state.checkpoints.retention.log_floor <= base_step
    runner.run_script(f"release A\nsave-steps A {groups} 20")
    assert state.checkpoints.retention.log_floor > base_step
