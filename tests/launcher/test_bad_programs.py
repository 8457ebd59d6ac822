"""Batches and loops that fail in the same way on every group, under the real launcher."""

import sys

import pytest

from epochfence.checkpoint.file import read_export

PROGRAM = """
import os, sys, numpy as np
from epochfence import Replica

state = {"weights": np.zeros(1), "counter": np.zeros(1)}
alias = state["counter"][:]
with Replica(state, lambda state, mean, _: state["weights"].__iadd__(mean["weights"])) as replica:
    for step in replica.iter_steps(100):
        gradient = np.ones(1)
        exec(sys.argv[1])
        replica.submit_gradients({"weights": gradient})
        exec(sys.argv[2])
"""


def start_run(workspace, group_count, before="", after=""):
    options = (f"--groups={group_count}", f"--min-replicas={group_count}", "--export-dir=exports")
    return workspace.start_command(
        "run", *options, "--", sys.executable, "-c", PROGRAM, before, after
    )


@pytest.mark.parametrize("group_count", [1, 3])
def test_batch_that_kills_its_process_is_quarantined(workspace, group_count):
    run = start_run(workspace, group_count, "if step.batch_index == 20: os.kill(os.getpid(), 9)")
    assert run.wait_for_exit() == 0
    _, info = read_export(workspace.directory / "exports/final-step-100", 0)
    assert (info.quarantined_batch_indexes, info.batch_count) == ((20,), 100 * group_count)
    assert "its process exited; it is quarantined" in run.stderr


def test_outlier_that_another_group_reproduces_is_accepted(workspace):
    run = start_run(workspace, 2, "if step.batch_index == 20: gradient *= 2**41 + 1")
    assert run.wait_for_exit() == 0 and "had an outlying gradient" in run.stderr
    state, _ = read_export(workspace.directory / "exports/final-step-100", 0)
    assert state["weights"][0] == 2**40 + 100


def test_single_write_of_every_loop_is_an_error(workspace):
    run = start_run(workspace, 3, after="if step.index == 9: alias += 1")
    assert run.wait_for_exit() != 0
    assert "'counter'" in run.stderr and "was modified outside the update" in run.stderr


@pytest.mark.parametrize(
    ("group_count", "write"),
    [(1, "alias += 100"), (3, "state['counter'] += 2"), (1, "state['counter'] += 2")],
    ids=["earlier view", "one bit in one group of three", "one bit in the only group"],
)
def test_single_write_of_one_loop_is_refused(workspace, group_count, write):
    run = start_run(workspace, group_count, after=f"if step.batch_index == 9: {write}")
    assert run.wait_for_exit() == 8
    assert "was modified outside the update" in run.stderr


@pytest.mark.parametrize("write", ["alias += 100", "alias += 100 + os.getpid()"])
@pytest.mark.parametrize("location", ["before", "after"])
def test_single_write_of_two_loops_ends_the_launcher(workspace, location, write):
    condition = "step.index == 9 and replica.settings.group < 2"
    run = start_run(workspace, 3, **{location: f"if {condition}: {write}"})
    assert run.wait_for_exit() == 8
    assert "'counter'" in run.stderr and "was modified outside the update" in run.stderr
    assert not list(workspace.directory.glob("exports/final-*"))
