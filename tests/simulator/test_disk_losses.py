"""The simulator accepts missing data only if its own faults have exceeded the limits of P7."""

import pytest
from msgspec.structs import replace
from scenarios.runner import ScenarioRunner

from epochfence.testing.simulator.invariants import InvariantError
from epochfence.testing.simulator.recoverability import is_unrecoverable
from epochfence.testing.simulator.runner import UnrecoverableJobError, check_liveness


def start_job(group_count, min_replicas):
    runner, groups = ScenarioRunner(seed=0), ",".join(map(str, range(group_count)))
    runner.run_script(
        f"job {group_count=} {min_replicas=}\nstart A,{groups}\nwait A saved_step=2 epoch=1"
    )
    return runner


def erase_adjacent_holders(job, count):
    for group in job.invariants.last_epoch.holders[:count]:
        job.power_off_group(group)
        job.erase_disks(group)


def test_repair_restores_the_tolerated_count():
    runner = start_job(3, 2)
    losses = runner.job.invariants.disk_losses
    for group in range(3):
        runner.run_script(f"lose-disk {group}")
        assert losses.tolerated_count == 1
        runner.run_script(f"start {group}\nsave-steps A 0,1,2\nsleep 3")
        assert losses.tolerated_count == 2


def test_repeated_losses_of_one_group_count_once():
    job = start_job(3, 2).job
    for _ in range(3):
        erase_adjacent_holders(job, 1)
    assert job.invariants.disk_losses.tolerated_count == 1


def test_small_epoch_counts_only_until_a_larger_one_has_written_a_checkpoint():
    runner = start_job(3, 1)
    runner.run_script("kill 1,2\nsave-steps A 0")
    assert runner.job.invariants.disk_losses.tolerated_count == 0
    runner.run_script("start 1,2\nsave-steps A 0,1,2\nsleep 3")
    runner.job.disks[2][0].chunks.clear()
    with pytest.raises(InvariantError, match=r"P7: .* copy counts \[2"):
        runner.run_script("sleep 1")


def test_loss_of_all_copies_is_unrecoverable_only_without_a_state_in_memory():
    job = start_job(5, 2).job
    erase_adjacent_holders(job, 3)
    assert not is_unrecoverable(job)
    for group in range(5):
        job.power_off_group(group)
    with pytest.raises(UnrecoverableJobError):
        check_liveness(job, list(range(5)))


def test_chunks_that_no_fault_destroyed_are_a_violation_despite_three_lost_disks():
    runner = start_job(5, 2)
    runner.run_script("power-off 0,1,2,3,4")
    for (disk,) in runner.job.disks:
        disk.chunks.clear()
    erase_adjacent_holders(runner.job, 3)
    with pytest.raises(InvariantError, match="P5: no 2 saved steps"):
        check_liveness(runner.job, list(range(5)))


def test_missing_chunks_are_a_violation_after_two_lost_disks():
    runner = start_job(3, 2)
    runner.run_script("power-off 0,1,2")
    erase_adjacent_holders(runner.job, 2)
    for (disk,) in runner.job.disks:
        disk.chunks.clear()
    with pytest.raises(InvariantError, match="P5: no 2 saved steps"):
        check_liveness(runner.job, [0, 1, 2])


def test_job_is_unrecoverable_if_only_an_old_disk_remains():
    runner = ScenarioRunner(seed=0)
    setup = "job group_count=4 min_replicas=1 checkpoint_interval=3\nstart A,0,1,2,3\n"
    runner.run_script(setup + "save-steps A 0,1,2,3")
    job, old_disk = runner.job, runner.job.disks[3][0].copy_disk()
    runner.run_script("sleep 8\npower-off 3\nlose-disk A,0,1,2")
    job.replace_disk(3, 0, old_disk)
    assert is_unrecoverable(job)


@pytest.mark.parametrize(("has_third_copy", "tolerated_count"), [(False, 1), (True, 2)])
def test_rewritten_checkpoint_is_a_repair_only_with_its_later_updates(
    has_third_copy, tolerated_count
):
    """An undone rollback rewrites step 0, but not the update of step 2 that two groups hold."""
    job = start_job(3, 2).job
    invariants = job.invariants
    epoch, branch, losses = invariants.last_epoch, invariants.branch, invariants.disk_losses
    losses.record_epoch(replace(epoch, number=2, holders=(0, 1)))
    if not has_third_copy:
        del job.disks[2][0].chunks[branch.saved[2].update_checksums[0]]
    losses.record_checkpoint_start(branch.saved[0].snapshot, holder_count=3)
    losses.record_commit(replace(branch.saved[2], step=3), epoch, branch)
    assert losses.tolerated_count == tolerated_count
