"""A service decides nothing from a view that it cannot know to be complete."""

import pytest
from msgspec.structs import replace
from scenarios.scripted_job import EMPTY_REPORT, ScriptedJob, recover_job
from scenarios.test_job_settings import ADDRESS, create_standby

from epochfence.protocol import service_messages as messages
from epochfence.protocol.discovery import ServiceInfo
from epochfence.protocol.records import Term

COMMAND_CONNECTION = 100


@pytest.mark.parametrize("stored_groups", [(1, 2, 0), (1, 2, None), (None, 0, None)])
def test_groups_on_the_machines_of_other_groups_start_no_new_job(stored_groups):
    job = ScriptedJob(3, 2, [])
    for group, stored_group in enumerate(stored_groups):
        job.connect_group(group, replace(EMPTY_REPORT, stored_group=stored_group))
    job.run_for(5)
    assert "start on the machine with its directory" in job.get_status().stall_reason
    job.send_message(COMMAND_CONNECTION, messages.Recover(new_job=True))
    job.wait_until(lambda: job.get_status().job_id)


def test_resize_that_is_in_effect_is_confirmed_only_by_another_step():
    job = recover_job(4, 2)
    job.send_message(COMMAND_CONNECTION, messages.Resize(4, 2))
    job.run_for(1)
    assert not job.get_messages(messages.CommandResult, COMMAND_CONNECTION)
    job.acknowledge_step()
    job.run_tick()
    (result,) = job.get_messages(messages.CommandResult, COMMAND_CONNECTION)
    assert result.is_successful


def test_cancelled_repetition_blocks_no_other_operation():
    job = recover_job(4, 2)
    job.send_message(COMMAND_CONNECTION, messages.Resize(4, 2))
    job.run_tick()
    assert job.get_status().operation
    job.disconnect_group(COMMAND_CONNECTION)
    job.run_tick()
    assert job.get_status().operation is None


def test_waiting_repetition_blocks_no_other_operation():
    job = recover_job(4, 2)
    job.send_message(COMMAND_CONNECTION, messages.Resize(4, 2))
    job.send_message(COMMAND_CONNECTION + 1, messages.RollBackJob("job", 5, (0, 0)))
    (refusal,) = job.get_messages(messages.CommandResult)
    assert "step 5 has no retained checkpoint" in refusal.text
    job.send_message(COMMAND_CONNECTION + 2, messages.Resize(4, 3))
    (result,) = job.get_messages(messages.CommandResult, COMMAND_CONNECTION)
    assert not result.is_successful
    job.acknowledge_step()
    job.wait_until(lambda: job.epoch.job.min_replicas == 3)


def test_standby_refuses_a_manual_takeover_beside_a_working_service():
    standby = create_standby()
    standby.handle_peer_answer(ADDRESS, ServiceInfo(Term(1, 1), "job", True, True, (), {}), 0.0)
    standby.handle_message(0, messages.Recover(take_over=True), 0.0)
    assert "is active and working" in standby.take_effects()[0].message.text
