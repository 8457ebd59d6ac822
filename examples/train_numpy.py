"""Fits a linear model with momentum SGD. Needs only numpy.

epochfence run --groups 3 -- python examples/train_numpy.py --steps 200

Kill any member while it runs: the launcher restarts it, and it heals from the other groups.
"""

import argparse
import time

import numpy as np

from epochfence import Replica, SavedStep

FEATURE_COUNT = 256
BATCH_SIZE = 64
LEARNING_RATE = 0.02
MOMENTUM = 0.8
TRUE_WEIGHTS = np.random.default_rng(0).standard_normal(FEATURE_COUNT, np.float32)

Arrays = dict[str, np.ndarray]


def load_batch(batch_index: int) -> tuple[np.ndarray, np.ndarray]:
    """The batch depends only on its index, so any group can take over a failed group's batch."""
    generator = np.random.default_rng([1, batch_index])
    inputs = generator.standard_normal((BATCH_SIZE, FEATURE_COUNT), np.float32)
    return inputs, inputs @ TRUE_WEIGHTS


def apply_update(state: Arrays, gradients: Arrays, step_index: int) -> None:
    """Deterministic and in place, since a heal replays it."""
    state["velocity"] *= MOMENTUM
    state["velocity"] += gradients["weights"]
    state["weights"] -= LEARNING_RATE * state["velocity"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--step-seconds", type=float, default=0.02, help="simulated compute time")
    arguments = parser.parse_args()
    state = {name: np.zeros(FEATURE_COUNT, np.float32) for name in ("weights", "velocity")}

    def describe_error() -> str:
        return f"error {np.mean((state['weights'] - TRUE_WEIGHTS) ** 2):.6f}"

    def report_step(saved: SavedStep) -> None:
        groups = sorted(saved.batch_indexes)
        is_reporter = groups[:1] == [replica.settings.group] and replica.settings.rank == 0
        if is_reporter and saved.index % 20 == 0:
            print(f"step {saved.index} epoch {saved.epoch} groups {groups} {describe_error()}")

    with Replica(state, apply_update, on_saved=report_step) as replica:
        for step in replica.iter_steps(arguments.steps):
            inputs, targets = load_batch(step.batch_index)
            residuals = inputs @ state["weights"] - targets
            time.sleep(arguments.step_seconds)
            replica.submit_gradients({"weights": 2 * inputs.T @ residuals / BATCH_SIZE})
    print(f"group {replica.settings.group} finished with {describe_error()}")


if __name__ == "__main__":
    main()
