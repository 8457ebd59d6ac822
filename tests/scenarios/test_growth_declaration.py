"""A growth must not leave a service command that takes the original groups for a new job."""

import pytest
from scenarios.scripted_job import (
    EMPTY_REPORT,
    OTHER_CONNECTION,
    ScriptedJob,
    create_epoch,
    create_report,
)

from epochfence.protocol.service_messages import CommandResult, Resize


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
