"""A member program. Arguments: a tensor name, and the value that each update adds to it."""

import sys
import time

import numpy as np

from epochfence import Replica

tensor_name, increment = sys.argv[1], float(sys.argv[2])


def apply_update(state, gradients, step_index):
    state[tensor_name] += increment + gradients["gradient"].sum()


with Replica({tensor_name: np.zeros(1 << 20, np.float32)}, apply_update) as replica:
    for _ in replica.iter_steps(10_000):
        time.sleep(0.05)
        replica.submit_gradients({"gradient": np.ones(4, np.float32)})
