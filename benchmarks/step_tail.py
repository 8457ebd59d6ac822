"""Times fault-free steps on saturated links of equal or unequal rates, and shows their tail.

The job is that of crash_stall.py, which checks every saved update on every member. The limit is the
step of plain training with a ring all-reduce on links of --link-mbit. Prints one JSON object.

    python benchmarks/step_tail.py --groups 32 --mib 12 --link-mbit 40 --slow-groups 5 20
"""

import os
import threading
import time
from collections import Counter
from pathlib import Path

import crash_stall
import limited_links
import numpy as np

PHASES = ("started", "computed", "reduced", "applied", "saved")
STATES = ("previous_step", "computing", "all_reduce", "applying", "next_step")
"""The interval that ends with each of PHASES."""
SAMPLE_SECONDS = 0.05


def compute_limit(arguments):
    gradient_bytes = arguments.group_size * arguments.mib * 2**20
    rate = limited_links.get_payload_rate(arguments.link_mbit)
    transfer_seconds = 2 * (1 - 1 / arguments.groups) * gradient_bytes / rate
    backward_seconds, layer_count = arguments.backward_seconds, arguments.layers
    return arguments.forward_seconds + max(
        backward_seconds / layer_count + transfer_seconds,
        arguments.late_seconds + backward_seconds + transfer_seconds / layer_count,
    )


def read_idle_seconds():
    """Return the sum over the cores that this process may use."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = map(str.split, Path("/proc/stat").read_text().splitlines())
    ticks = sum(int(row[4]) + int(row[5]) for row in rows if row[0] in names)
    return ticks / os.sysconf("SC_CLK_TCK")


def sample_counters(samples, group_count, stopped):
    while not stopped.wait(SAMPLE_SECONDS):
        sent_bytes = limited_links.read_sent_bytes(group_count)
        samples.append([time.monotonic(), read_idle_seconds(), *sent_bytes])


def describe_step(times, samples, arguments):
    """`times` has a row of PHASES per member. The step starts with the first computation."""
    origin, end = times[:, 0].min(), np.percentile(times[:, PHASES.index("reduced")], 90)
    counters = [np.interp([origin, end], samples[:, 0], column) for column in samples.T[1:]]
    idle_seconds, *sent_bytes = np.diff(counters).ravel()
    states = np.diff(np.minimum(times, end), prepend=origin).mean(axis=0)
    phases = np.percentile(times - origin, (50, 90, 100), axis=0).T
    return {
        **{f"{name}_p50_p90_last": row for name, row in zip(PHASES, phases, strict=True)},
        **{f"mean_seconds_{name}": mean for name, mean in zip(STATES, states, strict=True)},
        "median_link_sending_seconds": np.median(sent_bytes) / (arguments.link_mbit * 125_000),
        "idle_core_count": idle_seconds / (end - origin),
    }


def measure_steps(job, arguments):
    samples, stopped = [], threading.Event()
    job.callback(stopped.set)
    threading.Thread(target=sample_counters, args=(samples, arguments.groups, stopped)).start()
    gaps = job.wait_for_steps(0, arguments.groups, arguments.warm_up_steps + arguments.steps + 1)
    # Every member has recorded the steps before the last one of group 0.
    indexes = [step[1] for step in job.read_steps()[len(gaps) - arguments.steps : len(gaps)]]
    members = {
        member: {step[1]: step[4] | {"saved": step[0]} for step in steps}
        for member, steps in job.read_members().items()
    }
    steps = [
        np.array([[events[index][name] for name in PHASES] for events in members.values()])
        for index in indexes
    ]
    figures = [describe_step(times, np.array(samples[:]), arguments) for times in steps]
    last_groups = (list(members)[times[:, PHASES.index("reduced")].argmax()][0] for times in steps)
    measured, limit = gaps[-arguments.steps - 1 : -1], compute_limit(arguments)
    result = {
        "mean_over_limit": np.mean(measured) / limit,
        "step_p50_slowest": np.percentile(measured, (50, 100)),
        "limit_seconds": limit,
        "all_step_seconds": gaps,
        **{name: np.median([each[name] for each in figures], axis=0) for name in figures[0]},
    }
    if arguments.recovery_steps:
        limited_links.limit_links(arguments.groups, arguments.link_mbit, crash_stall.QUEUE_MS)
        counts = (len(job.read_steps()) - 1, arguments.groups, arguments.recovery_steps)
        result["recovery_step_seconds"] = job.wait_for_steps(*counts)
    result = {name: np.round(value, 2).tolist() for name, value in result.items()}
    return result | {"last_groups": Counter(last_groups)}


def main():
    parser = crash_stall.create_parser(__doc__)
    parser.add_argument("--steps", type=int, default=8)
    parser.add_argument("--recovery-steps", type=int, help="run on with equal rates")
    parser.set_defaults(groups=32, mib=12, link_mbit=40, warm_up_steps=5)
    crash_stall.run_benchmark(parser.parse_args(), measure_steps)


if __name__ == "__main__":
    main()
