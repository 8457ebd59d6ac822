"""A member of a job with a fixed global batch. Arguments: a directory and variant names."""

import os
import signal
import sys
from pathlib import Path

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard

from epochfence.torch import Replica

FINAL_STEP = 12
FATAL_STEP = 5
SAMPLES = torch.linspace(-1, 1, 400, dtype=torch.float64).reshape(100, 4).sin()


class Model(nn.Sequential):
    def __init__(self):
        torch.manual_seed(0)
        super().__init__(nn.Linear(4, 6), nn.BatchNorm1d(6), nn.Dropout(0.2), nn.Linear(6, 1))
        self.register_buffer("batch_count", torch.tensor(0))
        self.register_buffer("temperature", torch.tensor(1.0))
        self.register_buffer("sample_digits", torch.zeros(3, dtype=torch.int64))
        self.double()

    def forward(self, samples):
        self.batch_count += 1
        return (super().forward(samples) * self.temperature - 1).square().mean()


class SampleStream:
    has_common_seed = False

    def __init__(self, index, count):
        self.samples, self.position = SAMPLES[index::count], 0

    def __iter__(self):
        while self.position < len(self.samples):
            self.position += 1
            yield self.samples[self.position - 1] + torch.rand(4) / 100

    def state_dict(self):
        return {"position": torch.tensor(self.position)}

    def load_state_dict(self, state):
        self.position = int(state["position"])


def run_member(directory, words):
    accumulate, has_streams = "lists" in words, "streams" in words
    group, rank = (int(os.environ[f"EPOCHFENCE_{name}"]) for name in ("GROUP", "RANK"))
    model, marker = Model(), directory / f"started-{group}-{rank}"
    model.to(dtype := torch.float32 if "float32" in words else torch.float64)
    is_first_run = not marker.exists()
    marker.touch()
    if os.environ["EPOCHFENCE_GROUP_SIZE"] == "2":
        address = f"file://{directory}/rendezvous-{group}-{is_first_run}"
        dist.init_process_group("gloo", address, rank=rank, world_size=2)
        fully_shard(model, mesh=dist.device_mesh.init_device_mesh("cpu", (2,)))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
    options = {
        "max_grad_norm": 1.0,
        "buffer_reductions": {"batch_count": "sum", "sample_digits": "first"},
    }
    with Replica(model, optimizer, scheduler, **options) as replica:
        source = (
            {"dataset": SampleStream, "stream_count": 2} if has_streams else {"dataset": SAMPLES}
        )
        loader = replica.create_loader(**source, batch_size=5, num_workers=group)
        for step, loaded in replica.iter_batches(loader, FINAL_STEP, accumulate=accumulate):
            model.temperature.fill_(1 + step.index / 10)
            batches = loaded if accumulate else [loaded]
            for batch, index in zip(batches, step.batch_indexes, strict=True):
                if group == 1 and is_first_run and step.index == FATAL_STEP:
                    os.kill(os.getpid(), signal.SIGKILL)
                if "float32" in words:  # Only a reproducible job has one winner.
                    model.sample_digits.copy_(batch[0, :3] * 1e6)
                loss = model(batch.to(dtype))
                metrics = {"loss": loss.item()}
                replica.backward(
                    loss, weight=1 + index % 3, metrics=metrics if accumulate else None
                )
            replica.submit_gradients(metrics=None if accumulate else metrics)
    state = {k: getattr(v, "full_tensor", v.clone)() for k, v in model.state_dict().items()}
    torch.save(state | {"loss": replica.metrics["loss"]}, directory / f"state-{group}-{rank}.pt")
    if dist.is_initialized():
        dist.destroy_process_group()


if __name__ == "__main__":
    run_member(Path(sys.argv[1]), sys.argv[2:])
