"""Times a real transformer's step with epochfence and with DistributedDataParallel, as JSON.

Each group is a process with one computing thread behind a limited link of its own. `local` is the
same loop without communication. The runs alternate, and epochfence's loss must equal DDP's.

    python benchmarks/transformer_versus_ddp.py --groups 8 --link-mbit 400 --runs 3
"""

import argparse
import json
import math
import statistics
import sys
import time
from itertools import pairwise

import limited_links
from torch_jobs import prepare_worker, run_workers

MODES = ("local", "ddp", "epochfence")
WARM_UP_STEP_COUNT = 3
DDP_BUCKET_MIB = 2
LOSS_TOLERANCE = 1e-3


def run_worker(arguments: argparse.Namespace) -> None:
    group = prepare_worker(arguments.groups)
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
        torch.manual_seed(step_index * arguments.groups + group)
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
    seconds, losses = zip(*run_workers(mode, group_count), strict=True)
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
