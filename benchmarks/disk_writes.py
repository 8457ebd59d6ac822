"""Measures the bytes that a member writes to its disk per step, in units of one update."""

import argparse
import json
import tempfile
from pathlib import Path

from real_jobs import MIB, check_cluster, read_process_fields

from epochfence.testing.cluster import Cluster
from epochfence.testing.workload import WorkloadSettings


def count_written_bytes(cluster: Cluster, group_count: int) -> int:
    nodes = cluster.get_members(*range(group_count))
    return sum(read_process_fields(node.process.pid, "io")["write_bytes"] for node in nodes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--groups", type=int, nargs="+", default=[4, 12])
    parser.add_argument("--state-mib", type=int, default=28)
    parser.add_argument("--gradient-mib", type=int, default=4)
    parser.add_argument("--compute-seconds", type=float, default=2)
    parser.add_argument("--steps", type=int, default=72)
    options = parser.parse_args()
    workload = WorkloadSettings(
        state_bytes=options.state_mib * MIB,
        gradient_bytes=options.gradient_mib * MIB,
        compute_seconds=options.compute_seconds,
    )
    timeout = 60 + 4 * options.steps * options.compute_seconds
    for group_count in options.groups:
        with tempfile.TemporaryDirectory() as directory:
            with Cluster(Path(directory), group_count=group_count, workload=workload) as cluster:
                cluster.start_all()
                first_step = cluster.wait_for_step(options.steps, timeout).saved_step
                before = count_written_bytes(cluster, group_count)
                last_step = cluster.wait_for_step(2 * options.steps, timeout).saved_step
                written = count_written_bytes(cluster, group_count) - before
            check_cluster(cluster)
        updates = written / group_count / (last_step - first_step) / workload.gradient_bytes
        print(json.dumps({"groups": group_count, "updates_per_step": round(updates, 3)}))


if __name__ == "__main__":
    main()
