"""Supervises the quorum service and the periodic exporter, each as its own process."""

import asyncio
import logging
import os
import signal
import tempfile
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

from epochfence.errors import ConfigurationError, StorageError
from epochfence.launcher.errors import CommandError, ExitCode
from epochfence.launcher.output import STDERR, create_line_writer
from epochfence.launcher.policy import FailureHistory
from epochfence.launcher.process import (
    EPOCHFENCE_COMMAND,
    ChildProcess,
    describe_exit,
    start_process,
)
from epochfence.launcher.settings import LauncherSettings, ServiceSettings
from epochfence.launcher.shutdown import SERVICE_SHUTDOWN_SIGNAL, SERVICE_STOP_SIGNAL
from epochfence.protocol.records import parse_address

logger = logging.getLogger(__name__)
LISTENING_PREFIX = "listening on "
DASHBOARD_PREFIX = "dashboard on "
STOP_TIMEOUT_SECONDS = 2.0


async def _wait_or_terminate(process: ChildProcess, stop_signal: int = signal.SIGTERM) -> int:
    """Return the exit code. On cancellation, the process gets time for a clean exit."""
    try:
        return await process.wait_for_exit()
    finally:
        process.send_signal(stop_signal)
        with suppress(TimeoutError):
            await asyncio.wait_for(process.wait_for_exit(), STOP_TIMEOUT_SECONDS)


class ServiceSupervisor:
    def __init__(
        self, settings: LauncherSettings, service: ServiceSettings, name: str = "quorum service"
    ) -> None:
        self._name = name
        self._settings, self._arguments = settings, service.arguments
        self.address, self._http = service.listen, service.http
        self.listening = asyncio.Event()
        self._process: ChildProcess | None = None

    def start_shutdown(self) -> None:
        if self._process:
            self._process.send_signal(SERVICE_SHUTDOWN_SIGNAL)

    def _parse_output(self, lines: bytes) -> None:
        """Keep the ports of the first start for all later starts."""
        for line in lines.decode(errors="replace").splitlines():
            if line.startswith(LISTENING_PREFIX):
                self.address = parse_address(line.removeprefix(LISTENING_PREFIX))
                self.listening.set()
            elif line.startswith(DASHBOARD_PREFIX):
                self._http = parse_address(line.partition("://")[2])
            logger.info("%s: %s", self._name, line)

    async def _run_service(self) -> int:
        command = [
            *EPOCHFENCE_COMMAND,
            "serve",
            "--supervised",
            f"--listen={self.address}",
            *self._arguments,
        ]
        command += [f"--http={self._http}"] if self._http else []
        loop = asyncio.get_running_loop()

        def handle_stdout(lines: bytes) -> None:
            loop.call_soon_threadsafe(self._parse_output, lines)

        async with start_process(
            command, self._settings.environment, handle_stdout, create_line_writer(STDERR)
        ) as process:
            logger.info("started the %s (pid %d)", self._name, process.pid)
            self._process = process
            try:
                return await _wait_or_terminate(process, SERVICE_STOP_SIGNAL)
            finally:
                self._process = None

    async def supervise_service(self) -> None:
        """Restart the service if it is killed, or exits after listening. Cancelling stops it."""
        failures = FailureHistory()
        while True:
            started_at = time.monotonic()
            try:
                exit_code = await self._run_service()
                cause = f"the {self._name} {describe_exit(exit_code)}"
            except ConfigurationError as error:  # As at a limit on threads or processes.
                exit_code, cause = ExitCode.FAILURE, f"for the {self._name}, {error}"
            if not self.listening.is_set() and exit_code != -signal.SIGKILL:
                raise CommandError(f"{cause} before it listened", max(exit_code, ExitCode.FAILURE))
            backoff = failures.record_failure(cause, time.monotonic() - started_at)
            logger.warning("%s; restarting in %g s", cause, backoff)
            await asyncio.sleep(backoff)


def create_export_directory(directory: Path) -> None:
    """Fail before the job starts, since the periodic exporter only logs its failures."""
    try:
        directory.mkdir(parents=True, exist_ok=True)
        os.rmdir(tempfile.mkdtemp(prefix=".", dir=directory))
    except OSError as error:
        raise StorageError(f"cannot write to --export-dir={directory}: {error}") from error


async def run_export(
    settings: LauncherSettings, arguments: Sequence[str], format_line: Callable[[str], str] = str
) -> int:
    command = [*EPOCHFENCE_COMMAND, "export", f"--log-format={settings.log_format}", *arguments]
    environment = {k: v for k, v in settings.environment.items() if k != "EPOCHFENCE_QUORUM"}

    def log_lines(lines: bytes) -> None:
        for line in lines.decode(errors="replace").splitlines():
            logger.info("%s", format_line(line))

    async with start_process(
        command, environment, log_lines, create_line_writer(STDERR)
    ) as process:
        return await _wait_or_terminate(process)


async def supervise_exports(
    settings: LauncherSettings, job_id: str | None, quorum: str, directory: Path
) -> None:
    arguments = [
        f"--quorum={quorum}",
        f"--job-id={job_id}",
        f"--output={directory}",
        f"--every={steps}"
        if (steps := settings.export_interval_steps)
        else f"--interval={settings.export_interval}",
        *(["--weights-only"] if settings.is_export_weights_only else []),
        f"--keep={settings.export_keep}",
    ]
    failures = FailureHistory()
    while True:
        started_at = time.monotonic()
        try:
            exit_code = await run_export(settings, arguments)
            cause = f"the exporter {describe_exit(exit_code)}"
        except ConfigurationError as error:  # As at a limit on threads or processes.
            exit_code, cause = ExitCode.FAILURE, f"for the exporter, {error}"
        if exit_code == ExitCode.CONFIGURATION:
            raise CommandError(f"cannot export to --export-dir={directory}", exit_code)
        backoff = failures.record_failure(cause, time.monotonic() - started_at)
        logger.warning("%s; restarting in %g s", cause, backoff)
        await asyncio.sleep(backoff)
