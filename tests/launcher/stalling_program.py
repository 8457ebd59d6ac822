"""A member with bad batches, hangs or a stop condition of its own. Argument: JSON settings.

Element i of the state is nonzero once batch i is in a saved step.
"""

import json
import os
import signal
import sys
import time
from pathlib import Path

import numpy as np
from program import record_event

from epochfence import Replica

GROUP, RANK = int(os.environ["EPOCHFENCE_GROUP"]), int(os.environ["EPOCHFENCE_RANK"])
IS_LAST_RANK = int(os.environ["EPOCHFENCE_GROUP_SIZE"]) == RANK + 1


def wait_in_driver():
    time.sleep(600)


def inject_fault(fault, gradient):
    record_event("fault", fault=fault)
    if fault == "kill":
        os.kill(os.getpid(), signal.SIGKILL)
    elif fault == "raise":
        raise ValueError("undecodable sample")
    elif fault == "hang":
        wait_in_driver()
    elif fault == "tiny":
        gradient *= 1e-9
    else:
        gradient[-1] = {"nan": np.nan, "outlier": 2.0**64}[fault]


def apply_update(state, gradients, step_index):
    state["counts"] += gradients["counts"] != 0


def train(
    steps=40,
    fault="nan",
    batches=(),
    groups=(),
    fault_steps=(5,),
    compile_seconds=0,
    max_seconds=None,
    max_evaluations=None,
):
    """`fault` occurs in each of `batches`, and once in each of `fault_steps` on `groups`."""
    time.sleep(1 if max_seconds and GROUP == 0 else 0)
    deadline = time.monotonic() + (max_seconds or np.inf)
    state = {"counts": np.zeros(4096, np.int32)}
    with Replica(state, apply_update) as replica:
        for evaluation_count, step in enumerate(replica.iter_steps(steps), 1):
            time.sleep(0.05 + compile_seconds * (evaluation_count == 1))
            gradient = np.zeros(4096, np.float32)
            gradient[step.batch_index] = 1
            if step.is_warmup:
                record_event("warmup", index=step.index, batch_index=step.batch_index)
            marker = Path(f"failed-{GROUP}-{step.index}")
            is_group_fault = GROUP in groups and step.index in fault_steps and not marker.exists()
            if IS_LAST_RANK and (is_group_fault or step.batch_index in batches):
                marker.touch()
                inject_fault(fault, gradient)
            replica.submit_gradients({"counts": gradient})
            if evaluation_count == max_evaluations or time.monotonic() > deadline:
                break
    record_event("finished", counts=np.trim_zeros(state["counts"], "b").tolist())


if __name__ == "__main__":
    train(**json.loads(sys.argv[1]))
