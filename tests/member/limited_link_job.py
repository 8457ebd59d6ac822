"""Prints a job's suggestions before and after its link is limited."""

import json
import subprocess
import sys
from pathlib import Path

import limited_links

from epochfence.testing.cluster import Cluster
from epochfence.testing.workload import WorkloadSettings

LIMIT_COMMAND = "tc qdisc add dev lo root tbf rate 20mbit burst 128kb latency 50ms"


def main():
    limited_links.restart_in_private_network()
    workload = WorkloadSettings(
        state_bytes=1024,
        gradient_bytes=5 << 18,
        compute_seconds=0.5,
        gradient_compression=sys.argv[2] or None,
    )
    with Cluster(Path(sys.argv[1]), group_count=2, min_replicas=2, workload=workload) as cluster:
        cluster.start_all()
        fast = cluster.wait_for_step(4)
        subprocess.run(LIMIT_COMMAND.split(), check=True)
        limited = cluster.wait_for_step(fast.saved_step + 6)
    print(json.dumps([fast.suggestions, limited.suggestions]))


if __name__ == "__main__":
    main()
