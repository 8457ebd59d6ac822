"""Runs one command as a child subreaper, and kills all its descendants when it ends.

Standard input is a socket to the launcher. The launcher sends one JSON line with the command and
its environment, then signal numbers as single bytes. End of file, which also follows a SIGKILL of
the launcher, kills the command. The replies are the process id or an error, then the exit code.
This file runs as a script without site-packages, so that it starts in milliseconds.
"""

import ctypes
import fcntl
import json
import os
import signal
import subprocess
import sys
import threading
from contextlib import suppress

PR_SET_PDEATHSIG = 1
PR_SET_CHILD_SUBREAPER = 36
CONTROL_DESCRIPTOR = 0
JOB_SIGNALS = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP)


def _set_process_option(option: int, value: int) -> None:
    ctypes.CDLL(None).prctl(option, *map(ctypes.c_ulong, (value, 0, 0, 0)))


def _send_reply(value: int | str) -> None:
    with suppress(OSError):
        os.write(CONTROL_DESCRIPTOR, json.dumps(value).encode() + b"\n")


def _signal_process_group(pid: int, signal_number: int) -> None:
    with suppress(OSError):
        os.killpg(pid, signal_number)


def _kill_process_group_at_exit(pid: int) -> None:
    """Have the kernel kill process group `pid` when this process ends, even by SIGKILL.

    PR_SET_PDEATHSIG reaches only the child, which may be a shell. The end of a pipe with O_ASYNC
    signals its owner once the other end closes, and either end may close first.
    """
    for descriptor in os.pipe():
        fcntl.fcntl(descriptor, fcntl.F_SETOWN, -pid)
        fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGKILL)
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_ASYNC)


def _forward_signals(pid: int) -> None:
    with suppress(OSError):
        while data := os.read(CONTROL_DESCRIPTOR, 1):
            _signal_process_group(pid, data[0])
    _signal_process_group(pid, signal.SIGKILL)


def _kill_descendants() -> None:
    """Kill this process's children until it has none. Their orphans become its children."""
    with suppress(ChildProcessError):
        while True:
            while os.waitpid(-1, os.WNOHANG)[0]:
                pass
            for name in filter(str.isdecimal, os.listdir("/proc")):
                with suppress(OSError, IndexError), open(f"/proc/{name}/stat", "rb") as stat:
                    if int(stat.read().rpartition(b") ")[2].split()[1]) == os.getpid():
                        os.kill(int(name), signal.SIGKILL)
            os.wait()


def _run_command() -> None:
    # A scheduler signals every process of a job. Unlike SIG_IGN, a handler is not inherited.
    for signal_number in JOB_SIGNALS:
        signal.signal(signal_number, lambda *_: None)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # An inherited SIG_IGN discards exit codes.
    signal.pthread_sigmask(signal.SIG_UNBLOCK, JOB_SIGNALS)
    _set_process_option(PR_SET_CHILD_SUBREAPER, 1)
    if not (request := sys.stdin.buffer.readline()).endswith(b"\n"):
        return
    command, environment = json.loads(request)
    try:
        child = subprocess.Popen(
            command,
            env=environment,
            stdin=subprocess.DEVNULL,
            start_new_session=True,
            preexec_fn=lambda: _set_process_option(PR_SET_PDEATHSIG, signal.SIGKILL),
        )
    except OSError as error:
        _send_reply(error.strerror or str(error))
        return
    _kill_process_group_at_exit(child.pid)
    _send_reply(child.pid)
    threading.Thread(target=_forward_signals, args=(child.pid,), daemon=True).start()
    while (result := os.wait())[0] != child.pid:
        pass
    child.returncode = os.waitstatus_to_exitcode(result[1])
    _send_reply(child.returncode)
    _signal_process_group(child.pid, signal.SIGKILL)
    _kill_descendants()


if __name__ == "__main__":
    _run_command()
