"""A backup's restore omits a standby, whose log ends in a run that the restore has abandoned."""

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from msgspec.structs import replace
from scenarios.scripted_job import CHECKPOINT, COMMIT, ScriptedJob, create_report, create_value
from scenarios.test_job_settings import ADDRESS, record_epoch
from scenarios.test_standby_progress import TICK_TIMES

from epochfence.cli.job_options import create_quorum_settings
from epochfence.monitoring.advice import select_advice
from epochfence.protocol.records import CommitRecord, Fork, Term
from epochfence.protocol.service_messages import Hello, Vote
from epochfence.quorum.service import ServiceMachine, StandbySettings

LIVE_STEP, ABANDONED_STEP = 50, 20


def run_election(has_log, has_rollback, live_step):
    """Return the standby after the restored groups' votes, its log and their report."""
    backup = record_epoch()
    number = backup.number + 1
    live = replace(backup, number=number, term=Term(8, 1), base_commit=COMMIT)
    abandoned = replace(live, number=number + 1, term=Term(9, 1))
    if has_rollback:
        forked_job = replace(
            live.job, fork=Fork(abandoned.number, COMMIT.value.step, 0, ABANDONED_STEP)
        )
        abandoned = replace(abandoned, job=forked_job)
    commit = CommitRecord(create_value(live_step), number, 0, CHECKPOINT)
    abandoned_commit = CommitRecord(
        create_value(ABANDONED_STEP, "abandoned"), abandoned.number, 0, CHECKPOINT
    )
    log = [abandoned, abandoned_commit] if has_log else []
    report = create_report(live, commit, attempt=0)

    standby = ServiceMachine(create_quorum_settings(1, {}), log, 3, 0.0, StandbySettings(ADDRESS))
    for now in TICK_TIMES:
        for group in live.groups:
            for message in (Hello(group, 0, 1, group, ADDRESS), Vote(report)):
                if standby.state is None:
                    standby.handle_message(group, message, now)
        standby.advance(now)
    return standby, log, report


@pytest.mark.parametrize("has_rollback", [False, True])
@pytest.mark.parametrize("live_step", [ABANDONED_STEP - 1, ABANDONED_STEP, LIVE_STEP])
def test_standby_does_not_continue_an_abandoned_log(live_step, has_rollback):
    standby, _, _ = run_election(has_log=True, has_rollback=has_rollback, live_step=live_step)
    assert standby.state is None
    reason = standby.get_status().stall_reason
    assert "two histories conflict" in reason and "with an empty data directory" in reason
    assert "with an empty --data-dir" in select_advice("standby", reason)


@parametrize_trigger("has_log", False, True, "that log may be the evidence against old disks")
def test_standby_takes_over_a_restored_job(has_log):
    standby, _, _ = run_election(has_log, has_rollback=False, live_step=LIVE_STEP)
    check_promise(standby.state, standby.get_status().stall_reason)


@pytest.mark.parametrize("has_rollback", [False, True])
def test_emptied_standby_continues_the_restored_job(has_rollback):
    standby, log, report = run_election(False, has_rollback, LIVE_STEP)
    live = report.membership.epoch
    assert standby.state, standby.get_status().stall_reason

    # A takeover starts an ordinary recovery on the standby's log.
    job = ScriptedJob(len(live.groups), live.job.min_replicas, log)
    for group in live.groups:
        job.connect_group(group, report)
    job.run_for(10)
    status = job.get_status()
    position = (status.job_id, status.saved_step)
    assert position == (live.job.full_id, LIVE_STEP)
