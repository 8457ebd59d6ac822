"""A member with a prefetching loader, which records its callbacks."""

import json
import os
import time

import torch

BATCH_SIZE = 4


def create_objects(learning_rate):
    torch.manual_seed(0)
    model = torch.nn.Linear(5, 1).double()
    optimizer = torch.optim.Adam(model.parameters(), learning_rate, eps=1e-3)
    return model, optimizer, torch.randn(1000, 5, dtype=torch.float64)


def compute_loss(model, inputs):
    return (model(inputs) - inputs[:, :1].sin()).square().mean()


def run_member():
    from epochfence.torch import Replica

    def record_event(kind, **fields):
        event = {"kind": kind, "job_id": replica.job_id, "weight": model.weight[0].tolist()}
        with open("events.jsonl", "ab", buffering=0) as event_file:
            event_file.write(json.dumps({**event, **fields}).encode() + b"\n")

    model, optimizer, dataset = create_objects(float(os.environ["LEARNING_RATE"]))
    with Replica(
        model,
        optimizer,
        override_hyperparameters=["lr"],
        on_saved=lambda saved: record_event(
            "saved", index=saved.index, batches=[*saved.batch_indexes.values()]
        ),
        on_rollback=lambda rollback: record_event("rollback", index=rollback.step_index),
    ) as replica:
        loader = replica.create_loader(dataset, BATCH_SIZE, shuffle=False, num_workers=1)
        for _, inputs in replica.iter_batches(loader, 1 << 30):
            time.sleep(0.02)
            compute_loss(model, inputs).backward()
            replica.submit_gradients()


if __name__ == "__main__":
    run_member()
