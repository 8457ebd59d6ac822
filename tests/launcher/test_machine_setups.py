"""Options, wrappers and signals with which schedulers and operators run a launcher."""

import os
import signal
import sys
import time

import pytest
from jobs.known_issues import check_promise, mark_known_issue
from launcher.commands import EPOCHFENCE, create_program_command, is_alive, wait_for_steps


def test_launcher_count_needs_a_quorum(workspace):
    options = ("--groups=3", "--launcher-index=0", "--launcher-count=3", "--listen=127.0.0.1:0")
    launcher = workspace.run_command("run", *options, "--", "true", exit_code=2)
    assert "--launcher-count=3 needs --quorum" in launcher.stderr


def test_standbys_of_two_jobs_have_separate_default_directories(workspace):
    for name in ("first", "second"):
        _, quorum = workspace.start_service(2, f"--data-dir={name}")
        arguments = (f"--quorum={quorum}", "--group=1", *create_program_command())
        workspace.start_command("run", *arguments).wait_for_matches("standby: listening|without a")
    assert len(list(workspace.directory.glob(".epochfence/**/standby-1"))) == 2


def test_signal_in_a_long_step_gives_the_signal_exit_code_without_an_export(workspace):
    options = ("--groups=2", "--export-dir=exports", "--drain-timeout=0.5")
    launcher = workspace.start_command("run", *options, *create_program_command())
    wait_for_steps(launcher.wait_for_address(), 0, 1)
    for group in range(2):
        workspace.set_flag(f"pause-{group}")
    workspace.wait_for_event("paused")
    launcher.process.terminate()
    assert launcher.wait_for_exit() == 128 + signal.SIGTERM
    assert "job finished" not in launcher.stderr and "to resume" in launcher.stderr.splitlines()[-1]


@pytest.mark.parametrize(
    "prefix",
    ["", pytest.param("setsid", marks=mark_known_issue("it left the process group"))],
)
def test_child_of_a_wrapper_ends_with_a_killed_launcher_and_reaper(workspace, prefix):
    script = f"{prefix} sh -c 'echo $0,$$; exec sleep 90' $PPID & wait"
    launcher = workspace.start_command("run", "--", "sh", "-c", script)
    launcher.wait_for_matches("started rank 0")
    reaper_pid, child_pid = map(int, launcher.wait_for_matches(r"(?m)^(\d+),(\d+)$")[0])
    launcher.process.send_signal(signal.SIGSTOP)
    for pid in (reaper_pid, launcher.process.pid):
        os.kill(pid, signal.SIGKILL)
    deadline = time.monotonic() + (2 if prefix else 60)
    while is_alive(child_pid) and time.monotonic() < deadline:
        time.sleep(0.02)
    if has_survived := is_alive(child_pid):
        os.kill(child_pid, signal.SIGKILL)
    check_promise(not has_survived)


def test_launcher_that_inherits_an_ignored_sigchld_reads_exit_codes(workspace):
    script = (
        "import os, signal, sys; signal.signal(signal.SIGCHLD, signal.SIG_IGN); "
        "os.execv(sys.argv[1], sys.argv[1:])"
    )
    command = (sys.executable, "-c", script, *EPOCHFENCE, "run", "--", "true")
    assert workspace.start_program(*command).wait_for_exit() == 0
