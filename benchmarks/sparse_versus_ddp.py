"""Times the step of a sparse embedding table with epochfence and with DDP, as JSON.

Each group is a process on cores of its own. The roofline is the time of a step's checksums alone,
with all groups hashing at once: the whole state after the update, and the parameters again after
the computation. The runs alternate, and epochfence's table must equal DDP's.

    python benchmarks/sparse_versus_ddp.py --groups 3 --cores-per-group 2 --runs 3
"""

import argparse
import json
import math
import os
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path

MODES = ("checksums", "ddp", "epochfence")
WARM_UP_STEP_COUNT = 20
TOLERANCE = 1e-4
TIMEOUT_SECONDS = 900


def read_counters() -> tuple[float, float, int]:
    """Return the time, this process's CPU time and the bytes that it has written to disks."""
    fields = dict(line.split(": ") for line in Path("/proc/self/io").read_text().splitlines())
    return time.monotonic(), time.process_time(), int(fields["write_bytes"])


def run_worker(arguments: argparse.Namespace) -> None:
    group = int(os.environ["EPOCHFENCE_GROUP"])
    cores, core_count = sorted(os.sched_getaffinity(0)), arguments.cores_per_group
    own_indexes = range(group * core_count, (group + 1) * core_count)
    os.sched_setaffinity(0, {cores[index % len(cores)] for index in own_indexes})
    import torch

    from epochfence.state.shard import Shard
    from epochfence.torch import Replica
    from epochfence.torch.training_state import TrainingState

    torch.manual_seed(0)
    model = torch.nn.Embedding(arguments.rows, arguments.width, sparse=True)
    initial_sum = model.weight.detach().sum(dtype=torch.float64).item()
    optimizer = getattr(torch.optim, arguments.optimizer)(model.parameters(), lr=0.1)
    step_count, counters = WARM_UP_STEP_COUNT + arguments.steps + 1, {}

    def compute_gradient(module: torch.nn.Module, step_index: int) -> None:
        counters.setdefault(step_index, read_counters())
        torch.default_generator.manual_seed(step_index * arguments.groups + group)
        rows = module(torch.randint(arguments.rows, (arguments.batch_size,)))
        (rows - 1).square().mean().backward()

    if arguments.worker == "epochfence":
        with Replica(model, optimizer) as replica:
            for step in replica.iter_steps(step_count):
                compute_gradient(model, step.index)
                replica.submit_gradients()
    else:
        torch.distributed.init_process_group("gloo", rank=group, world_size=arguments.groups)
    if arguments.worker == "ddp":
        module = torch.nn.parallel.DistributedDataParallel(model)
        for step_index in range(1, step_count + 1):
            compute_gradient(module, step_index)
            optimizer.step()
            optimizer.zero_grad()
    if arguments.worker == "checksums":
        state = TrainingState(model, optimizer)
        for name in (name for name in state.arrays if name.startswith("optimizer")):
            state.arrays[name].fill(1)  # Pages that were never written share one cache entry.
        shard = Shard(state.arrays)
        torch.distributed.barrier()
        for step_index in range(1, step_count + 1):
            counters[step_index] = read_counters()
            shard.compute_manifest()
            shard.hash_exposed_chunks()
    samples = [counters[index] for index in range(WARM_UP_STEP_COUNT + 1, step_count + 1)]
    means = [(b - a) / arguments.steps for a, b in zip(samples[0], samples[-1], strict=True)]
    result = {
        "step_ms": 1e3 * statistics.median(b[0] - a[0] for a, b in pairwise(samples)),
        "mean_step_ms": 1e3 * means[0],
        "cpu_ms": 1e3 * means[1],
        "written_mib": means[2] / 2**20,
        "table_change": model.weight.detach().sum(dtype=torch.float64).item() - initial_sum,
    }
    Path(f"result-{group}.json").write_text(json.dumps(result))


def measure_mode(mode: str, group_count: int) -> dict[str, float]:
    """Return the median of each of the groups' results."""
    command = [sys.executable, str(Path(__file__).resolve()), *sys.argv[1:], "--worker", mode]
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": str(listener.getsockname()[1])}
    variables = [{**address, "EPOCHFENCE_GROUP": str(group)} for group in range(group_count)]
    if mode == "epochfence":
        options = [f"--groups={group_count}", f"--min-replicas={group_count}", "--data-dir=data"]
        command = [sys.executable, "-m", "epochfence", "run", *options, "--", *command]
        variables = [{}]
    environment = {**os.environ, "OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo"}
    with tempfile.TemporaryDirectory() as directory, Path(directory, "log").open("w") as log:
        processes = [
            subprocess.Popen(command, cwd=directory, env=environment | each, stdout=log, stderr=log)
            for each in variables
        ]
        try:
            if any(process.wait(TIMEOUT_SECONDS) for process in processes):
                sys.exit(f"{Path(log.name).read_text()}a {mode} process failed")
        finally:
            for process in processes:
                process.kill()
        results = [json.loads(path.read_text()) for path in Path(directory).glob("result-*")]
    return {key: round(statistics.median(each[key] for each in results), 2) for key in results[0]}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--groups", type=int, default=3)
    parser.add_argument("--cores-per-group", type=int, default=2)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--width", type=int, default=32)
    parser.add_argument("--batch-size", type=int, default=4096, help="rows per group and step")
    parser.add_argument("--optimizer", choices=("Adagrad", "SGD", "SparseAdam"), default="Adagrad")
    parser.add_argument("--steps", type=int, default=100)
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--worker", choices=MODES, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.worker:
        run_worker(arguments)
        return
    for _ in range(arguments.runs):
        results = {mode: measure_mode(mode, arguments.groups) for mode in MODES}
        changes = {mode: result.pop("table_change") for mode, result in results.items()}
        step_ms = results["epochfence"]["step_ms"]
        ratios = {f"ratio_to_{m}": round(step_ms / results[m]["step_ms"], 2) for m in MODES[:2]}
        print(json.dumps({**results, **ratios}), flush=True)
        if not math.isclose(changes["epochfence"], changes["ddp"], rel_tol=TOLERANCE):
            sys.exit(f"the sums of the tables changed by different amounts: {changes}")


if __name__ == "__main__":
    main()
