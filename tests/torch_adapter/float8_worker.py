"""Trains beside a frozen float8 weight and a float8 buffer. Argument: an output directory."""

import os
import sys
from pathlib import Path

import torch
from torch import nn

from epochfence.checkpoint.export import export_from_service
from epochfence.torch import Replica

DTYPE = torch.float8_e4m3fnuz


def create_model(seed):
    torch.manual_seed(seed)
    model = nn.Linear(4, 1)
    model.frozen = nn.Parameter(torch.randn(4).to(DTYPE), requires_grad=False)
    model.register_buffer("target", torch.zeros(1, dtype=DTYPE))
    return model


def run_member(directory):
    """Group 2 starts with other weights after its restart, and stops the job once it has healed."""
    is_restarted = (directory / "restarted").exists() and os.environ["EPOCHFENCE_GROUP"] == "2"
    model = create_model(int(is_restarted))
    with Replica(model, torch.optim.AdamW(model.parameters())) as replica:
        for step in replica.iter_steps(10**9):
            model.target.copy_(torch.tensor([step.index % 8 + 1.0]))
            (model(model.frozen.float()) - model.target.float()).square().backward()
            replica.submit_gradients()
            if is_restarted and not step.is_warmup:
                replica.request_stop()
        if is_restarted:
            export_from_service(replica.settings.quorum, "", directory / "export")
    torch.save(model.state_dict(), directory / f"result-{replica.settings.group}.pt")


if __name__ == "__main__":
    run_member(Path(sys.argv[1]))
