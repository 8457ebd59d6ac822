"""Trains with int4 through a kill, and compares each saved step with the exact mean gradient.

Arguments: a directory, a dtype, and "streaming" or "plain".
"""

import copy
import os
import signal
import sys
from pathlib import Path

import torch
from torch import nn

from epochfence.torch import Replica
from epochfence.torch.backward import streaming

streaming.MIN_PART_BYTES = 0  # The gradients are small.

WIDTH, KILL_STEP, MAX_GRAD_NORM = 257, 4, 0.01
DIRECTORY, DTYPE, IS_STREAMING = (
    Path(sys.argv[1]),
    getattr(torch, sys.argv[2]),
    sys.argv[3] == "streaming",
)
GROUP, IS_RESTARTED = int(os.environ["EPOCHFENCE_GROUP"]), (DIRECTORY / "killed").exists()


class Model(nn.Module):
    """The buffer, and the small weights together, are large enough for compression."""

    def __init__(self):
        super().__init__()
        self.large = nn.Linear(WIDTH, WIDTH)
        self.small = nn.Sequential(nn.Linear(WIDTH, 60), nn.Linear(60, WIDTH))
        self.register_buffer("last_inputs", torch.zeros(100, WIDTH))

    def forward(self, batch_index):
        generator = torch.Generator().manual_seed(batch_index)
        inputs = torch.randn(100, WIDTH, generator=generator).to(DTYPE)
        self.last_inputs.copy_(inputs)
        return (self.small(self.large(inputs).tanh()) - inputs).square().mean()


def copy_gradients(module):
    return {name: parameter.grad.double() for name, parameter in module.named_parameters()}


def record_update(*_):
    previous.load_state_dict(model.state_dict())
    applied.update(copy_gradients(model))


def record_errors(saved):
    if not applied:
        return
    rows = []
    for batch_index in saved.batch_indexes.values():
        previous.zero_grad()
        with torch.enable_grad():
            previous(batch_index).backward()
        rows.append(copy_gradients(previous) | {"last_inputs": previous.last_inputs.double()})
    scale = replica.gradient_norm / MAX_GRAD_NORM
    actual = {name: gradient * scale for name, gradient in applied.items()}
    errors = {}
    for name, value in (actual | {"last_inputs": model.last_inputs}).items():
        expected = sum(row[name] for row in rows) / len(rows)
        errors[name] = ((value - expected).norm() / expected.norm()).item()
    norm = torch.nn.utils.get_total_norm(applied.values()).item()
    record = {"step": saved.index, "errors": errors, "norm_ratio": norm / MAX_GRAD_NORM}
    torch.save(record | {"weights": model.state_dict()}, DIRECTORY / f"{GROUP}-{saved.index}.pt")
    if IS_RESTARTED and GROUP in saved.batch_indexes and saved.index > KILL_STEP:
        replica.request_stop()


torch.manual_seed(int(IS_RESTARTED))
model, applied = Model().to(DTYPE), {}
previous = copy.deepcopy(model)
optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.5)
replica = Replica(
    model,
    optimizer,
    max_grad_norm=MAX_GRAD_NORM,
    on_saved=record_errors,
    gradient_compression="int4",
)
optimizer.register_step_pre_hook(record_update)
with replica:
    for step in replica.iter_steps(1 << 30):
        (replica.backward if IS_STREAMING else torch.autograd.backward)(model(step.batch_index))
        if GROUP == 2 and step.index >= KILL_STEP and not (IS_RESTARTED or step.is_warmup):
            (DIRECTORY / "killed").touch()
            os.kill(os.getpid(), signal.SIGKILL)
        replica.submit_gradients()
