"""A job that repeats its steps after its data directory is restored."""

import shutil
import sys

from epochfence.checkpoint.file import read_export

SCRIPT = """
import sys
import numpy as np
from epochfence import Replica
def apply_update(state, gradients, step_index):
    state["weights"] += gradients["weights"]
with Replica({"weights": np.zeros(4)}, apply_update) as replica:
    for step in replica.iter_steps(int(sys.argv[1])):
        replica.submit_gradients({"weights": np.full(4, float(sys.argv[2]))})
"""


def test_final_export_has_the_state_of_the_repeated_run(workspace):
    def run_job(data_directory, final_step, gradient):
        options = (f"--data-dir={data_directory}", "--export-dir=exports")
        workspace.run_command(
            "run", *options, "--", sys.executable, "-c", SCRIPT, final_step, gradient
        )

    def read_weights(pattern):
        return [read_export(path, 0)[0]["weights"][0] for path in workspace.directory.glob(pattern)]

    run_job("data", 1, 1)
    shutil.copytree(workspace.directory / "data", workspace.directory / "backup")
    run_job("data", 2, 100)
    run_job("backup", 2, 10)
    assert read_weights("exports/final-step-2") == [11]
    assert read_weights("exports/abandoned-final-step-2-*") == [101]
