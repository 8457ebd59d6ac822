"""A child process that leaves no descendant behind."""

import asyncio
import json
import os
import select
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import AsyncIterator, Mapping, Sequence
from contextlib import ExitStack, asynccontextmanager, suppress
from pathlib import Path

from epochfence.errors import ConfigurationError
from epochfence.launcher.output import LineHandler, copy_lines
from epochfence.launcher.reaper import JOB_SIGNALS

REAPER_COMMAND = (sys.executable, "-I", "-S", str(Path(__file__).with_name("reaper.py")))
EPOCHFENCE_COMMAND = (sys.executable, "-P", "-m", "epochfence")
CLEANUP_TIMEOUT_SECONDS = 10.0
POLL_SECONDS = 0.005
_blocked_copiers: list[threading.Thread] = []
"""Their processes have ended, but the reader of the standard output has not caught up."""


class ChildProcess:
    def __init__(
        self, pid: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self.pid, self._writer = pid, writer
        self.exited = asyncio.create_task(self._read_exit_code(reader))
        """The exit code, or the negated signal number."""

    @staticmethod
    async def _read_exit_code(reader: asyncio.StreamReader) -> int:
        with suppress(ConnectionError):
            if line := await reader.readline():
                return int(line)
        return -signal.SIGKILL  # The reaper was killed, and the kernel killed its child.

    def send_signal(self, signal_number: int) -> None:
        """Signal the child's process group."""
        if not self.exited.done():
            self._writer.write(bytes([signal_number]))

    async def wait_for_exit(self) -> int:
        return await asyncio.shield(self.exited)


def describe_exit(exit_code: int) -> str:
    if exit_code >= 0:
        return f"exited with code {exit_code}"
    return f"was killed by signal {-exit_code} ({signal.strsignal(-exit_code)})"


def has_pending_output() -> bool:
    return any(copier.is_alive() for copier in _blocked_copiers)


def _has_writer(pipe_descriptor: int) -> bool:
    poller = select.poll()
    poller.register(pipe_descriptor, select.POLLHUP)
    return not poller.poll(0)


async def _wait_for_cleanup(
    reaper: subprocess.Popen[bytes], copiers: list[threading.Thread]
) -> None:
    """The timeout covers a process in uninterruptible sleep, and a blocked standard output."""
    deadline = time.monotonic() + CLEANUP_TIMEOUT_SECONDS
    cancellation: asyncio.CancelledError | None = None
    while time.monotonic() < deadline and (
        reaper.poll() is None or any(copier.is_alive() for copier in copiers)
    ):
        try:
            await asyncio.sleep(POLL_SECONDS)
        except asyncio.CancelledError as error:
            cancellation = error
    if cancellation:
        raise cancellation


@asynccontextmanager
async def start_process(
    command: Sequence[str],
    environment: Mapping[str, str],
    handle_stdout: LineHandler,
    handle_stderr: LineHandler,
) -> AsyncIterator[ChildProcess]:
    """Leaving the context kills the process and its descendants, and flushes their output."""
    control, reaper_control = socket.socketpair()
    (stdout_reader, stdout_writer), (stderr_reader, stderr_writer) = os.pipe(), os.pipe()
    # Progress bars on stderr end their lines with a carriage return.
    streams = (stdout_reader, handle_stdout, b"\n"), (stderr_reader, handle_stderr, b"\n\r")
    copiers = [threading.Thread(target=copy_lines, args=stream, daemon=True) for stream in streams]
    for copier in copiers:
        copier.start()
    with (
        reaper_control,
        open(stdout_writer, "wb") as stdout,
        open(stderr_writer, "wb") as stderr,
        ExitStack() as stack,
    ):
        # The reaper inherits the mask, so a signal cannot end it before it has its handlers.
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, JOB_SIGNALS)
        stack.callback(signal.pthread_sigmask, signal.SIG_SETMASK, mask)
        reaper = subprocess.Popen(
            REAPER_COMMAND,
            stdin=reaper_control.fileno(),
            stdout=stdout,
            stderr=stderr,
            start_new_session=True,
        )
    writer = None
    try:
        reader, writer = await asyncio.open_connection(sock=control)
        writer.write(json.dumps([list(command), dict(environment)]).encode() + b"\n")
        reply = json.loads(await reader.readline() or '"its reaper process ended"')
        if isinstance(reply, str):
            raise ConfigurationError(f"cannot start {command[0]!r}: {reply}")
        yield ChildProcess(reply, reader, writer)
    finally:
        (writer or control).close()
        await _wait_for_cleanup(reaper, copiers)
        if copiers[0].is_alive() and not _has_writer(stdout_reader):
            _blocked_copiers.append(copiers[0])
