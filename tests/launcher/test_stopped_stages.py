"""A stop applies to a restarted program that is still repeating an earlier Replica."""

import os
import signal

import pytest
from jobs.support import wait_for_result
from launcher.test_consecutive_runs import remove_flag, set_group_flags, wait_for_status
from launcher.test_job_end import get_saved_step
from launcher.test_run_end import ENDLESS, RUN, create_command, wait_for_events


def stop_second_stage_during_restart(workspace, flag, step, *later_stages):
    """Kill group 0, and let it repeat its first Replica once `flag` has ended the second run."""
    set_group_flags(workspace, f"hold-gradient-{step}")
    launcher = workspace.start_command(*RUN, *create_command([5], ENDLESS, *later_stages))
    wait_for_events(workspace, "opened", 3, final_steps=ENDLESS)
    workspace.wait_for_event("computing", index=step)
    workspace.set_flag("hold-open-5-0")
    os.kill(workspace.wait_for_event("started", group=0).pid, signal.SIGKILL)
    workspace.wait_for_event("started", restart_count=1)
    set_group_flags(workspace, flag)
    for group in range(3):
        remove_flag(workspace, f"hold-gradient-{step}-{group}")
    wait_for_events(workspace, "loop_ended", 2, final_step=ENDLESS[0])
    wait_for_status(launcher.wait_for_address(), lambda status: status.ended_run_count == 2)
    for group in range(3):
        remove_flag(workspace, f"{flag}-{group}")
    remove_flag(workspace, "hold-open-5-0")
    return launcher


def list_loop_ends(workspace, final_step):
    return [event.index for event in workspace.get_events("loop_ended", final_step=final_step)]


@pytest.mark.parametrize(
    ("flag", "step"),
    [
        ("stop", 12),
        ("break-stage-1-at-12", 12),
        ("break-stage-1-at-6", 6),
    ],
)
def test_last_replica_of_a_restarted_program_ends_on_the_stop(workspace, flag, step):
    launcher = stop_second_stage_during_restart(workspace, flag, step)
    wait_for_result(
        lambda: launcher.process.poll() is not None or "run 2 starts" in launcher.stderr,
        "the launcher's exit or a third run",
    )
    assert launcher.process.returncode == 0, launcher.stderr
    assert list_loop_ends(workspace, ENDLESS[0]) == [get_saved_step(workspace)] * 3


def test_restarted_program_joins_the_stage_after_a_stopped_one(workspace):
    launcher = stop_second_stage_during_restart(workspace, "stop", 12, [20])
    assert workspace.wait_for_event("loop_ended", group=0, final_step=ENDLESS[0]).index <= 12
    assert launcher.wait_for_exit() == 0
    assert not workspace.get_events("computing", stage=1, restart_count=1)
    assert list_loop_ends(workspace, 20) == [20] * 3
