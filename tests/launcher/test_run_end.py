"""Kills, restarts, exit codes and the final export follow the recorded end of a run."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from jobs.support import wait_for_result
from launcher.commands import is_alive, wait_for_steps
from launcher.test_job_end import find_process_tree, get_saved_step

from epochfence.launcher.job import LATE_GROUP_SECONDS, OUTAGE_CHECK_SECONDS
from epochfence.protocol.records import parse_addresses
from epochfence.transport.client import fetch_status

PROGRAM = Path(__file__).with_name("staged_program.py")
RUN = ("run", "--groups=3", "--data-dir=data")
ENDLESS = [100_000]


def create_command(*stages):
    return ("--", sys.executable, PROGRAM, json.dumps(stages))


def wait_for_events(workspace, kind, count, **fields):
    wait_for_result(lambda: len(workspace.get_events(kind, **fields)) >= count, f"{count} {kind}")


def start_machine(workspace, quorum, group, *stages, directory="data"):
    options = (f"--quorum={quorum}", f"--group={group}", f"--data-dir={directory}", "--standbys=0")
    return workspace.start_command("run", *options, *create_command(*stages))


def send_signal(pids, signal_number):
    for pid in pids:
        os.kill(pid, signal_number)


@pytest.mark.parametrize("is_killed", [False, True])
def test_work_after_the_loop_outlasts_the_run_and_its_failure_is_reported(workspace, is_killed):
    workspace.set_flag("hold-step-10-0")
    launcher = workspace.start_command(*RUN, *create_command([10]))
    pid = workspace.wait_for_event("loop_ended", group=0).pid
    wait_for_events(workspace, "closed", 2)
    time.sleep(2 * LATE_GROUP_SECONDS)
    assert is_alive(pid)
    if is_killed:
        os.kill(pid, signal.SIGKILL)
    (workspace.directory / "hold-step-10-0").unlink()
    assert launcher.wait_for_exit() == (8 if is_killed else 0)
    assert bool(workspace.get_events("evaluated", group=0)) != is_killed


def test_second_replica_trains_while_a_group_still_works_in_its_first(workspace):
    workspace.set_flag("hold-step-10-0")
    launcher = workspace.start_command(*RUN, *create_command([10], ENDLESS))
    quorum = launcher.wait_for_address()
    workspace.wait_for_event("saved", index=20)
    (workspace.directory / "hold-step-10-0").unlink()
    wait_for_steps(quorum, 0, 1, 2)
    workspace.set_flag("stop-1")
    assert launcher.wait_for_exit() == 0
    ends = workspace.get_events("loop_ended", final_step=ENDLESS[0])
    assert [event.index for event in ends] == [get_saved_step(workspace)] * 3


def test_crash_between_two_iterations_is_restarted_after_a_drain(workspace):
    workspace.set_flag("hold-step-150-0")
    workspace.set_flag("hold-step-150-1")
    launcher = workspace.start_command(*RUN, *create_command([150, 160]))
    drained_pid = workspace.wait_for_event("saved", group=2).pid
    os.kill(drained_pid, signal.SIGTERM)
    pid = workspace.wait_for_event("loop_ended", group=1).pid
    os.kill(pid, signal.SIGKILL)
    workspace.wait_for_event("opened", group=1, restart_count=1)
    for path in workspace.directory.glob("hold-step-*"):
        path.unlink()
    assert launcher.wait_for_exit() == 0
    assert get_saved_step(workspace) == 160


def test_crash_before_the_first_step_of_a_continued_job_is_restarted(workspace):
    _, quorum = workspace.start_service(2)
    launchers = [start_machine(workspace, quorum, group, [5]) for group in range(2)]
    assert [launcher.wait_for_exit() for launcher in launchers] == [0, 0]
    first = start_machine(workspace, quorum, 0, [10])
    wait_for_result(lambda: fetch_status(parse_addresses(quorum)).stall_kind, "a stall")
    time.sleep(1)  # The launcher receives that status too.
    os.kill(workspace.wait_for_event("opened", final_steps=[10]).pid, signal.SIGKILL)
    workspace.wait_for_event("opened", restart_count=1)
    second = start_machine(workspace, quorum, 1, [10])
    assert [first.wait_for_exit(), second.wait_for_exit()] == [0, 0]
    assert get_saved_step(workspace) == 10


def test_final_export_is_written_after_a_restart_of_the_service(workspace):
    workspace.set_flag("hold-exit-0")
    launcher = workspace.start_command(*RUN, "--export-dir=exports", *create_command([10]))
    wait_for_events(workspace, "closed", 3)
    (pid,) = launcher.wait_for_matches(r"quorum service \(pid (\d+)\)")
    os.kill(int(pid), signal.SIGKILL)
    launcher.wait_for_matches("listening on", 2)
    (workspace.directory / "hold-exit-0").unlink()
    assert launcher.wait_for_exit() == 0
    assert (workspace.directory / "exports/final-step-10").exists()


def test_final_export_is_written_after_all_members_are_drained(workspace):
    launcher = workspace.start_command(*RUN, "--export-dir=exports", *create_command(ENDLESS))
    wait_for_steps(launcher.wait_for_address(), 0, 1, 2)
    send_signal([event.pid for event in workspace.get_events("opened")], signal.SIGTERM)
    assert launcher.wait_for_exit() == 0 and "the job finished" not in launcher.stderr
    assert (workspace.directory / f"exports/final-step-{get_saved_step(workspace)}").exists()


def test_launcher_waits_for_a_peer_that_was_evicted_during_an_outage(workspace):
    def start_launcher(index):
        options = ("--group-size=2", "--launcher-count=2", f"--launcher-index={index}")
        return workspace.start_command(
            "run",
            f"--quorum={quorum}",
            "--data-dir=data",
            "--standbys=0",
            *options,
            *create_command(ENDLESS),
        )

    service, quorum = workspace.start_service(1)
    remaining, evicted = map(start_launcher, range(2))
    workspace.wait_for_event("saved", index=50)
    service.process.kill()
    evicted.process.terminate()
    assert evicted.wait_for_exit() == 143
    remaining.wait_for_matches("left an unfinished run")
    workspace.start_service(1, f"--listen={quorum}")
    start_launcher(1)
    wait_for_steps(quorum, 0)


def test_resumed_run_ends_on_a_step_that_only_acknowledgements_record(workspace):
    for group in range(3):
        workspace.set_flag(f"hold-step-10-{group}")
    launcher = workspace.start_command(*RUN, *create_command([10]))
    wait_for_events(workspace, "loop_ended", 3)
    pids = find_process_tree(launcher.process.pid)
    send_signal(pids, signal.SIGSTOP)
    send_signal(reversed(pids), signal.SIGKILL)
    wait_for_result(lambda: not any(map(is_alive, pids)), "the end of all processes")
    shutil.rmtree(workspace.directory / "data/service")
    resumed = workspace.run_command(*RUN, *create_command([5]))
    assert "the job finished at saved step 10" in resumed.stderr
    assert {event.index for event in workspace.get_events("loop_ended", final_step=5)} == {10}


def test_frozen_group_is_not_restarted_after_its_drain(workspace):
    launcher = workspace.start_command(*RUN, *create_command(ENDLESS))
    quorum = launcher.wait_for_address()
    wait_for_events(workspace, "saved", 50, group=2)
    os.kill(pid := workspace.wait_for_event("opened", group=2).pid, signal.SIGSTOP)
    wait_for_steps(quorum, 0, 1)
    workspace.run_command("drain", 2, "--force", f"--quorum={quorum}")
    os.kill(pid, signal.SIGKILL)
    assert launcher.wait_for_matches(r"group 2: .*; (not restarting|restarting)") == [
        "not restarting"
    ]


NO_RECORD = pytest.mark.xfail(
    strict=True, raises=subprocess.TimeoutExpired, reason="no reachable process or disk has the end"
)


@pytest.mark.parametrize("directory", ["data", pytest.param("own-disk", marks=NO_RECORD)])
def test_machine_that_missed_the_end_and_the_last_service_exits(workspace, directory):
    service, quorum = workspace.start_service(3)
    launchers = [start_machine(workspace, quorum, group, ENDLESS) for group in range(2)]
    late = start_machine(workspace, quorum, 2, ENDLESS, directory=directory)
    wait_for_events(workspace, "saved", 50, group=2)
    pids = find_process_tree(late.process.pid)
    send_signal(pids, signal.SIGSTOP)
    try:
        service.process.kill()  # The paused launcher's socket must not receive the final status.
        service.process.wait()
        service, _ = workspace.start_service(3, f"--listen={quorum}")
        wait_for_steps(quorum, 0, 1)
        workspace.set_flag("stop-0")
        assert [launcher.wait_for_exit() for launcher in launchers] == [0, 0]
        service.process.kill()
    finally:
        send_signal(pids, signal.SIGCONT)
    assert late.process.wait(4 * OUTAGE_CHECK_SECONDS) == 8
    assert "has finished without group 2" in late.stderr


def test_launcher_of_a_broken_program_gives_up_without_its_peer_and_the_service(workspace):
    service, quorum = workspace.start_service(1)
    options = (f"--quorum={quorum}", "--group-size=2", "--launcher-count=2", "--standbys=0")
    command = ("--", "sh", "-c", "until [ -e fail ]; do sleep 0.1; done; exit 3")
    peer, launcher = [
        workspace.start_command(
            "run", *options, f"--launcher-index={index}", "--connect-timeout=2", *command
        )
        for index in range(2)
    ]
    launcher.wait_for_matches("started rank 1")
    service.process.kill()
    peer.process.kill()
    workspace.set_flag("fail")
    assert launcher.wait_for_exit() == 8 and "exited with code 3" in launcher.stderr
