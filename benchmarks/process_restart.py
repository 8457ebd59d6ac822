"""Time from a rank's crash to its group's next contribution. Prints one JSON line per crash.

Each rank has its own `epochfence run` and its own limited link. `start_seconds` runs from the kill
to the group's transfer, and `rejoin_steps` from there to the start of the first step that has its
gradient. The history is checked.
"""

import argparse
import json
import os
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from itertools import pairwise
from pathlib import Path

import limited_links
from heal_time import HEAL_PATTERN, TIMEOUT_SECONDS, UNLIMITED_MBIT, create_workload

from epochfence.protocol.records import Address
from epochfence.testing.checker import check_history, format_report
from epochfence.testing.workload import WORKLOAD_FILE_NAME, write_workload_file
from epochfence.transport.client import fetch_status

EPOCHFENCE = (sys.executable, "-m", "epochfence")
SERVICE = Address(limited_links.BRIDGE_HOST, 29510)
TOKEN = "the-token-of-this-benchmark"
BASELINE_STEP_COUNT = 4


def start_job(directory: Path, options: argparse.Namespace, stack: ExitStack) -> None:
    write_workload_file(directory, create_workload(options))
    variables = {
        "EPOCHFENCE_TOKEN": TOKEN,
        "EPOCHFENCE_RUN_ID": "benchmark",
        "EPOCHFENCE_WORKLOAD_FILE": WORKLOAD_FILE_NAME,
    }

    def start_process(name: str, *command: str) -> None:
        with (directory / f"{name}.log").open("wb") as log:
            process = subprocess.Popen(
                command, cwd=directory, env=os.environ | variables, stdout=log, stderr=log
            )
        stack.callback(stack.enter_context(process).kill)

    common = (f"--groups={options.groups}", "--history-dir=history")
    start_process(
        "service", *EPOCHFENCE, "serve", *common, f"--listen={SERVICE}", "--data-dir=service"
    )
    host_count = options.groups * options.group_size
    wrapper = ["env", "-u", "EPOCHFENCE_SAVED_COPY"] * options.private_memory
    for index in range(host_count):
        start_process(
            f"launcher-{index}",
            *("ip", "netns", "exec", f"n{index}", *EPOCHFENCE, "run", *common),
            *(f"--quorum={SERVICE}", f"--group-size={options.group_size}", "--data-dir=data"),
            *(f"--launcher-index={index}", f"--launcher-count={host_count}"),
            *("--", *wrapper, sys.executable, "-m", "epochfence.testing.chaos.worker"),
        )


def wait_for_steps(group_count: int, step_count: int) -> None:
    """Wait until all groups have saved `step_count` more steps in one epoch."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    first_steps: dict[int, int] = {}
    while time.monotonic() < deadline:
        with suppress(OSError):
            status = fetch_status((SERVICE,), TOKEN)
            step = status.saved_step if len(status.groups) == group_count else None
            if step is not None and step >= first_steps.setdefault(status.epoch, step) + step_count:
                return
        time.sleep(0.05)
    raise TimeoutError(f"waited {TIMEOUT_SECONDS:g} s for {step_count} steps of all groups")


def measure_restarts(directory: Path, options: argparse.Namespace) -> list[dict[str, float]]:
    host_count, crashes = options.groups * options.group_size, []
    logs = [directory / f"launcher-{index}.log" for index in range(host_count)]
    with ExitStack() as stack:
        limited_links.limit_links(host_count, UNLIMITED_MBIT)
        start_job(directory, options, stack)
        wait_for_steps(options.groups, 2)
        limited_links.limit_links(host_count, options.link_mbit)
        baseline_time = time.time()
        wait_for_steps(options.groups, BASELINE_STEP_COUNT)
        step_seconds = (time.time() - baseline_time) / BASELINE_STEP_COUNT
        for index in range(options.crashes):
            # Group 0 has the job's initial state, from which it could replay.
            first_host = (1 + index % (options.groups - 1)) * options.group_size
            paths = logs[first_host : first_host + options.group_size]
            offsets = {path: len(path.read_text()) for path in paths}
            time.sleep(step_seconds * (index + 0.5) / options.crashes)
            crash_time = time.time()
            os.kill(int(re.findall(r"\(pid (\d+)\)", paths[-1].read_text())[-1]), signal.SIGKILL)
            wait_for_steps(options.groups, 2)
            text = "".join(path.read_text()[offset:] for path, offset in offsets.items())
            crashes.append((crash_time, sum(int(each) for each, _ in HEAL_PATTERN.findall(text))))

    if (report := check_history(directory / "history")).violations:
        raise AssertionError(format_report(report))
    pairs = [(a, b) for a, b in pairwise(report.steps) if a.time > baseline_time]
    step_seconds = statistics.median(b.time - a.time for a, b in pairs if b.time < crashes[0][0])
    results = []
    for crash_time, state_bytes in crashes:
        opened_at = min(t.opened_at for t in report.transfers if t.opened_at > crash_time)
        rejoined_at = min(
            a.time for a, b in pairs if b.time > opened_at and b.contributor_count == options.groups
        )
        results.append(
            {
                "state_bytes": state_bytes,
                "step_seconds": step_seconds,
                "start_seconds": opened_at - crash_time,
                "rejoin_seconds": rejoined_at - opened_at,
                "rejoin_steps": (rejoined_at - opened_at) / step_seconds,
            }
        )
    return results


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--groups", type=int, default=5)
    parser.add_argument("--group-size", type=int, default=2)
    parser.add_argument("--state-mib", type=float, default=112, help="per rank")
    parser.add_argument("--gradient-mib", type=float, default=16)
    parser.add_argument("--compute-seconds", type=float, default=5)
    parser.add_argument("--link-mbit", type=float, default=23.7, help="default: a copy takes 40 s")
    parser.add_argument("--crashes", type=int, default=3, help="at evenly spread phases of a step")
    parser.add_argument(
        "--private-memory", action="store_true", help="a crash loses the saved copy"
    )
    parser.add_argument("--directory", type=Path, help="keeps the logs")
    options = parser.parse_args()
    limited_links.restart_in_private_network()
    limited_links.create_hosts(options.groups * options.group_size)
    with tempfile.TemporaryDirectory(prefix="epochfence-") as directory:
        for result in measure_restarts(options.directory or Path(directory), options):
            print(json.dumps({name: round(value, 3) for name, value in result.items()}))


if __name__ == "__main__":
    main()
