"""A launcher of the whole job gets a signal in a step that outlasts --drain-timeout."""

import signal
import sys

import pytest
from jobs.support import wait_for_result

from epochfence.protocol.records import parse_addresses
from epochfence.transport.client import fetch_status

SCRIPT = """
import os, time
import numpy as np
from epochfence import Replica

def apply_update(state, gradients, step_index):
    state["weights"] += gradients["weights"]

with Replica({"weights": np.zeros(4)}, apply_update) as replica:
    for step in replica.iter_steps(1_000_000):
        print(f"computing step {step.index}")
        while step.index == 2 and not os.path.exists("continue"):
            time.sleep(0.01)
        replica.submit_gradients({"weights": np.ones(4)})
"""


@pytest.mark.parametrize("is_step_blocked", [False, True])
def test_signalled_launcher_writes_the_final_export(workspace, is_step_blocked):
    options = ("--groups=1", "--data-dir=data", "--export-dir=exports", "--export-every=100000")
    timeout = f"--drain-timeout={0.1 if is_step_blocked else 60}"
    launcher = workspace.start_command("run", *options, timeout, "--", sys.executable, "-c", SCRIPT)
    launcher.wait_for_matches("computing step 2")
    quorum = parse_addresses(launcher.wait_for_address())
    wait_for_result(lambda: fetch_status(quorum).saved_step == 1)
    launcher.process.send_signal(signal.SIGTERM)
    if not is_step_blocked:
        workspace.set_flag("continue")
    assert launcher.wait_for_exit() == 128 + signal.SIGTERM
    assert "stopped at saved step" in launcher.stderr
    assert list(workspace.directory.glob("exports/final-*")), launcher.stderr
