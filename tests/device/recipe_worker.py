"""Trains with clipping and weighted batches, and prints the result. Arguments: recipe, device."""

import os
import sys

import torch
from device.workload import GPT, MODEL_SIZES, compute_device_digest, compute_loss, open_device
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.attention import SDPBackend, sdpa_kernel

from epochfence.torch import Replica
from epochfence.torch.backward import streaming

streaming.MIN_PART_BYTES = 0  # The gradients are small.


def run_member(recipe, device_type):
    device = torch.device("cpu") if device_type == "cpu" else open_device()
    rank, rank_count = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
    torch.set_num_threads(1)
    torch.manual_seed(0)
    dtype = torch.bfloat16 if recipe == "fixed_batch" else torch.float32
    model = GPT(MODEL_SIZES["small"], 0).to(device, dtype)
    if rank_count > 1:
        torch.distributed.init_process_group(",".join(sorted({"cpu:gloo", f"{device.type}:gloo"})))
    if recipe == "fsdp":
        fully_shard(model, mesh=init_device_mesh(device.type, (rank_count,)))
    elif recipe == "ddp":
        model = torch.nn.parallel.DistributedDataParallel(model)
        model.size = model.module.size
    optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.9, foreach=False)
    with Replica(model, optimizer, max_grad_norm=0.3) as replica, sdpa_kernel(SDPBackend.MATH):
        for step in replica.iter_steps(4, accumulate=recipe == "fixed_batch"):
            for index in step.batch_indexes:
                loss = compute_loss(model, rank_count * index + rank, device)
                replica.backward(loss, weight=1 + index % 3)
            replica.submit_gradients()
    assert replica.gradient_norm > 0.3
    sys.stdout.write(f"digest {rank} {compute_device_digest(model, optimizer)}\n")


if __name__ == "__main__":
    run_member(*sys.argv[1:])
