"""The service's decisions that limit the members' stall before a learner's admission."""

import pytest
from msgspec.structs import replace
from scenarios.scripted_job import (
    COMMIT,
    ScriptedJob,
    create_epoch,
    create_report,
    create_value,
    recover_job,
)

from epochfence.protocol import service_messages as messages
from epochfence.protocol.records import HealProgress, RestorePoint

STEP_SECONDS = 10.0


@pytest.mark.parametrize(
    ("avoidable_seconds", "compute_seconds", "lag_steps", "is_held"),
    [
        pytest.param(9.0, 0.0, 1, False, id="expensive_hold"),
        pytest.param(2.0, 0.0, 1, True, id="cheap_hold"),
        pytest.param(9.0, 8.0, 1, True, id="hidden_by_the_computation"),
        pytest.param(11.0, 0.0, 1, True, id="fetch_longer_than_a_step"),
        pytest.param(9.0, 0.0, 2, True, id="no_prefetch_at_a_larger_lag"),
        pytest.param(0.0, 0.0, 1, True, id="after_the_first_prefetch"),
    ],
)
def test_boundary_is_held_unless_the_next_one_is_cheaper(
    avoidable_seconds, compute_seconds, lag_steps, is_held
):
    job = recover_job(group_count=7)
    job.kill_groups(6)
    job.wait_for_epoch()
    job.acknowledge_step()
    job.positions[6] = messages.Position(12 - lag_steps, ("old",), True, 0.1)
    progress = HealProgress(avoidable_hold_seconds=avoidable_seconds)
    job.heartbeat_fields[6] = {"heal_progress": progress}
    job.connect_group(6, create_report(job.epoch))
    job.run_for(STEP_SECONDS)
    job.acknowledge_step(value=create_value(12), compute_seconds=compute_seconds)
    directive = job.get_messages(messages.Directive)[-1]
    assert (directive.commit.value.step, directive.is_held) == (12, is_held)


@pytest.mark.parametrize(("is_healing", "expected_seconds"), [(False, 60), (True, 300)])
def test_stripes_of_a_healing_holder_are_reassigned_later(is_healing, expected_seconds):
    epoch = create_epoch(group_count=5)
    point = RestorePoint(COMMIT, epoch.schedule, epoch.holders, 0.0)
    epoch = replace(epoch, restore_points=(point,))
    job = ScriptedJob(5, 2, [epoch, COMMIT])
    for group in epoch.groups:
        job.connect_group(group, create_report(epoch, attempt=0))
    job.wait_until(lambda: job.get_messages(messages.Directive))
    job.kill_groups(4)
    job.wait_for_epoch()
    removal_time = job.now
    job.positions[4] = messages.Position(0, ("old",), True)
    if is_healing:
        job.connect_group(4, create_report(job.epoch))
    while all(4 in request.holders for request in job.get_messages(messages.CopyCheckpoint)):
        assert job.now - removal_time < expected_seconds + 2 * STEP_SECONDS
        for group in job.get_receivers(messages.CopyCheckpoint):
            request = job.get_messages(messages.CopyCheckpoint, group)[-1]
            job.send_message(group, messages.StripeCopied(request.request_id))
        progress = HealProgress(total_bytes=1000, verified_bytes=job.next_step)
        job.heartbeat_fields[4] = {"heal_progress": progress}
        job.acknowledge_step(value=create_value(job.next_step))
        job.run_for(STEP_SECONDS)
    assert job.now - removal_time > expected_seconds
