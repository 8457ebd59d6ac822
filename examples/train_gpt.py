"""One training loop in two versions. Compare the files to see what a port changes.

torchrun --nproc-per-node 3 examples/train_gpt_ddp.py
epochfence run --groups 3 -- python examples/train_gpt.py
"""

import argparse
import math
import os

import torch
from language_model import LanguageModel, load_datasets

from epochfence.torch import Replica

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--steps", type=int, default=100)
parser.add_argument("--batch-size", type=int, default=8)
parser.add_argument("--accumulation-steps", type=int, default=2)
parser.add_argument("--width", type=int, default=128)
parser.add_argument("--layers", type=int, default=2)
parser.add_argument("--output", default="model.pt")
arguments = parser.parse_args()

rank = int(os.environ["EPOCHFENCE_GROUP"])
torch.manual_seed(rank)
training_set, validation_set = load_datasets()
model = module = LanguageModel(arguments.width, arguments.layers)
matrices = [parameter for parameter in model.parameters() if parameter.ndim >= 2]
vectors = [parameter for parameter in model.parameters() if parameter.ndim < 2]
groups = [{"params": matrices, "weight_decay": 0.1}, {"params": vectors, "weight_decay": 0.0}]
optimizer = torch.optim.AdamW(groups, betas=(0.9, 0.95))
replica = Replica(model, optimizer, max_grad_norm=1.0).open()


def get_learning_rate(iteration):
    warmup_factor = min(1.0, iteration / 5)
    return warmup_factor * (3e-4 + 1.5e-3 * (1 + math.cos(math.pi * iteration / arguments.steps)))


@replica.use_saved_state()
@torch.no_grad()
def evaluate_model():
    module.eval()
    loss = module(*validation_set[: 4 * arguments.batch_size])
    module.train()
    return loss.item()


for iteration in (step.index for step in replica.iter_steps(arguments.steps)):
    for group in optimizer.param_groups:
        group["lr"] = get_learning_rate(iteration)
    for micro_step in range(1, arguments.accumulation_steps + 1):
        model.require_backward_grad_sync = micro_step == arguments.accumulation_steps
        loss = model(*training_set[torch.randint(len(training_set), [arguments.batch_size])])
        (loss / arguments.accumulation_steps).backward()
    replica.submit_gradients()
    if rank == 0 and iteration % 10 == 0:
        print(f"step {iteration}: loss {loss.item():.4f}, validation loss {evaluate_model():.4f}")

if rank == 0:
    torch.save(module.state_dict(), arguments.output)
replica.close()
