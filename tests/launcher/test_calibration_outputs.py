"""A restart does not replace a file of a later step with the initial state."""

import sys

import pytest

PROGRAM = """
import os, sys, numpy as np
from epochfence import Replica

state = {"weights": np.zeros(1)}
with Replica(state, lambda state, mean, _: state["weights"].__iadd__(mean["weights"])) as replica:
    for step in replica.iter_steps(35):
        if step.index == 30 and os.environ["EPOCHFENCE_RESTART_COUNT"] == "0":
            os.kill(os.getpid(), 9)
        if step.index % 20 == 1 and not (sys.argv[1] == "guarded" and step.is_warmup):
            with open("latest", "w") as file:
                print(step.index, file=file)
        replica.submit_gradients({"weights": np.ones(1)})
"""


@pytest.mark.parametrize("write", ["guarded", "unguarded"])
def test_restart_keeps_the_file_of_a_later_step(workspace, write):
    run = workspace.start_command("run", "--groups=1", "--", sys.executable, "-c", PROGRAM, write)
    assert run.wait_for_exit() == 0
    assert int((workspace.directory / "latest").read_text()) == 21
