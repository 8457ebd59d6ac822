"""Drains of a group whose program is busy or hung."""

import sys

from launcher.commands import wait_for_steps

PROGRAM = """
import os, sys, time, numpy as np
from epochfence import Replica

state = {"weights": np.zeros(1)}
with Replica(state, lambda *_: None) as replica:
    is_selected = replica.settings.group == 1 and (replica.settings.rank or "group" in sys.argv)
    try:
        for step in replica.iter_steps(10**6):
            time.sleep(0.02)
            if os.path.exists("stop"):
                replica.request_stop()
            if is_selected and os.path.exists("busy"):
                print("computation is blocked", flush=True)
                while not os.path.exists("resume"):
                    time.sleep(0.02)
            replica.submit_gradients(state)
    finally:
        if is_selected:
            time.sleep(6)
            assert not os.path.exists("fail-cleanup")
            print("cleanup has ended")
"""


def drain_busy_group(workspace, case, *options):
    options = ("--groups=2", "--min-replicas=1", "--group-size=2", *options)
    run = workspace.start_command("run", *options, "--", sys.executable, "-c", PROGRAM, case)
    wait_for_steps(quorum := run.wait_for_address(), 0, 1)
    workspace.set_flag("busy")
    run.wait_for_matches("computation is blocked")
    workspace.run_command("drain", 1, f"--quorum={quorum}")
    workspace.set_flag("stop")
    return run


def test_hung_rank_is_ended_after_its_drained_leader_has_exited(workspace):
    run = drain_busy_group(workspace, "rank", "--silence-timeout=3")
    assert run.wait_for_exit() == 0
    assert "after its drain; not restarting, since it was drained" in run.stderr


def test_drained_group_that_is_killed_after_the_end_of_the_job_is_no_failure(workspace):
    run = drain_busy_group(workspace, "group", "--progress-timeout=10")
    assert run.wait_for_exit() == 0
    assert "as hung; not restarting, since it was drained" in run.stderr


def test_cleanup_of_a_rank_may_outlast_its_drained_leader(workspace):
    run = drain_busy_group(workspace, "rank", "--silence-timeout=3")
    workspace.set_flag("resume")
    assert run.wait_for_exit() == 0
    assert "cleanup has ended" in run.stdout


def test_exception_in_the_cleanup_of_a_drained_group_is_reported(workspace):
    workspace.set_flag("fail-cleanup")
    run = drain_busy_group(workspace, "rank")
    workspace.set_flag("resume")
    assert run.wait_for_exit() == 8
