"""A standby continues an epoch that another log has proposed, and all machines then lose power."""

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from scenarios.runner import ScenarioRunner

GROUPS = "0,1,2,3,4"


def take_over_epoch():
    """Service A loses its disk, and B saves steps in A's epoch."""
    runner = ScenarioRunner(seed=0)
    runner.run_script(f"""
        job group_count=5 min_replicas=3 service_count=2 lists_standbys=true
        start A,B,{GROUPS}
        save-steps A {GROUPS}
        sleep 3
        lose-disk A
        save-steps B {GROUPS}
    """)
    return runner


def count_commits_after_power_loss(runner):
    """Restart all machines, of which group 4 has an empty disk."""
    commit_count = runner.job.invariants.commit_count
    runner.run_script(f"power-off 0,1,2,3\nlose-disk 4\nstart A,B,{GROUPS}\nsleep 60")
    return runner.job.invariants.commit_count - commit_count


@parametrize_trigger("starts_epoch", True, False, "the standby's log has not proposed the epoch")
def test_power_loss_after_a_takeover_needs_no_operator(starts_epoch):
    runner = take_over_epoch()
    runner.run_script(
        f"kill 4\nstart 4\nwait B counters.epochs>0\nsave-steps B {GROUPS}" * starts_epoch
    )
    runner.run_script("power-off B")
    check_promise(count_commits_after_power_loss(runner))


def test_force_after_a_takeover_and_a_power_loss_keeps_every_step():
    runner = take_over_epoch()
    runner.run_script("power-off B")
    count_commits_after_power_loss(runner)
    runner.run_script(f"force-unproven A\nsave-steps A {GROUPS}")


@pytest.mark.parametrize("copied_groups", ["0,1,2,3", "0,1"])
def test_log_of_a_takeover_is_no_proof_beside_old_disks(copied_groups):
    """B's log and the reports equal those of the first test, but A has saved later steps."""
    runner, groups = take_over_epoch(), copied_groups.split(",")
    runner.run_script("power-off B\n" + "".join(f"copy-disk {group}\n" for group in groups))
    runner.run_script("kill 2,3\n" * (len(groups) == 2) + "start A")
    runner.run_script(f"save-steps A {copied_groups},4 10\nlose-disk A")
    runner.run_script("".join(f"restore-disk {group}\n" for group in groups))
    runner.run_script("start 0,1,2,3")
    assert count_commits_after_power_loss(runner) == 0
