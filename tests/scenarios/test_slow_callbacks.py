"""A framework's callback may be slow on all groups, but it hides no other hang."""

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from scenarios.test_busy_times import (
    count_removals,
    create_rank_table,
    save_step,
    start_training_job,
)

from epochfence.protocol.rank_messages import RankHeartbeat
from epochfence.quorum.failures.hangs import JOB_HANG_SECONDS

TIMEOUT_SECONDS = 100.0


def report_callbacks(job, groups, start_seconds, end_seconds, callback_seconds=TIMEOUT_SECONDS):
    started_at = job.now - start_seconds
    while (busy_seconds := job.now - started_at) < end_seconds:
        for group in groups:
            fields = {"busy_seconds": busy_seconds, "callback_seconds": callback_seconds}
            job.heartbeat_fields[group] = {"waiting_step": None, **fields}
        job.run_tick()


@pytest.mark.parametrize("group_count", [1, 3])
def test_slow_callback_of_all_groups_removes_none(group_count):
    job = start_training_job(group_count, 1)
    groups, step = range(group_count), job.next_step
    report_callbacks(job, groups, 0, 90)
    report_callbacks(job, groups, 90, 95, callback_seconds=90)
    job.heartbeat_fields.clear()
    save_step(job)
    assert (count_removals(job), job.next_step) == (0, step + 1)


@pytest.mark.parametrize("callback_seconds", [0, 20, TIMEOUT_SECONDS])
def test_job_wide_limit_begins_after_the_callbacks(callback_seconds):
    job, limit = start_training_job(3, 2), callback_seconds + JOB_HANG_SECONDS
    report_callbacks(job, range(3), 0, limit - 1, callback_seconds)
    assert count_removals(job) == 0
    report_callbacks(job, range(3), limit - 1, limit + 1, callback_seconds)
    assert count_removals(job) == 3


def test_callback_of_one_group_makes_it_late():
    job = start_training_job(3, 2)
    report_callbacks(job, [2], 0, 4)
    assert count_removals(job) == 1


def test_hung_callback_is_detected_while_the_other_group_waits_in_a_barrier():
    job = start_training_job(2, 1)
    seconds = dict.fromkeys(("extension_seconds", "callback_seconds"), TIMEOUT_SECONDS)
    job.heartbeat_fields[1] = {"waiting_step": None, **seconds}
    report_callbacks(job, [0], 0, JOB_HANG_SECONDS + 1)
    assert count_removals(job) == 1


@pytest.mark.parametrize(("group_count", "min_replicas"), [(3, 2), (3, 3), (5, 3)])
def test_hung_callbacks_are_detected_while_one_group_waits(group_count, min_replicas):
    job, groups = start_training_job(group_count, min_replicas), range(1, group_count)
    report_callbacks(job, groups, 0, JOB_HANG_SECONDS - 1)
    assert count_removals(job) == 0
    report_callbacks(job, groups, JOB_HANG_SECONDS - 1, JOB_HANG_SECONDS + 1)
    assert count_removals(job) == len(groups)


def test_group_that_ends_a_slow_callback_first_removes_none():
    job = start_training_job(3, 2)
    report_callbacks(job, range(3), 0, 60)
    del job.heartbeat_fields[0]
    report_callbacks(job, [1, 2], 60, 90)
    assert count_removals(job) == 0


@parametrize_trigger("hung_groups", [0], [0, 1], "a barrier looks like any other extension")
def test_hung_callbacks_are_detected_while_a_minority_waits_in_a_barrier(hung_groups):
    job = start_training_job(3, 2)
    seconds = dict.fromkeys(("extension_seconds", "callback_seconds"), TIMEOUT_SECONDS)
    for group in range(3):
        job.heartbeat_fields[group] = {"waiting_step": None, **seconds}
    report_callbacks(job, hung_groups, 0, JOB_HANG_SECONDS + 1)
    check_promise(count_removals(job) == len(hung_groups))


@parametrize_trigger("callback_seconds", 0, TIMEOUT_SECONDS, "a slow callback looks the same")
def test_hang_of_all_groups_is_detected_at_the_job_wide_limit(callback_seconds):
    """With the trigger, `test_slow_callback_of_all_groups_removes_none` sends equal heartbeats."""
    job = start_training_job(3, 1)
    report_callbacks(job, range(3), 0, JOB_HANG_SECONDS + 1, callback_seconds)
    check_promise(count_removals(job) == 3)


def test_leader_forwards_the_callback_time_of_its_rank():
    table = create_rank_table()
    for seconds in (TIMEOUT_SECONDS, 0.0):
        table.record_message(0, RankHeartbeat(callback_seconds=seconds), 1.0)
        assert table.summarize_heartbeats(1.0, 0.5).callback_seconds == seconds
