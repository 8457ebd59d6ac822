"""One of two ranks of a single group. Arguments: a directory for the export and the weights."""

import os
import sys
from pathlib import Path

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard

from epochfence.checkpoint.export import export_from_service
from epochfence.torch import Replica, load_export


def create_model():
    return nn.Sequential(nn.Linear(3, 5, bias=False), nn.Linear(5, 1, bias=False))


def create_sharded_objects(mesh):
    with torch.device("meta"):
        model = create_model()
    for module in (model[0], model):
        fully_shard(module, mesh=mesh, mp_policy=MixedPrecisionPolicy(torch.bfloat16))
    model.to_empty(device="cpu")
    for parameter in model.parameters():
        nn.init.uniform_(parameter.to_local())
    return model, torch.optim.AdamW(model.parameters())


def run_rank(directory):
    rank = int(os.environ["EPOCHFENCE_RANK"])
    dist.init_process_group("gloo", f"file://{directory}/rendezvous", rank=rank, world_size=2)
    mesh = dist.device_mesh.init_device_mesh("cpu", (2,))
    model, optimizer = create_sharded_objects(mesh)

    with Replica(model, optimizer) as replica:
        for _ in replica.iter_steps(3):
            model(torch.randn(4, 3)).square().mean().backward()
            replica.submit_gradients()
        if rank == 0:
            export_from_service(replica.settings.quorum, "", directory / "export")
        dist.barrier()
    weights = {name: tensor.full_tensor() for name, tensor in model.state_dict().items()}
    torch.save(weights, directory / f"weights-{rank}.pt")

    resumed_model, resumed_optimizer = create_sharded_objects(mesh)
    load_export(directory / "export", resumed_model, resumed_optimizer)
    for resumed, trained in zip(resumed_model.parameters(), model.parameters(), strict=True):
        assert torch.equal(resumed.to_local(), trained.to_local())
        moments = resumed_optimizer.state[resumed]["exp_avg"], optimizer.state[trained]["exp_avg"]
        assert torch.equal(moments[0].full_tensor(), moments[1].full_tensor())
    dist.destroy_process_group()


if __name__ == "__main__":
    run_rank(Path(sys.argv[1]))
