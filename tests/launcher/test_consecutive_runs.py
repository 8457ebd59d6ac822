"""Launchers distinguish consecutive runs, of one program or of consecutive commands."""

import os
import signal
import subprocess
import sys
import time
from contextlib import closing, suppress

import pytest
from jobs.known_issues import check_promise, mark_known_issue
from jobs.support import wait_for_result
from launcher.commands import is_alive, wait_for_steps
from launcher.test_job_end import find_process_tree, get_saved_step
from launcher.test_run_end import (
    ENDLESS,
    RUN,
    create_command,
    send_signal,
    start_machine,
    wait_for_events,
)
from member.test_orphans import RERUN_SECONDS, SERVICE_PROGRAM

from epochfence.launcher.job import LATE_GROUP_SECONDS
from epochfence.protocol.records import ProgressRecord, parse_addresses
from epochfence.storage import RecordFile
from epochfence.system.run_file import LauncherRun, RunFile
from epochfence.transport.client import fetch_status

STATUS_DELIVERY_SECONDS = 1.5


def remove_flag(workspace, name):
    (workspace.directory / name).unlink()


def wait_for_status(quorum, predicate):
    """Also give the launchers time to receive that status."""
    wait_for_result(lambda: predicate(fetch_status(parse_addresses(quorum))), "a matching status")
    time.sleep(STATUS_DELIVERY_SECONDS)


def kill_job(launcher):
    pids = find_process_tree(launcher.process.pid)
    send_signal(pids, signal.SIGSTOP)
    send_signal(reversed(pids), signal.SIGKILL)
    wait_for_result(lambda: not any(map(is_alive, pids)), "the end of all processes")


def start_short_timeout_service(workspace, group_count):
    options = ("--listen=127.0.0.1:0", "--data-dir=service", f"--groups={group_count}")
    service = workspace.start_program(sys.executable, "-c", SERVICE_PROGRAM, "serve", *options)
    return service, service.wait_for_address()


def test_service_launcher_exits_although_the_next_command_has_started_a_run(workspace):
    options = ("run", "--groups=2", "--group=0", "--data-dir=data", "--standbys=0")
    workspace.set_flag("hold-exit-0")
    first = workspace.start_command(*options, "--listen=127.0.0.1:0", *create_command([50]))
    quorum = first.wait_for_address()
    assert start_machine(workspace, quorum, 1, [50]).wait_for_exit() == 0
    peer = start_machine(workspace, quorum, 1, [60])
    wait_for_status(quorum, lambda status: status.run_number == 1)
    remove_flag(workspace, "hold-exit-0")
    assert first.wait_for_exit() == 0
    workspace.run_command(*options, f"--listen={quorum}", *create_command([60]))
    assert peer.wait_for_exit() == 0 and get_saved_step(workspace) == 60


def test_next_command_of_another_rank_does_not_interrupt_the_final_save(workspace):
    def start_launcher(index, final_step):
        options = ("--group-size=2", "--launcher-count=4", f"--launcher-index={index}")
        common = (f"--quorum={quorum}", "--data-dir=data", "--standbys=0")
        return workspace.start_command("run", *common, *options, *create_command([final_step]))

    _, quorum = workspace.start_service(2)
    workspace.set_flag("hold-rank-0-exit-0")
    saving, *others = [start_launcher(index, 50) for index in range(4)]
    assert [launcher.wait_for_exit() for launcher in others] == [0] * 3
    launchers = [start_launcher(index, 60) for index in range(1, 4)]
    launchers[0].wait_for_matches("waiting for the group's other launchers")
    wait_for_status(quorum, lambda status: status.run_number == 1)
    assert is_alive(saving.get_child_pids()[0])
    remove_flag(workspace, "hold-rank-0-exit-0")
    assert saving.wait_for_exit() == 0
    launchers.append(start_launcher(0, 60))
    assert [launcher.wait_for_exit() for launcher in launchers] == [0] * 4
    assert len(workspace.get_events("completed", stages=[[60]])) == 4


def test_launcher_ignores_the_end_of_a_run_that_its_group_has_left(workspace):
    _, quorum = workspace.start_service(2, "--min-replicas=1")
    workspace.set_flag("hold-step-50-0")
    workspace.set_flag("hold-open-60-1")
    saving = start_machine(workspace, quorum, 0, [50])
    assert start_machine(workspace, quorum, 1, [50]).wait_for_exit() == 0
    early = start_machine(workspace, quorum, 1, [60])
    pid = workspace.wait_for_event("started", stages=[[60]]).pid
    remove_flag(workspace, "hold-step-50-0")
    assert saving.wait_for_exit() == 0
    os.kill(pid, signal.SIGKILL)
    assert early.wait_for_matches("; (not restarting|restarting)") == ["restarting"]


@pytest.mark.parametrize("restarts_service", [False, True])
def test_rank_of_an_extended_job_waits_for_its_slow_leader(workspace, restarts_service):
    def start_launcher(final_steps):
        options = (f"--quorum={quorum}", "--group=0", "--group-size=2", "--standbys=0")
        return workspace.start_command(
            "run", *options, "--data-dir=data", *create_command(final_steps)
        )

    service, quorum = start_short_timeout_service(workspace, 1)
    assert start_launcher([10]).wait_for_exit() == 0
    if restarts_service:
        service.process.kill()
        service.wait_for_exit()
        _, quorum = start_short_timeout_service(workspace, 1)
    workspace.set_flag("hold-rank-0-open-0")
    launcher = start_launcher([10, 20])
    workspace.wait_for_event("opened", final_steps=[10, 20])
    time.sleep(2 * RERUN_SECONDS)
    remove_flag(workspace, "hold-rank-0-open-0")
    assert launcher.wait_for_exit() == 0 and get_saved_step(workspace) == 20


def test_rank_without_a_leader_is_released_if_its_launcher_run_has_ended(workspace):
    _, quorum = start_short_timeout_service(workspace, 1)
    options = (f"--quorum={quorum}", "--group=0", "--group-size=2", "--standbys=0")
    workspace.run_command("run", *options, "--data-dir=data", *create_command([10]))
    with closing(RunFile()) as run_file:  # As from a launcher with --restart-scope rank.
        run_file.write_run(LauncherRun(0))
        settings = {"QUORUM": quorum, "DATA_DIR": "data", "RUN_FILE": run_file.path}
        settings |= {"GROUP": 0, "RANK": 1, "GROUP_SIZE": 2, "RESTART_COUNT": 0}
        environment = {f"EPOCHFENCE_{name}": value for name, value in settings.items()}
        rank = workspace.start_program(*create_command([10])[1:], environment=environment)
        assert rank.wait_for_exit() == 0


def test_crash_between_two_replicas_is_restarted_when_the_next_run_starts(workspace):
    for group in range(2):
        workspace.set_flag(f"hold-open-60-{group}")
    launcher = workspace.start_command("run", "--groups=2", *create_command([50], [60]))
    wait_for_events(workspace, "closed", 2)
    os.kill(workspace.wait_for_event("closed", group=0).pid, signal.SIGKILL)
    launcher.wait_for_matches("not restarting")
    for group in range(2):
        remove_flag(workspace, f"hold-open-60-{group}")
    assert launcher.wait_for_exit() == 0 and get_saved_step(workspace) == 60


def test_crash_between_two_replicas_is_reported_if_the_restart_is_too_late(workspace):
    for group in range(3):
        workspace.set_flag(f"hold-open-100-{group}")
    launcher = workspace.start_command(*RUN, "--close-timeout=5", *create_command([50], [100]))
    wait_for_events(workspace, "closed", 3)
    workspace.set_flag("hold-open-50-0")
    os.kill(workspace.wait_for_event("closed", group=0).pid, signal.SIGKILL)
    launcher.wait_for_matches("not restarting")
    for group in range(3):
        remove_flag(workspace, f"hold-open-100-{group}")
    assert launcher.wait_for_exit() == 8 and get_saved_step(workspace) == 100


def test_crash_before_the_loop_of_a_second_replica_is_restarted(workspace):
    workspace.set_flag("hold-loop-60-0")
    launcher = workspace.start_command("run", *create_command([50], [60]))
    quorum = launcher.wait_for_address()
    pid = workspace.wait_for_event("opened", final_steps=[60]).pid
    wait_for_status(quorum, lambda status: status.group_details[0].state != "finished")
    os.kill(pid, signal.SIGKILL)
    remove_flag(workspace, "hold-loop-60-0")
    assert launcher.wait_for_exit() == 0 and get_saved_step(workspace) == 60


def test_exception_directly_after_the_loop_is_reported(workspace):
    workspace.set_flag("raise-after-loop-0")
    workspace.set_flag("hold-loop-50-0")
    launcher = workspace.start_command(*RUN, "--close-timeout=5", *create_command([50]))
    workspace.wait_for_event("opened", group=0)
    for name in ("hold-open-50-0", "hold-step-50-1", "hold-step-50-2"):
        workspace.set_flag(name)
    remove_flag(workspace, "hold-loop-50-0")
    workspace.wait_for_event("started", restart_count=1)
    for group in (1, 2):
        remove_flag(workspace, f"hold-step-50-{group}")
    assert launcher.wait_for_exit() == 8
    assert "cannot save the model" in launcher.stderr.splitlines()[-1]


@pytest.mark.parametrize("restarts_service", [False, True])
def test_failure_after_the_close_is_reported_after_the_final_export(workspace, restarts_service):
    workspace.set_flag("hold-exit-0")
    launcher = workspace.start_command(*RUN, "--export-dir=exports", *create_command([50]))
    wait_for_events(workspace, "closed", 3)
    wait_for_status(launcher.wait_for_address(), lambda status: status.is_finished)
    if restarts_service:
        os.kill(launcher.get_child_pids()[0], signal.SIGKILL)
        launcher.wait_for_matches("listening on", 2)
    os.kill(workspace.wait_for_event("closed", group=0).pid, signal.SIGKILL)
    assert launcher.wait_for_exit() == 8
    assert (workspace.directory / "exports/final-step-50").exists()


def wait_for_closing_groups(quorum, count):
    def has_count(status):
        return sum(group.state == "finished" for group in status.group_details) >= count

    wait_for_status(quorum, lambda status: status.is_finished and has_count(status))


def test_group_that_misses_the_second_run_executes_its_code_after_the_loop(workspace):
    _, quorum = start_short_timeout_service(workspace, 3)
    workspace.set_flag("hold-open-20-0")
    launchers = [start_machine(workspace, quorum, group, [10], [20]) for group in range(3)]
    wait_for_events(workspace, "evaluated", 2, final_step=20)
    wait_for_closing_groups(quorum, 3)
    remove_flag(workspace, "hold-open-20-0")
    assert [launcher.wait_for_exit() for launcher in launchers] == [0, 0, 0]
    assert workspace.get_events("evaluated", group=0, final_step=20)


@pytest.mark.parametrize("is_killed_after_end", [False, True])
def test_closing_groups_wait_for_a_restart(workspace, is_killed_after_end):
    launcher = workspace.start_command(*RUN, *create_command(ENDLESS))
    wait_for_steps(quorum := launcher.wait_for_address(), 0, 1, 2)
    workspace.set_flag(hold := f"hold-open-{ENDLESS[0]}-0")
    pid = workspace.wait_for_event("opened", group=0).pid
    os.kill(pid, signal.SIGSTOP if is_killed_after_end else signal.SIGKILL)
    wait_for_steps(quorum, 1, 2)
    workspace.set_flag("stop-1")
    wait_for_closing_groups(quorum, 2)
    if is_killed_after_end:
        os.kill(pid, signal.SIGKILL)
    remove_flag(workspace, hold)
    assert launcher.wait_for_exit() == 0
    ends = workspace.get_events("loop_ended")
    assert [event.index for event in ends] == [get_saved_step(workspace)] * 3


def test_exit_with_a_message_directly_after_the_loop_is_reported(workspace):
    for name in ("exit-after-loop-0", "hold-step-10-1", "hold-step-10-2"):
        workspace.set_flag(name)
    launcher = workspace.start_command(*RUN, "--max-restarts=0", *create_command([10]))
    launcher.wait_for_matches("--max-restarts=0 is reached")
    for group in (1, 2):
        remove_flag(workspace, f"hold-step-10-{group}")
    assert launcher.wait_for_exit() == 8


def test_failure_after_a_run_is_not_restarted_into_the_next_command(workspace):
    _, quorum = workspace.start_service(4)
    workspace.set_flag("hold-exit-0")
    saving, *others = [start_machine(workspace, quorum, group, [10]) for group in range(4)]
    assert [launcher.wait_for_exit() for launcher in others] == [0, 0, 0]
    for group in (1, 2, 3):
        start_machine(workspace, quorum, group, ENDLESS)
    wait_for_status(quorum, lambda status: status.saved_step > 10)
    os.kill(workspace.wait_for_event("closed", group=0).pid, signal.SIGKILL)
    assert saving.wait_for_matches("; (not restarting|restarting)") == ["not restarting"]
    assert saving.wait_for_exit() == 8 and not workspace.get_events("started", restart_count=1)


def test_launcher_of_the_service_waits_for_the_next_replica_of_its_peer(workspace):
    for group in range(2):
        workspace.set_flag(f"hold-open-20-{group}")
    options = ("--groups=2", "--group=0", "--data-dir=data", "--listen=127.0.0.1:0")
    first = workspace.start_command("run", *options, *create_command([10], [20]))
    peer = start_machine(workspace, first.wait_for_address(), 1, [10], [20])
    wait_for_events(workspace, "closed", 2)
    os.kill(workspace.wait_for_event("closed", group=0).pid, signal.SIGKILL)
    time.sleep(3 * LATE_GROUP_SECONDS)
    for group in range(2):
        remove_flag(workspace, f"hold-open-20-{group}")
    assert first.wait_for_exit() == 0 and peer.wait_for_exit() == 0
    assert len(workspace.get_events("completed")) == 2 and get_saved_step(workspace) == 20


@pytest.mark.parametrize(("group_size", "rank"), [(1, 0), (2, 0), (2, 1)])
def test_only_group_is_restarted_between_two_replicas(workspace, group_size, rank):
    workspace.set_flag("hold-open-20-0")
    command = create_command([10], [20])
    launcher = workspace.start_command("run", f"--group-size={group_size}", *command)
    wait_for_events(workspace, "closed", group_size)
    os.kill(workspace.wait_for_event("closed", rank=rank).pid, signal.SIGKILL)
    remove_flag(workspace, "hold-open-20-0")
    assert launcher.wait_for_exit() == 0 and get_saved_step(workspace) == 20


@pytest.mark.parametrize("is_drained", [False, True])
def test_crash_between_two_replicas_is_restarted_beside_an_absent_group(workspace, is_drained):
    set_group_flags(workspace, "hold-open-100")
    set_group_flags(workspace, "hold-step-5")
    launcher = workspace.start_command(*RUN, *create_command([5, 10], [100]))
    quorum = launcher.wait_for_address()
    wait_for_events(workspace, "loop_ended", 3)
    if is_drained:
        workspace.start_command("drain", 2, "--force", f"--quorum={quorum}")
        wait_for_status(quorum, lambda status: status.group_details[2].state == "draining")
    else:
        workspace.set_flag("hold-open-10-2")
        os.kill(workspace.wait_for_event("started", group=2).pid, signal.SIGKILL)
    for group in range(3):
        remove_flag(workspace, f"hold-step-5-{group}")
    wait_for_events(workspace, "evaluated", 2, final_step=10)
    wait_for_closing_groups(quorum, 2)
    pids = [workspace.wait_for_event("started", group=group).pid for group in range(2)]
    send_signal(pids, signal.SIGKILL)
    launcher.wait_for_matches("the job continues with another run", 2)
    for path in workspace.directory.glob("hold-*"):
        path.unlink()
    assert launcher.wait_for_exit() == 0 and get_saved_step(workspace) == 100


@mark_known_issue("a lost machine looks like one whose program has completed")
def test_crash_between_two_replicas_is_restarted_beside_a_lost_machine(workspace):
    _, quorum = workspace.start_service(3)
    set_group_flags(workspace, "hold-step-5")
    set_group_flags(workspace, "hold-open-20")
    *launchers, lost = [start_machine(workspace, quorum, g, [5, 10], [20]) for g in range(3)]
    wait_for_events(workspace, "loop_ended", 3)
    kill_job(lost)
    for group in range(3):
        remove_flag(workspace, f"hold-step-5-{group}")
    wait_for_events(workspace, "closed", 2)
    send_signal([event.pid for event in workspace.get_events("closed")], signal.SIGKILL)
    for group in range(3):
        remove_flag(workspace, f"hold-open-20-{group}")
    exit_codes = [launcher.wait_for_exit() for launcher in launchers]
    check_promise(exit_codes == [0, 0] and get_saved_step(workspace) == 20, exit_codes)


def test_repeated_replica_that_is_released_after_the_next_run_starts_has_not_left_it(workspace):
    set_group_flags(workspace, "hold-open-10")
    launcher = workspace.start_command(*RUN, *create_command([5], [10]))
    quorum = launcher.wait_for_address()
    wait_for_events(workspace, "closed", 3)
    for group in (1, 2):
        workspace.set_flag(f"hold-step-5-{group}")
    send_signal([event.pid for event in workspace.get_events("closed")], signal.SIGKILL)
    workspace.wait_for_event("closed", group=0, restart_count=1)
    for group in (1, 2):
        remove_flag(workspace, f"hold-step-5-{group}")
    wait_for_status(quorum, lambda status: {g.state for g in status.group_details} == {"finished"})
    for group in range(2):
        remove_flag(workspace, f"hold-open-10-{group}")
    wait_for_status(quorum, lambda status: status.ended_run_count == 2)
    assert not workspace.get_events("completed")
    remove_flag(workspace, "hold-open-10-2")
    assert launcher.wait_for_exit() == 0 and len(workspace.get_events("completed")) == 3


@pytest.mark.parametrize("is_stopped", [False, True])
def test_only_group_that_fails_after_its_close_trains_no_further(workspace, is_stopped):
    for name in ("exit-after-close-0", *["stop-0"] * is_stopped):
        workspace.set_flag(name)
    workspace.run_command("run", *create_command(ENDLESS if is_stopped else [10]), exit_code=8)
    assert len(workspace.get_events("started")) == (1 if is_stopped else 2)


def test_standby_takes_over_between_two_replicas(workspace):
    service, quorum = workspace.start_service(3)
    options = ("--standby", f"--quorum={quorum}", "--listen=127.0.0.1:0", "--data-dir=standby")
    workspace.start_command("serve", *options)
    for group in range(3):
        workspace.set_flag(f"hold-step-10-{group}")
        workspace.set_flag(f"hold-open-20-{group}")
    variables = {"QUORUM": quorum, "DATA_DIR": "data", "RANK": 0, "RESTART_COUNT": 0}
    members = [
        workspace.start_program(
            *create_command([10], [20])[1:],
            environment={f"EPOCHFENCE_{k}": v for k, v in {**variables, "GROUP": group}.items()},
        )
        for group in range(3)
    ]
    wait_for_status(quorum, lambda status: status.standbys and status.saved_step == 10)
    for group in range(3):
        remove_flag(workspace, f"hold-step-10-{group}")
    wait_for_events(workspace, "closed", 3)
    service.process.kill()
    for group in range(3):
        remove_flag(workspace, f"hold-open-20-{group}")
    assert [member.wait_for_exit() for member in members] == [0, 0, 0]
    assert get_saved_step(workspace) == 20


def test_connect_timeout_bounds_the_wait_for_a_next_run(workspace):
    _, quorum = workspace.start_service(2)
    launchers = [start_machine(workspace, quorum, group, [5]) for group in range(2)]
    assert [launcher.wait_for_exit() for launcher in launchers] == [0, 0]
    options = (f"--quorum={quorum}", "--group=0", "--data-dir=empty", "--connect-timeout=1")
    workspace.run_command("run", *options, *create_command([5]), exit_code=7)


def test_group_that_is_drained_after_its_loop_opens_no_further_replica(workspace):
    workspace.set_flag("hold-step-10-3")
    launcher = workspace.start_command("run", "--groups=4", *create_command([10], [20]))
    quorum = launcher.wait_for_address()
    workspace.wait_for_event("loop_ended", group=3)
    workspace.run_command("drain", 3, "--force", f"--quorum={quorum}")
    remove_flag(workspace, "hold-step-10-3")
    assert launcher.wait_for_exit() == 0 and get_saved_step(workspace) == 20
    assert not workspace.get_events("opened", group=3, final_steps=[20])


def test_repeated_command_of_a_finished_job_reports_the_end(workspace):
    for _ in range(2):
        launcher = workspace.run_command(*RUN, *create_command([5]))
        assert "the job finished at saved step 5" in launcher.stderr
    assert len(workspace.get_events("completed")) == 6


@pytest.mark.parametrize("is_restarted", [False, True])
def test_closing_groups_wait_for_a_group_in_an_earlier_stage(workspace, is_restarted):
    if not is_restarted:
        workspace.set_flag("hold-step-5-0")
    launcher = workspace.start_command(*RUN, *create_command([5], ENDLESS))
    quorum = launcher.wait_for_address()
    workspace.wait_for_event("saved", index=12)
    if is_restarted:
        wait_for_steps(quorum, 0, 1, 2)
        workspace.set_flag("hold-step-5-0")
        os.kill(workspace.wait_for_event("started", group=0).pid, signal.SIGKILL)
        wait_for_events(workspace, "loop_ended", 2, group=0, final_step=5)
    workspace.set_flag("stop-1")
    wait_for_status(quorum, lambda status: status.ended_run_count == 2)
    assert not workspace.get_events("completed")
    remove_flag(workspace, "hold-step-5-0")
    assert launcher.wait_for_exit() == 0
    ends = workspace.get_events("loop_ended", final_step=ENDLESS[0])
    assert [event.index for event in ends] == [get_saved_step(workspace)] * 3


@pytest.mark.parametrize("flag", ["change-update", "raise-in-replay"])
def test_second_replica_with_another_update_is_resumed(workspace, flag):
    workspace.set_flag(flag)
    command = (*RUN, "--group-size=2", *create_command([3, 5], ENDLESS))
    launcher = workspace.start_command(*command)
    workspace.wait_for_event("saved", index=12)
    kill_job(launcher)
    launcher = workspace.start_command(*command)
    wait_for_steps(launcher.wait_for_address(), 0, 1, 2)
    workspace.set_flag("stop-1")
    assert launcher.wait_for_exit() == 0 and "ReplayMismatchError" not in launcher.stderr
    ends = workspace.get_events("loop_ended", final_step=ENDLESS[0])
    assert [event.index for event in ends] == [get_saved_step(workspace)] * 6


def test_resume_within_the_first_stage_after_a_rollback_from_the_second(workspace):
    workspace.set_flag("change-update")
    options = ("run", "--data-dir=data", "--max-restarts=0", "--retained-checkpoints=64")
    launcher = workspace.start_command(*options, *create_command([10], ENDLESS))
    workspace.wait_for_event("saved", index=12)
    workspace.set_flag("hold-gradient-8-0")
    quorum = launcher.wait_for_address()
    workspace.run_command("rollback", f"--quorum={quorum}", "--yes", "--to-step=0")
    wait_for_events(workspace, "saved", 2, index=6)
    kill_job(launcher)
    remove_flag(workspace, "hold-gradient-8-0")
    launcher = workspace.start_command(*options, *create_command([10], [20]))
    exit_code = launcher.wait_for_exit()
    assert "ReplayMismatchError" not in launcher.stderr
    assert exit_code == 0


def test_stopped_stage_does_not_train_in_the_next_run_after_a_restart(workspace):
    launcher = workspace.start_command("run", "--data-dir=data", *create_command(ENDLESS, ENDLESS))
    workspace.set_flag("stop-0")
    workspace.set_flag(hold_flag := f"hold-step-{ENDLESS[0]}-0")
    stop_step = workspace.wait_for_event("loop_ended").index
    remove_flag(workspace, "stop-0")
    remove_flag(workspace, hold_flag)
    os.kill(workspace.wait_for_event("saved", index=stop_step + 2).pid, signal.SIGKILL)
    wait_for_events(workspace, "started", 2)
    pid = workspace.get_events("started")[-1].pid
    wait_for_events(workspace, "saved", 3, pid=pid)
    kill_job(launcher)
    assert len(workspace.get_events("opened", pid=pid)) == 2


def list_computed_steps(workspace, stage):
    return sorted({event.index for event in workspace.get_events("computing", stage=stage)})


def set_group_flags(workspace, name):
    for group in range(3):
        workspace.set_flag(f"{name}-{group}")


@pytest.mark.parametrize("second_break", [6, 7])
def test_interrupted_first_stage_is_resumed(workspace, second_break):
    workspace.set_flag("share-name")
    for stage, step in enumerate((6, second_break)):
        set_group_flags(workspace, f"break-stage-{stage}-at-{step}")
    workspace.run_command(*RUN, *create_command([10], [12]))
    for path in workspace.directory.glob("break-*"):
        path.unlink()
    workspace.run_command(*RUN, *create_command([10], [12]))
    assert list_computed_steps(workspace, 0)[-1] == 10 and get_saved_step(workspace) == 12


def test_completed_stage_can_be_extended_after_the_job_has_finished(workspace):
    workspace.set_flag("share-name")
    workspace.run_command(*RUN, *create_command([3], [5]))
    workspace.run_command(*RUN, *create_command([3, 8], [10]))
    assert list_computed_steps(workspace, 0) == [1, 2, 3, 6, 7, 8]


def test_break_of_one_group_does_not_end_the_stage_of_the_others(workspace):
    workspace.set_flag("break-stage-0-at-6-0")
    launcher = workspace.start_command(*RUN, *create_command(ENDLESS, ENDLESS))
    wait_for_events(workspace, "opened", 2, group=0)
    wait_for_steps(launcher.wait_for_address(), 1, 2)
    os.kill(workspace.wait_for_event("started", group=1).pid, signal.SIGKILL)
    assert workspace.wait_for_event("computing", group=1, restart_count=1).stage == 0
    wait_for_steps(launcher.wait_for_address(), 1, 2)


def count_acknowledgements(workspace, step):
    paths = workspace.directory.glob("*/group-*/rank-0")
    records = (RecordFile(p / "progress", ProgressRecord, is_read_only=True).load() for p in paths)
    return sum(record.acknowledgement.value.step == step for record in records)


def check_exit(command):
    with suppress(subprocess.TimeoutExpired):
        command.process.wait(30)
    check_promise(command.process.returncode == 0, command.stderr)


@pytest.mark.parametrize(
    ("flag", "naming"),
    [
        ("same-update", "share-name"),
        *((flag, "own-names") for flag in ("same-update", "change-update", "raise-in-replay")),
    ],
)
def test_repeated_stage_saves_a_claimed_step_only_if_it_reproduces_it(workspace, flag, naming):
    workspace.set_flag(flag)
    workspace.set_flag(naming)
    workspace.set_flag("hold-gradient-6-0")
    options = ("--listen=127.0.0.1:0", "--data-dir=service", "--groups=2")
    service = workspace.start_command("serve", *options)
    quorum = service.wait_for_address()
    launchers = [start_machine(workspace, quorum, group, [5], [10]) for group in range(2)]
    wait_for_events(workspace, "computing", 2, index=6)
    wait_for_status(quorum, lambda status: status.saved_step == 5)
    service.process.send_signal(signal.SIGSTOP)
    remove_flag(workspace, "hold-gradient-6-0")
    wait_for_result(lambda: count_acknowledgements(workspace, 6) == 2, "two acknowledgements")
    for command in (*launchers, service):
        kill_job(command)
    quorum = workspace.start_command("serve", *options).wait_for_address()
    launchers = [start_machine(workspace, quorum, group, [5], [10]) for group in range(2)]
    assert [launcher.wait_for_exit() for launcher in launchers] == [0, 0]
    ends = workspace.get_events("loop_ended", final_step=5)[2:]
    is_saved = (flag, naming) == ("same-update", "share-name")
    assert [event.index for event in ends] == [6 if is_saved else 5] * 2
    assert len(workspace.get_events("loop_ended", index=10, restart_count=0)) == 2


def test_service_launcher_exits_after_it_has_repeated_an_earlier_command(workspace):
    options = ("run", "--groups=2", "--group=0", "--data-dir=data", "--standbys=0")
    launcher = workspace.start_command(*options, "--listen=127.0.0.1:0", *create_command([5]))
    quorum = launcher.wait_for_address()
    assert start_machine(workspace, quorum, 1, [5]).wait_for_exit() == 0
    assert launcher.wait_for_exit() == 0
    options += (f"--listen={quorum}",)
    launcher = workspace.start_command(*options, *create_command([20]))
    workspace.set_flag("hold-gradient-12-0")
    peer = start_machine(workspace, quorum, 1, [20])
    workspace.wait_for_event("saved", index=10)
    kill_job(launcher)
    remove_flag(workspace, "hold-gradient-12-0")
    check_exit(workspace.start_command(*options, *create_command([5])))
    workspace.run_command(*options, *create_command([20]))
    assert peer.wait_for_exit() == 0 and get_saved_step(workspace) == 20


LOST_RELEASE_PROGRAM = """
import math, os, runpy, sys
from epochfence.rank import client

handle_command = client.MemberClient._handle_command

def drop_first_release(self, command):
    if isinstance(command, client.Release):
        client.MemberClient._handle_command = handle_command
    else:
        handle_command(self, command)

if os.environ["EPOCHFENCE_RANK"] == "1":
    client.MemberClient._handle_command = drop_first_release
    client.LEAVE_WITHOUT_LEADER_SECONDS = math.inf
del sys.argv[0]
sys.path.insert(0, os.path.dirname(sys.argv[0]))
runpy.run_path(sys.argv[0], run_name="__main__")
"""


def test_rank_that_missed_its_release_does_not_close_the_next_replica(workspace):
    command = (sys.executable, "-c", LOST_RELEASE_PROGRAM, *create_command([5], [10])[2:])
    launcher = workspace.start_command("run", "--groups=1", "--group-size=2", "--", *command)
    check_exit(launcher)
    assert get_saved_step(workspace) == 10
    assert len(workspace.get_events("completed", restart_count=0)) == 2


@mark_known_issue("a group without records that waits for the last run's final step counts as late")
def test_replaced_machine_waits_for_the_other_groups_of_an_extended_job(workspace):
    _, quorum = start_short_timeout_service(workspace, 2)
    launchers = [start_machine(workspace, quorum, group, [5]) for group in range(2)]
    assert [launcher.wait_for_exit() for launcher in launchers] == [0, 0]
    early = start_machine(workspace, quorum, 0, [5, 10], directory="empty")
    workspace.wait_for_event("opened", final_steps=[5, 10])
    time.sleep(3 * RERUN_SECONDS)
    check_promise("arrived after the job had finished" not in early.stderr)
    assert start_machine(workspace, quorum, 1, [5, 10]).wait_for_exit() == 0
    assert early.wait_for_exit() == 0 and get_saved_step(workspace) == 10
