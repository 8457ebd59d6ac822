"""A member that records events and obeys flag files in its working directory."""

import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

from epochfence import Replica

SLEEP_SECONDS = 300


def apply_update(state, gradients, step_index):
    state["weights"] -= gradients["weights"]


def record_event(kind, **fields):
    names = ("GROUP", "RANK", "RESTART_COUNT")
    identity = {name.lower(): int(os.environ[f"EPOCHFENCE_{name}"]) for name in names}
    line = json.dumps({"kind": kind, "pid": os.getpid(), **identity, **fields}) + "\n"
    with open("events.jsonl", "ab", buffering=0) as events:
        events.write(line.encode())


def has_flag(name):
    return Path(f"{name}-{os.environ['EPOCHFENCE_GROUP']}").exists()


def block_forever():
    time.sleep(SLEEP_SECONDS)


def start_daemon():
    """Return the pid of an orphan in its own session."""
    script = f"sleep {SLEEP_SECONDS} >/dev/null 2>&1 & echo $!"
    return int(subprocess.check_output(["sh", "-c", script], start_new_session=True))


def check_process_group():
    import torch
    import torch.distributed as dist

    dist.init_process_group("gloo")
    total = torch.tensor([dist.get_rank() + 1])
    dist.all_reduce(total)
    record_event("reduced", total=int(total))
    dist.destroy_process_group()


def train(
    steps=100_000,
    break_step=None,
    has_daemon=False,
    uses_torch=False,
    ignores_sigterm=False,
    blocked_rank=None,
):
    if ignores_sigterm:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
    prefixes = ("MASTER_", "RANK", "WORLD_", "LOCAL_", "OMP_", "TORCHELASTIC_")
    variables = {name: value for name, value in os.environ.items() if name.startswith(prefixes)}
    record_event("started", variables=variables, daemon=start_daemon() if has_daemon else None)
    if has_flag("block-start") or int(os.environ["EPOCHFENCE_RANK"]) == blocked_rank:
        block_forever()
    if uses_torch:
        check_process_group()
    state = {"weights": np.zeros(16, np.float32)}
    with Replica(state, apply_update) as replica:
        for step in replica.iter_steps(steps):
            if has_flag("hang") and os.environ["EPOCHFENCE_RESTART_COUNT"] == "0":
                block_forever()
            if has_flag("pause"):
                record_event("paused", index=step.index)
                while has_flag("pause"):
                    time.sleep(0.01)
            while step.index == (break_step or steps) and Path("hold-last-step").exists():
                time.sleep(0.01)
            if step.index == break_step:
                break
            time.sleep(0.02)
            replica.submit_gradients({"weights": np.ones(16, np.float32)})
    record_event("finished", weight=float(state["weights"][0]))
    if has_flag("fail-at-end"):
        sys.exit(3)


if __name__ == "__main__":
    try:
        train(**json.loads(sys.argv[1]))
    finally:
        while Path(f"hold-exit-of-rank-{os.environ.get('EPOCHFENCE_RANK')}").exists():
            time.sleep(0.01)
