"""A member program. Arguments: a tensor name, and the value that each update adds to it."""

import os
import sys
import time
from pathlib import Path

import numpy as np

from epochfence import Replica

tensor_name, increment = sys.argv[1], float(sys.argv[2])


def apply_update(state, gradients, step_index):
    time.sleep(float(os.environ.get("UPDATE_SECONDS", 0)))
    state[tensor_name] += increment + gradients["gradient"].sum()


# With equal initial states, a learner would replay from its own step 0 and copy nothing.
initial_state = {tensor_name: np.random.default_rng().random(1 << 20, np.float32)}
with Replica(initial_state, apply_update) as replica:
    for _ in replica.iter_steps(10_000):
        if (flag_path := os.environ.get("FINISH_FLAG_PATH")) and Path(flag_path).exists():
            break
        time.sleep(0.05)
        replica.submit_gradients({"gradient": np.ones(4, np.float32)})
