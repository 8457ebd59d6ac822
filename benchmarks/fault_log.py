"""Writes the history checker's fault log for processes that launchers start.

Each history file names its process, whose pidfd gives the exit code. That needs Linux 6.15.
"""

import fcntl
import json
import os
import signal
import struct
import subprocess
import threading
import time
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from epochfence.testing.checker.files import CHAOS_FILE_NAME, MEMBER_NAME, SERVICE_NAME

POLL_SECONDS = 0.02
PIDFD_GET_INFO, PIDFD_INFO_EXIT = 0xC040FF0B, 1 << 3
PIDFD_INFO = struct.Struct("Q52xi")


def read_exit_code(pidfd: int) -> int | None:
    """Return None until the parent has reaped the process. Raises OSError before Linux 6.15."""
    answer = fcntl.ioctl(pidfd, PIDFD_GET_INFO, PIDFD_INFO.pack(PIDFD_INFO_EXIT, 0))
    mask, status = PIDFD_INFO.unpack(answer)
    return os.waitstatus_to_exitcode(status) if mask & PIDFD_INFO_EXIT else None


def check_kernel() -> None:
    with subprocess.Popen(["true"]) as process:
        pidfd = os.pidfd_open(process.pid)
    try:
        read_exit_code(pidfd)
    except OSError as error:
        raise SystemExit(f"the fault log needs Linux 6.15 for exit codes: {error}") from error
    finally:
        os.close(pidfd)


def list_descendants(pid: int) -> list[int]:
    pids = [pid]
    with suppress(OSError):
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            with suppress(OSError):
                pids += (p for c in path.read_text().split() for p in list_descendants(int(c)))
    return pids


def signal_processes(pids: Collection[int], number: int) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


class Process(NamedTuple):
    pidfd: int
    group: int | None
    """None for a service."""
    rank: int | None

    @property
    def target(self) -> int | str:
        return "service-0" if self.group is None else self.group


class FaultLogWriter:
    """An exit counts as injected only if it is a SIGKILL of a process that a fault has killed, or
    of a member whose group has lost a process since the last `record_repair`."""

    def __init__(self, directory: Path) -> None:
        check_kernel()
        directory.mkdir(exist_ok=True)
        self._directory, self._lock = directory, threading.RLock()
        self._processes: dict[int, Process] = {}
        self._known_names: set[str] = set()
        self._broken_groups: set[int] = set()
        self._closed = threading.Event()
        self._thread = threading.Thread(target=self._watch_processes, daemon=True)
        self._thread.start()

    def close(self) -> None:
        self._closed.set()
        self._thread.join()

    def record_event(self, kind: str, **body: object) -> None:
        with self._lock, open(self._directory / CHAOS_FILE_NAME, "a") as file:
            print(json.dumps({"time": time.time(), "kind": kind, "body": body}), file=file)

    def _record_process(self, kind: str, pid: int, **outcome: object) -> None:
        _, group, rank = self._processes[pid]
        role = "service" if group is None else "member"
        self.record_event(kind, role=role, pid=pid, group=group, rank=rank, **outcome)

    def _record_exit(self, pid: int, exit_code: int, *, is_injected: bool) -> None:
        self._record_process("exit", pid, exit_code=exit_code, is_injected=is_injected)
        os.close(self._processes.pop(pid).pidfd)

    def _record_start(self, path: Path) -> None:
        member = MEMBER_NAME.fullmatch(path.stem)
        if member or SERVICE_NAME.fullmatch(path.stem):
            with open(path) as file:
                if not (header := file.readline()).endswith("\n"):
                    return
            group, rank = map(int, member.groups()) if member else (None, None)
            try:
                if (pid := json.loads(header)["pid"]) not in self._processes:
                    self._processes[pid] = Process(os.pidfd_open(pid), group, rank)
                    self._record_process("start", pid)
            except ProcessLookupError:
                pass  # The checker reports the missing records.
        self._known_names.add(path.name)

    def _record_changes(self) -> None:
        with self._lock:
            for name in set(os.listdir(self._directory)) - self._known_names:
                self._record_start(self._directory / name)
            for pid, process in list(self._processes.items()):
                if (exit_code := read_exit_code(process.pidfd)) is not None:
                    is_injected = (
                        exit_code == -signal.SIGKILL and process.group in self._broken_groups
                    )
                    self._record_exit(pid, exit_code, is_injected=is_injected)

    def _watch_processes(self) -> None:
        while not self._closed.wait(POLL_SECONDS):
            self._record_changes()

    def list_groups(self, pids: Collection[int]) -> list[int]:
        with self._lock:
            groups = {each.group for pid, each in self._processes.items() if pid in pids}
        return sorted(group for group in groups if group is not None)

    def list_member_pids(self, groups: Collection[int]) -> list[int]:
        with self._lock:
            return [pid for pid, each in self._processes.items() if each.group in groups]

    def kill_processes(self, pids: Collection[int]) -> None:
        """All stop first, so that none reacts to the end of another."""
        signal_processes(pids, signal.SIGSTOP)
        try:
            self.record_kills(pids)
        finally:
            signal_processes(pids, signal.SIGKILL)

    def record_kills(self, pids: Collection[int]) -> None:
        """Call this between SIGSTOP and SIGKILL. A target's fault ends with its next start."""
        with self._lock:
            self._record_changes()
            victims = [pid for pid in pids if pid in self._processes]
            self._broken_groups.update(self.list_groups(victims))
            for target in {self._processes[pid].target for pid in victims}:
                self.record_event("fault", name="kill", targets=[target])
            for pid in victims:
                self._record_exit(pid, -signal.SIGKILL, is_injected=True)

    def record_repair(self) -> None:
        """Call this once all machines are back and all groups train."""
        with self._lock:
            self._broken_groups.clear()
