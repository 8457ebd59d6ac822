"""The restart after a rollback into an earlier loop is no failure, and stores the saved step."""

import signal
import sys

import pytest
from jobs.known_issues import check_promise, mark_known_issue
from jobs.support import wait_for_result
from launcher.commands import wait_for_steps
from launcher.test_consecutive_runs import set_group_flags
from launcher.test_run_end import ENDLESS, RUN, create_command, wait_for_events

from epochfence.protocol.records import parse_addresses
from epochfence.transport.client import fetch_status

OPTIONS = ("--max-restarts=0", "--retained-checkpoints=64")
UNEQUAL_LOOPS_SCRIPT = """
import atexit, os, sys, threading
from pathlib import Path
import numpy as np
from epochfence import Replica

rank, restart_count = os.environ["EPOCHFENCE_RANK"], os.environ["EPOCHFENCE_RESTART_COUNT"]
raising_rank, hidden_rank = sys.argv[1:]
if rank == hidden_rank:
    del os.environ["EPOCHFENCE_PROGRAM_FILE"]
    if rank != raising_rank:  # Only its launcher ends it.
        atexit.register(threading.Event().wait)

with Replica({"weights": np.zeros(4)}, lambda *_: None) as replica:
    for final_step in (5, 1 << 30) if rank == raising_rank else (1 << 30,):
        for step in replica.iter_steps(final_step):
            if step.index == 8:
                Path(f"step-8-{rank}-{restart_count}").touch()
            replica.submit_gradients({"weights": np.ones(4)})
"""


def start_last_loop(workspace, *arguments):
    launcher = workspace.start_command(*RUN, *OPTIONS, *arguments)
    wait_for_events(workspace, "evaluated", 3, final_step=20)
    wait_for_steps(quorum := launcher.wait_for_address(), 0, 1, 2)
    return launcher, quorum


def test_stop_during_the_restart_leaves_a_sealed_upload(workspace):
    store = f"--checkpoint-url=file://{workspace.directory}/store"
    launcher, quorum = start_last_loop(workspace, store, *create_command([20, *ENDLESS]))
    set_group_flags(workspace, "hold-rank-0-open")
    workspace.start_command("rollback", f"--quorum={quorum}", "--to-step=0", "--yes")
    wait_for_events(workspace, "started", 3, restart_count=1)
    upload = fetch_status(parse_addresses(quorum)).upload
    assert upload.is_sealed and upload.step == 0
    launcher.process.terminate()
    assert launcher.wait_for_exit() == 128 + signal.SIGTERM
    assert " ERROR " not in launcher.stderr


def test_rollback_in_a_later_stage_is_confirmed(workspace):
    _, quorum = start_last_loop(workspace, *create_command([3], [20, *ENDLESS]))
    workspace.run_command("rollback", f"--quorum={quorum}", "--to-step=3", "--yes")
    wait_for_events(workspace, "started", 3, restart_count=1)


def roll_back_group(workspace, options, raising_rank=0, hidden_rank=None):
    """Return the exit codes of a group's two launchers, after both restarts or the first exit."""
    _, quorum = workspace.start_service(1, "--retained-checkpoints=64")
    options = (f"--quorum={quorum}", "--group-size=2", "--launcher-count=2", options)
    options += ("--max-restarts=0", "--standbys=0", "--data-dir=data")
    command = (
        "--",
        sys.executable,
        "-c",
        UNEQUAL_LOOPS_SCRIPT,
        str(raising_rank),
        str(hidden_rank),
    )
    launchers = [
        workspace.start_command("run", *options, f"--launcher-index={index}", *command)
        for index in range(2)
    ]
    wait_for_result(lambda: count_files(workspace, "step-8-*-0") == 2, "step 8")
    workspace.start_command("rollback", f"--quorum={quorum}", "--to-step=0", "--yes")

    def get_exit_codes():
        return [launcher.process.poll() for launcher in launchers]

    wait_for_result(
        lambda: count_files(workspace, "step-8-*-1") == 2 or get_exit_codes() != [None, None],
        "step 8 after the restart, or an exit",
    )
    return get_exit_codes()


def count_files(workspace, pattern):
    return len(list(workspace.directory.glob(pattern)))


@pytest.mark.parametrize("raising_rank", [0, 1])
def test_rank_without_an_earlier_loop_restarts_with_its_sibling(workspace, raising_rank):
    assert roll_back_group(workspace, "--restart-scope=rank", raising_rank) == [None, None]


def test_round_end_tells_the_other_launcher_that_the_restart_is_planned(workspace):
    assert roll_back_group(workspace, "--restart-scope=group", hidden_rank=1) == [None, None]


@mark_known_issue("only the program file tells the launcher that a restart is planned")
def test_restart_is_no_failure_if_a_wrapper_hides_the_program_file(workspace):
    exit_codes = roll_back_group(workspace, "--restart-scope=rank", hidden_rank=0)
    check_promise(exit_codes == [None, None], exit_codes)


@mark_known_issue("the restarted program closes its earlier stage on the restored step")
def test_code_after_an_earlier_stage_sees_only_its_own_result(workspace):
    options = ("--checkpoint-interval=10", "--retention-interval=0.001")
    _, quorum = start_last_loop(workspace, *options, *create_command([3], [20, *ENDLESS]))

    def list_later_steps():
        points = fetch_status(parse_addresses(quorum)).retained_checkpoints
        return [point.step for point in points if point.step > 3]

    step = min(wait_for_result(list_later_steps, "a retained checkpoint of the second stage"))
    workspace.run_command("rollback", f"--quorum={quorum}", f"--to-step={step}", "--yes")
    indexes = {event.index for event in workspace.get_events("loop_ended", final_step=3)}
    check_promise(indexes == {3}, indexes)
