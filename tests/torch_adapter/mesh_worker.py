"""One rank of a 2 x 2 mesh of fully_shard and tensor parallelism. Arguments: directory, dtype.

With a third argument, the rank repeats the job's saved steps without epochfence.
"""

import os
import signal
import sys
from pathlib import Path

import torch
import torch.distributed as dist
from job_records import Recorder, read_saved_steps
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module

from epochfence.torch import Replica


def create_model(dtype, seed):
    mesh = dist.device_mesh.init_device_mesh("cpu", (2, 2), mesh_dim_names=("data", "model"))
    torch.manual_seed(seed)
    layers = nn.Linear(3, 6), nn.Tanh(), nn.Linear(6, 5), nn.Dropout(), nn.Linear(5, 3)
    model = nn.Sequential(*layers).to(dtype)
    parallelize_module(model, mesh["model"], {"0": ColwiseParallel(), "2": RowwiseParallel()})
    fully_shard(model, mesh=mesh["data"])
    return model, torch.optim.SGD(model.parameters(), 0.1, momentum=0.9, foreach=False)


def compute_loss(model, samples, dtype):
    inputs = torch.outer(torch.tensor(samples), torch.arange(3.0)).sin().to(dtype)
    return (model(inputs) - inputs).square().mean()


def run_member(directory, dtype):
    recorder = Recorder(directory)
    model, optimizer = create_model(dtype, seed=int(not recorder.is_first_run))
    keywords = {"on_saved": recorder.record_saved_step, "max_grad_norm": 1e6}
    with Replica(model, optimizer, **keywords) as replica:
        for step, batch in replica.iter_batches(replica.create_loader(range(64), 2), steps=8):
            fields = {"samples": batch.tolist(), "seed": torch.initial_seed()}
            recorder.write_record(step=step.index, batch=step.batch_index, **fields)
            replica.backward(compute_loss(model, batch.tolist(), dtype))
            if recorder.is_first_run and (recorder.group, recorder.rank, step.index) == (1, 3, 4):
                os.kill(os.getpid(), signal.SIGKILL)
            replica.submit_gradients()
    return model, replica.gradient_norm


def run_plain_loop(directory, dtype):
    model, optimizer = create_model(dtype, seed=0)
    for saved in read_saved_steps(directory, dist.get_rank()):
        optimizer.zero_grad()
        for batch in saved["batches"]:
            torch.manual_seed(batch["seed"])
            (compute_loss(model, batch["samples"], dtype) / 2).backward()
        optimizer.step()
    gradients = [parameter.grad.full_tensor().double() for parameter in model.parameters()]
    return model, nn.utils.get_total_norm(gradients).item()


def run_rank(directory, dtype, is_plain):
    group, rank = (int(os.environ[f"EPOCHFENCE_{name}"]) for name in ("GROUP", "RANK"))
    dist.init_process_group("gloo", os.environ["RENDEZVOUS"], rank=rank, world_size=4)
    model, norm = (run_plain_loop if is_plain else run_member)(directory, dtype)
    weights = {name: tensor.full_tensor() for name, tensor in model.state_dict().items()}
    torch.save((weights, norm), directory / f"result-{group}-{rank}.pt")
    dist.destroy_process_group()


if __name__ == "__main__":
    run_rank(Path(sys.argv[1]), getattr(torch, sys.argv[2]), bool(sys.argv[3:]))
    # A Gloo thread that frees a tensor during shutdown aborts. See journal/test-duration.md.
    os._exit(0)
