"""The failure of a loader's worker costs no batch but the one that caused it."""

import os
import subprocess
import sys

from jobs.job import PYTHON_PATH
from torch_adapter.test_loader import AugmentedDataset, create_loader

# A DataLoader's SIGCHLD handler raises at any line, so these run in their own process.
PROGRAM_PREFIX = """
import multiprocessing, os, signal
from torch_adapter.test_loader import create_loader
"""
PREFETCHING_PROGRAM = """
class Samples:
    def __len__(self):
        return 100

    def __getitem__(self, index):
        if index == 7:
            os.kill(os.getpid(), signal.SIGKILL)
        return index

loader = create_loader(Samples(), shuffle=False, num_workers=1, collate_fn=list)
loader.load_batch(0, forecast=[7])
loader.load_batch(1)
"""
PREEMPTED_PROGRAM = """
loader = create_loader(range(100), num_workers=1, collate_fn=list)
loader.load_batch(0)
(worker,) = multiprocessing.active_children()
os.system(f"kill -TERM {worker.pid}")  # A worker treats its parent's SIGTERM differently.
loader.load_batch(1)
"""


def run_program(program):
    command = [sys.executable, "-c", PROGRAM_PREFIX + program]
    environment = os.environ | {"PYTHONPATH": PYTHON_PATH}
    return subprocess.run(command, env=environment, capture_output=True, text=True)


def check_no_worker_error(program):
    result = run_program(program)
    assert result.returncode == 0, result.stderr


def test_prefetched_sample_that_kills_its_worker_fails_no_other_batch():
    check_no_worker_error(PREFETCHING_PROGRAM)


def test_loader_outlasts_a_sigterm_to_its_worker():
    check_no_worker_error(PREEMPTED_PROGRAM)


def test_sample_that_kills_its_worker_fails_its_own_batch():
    result = run_program(PREFETCHING_PROGRAM + "print('loading 7'); loader.load_batch(7)")
    assert result.returncode == 1 and "loading 7" in result.stdout
    assert "RuntimeError: DataLoader worker (pid" in result.stderr


def test_error_in_a_wrong_forecast_fails_no_other_batch():
    loader = create_loader(AugmentedDataset(failing_index=1), shuffle=False, num_workers=1)
    loader.load_batch(0, forecast=[1])
    assert loader.load_batch(2)[0, 0] == 2
    loader.close()
