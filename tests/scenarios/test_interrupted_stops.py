"""A stop that reaches no step boundary still stores the last saved step."""

from scenarios.test_last_upload import GROUPS, assert_last_step_is_sealed, drain_groups
from scenarios.test_witness import start_job

from epochfence.protocol.service_messages import Drain


def test_stop_during_a_rollback_uploads_the_last_saved_step():
    runner, _ = start_job(options="retention_interval=0.1 checkpoint_interval=4")
    runner.run_script("hold A 0,1,2 OpenTransfer\nroll-back A 0\nwait A stall_kind=rolling_back")
    saved_step = runner.job.invariants.saved_step
    runner.job.operations.cancel_commands()
    drain_groups(runner)
    runner.run_script("sleep 0.01\nrelease A\nsleep 10")
    assert not any(runner.job.iter_members())
    assert runner.job.invariants.saved_step == saved_step
    assert_last_step_is_sealed(runner)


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
