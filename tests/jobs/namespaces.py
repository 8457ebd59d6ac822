"""Runs scripts that limit their links with the benchmarks' `limited_links`."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

SUPPORT_CHECK = (
    "unshare -rnm sh -ec 'mount -t tmpfs none /run; ip netns add n; ip link add type bridge; "
    "ip link add type veth; tc qdisc add dev lo root tbf rate 1mbit burst 128kb latency 1s'"
)


def run_in_private_network(script: Path, *arguments: Path | str) -> bytes:
    """Return the output of `script`, or skip the test if the system lacks the privileges."""
    if subprocess.call(SUPPORT_CHECK, shell=True):
        pytest.skip("needs network namespaces and tc")
    environment = {**os.environ, "PYTHONPATH": str(Path(__file__).parents[2] / "benchmarks")}
    return subprocess.check_output(
        [sys.executable, script, *arguments], env=environment, timeout=120
    )
