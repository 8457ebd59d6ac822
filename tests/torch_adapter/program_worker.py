"""A member with two optimizers, small state and three data sources. Arguments: directory, dtype."""

import math
import os
import random
import signal
import sys
import time
from pathlib import Path

import torch
from torch import nn, optim

from epochfence.torch.backward import streaming

streaming.MIN_PART_BYTES = 0  # The gradients are small.

SAMPLE_COUNT = 50
BATCH_SIZE = 3
SEQUENCE_LENGTH = 4
TOKEN_COUNT = SAMPLE_COUNT * SEQUENCE_LENGTH + 1
FATAL_STEPS = {1: 6, 2: 13}
PAUSE_STEP = 20
"""Group 0 waits in it for the test's kill."""
OVERFLOW_BATCHES = (5, 31)
STOP_COUNT = 26


class ShuffledStream(torch.utils.data.IterableDataset):
    def __iter__(self):
        remaining = list(range(SAMPLE_COUNT))
        while remaining:
            yield remaining.pop(random.randrange(len(remaining)))


class Program:
    def __init__(self, dtype, *, is_upgraded):
        torch.manual_seed(is_upgraded)
        self.is_upgraded = is_upgraded
        layers = nn.Embedding(TOKEN_COUNT, 96), nn.Dropout(0.1), nn.Linear(96, 8), nn.LayerNorm(8)
        self.model = nn.Sequential(*layers, nn.Linear(8, TOKEN_COUNT)).to(dtype)
        muon = optim.Muon([p for p in self.model.parameters() if p.ndim == 2], lr=0.02)
        adam = optim.AdamW([p for p in self.model.parameters() if p.ndim == 1], lr=0.05)
        self.optimizers = [muon, adam]
        self.schedule = optim.lr_scheduler.LambdaLR(
            muon, lambda step: 0.5 if self.is_upgraded else 0.9**step
        )
        self.plateau = optim.lr_scheduler.ReduceLROnPlateau(adam, factor=0.8, patience=0)
        self.scaler = torch.amp.GradScaler("cpu", init_scale=64, growth_interval=4)
        self.stopping = {"best_loss": math.inf, "stale_count": 0, "loss_count": 0}

    def begin_step(self, step_index, mean_loss):
        self.optimizers[0].param_groups[0]["momentum"] = 0.85 + step_index / 1000
        if mean_loss is not None:
            self.plateau.step(mean_loss)
            self.stopping["loss_count"] += 1
            self.stopping["stale_count"] += mean_loss >= self.stopping["best_loss"]
            self.stopping["best_loss"] = min(mean_loss, self.stopping["best_loss"])

    def compute_loss(self, batch_index, samples):
        """Return the mean loss, its scaled value and the token count, which varies by batch."""
        tokens = torch.tensor(samples).flatten()[batch_index % 7 :]
        loss = nn.functional.cross_entropy(self.model(tokens), tokens + 1)
        factor = math.inf if batch_index in OVERFLOW_BATCHES else 1
        return loss.item(), self.scaler.scale(loss * factor), len(tokens)

    def describe_state(self):
        optimizers = [optimizer.state_dict() for optimizer in self.optimizers]
        tensors = [self.model.state_dict(), *(state.pop("state") for state in optimizers)]
        objects = [each.state_dict() for each in (self.schedule, self.plateau, self.scaler)]
        return tensors, [*optimizers, *objects, self.stopping]


def run_member(directory, dtype):
    import datasets
    from job_records import Recorder

    from epochfence.torch import Replica, TokenDataset

    recorder = Recorder(directory)
    program = Program(dtype, is_upgraded=not recorder.is_first_run)
    with Replica(
        program.model,
        program.optimizers,
        [program.schedule, program.plateau],
        state={"scaler": program.scaler, "stopping": program.stopping},
        on_saved=recorder.record_saved_step,
    ) as replica:
        stream = replica.create_loader(ShuffledStream(), BATCH_SIZE, num_workers=recorder.group)
        table = replica.create_loader(datasets.load_from_disk(directory / "table"), BATCH_SIZE)
        shards = TokenDataset(directory.glob("*.bin"), SEQUENCE_LENGTH)
        tokens = replica.create_loader(shards, BATCH_SIZE)
        for step, items in replica.iter_batches(stream, steps=1000):
            seed = torch.initial_seed()
            starts = tokens.load_batch(step.batch_index)[0][:, 0] // SEQUENCE_LENGTH
            parts = (starts, table.load_batch(step.batch_index)["id"], items)
            fields = {"samples": [part.tolist() for part in parts], "seed": seed}
            recorder.write_record(
                step=step.index, batch=step.batch_index, is_upgraded=program.is_upgraded, **fields
            )
            program.begin_step(step.index, replica.metrics.get("loss"))
            if program.stopping["loss_count"] >= STOP_COUNT:
                replica.request_stop()
            torch.manual_seed(seed)
            loss, scaled_loss, count = program.compute_loss(step.batch_index, fields["samples"])
            replica.backward(scaled_loss, weight=count)
            if recorder.is_first_run and step.index >= FATAL_STEPS.get(recorder.group, PAUSE_STEP):
                with replica.extend_deadline(120):
                    time.sleep(0 if recorder.group else 120)
                os.kill(os.getpid(), signal.SIGKILL)
            replica.submit_gradients(metrics={"loss": loss, "tokens": count})
            if step.index == PAUSE_STEP - 1:
                with replica.use_saved_state():  # Calls on_saved before all members are killed.
                    pass
    torch.save(program.describe_state(), directory / f"state-{recorder.group}.pt")


if __name__ == "__main__":
    run_member(Path(sys.argv[1]), getattr(torch, sys.argv[2]))
