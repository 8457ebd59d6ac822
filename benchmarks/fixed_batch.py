"""Measures the step time of a fixed global batch: without a group, reproducible and audited.

python benchmarks/fixed_batch.py --groups 4 --list-length 8 --megabytes 64

In the variants `early_exit` and `late_exit`, a group exits before or after its list of one step.
Their limit is the plain step plus the added batches, each with its addition to the sum.
"""

import argparse
import math
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from epochfence import Replica
from epochfence.testing.cluster import Cluster

STEP_COUNT, EXIT_STEP = 12, 4
VARIANTS: dict[str, dict[str, object]] = {
    "plain": {},
    "early_exit": {},
    "late_exit": {},
    "reproducible": {"reproducible": True},
    "audited": {"audit_interval": 1},
}


def run_member(arguments: argparse.Namespace) -> None:
    gradient = np.random.default_rng(0).normal(size=arguments.megabytes << 18).astype(np.float32)
    state, submit_times, batch_durations = {"weights": np.zeros_like(gradient)}, {}, []

    def exit_if_due(variant: str, step_index: int) -> None:
        is_due = (arguments.member, step_index) == (variant, EXIT_STEP)
        if is_due and os.environ["EPOCHFENCE_GROUP"] == "1":
            os._exit(1)

    def apply_update(state: dict, gradients: dict, _: int) -> None:
        state["weights"] -= gradients["weights"]

    with Replica(state, apply_update) as replica:
        for step in replica.iter_steps(STEP_COUNT, accumulate=True):
            for _ in step.batch_indexes:
                started_at = time.monotonic()
                time.sleep(arguments.batch_seconds)
                exit_if_due("early_exit", step.index)
                replica.accumulate_gradients({"weights": gradient})
                batch_durations.append(time.monotonic() - started_at)
            exit_if_due("late_exit", step.index)
            submit_times[step.index] = time.monotonic()
            replica.submit_gradients()
    durations = {i: submit_times[i] - submit_times[i - 1] for i in range(2, STEP_COUNT + 1)}
    later_durations = (seconds for index, seconds in durations.items() if index > EXIT_STEP)
    seconds = statistics.median(later_durations), durations[EXIT_STEP]
    print("result:", *seconds, statistics.median(batch_durations))


def measure_variant(arguments: argparse.Namespace, variant: str) -> list[float]:
    """Return the seconds of a later step, of step EXIT_STEP and of one batch."""
    options = {
        "batches_per_step": arguments.groups * arguments.list_length,
        "heartbeat_timeout": 10,
    }
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(
            Path(directory),
            group_count=arguments.groups,
            command=[sys.executable, *sys.argv, f"--member={variant}"],
            service_options=options | VARIANTS[variant],
        ) as cluster,
    ):
        cluster.start_all()
        cluster.wait_for_exit(node := cluster.get_members(0)[0], timeout=600)
        return list(map(float, node.read_log().rpartition("result: ")[2].split()[:3]))


def compare_variants(arguments: argparse.Namespace) -> str:
    plain_seconds, _, batch_seconds = measure_variant(arguments, "plain")
    added_count = math.ceil(arguments.list_length / (arguments.groups - 1))
    limit = plain_seconds + added_count * batch_seconds
    lines = [f"plain {plain_seconds:.3f} s, batch {batch_seconds:.4f} s"]
    for variant in arguments.variants:
        seconds, exit_seconds, _ = measure_variant(arguments, variant)
        lines.append(f"  {variant} {seconds:.3f} s")
        if variant.endswith("exit"):
            lines[-1] += f" ({seconds / limit:.3f} limits), the exit's step {exit_seconds:.3f} s"
            lines[-1] += f" ({exit_seconds / limit:.3f} limits)"
    return "\n".join(lines)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--groups", type=int, default=4)
    parser.add_argument("--list-length", type=int, default=8)
    parser.add_argument("--megabytes", type=int, default=64)
    parser.add_argument("--batch-seconds", type=float, default=0.1)
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=[*VARIANTS][1:])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--member", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.member:
        run_member(arguments)
    for _ in range(0 if arguments.member else arguments.repeats):
        print(compare_variants(arguments), flush=True)
