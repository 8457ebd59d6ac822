"""Compares an encrypted job of gigabytes per member with tuned DistributedDataParallel.

Groups of one member train with AdamW over loopback, on disjoint cores. DDP has fused AdamW and
bucket views. Each of --data-dirs is measured in turn, such as a disk and /dev/shm. A group needs
four states of memory, and on disk about four states and one gradient per step.
"""

import argparse
import json
import math
import mmap
import os
import re
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np
from full_size_member import LAYER_BYTES

FIRST_MEASURED_STEP = 5
"""Earlier steps grow the heap and allocate the disk's reserve, which takes seconds on tmpfs."""
TIMEOUT_SECONDS = 300
STEPS_AFTER_REJOIN = 3
EXIT_SECONDS = 2
"""Killed members must have exited before their directories are deleted."""
BETA1 = 0.9
SERIAL_GRADIENT_COUNT = 11
"""The memory traffic between two computations, in gradients: 1 to find late changes of the
gradient, 3 to verify the state, and 7 for Adam."""
COPY_PATTERN = re.compile(
    r"copied (\d+) bytes of step \d+ in (\S+) s, and installed them in (\S+) s"
)
Event = dict[str, Any]


class Job:
    def __init__(
        self, resources: ExitStack, mode: str, parent: str | None, options: argparse.Namespace
    ) -> None:
        self._resources, self._mode, self.options = resources, mode, options
        self.directory = Path(resources.enter_context(tempfile.TemporaryDirectory(dir=parent)))
        resources.callback(time.sleep, EXIT_SECONDS)
        self._log = resources.enter_context((self.directory / "log").open("w"))
        (self.directory / "events.jsonl").touch()
        self._cores = sorted(os.sched_getaffinity(0))
        self._core_count = max(1, len(self._cores) // options.groups)
        self._environment = os.environ | {
            "EPOCHFENCE_TOKEN": os.urandom(32).hex(),
            "GLOO_SOCKET_IFNAME": "lo",
            "OMP_NUM_THREADS": str(self._core_count),
            "OMP_WAIT_POLICY": "passive",
            # epochfence makes these two settings itself, so DDP gets them too.
            "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
            "MALLOC_TRIM_THRESHOLD_": str(1 << 40),
        }
        self.checkpoint_names: set[str] = set()
        """Of the files that group 0 has had."""
        self.start_time = time.monotonic()
        if mode == "epochfence":
            command = [sys.executable, "-m", "epochfence", "serve", "--listen=127.0.0.1:0"]
            command += [f"--groups={options.groups}", f"--data-dir={self.directory}/service"]
            service = self._start_process(command, subprocess.PIPE)
            self._quorum = service.stdout.readline().split()[-1].decode()
        self.groups = [self.start_group(group) for group in range(options.groups)]

    def _start_process(self, command: list[str], stdout: Any) -> Any:
        process = subprocess.Popen(command, env=self._environment, stdout=stdout, stderr=self._log)
        self._resources.enter_context(process)
        self._resources.callback(process.kill)  # A launcher's members die with it.
        return process

    def start_group(self, group: int) -> Any:
        options, program = self.options, Path(__file__).with_name("full_size_member.py")
        sizes = (options.groups, options.layer_count, options.compute_seconds)
        arguments = json.dumps([self._mode, group, str(self.directory), *sizes])
        command = [sys.executable, str(program), arguments]
        if self._mode == "epochfence":
            launcher = [sys.executable, "-m", "epochfence", "run", f"--quorum={self._quorum}"]
            launcher += [f"--group={group}", f"--data-dir={self.directory}/group-{group}"]
            command = [*launcher, "--", *command]
        cores = self._cores[group * self._core_count % len(self._cores) :][: self._core_count]
        return self._start_process(
            ["taskset", "-c", ",".join(map(str, cores)), *command], self._log
        )

    def find_events(self, after: float = 0, **fields: object) -> list[Event]:
        events = map(json.loads, (self.directory / "events.jsonl").read_text().split("\n")[:-1])
        return [each for each in events if each["time"] > after and fields.items() <= each.items()]

    def wait_for_event(self, after: float = 0, **fields: object) -> Event:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not (events := self.find_events(after, **fields)):
            if time.monotonic() > deadline or any(p.poll() is not None for p in self.groups):
                log = (self.directory / "log").read_text()
                sys.exit(f"{log}a process exited or timed out before the event {fields}")
            paths = self.directory.glob("group-0/group-0/rank-0/checkpoints/step-*")
            self.checkpoint_names.update(path.name for path in paths)
            time.sleep(0.02)
        return events[0]

    def wait_for_steps(self, first_index: int, last_index: int) -> list[Event]:
        """Return the starts of those steps in group 0, and the start of the next."""
        indexes = range(first_index, last_index + 2)
        return [self.wait_for_event(kind="step", group=0, index=index) for index in indexes]


def list_intervals(events: list[Event]) -> list[float]:
    return [round(later["time"] - earlier["time"], 3) for earlier, later in pairwise(events)]


def check_first_moment(event: Event, group_count: int) -> None:
    """Group g's gradient is g + 1 times a pattern, so the moment shows every earlier mean."""
    expected = (group_count + 1) / 2 * (1 - BETA1 ** (event["index"] - 1))
    if not math.isclose(event["mean_scale"], expected, rel_tol=1e-4):
        sys.exit(f"the first moment is {event['mean_scale']} gradients, expected {expected}")


def measure_fault(job: Job, index: int, step_seconds: float) -> dict[str, Any]:
    """Kill the last group in step `index`, and measure until its background writes have ended.

    Steps without it are faster on shared cores, so `seconds_lost` sums only the delays.
    """
    earlier_checkpoints = set(job.checkpoint_names)
    options, victim = job.options, job.options.groups - 1
    event = job.wait_for_event(kind="step", group=victim, index=index)
    kill_time = event["time"] + options.kill_phase * options.compute_seconds
    time.sleep(max(0, kill_time - time.monotonic()))
    if options.fault == "machine":
        job.groups[victim].kill()
    with suppress(ProcessLookupError):
        os.kill(event["pid"], signal.SIGKILL)
    if options.fault == "machine":
        time.sleep(1)
        shutil.rmtree(job.directory / f"group-{victim}")
        job.groups[victim] = job.start_group(victim)
    opened = job.wait_for_event(kill_time, kind="open", group=victim)
    rejoined = job.wait_for_event(opened["time"], kind="step", group=victim)
    events = job.wait_for_steps(index, rejoined["index"] + STEPS_AFTER_REJOIN - 1)
    intervals, later_index = list_intervals(events), events[-1]["index"]
    checkpoint_count = len(job.checkpoint_names - earlier_checkpoints)
    # A job's first steps are often slower, which would hide the delays.
    later_steps = list_intervals(job.wait_for_steps(later_index, later_index + options.steps - 1))
    step_seconds = min(step_seconds, statistics.median(later_steps))
    written_bytes = events[-1]["written_bytes"] - events[0]["written_bytes"]
    copies = COPY_PATTERN.findall((job.directory / "log").read_text())
    byte_count, copy_seconds, install_seconds = map(float, copies[-1] if copies else (0, 1, 0))
    heal = {
        "copy_seconds": copy_seconds,
        "install_seconds": install_seconds,
        "heal_gb_per_second": round(byte_count / (copy_seconds + install_seconds) / 1e9, 2),
    }
    return {
        **(heal if copies else {}),
        "fault_steps": intervals,
        "later_steps": later_steps,
        "seconds_lost": round(sum(max(0, each - step_seconds) for each in intervals), 2),
        "net_seconds_lost": round(sum(intervals) - len(intervals) * step_seconds, 2),
        "fault_checkpoints": checkpoint_count,
        "rejoin_seconds": round(rejoined["time"] - kill_time, 1),
        "fault_written_updates": round(written_bytes / (options.layer_count * LAYER_BYTES), 1),
    }


def measure_job(mode: str, parent: str | None, options: argparse.Namespace) -> dict[str, Any]:
    update_bytes = options.layer_count * LAYER_BYTES
    last_index = FIRST_MEASURED_STEP + options.steps - 1
    with ExitStack() as resources:
        job = Job(resources, mode, parent, options)
        events = job.wait_for_steps(FIRST_MEASURED_STEP, last_index)
        check_first_moment(events[-1], options.groups)
        intervals = list_intervals(events)
        written = [b["written_bytes"] - a["written_bytes"] for a, b in pairwise(events)]
        result: dict[str, Any] = {
            "mode": parent or mode,
            "step_seconds": round(statistics.median(intervals), 3),
            "steps": intervals,
            "first_steps": list_intervals(job.wait_for_steps(1, FIRST_MEASURED_STEP - 1)),
            "start_seconds": round(job.wait_for_event(kind="step")["time"] - job.start_time, 1),
            "updates_per_step": round(statistics.median(written) / update_bytes, 3),
        }
        if options.fault and mode == "epochfence":
            result |= measure_fault(job, last_index + 1, result["step_seconds"])
        peak_bytes = max(event["peak_bytes"] for event in job.find_events())
        result["peak_shards"] = round(peak_bytes / (3 * update_bytes), 2)
    print(json.dumps(result), flush=True)
    return result


def measure_write_rate(parent: str, options: argparse.Namespace) -> float:
    """Return the GB/s of one synced writer per group together, with direct I/O if possible."""
    data = mmap.mmap(-1, LAYER_BYTES)
    data[:] = os.urandom(LAYER_BYTES)

    def write_file(path: Path) -> None:
        try:
            descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
        except OSError:
            descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
        os.writev(descriptor, [data] * min(options.layer_count, 100))
        os.fdatasync(descriptor)
        os.close(descriptor)

    with tempfile.TemporaryDirectory(dir=parent) as directory, ThreadPoolExecutor() as pool:
        paths = [Path(directory, str(group)) for group in range(options.groups)]
        start_time = time.monotonic()
        list(pool.map(write_file, paths))
        return sum(path.stat().st_size for path in paths) / (time.monotonic() - start_time) / 1e9


def measure_memory_rate() -> float:
    """Return the bytes per second that all cores together read and write in an addition."""
    pairs = [np.ones((2, 16 * LAYER_BYTES // 4), np.float32) for _ in os.sched_getaffinity(0)]
    rates = []
    with ThreadPoolExecutor(len(pairs)) as pool:
        for _ in range(7):
            start_time = time.monotonic()
            list(pool.map(lambda pair: np.add(*pair, out=pair[0]), pairs))
            rates.append(3 * pairs[0][0].nbytes * len(pairs) / (time.monotonic() - start_time))
    return statistics.median(rates)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--state-gb", type=float, default=2.5, help="the gradient is a third")
    parser.add_argument("--groups", type=int, default=3)
    parser.add_argument("--compute-seconds", type=float, default=2)
    parser.add_argument("--steps", type=int, default=5)
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--data-dirs", nargs="+", default=["."])
    parser.add_argument("--fault", choices=("process", "machine"), help="machine: its disk too")
    parser.add_argument("--kill-phase", type=float, default=0.9, help="of --compute-seconds")
    parser.add_argument("--no-ddp", action="store_true")
    options = parser.parse_args()
    options.layer_count = max(1, round(options.state_gb * 1e9 / 3 / LAYER_BYTES))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("received SIGTERM"))
    for _ in range(options.runs):
        ddp = None if options.no_ddp else measure_job("ddp", None, options)
        for parent in options.data_dirs:
            result = measure_job("epochfence", os.path.abspath(parent), options)
            if ddp:
                memory_rate = measure_memory_rate()
                update_bytes = options.layer_count * LAYER_BYTES
                byte_count = SERIAL_GRADIENT_COUNT * update_bytes
                roofline = options.compute_seconds + options.groups * byte_count / memory_rate
                write_rate = measure_write_rate(parent, options)
                stripe_bytes = options.groups * result["updates_per_step"] * update_bytes
                roofline = max(roofline, stripe_bytes / write_rate / 1e9)
                summary = {
                    "memory_gb_per_second": round(memory_rate / 1e9),
                    "rooflines": round(result["step_seconds"] / roofline, 3),
                    "write_gb_per_second": round(write_rate, 2),
                    "start_ratio": round(result["start_seconds"] / ddp["start_seconds"], 2),
                    "step_ratio": round(result["step_seconds"] / ddp["step_seconds"], 3),
                }
                print(json.dumps(summary), flush=True)


if __name__ == "__main__":
    main()
