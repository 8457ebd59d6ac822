"""A local cluster of real processes, for tests, benchmarks and fault scenarios.

    with Cluster(directory, group_count=4, workload=WorkloadSettings()) as cluster:
        cluster.start_all()
        cluster.wait_for_groups(range(4))
        cluster.kill(*cluster.get_members(3))

`directory` gets the subdirectories `history`, `logs` and `data`.
"""

import ipaddress
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import ExitStack, closing
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal, Self

import msgspec

from epochfence.errors import EpochfenceError
from epochfence.protocol.records import Address
from epochfence.protocol.service_messages import GetStatus
from epochfence.protocol.status import Status
from epochfence.testing.workload import WORKLOAD_FILE_NAME, WorkloadSettings, write_workload_file
from epochfence.transport.client import ServiceConnection
from epochfence.transport.credentials import ENCRYPTION_VARIABLE, derive_run_id
from epochfence.transport.sockets import raise_file_limit

WORKER_COMMAND = (sys.executable, "-m", "epochfence.testing.chaos.worker")
SERVICE_COMMAND = (sys.executable, "-m", "epochfence", "serve")
EVENT_FILE_NAME = "chaos.jsonl"
POLL_SECONDS = 0.02
STATUS_TIMEOUT_SECONDS = 1.0
KILL_TIMEOUT_SECONDS = 60.0
FIRST_MEMBER_HOST = ipaddress.IPv4Address("127.1.0.1")

EventKind = Literal["fault", "fault_end", "start", "exit", "healthy"]


@dataclass(eq=False)
class Node:
    """A service or a member. It keeps its address and its directories across restarts."""

    name: str
    role: Literal["service", "member"]
    command: list[str]
    environment: dict[str, str]
    data_directory: Path
    log_path: Path
    address: Address
    """A member's port is 0, since each of its processes picks one."""
    group: int | None = None
    rank: int | None = None
    process: subprocess.Popen[bytes] | None = None
    is_exit_expected: bool = False
    is_paused: bool = False
    exited: threading.Event = field(default_factory=threading.Event)

    @property
    def is_running(self) -> bool:
        return self.process is not None and not self.exited.is_set()

    @property
    def exit_code(self) -> int | None:
        return self.process.returncode if self.process else None

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace")


def _format_option(name: str, value: object) -> str:
    name = name.replace("_", "-")
    return f"--{'no-' * (not value)}{name}" if isinstance(value, bool) else f"--{name}={value}"


class Cluster:
    """Thread-safe. Its processes end with it, even if this process is killed.

    Members run `command`, by default the synthetic worker with `workload`, until `final_step`.
    `service_options` maps options of `epochfence serve`, such as `heartbeat_timeout`, to values.
    Members know `service_count` addresses; `start_all` starts a service on the first.
    It also starts `standby_count` standbys, on further addresses that members know.
    """

    def __init__(
        self,
        directory: Path,
        *,
        group_count: int,
        group_size: int | None = None,
        min_replicas: int | None = None,
        workload: WorkloadSettings | None = None,
        final_step: int | None = None,
        command: Sequence[str] = WORKER_COMMAND,
        environment: Mapping[str, str] | None = None,
        service_command: Sequence[str] = SERVICE_COMMAND,
        service_options: Mapping[str, object] | None = None,
        service_count: int = 1,
        standby_count: int = 0,
        token: str = "",
    ) -> None:
        raise_file_limit()
        self.directory, self.token, self.group_count = directory.absolute(), token, group_count
        self.group_size = group_size or (workload.group_size if workload else 1)
        self.history_directory = self.directory / "history"
        for path in (self.history_directory, self.directory / "logs"):
            path.mkdir(parents=True, exist_ok=True)
        self.nodes: list[Node] = []
        self.unexpected_exits: list[tuple[Node, int]] = []
        """Each process that ended with a non-zero code without `kill` or `is_exit_expected`."""
        self._lock = threading.RLock()
        self._is_closed = False
        # A bound socket that does not listen reserves a port while its service is down.
        self._reservations = [_reserve_port() for _ in range(service_count + standby_count)]
        self.addresses = tuple(Address(*s.getsockname()) for s in self._reservations)
        # This process connects to the nodes, so they need its encryption setting.
        self.credential_variables = {
            "EPOCHFENCE_TOKEN": token,
            ENCRYPTION_VARIABLE: os.environ.get(ENCRYPTION_VARIABLE, ""),
        }
        self._environment = {
            "EPOCHFENCE_QUORUM": ",".join(map(str, self.addresses)),
            "EPOCHFENCE_GROUP_SIZE": str(self.group_size),
            "EPOCHFENCE_HISTORY_DIR": str(self.history_directory),
            **self.credential_variables,
            "OPENBLAS_NUM_THREADS": "1",
            **({} if final_step is None else {"EPOCHFENCE_FINAL_STEP": str(final_step)}),
            **(environment or {}),
        }
        if workload is not None:
            workload = msgspec.structs.replace(workload, group_size=self.group_size)
            write_workload_file(self.history_directory, workload)
            workload_path = self.history_directory / WORKLOAD_FILE_NAME
            self._environment["EPOCHFENCE_WORKLOAD_FILE"] = str(workload_path)
        self._command = command
        options = {"groups": group_count, "min_replicas": min_replicas, **(service_options or {})}
        # Any of these services may take over with an empty log. A standby inherits the run id.
        shared = {"run_id": derive_run_id(self.directory / "data" / "service-0"), **options}
        self.services = [
            self._create_service(
                index, service_command, shared if index < service_count else options
            )
            for index in range(len(self.addresses))
        ]
        self.standbys = self.services[service_count:]
        for node in self.standbys:
            node.command.append("--standby")
        self._members: dict[int, list[Node]] = {}
        # All nodes join this shell's process group, which it kills when its stdin closes.
        self._reaper = subprocess.Popen(
            ["sh", "-c", "trap '' HUP INT TERM; read line; kill -KILL 0"],
            stdin=subprocess.PIPE,
            process_group=0,
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
        with ExitStack() as resources:
            for reservation in self._reservations:
                resources.callback(reservation.close)
            resources.callback(self._reaper.wait, KILL_TIMEOUT_SECONDS)
            assert self._reaper.stdin is not None
            resources.callback(self._reaper.stdin.close)
            self.kill(*self.nodes)

    # Nodes.

    def _create_service(
        self, index: int, command: Sequence[str], options: Mapping[str, object]
    ) -> Node:
        name, address = f"service-{index}", self.addresses[index]
        data_directory = self.directory / "data" / name
        options = {
            "listen": address,
            "data_dir": data_directory,
            "history_dir": self.history_directory,
            **options,
        }
        arguments = [_format_option(name, v) for name, v in options.items() if v is not None]
        log_path = self.directory / "logs" / f"{name}.log"
        node = Node(name, "service", [*command, *arguments], {}, data_directory, log_path, address)
        self.nodes.append(node)
        return node

    def create_member(
        self, group: int, rank: int, *, suffix: str = "", command: Sequence[str] | None = None
    ) -> Node:
        """Return a new node. With `suffix` it is a second machine for the same group and rank."""
        name, root = f"group-{group}-rank-{rank}{suffix}", self.directory / f"data{suffix}"
        with self._lock:
            # A loopback address of its own identifies the node in every connection to it.
            host = str(FIRST_MEMBER_HOST + len(self.nodes))
            environment = {
                "EPOCHFENCE_GROUP": str(group),
                "EPOCHFENCE_RANK": str(rank),
                "EPOCHFENCE_DATA_DIR": str(root),
                "EPOCHFENCE_ADVERTISE_HOST": host,
            }
            node = Node(
                name,
                "member",
                list(command or self._command),
                environment,
                root / f"group-{group}" / f"rank-{rank}",
                self.directory / "logs" / f"{name}.log",
                Address(host, 0),
                group,
                rank,
            )
            self.nodes.append(node)
        return node

    def get_members(self, *groups: int) -> list[Node]:
        """Return every rank of `groups`, in order."""
        with self._lock:
            for group in groups:
                if group not in self._members:
                    ranks = range(self.group_size)
                    self._members[group] = [self.create_member(group, rank) for rank in ranks]
            return [node for group in groups for node in self._members[group]]

    # Processes.

    def start_all(self) -> None:
        self.start(self.services[0], *self.standbys, *self.get_members(*range(self.group_count)))

    def start(self, *nodes: Node) -> None:
        """Start each of `nodes` that is not running."""
        inherited = {k: v for k, v in os.environ.items() if not k.startswith("EPOCHFENCE_")}
        for node in nodes:
            with self._lock:
                if self._is_closed or node.is_running:
                    continue
                with node.log_path.open("ab") as log_file:
                    node.process = process = subprocess.Popen(
                        node.command,
                        env={**inherited, **self._environment, **node.environment},
                        stdin=subprocess.DEVNULL,
                        stdout=log_file,
                        stderr=log_file,
                        process_group=self._reaper.pid,
                    )
                node.is_exit_expected = node.is_paused = False
                node.exited = threading.Event()
                body = {"role": node.role, "group": node.group, "rank": node.rank}
                waiter = threading.Thread(
                    target=self._wait_for_process, args=(node, body), daemon=True
                )
                try:
                    self.record_event("start", {**body, "pid": process.pid})
                finally:  # The write fails on a full disk, and `kill` depends on the waiter.
                    waiter.start()

    def _wait_for_process(self, node: Node, body: Mapping[str, object]) -> None:
        assert node.process is not None
        exit_code = node.process.wait()
        if exit_code and not node.is_exit_expected:
            self.unexpected_exits.append((node, exit_code))
        outcome = {"exit_code": exit_code, "is_injected": node.is_exit_expected}
        try:
            self.record_event("exit", {**body, "pid": node.process.pid, **outcome})
        finally:
            node.exited.set()

    def _send_signal(self, nodes: Iterable[Node], signal_number: int) -> None:
        for node in nodes:
            if node.process is not None and node.is_running:
                node.is_exit_expected |= signal_number in (signal.SIGKILL, signal.SIGTERM)
                if signal_number != signal.SIGTERM:
                    node.is_paused = signal_number == signal.SIGSTOP
                node.process.send_signal(signal_number)

    def kill(self, *nodes: Node) -> None:
        """Send SIGKILL, and return once the processes have ended. Raises TimeoutError."""
        exits = [(node.name, node.exited) for node in nodes if node.is_running]
        self._send_signal(nodes, signal.SIGKILL)
        for name, exited in exits:
            if not exited.wait(KILL_TIMEOUT_SECONDS):
                raise TimeoutError(f"{name} outlived SIGKILL by {KILL_TIMEOUT_SECONDS:g} s")

    def terminate(self, *nodes: Node) -> None:
        """Send SIGTERM, which drains a member's group."""
        self._send_signal(nodes, signal.SIGTERM)

    def pause(self, *nodes: Node) -> None:
        self._send_signal(nodes, signal.SIGSTOP)

    def resume(self, *nodes: Node) -> None:
        self._send_signal(nodes, signal.SIGCONT)

    def wipe(self, *nodes: Node) -> None:
        """Delete the data directories of stopped nodes."""
        for node in nodes:
            if node.is_running:
                raise RuntimeError(f"cannot wipe {node.name} while it runs")
            if node.data_directory.exists():
                shutil.rmtree(node.data_directory)

    def restart(self, *nodes: Node, wipe: bool = False) -> None:
        self.kill(*nodes)
        if wipe:
            self.wipe(*nodes)
        self.start(*nodes)

    def wait_for_exit(self, *nodes: Node, timeout: float = 60.0) -> list[int | None]:
        """Return the exit codes. Raises TimeoutError."""
        deadline = time.monotonic() + timeout
        for node in nodes:
            if node.is_running and not node.exited.wait(max(0.0, deadline - time.monotonic())):
                raise TimeoutError(f"{node.name} did not exit within {timeout:g} s")
        return [node.exit_code for node in nodes]

    # Observation.

    def record_event(self, kind: EventKind, body: Mapping[str, object]) -> None:
        """Append an event to the history, from which the checker verifies P5 and P6."""
        line = msgspec.json.encode({"time": time.time(), "kind": kind, "body": body})
        with (self.history_directory / EVENT_FILE_NAME).open("ab", buffering=0) as event_file:
            event_file.write(line + b"\n")

    def get_service_status(self, node: Node) -> Status | None:
        if not node.is_running or node.is_paused:
            return None
        try:
            with closing(ServiceConnection(node.address, self.token)) as connection:
                connection.send_message(GetStatus())
                answer = connection.receive_message(STATUS_TIMEOUT_SECONDS)
        except (OSError, EpochfenceError):
            return None
        assert isinstance(answer, Status)
        return answer

    def find_active_service(self) -> tuple[Node, Status] | None:
        """Return the service with the highest term, or None if none answers."""
        answers = [(n, status) for n in self.services if (status := self.get_service_status(n))]
        return max(answers, key=lambda answer: answer[1].term, default=None)

    def get_status(self) -> Status | None:
        active = self.find_active_service()
        return active[1] if active else None

    def wait_until(
        self,
        predicate: Callable[[Status], object],
        timeout: float = 60.0,
        description: str = "the condition",
    ) -> Status:
        """Return the first status that satisfies `predicate`. Raises TimeoutError."""
        deadline, last_status = time.monotonic() + timeout, None
        while time.monotonic() < deadline:
            if (status := self.get_status()) is not None:
                if predicate(status):
                    return status
                last_status = status
            time.sleep(POLL_SECONDS)
        exits = "".join(f"; {node.name} exited with {code}" for node, code in self.unexpected_exits)
        raise TimeoutError(
            f"timed out after {timeout:g} s waiting for {description}: "
            f"{describe_status(last_status)}{exits}; the logs are in {self.directory / 'logs'}"
        )

    def wait_for_step(self, step: int, timeout: float = 60.0) -> Status:
        return self.wait_until(
            lambda status: status.saved_step is not None and status.saved_step >= step,
            timeout,
            f"saved step {step}",
        )

    def wait_for_groups(self, groups: Iterable[int], timeout: float = 60.0) -> Status:
        """Wait until an epoch of exactly `groups` has saved a step."""
        expected = set(groups)
        return self.wait_until(
            lambda status: set(status.groups) == expected and has_epoch_saved_step(status),
            timeout,
            f"a saved step of groups {sorted(expected)}",
        )


def has_epoch_saved_step(status: Status) -> bool:
    epochs = [epoch for epoch in status.recent_epochs if epoch.number == status.epoch]
    return bool(epochs) and (status.saved_step or 0) >= max(1, epochs[0].first_step)


def describe_status(status: Status | None) -> str:
    if status is None:
        return "no service answers"
    outside = [f"{g.group} {g.state}" for g in status.group_details if g.state != "training"]
    return (
        f"epoch {status.epoch} with {len(status.groups)} groups, saved step {status.saved_step}, "
        f"stall reason {status.stall_reason!r}, other groups {outside[:8]}"
    )


def _reserve_port() -> socket.socket:
    reservation = socket.socket()
    reservation.bind(("127.0.0.1", 0))
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return reservation
