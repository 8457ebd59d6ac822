"""Only the job's retention, or a disk that stays full, deletes a restore point."""

import dataclasses

import pytest
from msgspec.structs import replace
from scenarios.scripted_job import COMMIT, ScriptedJob, create_epoch, create_report, create_value
from scenarios.test_known_omissions import get_status, start_scenario

from epochfence.protocol import service_messages as messages
from epochfence.protocol.records import (
    NO_STEP,
    Address,
    CommitRecord,
    RestorePoint,
    RestorePoints,
    Schedule,
    Term,
)
from epochfence.quorum.state.group import STORAGE_RETRY_SECONDS


def create_points(epoch, steps, version=1, deleted_step=NO_STEP):
    values = map(create_value, steps)
    commits = (CommitRecord(value, 1, 0, value.snapshot) for value in values)
    points = tuple(RestorePoint(commit, Schedule(), epoch.holders, 0.0) for commit in commits)
    return RestorePoints(epoch.job.history_key, (Term(1, 1), version), points, deleted_step)


class RetainingJob(ScriptedJob):
    def __init__(self, group_count, min_replicas, commit=COMMIT):
        log = [create_epoch(group_count, min_replicas), commit]
        super().__init__(group_count, min_replicas, log, retained_checkpoints=8)

    def report_points(self, group, points, **fields):
        report = create_report(self.log[0], **{"attempt": 0, **fields})
        membership = replace(report.membership, restore_points=points)
        self.connect_group(group, replace(report, membership=membership))

    def list_steps(self):
        self.run_tick()
        return [checkpoint.step for checkpoint in self.get_status().retained_checkpoints]

    def save_step(self):
        self.acknowledge_step(value=create_value(self.next_step))

    def finish_checkpoint(self, *groups):
        request = self.get_messages(messages.WriteCheckpoint)[-1]
        for group in groups or request.holders:
            self.send_message(group, messages.CheckpointWritten(request.checkpoint_id))

    def fill_disks(self, is_reserve_exhausted):
        for group in self.epoch.groups:
            self.send_message(group, messages.StorageFailed("full", True, is_reserve_exhausted))
        self.wait_for_epoch()


def start_job(group_count, min_replicas, steps=(2, 4, 6)):
    job = RetainingJob(group_count, min_replicas)
    for group in range(group_count):
        job.report_points(group, create_points(job.epoch, steps))
    job.wait_until(lambda: job.get_messages(messages.WriteCheckpoint))
    return job


@pytest.mark.parametrize("saves_step", [True, False])
def test_repairs_after_a_recovery_wait_for_its_first_commit_or_a_timeout(saves_step):
    def list_receivers():
        return [job.get_receivers(t) for t in (messages.WriteCheckpoint, messages.CopyCheckpoint)]

    job = RetainingJob(4, 3)
    for group in range(4):
        job.report_points(group, create_points(job.epoch, [4]))
    job.wait_until(lambda: job.get_messages(messages.Directive))
    job.run_for(0.2)
    assert list_receivers() == [set(), set()]
    if saves_step:
        job.save_step()
    job.run_for(0.1 if saves_step else 0.4)
    assert list_receivers() == [{0, 1, 2, 3}] * 2


def test_slow_disk_deletes_no_restore_point():
    job = start_job(3, 2)
    for _ in range(5):
        value = create_value(job.next_step)
        job.acknowledge_step(0, 1, value=value)
        job.acknowledge_step(2, value=value, sync_seconds=0.5)
    assert job.wait_for_epoch().holders == (0, 1)
    assert job.list_steps() == [2, 4, 6]


def test_full_disk_that_the_job_does_not_need_deletes_no_restore_point():
    job = start_job(3, 2)
    for _ in range(3):
        job.send_message(2, messages.StorageFailed("full", True, True))
        job.run_for(3)
        job.save_step()
    assert (job.commit.value.step, job.list_steps()) == (13, [2, 4, 6])


def test_steps_wait_for_the_checkpoint_that_frees_a_full_disk():
    job = start_job(2, 2)
    job.fill_disks(is_reserve_exhausted=False)
    job.save_step()
    job.run_for(3)
    assert job.commit.value.step == 10
    job.finish_checkpoint()
    assert job.get_messages(messages.Retain)[-1].releases_reserve
    job.wait_until(lambda: job.commit.value.step == 11)
    job.save_step()
    assert job.get_messages(messages.Retain)[-1] == messages.Retain((2, 4, 6, 10), 10)


def test_disk_that_stays_full_loses_one_restore_point_at_a_time():
    job = start_job(2, 2)
    for expected_steps in ([2, 4, 6], [4, 6], [6]):
        job.fill_disks(is_reserve_exhausted=True)
        assert job.list_steps() == expected_steps
        expected = messages.Retain((0, *expected_steps, 10), -1, full_step=10)
        assert job.get_messages(messages.Retain)[-1] == expected


def test_one_full_disk_deletes_only_its_own_stripes():
    job = start_job(2, 2)
    for expected_steps in ([2, 4, 6], [4, 6], [6], [], []):
        job.send_message(0, messages.StorageFailed("full", True, True))
        job.wait_for_epoch()
        assert job.list_steps() == [2, 4, 6]
        assert job.get_messages(messages.Retain, 0)[-1].checkpoint_steps == (0, *expected_steps, 10)
        assert job.get_messages(messages.Retain, 1)[-1].checkpoint_steps == (0, 2, 4, 6, 10)


def test_evicted_stripe_is_copied_again_once_its_disk_is_no_longer_suspended():
    job = start_job(2, 2, steps=[4])
    suspended_at = job.now
    for _ in range(2):
        job.send_message(0, messages.StorageFailed("full", True, True))
        job.finish_checkpoint(1)
        job.wait_for_epoch()
    job.finish_checkpoint()
    count = len(job.get_messages(messages.CopyCheckpoint, 0))

    def save_step_and_answer_copy():
        job.save_step()
        request = job.get_messages(messages.CopyCheckpoint, 1)[-1]
        job.send_message(1, messages.StripeCopied(request.request_id))

    job.wait_until(
        lambda: job.get_messages(messages.CopyCheckpoint, 0)[count:], save_step_and_answer_copy
    )
    assert job.get_messages(messages.CopyCheckpoint, 0)[-1].snapshot.step == 4
    assert job.now >= suspended_at + STORAGE_RETRY_SECONDS


def test_disk_that_fills_right_after_a_synced_checkpoint_gets_a_new_one():
    commit = replace(COMMIT, checkpoint=COMMIT.value.snapshot)
    job = RetainingJob(2, 2, commit)
    for group in range(2):
        job.report_points(group, create_points(job.epoch, []), commit=commit)
    job.wait_until(lambda: job.get_messages(messages.WriteCheckpoint))
    job.finish_checkpoint()
    job.save_step()
    job.fill_disks(is_reserve_exhausted=False)
    assert not any(message.releases_reserve for message in job.get_messages(messages.Retain))
    assert job.get_messages(messages.WriteCheckpoint)[-1].snapshot.step == 11


@pytest.mark.parametrize("is_reserve_sufficient", [True, False])
def test_last_checkpoint_is_repeated_once_in_the_reserve(is_reserve_sufficient):
    def fail_checkpoint(is_reserve_exhausted):
        for group in range(2):
            job.send_message(group, messages.StorageFailed("full", True, is_reserve_exhausted))
        job.run_tick()

    job = start_job(2, 2)
    job.finish_checkpoint()
    for group in range(2):
        job.send_message(group, messages.PendingDrain(is_forced=True))
    job.save_step()
    job.wait_until(lambda: job.get_messages(messages.WriteCheckpoint)[-1].snapshot.step == 11)
    job.clear_messages()
    fail_checkpoint(is_reserve_exhausted=False)
    assert not job.get_messages(messages.Release)
    if is_reserve_sufficient:
        job.finish_checkpoint()
    else:
        for _ in (2, 4, 6):  # The deletion of each retained step permits one further write.
            fail_checkpoint(is_reserve_exhausted=True)
            assert not job.get_messages(messages.Release)
        fail_checkpoint(is_reserve_exhausted=True)
    job.run_for(1)
    write_count = len(job.get_messages(messages.WriteCheckpoint, 0))
    assert write_count == (1 if is_reserve_sufficient else 4)
    assert job.get_status().last_step.lacks_checkpoint != is_reserve_sufficient
    assert job.get_receivers(messages.Release) == {0, 1}
    assert job.commit.checkpoint.step == (11 if is_reserve_sufficient else 10)


def test_disk_that_fills_before_the_truncation_needs_no_second_checkpoint():
    job = start_job(2, 2)
    job.fill_disks(is_reserve_exhausted=False)
    job.finish_checkpoint()
    job.save_step()
    job.fill_disks(is_reserve_exhausted=False)
    assert job.get_messages(messages.Retain)[-1].releases_reserve
    assert job.get_messages(messages.WriteCheckpoint)[-1].snapshot.step == 10
    job.save_step()
    assert job.get_messages(messages.Retain)[-1].log_floor == 10


def test_full_disk_ends_the_retention_delay_of_a_new_term():
    job = start_job(2, 2)
    job.finish_checkpoint()
    for _ in range(4):
        job.save_step()
    job.send_message(0, messages.StorageFailed("full", True, True))
    assert job.get_messages(messages.Retain)[-1].log_floor == 10


def test_point_that_no_source_offers_is_kept_and_repaired_later():
    def answer_copy(**fields):
        count = len(job.get_messages(messages.CopyCheckpoint))
        job.wait_until(lambda: job.get_messages(messages.CopyCheckpoint)[count:], job.save_step)
        request = job.get_messages(messages.CopyCheckpoint)[-1]
        for group in (0, 1):
            job.send_message(group, messages.StripeCopied(request.request_id, **fields))
        return [(p.step, p.is_incomplete) for p in job.get_messages(RestorePoints)[-1].points]

    job = start_job(2, 2, steps=[4])
    (request,) = job.get_messages(messages.CopyCheckpoint, 0)
    job.send_message(0, messages.StripeCopied(request.request_id, "EIO"))
    assert answer_copy(error="no source", is_data_missing=True) == [(4, True)]
    assert answer_copy() == [(4, False)]


def test_late_report_adds_the_points_that_were_not_deleted():
    job = RetainingJob(4, 3)
    for group in range(3):
        job.report_points(group, create_points(job.epoch, [2, 4]))
    job.wait_until(lambda: job.get_messages(messages.Directive))
    job.report_points(3, create_points(job.epoch, [2, 4, 8], version=2))
    assert job.list_steps() == [2, 4, 8]


def test_old_list_revives_no_deleted_point():
    job = RetainingJob(2, 2)
    job.report_points(0, create_points(job.epoch, [2, 4]))
    job.report_points(1, create_points(job.epoch, [4, 8], version=2, deleted_step=2))
    job.wait_until(lambda: job.get_messages(messages.Directive))
    assert job.list_steps() == [4, 8]


@pytest.mark.parametrize(
    ("newest_steps", "is_old_list_late"),
    [
        ([6, 8], False),
        ([6, 8], True),
        ([], False),
        pytest.param(
            [2, 8],
            True,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="deleted_step covers no gap between points",
            ),
        ),
    ],
)
def test_lists_without_a_deleted_step_revive_no_point(newest_steps, is_old_list_late):
    def report_released_format(group, steps, version):
        record = create_points(job.epoch, steps, version)
        job.report_points(group, RestorePoints(record.history_key, record.version, record.points))

    job = RetainingJob(4, 3)
    if not is_old_list_late:
        report_released_format(3, [2, 4, 6], version=1)
    for group in range(3):
        report_released_format(group, newest_steps, version=2)
    job.wait_until(lambda: job.get_messages(messages.Directive))
    if is_old_list_late:
        report_released_format(3, [2, 4, 6], version=1)
    assert job.list_steps() == newest_steps


def test_holder_that_reconnects_during_a_checkpoint_verifies_its_stripe():
    job = start_job(3, 2, steps=[])
    job.finish_checkpoint(0)
    job.disconnect_group(0)
    job.report_points(0, create_points(job.epoch, []))
    job.finish_checkpoint(1, 2)
    job.run_for(1)
    assert (job.list_steps(), job.get_receivers(messages.CopyCheckpoint)) == ([10], {0})


def test_stalled_job_writes_its_head_after_stripes_were_deleted():
    job = start_job(3, 3)
    job.finish_checkpoint()
    job.save_step()
    job.kill_groups(2)
    for _ in range(2):
        job.clear_messages()
        for group in (0, 1):
            job.send_message(group, messages.StorageFailed("stripes were deleted"))
        job.wait_until(lambda: job.get_messages(messages.WriteCheckpoint))
        job.finish_checkpoint()
        job.run_for(10)
        (request,) = job.get_messages(messages.WriteCheckpoint, 0)
        assert (request.snapshot.step, request.holders) == (11, (0, 1))


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_rollback_waits_for_a_running_export(is_cancelled):
    job, export_connection, command_connection = start_job(2, 2), 100, 101
    job.finish_checkpoint()
    job.send_message(export_connection, messages.RequestSnapshot())
    job.send_message(command_connection, messages.RollBackJob("job", 4))
    job.run_for(20)
    assert not job.get_messages(messages.Exclude)
    if is_cancelled:
        job.disconnect_group(command_connection)
    job.disconnect_group(export_connection)
    job.run_for(2)
    assert job.get_receivers(messages.Exclude) == (set() if is_cancelled else {0, 1})


@pytest.mark.parametrize("heartbeat_count", [0, 2])
def test_rollback_waits_for_an_export_until_it_is_silent(heartbeat_count):
    job, export_connection, command_connection = start_job(2, 2), 100, 101
    job.finish_checkpoint()

    def save_steps(seconds):
        for _ in range(seconds):
            job.save_step()
            job.run_for(1)

    job.send_message(export_connection, messages.RequestSnapshot())
    job.send_message(command_connection, messages.RollBackJob("job", 4))
    for _ in range(heartbeat_count):
        save_steps(40)
        job.send_message(export_connection, messages.ExportHeartbeat())
    save_steps(59)
    assert "waiting until a running export ends" in job.get_status().operation
    deadline = job.now + 5
    job.wait_until(lambda: job.get_receivers(messages.Exclude) == {0, 1}, job.finish_checkpoint)
    assert job.now < deadline


@pytest.mark.parametrize(("group_count", "host_count"), [(6, 2), (9, 3), (12, 4), (16, 2), (24, 8)])
def test_no_machine_holds_all_copies_with_round_robin_numbering(group_count, host_count):
    job = RetainingJob(group_count, group_count)
    for group in range(group_count):
        address = Address(f"host-{group % host_count}", group)
        job.connect_group(group, create_report(job.epoch, addresses=(address,)))
    epoch = job.wait_for_epoch()
    job.wait_until(lambda: job.get_messages(messages.WriteCheckpoint))
    for holders in (epoch.holders, job.get_messages(messages.WriteCheckpoint)[-1].holders):
        hosts = [group % host_count for group in holders * 2]
        assert all(len(set(hosts[index : index + 3])) > 1 for index in range(group_count))


def test_recovered_disks_hold_stripes_again_if_one_machine_has_all_copies():
    job = RetainingJob(6, 4)
    for group in range(6):
        address = Address(f"host-{group // 3}", group)
        job.connect_group(group, create_report(job.epoch, addresses=(address,)))
    job.wait_for_epoch()
    for group in (3, 4, 5):
        job.send_message(group, messages.StorageFailed("EIO"))
    assert set(job.wait_for_epoch().holders) == {0, 1, 2}
    for _ in range(round(STORAGE_RETRY_SECONDS) - 5):
        job.save_step()
        job.run_for(1)
    job.run_for(6)
    job.save_step()
    assert len(job.wait_for_epoch().holders) == 6


def test_full_disks_delete_no_older_point_of_other_disks():
    job = RetainingJob(3, 3)
    record = create_points(job.epoch, [2, 4])
    points = replace(record.points[0], holders=(1, 2)), replace(record.points[1], holders=(0,))
    for group in range(3):
        job.report_points(group, replace(record, points=points))
    job.wait_until(lambda: job.get_messages(messages.WriteCheckpoint))
    for _ in range(2):
        job.send_message(0, messages.StorageFailed("full", True, True))
        job.wait_for_epoch()
    assert job.list_steps() == [2, 4]
    assert [each.is_incomplete for each in job.get_status().retained_checkpoints] == [False, True]


def test_single_retained_checkpoint_lasts_for_the_retention_interval():
    runner = start_scenario()
    state = runner.job.services[0].machine.state
    state.options = dataclasses.replace(
        state.options, retained_checkpoints=1, retention_interval=60
    )
    state.settings = state.options
    runner.run_script("sleep 35")
    status = get_status(runner)
    assert status.checkpoint_step > 0 == status.retained_checkpoints[0].step


def test_status_has_the_batches_of_its_saved_step_during_a_rollback():
    job = start_job(2, 2)
    job.finish_checkpoint()
    job.send_message(101, messages.RollBackJob("job", 4))
    job.wait_until(lambda: job.get_messages(messages.Exclude))
    job.run_tick()
    assert (job.get_status().saved_step, job.get_status().batch_count) == (10, 20)
