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
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, asynccontextmanager, suppress
from pathlib import Path

from epochfence.errors import ConfigurationError
from epochfence.launcher.output import LineHandler, copy_lines
from epochfence.launcher.reaper import JOB_SIGNALS

REAPER_COMMAND = (sys.executable, "-I", "-S", str(Path(__file__).with_name("reaper.py")))
EPOCHFENCE_COMMAND = (sys.executable, "-P", "-m", "epochfence")
CLEANUP_TIMEOUT_SECONDS = 10.0
POLL_SECONDS = 0.005
EXECUTOR_THREAD_COUNT = 16
_blocked_copiers: list[threading.Thread] = []
"""Their processes have ended, but the reader of the standard output has not caught up."""


class ChildProcess:
    def __init__(
        self,
        pid: int,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        reaper: subprocess.Popen[bytes],
    ) -> None:
        self.pid, self._writer, self._reaper = pid, writer, reaper
        self.exited = asyncio.create_task(self._read_exit_code(reader))
        """The exit code, or the negated signal number."""

    @staticmethod
    async def _read_exit_code(reader: asyncio.StreamReader) -> int:
        with suppress(ConnectionError):
            if line := await reader.readline():
                return int(line)
        return -signal.SIGKILL  # The reaper was killed, and the kernel killed its child.

    def has_live_processes(self) -> bool:
        """The child or a descendant outlasts SIGKILL while it is in uninterruptible sleep."""
        return self._reaper.poll() is None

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


def create_event_loop() -> asyncio.AbstractEventLoop:
    """The threads of `asyncio.to_thread` start now, so that a later thread limit fails no call."""
    executor, barrier = ThreadPoolExecutor(EXECUTOR_THREAD_COUNT), threading.Event()
    try:
        for _ in range(EXECUTOR_THREAD_COUNT):
            executor.submit(barrier.wait)
    finally:
        barrier.set()
    loop = asyncio.new_event_loop()
    loop.set_default_executor(executor)
    return loop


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


def _start_copier(
    writers: ExitStack, handle_lines: LineHandler, line_ends: bytes
) -> tuple[threading.Thread, int, int]:
    """Return a thread that copies a new pipe, and its descriptors. `writers` closes the second."""
    reader, writer = os.pipe()
    writers.callback(os.close, writer)
    copier = threading.Thread(
        target=copy_lines, args=(reader, handle_lines, line_ends), daemon=True
    )
    try:
        copier.start()
    except RuntimeError:
        os.close(reader)
        raise
    return copier, reader, writer


def _start_reaper(
    handle_stdout: LineHandler, handle_stderr: LineHandler
) -> tuple[subprocess.Popen[bytes], socket.socket, list[threading.Thread], int]:
    """Return the reaper, its control socket, the output copiers and the reader of its stdout."""
    with ExitStack() as stack, ExitStack() as cleanup:
        control, reaper_control = socket.socketpair()
        cleanup.enter_context(control)
        stack.enter_context(reaper_control)
        stdout_copier, stdout_reader, stdout = _start_copier(stack, handle_stdout, b"\n")
        # Progress bars on stderr end their lines with a carriage return.
        stderr_copier, _, stderr = _start_copier(stack, handle_stderr, b"\n\r")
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
        cleanup.pop_all()
    return reaper, control, [stdout_copier, stderr_copier], stdout_reader


@asynccontextmanager
async def start_process(
    command: Sequence[str],
    environment: Mapping[str, str],
    handle_stdout: LineHandler,
    handle_stderr: LineHandler,
) -> AsyncIterator[ChildProcess]:
    """Leaving the context kills the process and its descendants, and flushes their output."""
    try:
        reaper, control, copiers, stdout_reader = _start_reaper(handle_stdout, handle_stderr)
    except (OSError, RuntimeError) as error:  # As at a limit on threads, files or memory.
        raise ConfigurationError(f"cannot start {command[0]!r}: {error}") from error
    writer = None
    try:
        reader, writer = await asyncio.open_connection(sock=control)
        writer.write(json.dumps([list(command), dict(environment)]).encode() + b"\n")
        reply = json.loads(await reader.readline() or '"its reaper process ended"')
        if isinstance(reply, str):
            raise ConfigurationError(f"cannot start {command[0]!r}: {reply}")
        yield ChildProcess(reply, reader, writer, reaper)
    finally:
        (writer or control).close()
        await _wait_for_cleanup(reaper, copiers)
        if copiers[0].is_alive() and not _has_writer(stdout_reader):
            _blocked_copiers.append(copiers[0])
