"""A stop that reaches no step boundary still stores the last saved step."""

import pytest
from scenarios.test_last_upload import GROUPS, assert_last_step_is_sealed, drain_groups
from scenarios.test_witness import start_job

from epochfence.protocol.service_messages import Drain
from epochfence.quorum.epochs.removal import suspend_storage


def suspend_all_disks(runner):
    """Start the backoff that follows a storage failure. The disks themselves work."""
    state = runner.job.services[0].machine.state
    for group in state.groups:
        suspend_storage(state, group, "an earlier write failed")
    runner.run_script("save-steps A 0,1,2")
    assert all(state.now < group.disk.retry_at for group in state.groups)
    assert state.checkpoints.newest.step < state.saved_step


@pytest.mark.parametrize("are_disks_suspended", [False, True])
def test_stop_during_a_rollback_uploads_the_last_saved_step(are_disks_suspended):
    interval = 256 if are_disks_suspended else 4
    runner, _ = start_job(options=f"retention_interval=0.1 checkpoint_interval={interval}")
    if are_disks_suspended:
        suspend_all_disks(runner)
    runner.run_script("hold A 0,1,2 OpenTransfer\nroll-back A 0\nwait A stall_kind=rolling_back")
    saved_step = runner.job.invariants.saved_step
    runner.job.operations.cancel_commands()
    drain_groups(runner)
    runner.run_script("sleep 0.01\nrelease A\nsleep 10")
    assert not any(runner.job.iter_members())
    assert runner.job.invariants.saved_step == saved_step
    assert_last_step_is_sealed(runner)


@pytest.mark.parametrize("is_full", [False, True])
def test_rollback_on_suspended_disks_completes(is_full):
    """With `is_full`, the checkpoint of the last saved step fails, and must not be awaited."""
    runner, _ = start_job()
    suspend_all_disks(runner)
    for (disk,) in runner.job.disks:
        disk.is_full = is_full
    runner.run_script("roll-back A 0\nwait A stall_kind=rolling_back")
    for (disk,) in runner.job.disks:
        disk.is_full = False
    runner.run_script("wait-result complete\nsave-steps A 0,1,2")


def test_drain_that_aborts_the_step_stores_the_last_saved_step():
    runner, _ = start_job()
    runner.run_script("hold 0,1,2 A Acknowledge\nwait-held 0,1,2")
    service, saved_step = runner.job.services[0], runner.job.invariants.saved_step
    for group in GROUPS:
        command = Drain(group, force=True, aborts_step=True)
        runner.job.operator._send_command(service, command, lambda _: None)
    runner.run_script("sleep 0.1\nrelease 0,1,2\nsleep 10")
    assert runner.job.invariants.saved_step == saved_step and not any(runner.job.iter_members())
    assert_last_step_is_sealed(runner)
