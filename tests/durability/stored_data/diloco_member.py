"""The training program of the stored DiLoCo job. Its state and update must never change.

Arguments: the final outer step, and those after which it waits for the file `continue-STEP`.
"""

import json
import sys
import time
from pathlib import Path

import torch

from epochfence.torch import DiLoCo

LOCAL_STEP_COUNT = 2


def create_model():
    torch.manual_seed(0)
    model = torch.nn.Sequential(*(torch.nn.Linear(3, 3) for _ in range(3)))
    model[0].requires_grad_(False)
    model.register_buffer("forward_count", torch.zeros(()))
    return model


def train(final_step, *pause_steps):
    def record_saved_step(saved):
        event = {"kind": "saved", "index": saved.index, "batches": [*saved.batch_indexes.values()]}
        with open("events.jsonl", "ab", buffering=0) as events:
            events.write(json.dumps(event).encode() + b"\n")

    model, scaler = create_model(), torch.amp.GradScaler("cpu", init_scale=2)
    inner = torch.optim.AdamW(model.parameters(), lr=0.1)
    outer = torch.optim.SGD(model.parameters(), lr=0.7, momentum=0.9)
    options = {"state": {"scaler": scaler}, "on_saved": record_saved_step, "fragments": 2}
    with DiLoCo(model, inner, outer, sync_every=2 * LOCAL_STEP_COUNT, **options) as diloco:
        model[1].bias.requires_grad_(False)
        for step in diloco.iter_steps(final_step * LOCAL_STEP_COUNT):
            if (index := step.outer_step.index - 1) in pause_steps and not step.is_warmup:
                with diloco.use_saved_state():
                    while not Path(f"continue-{index}").exists():
                        time.sleep(0.01)
            model.forward_count += 1
            inner.zero_grad()
            inputs = (step.batch_index + torch.arange(3.0)).sin()
            scaler.scale((model(inputs) - 1).square().mean()).backward()
            scaler.step(inner)
            scaler.update()
    torch.save(model.state_dict(), f"model-{diloco.replica.settings.group}.pt")


if __name__ == "__main__":
    train(*map(int, sys.argv[1:]))
