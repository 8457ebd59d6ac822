"""A resume whose stored directories are only on the machines of higher ranks."""

import sys

PROGRAM = """
import os, sys, numpy as np
from epochfence import Replica

state = {"weights": np.zeros(1)}
os.environ["EPOCHFENCE_DATA_DIR"] = sys.argv[1 + int(os.environ["EPOCHFENCE_RANK"])]
with Replica(state, lambda *_: None) as replica:
    for step in replica.iter_steps(3):
        replica.submit_gradients(state)
"""


def test_job_on_the_machine_of_a_higher_rank_prevents_a_new_job(workspace, tmp_path):
    def start_job(name, *directories):
        options = ("--groups=1", "--group-size=2", f"--data-dir={tmp_path / name}")
        paths = (tmp_path / directory for directory in directories)
        return workspace.start_command("run", *options, "--", sys.executable, "-c", PROGRAM, *paths)

    assert start_job("first-service", "machine-a", "machine-b").wait_for_exit() == 0
    resume = start_job("second-service", "machine-c", "machine-a")
    resume.wait_for_matches("start on the machine with its directory")
