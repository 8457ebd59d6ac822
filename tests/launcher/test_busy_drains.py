"""Drains of a group whose program is busy or hung."""

import os
import signal
import sys
import time

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from launcher.commands import wait_for_result, wait_for_steps

from epochfence.protocol.records import parse_addresses
from epochfence.transport.client import fetch_status

PROGRAM = """
import os, signal, sys, time, numpy as np
from contextlib import nullcontext, suppress
from epochfence import Replica

def is_step_blocked(step_index):
    # The first rank decides for its sibling, since the flag may be set between their checks.
    with suppress(FileExistsError):
        os.symlink(str(os.path.exists("busy")), f"is-blocked-{step_index}")
    return os.readlink(f"is-blocked-{step_index}") == "True"

state = {"weights": np.zeros(1)}
with Replica(state, lambda *_: None) as replica:
    is_selected = replica.settings.group == 1 and (replica.settings.rank or "group" in sys.argv)
    try:
        for step in replica.iter_steps(10**6):
            time.sleep(0.02)
            if os.path.exists("stop"):
                replica.request_stop()
            if is_selected and is_step_blocked(step.index):
                print(f"computation is blocked in step {step.index}", flush=True)
                if "sigterm" in sys.argv:
                    signal.raise_signal(signal.SIGTERM)
                with replica.extend_deadline(600) if "extend" in sys.argv else nullcontext():
                    while not os.path.exists("resume"):
                        time.sleep(0.02)
            replica.submit_gradients(state)
    finally:
        if is_selected:
            time.sleep(6)
            assert not os.path.exists("fail-cleanup")
            print("cleanup has ended")
"""


def drain_busy_group(workspace, case, *options):
    options = ("--groups=2", "--min-replicas=1", "--group-size=2", *options)
    run = workspace.start_command("run", *options, "--", sys.executable, "-c", PROGRAM, case)
    wait_for_steps(quorum := run.wait_for_address(), 0, 1)
    workspace.set_flag("busy")
    run.wait_for_matches("computation is blocked")
    workspace.run_command("drain", 1, "--force", f"--quorum={quorum}")
    workspace.set_flag("stop")
    return run


def test_hung_rank_is_ended_after_its_drained_leader_has_exited(workspace):
    run = drain_busy_group(workspace, "rank", "--silence-timeout=3")
    assert run.wait_for_exit() == 0
    assert "after its drain; not restarting, since it was drained" in run.stderr


def test_drained_group_that_is_killed_after_the_end_of_the_job_is_no_failure(workspace):
    run = drain_busy_group(workspace, "group", "--progress-timeout=10")
    assert run.wait_for_exit() == 0
    assert "as hung; not restarting, since it was drained" in run.stderr


def test_cleanup_of_a_rank_may_outlast_its_drained_leader(workspace):
    run = drain_busy_group(workspace, "rank", "--silence-timeout=3")
    workspace.set_flag("resume")
    assert run.wait_for_exit() == 0
    assert "cleanup has ended" in run.stdout


def test_exception_in_the_cleanup_of_a_drained_group_is_reported(workspace):
    workspace.set_flag("fail-cleanup")
    run = drain_busy_group(workspace, "rank")
    workspace.set_flag("resume")
    assert run.wait_for_exit() == 8


@pytest.mark.parametrize("case", ["rank", "group"])
def test_hung_group_is_ended_after_a_sigterm(workspace, case):
    options = ("--groups=2", "--min-replicas=1", "--group-size=2")
    timeouts = ("--silence-timeout=3", "--progress-timeout=10")
    program = (sys.executable, "-c", PROGRAM, case, "sigterm")
    run = workspace.start_command("run", *options, *timeouts, "--", *program)
    wait_for_steps(run.wait_for_address(), 0, 1)
    workspace.set_flag("busy")
    run.wait_for_matches("not restarting, since it was drained")
    workspace.set_flag("stop")
    assert run.wait_for_exit() == 0


def start_blocked_drain(workspace, run, quorum):
    wait_for_steps(quorum, 0, 1)
    workspace.set_flag("busy")
    index = int(run.wait_for_matches(r"computation is blocked in step (\d+)")[0])
    addresses = parse_addresses(quorum)
    wait_for_result(lambda: fetch_status(addresses).saved_step == index - 1, "the previous commit")
    drain = workspace.start_command("drain", 0, "--force", f"--quorum={quorum}")
    wait_for_result(lambda: fetch_status(addresses).group_details[0].state == "draining", "a drain")
    return drain


def restart_service(workspace, service, quorum):
    service.process.kill()
    service.process.wait()
    return workspace.start_service(2, "--min-replicas=1", f"--listen={quorum}")[0]


def test_confirmed_drain_outlasts_a_service_restart(workspace):
    service, quorum = workspace.start_service(2, "--min-replicas=1")
    options = (f"--quorum={quorum}", "--group-size=2", "--launcher-count=4", "--standbys=0")
    program = ("--", sys.executable, "-c", PROGRAM, "group")
    launchers = [
        workspace.start_command("run", *options, f"--launcher-index={index}", *program)
        for index in range(4)
    ]
    wait_for_steps(quorum, 0, 1)
    workspace.set_flag("busy")
    for launcher in launchers[2:]:
        launcher.wait_for_matches("computation is blocked")
    workspace.run_command("drain", 1, "--force", f"--quorum={quorum}")
    time.sleep(1)  # The launchers receive a status several times per second.
    restart_service(workspace, service, quorum)
    workspace.set_flag("resume")
    assert [launcher.wait_for_exit() for launcher in launchers[2:]] == [0, 0]


@parametrize_trigger("is_killed", False, True, "only the term's memory had the confirmation")
def test_launcher_that_missed_the_confirmation_of_a_drain_exits(workspace, is_killed):
    service, quorum = workspace.start_service(2, "--min-replicas=1")
    options = (f"--quorum={quorum}", "--group-size=2", "--launcher-count=4", "--standbys=0")
    program = ("--", sys.executable, "-c", PROGRAM, "group")
    drained = [
        workspace.start_command("run", *options, f"--launcher-index={index}", *program)
        for index in range(4)
    ][2:]
    wait_for_steps(quorum, 0, 1)
    pids = [int(each.wait_for_matches(r"started rank \d \(pid (\d+)\)")[0]) for each in drained]
    for launcher in drained:
        launcher.process.send_signal(signal.SIGSTOP)
    service = restart_service(workspace, service, quorum)  # This closes their subscriptions.
    wait_for_steps(quorum, 0, 1)
    if is_killed:  # The programs must not raise MemberReleased.
        workspace.set_flag("busy")
        paths = workspace.directory.glob
        wait_for_result(lambda: "True" in map(os.readlink, paths("is-blocked-*")), "a blocked step")
    workspace.run_command("drain", 1, "--force", f"--quorum={quorum}")
    for pid in pids if is_killed else ():
        os.kill(pid, signal.SIGKILL)
    restart_service(workspace, service, quorum)
    wait_for_steps(quorum, 0)
    for launcher in drained:
        launcher.process.send_signal(signal.SIGCONT)
    for launcher in drained:
        wait_for_result(
            lambda each=launcher: each.process.poll() is not None or "; restarting" in each.stderr
        )
        check_promise("; restarting" not in launcher.stderr, launcher.stderr)
        assert launcher.wait_for_exit() == 0


def test_drain_command_waits_through_a_service_restart(workspace):
    service, quorum = workspace.start_service(2, "--min-replicas=1")
    program = ("--", sys.executable, "-c", PROGRAM, "group", "extend")
    run = workspace.start_command("run", f"--quorum={quorum}", "--standbys=0", *program)
    drain = start_blocked_drain(workspace, run, quorum)
    restart_service(workspace, service, quorum)
    workspace.set_flag("resume")
    assert drain.wait_for_exit() == 0
    assert "group 0 was drained" in drain.stdout
    wait_for_steps(quorum, 1)


def test_drain_command_follows_the_takeover_from_a_frozen_service(workspace):
    service, quorum = workspace.start_service(2, "--min-replicas=1")
    standby = workspace.start_command(
        "serve", "--standby", f"--quorum={quorum}", "--listen=127.0.0.1:0", "--data-dir=standby"
    ).wait_for_address()
    program = ("--", sys.executable, "-c", PROGRAM, "group", "extend")
    run = workspace.start_command("run", f"--quorum={quorum},{standby}", "--standbys=0", *program)
    drain = start_blocked_drain(workspace, run, f"{quorum},{standby}")
    service.process.send_signal(signal.SIGSTOP)
    workspace.set_flag("resume")
    assert drain.wait_for_exit() == 0
