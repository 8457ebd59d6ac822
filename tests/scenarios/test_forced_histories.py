"""A recovery that may abandon steps starts a new job id, and never silently replaces new steps."""

import pytest
from msgspec.structs import replace
from scenarios.runner import ScenarioRunner
from scenarios.scripted_job import (
    COMMIT,
    EMPTY_REPORT,
    OTHER_CONNECTION,
    ScriptedJob,
    create_epoch,
    create_report,
)

from epochfence.protocol.records import Term, get_lineage_id
from epochfence.protocol.service_messages import Recover
from epochfence.quorum.failover.forced_recovery import handle_recover


def test_forced_recovery_starts_a_new_job_id():
    job, epoch = ScriptedJob(3, 2), create_epoch(3, 2)
    for group in (0, 1):
        job.connect_group(group, create_report(epoch))
    job.run_for(1)
    job.send_message(OTHER_CONNECTION, Recover(force=True))
    job.wait_until(lambda: job.get_status().epoch > epoch.number)
    full_id = job.epoch.job.full_id
    assert get_lineage_id(full_id) == epoch.job.full_id != full_id


@pytest.mark.parametrize(("empty_count", "has_new_id"), [(0, False), (1, True), (2, True)])
def test_restart_of_a_first_epoch_has_a_new_id_if_empty_disks_may_hide_steps(
    empty_count, has_new_id
):
    job, epoch = ScriptedJob(3, 2), create_epoch(3, 2)
    for group in range(3):
        job.connect_group(
            group, EMPTY_REPORT if group < empty_count else create_report(epoch, None)
        )
    job.wait_until(lambda: job.get_status().job_id)
    assert (job.get_status().job_id != epoch.job.full_id) == has_new_id


def test_report_of_a_forced_history_stalls_a_service_that_has_saved_other_steps():
    epoch = replace(create_epoch(4, 3), groups=(1, 2, 3), holders=(1, 2, 3))
    job = ScriptedJob(4, 3, [epoch, COMMIT])
    for group in epoch.groups:
        job.connect_group(group, create_report(epoch, attempt=0))
    job.run_for(1)
    job.acknowledge_step()
    assert job.commit.value.step == 11

    forced_job = replace(epoch.job, generation=1, min_replicas=1)
    forced = replace(epoch, job=forced_job, number=2, term=Term(0, 1), groups=(0,), holders=(0,))
    report = create_report(replace(forced, base_commit=COMMIT))
    job.connect_group(0, report)  # This ends the term and all its sessions.
    job.connect_group(0, report)
    for group in epoch.groups:
        job.connect_group(group, create_report(epoch, job.commit, attempt=0))
    job.run_for(5)
    assert "lacks saved steps of this service (up to step 11)" in job.get_status().stall_reason
    assert job.commit.value.step == 11
    job.send_message(OTHER_CONNECTION, Recover(force=True))
    job.wait_until(lambda: job.get_status().stall_kind != "recovering")
    assert job.get_status().job_id != epoch.job.full_id and job.commit == COMMIT


def test_risk_of_a_forced_recovery_names_the_groups_with_empty_disks():
    job, epoch = ScriptedJob(3, 2), create_epoch(3, 2)
    for group in range(3):
        job.connect_group(group, EMPTY_REPORT if group < 2 else create_report(epoch))
    job.run_for(1)
    assert "disks of groups 0, 1." in handle_recover(job._machine.state, Recover()).risk


def test_risk_names_the_empty_disks_to_a_running_service():
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=3 min_replicas=2
        start A,0,1,2
        save-steps A 0,1,2
        lose-disk 1,2
        start 1,2
        sleep 20
        expect A stall_kind=unconfirmed_epoch
    """)
    state = runner.job.services[0].machine.state
    assert "disks of groups 1, 2." in handle_recover(state, Recover()).risk
