"""A stage that a program has ended trains no further step after a restart."""

import sys

import pytest

PROGRAM = """
import os, sys, numpy as np
from epochfence import Replica

def crash_once(location):
    if location == sys.argv[1] and os.environ["EPOCHFENCE_RESTART_COUNT"] == "0":
        os.kill(os.getpid(), 9)

state = {"first": np.zeros(1), "second": np.zeros(1)}
with Replica(state, lambda s, mean, _: s["first"].__iadd__(mean["one"]), stage="a") as replica:
    for step in replica.iter_steps(1000):
        replica.submit_gradients({"one": np.ones(1)})
        if step.index >= 10 and not step.is_warmup:
            break
with Replica(state, lambda s, mean, _: s["second"].__iadd__(mean["one"]), stage="b") as replica:
    crash_once("before the loop")
    for step in replica.iter_steps(20):
        crash_once("in the loop")
        replica.submit_gradients({"one": np.ones(1)})
with open("step-counts", "w") as file:
    print(int(state["first"][0]), int(state["second"][0]), file=file)
"""


@pytest.mark.parametrize("location", ["in the loop", "before the loop"])
def test_ended_stage_trains_no_step_after_a_crash_in_the_next(workspace, location):
    run = workspace.start_command(
        "run", "--groups=1", "--", sys.executable, "-c", PROGRAM, location
    )
    assert run.wait_for_exit() == 0
    step_counts = (workspace.directory / "step-counts").read_text().split()
    assert step_counts == ["10", "10"]
