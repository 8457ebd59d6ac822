"""A sharded PyTorch job that compares its weights with a plain loop over the saved batches."""

import json
import os
import time
from pathlib import Path

import torch
import torch.distributed as dist
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

from epochfence.torch import Replica

FINAL_STEP = 200
GROUP, RANK = int(os.environ["EPOCHFENCE_GROUP"]), int(os.environ["EPOCHFENCE_RANK"])


def record_event(kind, **fields):
    line = json.dumps({"kind": kind, "group": GROUP, "rank": RANK, **fields}) + "\n"
    with open("events.jsonl", "ab", buffering=0) as events:
        events.write(line.encode())


def create_model():
    torch.manual_seed(0)
    return torch.nn.Linear(8, 4, dtype=torch.float64)


def create_optimizer(model):
    return torch.optim.SGD(model.parameters(), lr=0.001, momentum=0.9)


def compute_loss(model, batch_index):
    generator = torch.Generator().manual_seed(batch_index)
    return model(torch.randn(4, 8, generator=generator, dtype=torch.float64)).square().mean()


def train_plain_loop():
    events = map(json.loads, Path("events.jsonl").read_text().splitlines())
    batches = {event["index"]: event["batches"] for event in events if event["kind"] == "saved"}
    used = [index for step in batches for index in batches[step]]
    assert sorted(used) == list(range(len(used)))
    model = create_model()
    optimizer = create_optimizer(model)
    for step in range(1, FINAL_STEP + 1):
        optimizer.zero_grad()
        torch.stack([compute_loss(model, index) for index in batches[step]]).mean().backward()
        optimizer.step()
    return model


def record_saved_step(saved):
    if saved.index:
        record_event("saved", index=saved.index, batches=list(saved.batch_indexes.values()))


dist.init_process_group("gloo")
model = fully_shard(create_model(), mesh=init_device_mesh("cpu", (dist.get_world_size(),)))
with Replica(model, create_optimizer(model), on_saved=record_saved_step) as replica:
    for step in replica.iter_steps(FINAL_STEP):
        time.sleep(0.3 * Path("train-slowly").exists())
        replica.backward(compute_loss(model, step.batch_index))
        replica.submit_gradients()
weight = model.weight.full_tensor()
is_equal = torch.allclose(weight, train_plain_loop().weight, rtol=0, atol=1e-9)
record_event("finished", is_equal=is_equal)
dist.destroy_process_group()
