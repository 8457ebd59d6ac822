"""--drain-timeout is extended while a checkpoint advances."""

import asyncio
import itertools
import signal
import sys

from epochfence.launcher import drain_deadline

SCRIPT = """
import os, time
import numpy as np
from epochfence import Replica
from epochfence.storage import files

sync_data = files.sync_data

def sync_slowly(descriptor):
    if "/checkpoints/" in os.readlink(f"/proc/self/fd/{descriptor}") and os.path.exists("slow"):
        os.unlink("slow")
        for _ in range(140):
            os.utime(descriptor)
            time.sleep(0.05)
    sync_data(descriptor)

files.sync_data = sync_slowly

def apply_update(state, gradients, step_index):
    state["weights"] += gradients["weights"]

with Replica({"weights": np.zeros(4)}, apply_update) as replica:
    for step in replica.iter_steps(1_000_000):
        print(f"computing step {step.index}")
        time.sleep(0.1)
        replica.submit_gradients({"weights": np.ones(4)})
"""


def test_last_checkpoint_may_outlast_the_drain_timeout(workspace):
    options = ("--data-dir=data", "--export-dir=exports", "--drain-timeout=5")
    launcher = workspace.start_command("run", *options, "--", sys.executable, "-c", SCRIPT)
    launcher.wait_for_matches("computing step 5")
    workspace.set_flag("slow")
    launcher.process.send_signal(signal.SIGTERM)
    assert launcher.wait_for_exit() == 128 + signal.SIGTERM
    assert "killing the members" not in launcher.stderr
    assert "extending the drain" in launcher.stderr
    assert list(workspace.directory.glob("exports/final-*")), launcher.stderr


def test_checkpoints_of_a_group_that_keeps_training_extend_a_bounded_time(monkeypatch, tmp_path):
    sizes, steps = itertools.count(), itertools.count()
    monkeypatch.setattr(drain_deadline, "_scan_checkpoints", lambda _: {(tmp_path, next(sizes), 0)})
    deadline = drain_deadline.wait_for_drain_deadline(0.001, [tmp_path], steps.__next__)
    asyncio.run(asyncio.wait_for(deadline, 30))
    assert next(steps) == drain_deadline.MAX_EXTENDED_STEP_COUNT + 1
