"""Runs `epochfence` commands as a user would, and observes the members that they start."""

import json
import os
import re
import signal
import subprocess
import sys
from collections.abc import Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest
from jobs.support import TIMEOUT_SECONDS, read_events, wait_for_result

from epochfence.protocol.records import parse_addresses
from epochfence.protocol.status import Status
from epochfence.transport.client import fetch_status
from epochfence.transport.credentials import derive_run_id

REPOSITORY = Path(__file__).parents[2]
EPOCHFENCE = (sys.executable, "-m", "epochfence")
PROGRAM = Path(__file__).with_name("program.py")
SCHEDULER_PREFIXES = ("SLURM_", "TORCHELASTIC_", "JOB_COMPLETION_INDEX", "OMP_NUM_THREADS")
WORKSPACE_VARIABLE = "TEST_WORKSPACE_DIRECTORY"
_open_directories: list[Path] = []


def create_program_command(**settings: object) -> tuple[str, ...]:
    return ("--", sys.executable, str(PROGRAM), json.dumps(settings))


def is_alive(pid: int) -> bool:
    """Return whether `pid` is a running process of an open Workspace.

    Within a minute of a parallel run, the id is reused by another test's process or by a thread.
    A process belongs to a Workspace by its inherited environment or by its working directory.
    """
    assert _open_directories, "no Workspace is open"
    with suppress(OSError):
        status = Path(f"/proc/{pid}/status").read_text()
        is_running = f"\nTgid:\t{pid}\n" in status and not re.search(r"\nState:\t[ZX]", status)
        if is_running and Path(f"/proc/{pid}/cwd").readlink() not in _open_directories:
            entries = {os.fsencode(f"{WORKSPACE_VARIABLE}={path}") for path in _open_directories}
            return not entries.isdisjoint(Path(f"/proc/{pid}/environ").read_bytes().split(b"\0"))
        return is_running
    return False


class Command:
    def __init__(self, process: subprocess.Popen[bytes], log_path: Path) -> None:
        self.process, self._log_path = process, log_path

    @property
    def stdout(self) -> str:
        return self._log_path.with_suffix(".out").read_text()

    @property
    def stderr(self) -> str:
        return self._log_path.with_suffix(".err").read_text()

    def wait_for_exit(self) -> int:
        return self.process.wait(2 * TIMEOUT_SECONDS)

    def wait_for_matches(self, pattern: str, count: int = 1) -> list[str]:
        def find_matches() -> list[str]:
            matches = re.findall(pattern, self.stdout + self.stderr)
            return matches if len(matches) >= count else []

        return wait_for_result(find_matches, f"{count} matches of {pattern!r}")

    def wait_for_address(self) -> str:
        return self.wait_for_matches(r"listening on ([\d.]+:\d+)")[0]

    def get_child_pids(self) -> list[int]:
        return list(map(int, re.findall(r"\(pid (\d+)\)", self.stderr)))


class Workspace:
    """A working directory, and the commands that run in it."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.commands: list[Command] = []
        _open_directories.append(directory.resolve())

    def start_program(
        self, *command: object, environment: Mapping[str, object] | None = None
    ) -> Command:
        variables = {k: v for k, v in os.environ.items() if not k.startswith(SCHEDULER_PREFIXES)}
        variables |= {name: str(value) for name, value in (environment or {}).items()}
        variables[WORKSPACE_VARIABLE] = str(self.directory.resolve())
        path = self.directory / f"command-{len(self.commands)}"
        with path.with_suffix(".out").open("wb") as out, path.with_suffix(".err").open("wb") as err:
            process = subprocess.Popen(
                list(map(str, command)), cwd=self.directory, env=variables, stdout=out, stderr=err
            )
        self.commands.append(Command(process, path))
        return self.commands[-1]

    def start_command(self, *arguments: object, **environment: object) -> Command:
        return self.start_program(*EPOCHFENCE, *arguments, environment=environment)

    def run_command(self, *arguments: object, exit_code: int = 0, **environment: object) -> Command:
        command = self.start_command(*arguments, **environment)
        assert command.wait_for_exit() == exit_code, command.stderr
        return command

    def start_service(self, group_count: int, *arguments: object) -> tuple[Command, str]:
        defaults = ("--listen=127.0.0.1:0", "--data-dir=service", f"--groups={group_count}")
        service = self.start_command("serve", *defaults, *arguments)
        return service, service.wait_for_address()

    def format_run_id_option(self) -> str:
        """Return the option with which a service replaces that of `start_service`."""
        return f"--run-id={derive_run_id(self.directory / 'service')}"

    def get_events(self, kind: str, **fields: object) -> list[Any]:
        return read_events(self.directory, kind, **fields)

    def wait_for_event(self, kind: str, **fields: object) -> Any:
        return wait_for_result(lambda: self.get_events(kind, **fields), f"{kind} {fields}")[-1]

    def set_flag(self, name: str) -> None:
        (self.directory / name).touch()

    def close(self) -> None:
        _open_directories.remove(self.directory.resolve())
        for command in self.commands:
            command.process.send_signal(signal.SIGKILL)
            command.process.wait()
            print(f"--- {command.process.args}\n{command.stdout[-1000:]}{command.stderr[-4000:]}")


def wait_for_steps(quorum: str, *groups: int) -> Status:
    """Wait until exactly `groups` have saved two more steps."""
    first_steps: dict[int, int] = {}

    def find_status() -> Status | None:
        with suppress(OSError):
            status = fetch_status(parse_addresses(quorum))
            if status.groups == groups and (step := status.saved_step) is not None:
                return status if step >= first_steps.setdefault(status.epoch, step) + 2 else None
        return None

    return wait_for_result(find_status, f"steps of groups {groups}")


@pytest.fixture
def workspace(tmp_path: Path) -> Iterator[Workspace]:
    workspace = Workspace(tmp_path)
    yield workspace
    workspace.close()
