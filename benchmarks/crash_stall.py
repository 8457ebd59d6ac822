"""Times the stall of a crash at evenly spread phases of an all-reduce that saturates the links.

Each group has a host whose link tc limits. The layers sleep; gradients, network and disks are real.
One group is killed in each phase, and restarts after the stall has been measured. Every saved
update is compared with the mean of its stated contributors. Prints one JSON object.

    python benchmarks/crash_stall.py --groups 8 --mib 24 --link-mbit 200 --crashes 10
"""

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from contextlib import ExitStack
from itertools import cycle, pairwise
from pathlib import Path

import limited_links
import numpy as np

TIMEOUT_SECONDS = 180
STEADY_STEP_COUNT = 4
QUEUE_MS = 60
WINDOW_LENGTH, COMPRESSED_TOLERANCE = 4096, 0.003
"""For the mean of each window. Adding or omitting a contributor changes most means by more."""


def get_factor(batch_index):
    return batch_index % 13 + 1


def get_weight(batch_index, arguments):
    return batch_index % 3 + 1 if arguments.weighted else 1


def run_member(arguments):
    from epochfence import Replica

    directory = Path(arguments.member)
    group, rank = int(os.environ["EPOCHFENCE_GROUP"]), int(os.environ["EPOCHFENCE_RANK"])
    while (directory / f"stay-down-{group}").exists():
        time.sleep(0.05)
    layer_count = arguments.layers
    pattern = np.arange(int(arguments.mib * 2**18) // layer_count, dtype=np.float32) % 251 + 1
    if arguments.compression:
        pattern += 1000  # The quantization error is a share of the largest element.
    state = {f"layer{index}": np.zeros_like(pattern) for index in range(layer_count)}
    applied, phase_times = {}, defaultdict(dict)

    def apply_update(state, gradients, step_index):
        phase_times[step_index]["reduced"] = time.monotonic()
        applied[step_index] = list(map(summarize_factors, gradients.values()))
        applied.pop(step_index - 2, None)
        for name, gradient in gradients.items():
            state[name] += gradient
        phase_times[step_index]["applied"] = time.monotonic()

    def summarize_factors(gradient):
        factors = gradient / pattern
        if arguments.compression:  # Single elements have a quantization error of over 1%.
            factors = factors[: len(factors) // WINDOW_LENGTH * WINDOW_LENGTH]
            factors = factors.reshape(-1, WINDOW_LENGTH).mean(axis=1)
        return float(factors.min()), float(factors.max())

    def record_saved_step(saved):
        if not saved.index or saved.index not in applied:
            return
        indexes = saved.batch_indexes.values()
        weights = [get_weight(index, arguments) for index in indexes]
        expected = statistics.fmean(map(get_factor, indexes), weights)
        tolerance = COMPRESSED_TOLERANCE if arguments.compression else 1e-5
        is_correct = bool(np.allclose(applied[saved.index], expected, rtol=tolerance))
        event = [time.monotonic(), saved.index, len(saved.batch_indexes), is_correct]
        event.append(phase_times.pop(saved.index, {}))
        with open(directory / f"saved-{group}-{rank}", "a") as file:
            print(json.dumps(event), file=file)

    options = {"gradient_compression": "int8"} if arguments.compression else {}
    with Replica(state, apply_update, on_saved=record_saved_step, **options) as replica:
        for step in replica.iter_steps(1_000_000):
            phase_times[step.index]["started"] = time.monotonic()
            time.sleep(arguments.forward_seconds + arguments.late_seconds * (group == 1))
            started_at, request = time.monotonic(), directory / f"crash-{group}"
            if rank == arguments.group_size - 1 and request.exists():
                delay = float(request.read_text())
                request.unlink()
                threading.Timer(delay, os.kill, (os.getpid(), signal.SIGKILL)).start()
            if arguments.weighted:
                replica.set_gradient_weight(get_weight(step.batch_index, arguments))
            gradient = pattern * get_factor(step.batch_index)
            for index, name in enumerate(reversed(state), 1):
                ready_at = started_at + arguments.backward_seconds * index / layer_count
                time.sleep(max(0.0, ready_at - time.monotonic()))
                replica.submit_partial_gradients({name: gradient})
            phase_times[step.index]["computed"] = time.monotonic()
            replica.submit_gradients()


class Job(ExitStack):
    def start_job(self, arguments):
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.callback(time.sleep, 1)  # Killed members must have exited before the deletion.
        os.environ.update(EPOCHFENCE_TOKEN=os.urandom(32).hex(), EPOCHFENCE_RUN_ID="benchmark")
        command, quorum = (
            [arguments.python, "-m", "epochfence"],
            f"{limited_links.BRIDGE_HOST}:7000",
        )
        options = [f"--groups={arguments.groups}", "--retained-checkpoints=1", f"--listen={quorum}"]
        self._start_process([*command, "serve", *options, f"--data-dir={self.directory}/service"])
        program = [arguments.python, *sys.argv, f"--member={self.directory}"]
        for group in range(arguments.groups):
            options = [
                f"--quorum={quorum}",
                f"--group={group}",
                f"--data-dir={self.directory}/{group}",
            ]
            options += [f"--group-size={arguments.group_size}", "--max-restarts=1000"]
            host = ["ip", "netns", "exec", f"n{group}"]
            self._start_process([*host, *command, "run", *options, "--", *program])

    def _start_process(self, command):
        process = self.enter_context(subprocess.Popen(command, stdout=sys.stderr))
        self.callback(process.kill)

    def read_steps(self, name="saved-0-0"):
        path = self.directory / name
        return list(map(json.loads, path.read_text().split("\n")[:-1])) if path.exists() else []

    def read_members(self):
        """Return the saved steps of each member, by group and rank."""
        names = (path.name for path in self.directory.glob("saved-*"))
        return {tuple(map(int, name.split("-")[1:])): self.read_steps(name) for name in names}

    def wait_for_steps(self, first, contributor_count, step_count):
        """Return the gaps from step `first` until `step_count` steps had `contributor_count`."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            steps = self.read_steps()[first:]
            if [step[2] for step in steps[1:][-step_count:]] == [contributor_count] * step_count:
                return [later[0] - earlier[0] for earlier, later in pairwise(steps)]
            time.sleep(0.02)
        raise TimeoutError(
            f"no {step_count} steps of {contributor_count} groups in {TIMEOUT_SECONDS} s"
        )


def measure_crashes(job, arguments):
    group_count = arguments.groups
    gaps = job.wait_for_steps(1, group_count, arguments.warm_up_steps + STEADY_STEP_COUNT)
    step_seconds = statistics.median(gaps[-STEADY_STEP_COUNT:])
    reduce_seconds = step_seconds - arguments.forward_seconds
    stalls, losses, admission_stalls = [], [], []
    # Group 0 is the observer. A group that fails repeatedly would wait for its backoff.
    delays = [0, *([] if arguments.second_crash is None else [arguments.second_crash])]
    stride = max(1, (group_count - 1) // max(1, arguments.crashes * len(delays)))
    victims, member_count = cycle(range(group_count - 1, 0, -stride)), group_count
    for index in range(arguments.crashes):
        first_phase, last_phase = arguments.phases
        phase = first_phase + (last_phase - first_phase) * (index + 0.5) / arguments.crashes
        for delay, victim in zip(delays, victims, strict=False):
            (job.directory / f"stay-down-{victim}").touch()
            (job.directory / "delay").write_text(str(reduce_seconds * phase + delay))
            (job.directory / "delay").rename(job.directory / f"crash-{victim}")
            member_count -= 1
        gaps = job.wait_for_steps(len(job.read_steps()) - 1, member_count, 2)
        stalls.append(max(gaps) - step_seconds)
        losses.append(sum(max(0, gap - step_seconds) for gap in gaps))
        if arguments.no_rejoin:
            continue
        for path in job.directory.glob("stay-down-*"):
            path.unlink()
        member_count = group_count
        gaps = job.wait_for_steps(len(job.read_steps()) - 1, member_count, 2)
        admission_stalls.append(max(gaps) - step_seconds)
    result = {
        "step_seconds": step_seconds,
        "mean_stall_share": statistics.fmean(stalls or [0]) / reduce_seconds,
        "max_stall_share": max(stalls, default=0) / reduce_seconds,
        "stall_seconds": stalls,
        "lost_seconds": losses,
        "admission_stall_seconds": admission_stalls,
    }
    return {name: np.round(value, 2).tolist() for name, value in result.items()}


def create_parser(description):
    """Return a parser with the options of the job and its links."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--groups", type=int, default=8)
    parser.add_argument("--group-size", type=int, default=1, help="the ranks share a link")
    parser.add_argument("--mib", type=float, default=24, help="of each rank's gradient")
    parser.add_argument("--layers", type=int, default=24, help="the tensors of the gradient")
    parser.add_argument("--link-mbit", type=float, default=200)
    parser.add_argument("--slow-groups", type=int, nargs="*", default=[])
    parser.add_argument(
        "--slow-factors", type=float, nargs="+", default=[0.5], help="of their rates, in a cycle"
    )
    parser.add_argument("--warm-up-steps", type=int, default=0, help="they are not measured")
    parser.add_argument("--congestion-control", default="cubic")
    parser.add_argument("--forward-seconds", type=float, default=0.1)
    parser.add_argument("--backward-seconds", type=float, default=0.2)
    parser.add_argument("--late-seconds", type=float, default=0, help="group 1 computes longer")
    parser.add_argument("--weighted", action="store_true", help="unequal gradient weights")
    parser.add_argument("--compression", action="store_true", help="int8")
    parser.add_argument("--python", default=sys.executable, help="that of the version to measure")
    parser.add_argument("--member", help=argparse.SUPPRESS)
    return parser


def run_benchmark(arguments, measure_job):
    if arguments.member:
        run_member(arguments)
        return
    limited_links.restart_in_private_network()
    limited_links.create_hosts(arguments.groups)
    limited_links.select_congestion_control(arguments.groups, arguments.congestion_control)
    limited_links.limit_links(arguments.groups, arguments.link_mbit, QUEUE_MS)
    for group, factor in zip(arguments.slow_groups, cycle(arguments.slow_factors)):
        limited_links.limit_link(group, factor * arguments.link_mbit, QUEUE_MS)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("received SIGTERM"))
    with Job() as job:
        job.start_job(arguments)
        result = measure_job(job, arguments)
        steps = [step for member in job.read_members().values() for step in member]
    wrong_count = sum(not step[3] for step in steps)
    print(json.dumps(result | {"checked_updates": len(steps), "wrong_updates": wrong_count}))
    sys.exit(bool(wrong_count))


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--crashes", type=int, default=10)
    parser.add_argument(
        "--phases", type=float, nargs=2, default=(0, 1), help="the crashes' range, in all-reduces"
    )
    parser.add_argument("--second-crash", type=float, help="seconds after each first one")
    parser.add_argument("--no-rejoin", action="store_true", help="killed groups stay down")
    run_benchmark(parser.parse_args(), measure_crashes)


if __name__ == "__main__":
    main()
