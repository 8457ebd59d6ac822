"""A lost holder costs a checkpoint only if that adds a copy of some chunk."""

import pytest
from scenarios.runner import ScenarioRunner


def start_job(group_count):
    runner = ScenarioRunner(seed=0)
    groups = ",".join(map(str, range(group_count)))
    runner.run_script(f"""
        job group_count={group_count} min_replicas=2 checkpoint_interval=256
        start A,{groups}
        save-steps A {groups} 5
    """)
    return runner, runner.job.services[0].machine.state.checkpoints


@pytest.mark.parametrize("group_count", [3, 4])
def test_loss_is_repaired_only_if_the_stripes_were_partial(group_count):
    runner, checkpoints = start_job(group_count)
    previous, survivors = checkpoints.complete, ",".join(map(str, range(1, group_count)))
    runner.run_script(f"kill 0\nlose-rank-disk 0 0\nsave-steps A {survivors} 20")
    assert (checkpoints.complete != previous) == (group_count > 3)
    assert runner.job.invariants.count_saved_copies(1) == group_count - 1


@pytest.mark.parametrize(
    ("shard_bytes", "expected_seconds"), [(1000, 0.5), (2 * 10**9, 1.5), (10**12, 5.0)]
)
def test_repair_waits_for_a_commit_about_as_long_as_its_write_takes(shard_bytes, expected_seconds):
    runner, checkpoints = start_job(5)
    checkpoints.record_sizes(shard_bytes=shard_bytes)
    runner.run_script(
        "drop 1 A Acknowledge\nsleep 0.3\nkill 0\nwait A groups=1,2,3,4\nreset-counts"
    )
    runner.run_script(f"sleep {expected_seconds - 0.1}\nexpect-sent A 2 WriteCheckpoint 0")
    runner.run_script("sleep 0.2\nexpect-sent A 2 WriteCheckpoint 1")


def test_deferred_repair_follows_the_admission_of_a_third_holder():
    runner, checkpoints = start_job(3)
    runner.run_script("kill 0\nlose-rank-disk 0 0\nsave-steps A 1,2 20")
    assert checkpoints.needs_repair and not checkpoints.write
    runner.run_script("start 0\nsave-steps A 0,1,2 20")
    assert not checkpoints.needs_repair
    assert runner.job.invariants.count_saved_copies(1) == 3
