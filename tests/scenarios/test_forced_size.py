"""A forced recovery takes the size of the options only if too few groups are left."""

import pytest
from scenarios.scripted_job import (
    COMMIT,
    EMPTY_REPORT,
    OTHER_CONNECTION,
    ScriptedJob,
    create_epoch,
    create_report,
)

from epochfence.protocol.service_messages import CommandResult, Recover


@pytest.mark.parametrize(("empty_groups", "expected_size"), [((1, 2), (3, 2)), ((), (1, 1))])
def test_force_keeps_the_recorded_size_or_names_the_new_one(empty_groups, expected_size):
    epoch = create_epoch(3, 2)
    job = ScriptedJob(1, 1, [epoch, COMMIT])
    job.connect_group(0, create_report(epoch))
    for group in empty_groups:
        job.connect_group(group, EMPTY_REPORT)
    job.run_for(1)
    job.send_message(OTHER_CONNECTION, Recover(force=True))
    forced = job.wait_for_epoch().job
    assert (forced.group_count, forced.min_replicas) == expected_size
    (result,) = job.get_messages(CommandResult)
    assert ("min_replicas=1 and groups=1" in result.risk) == (not empty_groups)


def test_force_adopts_no_size_that_excludes_the_remaining_groups():
    epoch = create_epoch(4, 3)
    job = ScriptedJob(3, 1, [epoch, COMMIT])
    job.connect_group(3, create_report(epoch))
    job.run_for(1)
    job.send_message(OTHER_CONNECTION, Recover(force=True))
    job.run_for(1)
    (result,) = job.get_messages(CommandResult)
    status = job.get_status()
    assert result.is_successful and (status.group_count, status.min_replicas) == (4, 3)
