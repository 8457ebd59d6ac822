"""Known issues of loader workers and streams."""

import os
import subprocess
import sys

from jobs.job import PYTHON_PATH
from jobs.known_issues import check_promise, mark_known_issue
from torch.utils.data import IterableDataset
from torch_adapter.test_loader import create_loader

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


def check_no_worker_error(program):
    command = [sys.executable, "-c", PROGRAM_PREFIX + program]
    environment = os.environ | {"PYTHONPATH": PYTHON_PATH}
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    check_promise("DataLoader worker (pid" not in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr


@mark_known_issue("a worker's exit is raised in the current batch, which is then blamed")
def test_prefetched_sample_that_kills_its_worker_fails_no_other_batch():
    check_no_worker_error(PREFETCHING_PROGRAM)


@mark_known_issue("a worker ends on SIGTERM, and is not replaced")
def test_loader_outlasts_a_sigterm_to_its_worker():
    check_no_worker_error(PREEMPTED_PROGRAM)


class CountingStream(IterableDataset):
    read_count = 0

    def __iter__(self):
        while True:
            CountingStream.read_count += 1
            yield 0


@mark_known_issue("a stream's position is not part of the saved state")
def test_first_load_of_a_joining_process_does_not_read_the_whole_stream():
    create_loader(CountingStream()).load_batch(5000)
    check_promise(CountingStream.read_count < 5000, CountingStream.read_count)
