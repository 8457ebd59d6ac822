"""The restart that a new job's warm-up check requires of a noisy program is no batch's fault."""

import sys

NOISY_SCRIPT = """
import numpy as np
from epochfence import Replica

def record_batches(saved):
    if saved.index:
        with open("batches.txt", "a") as file:
            file.write(f"{saved.index}: {sorted(sum(saved.batch_lists.values(), ()))}\\n")

with Replica({"weights": np.zeros(100)}, lambda *_: None, on_saved=record_batches) as replica:
    for step in replica.iter_steps(3):
        replica.submit_gradients({"weights": np.random.default_rng().normal(size=100)})
"""


def test_restart_for_the_warmup_check_moves_no_batch(workspace):
    options = ("--groups=3", "--batches-per-step=2")
    command = workspace.run_command("run", *options, "--", sys.executable, "-c", NOISY_SCRIPT)
    assert "RestartRequiredError" in command.stderr
    lines = (workspace.directory / "batches.txt").read_text().splitlines()
    assert set(lines) == {"1: [0, 1]", "2: [2, 3]", "3: [4, 5]"}
