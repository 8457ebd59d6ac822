"""A file-level copy of a disk is no witness while another disk is absent or empty."""

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from scenarios.runner import ScenarioRunner

from epochfence.testing.simulator import simulate_seed
from epochfence.testing.simulator.job import FIRST_FILE_COPY_SEED


def repeat_command(command, nodes):
    return "\n".join(f"{command} {node}" for node in nodes.split(","))


def start_job(group_count, min_replicas, options=""):
    runner, groups = ScenarioRunner(seed=0), ",".join(map(str, range(group_count)))
    runner.run_script(f"""
        job {group_count=} {min_replicas=} {options}
        start A,{groups}
        save-steps A {groups}
    """)
    return runner


@pytest.mark.parametrize(
    ("group_count", "holders", "copies", "fault", "started", "named"),
    [
        (4, "0,1,2", "1,2", "power-off", "1,2,3", "groups 1, 2"),
        (3, "0,1", "1", "lose-disk", "0,1,2", "group 1"),
    ],
)
def test_old_copies_complete_no_recovery(group_count, holders, copies, fault, started, named):
    start_job(group_count, group_count - 1).run_script(f"""
        {repeat_command("copy-disk", copies)}
        kill {group_count - 1}
        save-steps A {holders}
        lose-disk A
        {fault} 0
        {repeat_command("restore-disk", copies)}
        mark-copied {copies}
        start A,{started}
        sleep 40
        expect A stall_kind=recovering 'stall_reason~{named} are copies' stall_reason~--force
        abandon-history
        force A
        save-steps A {started}
    """)


def test_copy_of_an_empty_disk_verifies_no_old_copy():
    start_job(3, 2).run_script("""
        copy-disk 1
        kill 2
        save-steps A 0,1
        lose-disk A
        lose-disk 0
        restore-disk 1
        mark-copied 0,1,2
        start A,0,1,2
        sleep 40
        expect A stall_kind=recovering 'stall_reason~are copies' stall_reason~--force
        abandon-history
        force A
        save-steps A 0,1,2
    """)


def test_old_copies_confirm_no_epoch_of_a_superseded_service():
    start_job(5, 3, "service_count=2").run_script(f"""
        {repeat_command("copy-disk", "0,1")}
        reach 0,1,2 B
        reach 3,4 A
        start B
        save-steps B 0,1,2
        power-off B,2
        {repeat_command("restore-disk", "0,1")}
        mark-copied 0,1
        reach 0,1 A
        start 0,1
        sleep 40
        expect A stall_kind=unconfirmed_epoch 'stall_reason~are copies' stall_reason~--force
    """)


@pytest.mark.parametrize("fault", [None, "service restart", "empty disk", "copied empty disk"])
def test_old_copies_drop_no_step_of_an_absent_holder(fault):
    runner = start_job(7, 4)
    runner.run_script("wait A saved_step=20")
    first, second, absent = runner.job.invariants.last_epoch.holders[:3]
    copies = f"{first},{second}"
    others = ",".join(str(g) for g in range(7) if g not in (first, second, absent))
    runner.run_script(f"""
        {repeat_command("copy-disk", copies)}
        sleep 0.05
        hold A 0,1,2,3,4,5,6 Directive
        wait A saved_step=21
        lose-disk A
        release A
        power-off {absent},{others}
        {repeat_command("restore-disk", copies)}
        mark-copied {copies}
        start A,{copies},{others}
        force-unproven A
        sleep 45
    """)
    if fault in ("empty disk", "copied empty disk"):
        runner.job.erase_disks(absent)
        runner.job.disks[absent][0].is_copy = fault == "copied empty disk"
        runner.run_script(f"""
            start {absent}
            sleep 20
            expect A stall_kind=missing_data stall_reason~--force
            force A
            save-steps A 0,1,2,3,4,5,6
        """)
        return
    if fault == "service restart":
        runner.run_script("kill A\nstart A\nsleep 15")
    runner.run_script(f"""
        expect A stall_kind=missing_data 'stall_reason~step 21 may have been saved'
        start {absent}
        save-steps A 0,1,2,3,4,5,6
    """)


@pytest.mark.parametrize("copies", ["0,1,2,3", "1,2,3"])
def test_copies_drop_an_interrupted_step_once_all_disks_report(copies):
    """Only group 0 has written step 21, as after a power loss in its writes."""
    start_job(4, 3).run_script(f"""
        wait A saved_step=20
        {repeat_command("copy-disk", "1,2,3")}
        hold 0 A Acknowledge
        wait-held 0
        power-off A,0
        {repeat_command("restore-disk", "1,2,3")}
        release 0
        mark-copied {copies}
        start A,0,1,2,3
        save-steps A 0,1,2,3
    """)


def test_copied_job_waits_for_its_last_group_and_then_tolerates_absent_ones():
    start_job(5, 3).run_script("""
        power-off A,0,1,2,3,4
        mark-copied 0,1,2,3,4
        start A,0,1,2,3
        sleep 40
        expect A stall_kind=recovering 'stall_reason~waiting for group 4'
        start 4
        save-steps A 0,1,2,3,4
        power-off A,0,1,2,3,4
        start A,0,1,2,3
        save-steps A 0,1,2,3
    """)


def recover_without_last_sync(runner, is_moved):
    """All five groups complete the recovery. Group 4 then loses power before any proposal."""
    runner.run_script(f"""
        power-off A,0,1,2,3,4
        {repeat_command("copy-disk", "0,1,2")}
        {"mark-copied 0,1,2,3,4" if is_moved else ""}
        hold A 0,1,2,3,4 Propose
        start A,0,1,2,3,4
        wait-held A
        power-off 4
        release A
    """)


@parametrize_trigger("is_moved", False, True, "copies confirm no epoch beside an absent group")
def test_job_survives_the_loss_of_a_group_before_its_first_new_epoch(is_moved):
    runner = start_job(5, 3)
    recover_without_last_sync(runner, is_moved)
    saved_step = runner.job.invariants.saved_step
    runner.run_script("sleep 40")
    check_promise(runner.job.invariants.saved_step > saved_step + 2)


def test_group_that_returns_to_the_originals_of_a_moved_job_forks_no_history():
    runner = start_job(5, 4, "service_count=2")
    recover_without_last_sync(runner, is_moved=True)
    runner.run_script(f"""
        sleep 20
        power-off A,3
        {repeat_command("restore-disk", "0,1,2")}
        reach 0,1,2,4 B
        start B,0,1,2,4
        force-unproven B
        save-steps B 0,1,2,4
    """)


@pytest.mark.parametrize("seed_offset", range(0, 40, 10))
def test_seeds_with_file_copies_keep_every_promise(seed_offset):
    results = [simulate_seed(FIRST_FILE_COPY_SEED + seed_offset + index) for index in range(10)]
    assert not [(result.seed, result.failure) for result in results if result.failure]


@pytest.mark.parametrize(
    ("copies", "has_new_id"), [("0,1,2,3,4", True), ("0,1,2", True), ("0,1", False)]
)
def test_job_gets_a_new_id_on_min_replicas_copies(copies, has_new_id):
    runner = start_job(5, 3)
    original = runner.job.invariants.last_epoch.job
    runner.run_script(f"""
        power-off A,0,1,2,3,4
        mark-copied {copies}
        start A,0,1,2,3,4
        save-steps A 0,1,2,3,4
    """)
    job = runner.job.invariants.last_epoch.job
    assert (job.full_id != original.full_id) == has_new_id
    runner.run_script("power-off A,0,1,2,3,4\nstart A,0,1,2,3,4\nsave-steps A 0,1,2,3,4")
    assert runner.job.invariants.last_epoch.job.full_id == job.full_id


def test_copies_need_a_force_if_one_of_them_is_older_than_the_others():
    start_job(3, 2).run_script("""
        copy-disk 2
        save-steps A 0,1,2 5
        restore-disk 2
        power-off A,0,1
        mark-copied 0,1,2
        start A,0,1,2
        force-unproven A 'are copies'
        save-steps A 0,1,2
    """)


def test_few_copies_drop_no_saved_step_under_the_same_id():
    """The three holders of a chunk are copies that end one step before the lost log."""
    runner = start_job(7, 4)
    runner.run_script("wait A saved_step=20")
    holders = runner.job.invariants.last_epoch.holders
    copies, others = (",".join(map(str, groups)) for groups in (holders[:3], holders[3:]))
    runner.run_script(f"""
        {repeat_command("copy-disk", copies)}
        sleep 0.05
        hold A 0,1,2,3,4,5,6 Directive
        wait A saved_step=21
        lose-disk A
        release A
        power-off {others}
        {repeat_command("restore-disk", copies)}
        mark-copied {copies}
        start A,0,1,2,3,4,5,6
        sleep 45
        expect A stall_kind=missing_data 'stall_reason~step 21 may have been saved'
    """)
