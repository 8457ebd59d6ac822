"""The simulated operator forces, and the timeouts grow, only where a documented limit applies."""

from contextlib import nullcontext

import pytest
from scenarios.runner import ScenarioRunner

from epochfence.testing.simulator.invariants import InvariantError
from epochfence.testing.simulator.supervision import (
    PROGRESS_SECONDS,
    get_hang_detection_delay,
    supervise_until,
    wait_for_steps,
)


def start_runner(script):
    runner = ScenarioRunner(seed=0)
    runner.run_script(script)
    return runner


@pytest.mark.parametrize(("service_fault", "force_count"), [("power-off", 0), ("lose-disk", 2)])
def test_step_zero_that_two_disks_lack_is_forced_only_without_the_log(service_fault, force_count):
    """Without the log, both disks may be old copies, and group 1 may have the missing chunks."""
    job = start_runner(f"""
        job group_count=5 min_replicas=4 group_size=2 has_distinct_states=true
        hold 0 0 StoreStep
        hold 3 3 StoreStep
        start A,0,1,2,3,4
        wait-sent 1,2,4 A Acknowledge
        wait-synced-epoch 0
        wait-synced-epoch 3
        power-off 0,2,3,4
        lose-disk 1
        {service_fault} A
        release 0,3
    """).job
    job.operator.destroyed_groups.add(1)
    wait_for_steps(job, [0, 2, 3, 4], 2)
    assert job.operator.forced_recovery_count == force_count


def test_old_log_that_has_recovered_an_epoch_needs_a_force_after_a_power_loss():
    runner = start_runner("""
        job group_count=5 min_replicas=4
        start A,0,1,2,3,4
        save-steps A 0,1,2,3,4
        power-off A
    """)
    del runner.job.service_disks[0][1:]
    runner.run_script("""
        start A
        save-steps A 0,1,2,3,4
        expect A epoch=1
        power-off A,0,1,2,3,4
    """)
    wait_for_steps(runner.job, [0, 1, 2, 3], 2)
    assert runner.job.operator.forced_recovery_count == 1


@pytest.mark.parametrize(
    ("fault", "hang_seconds", "expected_seconds"),
    [("hung", 4.0, 0.0), ("hung", 6.5, 25.0), ("exited", 6.5, 0.0)],
)
def test_only_a_long_hang_before_hung_batches_extends_the_timeout(
    fault, hang_seconds, expected_seconds
):
    job = start_runner(f"job group_count=1 min_replicas=1\nbad-batches 9 {fault}").job
    job.longest_hang_seconds = hang_seconds
    assert get_hang_detection_delay(job) == expected_seconds


@pytest.mark.parametrize(
    ("wait_seconds", "expected_count", "is_failed"), [(59, 0, False), (61, 1, False), (86, 1, True)]
)
def test_wait_beyond_60_seconds_is_counted(wait_seconds, expected_count, is_failed):
    job = start_runner("job group_count=1 min_replicas=1 compute_seconds=1\nstart A,0").job
    job.bad_batches[10**6], job.longest_hang_seconds = "hung", 6.5
    with pytest.raises(InvariantError, match="P5") if is_failed else nullcontext():
        supervise_until(job, [0], lambda: job.world.now > wait_seconds, PROGRESS_SECONDS, "goal")
    assert job.delayed_detection_count == expected_count


@pytest.mark.parametrize(("lost_groups", "expected_count"), [("0,1", 1), ("0,1,2", 0)])
def test_force_within_the_disk_losses_of_p7_is_counted(lost_groups, expected_count):
    job = start_runner(f"""
        job group_count=7 min_replicas=4
        start A,0,1,2,3,4,5,6
        save-steps A 0,1,2,3,4,5,6
        power-off 0,1,2,3,4,5,6
        start 0,1,2
        lose-disk A,{lost_groups}
        start A,0,1,2,3,4,5,6
        sleep 35
        force A
        sleep 1
    """).job
    assert job.operator.forced_recovery_count == 1
    assert job.operator.tolerated_fault_force_count == expected_count


@pytest.mark.parametrize(("groups", "expected_count"), [("0,1,2", 0), ("1,2", 1)])
def test_start_without_the_initial_state_of_group_0_is_counted(groups, expected_count):
    job = start_runner("""
        job group_count=3 min_replicas=2 has_distinct_states=true
        drop 0 A Position
        start A,0,1,2
        wait-sent 0,1,2 A Report
        sleep 0.1
        power-off 0
        release 0
    """).job
    wait_for_steps(job, list(map(int, groups.split(","))), 2)
    assert job.forced_start_count == expected_count
