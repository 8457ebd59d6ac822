"""Known issues in which a job, a process or a command makes no progress."""

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from scenarios.runner import ScenarioRunner
from scenarios.scripted_job import (
    ADDRESS,
    COMMIT,
    OTHER_CONNECTION,
    ScriptedJob,
    create_epoch,
    create_report,
    create_value,
)
from scenarios.test_known_omissions import get_status, start_scenario

from epochfence.protocol import service_messages as messages
from epochfence.testing.simulator.data_model import count_copies

EXPORT_CONNECTION = OTHER_CONNECTION + 1


@parametrize_trigger("batch_count", 50, 300, "forgotten suspects return to the front of the pool")
def test_range_of_bad_batches_is_quarantined(batch_count):
    runner = start_scenario(script=f"bad-batches 30:{30 + batch_count} non_finite")
    runner.run_script(f"sleep {batch_count}")
    status = get_status(runner)
    check_promise(len(status.quarantined_batches) == batch_count, status.stall_reason)


@parametrize_trigger("delay_seconds", 10, 100, "a process this late looks like a restart")
def test_sibling_of_a_rank_that_left_alone_is_released(delay_seconds):
    job = ScriptedJob(3, 2)
    job.send_message(1, messages.Hello(0, 1, 3, 1, ADDRESS, is_leaving=True))
    job.disconnect_group(1)
    job.run_for(delay_seconds)
    job.send_message(2, messages.Hello(0, 2, 3, 2, ADDRESS))
    job.run_for(120)
    check_promise(job.get_messages(messages.Release, 2))


@pytest.mark.parametrize("remaining_count", [3, 2])
def test_job_that_was_forced_to_resume_on_fewer_groups_shrinks(remaining_count):
    epoch = create_epoch(4, remaining_count + 1)
    job = ScriptedJob(4, remaining_count, [epoch, COMMIT])
    for group in range(remaining_count):
        job.connect_group(group, create_report(epoch))
    job.run_for(1)
    job.send_message(EXPORT_CONNECTION, messages.Recover(force=True))
    job.wait_for_epoch()
    job.acknowledge_step()
    job.send_message(OTHER_CONNECTION, messages.Resize(remaining_count, remaining_count))
    for _ in range(60):
        job.run_for(1)
        job.acknowledge_step(value=create_value(job.next_step))
    results = job.get_messages(messages.CommandResult, OTHER_CONNECTION)
    check_promise(all(result.is_successful for result in results), results)
    assert job.get_status().group_count == remaining_count


def test_export_during_a_resume_is_granted_a_step_that_has_a_checkpoint():
    epoch = create_epoch(3, 2)
    job = ScriptedJob(3, 2, [epoch, COMMIT])
    job.positions = dict.fromkeys(epoch.groups)
    for group in epoch.groups:
        job.connect_group(group, create_report(epoch))
    job.run_for(1)
    job.send_message(EXPORT_CONNECTION, messages.RequestSnapshot())
    job.run_for(1)
    for group in epoch.groups:
        job.send_message(group, messages.Position(10, COMMIT.value.checksums, True))
    job.wait_for_epoch()
    job.acknowledge_step()
    job.run_for(2)
    granted = job.get_messages(messages.SnapshotGrant)[-1].snapshot
    written = [request.snapshot for request in job.get_messages(messages.WriteCheckpoint)]
    check_promise(granted in written, (granted, written))


def test_shrink_keeps_the_holders_of_a_running_export():
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=5 min_replicas=3 retained_checkpoints=0  # A retained one would be copied.
        start A,0,1,2,3,4
        save-steps A 0,1,2,3,4 10
    """)
    machine = runner.job.services[0].machine
    machine.handle_message(10**9, messages.RequestSnapshot(), machine.state.now)
    runner.run_script("sleep 3\nresize A 1 1\nsave-steps A 0\nsleep 10")
    (lease,) = machine.state.readers.leases.values()
    disks = (member.disk for member in runner.job.iter_members())
    check_promise(
        count_copies(disks, lease.snapshot.checksums[0]), runner.job.operations.released_groups
    )
