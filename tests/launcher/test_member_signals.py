"""Which launchers exit after SIGTERM to members, and after a stop that follows a machine's loss."""

import asyncio
import math
import os
import signal
import subprocess
import sys
from contextlib import closing, suppress
from types import SimpleNamespace

import pytest
from jobs.known_issues import check_promise, mark_known_issue, parametrize_trigger
from launcher.commands import wait_for_result, wait_for_steps
from launcher.test_foreign_faults import create_watcher
from launcher.test_known_outage_stalls import create_settings

from epochfence.launcher.group import GroupSupervisor
from epochfence.launcher.job import Launcher
from epochfence.launcher.placement import Assignment
from epochfence.launcher.policy import CONNECTED_STATES
from epochfence.protocol.records import parse_addresses
from epochfence.protocol.service_messages import CommandResult
from epochfence.system.program_file import ProgramState, write_program_state
from epochfence.transport.client import fetch_status

WAITING = "waiting for the group's other launchers"
PROGRAM = """
import atexit, os, time
from contextlib import suppress
import numpy as np
from epochfence import Replica

@atexit.register
def wait_before_exit():
    if os.path.exists("hold-exit") and os.environ["EPOCHFENCE_RANK"] == "1":
        print("the Replica is closed")
        time.sleep(300)

def is_crash_step(step_index):
    # The first process decides for all, since a group that has submitted does not compute again.
    with suppress(FileExistsError):
        os.symlink(str(os.path.exists("crash")), f"is-crash-step-{step_index}")
    return os.readlink(f"is-crash-step-{step_index}") == "True"

with Replica({"weights": np.zeros(4, np.float32)}, lambda *arguments: None) as replica:
    for step in replica.iter_steps(10**6):
        assert not is_crash_step(step.index)
        time.sleep(0.02)
        replica.submit_gradients({"weights": np.ones(4, np.float32)})
"""
COMMAND = ("--", sys.executable, "-c", PROGRAM)
SHORT_IDLE_TIMEOUT = """
import runpy
from epochfence.launcher import job
job.IDLE_SERVICE_SECONDS = 1.0
runpy.run_module("epochfence", run_name="__main__")
"""


def start_launchers(workspace, *options):
    """Return the quorum, and the launchers of two groups of two ranks."""
    _, quorum = workspace.start_service(2, "--min-replicas=1", "--heartbeat-timeout=10")
    options += (f"--quorum={quorum}", "--group-size=2", "--launcher-count=4", "--standbys=0")
    launchers = [
        workspace.start_command("run", *options, f"--launcher-index={index}", *COMMAND)
        for index in range(4)
    ]
    wait_for_steps(quorum, 0, 1)
    return quorum, launchers


def terminate_member(launcher):
    os.kill(launcher.get_child_pids()[-1], signal.SIGTERM)


def wait_for_exit_or_restart(launcher):
    """Return the exit code, or None if the launcher restarts its rank."""
    wait_for_result(
        lambda: launcher.process.poll() is not None or "; restarting" in launcher.stderr
    )
    return None if "; restarting" in launcher.stderr else launcher.process.poll()


def test_signal_after_the_close_of_the_replica_ends_the_launcher(workspace):
    _, (*_, first, second) = start_launchers(workspace)
    workspace.set_flag("hold-exit")
    terminate_member(first)
    second.wait_for_matches("the Replica is closed")
    assert first.wait_for_exit() == 0
    terminate_member(second)
    assert wait_for_exit_or_restart(second) == 0


def test_all_launchers_exit_once_signals_have_drained_all_groups(workspace):
    _, launchers = start_launchers(workspace)
    terminate_member(launchers[0])
    launchers[1].wait_for_matches(WAITING, 2)
    terminate_member(launchers[3])
    assert [launcher.wait_for_exit() for launcher in launchers] == [0] * 4


@pytest.mark.parametrize("target", ["member", "launcher"])
@pytest.mark.parametrize("signalled_index", [2, 3])
def test_signal_on_another_machine_is_not_counted_as_a_restart(workspace, signalled_index, target):
    _, launchers = start_launchers(workspace, "--max-restarts=0")
    signalled, sibling = launchers[signalled_index], launchers[5 - signalled_index]
    if target == "member":
        terminate_member(signalled)
    else:
        signalled.process.terminate()
    assert wait_for_exit_or_restart(sibling) is None
    sibling.wait_for_matches(WAITING, 2)


@parametrize_trigger("scope", "group", "rank", "only a rendezvous shows whose rank was signalled")
def test_launcher_outlasts_a_signal_to_a_member_on_another_machine(workspace, scope):
    _, (*_, signalled, sibling) = start_launchers(workspace, f"--restart-scope={scope}")
    terminate_member(signalled)
    check_promise(wait_for_exit_or_restart(sibling) is None, sibling.stderr)


@pytest.mark.parametrize("cause", ["signal", "crash"])
def test_drained_service_launcher_exits_after_the_other_launchers(workspace, cause):
    options = ("--groups=3", "--listen=127.0.0.1:0", "--min-replicas=1", "--heartbeat-timeout=10")
    first = workspace.start_program(
        sys.executable, "-c", SHORT_IDLE_TIMEOUT, "run", "--group=0", *options, *COMMAND
    )
    quorum = first.wait_for_address()
    options = (f"--quorum={quorum}", "--standbys=0", "--max-restarts=0")
    last, lost = (
        workspace.start_command("run", *options, f"--group={group}", *COMMAND) for group in (1, 2)
    )
    wait_for_steps(quorum, 0, 1, 2)
    workspace.run_command("drain", 0, "--force", f"--quorum={quorum}")
    first.wait_for_matches("keeping the quorum service")
    lost.process.kill()
    wait_for_steps(quorum, 1)
    if cause == "signal":
        last.process.terminate()
    else:
        workspace.set_flag("crash")
    has_checkpoint = first.wait_for_exit() == 0
    assert has_checkpoint or (cause == "crash" and "has no checkpoint" in first.stderr)


@mark_known_issue("a group that waits for --min-replicas fails no more")
def test_last_launcher_of_a_crash_loop_gives_up(workspace):
    _, quorum = workspace.start_service(2, "--min-replicas=2")
    options = (f"--quorum={quorum}", "--standbys=0")
    first = workspace.start_command("run", *options, "--group=0", "--max-restarts=0", *COMMAND)
    last = workspace.start_command("run", *options, "--group=1", *COMMAND)
    wait_for_steps(quorum, 0, 1)
    workspace.set_flag("crash")
    assert first.wait_for_exit() == 8
    with suppress(subprocess.TimeoutExpired):
        last.process.wait(3)
    check_promise(last.process.poll() == 8)


def test_drained_program_has_opened_a_replica_although_no_status_showed_it():
    settings, watcher = create_settings(), create_watcher("training")
    assignment = Assignment(0, range(1), 0)
    group = GroupSupervisor(
        settings, assignment, {}, watcher, "", has_leader=True, has_remote_ranks=False
    )
    with closing(group):
        write_program_state(group._program_files[0].path, ProgramState(is_released=True))
        group._check_replica_use()


@pytest.mark.parametrize(
    ("program", "expected_signals"),
    [
        (ProgramState(is_signalled=True, is_released=True), []),
        (ProgramState(is_signalled=True, is_open=True), [signal.SIGTERM]),
        (ProgramState(), [signal.SIGTERM]),
    ],
)
def test_launcher_sends_no_second_signal_to_a_rank_in_its_cleanup(program, expected_signals):
    """A scheduler has signalled both, and the rank's drain has preceded the launcher's."""

    async def send_command(command, timeout):
        return CommandResult(False, "group 0 is not connected")

    watcher = SimpleNamespace(
        refresh_status=lambda: asyncio.sleep(0), requested_at=math.inf, send_command=send_command
    )
    settings, assignment, signals = create_settings(), Assignment(0, range(1), 0), []
    group = GroupSupervisor(
        settings, assignment, {}, watcher, "", has_leader=True, has_remote_ranks=False
    )
    group._processes[0] = SimpleNamespace(send_signal=signals.append)
    with closing(group):
        write_program_state(group._program_files[0].path, program)
        asyncio.run(group.drain_ranks(None))
    assert signals == expected_signals


SINGLE_SIGNAL = mark_known_issue("a rank that has exited before its signal looks unsignalled")


@pytest.mark.parametrize(
    ("group_count", "is_pooled"),
    [
        (2, False),
        pytest.param(1, False, marks=SINGLE_SIGNAL),
        pytest.param(2, True, marks=SINGLE_SIGNAL),
    ],
)
def test_launcher_awaits_no_replacement_after_signals_to_all_members(group_count, is_pooled):
    class WaitingGroup:
        group, is_awaiting_signalled_sibling = 0, True

    async def check_waiting_group():
        group, task = WaitingGroup(), asyncio.create_task(asyncio.Event().wait())
        launcher = SimpleNamespace(
            _settings=create_settings(pool=is_pooled or None),
            _watcher=SimpleNamespace(peers=SimpleNamespace(drained_group_count=group_count)),
            _get_status=lambda: SimpleNamespace(group_count=group_count),
            _groups={group: task},
        )
        Launcher._cancel_groups_of_drained_job(launcher, [group])
        return task.cancelling()

    check_promise(asyncio.run(check_waiting_group()))


@mark_known_issue("a drain needs a connected group")
def test_drain_ends_a_launcher_that_awaits_the_replacement_of_a_signalled_member(workspace):
    quorum, (*_, signalled, sibling) = start_launchers(workspace)
    terminate_member(signalled)
    sibling.wait_for_matches(WAITING, 2)
    assert signalled.wait_for_exit() == 0
    addresses = parse_addresses(quorum)
    wait_for_result(lambda: fetch_status(addresses).group_details[1].state not in CONNECTED_STATES)
    drain = workspace.start_command("drain", 1, "--force", f"--quorum={quorum}")
    drain.wait_for_exit()
    check_promise("group 1 is not connected" not in drain.stderr, drain.stderr)
    assert sibling.wait_for_exit() == 0
