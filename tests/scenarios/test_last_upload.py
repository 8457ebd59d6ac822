"""A stop uploads and seals the last saved step, and the status says what is missing otherwise."""

import dataclasses
from functools import partial

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from scenarios.test_witness import start_job, stop_job

from epochfence.protocol.service_messages import Leave
from epochfence.quorum.store.coordinator import MIN_FINAL_RETRY_SECONDS
from epochfence.testing.simulator.store import SimulatedStore

GROUPS = [0, 1, 2]


def drain_groups(runner):
    for group in GROUPS:
        runner.job.operator.drain_group(group, force=True)


def get_last_step(runner):
    return runner.job.services[0].machine.get_status().last_step


def assert_last_step_is_sealed(runner):
    invariants, index, last_step = (
        runner.job.invariants,
        runner.job.store.index,
        get_last_step(runner),
    )
    assert index.uploads[-1].commit.value == invariants.saved[invariants.saved_step]
    assert index.is_sealed
    assert not (last_step.is_pending or last_step.lacks_checkpoint or last_step.store_error)


@pytest.mark.parametrize(("close_timeout", "outage_seconds"), [(60, 50), (5, 50), (600, 500)])
def test_last_upload_outlasts_an_outage(close_timeout, outage_seconds):
    runner, store = start_job(options=f"close_timeout={close_timeout}")
    store.is_down = True
    drain_groups(runner)
    runner.run_script(f"sleep {outage_seconds}\nexpect A last_step.is_pending=True")
    store.is_down = False
    runner.run_script("sleep 10")
    assert not any(runner.job.iter_members())
    assert_last_step_is_sealed(runner)


def test_stop_with_an_absent_store_releases_the_groups():
    runner, store = start_job()
    store.is_down = True
    drain_groups(runner)
    runner.run_script(f"""
        sleep {MIN_FINAL_RETRY_SECONDS + 15}
        expect A upload.error~unreachable upload.is_final=False last_step.is_pending=False
        expect A 'last_step.store_error~is only on the data' last_step.store_error~unreachable
    """)
    assert not any(runner.job.iter_members())


@pytest.mark.parametrize("is_repaired", [True, False])
def test_seal_is_retried_and_its_absence_is_reported(is_repaired):
    runner, store = start_job()
    runner.run_script("drop 0,1,2 A ReportConfirmed")
    drain_groups(runner)
    runner.run_script("sleep 5")
    assert store.index.uploads[-1].step == runner.job.invariants.saved_step
    store.is_down = True
    runner.run_script("release 0,1,2\nsleep 40")
    store.is_down = not is_repaired
    runner.run_script("sleep 40")
    assert not any(runner.job.iter_members())
    if is_repaired:
        assert_last_step_is_sealed(runner)
    else:
        runner.run_script("expect A 'last_step.store_error~but not sealed'")


@pytest.mark.parametrize("fault", ["failed upload", "power loss"])
def test_repeated_command_seals_beside_a_running_service(fault):
    runner, store = start_job(options="final_step=40")
    store.unreachable_hosts = {f"group-{group}" for group in GROUPS}
    if fault == "power loss":
        runner.run_script("drop A 0,1,2 ConfirmReport\nwait A is_finished=True\npower-off 0,1,2")
    runner.run_script("sleep 90\nrelease A")
    assert not any(runner.job.iter_members()) and not store.index.is_sealed
    store.unreachable_hosts = set()
    for group in GROUPS:
        runner.job.members[group][0].has_exited_cleanly = False
    runner.run_script("start 0,1,2\nsleep 30")
    assert not any(runner.job.iter_members())
    assert_last_step_is_sealed(runner)


def test_finished_job_uploads_to_a_new_url(monkeypatch):
    runner, store = start_job(options="final_step=40")
    runner.run_script("wait A upload.is_sealed=True\nsleep 5\nkill A")
    job, old_index, new_url = runner.job, store.index, "s3://simulated/other"
    new_store, access_index = SimulatedStore(job), store.access_index

    def route_request(service, request, on_result):
        access = new_store.access_index if request.url == new_url else access_index
        access(service, request, on_result)

    monkeypatch.setattr(store, "access_index", route_request)
    monkeypatch.setattr(store, "upload_stripe", new_store.upload_stripe)
    job.settings = dataclasses.replace(job.settings, checkpoint_url=new_url)
    for group in GROUPS:
        job.members[group][0].has_exited_cleanly = False
    runner.run_script("start A,0,1,2\nsleep 40\nexpect A last_step.store_error~--no-witness")
    assert not any(job.iter_members())
    assert [upload.step for upload in new_store.index.uploads] == [40]
    assert not new_store.index.is_sealed and store.index.uploads == old_index.uploads


def test_stop_uploads_to_an_emptied_store():
    runner, store = start_job()
    store.index = None
    stop_job(runner)
    assert store.index.uploads[-1].step == runner.job.invariants.saved_step
    assert not store.index.is_sealed and "but not sealed" in get_last_step(runner).store_error


@parametrize_trigger("is_emptied", False, True, "no epoch names the new index as the witness")
def test_stop_seals_a_new_index(is_emptied):
    runner, store = start_job()
    store.index = None if is_emptied else store.index
    stop_job(runner)
    check_promise(store.index.is_sealed)


def test_group_outside_the_job_does_not_withhold_the_result_of_a_stop():
    runner, _ = start_job()
    runner.run_script("resize A 5 5\nstart 3\nsleep 5\nexpect A group_details.3.state=healing")
    drain_groups(runner)
    runner.run_script("sleep 10")
    assert_last_step_is_sealed(runner)


def test_failed_upload_makes_the_service_read_the_index_again():
    """The holders fail on the deleted marker, so that no write of the index is attempted."""
    runner, store = start_job(options="upload_interval=2")
    store.index, store.unreachable_hosts = None, {f"group-{group}" for group in GROUPS}
    runner.run_script("sleep 20")
    assert store.index is not None


@pytest.mark.parametrize("drained_groups", [(), (0, 1)])
def test_shutdown_seals_the_last_step_beside_connected_groups(drained_groups):
    runner, store = start_job()
    for group in drained_groups:
        runner.job.operator.drain_group(group, force=True)
    runner.run_script("sleep 3")
    runner.job.services[0].machine.start_shutdown()
    runner.run_script("sleep 30")
    assert_last_step_is_sealed(runner)
    assert len(list(runner.job.iter_members())) == len(GROUPS) - len(drained_groups)
    runner.run_script("kill A")
    runner.job.operator.restart_processes(GROUPS)
    runner.run_script("save-steps A 0,1,2")
    assert not store.index.is_sealed


def test_shutdown_records_the_last_checkpoint_on_the_groups():
    runner, _ = start_job()
    runner.job.services[0].machine.start_shutdown()
    runner.run_script("sleep 30")
    for member in runner.job.iter_members():
        commit = member.disk.progress.commit
        assert commit.checkpoint.step == commit.value.step == runner.job.invariants.saved_step


@pytest.mark.parametrize("fault", ["is_down", "is_read_only"])
@pytest.mark.parametrize("outage_seconds", [1, 50])
def test_shutdown_in_an_outage_trains_until_the_store_answers(outage_seconds, fault):
    runner, store = start_job()
    setattr(store, fault, True)
    saved_step = runner.job.invariants.saved_step
    runner.job.services[0].machine.start_shutdown()
    runner.run_script(f"sleep {outage_seconds}\nexpect A last_step.is_pending=True")
    assert runner.job.invariants.saved_step > saved_step + outage_seconds // 2
    setattr(store, fault, False)
    runner.run_script("sleep 30")
    assert_last_step_is_sealed(runner)


@pytest.mark.parametrize("fault", ["is_down", "is_read_only"])
@pytest.mark.parametrize("is_triggered", [False, True])
def test_restart_after_a_shutdown_in_an_outage_resumes(is_triggered, fault):
    runner, store = start_job()
    setattr(store, fault, True)
    if is_triggered:
        runner.job.services[0].machine.start_shutdown()
    runner.run_script("sleep 70")
    assert get_last_step(runner) is None  # The exit no longer waits.
    runner.run_script("kill A\nstart A")
    saved_step = runner.job.invariants.saved_step
    runner.run_script("sleep 60")
    assert runner.job.invariants.saved_step > saved_step + 1


def test_shutdown_of_a_service_that_could_not_claim_the_index_keeps_the_epoch():
    runner, store = start_job()
    store.is_read_only = True
    runner.run_script("kill A\nstart A\nsave-steps A 0,1,2\nsleep 5")
    runner.job.services[0].machine.start_shutdown()
    runner.run_script("sleep 70\nkill A\nstart A\nsave-steps A 0,1,2")


def leave_for_restart(runner):
    for member in runner.job.iter_members():
        for leave in (Leave(can_step=True, needs_restart=True), Leave(can_step=False)):
            member.run_action(partial(member.send_reply, leave))


@pytest.mark.parametrize("is_down", [False, True])
def test_restart_into_an_earlier_loop_waits_only_for_a_working_store(is_down):
    """The launchers may be stopped before their programs return."""
    runner, store = start_job(options="has_launchers=true")
    store.is_down = is_down
    leave_for_restart(runner)
    runner.run_script("sleep 3")
    assert not any(runner.job.iter_members()) and bool(store.seal_count) != is_down
    if not is_down:
        assert_last_step_is_sealed(runner)
    for group in GROUPS:
        runner.job.members[group][0].has_exited_cleanly = False
    runner.run_script("start 0,1,2\nsave-steps A 0,1,2")


@pytest.mark.parametrize("is_slow", [False, True])
def test_restart_into_an_earlier_loop_takes_under_a_minute(is_slow, monkeypatch):
    runner, store = start_job(options="has_launchers=true")
    if is_slow:
        monkeypatch.setattr(store, "upload_stripe", lambda *_: None)
    leave_for_restart(runner)
    runner.run_script("sleep 25")
    assert not any(runner.job.iter_members())
    for group in GROUPS:
        runner.job.members[group][0].has_exited_cleanly = False
    runner.run_script("start 0,1,2\nsave-steps A 0,1,2")


def test_drain_during_a_restart_waits_for_a_slow_upload():
    runner, _ = start_job(options="has_launchers=true")
    runner.run_script("hold 0,1,2 A StripeUploaded")
    leave_for_restart(runner)
    runner.run_script("sleep 10")
    drain_groups(runner)
    runner.run_script("sleep 40\nexpect A last_step.is_pending=True")


def test_drain_during_a_restart_into_an_earlier_loop_uploads_the_last_step():
    runner, _ = start_job()
    runner.run_script("hold 0,1,2 A CheckpointWritten")
    leave_for_restart(runner)
    runner.run_script("wait-held 0,1,2")
    drain_groups(runner)
    runner.run_script("sleep 1\nrelease 0,1,2\nsleep 10")
    assert_last_step_is_sealed(runner)


@pytest.mark.parametrize("has_outage", [False, True])
def test_restart_after_an_outage_during_the_last_upload_resumes(has_outage):
    runner, store = start_job()
    runner.run_script("hold 0,1,2 A CheckpointWritten")
    runner.job.services[0].machine.start_shutdown()
    runner.run_script("sleep 1")
    store.is_read_only = has_outage
    runner.run_script("release 0,1,2\nsleep 70\nkill A\nstart A\nsleep 60")
    status = runner.job.services[0].machine.get_status()
    assert status.counters["commits"] or "waiting for the store" in status.stall_reason
    store.is_read_only = False
    runner.run_script("save-steps A 0,1,2")
    assert status.counters["commits"], status.stall_reason


@pytest.mark.parametrize("fault", ["is_down", "is_read_only"])
def test_no_status_ends_the_shutdown_before_the_epoch_restarts(fault, monkeypatch):
    runner, store = start_job()
    machine, statuses = runner.job.services[0].machine, []
    runner.run_script("hold 0,1,2 A CheckpointWritten")
    machine.start_shutdown()
    runner.run_script("sleep 1")
    setattr(store, fault, True)
    monkeypatch.setattr(machine.state.store, "set_last_step", statuses.append)
    runner.run_script("release 0,1,2\nsleep 70\nsave-steps A 0,1,2")
    assert statuses[0] and all(status.is_pending for status in statuses if status)


def test_failed_last_upload_is_reported_if_no_epoch_can_start():
    runner, store = start_job()
    runner.run_script("hold 0,1,2 A CheckpointWritten")
    runner.job.services[0].machine.start_shutdown()
    runner.run_script("sleep 1")
    store.is_read_only = True
    runner.run_script("release 0,1,2\nsleep 5\nkill 1,2\nsleep 70")
    runner.run_script("expect A last_step.is_pending=False 'last_step.store_error~is only on'")


@parametrize_trigger("is_repaired", True, False, "the seal's failed request may have taken effect")
def test_restart_after_an_outage_during_the_seal_resumes(is_repaired):
    runner, store = start_job()
    runner.run_script("drop 0,1,2 A ReportConfirmed")
    runner.job.services[0].machine.start_shutdown()
    runner.run_script("sleep 3")
    store.is_read_only = True
    runner.run_script("release 0,1,2\nsleep 80\nexpect A 'last_step.store_error~but not sealed'")
    store.is_read_only = not is_repaired
    runner.run_script("kill A\nstart A\nsleep 60")
    status = runner.job.services[0].machine.get_status()
    assert status.counters["commits"] or "waiting for the store" in status.stall_reason
    check_promise(status.counters["commits"], status.stall_reason)
