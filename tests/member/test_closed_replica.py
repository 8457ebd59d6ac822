"""A closed Replica frees its buffers without a garbage collection."""

import subprocess
import sys

PROGRAM = """
import gc
from pathlib import Path

import numpy as np

from epochfence import Replica

def apply_update(state, gradients, step_index):
    state["weights"] += gradients["weights"]

def read_anonymous_mib():
    return int(Path("/proc/self/status").read_text().split("RssAnon:")[1].split()[0]) >> 10

gc.disable()
state, gradients = ({"weights": np.ones(3 << 20, np.float32)} for _ in range(2))
with Replica(state, apply_update) as replica:
    for step in replica.iter_steps(2):
        replica.submit_gradients(gradients)
del replica
before = read_anonymous_mib()
gc.collect()
print("collected_mib", before - read_anonymous_mib())
"""


def test_garbage_collection_finds_no_buffer_of_a_closed_replica(tmp_path):
    (tmp_path / "train.py").write_text(PROGRAM)
    launcher = [sys.executable, "-m", "epochfence", "run", "--groups=2", "--data-dir=data"]
    command = [*launcher, "--heartbeat-timeout=30", "--", sys.executable, "train.py"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=120)
    assert result.returncode == 0, result.stderr
    lines = [line for line in result.stdout.splitlines() if "collected_mib" in line]
    collected_mib = [int(line.split()[-1]) for line in lines]
    assert len(collected_mib) == 2 and max(collected_mib) < 6  # A shard has 12 MiB.
