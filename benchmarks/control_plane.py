"""Measures the control plane with lightweight members, and prints one JSON object per case.

    python benchmarks/control_plane.py                       # every case, on this machine
    python benchmarks/control_plane.py rounds:256x8 pause_service:1000x1

To put the members on other machines, start one case on all machines with one EPOCHFENCE_TOKEN:

    control_plane.py CASE --role service --quorum HOST:PORT
    control_plane.py CASE --role members --quorum HOST:PORT --machine-index I --machine-count N

The roles follow the same script and synchronize through the job's status. Each prints what it
can measure on its own clock. A round is the time between two saved steps as one member sees them,
with no computation in between. In `launcher_traffic` and in the service's faults, every member
also has a launcher (lightweight_launchers.py).
"""

import argparse
import json
import os
import signal
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

from real_jobs import MIB, get_cpu_seconds, read_process_fields

from epochfence.protocol.records import parse_address
from epochfence.protocol.service_messages import GetStatus
from epochfence.protocol.status import Status
from epochfence.testing.checker import check_history
from epochfence.testing.cluster import (
    SERVICE_COMMAND,
    Cluster,
    Node,
    describe_status,
    has_epoch_saved_step,
)
from epochfence.transport.client import send_command
from epochfence.transport.handshake import load_token

STORMS = ("restart_service", "restart_service_empty", "pause_service", "pause_half")
DEFAULT_CASES = (
    *(f"rounds:{shape}" for shape in ("64x8", "256x8", "1000x1", "1024x8", "2048x8")),
    *(f"{storm}:{shape}" for shape in ("1000x1", "256x8", "2048x1") for storm in STORMS),
    "lose_quarter:256x8",
    "rejoin:2048x1",
    "launcher_traffic:256x8",
    "launcher_traffic:2048x1",
)
POLL_SECONDS = 0.25
TIMEOUT_SECONDS = 300.0
WARMUP_SECONDS = 2.0
LINGER_SECONDS = 3.0
"""Lets the other machines see the last status before this one stops its processes."""
LAUNCHER_PROCESS_COUNT = 8
LOSS_STEP_OFFSET = 15
FIRST_MEMBER_PORT, LAST_MEMBER_PORT = 10_000, 32_767
"""Below the ephemeral range, which 16,384 listeners and their connections would exhaust."""

Figures = dict[str, object]


class Case(NamedTuple):
    kind: str
    group_count: int
    group_size: int


def parse_case(text: str) -> Case:
    kind, _, shape = text.partition(":")
    case = Case(kind, *map(int, shape.split("x")))
    if kind not in MEASURES or case.group_count < 8:
        raise ValueError(text)
    return case


def split_groups(group_count: int, process_count: int) -> list[range]:
    """Quarters end at process boundaries, and the last group, the learner, is alone."""
    part_count = 4 * max(1, min(process_count, group_count) // 4)
    bounds = {group_count * index // part_count for index in range(part_count + 1)}
    return [range(*pair) for pair in pairwise(sorted(bounds | {group_count - 1}))]


def read_usage(node: Node) -> dict[str, float]:
    """The written bytes include the service's log."""
    assert node.process is not None
    fields = read_process_fields(node.process.pid) | read_process_fields(node.process.pid, "io")
    return {
        "cpu_seconds": get_cpu_seconds([node]),
        "read_bytes": fields["rchar"],
        "written_bytes": fields["wchar"],
        "peak_mib": fields["VmHWM"] / MIB,
        "resident_mib": fields["VmRSS"] / MIB,
    }


class Run:
    """This machine's processes in one case."""

    def __init__(self, case: Case, options: argparse.Namespace, directory: Path) -> None:
        self.case, self.options = case, options
        checked = ("all",) if case.kind in ("rounds", "launcher_traffic") else ("all", "faults")
        self.is_checked = options.role == "all" and options.check in checked
        environment = {} if self.is_checked else {"EPOCHFENCE_HISTORY_DIR": ""}
        if options.quorum:
            environment["EPOCHFENCE_QUORUM"] = options.quorum
        self.cluster = cluster = Cluster(
            directory,
            group_count=case.group_count,
            group_size=case.group_size,
            environment=environment,
            service_command=["taskset", "-c", str(options.service_core), *SERVICE_COMMAND],
            service_options={"listen": options.quorum} if options.quorum else {},
            token=load_token(),
        )
        self.address = parse_address(options.quorum) if options.quorum else cluster.addresses[0]
        self.services = [] if options.role == "members" else cluster.services
        ranges = split_groups(case.group_count, options.processes * options.machine_count)
        if case.kind == "rejoin":
            bounds = {0, max(1, case.group_count // 16), *(groups.stop for groups in ranges)}
            ranges = [range(*pair) for pair in pairwise(sorted(bounds))]
        own_ranges = ranges[options.machine_index :: options.machine_count]
        self.members = {
            groups: self._create_node(groups) for groups in own_ranges if options.role != "service"
        }
        has_launchers = case.kind == "launcher_traffic" or "service" in case.kind
        ranges = split_groups(case.group_count, LAUNCHER_PROCESS_COUNT * options.machine_count)
        self.launchers = [
            self._create_launchers(groups)
            for groups in ranges[options.machine_index :: options.machine_count]
            if has_launchers and options.role != "service"
        ]

    def _create_launchers(self, groups: range) -> Node:
        command = [sys.executable, str(Path(__file__).with_name("lightweight_launchers.py"))]
        command += [f"--groups={groups[0]}-{groups[-1]}", f"--group-size={self.case.group_size}"]
        command += ["--count-traffic"] if self.case.kind == "launcher_traffic" else []
        return self.cluster.create_member(groups[0], 0, suffix="-launchers", command=command)

    def wait_for_launchers(self, since: float) -> list[dict[str, float]]:
        """Return the last report of each process, once every launcher has a status from `since`."""
        reports: list[dict[str, float]] = []

        def have_fresh_status(_: Status) -> bool:
            logs = [node.read_log().split("\n")[:-1] for node in self.launchers]
            reports[:] = [json.loads(log[-1]) for log in logs if log and log[-1][:1] == "{"]
            return sum(report["oldest_status_time"] >= since for report in reports) == len(logs)

        self.wait_until(have_fresh_status)
        return reports

    def _create_node(self, groups: range) -> Node:
        compute_seconds = 0 if self.case.kind == "rounds" else self.options.compute_seconds
        command = [sys.executable, "-m", "epochfence.testing.lightweight", "--print-steps"]
        command += [f"--groups={groups[0]}-{groups[-1]}", f"--compute-seconds={compute_seconds}"]
        command += [f"--heal-seconds={self.options.heal_seconds}"]
        node = self.cluster.create_member(groups[0], 0, command=command)
        port = FIRST_MEMBER_PORT + groups[0] * self.case.group_size % 20_000
        node.environment["EPOCHFENCE_PORT_RANGE"] = f"{port}-{LAST_MEMBER_PORT}"
        if self.options.role != "all":
            del node.environment["EPOCHFENCE_ADVERTISE_HOST"]
        return node

    def select_members(self, first_group: int, stop_group: int) -> list[Node]:
        selected = range(first_group, stop_group)
        return [node for groups, node in self.members.items() if groups[0] in selected]

    def wait_until(self, predicate: Callable[[Status], object]) -> Status:
        deadline, status = time.monotonic() + TIMEOUT_SECONDS, None
        while time.monotonic() < deadline and not self.cluster.unexpected_exits:
            try:
                answer = send_command([self.address], self.cluster.token, GetStatus())
            except OSError:
                answer = None
            if isinstance(answer, Status) and predicate(status := answer):
                return answer
            time.sleep(POLL_SECONDS)
        logs = "".join(node.read_log()[-2000:] for node, _ in self.cluster.unexpected_exits)
        raise TimeoutError(f"{self.case}: {describe_status(status)}\n{logs}")

    def wait_for_groups(self, group_count: int) -> Status:
        return self.wait_until(lambda s: len(s.groups) == group_count and has_epoch_saved_step(s))

    def read_saved_times(self) -> list[dict[int, float]]:
        """Return the times of saved steps per observer: local members, or else the service."""
        if self.members:
            logs = [node.read_log().split("\n")[:-1] for node in self.members.values()]
            records = [[json.loads(line) for line in log if line[:7] == '{"step"'] for log in logs]
            return [{record["step"]: record["time"] for record in log} for log in records]
        paths = self.cluster.history_directory.glob("service-*.jsonl")
        lines = [line for path in paths for line in path.read_text().split("\n")[1:-1]]
        events = sorted(map(json.loads, lines), key=lambda event: -event["time"])
        commits = [event for event in events if event["body"]["type"] == "CommitRecord"]
        return [{commit["body"]["value"]["step"]: commit["time"] for commit in commits}]

    def measure_resumption(self, since: float) -> float:
        """Return the time until the first step that no observer had seen before `since`."""
        known = max(s for times in self.read_saved_times() for s, at in times.items() if at < since)
        return self.wait_for_step(known + 1) - since

    def wait_for_step(self, step: int) -> float:
        """Return the time at which the first observer saw `step` or a later one."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            observers = self.read_saved_times()
            if times := [at for seen in observers for s, at in seen.items() if s >= step]:
                return min(times)
            time.sleep(0.01)
        raise TimeoutError(f"{self.case}: step {step} was not saved")


def measure_rounds(run: Run) -> Figures:
    time.sleep(WARMUP_SECONDS)
    nodes = [*run.services, *run.members.values()]
    before, start = [read_usage(node) for node in nodes], time.time()
    time.sleep(run.options.seconds)
    after, end = [read_usage(node) for node in nodes], time.time()
    observers = [
        [at for _, at in sorted(times.items()) if start <= at <= end]
        for times in run.read_saved_times()
    ]
    rounds = [1000 * (later - at) for times in observers for at, later in pairwise(times)]
    round_count = max(map(len, observers))
    percentiles = statistics.quantiles(rounds, n=100, method="inclusive")
    cores = [
        (last["cpu_seconds"] - first["cpu_seconds"]) / (end - start)
        for first, last in zip(before, after, strict=True)
    ]
    figures: Figures = {
        "round_count": round_count,
        "round_p50_ms": percentiles[49],
        "round_p99_ms": percentiles[98],
        "round_max_ms": max(rounds),
    }
    if member_cores := cores[len(run.services) :]:
        # Near 1.0, the member processes limit the round and not the service.
        figures |= {"member_cores": sum(member_cores), "busiest_process_cores": max(member_cores)}
    if run.services:
        per_round = {name: (after[0][name] - before[0][name]) / round_count for name in after[0]}
        figures |= {
            "service_cores": cores[0],
            "service_cpu_ms_per_round": 1000 * per_round["cpu_seconds"],
            "service_read_bytes_per_round": round(per_round["read_bytes"]),
            "service_written_bytes_per_round": round(per_round["written_bytes"]),
            "service_peak_mib": after[0]["peak_mib"],
        }
    return figures


def inject_storm(run: Run) -> float | None:
    """Return the time at which this machine's faulty processes were back, if it has any."""
    cluster, kind = run.cluster, run.case.kind
    half = run.select_members(0, run.case.group_count // 2)
    nodes = half if kind == "pause_half" else run.services
    cluster.record_event("fault", {"name": kind, "targets": [node.name for node in nodes]})
    (cluster.pause if kind.startswith("pause") else cluster.kill)(*nodes)
    time.sleep(run.options.downtime_seconds)
    if not nodes:
        return None
    returned_at = time.time()  # A restart includes the start of the process.
    if kind.startswith("pause"):
        cluster.resume(*nodes)
    else:
        cluster.restart(*nodes, wipe=kind == "restart_service_empty")
    cluster.record_event("healthy", {})
    return returned_at


def count_changes(before: Status, after: Status, *, is_restarted: bool = False) -> Figures:
    """A restarted service counts from zero."""
    return {
        name: after.counters[counter] - (0 if is_restarted else before.counters[counter])
        for name, counter in (
            ("epoch_changes", "epochs"),
            ("removals", "removals"),
            ("aborted_transfers", "transfers_aborted"),
        )
    }


def get_copied_fraction(status: Status) -> float:
    """Return the progress of the last group's transfer."""
    own = [t.progress for t in status.transfers if t.group == status.group_count - 1]
    return own[0].verified_bytes / own[0].total_bytes if own and own[0].total_bytes else 0.0


def measure_storm(run: Run) -> Figures:
    group_count = run.case.group_count
    run.cluster.restart(*run.select_members(group_count - 1, group_count))
    before = run.wait_until(lambda status: 0.1 < get_copied_fraction(status) < 0.5)
    time.sleep(4 * POLL_SECONDS)  # The other machines must see that status too.
    returned_at = inject_storm(run)
    # The window ends shortly before the learner's admission, which is an expected epoch change.
    after = run.wait_until(lambda s: len(s.groups) == group_count or get_copied_fraction(s) > 0.9)
    run.wait_for_groups(group_count)
    figures = count_changes(before, after, is_restarted=run.case.kind.startswith("restart"))
    if returned_at is not None:
        figures["seconds_to_saved_step"] = run.measure_resumption(returned_at)
        run.wait_for_launchers(returned_at)
    return figures


def measure_launcher_traffic(run: Run) -> Figures:
    before = run.wait_for_launchers(time.time())  # Also lets the exporter's election end.
    time.sleep(run.options.seconds)
    rates = [
        (last["wire_bytes"] - first["wire_bytes"]) / (last["time"] - first["time"])
        for first, last in zip(before, run.wait_for_launchers(0), strict=True)
    ]
    return {"launcher_mbit_per_second": 8e-6 * sum(rates)}


def measure_loss(run: Run) -> Figures:
    before, lost_count = run.wait_for_groups(run.case.group_count), run.case.group_count // 4
    # Every machine sees this step at the same moment.
    run.wait_for_step(max(epoch.first_step for epoch in before.recent_epochs) + LOSS_STEP_OFFSET)
    run.cluster.record_event("fault", {"name": run.case.kind, "targets": []})
    lost_at = time.time()
    run.cluster.kill(*run.select_members(0, lost_count))
    after = run.wait_for_groups(run.case.group_count - lost_count)
    return count_changes(before, after) | {"seconds_to_saved_step": run.measure_resumption(lost_at)}


def measure_rejoin(run: Run) -> Figures:
    """Kill a sixteenth of the groups, restart them together, and record the service's memory."""
    group_count = run.case.group_count
    lost_count = max(1, group_count // 16)
    nodes = run.select_members(0, lost_count)
    before = [read_usage(node) for node in run.services]
    time.sleep(4 * POLL_SECONDS)  # The other machines must see the full membership too.
    run.cluster.record_event("fault", {"name": run.case.kind, "targets": []})
    run.cluster.kill(*nodes)
    run.wait_for_groups(group_count - lost_count)
    run.cluster.restart(*nodes)
    run.wait_for_groups(group_count)
    if not run.services:
        return {}
    after = read_usage(run.services[0])
    return {
        "service_mib_before": before[0]["resident_mib"],
        "service_mib_after": after["resident_mib"],
        "service_peak_mib": after["peak_mib"],
    }


MEASURES = {
    "rounds": measure_rounds,
    **dict.fromkeys(STORMS, measure_storm),
    "lose_quarter": measure_loss,
    "rejoin": measure_rejoin,
    "launcher_traffic": measure_launcher_traffic,
}


def run_case(case: Case, options: argparse.Namespace) -> Figures:
    with tempfile.TemporaryDirectory(dir=options.work_dir) as directory:
        run = Run(case, options, Path(directory))
        with run.cluster:
            started_at = time.monotonic()
            run.cluster.start(*run.services, *run.members.values())
            first = run.wait_for_groups(case.group_count)
            figures: Figures = {
                **case._asdict(),
                "member_count": case.group_count * case.group_size,
                "member_processes": len(run.members),
                "startup_seconds": time.monotonic() - started_at,
                "startup_epochs": first.epoch,
            }
            run.cluster.start(*run.launchers)
            run.wait_for_launchers(0)
            figures |= MEASURES[case.kind](run)
            if case.kind == "rounds":
                figures |= count_changes(first, run.wait_until(lambda _: True))
            time.sleep(0 if options.role == "all" else LINGER_SECONDS)
        if run.is_checked:
            figures["failures"] = check_history(run.cluster.history_directory).list_failures()
    return {name: round(v, 3) if isinstance(v, float) else v for name, v in figures.items()}


def parse_options(cores: list[int]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    kinds = ", ".join(MEASURES)
    parser.add_argument("cases", nargs="*", type=parse_case, help=f"KIND:GROUPSxSIZE; {kinds}")
    parser.add_argument("--seconds", type=float, default=20.0, help="of rounds or traffic")
    parser.add_argument("--downtime-seconds", type=float, default=10.0)
    parser.add_argument("--heal-seconds", type=float, default=40.0)
    parser.add_argument("--compute-seconds", type=float, default=0.2, help="in fault cases")
    parser.add_argument("--processes", type=int, default=len(cores) - 1, help="per member machine")
    parser.add_argument("--service-core", type=int, default=cores[0])
    parser.add_argument(
        "--check",
        choices=("all", "faults", "none"),
        default="faults",
        help="the cases whose members record a history: slower, and 3 GB at 2,048 groups",
    )
    parser.add_argument("--work-dir", help="the parent of the temporary directories")
    parser.add_argument("--role", choices=("all", "service", "members"), default="all")
    parser.add_argument("--quorum", metavar="HOST:PORT", help="the service's address")
    parser.add_argument("--machine-index", type=int, default=0)
    parser.add_argument("--machine-count", type=int, default=1, help="of member machines")
    options = parser.parse_args()
    if options.role != "all" and (not options.quorum or len(options.cases) != 1):
        parser.error(f"--role {options.role} needs --quorum and exactly one case")
    if options.role != "all" and options.cases[0].kind == "launcher_traffic":
        parser.error("launcher_traffic needs --role all")
    if not 0 <= options.machine_index < options.machine_count:
        parser.error(f"--machine-index is outside 0..{options.machine_count - 1}")
    return options


def run_benchmark() -> None:
    cores = sorted(os.sched_getaffinity(0))
    options = parse_options(cores)
    if options.role != "members" and len(cores) > 1:
        os.sched_setaffinity(0, set(cores) - {options.service_core})
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Removes the directories.
    has_failures = False
    for case in options.cases or map(parse_case, DEFAULT_CASES):
        figures = run_case(case, options)
        has_failures |= bool(figures.get("failures"))
        print(json.dumps(figures), flush=True)
    sys.exit(has_failures)


if __name__ == "__main__":
    run_benchmark()
