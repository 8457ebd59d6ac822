"""One rank of a single group. Arguments: output directory, kind, dtype, and an export or ""."""

import os
import sys
from pathlib import Path

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module

from epochfence.checkpoint.export import export_from_service
from epochfence.torch import Replica, load_export

GROUP_BATCH_SIZE = 12
STEP_COUNT = 3
MAX_GRAD_NORM = 0.05


def create_model(dtype=torch.float32):
    """Most rows split unevenly, and the last bias leaves some ranks an empty shard."""
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(3, 6), nn.Linear(6, 5), nn.Tanh(), nn.Linear(5, 1)).to(dtype)


def create_optimizer(model):
    optimizer = torch.optim.AdamW(model.parameters(), 0.01, foreach=False)
    return optimizer, torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)


def create_inputs(samples, dtype=torch.float32):
    return torch.outer(samples, torch.arange(3.0)).sin().to(dtype)


def copy_state(model, optimizer):
    state = {"lr": torch.tensor(optimizer.param_groups[0]["lr"])}
    for name, parameter in model.named_parameters():
        state[name] = parameter
        state |= {f"{name}.{k}": v for k, v in optimizer.state.get(parameter, {}).items()}
    return {
        name: (value.full_tensor() if isinstance(value, DTensor) else value).detach().clone()
        for name, value in state.items()
    }


def run_stage(stage, inputs, rank):
    if rank == 0:
        outputs = stage(inputs)
        dist.send(outputs.detach(), 1)
        dist.recv(gradient := torch.empty_like(outputs), 1)
        outputs.backward(gradient)
    else:
        dist.recv(hidden := torch.empty(len(inputs), 5), 0)
        stage(hidden.requires_grad_()).square().mean().backward()
        dist.send(hidden.grad, 0)


def run_rank(directory, kind, dtype, source):
    rank, group_size = (int(os.environ[f"EPOCHFENCE_{name}"]) for name in ("RANK", "GROUP_SIZE"))
    rendezvous = f"file://{directory}/rendezvous"
    dist.init_process_group("gloo", rendezvous, rank=rank, world_size=group_size)
    shape = (group_size, 1) if kind == "fsdp" else (group_size // 2, 2)
    mesh = dist.device_mesh.init_device_mesh("cpu", shape, mesh_dim_names=("data", "model"))
    model, data_size = create_model(dtype), group_size if kind == "hsdp" else shape[0]
    if kind == "pipeline":
        model = model[:2] if rank == 0 else model[2:]
    elif kind == "tensor":
        parallelize_module(model, mesh["model"], {"0": ColwiseParallel(), "1": RowwiseParallel()})
    if data_size > 1:
        fully_shard(model, mesh=mesh if kind == "hsdp" else mesh["data"])
    optimizer, scheduler = create_optimizer(model)
    options = {"pipeline_mesh": mesh["model"]} if kind == "pipeline" else {}
    if source:
        options["batch_position"] = load_export(source, model, optimizer, scheduler).batch_position
    loaded_state, samples = copy_state(model, optimizer), []
    if kind == "hsdp":  # The dimension name "model" does not say whether its ranks share samples.
        options["data_mesh"] = next(model.parameters()).device_mesh
    with Replica(model, optimizer, scheduler, max_grad_norm=MAX_GRAD_NORM, **options) as replica:
        loader = replica.create_loader(range(1000), GROUP_BATCH_SIZE // data_size, shuffle=False)
        for _, batch in replica.iter_batches(loader, STEP_COUNT):
            samples += batch.tolist()
            if kind == "pipeline":
                run_stage(model, create_inputs(batch), rank)
            else:
                model(create_inputs(batch, dtype)).square().mean().backward()
            replica.submit_gradients()
        if rank == 0:
            export_from_service(replica.settings.quorum, "", directory / "export")
        dist.barrier()
    result = (samples, loaded_state, copy_state(model, optimizer))
    torch.save(result, directory / f"result-{rank}.pt")
    dist.barrier()


if __name__ == "__main__":
    run_rank(Path(sys.argv[1]), sys.argv[2], getattr(torch, sys.argv[3]), sys.argv[4])
    # A Gloo thread that frees a tensor during shutdown aborts. See journal/test-duration.md.
    os._exit(0)
