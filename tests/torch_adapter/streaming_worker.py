"""Trains with `replica.backward` through a kill, then repeats the saved steps in a plain loop.

Arguments: a directory, and any of `fsdp`, `ddp`, `compile`, `accumulate` and `no_sync`.
"""

import json
import os
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from pathlib import Path

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard

import epochfence
from epochfence.torch import Replica
from epochfence.torch.backward import streaming
from epochfence.torch.tensors import get_local_tensor

WIDTH, STEP_COUNT, KILL_STEP = 257, 8, 4
DIRECTORY, FEATURES = Path(sys.argv[1]), sys.argv[2:]


class BlockingExecutor(ThreadPoolExecutor):
    """The backward pass waits for each copy, so `early_count` does not depend on scheduling."""

    def submit(self, *arguments):
        future = super().submit(*arguments)
        future.result()
        return future


def create_objects():
    torch.manual_seed(0)
    model = nn.Sequential(*(nn.Linear(WIDTH, WIDTH) for _ in range(3)))
    if "fsdp" in FEATURES:
        mesh = dist.device_mesh.init_device_mesh("cpu", (dist.get_world_size(),))
        for module in (*model, model):
            fully_shard(module, mesh=mesh)
    if "compile" in FEATURES:
        model = torch.compile(model, backend="aot_eager")
    if "ddp" in FEATURES:
        model = nn.parallel.DistributedDataParallel(model)
    return model, torch.optim.SGD(model.parameters(), 0.1, momentum=0.5)


def compute_gradients(model, batch_index, run_backward):
    generator = torch.Generator().manual_seed(2 * batch_index + dist.get_rank())
    first_inputs, last_inputs = torch.randn(2, 4, WIDTH, generator=generator)
    if "accumulate" in FEATURES:
        if "fsdp" in FEATURES:
            model.set_requires_gradient_sync("no_sync" not in FEATURES)
        with model.no_sync() if "ddp" in FEATURES else nullcontext():
            model(first_inputs).square().mean().backward()
        if "fsdp" in FEATURES:
            model.set_requires_gradient_sync(True)
    run_backward(model(last_inputs).square().mean())


def train_replica():
    model, optimizer = create_objects()
    first_weight, parts, marker = next(model.parameters()), [], DIRECTORY / "killed"
    submit = epochfence.Replica.submit_partial_gradients

    def record_and_submit(core, gradients):
        parts.append(first_weight.grad is None)
        submit(core, gradients)

    def record_saved_step(saved):
        if (replica.settings.group, dist.get_rank()) == (0, 0):
            path = DIRECTORY / "step.tmp"
            path.write_text(json.dumps([*saved.batch_indexes.values()]))
            path.rename(DIRECTORY / f"step-{saved.index}.json")
        saved_batches[saved.index] = [*saved.batch_indexes.values()]

    saved_batches = {}
    epochfence.Replica.submit_partial_gradients = record_and_submit
    with Replica(model, optimizer, on_saved=record_saved_step) as replica:
        is_victim = (replica.settings.group, dist.get_rank() + 1) == (1, dist.get_world_size())
        for step in replica.iter_steps(STEP_COUNT):
            parts.clear()
            if step.index == STEP_COUNT:  # In earlier steps, copies overlap the backward pass.
                streaming.ThreadPoolExecutor = BlockingExecutor
            with replica.use_saved_state():  # Parts are sent once the previous step is saved.
                pass
            compute_gradients(model, step.batch_index, replica.backward)
            if is_victim and step.index == KILL_STEP and not marker.exists():
                marker.touch()
                os.kill(os.getpid(), signal.SIGKILL)
            replica.submit_gradients()
    name = f"parts-{replica.settings.group}-{dist.get_rank()}.json"
    (DIRECTORY / name).write_text(json.dumps({"count": len(parts), "early_count": sum(parts)}))
    return model, saved_batches


def train_plain_loop(saved_batches):
    model, optimizer = create_objects()
    for index in range(1, STEP_COUNT + 1):
        path, gradients = DIRECTORY / f"step-{index}.json", []
        for batch_index in saved_batches.get(index) or json.loads(path.read_text()):
            optimizer.zero_grad()
            compute_gradients(model, batch_index, torch.Tensor.backward)
            gradients.append([get_local_tensor(p.grad).clone() for p in model.parameters()])
        for parameter, *values in zip(model.parameters(), *gradients, strict=True):
            get_local_tensor(parameter.grad).copy_(sum(values) / len(values))
        optimizer.step()
    return model


def list_shards(model):
    return [get_local_tensor(parameter) for parameter in model.parameters()]


streaming.MIN_PART_BYTES = 0
torch.set_num_threads(1)
dist.init_process_group("gloo")
trained_model, batches = train_replica()
expected_shards = list_shards(train_plain_loop(batches))
torch.testing.assert_close(list_shards(trained_model), expected_shards, rtol=0, atol=0)
(DIRECTORY / f"equal-{os.environ['EPOCHFENCE_GROUP']}-{dist.get_rank()}").touch()
dist.barrier()
dist.destroy_process_group()
# A Gloo thread that frees a tensor during shutdown aborts. See journal/test-duration.md.
os._exit(0)
