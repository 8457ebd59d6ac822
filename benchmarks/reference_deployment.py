"""Runs the synthetic workload under a seeded crash schedule, on one machine or on many.

    python benchmarks/reference_deployment.py run DIRECTORY --groups 16 --phases 60 180:15 60
    python benchmarks/reference_deployment.py report DIRECTORY

On many machines, give every machine the same options and EPOCHFENCE_TOKEN, and add:

    --quorum HOST:PORT --run-id ID --machine-count N --role service
    --quorum HOST:PORT --run-id ID --machine-count N --role members --machine-index I

Each member machine runs `epochfence run`, and derives the same schedule from the seed and the
service's uptime. A crash kills all ranks of a group, which the launcher restarts. Unless its phase
ends in `:process`, it also erases their disks and saved copies. The phase `90:power:2` kills every
process, but keeps the page cache. All machines return after 5 s, and the last 2 only after 90 s.

Afterwards, copy each machine's DIRECTORY into a subdirectory of one directory and run `report` on
it. It checks the history, prints JSON, and exits with 1 if a promise is violated. `timeline` prints
where the time of the start, the fault-free steps and the resumes went, with the limit if
machine_limits.py has run with the same DIRECTORY.
"""

import argparse
import json
import sched
import sys
import time
from contextlib import suppress
from pathlib import Path

import msgspec
import psutil
from fault_log import FaultLogWriter, list_descendants
from real_jobs import read_process_fields
from reference_report import create_report
from reference_schedule import (
    MACHINE_USAGE_FILE_NAME,
    MEMORY_FILE_NAME,
    PLAN_FILE_NAME,
    POWER_OFF_SECONDS,
    SERVICE_USAGE_FILE_NAME,
    Crash,
    MachineSample,
    MemorySample,
    Plan,
    ServiceSample,
    create_crashes,
    parse_phase,
)
from reference_timeline import create_timeline

from epochfence.protocol.records import parse_addresses
from epochfence.protocol.service_messages import GetStatus
from epochfence.protocol.status import Status
from epochfence.testing.cluster import WORKER_COMMAND, Cluster, Node
from epochfence.testing.workload import WorkloadSettings
from epochfence.transport.client import send_command
from epochfence.transport.handshake import load_token

MEBIBYTE = 1 << 20
SERVICE_TIMEOUT_SECONDS = 120.0
MEMORY_SAMPLE_SECONDS = 10.0
SHUTDOWN_SECONDS = 2.0
"""The members outlive the service by this long, so that the shutdown changes no epoch."""
ERASE_SCRIPT = """
directory="$EPOCHFENCE_DATA_DIR/group-$EPOCHFENCE_GROUP/rank-$EPOCHFENCE_RANK"
marker="$ERASE_MARKER_DIRECTORY/erase-$EPOCHFENCE_GROUP-$EPOCHFENCE_RANK"
if [ -e "$marker" ]; then : > "$EPOCHFENCE_SAVED_COPY"; rm -rf "$directory" "$marker"; fi
exec "$@"
"""
"""Wraps a member's command, so that the erasure cannot race with the launcher's restart."""


def read_memory_bytes(pid: int) -> dict[str, int]:
    """Return the sizes in the status of process `pid`, or none if it has ended."""
    return {name: size for name, size in read_process_fields(pid).items() if name.startswith("Vm")}


class UnrecordedCluster(Cluster):
    """A FaultLogWriter records the processes instead, with those that the launchers start."""

    def record_event(self, *_: object) -> None:
        pass


class Machine:
    """This machine's processes."""

    def __init__(self, options: argparse.Namespace) -> None:
        self._options = options
        state_bytes = int(options.state_mib * MEBIBYTE)
        self._heal_rate_limit = None
        self._data_directory = (options.data_dir or options.directory / "data").absolute()
        environment = {
            "EPOCHFENCE_PORT_RANGE": options.port_range,
            "ERASE_MARKER_DIRECTORY": str(self._data_directory),
        }
        if options.copy_seconds:
            self._heal_rate_limit = state_bytes / options.group_size / options.copy_seconds
            environment["EPOCHFENCE_HEAL_RATE_LIMIT"] = str(self._heal_rate_limit)
        service_options = {"data_dir": self._data_directory / "service"}
        if options.quorum:
            environment["EPOCHFENCE_QUORUM"] = service_options["listen"] = options.quorum
            environment["EPOCHFENCE_RUN_ID"] = service_options["run_id"] = options.run_id
        self.cluster = cluster = UnrecordedCluster(
            options.directory,
            group_count=options.groups,
            group_size=options.group_size,
            min_replicas=options.min_replicas,
            workload=WorkloadSettings(
                state_bytes=state_bytes,
                gradient_bytes=int(options.gradient_mib * MEBIBYTE),
                gradient_tensor_count=options.gradient_tensors,
                is_update_parallel=True,
                compute_seconds=options.compute_seconds,
                distinct_initial_states=options.distinct_initial_states,
            ),
            environment=environment,
            service_options=service_options,
            token=load_token(),
        )
        self._addresses = parse_addresses(options.quorum) if options.quorum else cluster.addresses
        self._services = [] if options.role == "members" else cluster.services
        launcher_count = 0 if options.role == "service" else options.launchers_per_machine
        self._launchers = list(map(self._create_launcher, range(launcher_count)))
        self._fault_log = FaultLogWriter(cluster.history_directory)

    def _create_launcher(self, local_index: int) -> Node:
        options, name = self._options, f"launcher-{local_index}"
        launcher_count = options.machine_count * options.launchers_per_machine
        index = options.machine_index * options.launchers_per_machine + local_index
        placement = [f"--groups={options.groups}", f"--launcher-index={index}"]
        placement.append(f"--launcher-count={launcher_count}")
        if options.pool:
            member_count = options.groups * options.group_size // launcher_count
            placement = ["--pool", f"--members-per-machine={member_count}"]
            placement.append(f"--failure-domain=machine-{options.machine_index}")
        data_directory = self._data_directory / name
        command = [
            *(sys.executable, "-m", "epochfence", "run", *placement),
            f"--data-dir={data_directory}",
            f"--history-dir={self.cluster.history_directory}",
            f"--standbys={options.standbys}",
            *("--", "sh", "-c", ERASE_SCRIPT, "sh", *WORKER_COMMAND),
        ]
        log_path = self.cluster.directory / "logs" / f"{name}.log"
        node = Node(name, "member", command, {}, data_directory, log_path, self._addresses[0])
        self.cluster.nodes.append(node)
        return node

    def _kill_nodes(self, nodes: list[Node]) -> None:
        roots = [node.process.pid for node in nodes if node.process and node.is_running]
        self._fault_log.kill_processes([pid for root in roots for pid in list_descendants(root)])
        self.cluster.wait_for_exit(*nodes)

    def _start_nodes(self) -> None:
        if not all(node.is_running for node in self._services):
            self._fault_log.record_event("healthy")
        self.cluster.start(*self._services, *self._launchers)

    def _list_member_pids(self) -> list[int]:
        return self._fault_log.list_member_pids(range(self._options.groups))

    def _fetch_service_start_time(self) -> float:
        deadline = time.monotonic() + SERVICE_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            try:
                status = send_command(self._addresses, self.cluster.token, GetStatus())
            except OSError:
                time.sleep(0.1)
            else:
                assert isinstance(status, Status)
                return time.time() - status.uptime_seconds
        raise TimeoutError(f"no service answered within {SERVICE_TIMEOUT_SECONDS:g} s")

    def _create_plan(self, start_time: float) -> Plan:
        options = self._options
        return Plan(
            start_time,
            options.phases,
            create_crashes(options.phases, options.groups, options.seed, start_time),
            [start_time + seconds for seconds in options.service_restarts],
            options.machine_count,
            options.link_mbit and options.link_mbit * 1e6 / 8,
            self._heal_rate_limit,
        )

    def _inject_crash(self, crash: Crash) -> None:
        pids = self._fault_log.list_member_pids(crash.groups)
        for group in crash.groups if pids and crash.is_machine_lost else ():
            for rank in range(self._options.group_size):
                (self._data_directory / f"erase-{group}-{rank}").touch()
        self._fault_log.kill_processes(pids)

    def _restart_service(self) -> None:
        self._kill_nodes(self._services)
        self.cluster.start(*self._services)

    def _append_sample(self, file_name: str, sample: msgspec.Struct) -> None:
        with (self.cluster.history_directory / file_name).open("ab") as sample_file:
            sample_file.write(msgspec.json.encode(sample) + b"\n")

    def _sample_usage(self) -> None:
        members = [*filter(None, map(read_memory_bytes, self._list_member_pids()))]
        resident, peak = ([sizes[name] for sizes in members] for name in ("VmRSS", "VmHWM"))
        self._append_sample(MEMORY_FILE_NAME, MemorySample(time.time(), resident, peak))
        counters = Path("/sys/class/net", self._options.interface, "statistics")
        for node in self._services:
            if node.process and (sizes := read_memory_bytes(node.process.pid)):
                traffic = (int((counters / name).read_text()) for name in ("rx_bytes", "tx_bytes"))
                sample = ServiceSample(time.time(), sizes["VmHWM"], *traffic)
                self._append_sample(SERVICE_USAGE_FILE_NAME, sample)

    def _sample_machine(self) -> None:
        member_seconds = 0.0
        for pid in self._list_member_pids():
            with suppress(psutil.NoSuchProcess):
                member_seconds += sum(psutil.Process(pid).cpu_times()[:2])
        disks = psutil.disk_io_counters(perdisk=True).values()
        disk = max(disks, key=lambda each: each.write_bytes)
        sample = MachineSample(
            time.time(),
            psutil.cpu_times()._asdict(),
            member_seconds,
            psutil.net_io_counters(pernic=True)[self._options.interface].bytes_sent,
            disk.write_bytes,
            disk.busy_time / 1000,
        )
        self._append_sample(MACHINE_USAGE_FILE_NAME, sample)

    def run_schedule(self) -> None:
        cluster, options = self.cluster, self._options
        self._start_nodes()
        plan = self._create_plan(self._fetch_service_start_time() + options.warmup_seconds)
        if self._services:
            (cluster.history_directory / PLAN_FILE_NAME).write_bytes(msgspec.json.encode(plan))
        scheduler = sched.scheduler(time.time)
        for crash in plan.crashes:
            scheduler.enterabs(crash.time, 0, self._inject_crash, (crash,))
        for restart_time in plan.service_restart_times if self._services else ():
            scheduler.enterabs(restart_time, 1, self._restart_service)
        for phase, (start, end) in plan.list_power_losses():
            returning_count = options.machine_count - phase.absent_machine_count
            is_absent = options.role == "members" and options.machine_index >= returning_count
            scheduler.enterabs(start, 0, self._kill_nodes, (self._services + self._launchers,))
            return_time = end if is_absent else start + POWER_OFF_SECONDS
            scheduler.enterabs(return_time, 0, self._start_nodes)
        seconds = sum(phase.seconds for phase in plan.phases)
        for index in range(int(seconds / MEMORY_SAMPLE_SECONDS) + 1):
            sample_time = plan.start_time + index * MEMORY_SAMPLE_SECONDS
            scheduler.enterabs(sample_time, 2, self._sample_usage)
        end_time = plan.start_time + seconds
        for poll_time in range(int(plan.start_time) + 1, int(end_time)) if self._launchers else ():
            scheduler.enterabs(poll_time, 3, self._sample_machine)
        scheduler.enterabs(end_time, 3, self._kill_nodes, (self._services,))
        scheduler.enterabs(end_time + SHUTDOWN_SECONDS, 3, self._kill_nodes, (self._launchers,))
        scheduler.run()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("action", choices=("run", "report", "timeline"))
    parser.add_argument("directory", type=Path, help="of the histories and logs")
    parser.add_argument("--groups", type=int, default=16)
    parser.add_argument("--group-size", type=int, default=8)
    parser.add_argument("--min-replicas", type=int)
    parser.add_argument("--state-mib", type=float, default=256, help="per group")
    parser.add_argument("--gradient-mib", type=float, default=4, help="per group")
    parser.add_argument(
        "--gradient-tensors", type=int, default=1, help="several overlap the computation"
    )
    parser.add_argument("--compute-seconds", type=float, default=1.0)
    parser.add_argument(
        "--distinct-initial-states",
        action="store_true",
        help="without it, an early restart replays from step 0 and copies nothing",
    )
    parser.add_argument("--copy-seconds", type=float, default=40.0, help="0: no heal rate limit")
    parser.add_argument(
        "--link-mbit", type=float, help="a machine's external limit, for the ideals"
    )
    parser.add_argument("--interface", default="lo", help="carries the job's traffic")
    parser.add_argument("--pool", action="store_true", help="without spares")
    parser.add_argument("--launchers-per-machine", type=int, default=1)
    parser.add_argument("--standbys", type=int, default=2)
    parser.add_argument(
        "--service-restarts",
        nargs="+",
        type=float,
        default=[],
        metavar="SECONDS",
        help="times after the warm-up at which the service is killed and restarted",
    )
    parser.add_argument("--warmup-seconds", type=float, default=30.0)
    parser.add_argument(
        "--phases",
        nargs="+",
        type=parse_phase,
        default=[*map(parse_phase, ("60", "45:15", "180:15", "60", "360:180", "30"))],
        metavar="SECONDS[:CRASH_INTERVAL[:GROUPS_PER_CRASH][:process]]",
        help="or SECONDS:power:ABSENT_MACHINES",
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--data-dir", type=Path, help="default: DIRECTORY/data")
    parser.add_argument("--port-range", default="10000-16000")
    parser.add_argument("--role", choices=("all", "service", "members"), default="all")
    parser.add_argument("--quorum", metavar="HOST:PORT", help="the service's address")
    parser.add_argument("--run-id", help="unique for each run with --quorum")
    parser.add_argument("--machine-index", type=int, default=0)
    parser.add_argument("--machine-count", type=int, default=1, help="of member machines")
    options = parser.parse_args()
    if (options.role != "all" or options.machine_count > 1) and not options.quorum:
        parser.error("--role and --machine-count need --quorum")
    if options.quorum and not options.run_id:
        parser.error("--quorum needs --run-id")
    if not 0 <= options.machine_index < options.machine_count:
        parser.error(f"--machine-index is outside 0..{options.machine_count - 1}")
    if any(phase.groups_per_crash >= options.groups for phase in options.phases):
        parser.error(f"a crash of --phases must spare one of --groups={options.groups}")
    return options


def run_benchmark() -> None:
    options = parse_options()
    if options.action == "report":
        report = create_report(options.directory)
        print(json.dumps(report))
        sys.exit(report["verdict"] != "passed")
    if options.action == "timeline":
        print(json.dumps(create_timeline(options.directory), indent=1))
        return
    machine = Machine(options)
    with machine.cluster:
        machine.run_schedule()


if __name__ == "__main__":
    run_benchmark()
