"""A full /dev/shm, as in a container with the default size, blames no batch."""

import subprocess
import sys

import pytest

from epochfence.errors import SHARED_MEMORY_PREFIX
from epochfence.launcher.failure_kinds import parse_failure_kind
from epochfence.launcher.policy import FailureHistory, find_crash_loop

PROGRAM = """
import sys, torch
from epochfence.torch import Replica

def collate_images(items):
    return {"images": torch.ones(len(items), 1 << 20)}  # 4 MiB per item, in private memory.

model = torch.nn.Linear(1, 1)
options = {"collate_fn": collate_images} if sys.argv[1] == "custom" else {}
dataset = torch.ones(1, 1 << 20).expand(100, -1)
with Replica(model, torch.optim.SGD(model.parameters(), 0.01)) as replica:
    loader = replica.create_loader(dataset, 1, num_workers=2, **options)
    for step, batch in replica.iter_batches(loader, steps=8):
        replica.backward(model(torch.ones(1)).sum())
        replica.submit_gradients()
"""


@pytest.mark.parametrize("collation", ["default", "custom"])
def test_job_ends_with_the_cause(workspace, collation):
    mount = 'mount -t tmpfs -o size=2m tmpfs /dev/shm && exec "$@"'
    container = ["unshare", "--mount", "sh", "-c", mount, "sh"]
    if subprocess.run([*container, "true"]).returncode:
        pytest.skip("this user cannot create a mount namespace")
    command = (*container, sys.executable, "-c", PROGRAM, collation)
    log = workspace.run_command("run", "--groups=1", "--", *command, exit_code=8).stderr
    assert "the job refused every group" in log and "--shm-size" in log


def test_group_that_waits_in_the_stall_does_not_keep_another_restarting(workspace):
    program = f"""
import os
from epochfence import Replica
from epochfence.errors import ProgramRefusedError
with Replica({{}}, lambda *_: None) as replica:
    for step in replica.iter_steps(8):
        if step.index == 3 and os.environ["EPOCHFENCE_GROUP"] == "1":
            raise ProgramRefusedError({SHARED_MEMORY_PREFIX!r})
        replica.submit_gradients({{}})
"""
    command = ("run", "--groups=2", "--", sys.executable, "-c", program)
    log = workspace.run_command(*command, exit_code=8).stderr
    assert log.count("restarting in") == 1 and "quarantined" not in log
    assert SHARED_MEMORY_PREFIX in log.splitlines()[-1]


def test_groups_may_fail_at_different_steps():
    histories = [FailureHistory(), FailureHistory()]
    for step, history in enumerate(histories, 1):
        assert find_crash_loop(histories, step) is None
        cause = f"ProgramRefusedError: {SHARED_MEMORY_PREFIX}"
        history.record_failure(cause, 1.0, step, parse_failure_kind(cause))
    assert "the job refused every group" in find_crash_loop(histories, 3)
