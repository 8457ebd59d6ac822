"""A holder has acknowledged an unsaved step, and a rank of it loses the update."""

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from scenarios.runner import ScenarioRunner

from epochfence.testing.simulator.data_model import Disk


def restart_with_replaced_rank_disk(*, fault):
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=3 min_replicas=2 group_size=2
        start A,0,1,2
        save-steps A 0,1,2
        kill 2
        save-steps A 0,1 5
    """)
    disk = runner.job.disks[0][1].copy_disk() if fault == "old" else Disk()
    runner.run_script("""
        save-steps A 0,1
        hold 1 1 Apply
        wait-held 1
        sleep 0.2
        power-off A,0,1
        release 1
    """)
    if fault == "corrupt":
        disk = runner.job.disks[0][1].copy_disk()
        disk.chunks[max(disk.steps, key=disk.steps.get)] = 0
    if fault == "no stripes":
        disk = runner.job.disks[0][1].copy_disk()
        disk.chunks.clear()
        disk.steps.clear()
    runner.job.replace_disk(0, 1, disk)
    runner.run_script("start A,0,1,2\nsleep 60")
    return runner


@pytest.mark.parametrize("fault", ["empty", "old"])
def test_job_resumes_without_an_operator(fault):
    runner = restart_with_replaced_rank_disk(fault=fault)
    status = runner.job.services[0].machine.get_status()
    assert status.counters["commits"], status.stall_reason


@parametrize_trigger("fault", "old", "corrupt", "no report shows that a stripe is corrupt")
def test_job_resumes_beside_a_corrupt_stripe(fault):
    status = restart_with_replaced_rank_disk(fault=fault).job.services[0].machine.get_status()
    assert status.counters["commits"] or "lack parts of its update" in status.stall_reason
    check_promise(status.counters["commits"], status.stall_reason)


@parametrize_trigger("fault", "old", "no stripes", "a disk without stripes may be a spare's")
def test_job_resumes_beside_an_old_disk_without_stripes(fault):
    status = restart_with_replaced_rank_disk(fault=fault).job.services[0].machine.get_status()
    assert status.counters["commits"] or "lack parts of its update" in status.stall_reason
    check_promise(status.counters["commits"], status.stall_reason)


@parametrize_trigger("has_later_epoch", False, True, "only the step's epoch shows an old disk")
def test_job_resumes_beside_an_old_disk_after_a_second_power_loss(has_later_epoch):
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=3 min_replicas=2 group_size=2
        start A,0,1,2
        save-steps A 0,1,2
        kill 2
        save-steps A 0,1 5
    """)
    old_disk = runner.job.disks[0][1].copy_disk()
    runner.run_script("""
        save-steps A 0,1
        hold 1 1 Apply
        wait-held 1
        sleep 0.2
        power-off A,0,1
        release 1
    """)
    if has_later_epoch:  # The holds prevent a second copy of the update.
        runner.run_script("""
            hold 1 1 FetchUpdate
            hold 2 2 FetchUpdate
            start A,0,1,2
            wait-held 1
            sleep 0.2
            power-off A,0,1,2
            release 1,2
        """)
    runner.job.replace_disk(0, 1, old_disk)
    runner.run_script("start A,0,1,2\nsleep 60")
    status = runner.job.services[0].machine.get_status()
    assert status.counters["commits"] or "lack parts of its update" in status.stall_reason
    check_promise(status.counters["commits"], status.stall_reason)


def test_stall_without_absent_groups_names_the_command_that_ends_it():
    runner = restart_with_replaced_rank_disk(fault="corrupt")
    saved = dict(runner.job.invariants.saved)
    runner.run_script("""
        expect A groups=0,1,2 stall_kind=missing_data stall_reason~--force
        force A
        save-steps A 0,1,2
    """)
    assert saved.items() < runner.job.invariants.saved.items()


@pytest.mark.parametrize("fault", ["one old rank", "checkpoints of the step"])
def test_step_is_kept_while_two_damaged_disks_may_hide_its_commit(fault):
    """Group 4 lacks the step, as an old disk would. Group 3 is absent, and may have its stripe."""
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=7 min_replicas=4 group_size=2 has_large_updates=1
        start A,0,1,2,3,4,5,6
        save-steps A 0,1,2,3,4,5,6 3
    """)
    old_disk = runner.job.disks[0][1].copy_disk()
    runner.run_script("""
        save-steps A 0,1,2,3,4,5,6 3
        hold 4 4 Apply
        wait-held 4
        sleep 0.2
        power-off A,0,1,2,3,4,5,6
        release 4
    """)
    runner.job.replace_disk(0, 1, old_disk)
    if fault == "checkpoints of the step":
        disk = runner.job.disks[1][1]
        update = max(disk.steps, key=disk.steps.get)
        del disk.chunks[update]
        disk.steps["state"], disk.chunks["state"] = (disk.steps.pop(update)[0], True), 0
    runner.run_script("""
        start A,0,1,2,4,5,6
        sleep 60
        expect A stall_kind=missing_data 'stall_reason~for group 3' counters.commits=0
    """)
    state = runner.job.services[0].machine.state
    assert state.is_adopted_step_claimed
    assert [g for g, report in state.recovery.reports.items() if report.has_old_rank] == [0]
