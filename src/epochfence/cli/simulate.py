"""`epochfence simulate`."""

import json
import os
from collections import Counter
from typing import Annotated

import typer

from epochfence.cli.errors import ExitCode


def run_simulation(
    seeds: Annotated[int, typer.Option(min=1, help="The number of seeds to run.")] = 200,
    first_seed: Annotated[int, typer.Option(min=0, help="The first seed.")] = 0,
    workers: Annotated[
        int | None, typer.Option(min=1, help="Worker processes; default: one per core.")
    ] = None,
    trace: Annotated[bool, typer.Option(help="Print every event of the first seed alone.")] = False,
    is_pool: Annotated[bool, typer.Option("--pool", help="Simulate jobs on a pool.")] = False,
) -> None:
    """Run the production state machines under seeded faults, and check their invariants."""
    from epochfence.testing.simulator import simulate_seed, simulate_seeds
    from epochfence.testing.simulator.pool import simulate_pool_seed

    worker_count = workers or len(os.sched_getaffinity(0))
    seed_range = range(first_seed, first_seed + seeds)
    simulate = simulate_pool_seed if is_pool else simulate_seed
    results = (
        [simulate(first_seed, print)]
        if trace
        else simulate_seeds(seed_range, worker_count, simulate)
    )
    totals: Counter[str] = Counter()
    for result in results:
        if result.failure:
            print(f"seed {result.seed}: {result.failure}", flush=True)
        totals["seeds"] += 1
        totals["failures"] += result.failure is not None
        totals["events"] += result.event_count
        totals["faults"] += result.fault_count
        totals["saved_steps"] += result.saved_step + 1
        totals["epochs"] += result.epoch_count
        totals["resizes"] += result.resize_count
        totals["rollbacks"] += result.rollback_count
        totals["forced_recoveries"] += result.forced_recovery_count
        totals["forces_after_tolerated_faults"] += result.tolerated_fault_force_count
        totals["forced_starts"] += result.forced_start_count
        totals["delayed_hang_detections"] += result.delayed_detection_count
        totals["unrecoverable_jobs"] += result.is_unrecoverable
    print(json.dumps(totals))
    if totals["failures"]:
        raise typer.Exit(ExitCode.FAILURE)
