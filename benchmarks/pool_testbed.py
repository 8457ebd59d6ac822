"""Runs a pool's machines as network namespaces, each with a launcher and the synthetic workload."""

import json
import os
import re
import secrets
import shutil
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

import limited_links
import msgspec
from fault_log import FaultLogWriter, list_descendants

from epochfence.errors import RefusedError
from epochfence.protocol.records import Address, parse_address
from epochfence.protocol.status import Status
from epochfence.testing.workload import WorkloadSettings
from epochfence.transport.client import fetch_status
from epochfence.transport.credentials import Credentials

SERVICE = Address(limited_links.BRIDGE_HOST, 29510)
RUN_ID = "pool"
RACK_SIZE = 8


class PoolTestbed:
    """Call `limited_links.restart_in_private_network` first."""

    def __init__(
        self, directory: Path, group_count: int, machine_count: int, workload: WorkloadSettings
    ) -> None:
        self.directory, self.group_count, self.workload = directory, group_count, workload
        self.machine_count, self.history = machine_count, directory / "history"
        self.launchers: dict[int, subprocess.Popen[bytes]] = {}
        self._service: subprocess.Popen[bytes] | None = None
        self._token = secrets.token_hex(32)
        (directory / "workload.json").write_bytes(msgspec.json.encode(workload))
        limited_links.create_hosts(machine_count)
        self.fault_log = FaultLogWriter(self.history)

    def _start_process(
        self, name: str, prefix: list[str], *arguments: str
    ) -> subprocess.Popen[bytes]:
        variables = {
            "EPOCHFENCE_TOKEN": self._token,
            "EPOCHFENCE_RUN_ID": RUN_ID,
            "EPOCHFENCE_WORKLOAD_FILE": str(self.directory / "workload.json"),
            "OMP_NUM_THREADS": "1",
        }
        options = (f"--data-dir={self.directory / 'data' / name}", f"--history-dir={self.history}")
        command = [*prefix, sys.executable, "-m", "epochfence", arguments[0], *options]
        with open(self.directory / f"{name}.log", "ab") as log:
            return subprocess.Popen(
                [*command, *arguments[1:]], stdout=log, stderr=log, env=os.environ | variables
            )

    def start_service(self) -> None:
        arguments = ("serve", f"--groups={self.group_count}", f"--listen={SERVICE}")
        self._service = self._start_process("service", [], *arguments)

    def start_machine(self, index: int) -> None:
        limited_links.run_commands(f"ip link set v{index} up")
        self.launchers[index] = self._start_process(
            f"machine-{index}", ["ip", "netns", "exec", f"n{index}"],
            "run", "--pool", f"--quorum={SERVICE}", f"--group-size={self.workload.group_size}",
            "--members-per-machine=1", f"--failure-domain=rack-{index // RACK_SIZE}",
            "--", sys.executable, "-m", "epochfence.testing.chaos.worker",
        )  # fmt: skip

    def power_off(self, indexes: Iterable[int], *, includes_service: bool = False) -> None:
        """The machines' links fail first, so that no peer receives a reset."""
        processes = {index: self.launchers.pop(index) for index in list(indexes)}
        commands = "".join(f"link set v{index} down\n" for index in processes)
        subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
        victims = list(processes.values())
        if includes_service and self._service:
            victims, self._service = [*victims, self._service], None
        self.fault_log.kill_processes(
            [p for each in victims if each.poll() is None for p in list_descendants(each.pid)]
        )
        for process in victims:
            process.wait()

    def erase_disk(self, index: int) -> None:
        shutil.rmtree(self.directory / "data" / f"machine-{index}", ignore_errors=True)

    def crash_member(self, index: int) -> None:
        for pid in list_descendants(self.launchers[index].pid)[1:]:
            with suppress(OSError):
                if Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")[2:3] == [
                    b"epochfence.testing.chaos.worker"
                ]:
                    self.fault_log.kill_processes([pid])

    def list_groups(self, index: int) -> list[int]:
        return self.fault_log.list_groups(list_descendants(self.launchers[index].pid))

    def limit_link(self, index: int, megabits: float) -> None:
        limit = f"root handle 1: tbf rate {megabits}mbit burst 32kb latency 60ms"
        limited_links.run_commands(f"""
            tc qdisc replace dev v{index} {limit}
            tc -n n{index} qdisc replace dev eth0 {limit}""")

    def _list_standbys(self) -> list[Address]:
        """A standby may start and take over between two requests, so only the logs name all."""
        logs = ((self.directory / f"machine-{index}.log").read_text() for index in self.launchers)
        lists = (re.findall(r"standbys of the quorum service: ([0-9.:, ]+)", log) for log in logs)
        names = {name for each in lists if each for name in each[-1].split(", ")}
        hosts = set(map(limited_links.get_host_address, self.launchers))
        return [address for address in map(parse_address, sorted(names)) if address.host in hosts]

    def fetch_status(self) -> Status | None:
        """Return None while no service is active."""
        addresses = [SERVICE] if self._service else self._list_standbys()
        with suppress(OSError, RefusedError):
            return fetch_status(addresses, Credentials(self._token, RUN_ID))
        return None

    def wait_for_status(
        self, is_expected: Callable[[Status], bool], timeout: float
    ) -> Status | None:
        deadline = time.monotonic() + timeout
        while time.monotonic() < deadline:
            if (status := self.fetch_status()) and is_expected(status):
                return status
            time.sleep(0.3)
        return None

    def read_saved_steps(self) -> list[tuple[float, int]]:
        """Return each step's first time and its batch count, from the members' histories."""
        steps: dict[int, tuple[float, int]] = {}
        for path in self.history.glob("group-*-rank-0-*.jsonl"):
            for line in path.read_text().split("\n")[1:-1]:
                if '"kind":"saved"' in line:
                    body = (event := json.loads(line))["body"]
                    entry = (event["time"], sum(run[2] for run in body.get("batch_runs", ())))
                    steps[body["index"]] = min(entry, steps.get(body["index"], entry))
        return [steps[step] for step in sorted(steps)]
