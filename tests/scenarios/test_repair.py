"""The service's part in the repair of an interrupted all-reduce."""

import pytest
from scenarios.scripted_job import create_value, recover_job

from epochfence.protocol import service_messages as messages
from epochfence.protocol.records import MIN_RESUMABLE_BYTES, InheritedSlices


def start_job(update_bytes):
    job = recover_job(5, 3)
    job.run_for(3)
    job.acknowledge_step(value=create_value(job.next_step), update_bytes=update_bytes)
    job.run_tick()
    return job


@pytest.mark.parametrize("is_large", [False, True])
def test_slices_of_a_large_update_are_inherited_through_two_failures(is_large):
    job = start_job(MIN_RESUMABLE_BYTES - 1 + is_large)
    expected = InheritedSlices(job.epoch.groups, job.next_step) if is_large else None
    for group in (4, 3):
        job.kill_groups(group)
        assert job.wait_for_epoch().inherited_slices == expected


@pytest.mark.parametrize("is_result_lost", [False, True])
def test_epoch_change_waits_for_repairs_unless_a_result_is_lost(is_result_lost):
    job = start_job(MIN_RESUMABLE_BYTES)
    epoch, job.ignored_types = job.epoch, (messages.Directive,)
    for group in (1, 2, 3):
        job.heartbeat_fields[group]["is_receiving"] = True
    job.kill_groups(4)
    job.run_tick()
    job.send_message(0, messages.UpdateAbsent(epoch.number, job.next_step, 0, is_result_lost))
    job.run_for(0.5)
    assert (job.epoch != epoch) == is_result_lost
    assert job.epoch.adopted is None


def test_closing_directive_names_the_lost_groups():
    job = start_job(MIN_RESUMABLE_BYTES)
    job.kill_groups(4)
    job.run_tick()
    closing = next(d for d in job.get_messages(messages.Directive, 0) if d.is_closing)
    assert closing.lost_groups == (4,)


@pytest.mark.parametrize(("is_large", "expected_attempts"), [(False, [1, 1]), (True, [0, 1])])
def test_retry_of_a_large_update_waits_for_the_report_of_a_death(is_large, expected_attempts):
    update_bytes = MIN_RESUMABLE_BYTES - 1 + is_large
    job = start_job(update_bytes)
    for _ in range(3):
        job.run_for(5)
        job.acknowledge_step(value=create_value(job.next_step), update_bytes=update_bytes)
        job.run_tick()
    job.send_message(0, messages.ReduceFailed(job.epoch.number, job.next_step, 0, (4,), "reset"))
    for expected in expected_attempts:
        job.run_for(0.35)
        assert job.get_messages(messages.Directive, 0)[-1].attempt == expected
