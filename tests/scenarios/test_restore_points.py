"""Only the job's retention, or a disk that stays full, deletes a restore point."""

import pytest
from msgspec.structs import replace
from scenarios.scripted_job import COMMIT, ScriptedJob, create_epoch, create_report, create_value

from epochfence.protocol import service_messages as messages
from epochfence.protocol.records import (
    Address,
    CommitRecord,
    RestorePoint,
    RestorePoints,
    Schedule,
    Term,
)


def create_points(epoch, steps, version=1, **fields):
    values = map(create_value, steps)
    commits = (CommitRecord(value, 1, 0, value.snapshot) for value in values)
    points = tuple(RestorePoint(commit, Schedule(), epoch.holders, 0.0) for commit in commits)
    return RestorePoints(epoch.job.history_key, (Term(1, 1), version), points, **fields)


class RetainingJob(ScriptedJob):
    def __init__(self, group_count, min_replicas):
        log = [create_epoch(group_count, min_replicas), COMMIT]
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
