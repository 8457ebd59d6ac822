"""Power losses in a simulated job whose updates have parities instead of copies."""

from itertools import combinations

import pytest
from scenarios.runner import ScenarioRunner

from epochfence.testing.simulator.data_model import Disk, count_copies

GROUPS = "0,1,2,3,4,5"


def start_job() -> ScenarioRunner:
    runner = ScenarioRunner(seed=0)
    runner.run_script(f"""
        job group_count=6 min_replicas=4 checkpoint_interval=256 has_large_updates=1
        start A,{GROUPS}
        save-steps A {GROUPS} 5
    """)
    return runner


def list_update_disks(runner: ScenarioRunner) -> tuple[list[Disk], str]:
    invariants = runner.job.invariants
    checksum = invariants.saved[invariants.saved_step].update_checksums[0]
    return [disks[0] for disks in runner.job.disks[:6]], checksum


def test_model_needs_any_four_of_six_disks():
    disks, checksum = list_update_disks(start_job())
    for disk_count, expected_count in ((6, 3), (5, 2), (4, 1), (3, 0)):
        counts = {count_copies(each, checksum) for each in combinations(disks, disk_count)}
        assert counts == {expected_count}


@pytest.mark.parametrize("lost_groups", ["0,1", "1,4", "3,5"])
def test_power_loss_with_two_lost_disks_keeps_every_step(lost_groups):
    runner = start_job()
    saved_step = runner.job.invariants.saved_step
    runner.run_script(f"""
        lose-disk {lost_groups}
        power-off A,{",".join(g for g in GROUPS.split(",") if g not in lost_groups)}
        start A,{GROUPS}
        save-steps A {GROUPS} 20
    """)
    assert runner.job.invariants.saved_step >= saved_step + 20
    assert runner.job.invariants.count_saved_copies(0) == 3
