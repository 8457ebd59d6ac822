"""What the benchmarks of real jobs under repeated faults share."""

import os
import re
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


def parse_process_fields(text: str) -> dict[str, int]:
    """Return the integer fields of a file in /proc, with sizes in bytes."""
    rows = re.findall(r"^(\w+):\s+(\d+)( kB)?$", text, re.MULTILINE)
    return {name: int(value) * (1024 if unit else 1) for name, value, unit in rows}


def read_process_fields(pid: int | str, file_name: str = "status") -> dict[str, int]:
    """Return no fields if process `pid` has ended."""
    try:
        return parse_process_fields(Path(f"/proc/{pid}/{file_name}").read_text())
    except (FileNotFoundError, ProcessLookupError):
        return {}


def get_cpu_seconds(nodes: list[Node]) -> float:
    paths = [Path(f"/proc/{node.process.pid}/stat") for node in nodes if node.process]
    rows = [path.read_text().rpartition(")")[2].split() for path in paths]
    return sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")
