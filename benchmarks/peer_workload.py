"""Measures step time, stalls, goodput, heal rate and memory of a job on loopback, as JSON.

The workload is 8 groups of 1 member with 256 MiB of state, a 16 MiB gradient and 200 ms of
compute. `stall_seconds` is the longest interval between saved steps around a fault and its rejoin,
less one fault-free step; `lost_seconds` sums that excess over all those intervals. A history that
violates a promise ends the benchmark.

    python benchmarks/peer_workload.py --cases step kill --runs 3
    python benchmarks/peer_workload.py --cases goodput --service-option reconfiguration-hold=5
"""

import argparse
import json
import os
import random
import statistics
import sys
from dataclasses import asdict
from pathlib import Path

from peer_cases import CASES, CaseSettings, Sample
from peer_job import JobSettings
from peer_member import Workload

DECIMAL_COUNT = 4


def parse_service_option(text: str) -> tuple[str, str]:
    name, value = text.split("=", 1)
    return name.lstrip("-").replace("-", "_"), value


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--runs", type=int, default=1, help="jobs per case")
    parser.add_argument("--faults", type=int, help="faults per job; the default varies by case")
    parser.add_argument(
        "--first-phase",
        type=float,
        default=0.0,
        help="the fraction of a step, counted from a commit, before which no fault occurs",
    )
    parser.add_argument("--steps", type=int, default=100, help="of the step and memory cases")
    parser.add_argument("--copy-seconds", type=float, default=10.0)
    parser.add_argument("--goodput-seconds", type=float, default=120.0)
    parser.add_argument("--kill-interval-seconds", type=float, default=15.0)
    parser.add_argument("--groups", type=int, default=8)
    parser.add_argument("--min-replicas", type=int, default=4)
    parser.add_argument("--state-mib", type=int, default=Workload.state_mib)
    parser.add_argument("--gradient-mib", type=int, default=Workload.gradient_mib)
    parser.add_argument("--compute-seconds", type=float, default=Workload.compute_seconds)
    parser.add_argument("--gradient-compression", choices=["int8", "int4", "int2"])
    parser.add_argument(
        "--service-option",
        type=parse_service_option,
        action="append",
        default=[],
        metavar="NAME=VALUE",
        help="an option of `epochfence serve`; repeatable",
    )
    parser.add_argument("--data-dir", type=Path, help="default: the temporary directory")
    parser.add_argument(
        "--equal-gradients", action="store_true", help="as if they depended only on the batch"
    )
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    if not 0 < 3 * arguments.gradient_mib <= arguments.state_mib:
        parser.error("--gradient-mib must be positive and at most a third of --state-mib")
    if not 0 <= arguments.first_phase < 1:
        parser.error("--first-phase must be at least 0 and less than 1")
    return arguments


def summarize_samples(samples: list[Sample]) -> dict[str, object]:
    columns = {name: [round(row[name], DECIMAL_COUNT) for row in samples] for name in samples[0]}
    return {
        name: {
            "median": round(statistics.median(values), DECIMAL_COUNT),
            "min": min(values),
            "max": max(values),
            "samples": values,
        }
        for name, values in columns.items()
    }


def main() -> None:
    arguments = parse_arguments()
    if arguments.data_dir:
        arguments.data_dir.mkdir(parents=True, exist_ok=True)
    job = JobSettings(
        Workload(
            arguments.state_mib,
            arguments.gradient_mib,
            arguments.compute_seconds,
            arguments.gradient_compression,
            arguments.equal_gradients,
        ),
        arguments.groups,
        arguments.min_replicas,
        dict(arguments.service_option),
        arguments.data_dir,
    )
    samples: dict[str, list[Sample]] = {name: [] for name in arguments.cases}
    for run_index in range(arguments.runs):
        for name, case_samples in samples.items():
            measure, default_fault_count = CASES[name]
            settings = CaseSettings(
                job,
                arguments.faults or default_fault_count,
                arguments.steps,
                arguments.copy_seconds,
                arguments.goodput_seconds,
                arguments.kill_interval_seconds,
                random.Random(arguments.seed + run_index),
                arguments.first_phase,
            )
            for sample in measure(settings):
                case_samples.append(sample)
                fields = " ".join(f"{key}={value:.4g}" for key, value in sample.items())
                print(f"{name}: {fields}", file=sys.stderr, flush=True)
    result = {
        "settings": asdict(job),
        "cpu_count": len(os.sched_getaffinity(0)),
        "cases": {name: summarize_samples(rows) for name, rows in samples.items()},
    }
    print(json.dumps(result, default=str))


if __name__ == "__main__":
    main()
