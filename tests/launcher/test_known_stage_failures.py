"""A process whose loop ends during a heal."""

import os
import signal
import sys

import pytest
from jobs.known_issues import check_promise, mark_known_issue, parametrize_trigger
from jobs.support import wait_for_result
from launcher.commands import is_alive
from launcher.test_consecutive_runs import remove_flag
from launcher.test_job_end import get_saved_step
from launcher.test_run_end import ENDLESS, create_command, wait_for_events

from epochfence.protocol.records import parse_addresses
from epochfence.transport.client import fetch_status

LATE_CRASH_SCRIPT = """
import os, signal, time
from pathlib import Path
import numpy as np
from epochfence import Replica

rank, restart_count = os.environ["EPOCHFENCE_RANK"], os.environ["EPOCHFENCE_RESTART_COUNT"]

def crash_after_other_loop(saved):
    if (saved.index, rank, restart_count) == (3, "1", "0"):
        while not Path("loop-ended-0").exists():
            time.sleep(0.01)
        os.kill(os.getpid(), signal.SIGKILL)

with Replica({"weights": np.zeros(4)}, lambda *_: None, on_saved=crash_after_other_loop) as replica:
    for step in replica.iter_steps(3):
        replica.submit_gradients({"weights": np.ones(4)})
    Path(f"loop-ended-{rank}").touch()
    while Path("hold-close").exists():
        time.sleep(0.01)
"""


@parametrize_trigger("scope", "group", "rank", "its restart needs a rank 0 that has left the loop")
def test_rank_that_crashes_after_the_loop_of_its_sibling_runs_to_its_end(workspace, scope):
    workspace.set_flag("hold-close")
    options = ("--group-size=2", f"--restart-scope={scope}", "--close-timeout=3")
    launcher = workspace.start_command(
        "run", *options, "--", sys.executable, "-c", LATE_CRASH_SCRIPT
    )
    launcher.wait_for_matches("rank 1 was killed")
    remove_flag(workspace, "hold-close")
    exit_code = launcher.wait_for_exit()
    assert (exit_code == 0) == (workspace.directory / "loop-ended-1").exists()
    check_promise(exit_code == 0, launcher.stderr)


@pytest.mark.parametrize("is_killed", [False, True])
def test_next_stage_starts_soon_after_rank_0_has_crashed_after_its_loop(workspace, is_killed):
    for flag in ("hold-step-5-0", "hold-step-5-1"):
        workspace.set_flag(flag)
    options = ("--groups=2", "--group-size=2", "--data-dir=data", "--restart-scope=rank")
    launcher = workspace.start_command("run", *options, *create_command([5], [10]))
    wait_for_events(workspace, "loop_ended", 4)
    pid = workspace.wait_for_event("started", group=1, rank=0).pid
    os.kill(pid, signal.SIGSTOP)  # Otherwise group 0 may be released before the kill.
    remove_flag(workspace, "hold-step-5-0")
    launcher.wait_for_matches("the job stops at saved step 5")
    os.kill(pid, signal.SIGKILL if is_killed else signal.SIGCONT)
    remove_flag(workspace, "hold-step-5-1")
    # A close logs its wait after 30 s.
    matches = launcher.wait_for_matches("run 1 starts|closing the Replica waits")
    assert matches[0] == "run 1 starts"
    assert launcher.wait_for_exit() == 0 and get_saved_step(workspace) == 10


@parametrize_trigger("is_stopped", False, True, "a stopped stage looks like a stopped program")
def test_crash_after_a_stopped_replica_is_restarted_for_the_next(workspace, is_stopped):
    workspace.set_flag("hold-open-20-0")
    if is_stopped:
        workspace.set_flag("stop-0")
    launcher = workspace.start_command("run", *create_command([10], [20]))
    pid = workspace.wait_for_event("closed").pid
    if is_stopped:
        remove_flag(workspace, "stop-0")
    os.kill(pid, signal.SIGKILL)
    remove_flag(workspace, "hold-open-20-0")
    exit_code = launcher.wait_for_exit()
    check_promise(exit_code != 8, launcher.stderr)
    assert exit_code == 0 and get_saved_step(workspace) == 20


def test_loop_that_ends_during_a_heal_has_the_job_id_of_its_step(workspace):
    _, quorum = workspace.start_service(3)
    workspace.set_flag("hold-gradient-9-2")
    options = (f"--quorum={quorum}", "--data-dir=data", "--standbys=0", "--silence-timeout=300")
    command = create_command([10, *ENDLESS])
    for group in range(3):
        workspace.start_command("run", *options, f"--group={group}", *command)
    pid = workspace.wait_for_event("computing", group=2, index=9).pid
    os.kill(pid, signal.SIGSTOP)
    remove_flag(workspace, "hold-gradient-9-2")
    workspace.wait_for_event("saved", index=12)
    workspace.run_command("rollback", f"--quorum={quorum}", "--to-step=0", "--yes")
    wait_for_events(workspace, "saved", 2, group=0, index=12)
    job_id = fetch_status(parse_addresses(quorum)).job_id
    os.kill(pid, signal.SIGCONT)
    event = workspace.wait_for_event("loop_ended", group=2, final_step=10)
    assert (event.pid, event.job_id) == (pid, job_id)


@parametrize_trigger("started_indexes", (0, 1), (1,), "it equals the first of a repeated command")
def test_launcher_that_restarts_after_the_end_of_its_job_has_no_timeout(workspace, started_indexes):
    _, quorum = workspace.start_service(1)

    def start_launcher(index, *options):
        options += (f"--quorum={quorum}", "--group-size=2", "--launcher-count=2", "--standbys=0")
        identity = (f"--launcher-index={index}", f"--data-dir=machine-{index}")
        return workspace.start_command("run", *options, *identity, *create_command([3]))

    workspace.set_flag("hold-rank-1-exit-0")
    first, second = start_launcher(0), start_launcher(1)
    assert first.wait_for_exit() == 0
    second.process.kill()
    second.wait_for_exit()
    wait_for_result(lambda: not any(map(is_alive, second.get_child_pids())), "the rank's exit")
    remove_flag(workspace, "hold-rank-1-exit-0")
    options = () if 0 in started_indexes else ("--connect-timeout=3",)
    launchers = [start_launcher(index, *options) for index in started_indexes]
    check_promise((exit_code := launchers[-1].wait_for_exit()) != 7, launchers[-1].stderr)
    assert exit_code == 0 and workspace.get_events("completed", rank=1)


@pytest.mark.parametrize("is_stopped", [False, True])
def test_restart_in_a_later_stage_warns_of_the_state_after_the_earlier_one(workspace, is_stopped):
    launcher = restart_in_second_stage(workspace, is_stopped=is_stopped)
    assert len(launcher.wait_for_matches(r"stage='stage-0' had already ended, .* step \d+")) == 1


@mark_known_issue("the job keeps no state of a stage that has ended")
def test_code_after_an_earlier_stage_sees_its_own_result_after_a_crash(workspace):
    restart_in_second_stage(workspace, is_stopped=False)
    indexes = [event.index for event in workspace.get_events("loop_ended", final_step=5)]
    check_promise(indexes == [5, 5], indexes)


def restart_in_second_stage(workspace, *, is_stopped):
    workspace.set_flag("hold-gradient-10-0")
    if is_stopped:
        workspace.set_flag("break-stage-0-at-3-0")
    launcher = workspace.start_command("run", "--data-dir=data", *create_command([5], [12]))
    pid = workspace.wait_for_event("computing", index=10).pid
    assert "had already ended" not in launcher.stderr
    os.kill(pid, signal.SIGKILL)
    remove_flag(workspace, "hold-gradient-10-0")
    assert launcher.wait_for_exit() == 0
    return launcher
