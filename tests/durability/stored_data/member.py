"""The training program of the stored job. Its state and update must never change.

Arguments: the final step, and the steps after which it waits for the file `continue-STEP`.
"""

import json
import os
import sys
import time
from pathlib import Path

import numpy as np

from epochfence import Replica


def create_state(rank):
    return {"weights": np.arange(8.0) + rank, "update_count": np.zeros((), np.int32)}


def compute_gradients(state, batch_index):
    return {"weights": 0.25 * state["weights"] + batch_index}


def apply_update(state, gradients, step_index):
    state["weights"] -= 0.5 * gradients["weights"]
    state["update_count"] += 1


def train(final_step, *pause_steps):
    rank = int(os.environ["EPOCHFENCE_RANK"])
    state = create_state(rank)

    def record_saved_step(saved):
        batches, weights = sorted(saved.batch_indexes.values()), state["weights"].tolist()
        event = {"kind": "saved", "index": saved.index, "rank": rank, "batches": batches}
        with open("events.jsonl", "ab", buffering=0) as events:
            events.write(json.dumps({**event, "weights": weights}).encode() + b"\n")

    with Replica(state, apply_update, on_saved=record_saved_step) as replica:
        for step in replica.iter_steps(final_step):
            replica.submit_gradients(compute_gradients(state, step.batch_index))
            if step.index in pause_steps and not step.is_warmup:
                with replica.use_saved_state():
                    while not Path(f"continue-{step.index}").exists():
                        time.sleep(0.01)


if __name__ == "__main__":
    train(*map(int, sys.argv[1:]))
