"""Signals, leftover processes and the members' output."""

import os
import signal
import sys
import time

import pytest
from jobs.support import wait_for_result
from launcher.commands import create_program_command, is_alive, wait_for_steps


def test_reused_id_is_no_process_of_the_workspace(workspace):
    program = "import threading as t, time; t.Thread(target=time.sleep, args=[99]).start()"
    pid = workspace.start_program(sys.executable, "-c", program).process.pid
    (thread_id,) = wait_for_result(lambda: set(os.listdir(f"/proc/{pid}/task")) - {str(pid)})
    assert is_alive(pid) and not is_alive(int(thread_id)) and not is_alive(os.getpid())


def test_process_with_another_working_directory_is_alive(workspace):
    program = "import os, time; os.chdir('/'); print('moved', flush=True); time.sleep(999)"
    command = workspace.start_program(sys.executable, "-c", program)
    command.wait_for_matches("moved")
    assert is_alive(command.process.pid)


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGKILL])
def test_signal_leaves_no_process(workspace, number):
    launcher = workspace.start_command(
        "run", "--groups=2", *create_program_command(has_daemon=True)
    )
    wait_for_steps(launcher.wait_for_address(), 0, 1)
    pids = launcher.get_child_pids() + [event.daemon for event in workspace.get_events("started")]
    assert sum(map(is_alive, pids)) == 5
    launcher.process.send_signal(number)
    if number == signal.SIGKILL:
        wait_for_result(lambda: not any(map(is_alive, pids)), "the exit of all descendants")
        return
    assert launcher.wait_for_exit() == 128 + number
    assert not any(map(is_alive, pids))
    assert "group 0 was drained" in launcher.stderr
    assert "group 1 was drained" in launcher.stderr


@pytest.mark.parametrize(("drain_timeout", "signals"), [(0.5, 1), (3600, 2)])
def test_member_that_ignores_sigterm_is_killed(workspace, drain_timeout, signals):
    workspace.set_flag("block-start-0")
    program = create_program_command(ignores_sigterm=True)
    launcher = workspace.start_command("run", f"--drain-timeout={drain_timeout}", *program)
    member = workspace.wait_for_event("started")
    for _ in range(signals):
        launcher.process.terminate()
        launcher.wait_for_matches("received SIGTERM")
    assert launcher.wait_for_exit() == 128 + signal.SIGTERM
    assert not is_alive(member.pid)


def test_lines_are_whole_and_stdout_is_unmodified(workspace):
    script = """
import os, sys
digit = os.environ["EPOCHFENCE_GROUP"].encode()
for _ in range(20):
    for _ in range(10):
        os.write(1, digit * 10_000)
    os.write(1, b"\\n")
os.write(2, b"unterminated")
"""
    options = ("--groups=3", "--allow-no-replica")
    launcher = workspace.run_command("run", *options, "--", sys.executable, "-c", script)
    assert sorted(launcher.stdout.splitlines()) == sorted([d * 100_000 for d in "012"] * 20)
    assert "[group 2 rank 0] unterminated\n" in launcher.stderr


def test_prefix_and_thread_count(workspace):
    command = ("--", "sh", "-c", "echo $OMP_NUM_THREADS")
    assert int(workspace.run_command("run", *command).stdout) >= 1
    launcher = workspace.run_command("run", "--prefix=all", *command, OMP_NUM_THREADS=77)
    assert launcher.stdout == "[group 0 rank 0] 77\n"


def test_command_that_the_kernel_cannot_execute(workspace):
    (script := workspace.directory / "train").write_text("#!/missing/python\n")
    script.chmod(0o755)
    launcher = workspace.run_command("run", "--", script, exit_code=2)
    assert "cannot start" in launcher.stderr.splitlines()[-1]
    assert not any(map(is_alive, launcher.get_child_pids()))


def test_slow_reader_gets_every_line(workspace):
    launcher = (
        "import runpy; from epochfence.launcher import process; "
        "process.CLEANUP_TIMEOUT_SECONDS = 0.5; runpy.run_module('epochfence', run_name='__main__')"
    )
    # The output exceeds one pipe, but not two.
    script = '"$0" -c "$1" run -- seq 20000 | (until [ -e read ]; do sleep 0.1; done; wc -l)'
    pipeline = workspace.start_program("sh", "-c", script, sys.executable, launcher)
    try:
        pipeline.wait_for_matches("started rank 0")
        wait_for_result(lambda: not any(map(is_alive, pipeline.get_child_pids())), "their exits")
        time.sleep(2)
    finally:
        workspace.set_flag("read")
    assert pipeline.wait_for_exit() == 0 and int(pipeline.stdout) == 20000
