"""One rank of a single group. Arguments: an output directory and the kind of parallelism."""

import os
import sys
from functools import partial
from pathlib import Path

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module

from epochfence import ConfigurationError
from epochfence.checkpoint.export import export_from_service
from epochfence.torch import Replica


def create_model():
    """The 6 rows of the first layer split unevenly on a 2 x 2 mesh."""
    return nn.Sequential(nn.Linear(3, 6), nn.Linear(6, 5), nn.Dropout(), nn.Linear(5, 3))


def create_parallel_model(kind, group_size):
    shape, names = (group_size // 2, 2), ("data", "model")
    mesh = dist.device_mesh.init_device_mesh("cpu", shape, mesh_dim_names=names)
    torch.manual_seed(mesh["model"].get_local_rank() if kind == "stages" else 0)
    model = create_model()
    if kind == "manual":
        parallelize_module(model, mesh["model"], {"0": ColwiseParallel(), "1": RowwiseParallel()})
        for parameter in model.parameters():
            parameter.register_post_accumulate_grad_hook(partial(average_gradient, mesh["data"]))
        return model, mesh["data"]
    if kind != "stages":
        parallelize_module(model, mesh["model"], {"0": ColwiseParallel(), "1": RowwiseParallel()})
    if group_size > 2:
        fully_shard(
            model, mesh=mesh["data"], ignored_params={model[3].bias} if kind == "ignored" else None
        )
    return model, None


def average_gradient(mesh, parameter):
    gradient = parameter.grad.to_local() if isinstance(parameter, DTensor) else parameter.grad
    dist.all_reduce(gradient.div_(mesh.size()), group=mesh.get_group())


def find_clipping_error(model):
    try:
        Replica(model, torch.optim.SGD(model.parameters()), max_grad_norm=1.0)
    except ConfigurationError as error:
        return str(error)
    return ""


def run_rank(directory, kind):
    rank, group_size = (int(os.environ[f"EPOCHFENCE_{name}"]) for name in ("RANK", "GROUP_SIZE"))
    rendezvous = f"file://{directory}/rendezvous"
    dist.init_process_group("gloo", rendezvous, rank=rank, world_size=group_size)
    (model, data_mesh), samples = create_parallel_model(kind, group_size), []
    (directory / f"clipping-error-{rank}.txt").write_text(find_clipping_error(model))
    optimizer = torch.optim.SGD(model.parameters(), 0.1, foreach=False)
    with Replica(model, optimizer, data_mesh=data_mesh) as replica:
        loader = replica.create_loader(range(100), 2, shuffle=False)
        for step, batch in replica.iter_batches(loader, 2):
            samples += [] if step.is_warmup else batch.tolist()
            model(torch.outer(batch, torch.arange(3.0)).sin()).square().mean().backward()
            replica.submit_gradients()
        if rank == 0:
            export_from_service(replica.settings.quorum, "", directory / "export")
        dist.barrier()
    weights = {
        name: tensor.full_tensor() if isinstance(tensor, DTensor) else tensor
        for name, tensor in model.state_dict().items()
    }
    torch.save((samples, weights), directory / f"result-{rank}.pt")
    model.expert = nn.Parameter(torch.tensor([float(rank == group_size - 1)]))
    (directory / f"expert-error-{rank}.txt").write_text(find_clipping_error(model))
    dist.destroy_process_group()


if __name__ == "__main__":
    run_rank(Path(sys.argv[1]), sys.argv[2])
    # A Gloo thread that frees a tensor during shutdown aborts. See journal/test-duration.md.
    os._exit(0)
