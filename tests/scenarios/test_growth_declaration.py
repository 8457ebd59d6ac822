"""A growth must not leave a service command that takes the original groups for a new job."""

import pytest
from scenarios.runner import ScenarioRunner
from scenarios.scripted_job import (
    EMPTY_REPORT,
    OTHER_CONNECTION,
    ScriptedJob,
    create_epoch,
    create_report,
)

from epochfence.protocol.records import Term
from epochfence.protocol.service_messages import CommandResult, Resize
from epochfence.quorum.epochs.resizing import find_growth_error
from epochfence.quorum.settings import QuorumSettings
from epochfence.quorum.state import JobState


def request_growth(option, command):
    """Send `command` to a job of 3 groups whose service has --groups `option`."""
    job = ScriptedJob(option, 2)
    for group in range(3):
        job.connect_group(group, create_report(create_epoch(3, 2)))
    job.run_for(1)
    job.send_message(OTHER_CONNECTION, command)
    job.run_for(1)
    return job


@pytest.mark.parametrize("option", [3, 6, 7])
def test_lost_original_groups_of_a_grown_job_start_no_new_job(option):
    """The job grows to 7 groups. The service and groups 0 to 2 then return with empty disks."""
    job = request_growth(option, Resize(7, 4))
    if option < 7:
        (result,) = job.get_messages(CommandResult, OTHER_CONNECTION)
        assert not result.is_successful and job.get_status().operation is None
        assert "--groups 7" in result.text and "--service-command-updated" in result.text
        return
    assert job.get_status().operation
    job = ScriptedJob(option, 2)
    for group in range(3):
        job.connect_group(group, EMPTY_REPORT)
    job.run_for(60)
    status = job.get_status()
    assert status.job_id is None and "waiting for groups 3" in status.stall_reason


def test_declaration_permits_a_growth_without_a_service_restart():
    job = request_growth(3, Resize(7, 4, is_service_command_updated=True))
    assert job.get_status().operation and not job.get_messages(CommandResult, OTHER_CONNECTION)


@pytest.mark.parametrize(("option", "is_accepted"), [(3, False), (5, True)])
def test_standby_checks_a_growth_against_the_first_service_command(option, is_accepted):
    """Standby B takes over a job of 5 groups, which shrinks to 3 and grows again."""
    runner = ScenarioRunner(0)
    runner.run_script(f"""
        job group_count={option} min_replicas=2 service_count=3 lists_standbys=true
        start A,B,0,1,2
        resize A 5 3
        start 3,4
        sleep 15
        cancel-commands
        resize A 5 3
        save-steps A 0,1,2,3,4 10
        kill A
        save-steps B 0,1,2,3,4 10
        resize B 3 2
        sleep 15
        expect B group_count=3 operation=None
        resize B 5 3 undeclared
        sleep 15
    """)
    result = runner.job.operations.clients[-1].result
    assert result.is_successful == is_accepted
    assert is_accepted or "with --groups 3" in result.text


def test_inherited_size_does_not_replace_the_command_group_count():
    """A service without --min-replicas inherits the minimum and the size of its stored job."""
    options = QuorumSettings(3, 2, inherited_settings=("min_replicas",))
    state = JobState(options, Term(), (), 0.0)
    state.adopt_size(create_epoch(7, 4).job)
    state.adopt_size(create_epoch(4, 3).job)
    state.recovery.record_standby()
    assert "with --groups 3" in (find_growth_error(state, Resize(7, 4)) or "")


def test_declaration_does_not_suffice_for_a_service_of_fewer_than_three_groups():
    """If it were false, the loss of one machine would start a new job beside the grown one."""
    ScenarioRunner(0).run_script("""
        job group_count=1 min_replicas=1
        start A,0
        save-steps A 0
        resize A 5 3
        wait-result 'restart the service with --groups 5 first'
    """)
