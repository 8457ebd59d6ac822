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
from scenarios.test_known_omissions import get_status
from scenarios.test_restore_points import start_job

from epochfence.protocol import service_messages as messages
from epochfence.testing.simulator.data_model import count_copies
from epochfence.testing.simulator.invariants import InvariantError

EXPORT_CONNECTION = OTHER_CONNECTION + 1


@parametrize_trigger("batch_count", 1, 16, "a hung first computation looks like a compilation")
def test_restarted_group_saves_a_step_within_60_seconds_beside_hung_batches(batch_count):
    runner = ScenarioRunner(seed=0)
    runner.run_script(f"""
        job group_count=1 min_replicas=1 progress_timeout=3
        start A,0
        wait A saved_step=9
        kill 0
        bad-batches 9:{9 + batch_count} hung
        restart-hung-groups 60
    """)
    status = get_status(runner)
    runner.run_script("restart-hung-groups 300\nexpect A saved_step>11")
    check_promise(status.saved_step > 10, status.stall_reason)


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


@parametrize_trigger("has_export", False, True, "the export may finish between two crashes")
def test_rollback_of_a_crashing_group_starts(has_export):
    job = start_job(1, 1)
    job.finish_checkpoint()
    if has_export:
        job.send_message(EXPORT_CONNECTION, messages.RequestSnapshot())
    job.send_message(EXPORT_CONNECTION + 1, messages.RollBackJob("job", 4))
    for _ in range(10):
        job.run_for(1)
        if job.get_messages(messages.Exclude):
            return
        job.kill_groups(0)
        job.run_tick()
        job.send_message(EXPORT_CONNECTION, messages.ExportHeartbeat())
        job.connect_group(0, create_report(job.epoch))
        job.clear_messages()
    operation = job.get_status().operation
    check_promise("waiting until a running export ends" not in operation, operation)
    pytest.fail(operation)


@parametrize_trigger(
    "has_left", False, True, "a leave relies on the position in a report from before the rollback"
)
def test_checkpoint_after_a_rollback_uses_only_groups_that_hold_its_step(has_left):
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=3 min_replicas=2 compute_seconds=1
        start A,0,1,2
        wait A saved_step=1
        disconnect 2 A
        roll-back A 0
        wait A saved_step=0 groups=0,1,2
        hold 2 A Acknowledge
        wait-held 2
        hold A 2 Exclude
        wait A saved_step=1 groups=0,1
        kill 0
    """)
    if has_left:
        runner.job.members[2][0].send_reply(messages.Leave(can_step=False))
    try:
        runner.run_script("sleep 1\nrelease A,2\nsleep 5")
    except InvariantError as error:
        check_promise("g2r0 cannot pin" not in str(error), error)
        raise


@parametrize_trigger("service", "A", "B", "only the log of A has the later checkpoint")
def test_single_group_resumes_from_the_checkpoint_after_a_corrupt_step(service):
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=1 min_replicas=1 service_count=2 checkpoint_interval=4 compute_seconds=1
        start A,0
        wait A saved_step=1
        corrupt 0 optimizer  # A simulated member applies an update once, so this is a stuck bit.
        wait A saved_step=4
        sleep 0.5
        hold A 0 Directive
        wait A saved_step=5
        power-off A,0
        release A
    """)
    assert runner.job.invariants.branch.corrupt_steps
    runner.run_script(f"start {service},0\nrestart-hung-groups 60")
    saved_step = runner.job.invariants.saved_step
    runner.run_script(f"kill {service}\nstart A\nrestart-hung-groups 5\nsave-steps A 0")
    check_promise(saved_step > 5, saved_step)


def start_job_with_missing_data():
    runner = ScenarioRunner(seed=0)
    runner.run_script("""
        job group_count=3 min_replicas=2 checkpoint_interval=3 has_distinct_states=true
        start A,0,1,2
        save-steps A 0,1,2 6
        kill 0
        save-steps A 1,2 4
        lose-disk 1,2
        start 0,1,2
        wait A 'stall_reason~cannot be rebuilt'
        force A
        sleep 5
    """)
    return runner


def request_export(runner):
    service = runner.job.services[0]
    runner.job.operator._send_command(service, messages.RequestSnapshot(), lambda _: None)


def test_rollback_waits_for_an_export_whose_data_an_absent_group_may_have():
    request_export(runner := start_job_with_missing_data())
    runner.run_script("kill 2\nroll-back A 0\nsleep 30")
    assert "waiting until a running export ends" in get_status(runner).operation


@pytest.mark.parametrize("has_export", [False, True])
def test_rollback_of_a_job_with_missing_data_starts(has_export):
    runner = start_job_with_missing_data()
    if has_export:
        request_export(runner)
    runner.run_script("roll-back A 0\nsleep 10")
    operation = runner.job.services[0].machine.get_status().operation
    check_promise("waiting until a running export ends" not in (operation or ""), operation)
    runner.run_script("wait-result 'is complete'")


def test_status_names_the_export_for_which_a_rollback_waits():
    job = start_job(2, 2)
    job.finish_checkpoint()
    job.send_message(EXPORT_CONNECTION + 2, messages.ClaimExports(1, 600.0))
    job.send_message(EXPORT_CONNECTION, messages.RequestSnapshot())
    job.send_message(EXPORT_CONNECTION + 1, messages.RollBackJob("job", 4))
    job.run_for(1)
    assert "it reads step 10; the launcher of group 1 writes" in job.get_status().operation
