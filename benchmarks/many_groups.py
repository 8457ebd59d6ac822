"""Measures the service with thousands of groups, and prints one JSON object per case.

    python benchmarks/many_groups.py 256x64 2048x8 2048x64
    python benchmarks/many_groups.py 2048x8 --half-core

The service and its standby are real, with one core each. So are the leaders' clients, but their
other ranks are stood in for (stand_in_leaders.py). Every 8 ranks have a launcher's real clients
(lightweight_launchers.py). Steps have no computation. One job is timed in this order: its rounds,
the loss of a group, and then a restart and a takeover while that group's transfer is open.
"""

import argparse
import itertools
import json
import os
import secrets
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

from control_plane import FIRST_MEMBER_PORT, LAST_MEMBER_PORT, split_groups
from job_viewer import JobViewer
from large_groups import (
    TIMEOUT_SECONDS,
    create_command,
    create_launchers,
    read_saved_steps,
    wait_for_launchers,
    wait_for_saved_step,
)
from real_jobs import get_cpu_seconds

from epochfence.testing.cluster import Cluster
from epochfence.transport.client import fetch_status

HEAL_SECONDS = 3600
DOWNTIME_SECONDS = 1.0


@contextmanager
def share_core(core, is_enabled):
    """A busy process takes half of `core`, for at most TIMEOUT_SECONDS."""
    loop = f"import time\nend = time.time() + {TIMEOUT_SECONDS}\nwhile time.time() < end: pass"
    with subprocess.Popen([sys.executable, "-c", loop if is_enabled else ""]) as process:
        os.sched_setaffinity(process.pid, [core])
        try:
            yield
        finally:
            process.kill()


class Job:
    def __init__(self, cluster, group_size, options):
        self.cluster, self.options = cluster, options
        self.service, self.standby = cluster.services
        for node, core in zip(cluster.services, options.service_cores, strict=True):
            node.command[:0] = ["taskset", "-c", str(core)]
        self.viewer = JobViewer(cluster, options.viewer)
        self.leaders = []
        pace = [f"--heal-seconds={HEAL_SECONDS}", f"--compute-seconds={options.compute_seconds}"]
        for groups in split_groups(cluster.group_count, options.processes):
            command = create_command("stand_in_leaders.py", groups, "--print-steps", *pace)
            self.leaders.append(node := cluster.create_member(groups[0], 0, command=command))
            ports = f"{FIRST_MEMBER_PORT + groups[0]}-{LAST_MEMBER_PORT}"
            node.environment |= {"EPOCHFENCE_PORT_RANGE": ports}
            node.environment |= {"STAND_IN_GROUP_SIZE": str(group_size)}
        self.launchers = create_launchers(cluster, group_size, options)

    def wait_for_status(self, predicate):
        """A status takes some of the service's time, so none is requested during a measurement."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            try:
                if predicate(status := fetch_status(self.cluster.addresses, self.cluster.token)):
                    return status
            except OSError:
                pass
            time.sleep(0.5)
        raise TimeoutError(f"no expected status: {self.service.read_log()[-2000:]}")

    def start_nodes(self):
        started_at = time.time()
        self.cluster.start(self.service, self.standby, *self.leaders)
        saved_at = wait_for_saved_step(self.leaders[0], lambda step: step["step"] > 1)
        self.wait_for_status(lambda s: len(s.groups) == s.group_count and s.standbys)
        # Before the aggregators, 16,384 launchers would need 32,768 open files in the service.
        time.sleep(self.options.warmup_seconds)
        self.cluster.start(*self.launchers)
        launcher_seconds = wait_for_launchers(self.launchers, time.time())
        return {"start_seconds": saved_at - started_at, "launcher_start_seconds": launcher_seconds}

    def measure_rounds(self):
        time.sleep(self.options.warmup_seconds)
        first, start = [get_cpu_seconds([node]) for node in self.cluster.services], time.time()
        figures = self.viewer.watch_job(self.options.seconds)
        last, end = [get_cpu_seconds([node]) for node in self.cluster.services], time.time()
        times = [s["time"] for s in read_saved_steps(self.leaders[0]) if start < s["time"] < end]
        pace = self.options.compute_seconds
        rounds = [1000 * (later - at - pace) for at, later in itertools.pairwise(times)]
        return figures | {
            "round_count": len(rounds),
            "round_p50_ms": statistics.median(rounds),
            "round_p99_ms": statistics.quantiles(rounds, n=100, method="inclusive")[98],
            "service_cpu_ms_per_round": 1000 * (last[0] - first[0]) / len(times),
            "standby_cores": (last[1] - first[1]) / (end - start),
        }

    def measure_group_loss(self):
        observer, learner = self.leaders[0], self.leaders[-1]
        epoch, lost_at = read_saved_steps(observer)[-1]["epoch"], time.time()
        self.cluster.kill(learner)
        saved_at = wait_for_saved_step(observer, lambda step: step["epoch"] > epoch)
        self.cluster.start(learner)
        status = self.wait_for_status(lambda status: status.transfers)
        time.sleep(self.options.warmup_seconds)
        return {"group_loss_seconds": saved_at - lost_at, "removals": status.counters["removals"]}

    def measure_outage(self, name):
        """Time a restart from the start of the new process, and a takeover from the kill."""
        observer, since = self.leaders[0], time.time()
        self.cluster.kill(self.service)
        time.sleep(DOWNTIME_SECONDS if name == "restart" else 0.2)
        known_step = read_saved_steps(observer)[-1]["step"]
        core = self.options.service_cores[name == "takeover"]
        with share_core(core, self.options.half_core):
            if name == "restart":
                since = time.time()
                self.cluster.start(self.service)
            # The first commit may be one that the previous process had logged.
            saved_at = wait_for_saved_step(observer, lambda step: step["step"] > known_step + 1)
            launcher_seconds = wait_for_launchers(self.launchers, saved_at) + saved_at - since
            counters = self.wait_for_status(lambda status: status.transfers).counters
        return {
            f"{name}_seconds": saved_at - since,
            f"{name}_launcher_seconds": launcher_seconds,
            f"{name}_removals": counters["removals"],
            f"{name}_aborted_transfers": counters["transfers_aborted"],
        }

    def iter_figures(self):
        yield self.start_nodes()
        yield self.measure_rounds()
        yield self.measure_group_loss()
        self.cluster.kill(self.standby)  # Otherwise it takes over before the restart.
        yield self.measure_outage("restart")
        self.cluster.start(self.standby)
        self.wait_for_status(lambda status: status.standbys)
        time.sleep(self.options.standby_seconds)
        yield self.measure_outage("takeover")


def run_benchmark():
    cores = sorted(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cases", nargs="*", default=["2048x8", "2048x64"], metavar="GROUPSxSIZE")
    parser.add_argument("--seconds", type=float, default=15.0, help="of rounds")
    parser.add_argument("--warmup-seconds", type=float, default=4.0)
    parser.add_argument("--standby-seconds", type=float, default=8.0, help="before the takeover")
    parser.add_argument("--compute-seconds", type=float, default=0.0)
    parser.add_argument("--processes", type=int, default=len(cores), help="of leaders")
    parser.add_argument("--half-core", action="store_true", help="in the restart and the takeover")
    parser.add_argument("--launcher-rate", type=float, default=8192.0, help="starts per second")
    parser.add_argument("--launchers", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--viewer", action="store_true", help="read the dashboard every second")
    options = parser.parse_args()
    if len(cores) < 3:
        parser.error(f"{len(cores)} cores are too few for two services and the members")
    options.service_cores = cores[:2]
    os.sched_setaffinity(0, cores[2:])
    for case in options.cases:
        group_count, group_size = map(int, case.split("x"))
        figures = {}
        with (
            tempfile.TemporaryDirectory() as directory,
            Cluster(
                Path(directory),
                group_count=group_count,
                environment={"EPOCHFENCE_HISTORY_DIR": ""},
                service_options={"history_dir": None},
                standby_count=1,
                token=secrets.token_hex(16),
            ) as cluster,
        ):
            for part in Job(cluster, group_size, options).iter_figures():
                figures |= {name: round(value, 3) for name, value in part.items()}
                print(part, file=sys.stderr, flush=True)
        print(json.dumps({"case": case, **figures}), flush=True)


if __name__ == "__main__":
    run_benchmark()
