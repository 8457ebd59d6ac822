"""Measures the time and the tokens that a transformer needs to reach DDP's validation loss.

`ddp` is fault-free DistributedDataParallel with a bfloat16 all-reduce; its loss after `--steps` is
the target. `powersgd` is the same with torch's PowerSGD hook. The other methods are epochfence with
that `gradient_compression`, while a member is killed every `--kill-interval` steps. Its replacement
is forked from a process that has imported torch, since an import takes tens of these short steps.

The links are limited so that a 16-bit all-reduce takes `--ratio` times the backward pass. The text
is the source of Python's standard library. The learning rate is constant after its warm-up, and the
loss is that of a moving average of the weights, so that every step can be the last.

    python benchmarks/time_to_loss.py --seeds 0 1 2 --methods int4 int2 powersgd
"""

import argparse
import json
import os
import random
import signal
import statistics
import sys
import sysconfig
import threading
import time
from pathlib import Path
from typing import Any

import limited_links
import numpy as np
import torch
from torch import Tensor, distributed
from torch.distributed.algorithms.ddp_comm_hooks import powerSGD_hook
from torch.nn.utils import parameters_to_vector, vector_to_parameters
from torch_jobs import prepare_worker, run_workers

from epochfence.torch import Replica

METHODS = ("powersgd", "exact", "int8", "int4", "int2")
WINDOW_LENGTH = 65
WARM_UP_STEP_COUNT = 30
AVERAGE_WEIGHT = 0.05
SNAPSHOT_INTERVAL = 20
VALIDATION_WINDOW_COUNT = 1024
DDP_BUCKET_MIB = 0.5
Result = dict[str, Any]


def load_text() -> tuple[Tensor, Tensor]:
    """Return overlapping training windows, and validation windows from every 20th file."""
    root, texts = Path(sysconfig.get_path("stdlib")), (bytearray(), bytearray())
    excluded = {"site-packages", "dist-packages", "test", "tests", "encodings"}
    paths = (p for p in root.rglob("*.py") if excluded.isdisjoint(p.relative_to(root).parts))
    for index, path in enumerate(sorted(paths)):
        texts[index % 20 == 0].extend(path.read_bytes())
    training, validation = (
        torch.frombuffer(text, dtype=torch.uint8).unfold(0, WINDOW_LENGTH, 1) for text in texts
    )
    return training, validation[:: len(validation) // VALIDATION_WINDOW_COUNT + 1]


def reduce_as_bfloat16(_: None, bucket: distributed.GradBucket) -> torch.futures.Future[Tensor]:
    """Torch restricts its own hook for this to NCCL."""
    values = (bucket.buffer() / distributed.get_world_size()).bfloat16()
    future = distributed.all_reduce(values, async_op=True).get_future()
    return future.then(lambda _: bucket.buffer().copy_(values))


class Worker:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments, self.group = arguments, prepare_worker(arguments.groups)
        from language_model import LanguageModel

        torch.set_flush_denormal(True)
        torch.manual_seed(arguments.seed)
        self.training_windows, self.validation_windows = load_text()
        self.model = LanguageModel(arguments.width, arguments.layers)
        torch.nn.init.normal_(self.model.positions, std=0.05)
        self.optimizer = torch.optim.AdamW(
            self.model.parameters(), arguments.learning_rate, (0.9, 0.99)
        )
        self.scheduler = torch.optim.lr_scheduler.LinearLR(
            self.optimizer, 1 / WARM_UP_STEP_COUNT, total_iters=WARM_UP_STEP_COUNT
        )
        self.average = parameters_to_vector(self.model.parameters()).detach()
        self.step_index, self.start_time = 0, 0.0
        self.snapshots: list[tuple[list[float], Tensor]] = []

    def compute_loss(self, module: torch.nn.Module, batch_index: int) -> Tensor:
        generator = np.random.default_rng([self.arguments.seed, batch_index])
        offsets = generator.integers(len(self.training_windows), size=self.arguments.batch_size)
        windows = self.training_windows[offsets].long()
        return module(windows[:, :-1], windows[:, 1:])

    @torch.no_grad()
    def record_progress(self, step_index: int, batch_count: int) -> None:
        """Group 0 averages the weights at the start of each step."""
        if self.group or step_index <= self.step_index:
            return
        self.step_index, self.start_time = step_index, self.start_time or time.monotonic()
        self.average.lerp_(parameters_to_vector(self.model.parameters()), AVERAGE_WEIGHT)
        if (step_index - 1) % SNAPSHOT_INTERVAL == 0:
            token_count = batch_count * self.arguments.batch_size * (WINDOW_LENGTH - 1)
            costs = [step_index - 1, token_count, time.monotonic() - self.start_time]
            self.snapshots.append((costs, self.average.clone()))

    @torch.no_grad()
    def find_target(self) -> Result:
        """Interpolate the point after which the loss stays below the target, or return the last."""
        target, rows = self.arguments.target_loss, []
        for costs, weights in reversed(self.snapshots):
            vector_to_parameters(weights, self.model.parameters())
            parts = self.validation_windows.long().tensor_split(32)
            loss = statistics.fmean(self.model(part[:, :-1], part[:, 1:]).item() for part in parts)
            rows.append([loss, *costs])
            if loss > target:
                break
        columns = np.transpose(rows[-2:])
        values = [round(float(np.interp(target, columns[0], column)), 4) for column in columns]
        result = dict(zip(("loss", "steps", "tokens", "seconds"), values, strict=True))
        return result | {"is_reached": not target or rows[0][0] <= target}

    def measure_backward(self) -> Result:
        seconds = []
        for batch_index in range(WARM_UP_STEP_COUNT):
            loss, start_time = self.compute_loss(self.model, batch_index), time.monotonic()
            torch.autograd.backward(loss)
            seconds.append(time.monotonic() - start_time)
            self.optimizer.zero_grad()
        return {"seconds": statistics.median(seconds), "parameter_count": len(self.average)}

    def train_with_ddp(self, step_count: int, has_powersgd: bool) -> None:
        distributed.init_process_group("gloo")
        # PowerSGD chains collectives in callbacks, whose order is defined only for one bucket.
        bucket_mib = self.average.nbytes / 2**20 + 1 if has_powersgd else DDP_BUCKET_MIB
        module = torch.nn.parallel.DistributedDataParallel(self.model, bucket_cap_mb=bucket_mib)
        if has_powersgd:
            rank = self.arguments.powersgd_rank
            state = powerSGD_hook.PowerSGDState(None, rank, WARM_UP_STEP_COUNT)
            module.register_comm_hook(state, powerSGD_hook.powerSGD_hook)
        else:
            module.register_comm_hook(None, reduce_as_bfloat16)
        for step_index in range(1, step_count + 2):
            batch_count = (step_index - 1) * self.arguments.groups
            self.record_progress(step_index, batch_count)
            torch.autograd.backward(self.compute_loss(module, batch_count + self.group))
            torch.nn.utils.clip_grad_norm_(self.model.parameters(), 1.0)
            self.optimizer.step()
            self.scheduler.step()
            self.optimizer.zero_grad()
        distributed.barrier()
        distributed.destroy_process_group()

    def train_with_kills(self, step_count: int) -> None:
        while process_id := os.fork():
            exit_code = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
            if exit_code != -signal.SIGKILL:
                sys.exit(exit_code)
        method, interval = self.arguments.method, self.arguments.kill_interval
        # The groups take turns, except group 0, which holds the snapshots.
        kill_steps = range(interval, step_count, interval) if interval and self.group else range(0)
        kill_steps = kill_steps[self.group - 1 :: self.arguments.groups - 1]
        with Replica(
            self.model,
            self.optimizer,
            self.scheduler,
            max_grad_norm=1.0,
            gradient_compression=None if method == "exact" else method,
        ) as replica:
            last_time = time.monotonic()
            for step in replica.iter_steps(step_count + 1):
                step_seconds, last_time = time.monotonic() - last_time, time.monotonic()
                if not step.is_warmup:
                    self.record_progress(step.index, step.consumed_batch_count)
                    if step.index in kill_steps:
                        delay_seconds = random.uniform(0, step_seconds)
                        arguments = (os.getpid(), signal.SIGKILL)
                        threading.Timer(delay_seconds, os.kill, arguments).start()
                replica.backward(self.compute_loss(self.model, step.batch_index))
                replica.submit_gradients()

    def run_mode(self, mode: str) -> Result:
        if mode == "local":
            return self.measure_backward()
        factor = 1 if mode == "ddp" else self.arguments.max_step_ratio
        step_count = round(self.arguments.steps * factor / SNAPSHOT_INTERVAL) * SNAPSHOT_INTERVAL
        if mode == "epochfence":
            self.train_with_kills(step_count)
        else:
            self.train_with_ddp(step_count, mode == "powersgd")
        return {} if self.group else self.find_target()


def limit_links_to_ratio(group_count: int, ratio: float) -> None:
    results = run_workers("local", group_count)
    seconds = statistics.median(result["seconds"] for result in results)
    sent_bytes = 2 * (group_count - 1) / group_count * 2 * results[0]["parameter_count"]
    megabits = round(sent_bytes / (ratio * seconds) / limited_links.get_payload_rate(1), 1)
    limited_links.limit_links(group_count, megabits)
    link = {"backward_seconds": round(seconds, 4), "link_mbit": megabits}
    print(json.dumps({"parameter_count": results[0]["parameter_count"], **link}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--methods", nargs="*", choices=METHODS, default=["int4", "powersgd"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[0, 1, 2])
    parser.add_argument("--ratio", type=float, default=4, help="0 leaves the links unlimited")
    parser.add_argument("--groups", type=int, default=8)
    parser.add_argument("--width", type=int, default=192)
    parser.add_argument("--layers", type=int, default=4)
    parser.add_argument("--batch-size", type=int, default=16)
    parser.add_argument("--learning-rate", type=float, default=2e-3)
    parser.add_argument("--steps", type=int, default=600, help="of DDP")
    parser.add_argument("--max-step-ratio", type=float, default=1.3, help="of the other methods")
    parser.add_argument("--kill-interval", type=int, default=30, help="in steps; 0 for no kills")
    parser.add_argument("--powersgd-rank", type=int, default=16)
    parser.add_argument("--worker", help=argparse.SUPPRESS)
    parser.add_argument("--method", help=argparse.SUPPRESS)
    parser.add_argument("--seed", type=int, default=0, help=argparse.SUPPRESS)
    parser.add_argument("--target-loss", type=float, default=0, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.worker:
        print(json.dumps(Worker(arguments).run_mode(arguments.worker)))
        return
    limited_links.restart_in_private_network()
    limited_links.create_hosts(arguments.groups)
    if arguments.ratio:
        limit_links_to_ratio(arguments.groups, arguments.ratio)
    for seed in arguments.seeds:
        baseline = run_workers("ddp", arguments.groups, f"--seed={seed}")[0]
        print(json.dumps({"seed": seed, "method": "ddp", **baseline}), flush=True)
        for method in arguments.methods:
            options = f"--seed={seed}", f"--method={method}", f"--target-loss={baseline['loss']}"
            mode = method if method == "powersgd" else "epochfence"
            result = run_workers(mode, arguments.groups, *options)[0]
            result["token_ratio"] = round(result["tokens"] / baseline["tokens"], 3)
            result["speedup"] = round(baseline["seconds"] / result["seconds"], 2)
            print(json.dumps({"seed": seed, "method": method, **result}), flush=True)


if __name__ == "__main__":
    main()
