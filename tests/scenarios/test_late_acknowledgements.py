"""An acknowledgement binds the checksum of step 11 until a report refutes its claim."""

import itertools

import pytest
from msgspec.structs import replace
from scenarios.scripted_job import (
    COMMIT,
    NEXT_VALUE,
    ScriptedJob,
    create_epoch,
    create_report,
    create_value,
)

from epochfence.protocol.records import Acknowledgement, EpochEnd, Term

CHANGED_VALUE = create_value(11, state="result of another apply_update")


def report_acknowledgement(job, group, epoch, value=NEXT_VALUE):
    acknowledgement = Acknowledgement(value, epoch.number, 0, 0)
    job.connect_group(group, create_report(epoch, COMMIT, acknowledgement, has_current_disk=True))
    job.run_for(1)


def restart_service(job, epoch):
    return ScriptedJob(epoch.job.group_count, epoch.job.min_replicas, [epoch, COMMIT], job.now)


def start_epoch_without_group_1():
    """Groups 0 and 1 have acknowledged step 11. Groups 0 and 2 adopt it."""
    epoch = replace(create_epoch(3, 2), groups=(0, 1))
    job = ScriptedJob(3, 2, [epoch, COMMIT])
    job.connect_group(2, create_report(epoch, has_current_disk=True))
    report_acknowledgement(job, 0, epoch)
    job.wait_until(lambda: job.epoch.groups == (0, 2))
    return job, epoch


def check_checksum_is_kept(job):
    for _ in range(3):
        job.acknowledge_step(value=CHANGED_VALUE)
        assert job.commit == COMMIT
        job.wait_for_epoch()
    assert "recover --force" in job.get_status().stall_reason
    job.acknowledge_step()
    assert job.commit.value == NEXT_VALUE


@pytest.mark.parametrize("groups", [*itertools.permutations(range(2)), (2, 0, 1)], ids=str)
def test_report_after_the_recovery_keeps_the_claim(groups):
    epoch = create_epoch(len(groups), len(groups))
    job = ScriptedJob(len(groups), len(groups), [epoch, COMMIT])
    for group in groups:
        report_acknowledgement(job, group, epoch)
        assert job.get_status().stall_kind != "recovering"
    job.wait_until(lambda: job.epoch != epoch)
    check_checksum_is_kept(job)


@pytest.mark.parametrize("has_restart", [False, True])
def test_report_after_the_next_epoch_keeps_the_claim(has_restart):
    job, first_epoch = start_epoch_without_group_1()
    second_epoch = job.epoch
    if has_restart:
        job = restart_service(job, second_epoch)
        for group in second_epoch.groups:
            job.connect_group(group, create_report(second_epoch, attempt=0))
        job.run_for(1)
    report_acknowledgement(job, 1, first_epoch)
    check_checksum_is_kept(job)


def test_claim_of_one_group_outlasts_a_service_restart():
    job, first_epoch = start_epoch_without_group_1()
    job = restart_service(job, job.epoch)
    job.connect_group(2, create_report(job.epoch, attempt=0))
    acknowledgement = Acknowledgement(NEXT_VALUE, first_epoch.number, 0, 0)
    job.connect_group(0, create_report(job.epoch, COMMIT, acknowledgement, attempt=0))
    job.run_for(1)
    check_checksum_is_kept(job)


def test_checksum_is_kept_without_the_second_acknowledgement():
    job, _ = start_epoch_without_group_1()
    check_checksum_is_kept(job)


def test_restart_during_the_stall_claims_no_rejected_result():
    """With a claim on each result, not even the restored program could save the step."""
    job, first_epoch = start_epoch_without_group_1()
    report_acknowledgement(job, 1, first_epoch)
    job.acknowledge_step(value=CHANGED_VALUE)
    epoch = job.wait_for_epoch()
    job = restart_service(job, epoch)
    for group in epoch.groups:
        report_acknowledgement(job, group, epoch, CHANGED_VALUE)
    job.wait_until(lambda: job.epoch != epoch)
    check_checksum_is_kept(job)


def test_refuted_claim_binds_until_the_next_epoch():
    """A recovery ignores the results that the record of their epoch rules out."""
    first_epoch = create_epoch(3, 2)
    job = ScriptedJob(3, 2, [first_epoch, COMMIT])
    for group in (0, 1):
        report_acknowledgement(job, group, first_epoch)
    job.wait_until(lambda: job.epoch.groups == (0, 1))
    report_acknowledgement(job, 2, first_epoch, CHANGED_VALUE)
    job.kill_groups(2)
    job.acknowledge_step(value=CHANGED_VALUE)
    assert job.commit == COMMIT
    assert not job.wait_for_epoch().adopted.claims
    job.acknowledge_step(value=CHANGED_VALUE)
    assert job.commit.value == CHANGED_VALUE


def report_epoch_end(job, group, epoch, end):
    acknowledgement = Acknowledgement(NEXT_VALUE, epoch.number, 0, 0)
    report = create_report(epoch, COMMIT, acknowledgement, has_current_disk=True)
    job.connect_group(group, replace(report, progress=replace(report.progress, epoch_end=end)))
    job.run_for(1)


def recover_before_epoch_end(**end_fields):
    """Groups 1 and 2 have confirmed step 11 when group 0 reports its `epoch_end`."""
    epoch = create_epoch(3, 3)
    job = ScriptedJob(3, 3, [epoch, COMMIT])
    for group in (1, 2):
        report_acknowledgement(job, group, epoch)
    assert job.get_status().stall_kind != "recovering"
    end = EpochEnd(epoch.term, epoch.number, COMMIT.value.step)
    report_epoch_end(job, 0, epoch, replace(end, **end_fields))
    job.wait_until(lambda: job.epoch != epoch)
    return job


def test_epoch_end_after_the_recovery_drops_the_claim():
    job = recover_before_epoch_end()
    assert job.epoch.adopted is None
    job.acknowledge_step(value=CHANGED_VALUE)
    assert job.commit.value == CHANGED_VALUE


@pytest.mark.parametrize("end_fields", [{"term": Term(99, 99)}, {"epoch": 0}, {"step": 9}], ids=str)
def test_epoch_end_of_another_epoch_or_step_keeps_the_claim(end_fields):
    check_checksum_is_kept(recover_before_epoch_end(**end_fields))


def test_epoch_end_after_the_next_epoch_keeps_the_recorded_claim():
    job, epoch = start_epoch_without_group_1()
    report_epoch_end(job, 1, epoch, EpochEnd(epoch.term, epoch.number, COMMIT.value.step))
    check_checksum_is_kept(job)
