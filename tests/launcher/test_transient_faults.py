"""A launcher outlasts a fault that passes, or that concerns another job."""

import os
import signal
import sys
import time

import pytest
from launcher.commands import create_program_command, wait_for_steps
from launcher.test_run_end import create_command

from epochfence.group.dialer import DUPLICATE_TIMEOUT_SECONDS
from epochfence.launcher.policy import FailureHistory, find_crash_loop
from epochfence.launcher.watcher import StatusWatcher
from epochfence.protocol.status import LauncherStatus
from epochfence.transport.credentials import Credentials

TOKEN = "the-token-of-this-test"
COMMAND_WITHOUT_BACKOFF = """
import runpy
from epochfence.launcher import policy
policy.MAX_BACKOFF_SECONDS = 0.0
runpy.run_module("epochfence", run_name="__main__")
"""


def kill_service(launcher):
    os.kill(int(launcher.wait_for_matches(r"quorum service \(pid (\d+)")[-1]), signal.SIGKILL)


def test_recovering_service_does_not_turn_old_failures_into_start_failures():
    watcher, history = StatusWatcher((), Credentials("")), FailureHistory()
    for _ in range(3):
        history.record_failure("killed", 1.0, saved_step=20)
    for now, saved_step in enumerate([120, None]):
        status = LauncherStatus("job", True, saved_step, 2, 1, 1, frozenset(), {})
        watcher._record_status(status, now)
        assert find_crash_loop([history], watcher.saved_step) is None


def test_failures_at_the_start_of_a_resume_do_not_deny_its_saved_steps(workspace):
    workspace.run_command("run", "--data-dir=data", *create_command([3]))
    arguments = ("run", "--data-dir=data", "--", sys.executable, "-c", "raise OSError")
    launcher = workspace.start_program(sys.executable, "-c", COMMAND_WITHOUT_BACKOFF, *arguments)
    assert launcher.wait_for_exit() == 8
    assert "times before the job had resumed" in launcher.stderr


def test_service_is_restarted_until_its_directory_is_usable_again(workspace):
    arguments = ("run", "--data-dir=data", *create_program_command())
    launcher = workspace.start_program(sys.executable, "-c", COMMAND_WITHOUT_BACKOFF, *arguments)
    wait_for_steps(quorum := launcher.wait_for_address(), 0)
    directory = workspace.directory / "data/service"
    moved_directory = directory.rename(directory.with_name("moved"))
    directory.touch()
    kill_service(launcher)
    launcher.wait_for_matches(r"quorum service exited with code \d+; restarting", 11)
    directory.with_name("link").symlink_to(moved_directory)
    directory.with_name("link").replace(directory)
    wait_for_steps(quorum, 0)
    assert len(workspace.get_events("started")) == 1


def test_group_is_restarted_until_its_command_exists_again(workspace):
    (script := workspace.directory / "train").write_text('#!/bin/sh\nexec "$@"\n')
    script.chmod(0o755)
    arguments = ("--groups=3", "--", script, *create_program_command()[1:])
    launcher = workspace.start_command("run", *arguments)
    wait_for_steps(quorum := launcher.wait_for_address(), 0, 1, 2)
    moved_script = script.rename(script.with_name("moved"))
    os.kill(workspace.wait_for_event("started", group=2).pid, signal.SIGKILL)
    launcher.wait_for_matches("cannot start .*; restarting")
    moved_script.rename(script)
    wait_for_steps(quorum, 0, 1, 2)


def test_added_groups_wait_for_a_service_that_saves_no_step(workspace):
    service, quorum = workspace.start_service(1)
    run, program = ("run", f"--quorum={quorum}", "--standbys=0"), create_program_command()
    launcher = workspace.start_command(*run, "--group=1", *program)
    settings = {"QUORUM": quorum, "GROUP": 2, "RANK": 0, "RESTART_COUNT": 0}
    environment = {f"EPOCHFENCE_{name}": value for name, value in settings.items()}
    member = workspace.start_program(*program[1:], environment=environment)
    launcher.wait_for_matches("--group=1 is outside")
    service.wait_for_matches("group=2 is outside")
    time.sleep(DUPLICATE_TIMEOUT_SECONDS + 2)
    assert (launcher.process.poll(), member.process.poll()) == (None, None)

    workspace.start_command(*run, "--group=0", *program)  # Its steps show that the job has 1 group.
    assert (launcher.wait_for_exit(), member.wait_for_exit()) == (2, 1)


def test_service_of_another_job_at_the_first_address_is_skipped(workspace):
    addresses = []
    for name, token in (("other", TOKEN[::-1]), ("own", TOKEN)):
        serve = ("serve", "--groups=1", "--listen=127.0.0.1:0", f"--data-dir={name}")
        addresses.append(workspace.start_command(*serve, EPOCHFENCE_TOKEN=token).wait_for_address())
    quorum = f"--quorum={','.join(addresses)}"
    run = ("run", quorum, *create_program_command(steps=3))
    workspace.run_command("status", quorum, EPOCHFENCE_TOKEN=TOKEN)
    workspace.run_command(*run, EPOCHFENCE_TOKEN=TOKEN)
    assert [event.weight for event in workspace.get_events("finished")] == [-3]
    refused = workspace.run_command(*run, exit_code=4, EPOCHFENCE_TOKEN=TOKEN.upper())
    assert "rejected the token" in refused.stderr


@pytest.mark.parametrize("directory", ["data", "own"])
def test_group_that_froze_during_a_service_restart_is_restarted(workspace, directory):
    options = ("--groups=3", "--silence-timeout=3", "--data-dir=data")
    program = ("--", "env", f"EPOCHFENCE_DATA_DIR={directory}", *create_program_command()[1:])
    launcher = workspace.start_command("run", *options, *program)
    wait_for_steps(quorum := launcher.wait_for_address(), 0, 1, 2)
    time.sleep(1)  # The launcher receives a status in which its groups train.
    os.kill(workspace.wait_for_event("started", group=2).pid, signal.SIGSTOP)
    wait_for_steps(quorum, 0, 1)
    kill_service(launcher)
    if directory == "own":
        time.sleep(8)
        assert "did not reconnect" in launcher.stderr
    workspace.wait_for_event("started", group=2, restart_count=1)
    wait_for_steps(quorum, 0, 1, 2)


def test_program_that_closed_its_replica_outlasts_a_service_restart(workspace):
    program = (
        "--",
        "sh",
        "-c",
        '"$@"; echo closed; sleep 300',
        "sh",
        *create_program_command()[1:],
    )
    launcher = workspace.start_command("run", "--groups=3", "--silence-timeout=2", *program)
    wait_for_steps(quorum := launcher.wait_for_address(), 0, 1, 2)
    workspace.run_command("drain", 2, "--force", f"--quorum={quorum}")
    launcher.wait_for_matches("(?m)^closed$")
    kill_service(launcher)
    launcher.wait_for_matches("listening on", 2)
    wait_for_steps(quorum, 0, 1)
    time.sleep(4)
    assert len(workspace.get_events("started", group=2)) == 1
