"""Trains a small language model with streaming DiLoCo, which needs little bandwidth.

epochfence run --groups 3 -- python examples/train_diloco.py --steps 200
"""

import argparse

import torch
from language_model import LanguageModel, load_datasets

from epochfence.torch import DiLoCo

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--steps", type=int, default=200)
parser.add_argument("--batch-size", type=int, default=16)
parser.add_argument("--sync-every", type=int, default=20)
parser.add_argument("--fragments", type=int, default=4)
arguments = parser.parse_args()

torch.manual_seed(0)
training_set, validation_set = load_datasets()
model = LanguageModel()
inner = torch.optim.AdamW(model.parameters())
outer = torch.optim.SGD(model.parameters(), lr=0.7, momentum=0.9, nesterov=True)

with DiLoCo(
    model, inner, outer, sync_every=arguments.sync_every, fragments=arguments.fragments
) as diloco:
    loader = diloco.create_loader(training_set, batch_size=arguments.batch_size)
    for step, (inputs, targets) in diloco.iter_batches(loader, steps=arguments.steps):
        inner.param_groups[0]["lr"] = 3e-3 * min(1.0, step.index / 10)
        inner.zero_grad()
        loss = model(inputs, targets)
        loss.backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        inner.step()
        if step.index % arguments.sync_every == 0 and not step.is_warmup:
            print(f"step {step.index}: local loss {loss.item():.4f}", flush=True)

with torch.no_grad():
    print(f"validation loss {model(*validation_set.tensors).item():.4f}", flush=True)
