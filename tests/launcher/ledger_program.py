"""A member whose state counts each trained batch, and depends on the order of the steps."""

import time
from pathlib import Path

import numpy as np
from program import record_event

from epochfence import Replica

BATCH_CAPACITY = 1 << 15
MODULUS = 1_000_003


def apply_update(state, gradients, step_index):
    (batch_indexes,) = np.nonzero(gradients["counts"])
    state["counts"][batch_indexes] += 1
    state["step"] += 1
    state["chain"][0] = (31 * state["chain"][0] + batch_indexes.sum()) % MODULUS


def train():
    state = {"counts": np.zeros(BATCH_CAPACITY, np.int8), "chain": np.zeros(1, np.int64)}
    state["step"] = np.zeros(1, np.int64)

    def record_step(saved):
        batch_indexes, chain = sorted(saved.batch_indexes.values()), int(state["chain"][0])
        record_event("saved", index=saved.index, batch_indexes=batch_indexes, chain=chain)

    with Replica(state, apply_update, on_saved=record_step) as replica:
        for step in replica.iter_steps(BATCH_CAPACITY):
            time.sleep(0.05)
            if Path("stop").exists():
                replica.request_stop()
            gradient = np.zeros(BATCH_CAPACITY, np.float32)
            gradient[step.batch_index] = 1
            replica.submit_gradients({"counts": gradient})
    counts = {
        "batch_indexes": state["counts"].nonzero()[0].tolist(),
        "total": int(state["counts"].sum()),
    }
    record_event("finished", index=int(state["step"][0]), chain=int(state["chain"][0]), **counts)


if __name__ == "__main__":
    train()
