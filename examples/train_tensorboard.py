"""Logs the loss over all groups' tokens to TensorBoard, through the loss of any group.

epochfence run --groups 3 -- python examples/train_tensorboard.py --steps 50
tensorboard --logdir runs

Each group writes its own run. Their values are equal, so the curves coincide, and the other runs
fill the gap of a group that was down.
"""

import argparse

from language_model import LanguageModel, create_optimizer, load_datasets
from torch.utils.tensorboard import SummaryWriter

from epochfence import SavedStep
from epochfence.torch import Replica

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--steps", type=int, default=50)
parser.add_argument("--batch-size", type=int, default=16)
parser.add_argument("--log-dir", default="runs")
arguments = parser.parse_args()

training_set, _ = load_datasets()
model = LanguageModel()
optimizer, scheduler = create_optimizer(model, arguments.steps)


def log_step(saved: SavedStep) -> None:
    """Called once per saved step, also on a spare, and never for an aborted attempt."""
    if saved.metrics:
        writer.add_scalar("loss", saved.metrics["loss"], saved.index)
        writer.add_scalar("tokens", saved.metric_sums["tokens"], saved.index)


replica = Replica(model, optimizer, scheduler, max_grad_norm=1.0, on_saved=log_step)
with SummaryWriter(f"{arguments.log_dir}/group-{replica.settings.group}") as writer, replica:
    loader = replica.create_loader(training_set, arguments.batch_size)
    for _, (inputs, targets) in replica.iter_batches(loader, steps=arguments.steps):
        loss = model(inputs, targets)
        replica.backward(loss, weight=targets.numel())
        replica.submit_gradients(metrics={"loss": loss, "tokens": targets.numel()})
