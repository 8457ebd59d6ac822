"""A rank of every group is killed while it writes the run's last checkpoint."""

import os
import signal
import sys

import pytest
from jobs.support import wait_for_result

from epochfence.checkpoint.file import read_export
from epochfence.protocol.records import parse_addresses
from epochfence.transport.client import fetch_status

SCRIPT = """
import os, signal, sys, time
import numpy as np
from epochfence import Replica
from epochfence.storage import DiskStore

rank, restart_count = os.environ["EPOCHFENCE_RANK"], os.environ["EPOCHFENCE_RESTART_COUNT"]
is_failing, write_file = (rank, restart_count) == ("1", "0"), DiskStore._write_checkpoint_file

def write_file_or_crash(store, pin, step, *arguments):
    if step > 0 and is_failing and "kill-in-checkpoint" in sys.argv:
        os.kill(os.getpid(), signal.SIGKILL)
    write_file(store, pin, step, *arguments)

def apply_update(state, gradients, step_index):
    state["weights"] += gradients["weights"]

if restart_count != "0" and "slow-restart" in sys.argv:
    from epochfence.launcher.job import LATE_GROUP_SECONDS
    time.sleep(LATE_GROUP_SECONDS + 1)

DiskStore._write_checkpoint_file = write_file_or_crash
with Replica({"weights": np.zeros(4)}, apply_update) as replica:
    for step in replica.iter_steps(1000 if "stop" in sys.argv else 5):
        if "stop" in sys.argv and step.index == 3:
            replica.request_stop()
        replica.submit_gradients({"weights": np.ones(4)})
if is_failing:
    os.kill(os.getpid(), signal.SIGKILL)
"""
EARLY_END_SCRIPT = """
import os, signal, sys
import numpy as np
from epochfence import Replica
from epochfence.storage import DiskStore

is_first_start = os.environ["EPOCHFENCE_RESTART_COUNT"] == "0"
write_file = DiskStore._write_checkpoint_file

def write_only_step_zero(store, pin, step, *arguments):
    while step > 0:
        signal.pause()
    write_file(store, pin, step, *arguments)

if is_first_start and "block-checkpoint" in sys.argv:
    DiskStore._write_checkpoint_file = write_only_step_zero
with Replica({"weights": np.zeros(4)}, lambda *_: None) as replica:
    for final_step in (5, 10):
        for step in replica.iter_steps(final_step):
            if is_first_start and step.index == 5 and "stop-in-last-step" in sys.argv:
                replica.request_stop()
            replica.submit_gradients({"weights": np.ones(4)})
        print("loop ended at", final_step, file=sys.stderr, flush=True)
        if is_first_start:
            if "kill-in-checkpoint" in sys.argv:
                DiskStore._write_checkpoint_file = lambda *_: os.kill(os.getpid(), signal.SIGKILL)
            if "stop" in sys.argv:
                replica.request_stop()
            if "wait-before-close" in sys.argv:
                print("waiting in process", os.getpid(), file=sys.stderr, flush=True)
                signal.pause()
            break
if is_first_start:
    os.kill(os.getpid(), signal.SIGKILL)
"""
# The launcher sees the failure of rank 1 only after rank 0 has exited with 0.
WRAPPER = """
"$@" && exec touch succeeded-$EPOCHFENCE_GROUP
for _ in $(seq 300); do [ -e succeeded-$EPOCHFENCE_GROUP ] || sleep 0.1; done
sleep 0.5
kill -9 $$
"""


def start_job(workspace, options, *script_arguments):
    options = (*options, "--group-size=2", "--data-dir=data", "--export-dir=exports")
    program = ("sh", "-c", WRAPPER, "sh", sys.executable, "-c", SCRIPT, *script_arguments)
    return workspace.start_command("run", *options, "--export-every=1000", "--", *program)


@pytest.mark.parametrize("group_count", [1, 3])
def test_groups_with_a_successful_rank_restart_for_the_last_checkpoint(workspace, group_count):
    launcher = start_job(workspace, [f"--groups={group_count}"], "kill-in-checkpoint")
    assert launcher.wait_for_exit() == 0, launcher.stderr
    output = workspace.directory / "exports/final-step-5"
    assert [read_export(output, rank)[0]["weights"][0] for rank in range(2)] == [5, 5]


def test_slow_restart_for_the_last_checkpoint_is_not_stopped(workspace):
    launcher = start_job(workspace, ["--groups=1"], "kill-in-checkpoint", "slow-restart")
    assert launcher.wait_for_exit() == 0, launcher.stderr
    assert read_export(workspace.directory / "exports/final-step-5", 0)[0]["weights"][0] == 5


def test_group_with_a_successful_rank_is_not_restarted_after_the_last_checkpoint(workspace):
    launcher = start_job(workspace, ["--groups=1"])
    assert launcher.wait_for_exit() == 8
    assert launcher.stderr.count("started rank 0") == 1
    assert (workspace.directory / "exports/final-step-5").exists()


@pytest.mark.parametrize(("scope", "run_end"), [("group", "stop"), ("rank", "final-step")])
def test_final_export_follows_a_kill_after_a_stop_or_in_the_rank_scope(workspace, scope, run_end):
    options = ["--groups=1", f"--restart-scope={scope}"]
    launcher = start_job(workspace, options, "kill-in-checkpoint", run_end)
    launcher.wait_for_exit()
    assert "the job finished at saved step" in launcher.stderr
    assert list(workspace.directory.glob("exports/final-step-*")), launcher.stderr


@pytest.mark.parametrize("run_end", ["stop", "break"])
@pytest.mark.parametrize("fault", ["kill-after-close", "kill-in-checkpoint"])
def test_failure_after_an_early_end_trains_no_further(workspace, run_end, fault):
    program = (sys.executable, "-c", EARLY_END_SCRIPT, run_end, fault)
    launcher = workspace.start_command("run", "--groups=1", "--data-dir=data", "--", *program)
    assert launcher.wait_for_exit() == 8
    assert launcher.wait_for_matches(r"the job stops at saved step (\d+)") == ["5"]


@pytest.mark.parametrize("run_end", ["stop", "stop-in-last-step"])
def test_kill_between_a_stop_and_the_close_trains_no_further(workspace, run_end):
    program = (sys.executable, "-c", EARLY_END_SCRIPT, run_end, "wait-before-close")
    launcher = workspace.start_command("run", "--groups=1", "--data-dir=data", "--", *program)
    launcher.wait_for_matches("stopping the job")
    pid = int(launcher.wait_for_matches(r"waiting in process (\d+)\n")[0])
    if run_end == "stop-in-last-step":  # The next test kills it during that checkpoint.
        step = int(launcher.wait_for_matches(r"the job stops at saved step (\d+)")[0])
        addresses = parse_addresses(launcher.wait_for_address())
        wait_for_result(lambda: fetch_status(addresses).checkpoint_step == step, "the checkpoint")
    os.kill(pid, signal.SIGKILL)
    assert launcher.wait_for_exit() == 8
    assert launcher.wait_for_matches(r"loop ended at (\d+)") == ["5"]


def test_restart_for_the_checkpoint_of_a_stop_trains_no_further(workspace):
    arguments = ("stop-in-last-step", "wait-before-close", "block-checkpoint")
    program = (sys.executable, "-c", EARLY_END_SCRIPT, *arguments)
    launcher = workspace.start_command("run", "--groups=1", "--data-dir=data", "--", *program)
    (step,) = launcher.wait_for_matches(r"the job stops at saved step (\d+)")
    os.kill(int(launcher.wait_for_matches(r"waiting in process (\d+)\n")[0]), signal.SIGKILL)
    assert launcher.wait_for_exit() == 0
    assert "restarting, since the last step has no checkpoint" in launcher.stderr
    assert launcher.wait_for_matches(r"the job finished at saved step (\d+)") == [step]
