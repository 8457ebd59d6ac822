"""A computation that has ended is no evidence of a hang."""

import pytest
from scenarios.scripted_job import LAYOUTS, create_report, create_value, recover_job
from scenarios.test_busy_times import (
    count_removals,
    report_busy_groups,
    restart_group,
    start_training_job,
)

from epochfence.protocol import service_messages as messages


@pytest.mark.parametrize("has_finished", [True, False])
def test_progress_timeout_applies_to_each_computation_of_a_retried_step(has_finished):
    job = recover_job(3, 3, progress_timeout=3.0)
    job.heartbeat_fields[1] = {"waiting_step": None, "busy_seconds": 1.0}
    job.run_for(2)
    attempt = job.get_messages(messages.Directive, 0)[-1].attempt
    job.send_message(0, messages.GradientRejected(job.epoch.number, job.next_step, attempt))
    job.heartbeat_fields[1]["last_compute_seconds"] = 1.0 if has_finished else 0.0
    job.run_for(2)
    assert any(each.attempt > attempt for each in job.get_messages(messages.Directive, 1))
    assert count_removals(job) == (0 if has_finished else 1)
    job.run_for(1.5)
    assert count_removals(job) == 1


def test_first_computation_may_end_after_the_progress_timeout():
    job = recover_job(3, 3)
    report_busy_groups(job, [1], 40)
    job.send_message(1, messages.GradientLayouts(LAYOUTS, first_compute_seconds=40))
    report_busy_groups(job, [1], 1)  # It verifies its state before it waits for the others.
    assert count_removals(job) == 0


@pytest.mark.parametrize("is_blocked", [False, True])
def test_slow_first_computation_of_a_check_may_precede_that_of_the_step(is_blocked):
    job = start_training_job(3, 3)
    restart_group(job, 1)
    for group in (0, 2):
        job.heartbeat_fields[group] = {"last_compute_seconds": 0.2}
    removal_count = count_removals(job)
    report_busy_groups(job, [1], 40)
    report_busy_groups(job, [1], 5)
    job.heartbeat_fields[1] = {"waiting_step": None}
    job.run_for(30 if is_blocked else 1)
    assert count_removals(job) - removal_count == is_blocked


def test_reconnection_reports_no_new_computation():
    job = recover_job(3, 3)
    layouts = messages.GradientLayouts(LAYOUTS, first_compute_seconds=1)
    job.send_message(1, layouts)
    job.heartbeat_fields[1] = {"waiting_step": None, "last_compute_seconds": 0.5}
    job.run_for(20)
    job.disconnect_group(1)
    job.connect_group(1, create_report(job.epoch, attempt=0))
    job.send_message(1, layouts)
    job.run_for(5)
    assert count_removals(job) == 0
    job.run_for(6)
    assert count_removals(job) == 1


@pytest.mark.parametrize("is_still_busy", [False, True])
def test_heartbeat_from_before_the_acknowledgements_makes_no_group_late(is_still_busy):
    job = start_training_job(3, 2)
    report_busy_groups(job, range(3), 8)
    job.acknowledge_step(0, 1, value=create_value(job.next_step), compute_seconds=8)
    job.responsive = {2} if is_still_busy else set()
    job.run_for(0.1)
    assert count_removals(job) == is_still_busy
