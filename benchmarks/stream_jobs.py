"""Trains on stateful streams through faults, and reports the final weights and the reads.

python benchmarks/stream_jobs.py --group-size 2 --source hugging_face
python benchmarks/stream_jobs.py --interface numpy --steps 11000 --cases joins \
    --batches-per-step 4 --stream-count 4 --width 8

It exits with an error unless all cases end with the same weights.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import uuid
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np
import stream_member
from real_jobs import SERVICE_WITHOUT_BACKOFF

from epochfence.testing.checker import check_history
from epochfence.testing.cluster import Cluster, Node

TIMEOUT_SECONDS = 900
ROWS_PER_FILE = 2000
MEMBER_OPTIONS = ("interface", "source", "steps", "stream_count", "width", "workers")


def read_records(node: Node, field: str) -> list[dict[str, Any]]:
    prefix = stream_member.RECORD_PREFIX
    lines = (line for line in node.read_log().splitlines() if line.startswith(prefix))
    records = (json.loads(line.removeprefix(prefix)) for line in lines)
    return [record for record in records if field in record]


def start_groups(cluster: Cluster, *groups: int, **environment: str) -> None:
    for group in groups:
        rendezvous = (cluster.directory / f"rendezvous-{uuid.uuid4()}").as_uri()
        for node in cluster.get_members(group):
            node.environment |= {"RENDEZVOUS": rendezvous, **environment}
            cluster.start(node)


def run_without_faults(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, Any]:
    start_groups(cluster, *range(4))
    return {}


def run_kills(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, Any]:
    """Two groups are killed, one of which loses its disk, and then every process at once."""
    # Without the delay, the survivors would finish before a killed group has started again.
    start_groups(cluster, *range(4), BATCH_DELAY_SECONDS=str(arguments.batch_delay_seconds))
    step = 0
    for group in (1, 0):
        cluster.wait_for_step(step + 10, TIMEOUT_SECONDS)
        cluster.kill(*cluster.get_members(group))
        if group == 0:
            cluster.wipe(*cluster.get_members(group))
        step = cluster.wait_for_groups({0, 1, 2, 3} - {group}, TIMEOUT_SECONDS).saved_step
        start_groups(cluster, group)
        step = cluster.wait_for_groups(range(4), TIMEOUT_SECONDS).saved_step
    step = cluster.wait_for_step(step + 10, TIMEOUT_SECONDS).saved_step
    cluster.kill(*cluster.nodes)
    cluster.start(cluster.services[0])
    start_groups(cluster, *range(4), BATCH_DELAY_SECONDS="0")
    return {"last_fault_step": step}


def run_lost_group(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, Any]:
    start_groups(cluster, *range(4))
    cluster.wait_for_step(10, TIMEOUT_SECONDS)
    cluster.kill(*cluster.get_members(3))
    return {}


def run_resize(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, Any]:
    start_groups(cluster, *range(3), BATCH_DELAY_SECONDS=str(arguments.batch_delay_seconds))
    cluster.wait_for_step(10, TIMEOUT_SECONDS)
    options = [f"--quorum={cluster.addresses[0]}", "--groups=6", "--service-command-updated"]
    command = [sys.executable, "-m", "epochfence", "resize", *options]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as resize:
        # Its first line follows the request, before which the service refuses the new groups.
        first_line = resize.stderr.readline()
        start_groups(cluster, 3, 4, 5)
        output = first_line + resize.communicate(timeout=TIMEOUT_SECONDS)[1]
    if resize.returncode:
        raise SystemExit(f"resize exited with code {resize.returncode}: {output.decode()}")
    return {"resize_step": cluster.wait_for_groups(range(6), TIMEOUT_SECONDS).saved_step}


def run_wrong_group(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, Any]:
    """The gradients of group 3 are too large by 0.1%, so the first audit must remove it."""
    start_groups(cluster, 3, GRADIENT_SCALE="1.001")
    start_groups(cluster, 0, 1, 2)
    cluster.wait_for_groups(range(3), TIMEOUT_SECONDS)
    return {}


def run_slow_group(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, Any]:
    start_groups(cluster, 3, BATCH_DELAY_SECONDS=str(2 * arguments.batch_delay_seconds))
    start_groups(cluster, 0, 1, 2)
    return {}


def run_joins(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, Any]:
    """Group 3 joins with an empty disk several times after each of `--join-steps`."""
    start_groups(cluster, *range(4))
    nodes, joins = cluster.get_members(3), []
    for first_step in arguments.join_steps:
        cluster.wait_for_step(first_step, TIMEOUT_SECONDS)
        for _ in range(arguments.join_count):
            cluster.kill(*nodes)
            cluster.wipe(*nodes)
            cluster.wait_for_groups(range(3), TIMEOUT_SECONDS)
            old_count = len(read_records(nodes[0], "read_count"))
            # A job of short steps would otherwise be far ahead once the process has started.
            cluster.pause(*cluster.get_members(0, 1, 2))
            start_groups(cluster, 3)
            cluster.wait_until(has_connected_joiner, TIMEOUT_SECONDS, "a connection of group 3")
            cluster.resume(*cluster.get_members(0, 1, 2))
            step = cluster.wait_for_groups(range(4), TIMEOUT_SECONDS).saved_step
            loads = read_records(nodes[0], "read_count")[old_count:]
            joins.append(
                {
                    "step": step,
                    "first_load_ms": round(1000 * loads[0]["seconds"], 2),
                    "longest_load_ms": round(1000 * max(load["seconds"] for load in loads), 2),
                    "max_read_count": max(load["read_count"] for load in loads),
                }
            )
    return {"joins": joins}


def has_connected_joiner(status: Any) -> bool:
    return any(each.group == 3 and each.state != "absent" for each in status.group_details)


CASES = {
    "no_faults": run_without_faults,
    "kills": run_kills,
    "lost_group": run_lost_group,
    "resize": run_resize,
    "wrong_group": run_wrong_group,
    "slow_group": run_slow_group,
    "joins": run_joins,
}


def write_corpus(directory: Path, file_count: int) -> None:
    for file_index in range(file_count):
        indexes = range(file_index * ROWS_PER_FILE, (file_index + 1) * ROWS_PER_FILE)
        rows = (json.dumps({"tokens": stream_member.get_window(i).tolist()}) for i in indexes)
        (directory / f"{file_index:04}.jsonl").write_text("\n".join(rows))


def summarize_job(cluster: Cluster) -> dict[str, Any]:
    nodes = cluster.get_members(2)
    saved_steps = read_records(nodes[0], "saved_step")
    report = check_history(cluster.history_directory)
    for node, exit_code in cluster.unexpected_exits:
        raise SystemExit(f"{node.name} exited with code {exit_code}:\n{node.read_log()[-2000:]}")
    if report.verdict == "failed":
        raise SystemExit(report.list_failures()[:3])
    read_count = sum(
        np.fromfile(path, np.int64).sum() for path in cluster.directory.glob("reads-*")
    )
    item_count = report.counts["batches"] * stream_member.BATCH_SIZE * cluster.group_size
    durations = (b["time"] - a["time"] for a, b in pairwise(saved_steps))
    return {
        "weights": "-".join(read_records(node, "digest")[-1]["digest"] for node in nodes),
        "reads_per_item": round(read_count / item_count, 3),
        "median_step_seconds": round(statistics.median(durations), 4),
        "last_list_lengths": saved_steps[-1]["list_lengths"],
        "verdict": report.verdict,
    }


def run_case(arguments: argparse.Namespace, root: Path, case: str) -> dict[str, Any]:
    directory = Path(tempfile.mkdtemp(prefix=case, dir=root))
    options = [f"--{name.replace('_', '-')}={getattr(arguments, name)}" for name in MEMBER_OPTIONS]
    options += f"--directory={directory}", f"--corpus-directory={root}"
    with Cluster(
        directory,
        group_count=3 if case == "resize" else 4,
        group_size=arguments.group_size,
        command=[sys.executable, stream_member.__file__, *options],
        environment={"OMP_NUM_THREADS": "1", "HF_HUB_OFFLINE": "1", "HF_HOME": str(root / "cache")},
        service_command=SERVICE_WITHOUT_BACKOFF,
        service_options={
            "batches_per_step": arguments.batches_per_step,
            "reproducible": arguments.reproducible,
            "audit_interval": arguments.audit_interval,
            "heartbeat_timeout": 60,
        },
    ) as cluster:
        cluster.start(cluster.services[0])
        results = CASES[case](cluster, arguments)
        cluster.wait_for_exit(*cluster.get_members(0, 1, 2), timeout=TIMEOUT_SECONDS)
    return {"case": case, **summarize_job(cluster), **results}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    stream_member.add_member_arguments(parser)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=[*CASES][:-1])
    parser.add_argument("--group-size", type=int, default=1)
    parser.add_argument("--batches-per-step", default="12")
    parser.add_argument("--reproducible", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--audit-interval", type=int, default=100)
    parser.add_argument("--batch-delay-seconds", type=float, default=0.05)
    parser.add_argument("--join-steps", type=int, nargs="+", default=[100, 10_000])
    parser.add_argument("--join-count", type=int, default=3)
    parser.add_argument("--keep-directory", action="store_true")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        root = Path(tempfile.mkdtemp() if arguments.keep_directory else temporary_directory)
        if arguments.source == "hugging_face":
            write_corpus(root, 2 * arguments.stream_count * arguments.group_size)
        digests = set()
        for case in arguments.cases:
            results = run_case(arguments, root, case)
            digests.add(results["weights"])
            print(json.dumps(results), flush=True)
    if len(digests) > 1 and arguments.reproducible:
        raise SystemExit(f"the cases ended with different weights: {sorted(digests)}")


if __name__ == "__main__":
    main()
