"""Trains a small transformer with Accelerate. Needs the `accelerate` extra.

epochfence run --groups 3 -- python examples/train_accelerate.py
"""

import argparse

import torch
from accelerate.utils import set_seed
from language_model import LanguageModel, create_optimizer, load_datasets
from torch.utils.data import DataLoader

from epochfence.accelerate import Accelerator

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--epochs", type=int, default=2)
parser.add_argument("--steps", type=int)
arguments = parser.parse_args()

set_seed(0)
accelerator = Accelerator(cpu=True, gradient_accumulation_steps=2)
model, datasets = LanguageModel(), load_datasets()
training, validation = DataLoader(datasets[0], 8, shuffle=True), DataLoader(datasets[1], 64)
optimizer, scheduler = create_optimizer(model, arguments.epochs * len(training) // 2)
model, optimizer, scheduler, training, validation = accelerator.prepare(
    model, optimizer, scheduler, training, validation
)

for epoch in accelerator.iter_epochs(arguments.epochs, max_steps=arguments.steps):
    model.train()
    for batch in training:
        with accelerator.accumulate(model):
            accelerator.backward(model(*batch))
            if accelerator.sync_gradients:
                accelerator.clip_grad_norm_(model.parameters(), 1.0)
            optimizer.step()
            scheduler.step()
            optimizer.zero_grad()

    model.eval()
    losses = []
    for inputs, targets in validation:
        with torch.no_grad():
            loss = model(inputs, targets)
        losses.append(accelerator.gather_for_metrics(loss.repeat(len(inputs))))
    accelerator.print(f"epoch {epoch}: validation loss {torch.cat(losses).mean():.4f}")

accelerator.save_model(model, "trained")
accelerator.end_training()
