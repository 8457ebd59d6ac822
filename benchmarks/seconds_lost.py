"""Compares the incident history's seconds lost with the delay of saved steps that a member saw."""

import argparse
import json
import os
import statistics
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path

import numpy as np

from epochfence import Replica
from epochfence.testing.cluster import Cluster

CASES = ("none", "kill", "kill_and_heal", "freeze", "below_minimum", "service_restart", "failover")
GROUP_COUNT = 4


def run_member(directory: Path, compute_seconds: float) -> None:
    def apply_update(state, gradients, step_index) -> None:
        state["weights"] += gradients["gradient"]

    with (directory / f"saved-{os.environ['EPOCHFENCE_GROUP']}").open("a", buffering=1) as output:
        replica = Replica(
            {"weights": np.zeros(1000)},
            apply_update,
            on_saved=lambda saved: print(saved.index, time.monotonic(), file=output),
        )
        with replica:
            for _ in replica.iter_steps(100_000):
                time.sleep(compute_seconds)
                replica.submit_gradients({"gradient": np.ones(1000)})


def inject_fault(cluster: Cluster, case: str) -> None:
    nodes = cluster.get_members(*((2, 3) if case == "below_minimum" else (3,)))
    if case in ("service_restart", "failover"):
        nodes = cluster.services[:1]
    if case != "none":
        (cluster.pause if case == "freeze" else cluster.kill)(*nodes)
    time.sleep(3)
    if case in ("kill_and_heal", "below_minimum", "service_restart"):
        cluster.start(*nodes)
        cluster.wait_for_groups(range(GROUP_COUNT))


def measure_loss(directory: Path, case: str, compute_seconds: float) -> tuple[float, float]:
    """Return the recorded and the observed loss."""
    command = [sys.executable, __file__, f"--member={directory}", f"--step={compute_seconds}"]
    with Cluster(
        directory, group_count=GROUP_COUNT, standby_count=int(case == "failover"), command=command
    ) as cluster:
        cluster.start_all()
        first_step = cluster.wait_for_step(40).saved_step
        inject_fault(cluster, case)
        last_step = cluster.wait_for_step(first_step + 5).saved_step + 3
        totals = cluster.wait_for_step(last_step + 3).incidents.totals
    rows = map(str.split, (directory / "saved-0").read_text().split("\n")[:-1])
    times = {int(step): float(saved_at) for step, saved_at in rows}
    step_seconds = statistics.median(b - a for a, b in pairwise(times.values()))
    first_step -= 2
    observed = times[last_step] - times[first_step] - (last_step - first_step) * step_seconds
    return round(sum(total.seconds_lost for total in totals.values()), 3), round(observed, 3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--step", type=float, default=0.1, help="seconds per computation")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--member", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.member:
        run_member(options.member, options.step)
        return
    for case in options.cases:
        samples = []
        for _ in range(options.runs):
            with tempfile.TemporaryDirectory() as directory:
                samples.append(measure_loss(Path(directory), case, options.step))
        recorded, observed = zip(*samples, strict=True)
        print(json.dumps({"case": case, "recorded": recorded, "observed": observed}), flush=True)


if __name__ == "__main__":
    main()
