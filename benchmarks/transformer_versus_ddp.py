"""Times a real transformer's step with epochfence and with DistributedDataParallel, as JSON.

Each group is a process with one computing thread behind a limited link of its own. `local` is the
same loop without communication. The runs alternate, and epochfence's loss must equal DDP's.

    python benchmarks/transformer_versus_ddp.py --groups 8 --link-mbit 400 --runs 3
"""

import argparse
import json
import math
import os
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from itertools import pairwise
from pathlib import Path

import limited_links

MODES = ("local", "ddp", "epochfence")
WARM_UP_STEP_COUNT = 3
DDP_BUCKET_MIB = 2
LOSS_TOLERANCE = 1e-3
TIMEOUT_SECONDS = 600
SERVICE_ADDRESS = f"{limited_links.BRIDGE_HOST}:29510"
EXAMPLES_DIRECTORY = Path(__file__).resolve().parents[1] / "examples"


def run_worker(arguments: argparse.Namespace) -> None:
    # Two computations on one core's hardware threads would make a straggler in any mode.
    cores, group = sorted(os.sched_getaffinity(0)), int(os.environ["RANK"])
    if core_count := len(cores) // arguments.groups:
        os.sched_setaffinity(0, cores[group * core_count : (group + 1) * core_count])
    sys.path.append(str(EXAMPLES_DIRECTORY))
    import torch
    from language_model import LanguageModel, load_datasets

    from epochfence.torch import Replica

    torch.manual_seed(0)
    training_set, validation_set = load_datasets()
    model = LanguageModel(arguments.width, arguments.layers)
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-4)
    step_count, start_times = WARM_UP_STEP_COUNT + arguments.steps + 1, {}

    def compute_loss(module: torch.nn.Module, step_index: int) -> torch.Tensor:
        start_times.setdefault(step_index, time.monotonic())
        torch.manual_seed(step_index * arguments.groups + int(os.environ["RANK"]))
        return module(*training_set[torch.randint(len(training_set), (arguments.batch_size,))])

    if arguments.worker == "epochfence":
        with Replica(model, optimizer) as replica:
            for step in replica.iter_steps(step_count):
                replica.backward(compute_loss(model, step.index))
                replica.submit_gradients()
    else:
        module: torch.nn.Module = model
        if arguments.worker == "ddp":
            torch.distributed.init_process_group("gloo")
            module = torch.nn.parallel.DistributedDataParallel(model, bucket_cap_mb=DDP_BUCKET_MIB)
        for step_index in range(1, step_count + 1):
            torch.autograd.backward(compute_loss(module, step_index))
            optimizer.step()
            optimizer.zero_grad()
    times = [start_times[index] for index in range(WARM_UP_STEP_COUNT + 1, step_count + 1)]
    seconds = statistics.median(later - earlier for earlier, later in pairwise(times))
    with torch.no_grad():
        print(json.dumps([seconds, model(*validation_set.tensors).item()]))


def measure_mode(mode: str, group_count: int) -> tuple[float, float]:
    """Return the groups' median step time and final validation loss."""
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
        command = [sys.executable, *sys.argv, "--worker", mode]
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
    seconds, losses = zip(*results, strict=True)
    return statistics.median(seconds), statistics.median(losses)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--groups", type=int, default=8)
    parser.add_argument("--link-mbit", type=float, default=400)
    parser.add_argument("--width", type=int, default=256)
    parser.add_argument("--layers", type=int, default=6)
    parser.add_argument("--batch-size", type=int, default=64)
    parser.add_argument("--steps", type=int, default=6)
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--worker", choices=MODES, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.worker:
        run_worker(arguments)
        return
    limited_links.restart_in_private_network()
    limited_links.create_hosts(arguments.groups)
    limited_links.limit_links(arguments.groups, arguments.link_mbit)
    for _ in range(arguments.runs):
        seconds, losses = {}, {}
        for mode in MODES:
            seconds[mode], losses[mode] = measure_mode(mode, arguments.groups)
        ratio = round(seconds["epochfence"] / seconds["ddp"], 3)
        print(
            json.dumps({"step_seconds": seconds, "loss": losses, "ratio_to_ddp": ratio}), flush=True
        )
        if not math.isclose(losses["epochfence"], losses["ddp"], rel_tol=LOSS_TOLERANCE):
            sys.exit(f"the losses of epochfence and DDP differ by more than {LOSS_TOLERANCE:.1%}")


if __name__ == "__main__":
    main()
