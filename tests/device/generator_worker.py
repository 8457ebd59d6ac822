"""A rank whose DTensors draw random numbers on the device. Arguments: a directory and a case."""

import os
import sys
from pathlib import Path

import torch
import torch.distributed as dist
from device.emulated_device import CounterGenerator
from device.workload import open_device
from torch import nn
from torch.distributed.tensor import parallel

from epochfence.torch import Replica


def train_model(directory, case):
    device, rank = open_device(), int(os.environ["EPOCHFENCE_RANK"])
    if device.type == "emulated":
        CounterGenerator(torch.emulated)
    backend = f"cpu:gloo,{device.type}:gloo"
    dist.init_process_group(backend, f"file://{directory}/rendezvous", rank=rank, world_size=2)
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(8, 64), nn.Dropout(0.5 * (case == "dropout")), nn.Linear(64, 8))
    plan = {"0": parallel.ColwiseParallel(use_local_output=False), "2": parallel.RowwiseParallel()}
    mesh = dist.device_mesh.init_device_mesh(device.type, (2,))
    weight = parallel.parallelize_module(model.to(device), mesh, plan)[0].weight
    optimizer = torch.optim.SGD(model.parameters())

    def record_first_draw(values):
        """A job of one group repeats its first update, so its weights would not show that draw."""
        if not (path := directory / f"result-{rank}.pt").exists():
            torch.save(values.detach().to_local().cpu(), path)

    if case == "dropout":
        model[1].register_forward_hook(lambda _, __, result: record_first_draw(result))
    else:
        optimizer.register_step_post_hook(lambda *_: record_first_draw(torch.randn_like(weight)))
    if case == "noise_after_a_draw":
        torch.randn_like(weight)
    with Replica(model, optimizer) as replica:
        for _ in replica.iter_steps(2):
            replica.backward(model(torch.randn(4, 8).to(device)).square().mean())
            replica.submit_gradients()
    dist.destroy_process_group()


if __name__ == "__main__":
    train_model(Path(sys.argv[1]), sys.argv[2])
