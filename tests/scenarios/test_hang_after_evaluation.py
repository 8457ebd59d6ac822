"""A step that was slow on all groups does not delay the detection of a later hang."""

import pytest
from scenarios.scripted_job import create_value
from scenarios.test_busy_times import (
    COMPUTE_SECONDS,
    count_removals,
    report_busy_groups,
    save_step,
    start_training_job,
)

EVALUATION_SECONDS = 23.0


def save_slow_step(job, slow_groups):
    value = create_value(job.next_step)
    for group in job.epoch.groups:
        seconds = EVALUATION_SECONDS if group in slow_groups else COMPUTE_SECONDS
        job.acknowledge_step(group, value=value, compute_seconds=seconds)
    job.run_tick()
    assert job.next_step == value.step + 1


def report_waiting_groups(job, groups, compute_seconds):
    for group in groups:
        job.heartbeat_fields[group] = {"last_compute_seconds": compute_seconds}


@pytest.mark.parametrize("later_step_count", [0, 5])
def test_hang_after_a_common_evaluation_is_detected_quickly(later_step_count):
    job = start_training_job(3, 2)
    save_step(job)
    save_slow_step(job, range(3))
    for _ in range(later_step_count):
        save_step(job)
    report_waiting_groups(job, [0, 1], COMPUTE_SECONDS)
    report_busy_groups(job, [2], 3.5)
    assert count_removals(job) == 1


def test_group_that_evaluates_alone_may_repeat_that():
    job = start_training_job(3, 2)
    save_slow_step(job, [2])
    save_step(job)
    report_waiting_groups(job, [0, 1], COMPUTE_SECONDS)
    report_busy_groups(job, [2], 2 * EVALUATION_SECONDS - 1)
    assert count_removals(job) == 0


def test_group_that_ends_a_common_evaluation_last_is_not_removed():
    job = start_training_job(3, 2)
    save_slow_step(job, range(3))
    save_step(job)
    report_waiting_groups(job, [0, 1], EVALUATION_SECONDS)
    report_busy_groups(job, [2], 2 * EVALUATION_SECONDS - 1)
    assert count_removals(job) == 0
