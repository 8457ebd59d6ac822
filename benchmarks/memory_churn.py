"""Memory, threads, descriptors and disk use of members while other groups fail and heal.

Group 0 is never faulted. Group 1 is only paused, so one process heals many times. The others are
killed, with and without their disks. Prints JSON; `--samples` also gets every sample as a line.
"""

import argparse
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import TextIO

from real_jobs import MIB, SERVICE_WITHOUT_BACKOFF, parse_process_fields, read_process_fields

from epochfence.testing.checker import check_history
from epochfence.testing.cluster import Cluster, Node
from epochfence.testing.workload import WorkloadSettings
from epochfence.transport.handshake import load_token

SAMPLE_SECONDS = 1.0
HEAL_TIMEOUT_SECONDS = 180.0
WINDOW_COUNT = 6
Sample = dict[str, float]


def measure_interpreter_bytes() -> int:
    """Return the resident bytes of a worker that has imported its modules and holds no state."""
    code = "import epochfence.testing.chaos.worker; print(open('/proc/self/status').read())"
    output = subprocess.check_output([sys.executable, "-c", code], text=True)
    return parse_process_fields(output)["VmRSS"]


def count_disk_bytes(directory: Path) -> int:
    total = 0
    for path in directory.rglob("*"):
        with suppress(OSError):
            total += path.stat().st_blocks * 512
    return total


def sample_node(node: Node) -> Sample:
    assert node.process is not None
    directory = Path("/proc", str(node.process.pid))
    status = read_process_fields(node.process.pid)
    return {
        "group": -1 if node.group is None else node.group,
        "resident_mib": status["VmRSS"] / MIB,
        "peak_mib": status["VmHWM"] / MIB,
        "threads": status["Threads"],
        "descriptors": len(list((directory / "fd").iterdir())),
        "disk_mib": count_disk_bytes(node.data_directory) / MIB,
    }


def collect_samples(
    cluster: Cluster, samples: list[Sample], output: TextIO, stopped: threading.Event
) -> None:
    started_at = time.monotonic()
    while not stopped.wait(SAMPLE_SECONDS):
        for node in cluster.nodes:
            if node.is_running:
                with suppress(OSError, KeyError):  # The process has just ended.
                    sample = {"seconds": time.monotonic() - started_at, **sample_node(node)}
                    samples.append(sample)
                    print(json.dumps(sample), file=output, flush=True)


def inject_fault(cluster: Cluster, generator: random.Random) -> str:
    """Fail one group, and let it return. Returns the kind of the fault."""
    kind = generator.choice(("pause", "restart", "wipe", "kill_learner"))
    is_pause = kind == "pause" and cluster.group_count > 2
    group = (
        1 if is_pause else generator.randrange(min(2, cluster.group_count - 1), cluster.group_count)
    )
    members = cluster.get_members(group)
    fault = {"name": "pause" if kind == "pause" else "kill", "targets": [group]}
    cluster.record_event("fault", fault)
    (cluster.pause if kind == "pause" else cluster.kill)(*members)
    cluster.wait_until(lambda status: group not in status.groups, description="the removal")
    time.sleep(generator.uniform(0, 6))
    if kind == "pause":
        cluster.resume(*members)
        cluster.record_event("fault_end", fault)
        return kind
    cluster.restart(*members, wipe=kind != "restart")
    if kind == "kill_learner":
        cluster.wait_until(
            lambda status: status.transfers or group in status.groups, HEAL_TIMEOUT_SECONDS
        )
        time.sleep(generator.uniform(0, 1))
        cluster.restart(*members, wipe=True)
    return kind


def summarize_samples(samples: list[Sample], own_mib: float, shard_mib: float) -> dict[str, object]:
    """Return the peak ratio, and each figure in `WINDOW_COUNT` consecutive windows."""
    size = -(-len(samples) // WINDOW_COUNT)
    windows = [samples[start : start + size] for start in range(0, len(samples), size)]
    summary: dict[str, object] = {}
    if samples[0]["group"] >= 0:
        peak_mib = max(sample["peak_mib"] for sample in samples)
        summary["peak_ratio"] = round((peak_mib - own_mib) / shard_mib, 2)
    for name in ("resident_mib", "threads", "descriptors"):
        summary[f"median_{name}"] = [
            round(statistics.median(sample[name] for sample in window)) for window in windows
        ]
    summary["max_disk_mib"] = [round(max(s["disk_mib"] for s in window)) for window in windows]
    return summary


def run_churn(arguments: argparse.Namespace, directory: Path) -> dict[str, object]:
    workload = WorkloadSettings(
        state_bytes=int(arguments.state_mib * MIB),
        gradient_bytes=int(arguments.gradient_mib * MIB),
        compute_seconds=arguments.compute_seconds,
        distinct_initial_states=True,
    )
    interpreter_mib = measure_interpreter_bytes() / MIB
    samples: list[Sample] = []
    fault_counts: Counter[str] = Counter()
    generator, stopped, groups = random.Random(0), threading.Event(), range(arguments.groups)
    with (
        arguments.samples.open("w") as output,
        Cluster(
            directory,
            group_count=arguments.groups,
            min_replicas=arguments.groups // 2,
            workload=workload,
            service_command=SERVICE_WITHOUT_BACKOFF,
            token=load_token(),
            environment={"EPOCHFENCE_HEAL_RATE_LIMIT": str(int(arguments.heal_mib_s * MIB))},
        ) as cluster,
    ):
        cluster.start_all()
        status = cluster.wait_for_groups(groups, HEAL_TIMEOUT_SECONDS)
        sampler = threading.Thread(target=collect_samples, args=(cluster, samples, output, stopped))
        sampler.start()
        try:
            deadline = time.monotonic() + arguments.seconds
            while time.monotonic() < deadline:
                fault_counts[inject_fault(cluster, generator)] += 1
                status = cluster.wait_for_groups(groups, HEAL_TIMEOUT_SECONDS)
                time.sleep(generator.uniform(0, 4))
        finally:
            stopped.set()
            sampler.join()
    own_mib = interpreter_mib + arguments.state_mib + arguments.gradient_mib
    result: dict[str, object] = {
        "faults": fault_counts,
        "saved_step": status.saved_step,
        "epoch": status.epoch,
        "unexpected_exits": len(cluster.unexpected_exits),
        "interpreter_mib": round(interpreter_mib),
        "load_average": round(os.getloadavg()[0], 1),
        "failures": check_history(cluster.history_directory).list_failures(),
    }
    for group in (-1, *groups):
        selected = [sample for sample in samples if sample["group"] == group]
        name = "service" if group < 0 else f"group_{group}"
        result[name] = summarize_samples(selected, own_mib, arguments.state_mib)
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=3600)
    parser.add_argument("--groups", type=int, default=4)
    parser.add_argument("--state-mib", type=float, default=192)
    parser.add_argument("--gradient-mib", type=float, default=12)
    parser.add_argument("--compute-seconds", type=float, default=0.4)
    parser.add_argument("--heal-mib-s", type=float, default=64)
    parser.add_argument("--samples", type=Path, default=Path(os.devnull))
    parser.add_argument("--directory", type=Path, help="Keeps the logs. Default: a temporary one.")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="epochfence-") as directory:
        print(json.dumps(run_churn(arguments, arguments.directory or Path(directory))))


if __name__ == "__main__":
    main()
