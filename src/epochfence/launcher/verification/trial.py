"""Runs the user's program as a local job, up to a given saved step."""

import os
import subprocess
import sys
import time
from contextlib import suppress
from dataclasses import dataclass
from itertools import count, product, takewhile
from pathlib import Path
from typing import IO

import msgspec

from epochfence.errors import UNDECLARED_STATE_PREFIX
from epochfence.launcher.errors import CommandError, ExitCode
from epochfence.launcher.verification.comparison import Trace
from epochfence.launcher.verification.working_directory import WorkingDirectory
from epochfence.monitoring.text import escape_control_characters
from epochfence.protocol.verification import (
    DEPLOYMENT_SETTINGS,
    PLAN_VARIABLE,
    TracedStep,
    TracePlan,
    format_trace_name,
)

POLL_SECONDS = 0.05
EXIT_TIMEOUT_SECONDS = 60.0
HEARTBEAT_TIMEOUT_SECONDS = 20
"""A loaded machine must not remove a group."""
_RESTART_MARKER = "RestartRequiredError: "
LOG_TAIL_LINE_COUNT = 30
_IGNORED_VARIABLES = frozenset(
    f"EPOCHFENCE_{name.upper()}" for name in (*DEPLOYMENT_SETTINGS, "group", "rank")
)


class UndeclaredStateError(Exception):
    """The warm-up check has refused a resumed process, for the reason in the message."""


@dataclass(frozen=True)
class TrialSettings:
    command: tuple[str, ...]
    group_count: int
    group_size: int
    output_directory: Path
    timeout_seconds: float
    """A job fails if it saves no step for this long."""
    working_directory: WorkingDirectory | None
    """None runs the program in the current directory itself."""


class Trial:
    """One job, whose directories are below `settings.output_directory / name`."""

    def __init__(self, settings: TrialSettings, name: str) -> None:
        self._settings, self._name = settings, name
        self._directory = settings.output_directory / name
        self._trace_directory = self._directory / "trace"
        self._trace_directory.mkdir(parents=True)
        self._log_path = self._directory / "output.log"
        self._working_directory = Path.cwd()
        if settings.working_directory:  # One job's files must not reach the next job.
            self._working_directory = self._directory / "work"
            settings.working_directory.create_copy(self._working_directory)

    def _is_step_traced(self, step: int) -> bool:
        members = product(range(self._settings.group_count), range(self._settings.group_size))
        return all((self._trace_directory / format_trace_name(step, *m)).exists() for m in members)

    def _read_trace(self) -> Trace:
        """Return the steps of group 0. The job has verified that all groups have the same ones."""
        ranks = range(self._settings.group_size)
        steps = (
            [self._trace_directory / format_trace_name(step, 0, rank) for rank in ranks]
            for step in count()
        )
        return [
            [msgspec.json.decode(path.read_bytes(), type=TracedStep) for path in paths]
            for paths in takewhile(lambda paths: all(map(Path.exists, paths)), steps)
        ]

    def _start_launcher(self, last_step: int, log: IO[bytes]) -> subprocess.Popen[bytes]:
        settings = self._settings
        initial_state_directory = settings.output_directory / "initial-state"
        initial_state_directory.mkdir(exist_ok=True)
        loads_initial_state = any(initial_state_directory.iterdir())
        plan = TracePlan(
            str(self._trace_directory), last_step, str(initial_state_directory), loads_initial_state
        )
        environment = {k: v for k, v in os.environ.items() if k not in _IGNORED_VARIABLES}
        environment[PLAN_VARIABLE] = msgspec.json.encode(plan).decode()
        options = (
            f"--groups={settings.group_count}",
            f"--min-replicas={settings.group_count}",
            f"--group-size={settings.group_size}",
            f"--data-dir={self._directory / 'data'}",
            f"--heartbeat-timeout={HEARTBEAT_TIMEOUT_SECONDS}",
            "--launcher-index=0",
            "--max-restarts=0",
        )
        return subprocess.Popen(
            [sys.executable, "-P", "-m", "epochfence", "run", *options, "--", *settings.command],
            cwd=self._working_directory,
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=subprocess.STDOUT,
        )

    def _run_launcher(self, last_step: int) -> tuple[CommandError | None, list[str]]:
        """Return the error of this run, if any, with the lines of its output."""
        with self._log_path.open("ab") as log:
            offset = log.tell()
            with self._start_launcher(last_step, log) as launcher:
                try:
                    error = self._wait_for_step(launcher, last_step)
                finally:
                    _kill_job(launcher)
        text = self._log_path.read_bytes()[offset:].decode(errors="replace") if error else ""
        return error, list(map(escape_control_characters, text.splitlines()))

    def run_until(self, last_step: int) -> Trace:
        """Start or resume the job, and kill it once `last_step` is saved, unless it ends before."""
        error, lines = self._run_launcher(last_step)
        for _ in range(self._settings.group_count):  # A failure may end the other groups early.
            if self._is_step_traced(1) or not any(_RESTART_MARKER in line for line in lines):
                break
            # A new job needs a second process to tell noise from undeclared state.
            error, lines = self._run_launcher(last_step)
        if error:
            for line in reversed(lines):
                # The earlier steps have agreed, so varying repetitions are no noise.
                reason = line.partition(_RESTART_MARKER)[2].partition(", which is")[0]
                if reason := reason or line.partition(f": {UNDECLARED_STATE_PREFIX}: ")[2]:
                    raise UndeclaredStateError(reason)
            print(*lines[-LOG_TAIL_LINE_COUNT:], sep="\n", file=sys.stderr)
            raise error
        return self._read_trace()

    def _wait_for_step(
        self, launcher: subprocess.Popen[bytes], last_step: int
    ) -> CommandError | None:
        timeout_seconds = self._settings.timeout_seconds
        for step in range(last_step + 1):
            deadline = time.monotonic() + timeout_seconds
            while not self._is_step_traced(step):
                if (exit_code := launcher.poll()) == 0:
                    return None
                if exit_code is not None:
                    is_invalid = exit_code == ExitCode.CONFIGURATION
                    return CommandError(
                        f"the {self._name} job failed before it saved step {step}; see its output",
                        ExitCode.CONFIGURATION if is_invalid else ExitCode.MEMBERS_FAILED,
                    )
                if time.monotonic() > deadline:
                    return CommandError(
                        f"the {self._name} job did not save step {step} within "
                        f"--timeout={timeout_seconds:g} s",
                        ExitCode.TIMEOUT,
                    )
                time.sleep(POLL_SECONDS)
        return None


def _read_parent_id(process_id: str) -> int | None:
    """Return None if the process has exited."""
    with suppress(OSError, ValueError):
        fields = Path("/proc", process_id, "stat").read_bytes().rpartition(b") ")[2]
        state, parent_id = fields.split()[:2]
        return None if state == b"Z" else int(parent_id)
    return None


def _kill_job(launcher: subprocess.Popen[bytes]) -> None:
    """The launcher's children are reapers, which exit once they have killed their descendants."""
    process_ids = filter(str.isdecimal, os.listdir("/proc"))
    reaper_ids = [each for each in process_ids if _read_parent_id(each) == launcher.pid]
    launcher.kill()
    deadline = time.monotonic() + EXIT_TIMEOUT_SECONDS
    while any(map(_read_parent_id, reaper_ids)) and time.monotonic() < deadline:
        time.sleep(POLL_SECONDS)
