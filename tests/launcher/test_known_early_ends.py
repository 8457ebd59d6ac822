"""A program decides to end early, and that decision is lost with its process."""

import sys

from jobs.known_issues import check_promise, parametrize_trigger

PREAMBLE = """
import os, signal, sys
from pathlib import Path
import numpy as np
from epochfence import Replica

state, is_first_start = {"weights": np.zeros(4)}, not Path("started").exists()
Path("started").touch()

def train(replica, final_step):
    for step in replica.iter_steps(final_step):
        print("computing", step.index)
        replica.submit_gradients({"weights": np.ones(4)})
"""
DECISION_SCRIPT = """
with Replica(state, lambda *_: None) as replica:
    train(replica, 3)
    if is_first_start and "True" in sys.argv:
        os.kill(os.getpid(), signal.SIGKILL)
    if not is_first_start:
        train(replica, 6)
"""
STAGE_SCRIPT = """
with Replica(state, lambda *_: None, stage="first") as replica:
    train(replica, 3)
    if is_first_start:
        replica.request_stop()
    train(replica, 500)
if not (is_first_start and "True" in sys.argv):
    with Replica(state, lambda *_: None, stage="second") as replica:
        for step in replica.iter_steps(1000):
            replica.request_stop()
            replica.submit_gradients({"weights": np.ones(4)})
"""


def run_script(workspace, script, is_interrupted):
    program = (sys.executable, "-c", PREAMBLE + script, is_interrupted)
    return workspace.run_command("run", "--data-dir=data", "--", *program).stdout


@parametrize_trigger("is_interrupted", False, True, "no call has shown the decision")
def test_restart_trains_no_further_than_the_program_had_decided(workspace, is_interrupted):
    output = run_script(workspace, DECISION_SCRIPT, is_interrupted)
    assert "computing 3" in output
    check_promise("computing 4" not in output)


@parametrize_trigger("is_interrupted", False, True, "a stop at a time limit looks the same")
def test_repeated_command_does_not_resume_a_stopped_stage(workspace, is_interrupted):
    assert "computing 3" in run_script(workspace, STAGE_SCRIPT, is_interrupted)
    check_promise("computing" not in run_script(workspace, STAGE_SCRIPT, is_interrupted))
