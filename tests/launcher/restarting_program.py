"""A member whose last rank in group 1 crashes once, and finds its saved copy in a given state."""

import glob
import json
import logging
import os
import shutil
import signal
import sys
import time
from contextlib import closing
from pathlib import Path

import numpy as np

from epochfence import Replica
from epochfence.healing.download import Download
from epochfence.healing.exchange import Exchange
from epochfence.state.layout import Layout
from epochfence.state.shard import Shard

TENSOR_BYTES = 16 << 20
CHUNK_BYTES = 2 * TENSOR_BYTES // 128
OLD_STEP, CRASH_STEP = 2, 5


def create_state(seed, step=0):
    """Every update changes all chunks of `weights`, and none of `frozen`."""
    frozen = np.arange(TENSOR_BYTES // 4, dtype=np.int32) + seed
    return {"frozen": frozen, "weights": np.full(TENSOR_BYTES // 4, step, np.float32)}


def apply_update(state, gradients, step_index):
    state["weights"] += gradients["increment"]


def write_saved_copy(state, step):
    with closing(Shard(state, (), Path(os.environ["EPOCHFENCE_SAVED_COPY"]))) as shard:
        shard.save_step(shard.compute_manifest(), step)


def crash(*_):
    os.kill(os.getpid(), signal.SIGKILL)


def crash_during_next_save():
    store_chunks = Layout.store_chunks
    Layout.store_chunks = lambda layout, flat, indexes: crash(
        store_chunks(layout, flat, set(sorted(indexes)[::2]))
    )


def damage_saved_copy(fault, rank):
    if fault == "corrupt":
        with open(os.environ["EPOCHFENCE_SAVED_COPY"], "r+b") as memory_file:
            memory_file.write(b"\xff")
    elif fault == "old":
        write_saved_copy(create_state(rank, OLD_STEP), OLD_STEP)
    elif fault in ("other_job", "longer_job"):
        write_saved_copy(create_state(rank, -7), OLD_STEP if fault == "other_job" else 10**6)
    elif fault == "other_model":
        write_saved_copy({"bias": np.ones(100)}, OLD_STEP)


def exclude_overwritten_chunks():
    """Do not count a chunk that the source's next update overwrote during the send.

    The learner requests it again. Corrupt chunks and failed requests are still counted.
    """
    receive_chunks = Exchange._receive_chunks

    def receive_and_subtract(exchange, connection, indexes):
        receive_chunks(exchange, connection, indexes)
        overwritten = set(indexes).difference(exchange.verified, exchange.corrupt)
        exchange.received_bytes -= sum(map(exchange._staging.manifest.get_chunk_bytes, overwritten))

    Exchange._receive_chunks = receive_and_subtract


def train(fault=None, steps=100_000, initial_fault=None):
    logging.basicConfig(level=logging.INFO)
    # A request that takes over 0.1 s may be duplicated, and its chunks would be counted twice.
    Download._find_overdue = lambda *_: []
    exclude_overwritten_chunks()
    group, rank, group_size, restart_count = (
        int(os.environ[f"EPOCHFENCE_{name}"])
        for name in ("GROUP", "RANK", "GROUP_SIZE", "RESTART_COUNT")
    )
    is_victim = (group, rank) == (1, group_size - 1)
    if restart_count:
        # In a job this small, each disk holds a whole checkpoint, which would be a base too.
        # Unlike Path.glob, glob.glob skips a directory that a sibling rank deletes meanwhile.
        pattern = f"**/group-{group}/rank-{rank}/checkpoints"
        for directory in glob.glob(pattern, recursive=True, include_hidden=True):
            shutil.rmtree(directory)
    damage_saved_copy(fault if is_victim and restart_count else initial_fault, rank)
    # With the job's initial state, a restarted member could replay from step 0.
    state = create_state(rank + 100 * restart_count)
    with Replica(state, apply_update) as replica:
        for step in replica.iter_steps(steps):
            expected = create_state(rank, step.index - 1)
            assert all(np.array_equal(state[name], expected[name]) for name in state)
            if fault and is_victim and not restart_count and step.index >= CRASH_STEP:
                crash_during_next_save() if fault == "torn" else crash()
            time.sleep(0.2)
            replica.submit_gradients({"increment": np.ones(1, np.float32)})


if __name__ == "__main__":
    train(**json.loads(sys.argv[1]))
