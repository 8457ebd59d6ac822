"""Times DiLoCo against a plain implementation that all-reduces with gloo and saves nothing.

python benchmarks/diloco_versus_plain.py --directory /tmp/diloco
"""

import argparse
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from itertools import pairwise

import torch
from torch import nn

from epochfence.torch import DiLoCo

LAYER_COUNT = 4

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--directory", required=True, help="for the data directories")
parser.add_argument("--groups", type=int, default=3)
parser.add_argument("--width", type=int, default=1024)
parser.add_argument("--sync-every", type=int, default=32)
parser.add_argument("--fragments", type=int, choices=(1, 2, 4), default=1)
parser.add_argument("--periods", type=int, default=5, help="of --sync-every local steps")
parser.add_argument("--repeats", type=int, default=3)
parser.add_argument("--member", choices=("plain", "epochfence"), help=argparse.SUPPRESS)
arguments = parser.parse_args()


def train_member() -> None:
    torch.manual_seed(0)
    width, period = arguments.width, arguments.sync_every
    model = nn.Sequential(*(nn.Linear(width, width) for _ in range(LAYER_COUNT)))
    inner, inputs = torch.optim.AdamW(model.parameters(), 1e-4), torch.randn(128, width)
    fragments = [model[index :: arguments.fragments] for index in range(arguments.fragments)]
    final_step, start_times = (arguments.periods + 2) * period, []

    def run_local_step(index: int) -> None:
        if index % period == 1:
            start_times.append(time.perf_counter())
        inner.zero_grad()
        (model(inputs) - inputs).square().mean().backward()
        inner.step()

    if arguments.member == "epochfence":
        outer = torch.optim.SGD(model.parameters(), lr=0.7, momentum=0.9, nesterov=True)
        with DiLoCo(model, inner, outer, sync_every=period, fragments=fragments) as diloco:
            for step in diloco.iter_steps(final_step):
                run_local_step(step.index)
    else:
        torch.distributed.init_process_group("gloo")
        copies = {parameter: parameter.detach().clone() for parameter in model.parameters()}
        outer = torch.optim.SGD(copies.values(), lr=0.7, momentum=0.9, nesterov=True)
        for outer_index in range(final_step // (count := period // len(fragments))):
            for index in range(outer_index * count + 1, (outer_index + 1) * count + 1):
                run_local_step(index)
            parameters = list(fragments[outer_index % len(fragments)].parameters())
            for parameter in parameters:
                gradient = copies[parameter].grad = copies[parameter] - parameter.detach()
                torch.distributed.all_reduce(gradient.div_(arguments.groups))
            outer.step()
            outer.zero_grad()
            for parameter in parameters:
                parameter.detach().copy_(copies[parameter])
    durations = [end - start for start, end in pairwise(start_times[-arguments.periods - 1 :])]
    print(f"period_seconds={statistics.mean(durations)}\n", end="", flush=True)


def measure_period(variant: str) -> float:
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        launcher = {
            "plain": [
                *("torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"),
                f"--nproc-per-node={arguments.groups}",
            ],
            "epochfence": [
                *("epochfence", "run", f"--groups={arguments.groups}", f"--data-dir={directory}"),
                *("--", sys.executable),
            ],
        }[variant]
        output = subprocess.check_output(
            [sys.executable, "-m", *launcher, *sys.argv, f"--member={variant}"],
            env={**os.environ, "OMP_NUM_THREADS": "1"},
            stderr=subprocess.STDOUT,
            text=True,
        )
    return max(map(float, re.findall(r"period_seconds=([\d.]+)", output)))


if arguments.member:
    train_member()
else:
    for _ in range(arguments.repeats):
        plain, actual = measure_period("plain"), measure_period("epochfence")
        print(f"plain {plain:.3f} s, epochfence {actual:.3f} s: {actual / plain:.3f}", flush=True)
