"""What the benchmarks of real jobs under repeated faults share."""

import os
import sys
from pathlib import Path

from epochfence.testing.checker import CheckReport, check_history
from epochfence.testing.cluster import Cluster, Node

MIB = 1 << 20
SERVICE_WITHOUT_BACKOFF = (
    sys.executable,
    "-c",
    "from epochfence import cli; from epochfence.quorum.state import group; "
    "group.FAILURES_WITHOUT_BACKOFF += 1 << 30; cli.main()",
    "serve",
)
"""A few groups stand in for many, so their repeated failures must not count as flapping."""


def check_cluster(cluster: Cluster) -> CheckReport:
    """Return the report of a closed cluster. Exits unless its history passes."""
    report = check_history(cluster.history_directory)
    if report.verdict != "passed" or cluster.unexpected_exits:
        raise SystemExit(f"{report.list_failures()[:3]} {cluster.unexpected_exits}")
    return report


def get_cpu_seconds(nodes: list[Node]) -> float:
    paths = [Path(f"/proc/{node.process.pid}/stat") for node in nodes if node.process]
    rows = [path.read_text().rpartition(")")[2].split() for path in paths]
    return sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")
