"""Starts the workers of the benchmarks that compare epochfence with DistributedDataParallel."""

import json
import os
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import limited_links

TIMEOUT_SECONDS = 3600
SERVICE_ADDRESS = f"{limited_links.BRIDGE_HOST}:29510"
EXAMPLES_DIRECTORY = Path(__file__).resolve().parents[1] / "examples"


def prepare_worker(group_count: int) -> int:
    """Select this worker's cores, make the examples importable, and return its group."""
    # Two computations on one core's hardware threads would make a straggler in any mode.
    cores, group = sorted(os.sched_getaffinity(0)), int(os.environ["RANK"])
    if core_count := len(cores) // group_count:
        os.sched_setaffinity(0, cores[group * core_count : (group + 1) * core_count])
    sys.path.append(str(EXAMPLES_DIRECTORY))
    return group


def run_workers(mode: str, group_count: int, *arguments: str) -> list[Any]:
    """Run this program with `--worker mode` on each host, and return the JSON that each prints."""
    with tempfile.TemporaryDirectory() as directory, ExitStack() as resources:
        log_path = Path(directory, "log")
        log_file = resources.enter_context(log_path.open("w"))
        environment = {
            **os.environ,
            "MASTER_ADDR": limited_links.get_host_address(0),
            "MASTER_PORT": "29500",
            "WORLD_SIZE": str(group_count),
            "GLOO_SOCKET_IFNAME": "eth0",
            "OMP_NUM_THREADS": "1",
            "EPOCHFENCE_QUORUM": SERVICE_ADDRESS,
            "EPOCHFENCE_TOKEN": os.urandom(16).hex(),
            "EPOCHFENCE_RUN_ID": "benchmark",
            "EPOCHFENCE_DATA_DIR": directory,
        }

        def start_process(command: list[str], **variables: str) -> subprocess.Popen[bytes]:
            process = subprocess.Popen(
                command, env=environment | variables, stdout=subprocess.PIPE, stderr=log_file
            )
            resources.enter_context(process)
            resources.callback(process.kill)
            return process

        if mode == "epochfence":
            options = [
                f"--listen={SERVICE_ADDRESS}",
                f"--groups={group_count}",
                f"--data-dir={directory}/service",
            ]
            start_process([sys.executable, "-m", "epochfence", "serve", *options])
        command = [sys.executable, *sys.argv, *arguments, "--worker", mode]
        workers = [
            start_process(
                ["ip", "netns", "exec", f"n{group}", *command], RANK=group, EPOCHFENCE_GROUP=group
            )
            for group in map(str, range(group_count))
        ]
        results = []
        for worker in workers:
            output = worker.communicate(timeout=TIMEOUT_SECONDS)[0]
            if worker.returncode:
                sys.exit(f"{log_path.read_text()}a {mode} worker exited with {worker.returncode}")
            results.append(json.loads(output))
    return results
