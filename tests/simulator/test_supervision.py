"""The simulated operator forces, and the timeouts grow, only where a documented limit applies."""

import pytest
from scenarios.runner import ScenarioRunner

from epochfence.testing.simulator.supervision import get_hang_detection_delay, wait_for_steps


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
