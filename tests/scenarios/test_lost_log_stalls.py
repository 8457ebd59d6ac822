"""Without the service's log, old disks stall the recovery, and its end keeps every saved step."""

from pathlib import Path

import pytest
from scenarios.runner import ScenarioRunner
from scenarios.scripted_job import EMPTY_REPORT, ScriptedJob, create_report
from scenarios.test_known_losses import save_steps_without_groups
from scenarios.test_witness import require_stall, start_job


@pytest.mark.parametrize("has_old_disk", [False, True])
def test_one_old_disk_beside_an_empty_one_completes_no_proof(has_old_disk):
    old_report = create_report(save_steps_without_groups(3, 2, [2]))
    job = ScriptedJob(3, 2)
    job.connect_group(0, EMPTY_REPORT)
    job.connect_group(1, old_report if has_old_disk else EMPTY_REPORT)
    job.connect_group(2, old_report)
    job.run_for(60)
    status = job.get_status()
    assert status.stall_kind == "recovering" and "recover --force" in status.stall_reason


def test_one_old_disk_beside_an_absent_holder_drops_no_saved_step():
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=4 min_replicas=3
        start A,0,1,2,3
        wait A saved_step=5
        copy-disk 3
        sleep 0.05
        hold A 0,1,2,3 Directive
        wait A saved_step=6
    """)
    saved_value = runner.job.invariants.saved[6]
    runner.run_script("""
        lose-disk A
        release A
        power-off 0,1,2
        restore-disk 3
        start A,0,2,3
        force-unproven A
        save-steps A 0,2,3
    """)
    assert runner.job.invariants.saved[6] == saved_value


def test_only_current_group_that_starts_late_keeps_its_steps():
    path = Path(__file__).parent / "recovery" / "cold-start-waits-for-absent-groups.txt"
    script = path.read_text().replace("restore-disk A", "lose-disk A")
    assert "lose-disk A" in script
    ScenarioRunner(seed=0).run_script(script.replace(" for up to 30 s", ""))


def test_acknowledgement_of_a_group_that_reports_late_is_adopted():
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=4 min_replicas=3
        start A,0,1,2,3
        save-steps A 0,1,2,3
        copy-disk 2
        copy-disk 3
        kill 0
        wait A groups=1,2,3
        sleep 0.01
        hold A 1,2,3 Directive
        wait-held A
        power-off 1
        restore-disk 2
        restore-disk 3
        lose-disk A
        release A
        start A,0,2,3
        sleep 40
        expect A stall_kind=recovering 'stall_reason~waiting for group 1'
        start 1
        wait-sent 1 A Report
        hold 1 A Hello
        force-unproven A
        release 1
        save-steps A 0,1,2,3
    """)


@pytest.mark.parametrize("has_old_disks", [False, True])
def test_witness_cannot_replace_the_log_beside_two_empty_disks(has_old_disks):
    """Steps never write to the store, so the index is the same beside old and current disks."""
    runner, _ = start_job(5, 3)
    runner.run_script("copy-disk 2\ncopy-disk 3\ncopy-disk 4")
    runner.run_script("save-steps A 0,1,2,3,4 3\nlose-disk A,0,1")
    fault = "restore-disk" if has_old_disks else "power-off"
    runner.run_script("".join(f"{fault} {group}\n" for group in (2, 3, 4)) + "start A,0,1,2,3,4")
    require_stall(runner, "A", "lacks the log that proposed that epoch", "recover --force")
