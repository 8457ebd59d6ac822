"""A launcher that is a container's PID 1 reaps the orphans of other commands."""

import subprocess
import sys

import pytest

CONTAINER = ["unshare", "-r", "--pid", "--fork", "--kill-child", "--mount-proc"]
# The shell becomes the launcher, which so has a child that it has not started.
START_WITH_ORPHAN = 'sleep 1 & echo $! > orphan; exec "$@"'
PROGRAM = """
import os, time, numpy as np
from epochfence import Replica

path, deadline = f"/proc/{open('orphan').read().strip()}", time.monotonic() + 30
while os.path.exists(path) and time.monotonic() < deadline:
    time.sleep(0.05)
print("orphan exists:", os.path.exists(path))
with Replica({"weights": np.zeros(1)}, lambda *_: None) as replica:
    for step in replica.iter_steps(1):
        replica.submit_gradients({"weights": np.ones(1)})
"""


def test_launcher_as_pid_1_leaves_no_zombie(tmp_path):
    if subprocess.run([*CONTAINER, "true"]).returncode:
        pytest.skip("this user cannot create a PID namespace")
    launcher = [
        sys.executable,
        "-m",
        "epochfence",
        "run",
        "--data-dir=data",
        "--listen=127.0.0.1:0",
    ]
    command = [*CONTAINER, "sh", "-c", START_WITH_ORPHAN, "sh", *launcher]
    command += ["--", sys.executable, "-c", PROGRAM]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=100)
    assert result.returncode == 0 and "orphan exists: False" in result.stdout, result
