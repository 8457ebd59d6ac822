"""A named stage that the job has left gets no step, and cannot stop a later stage."""

import os
import shutil
import signal
from types import SimpleNamespace

import pytest
from jobs.support import wait_for_result
from launcher.commands import is_alive
from launcher.test_consecutive_runs import kill_job, remove_flag, set_group_flags
from launcher.test_run_end import ENDLESS, RUN, create_command, wait_for_events
from launcher.test_stopped_stages import list_loop_ends

from epochfence import Replica
from epochfence.errors import ConfigurationError
from epochfence.member.program import ProgramRecorder


def remove_group_flags(workspace, name):
    for group in range(3):
        remove_flag(workspace, f"{name}-{group}")


def start_second_stage(workspace, end):
    """End the first stage near step 5 by `end`, and pause the second one in step 15."""
    for flag in ("hold-gradient-4", "hold-open-30", "hold-gradient-15"):
        set_group_flags(workspace, flag)
    command = (*RUN, *create_command([5 if end == "stop-after-loop-5" else 25], [30]))
    launcher = workspace.start_command(*command)
    workspace.wait_for_event("computing", index=4)
    set_group_flags(workspace, end)
    remove_group_flags(workspace, "hold-gradient-4")
    wait_for_events(workspace, "closed", 3)
    if end == "stop":
        remove_group_flags(workspace, end)
    remove_group_flags(workspace, "hold-open-30")
    wait_for_events(workspace, "opened", 3, final_steps=[30])
    workspace.wait_for_event("computing", index=15)
    return launcher, command


def check_second_stage_completes(workspace, launcher):
    remove_group_flags(workspace, "hold-gradient-15")
    assert launcher.wait_for_exit() == 0, launcher.stderr
    assert max(event.index for event in workspace.get_events("computing", stage=0)) < 12
    assert list_loop_ends(workspace, 30) == [30] * 3


@pytest.mark.parametrize("killed_count", [1, 3])
@pytest.mark.parametrize("end", ["stop", "break-stage-0-at-5", "stop-after-loop-5"])
def test_restarted_program_passes_an_ended_stage(workspace, end, killed_count):
    launcher, _ = start_second_stage(workspace, end)
    for group in range(killed_count):
        os.kill(workspace.wait_for_event("started", group=group).pid, signal.SIGKILL)
    wait_for_events(workspace, "started", killed_count, restart_count=1)
    check_second_stage_completes(workspace, launcher)


@pytest.mark.parametrize("is_log_lost", [False, True])
def test_stage_stays_ended_after_all_processes_are_killed(workspace, is_log_lost):
    workspace.set_flag("change-update")
    launcher, command = start_second_stage(workspace, "stop")
    pids = [event.pid for event in workspace.get_events("started")]
    directory = os.readlink(f"/proc/{pids[0]}/cwd")
    launcher.process.kill()
    wait_for_result(lambda: not any(map(is_alive, pids)), "the exit of all members")
    if is_log_lost:
        shutil.rmtree(f"{directory}/data/service")
    check_second_stage_completes(workspace, workspace.start_command(*command))


@pytest.mark.parametrize("stage", ["", 1, "a" * 65, "a\nb"])
def test_invalid_stage_is_refused(stage):
    with pytest.raises(ConfigurationError, match="1 to 64 printable characters"):
        Replica({}, print, stage=stage)


def test_program_cannot_return_to_an_earlier_stage(tmp_path):
    settings = SimpleNamespace(program_file_path=None, quorum=(), data_directory=tmp_path)
    recorder = ProgramRecorder(settings)
    for stage in ("first", "first", "second"):
        recorder.record_stage(stage)
    with pytest.raises(ConfigurationError, match="stage='first' has ended"):
        recorder.record_stage("first")


@pytest.mark.parametrize("stages", [(None, None), (None, "second"), ("first", None)])
def test_each_of_several_replicas_needs_a_name(tmp_path, stages):
    settings = SimpleNamespace(program_file_path=None, quorum=(), data_directory=tmp_path)
    recorder = ProgramRecorder(settings)
    for _ in range(2):  # A Replica that has raised may be opened again.
        recorder.record_stage(stages[0])
    recorder.count_closed_replica()
    with pytest.raises(ConfigurationError, match="each of them needs stage=NAME"):
        recorder.record_stage(stages[1])


def test_second_replica_without_a_name_saves_no_step(workspace):
    workspace.set_flag("omit-names")
    launcher = workspace.start_command("run", "--data-dir=data", *create_command([3], [6]))
    assert launcher.wait_for_exit() != 0 and "needs stage=NAME" in launcher.stderr
    assert max(event.index for event in workspace.get_events("computing")) == 3


@pytest.mark.parametrize("is_named", [False, True])
def test_repeated_command_with_another_update_needs_a_name(workspace, is_named):
    if is_named:
        workspace.set_flag("name-commands")
    options = ("run", "--data-dir=data", "--max-restarts=0", "--checkpoint-interval=1000")
    workspace.run_command(*options, *create_command([5]))
    workspace.set_flag("change-all-updates")
    workspace.set_flag("hold-gradient-10-0")
    launcher = workspace.start_command(*options, *create_command(ENDLESS))
    workspace.wait_for_event("saved", index=8)
    kill_job(launcher)
    remove_flag(workspace, "change-all-updates")
    launcher = workspace.start_command(*options, *create_command([5]))
    assert (launcher.wait_for_exit() == 0) == is_named, launcher.stderr
    assert is_named or "give each command its own stage=NAME" in launcher.stderr
    assert len(list_loop_ends(workspace, 5)) == 1 + is_named


@pytest.mark.parametrize("rank", [0, 1])
@pytest.mark.parametrize("end", ["break-stage-0-at-5", "stop-after-loop-5"])
def test_restarted_rank_passes_a_stage_that_its_sibling_has_left(workspace, rank, end):
    for flag in (f"{end}-0", "hold-gradient-15-0"):
        workspace.set_flag(flag)
    options = ("run", "--data-dir=data", "--group-size=2", "--restart-scope=rank")
    command = create_command([5 if end == "stop-after-loop-5" else 25], [30])
    launcher = workspace.start_command(*options, *command)
    wait_for_events(workspace, "computing", 2, index=15)
    os.kill(workspace.wait_for_event("started", rank=rank).pid, signal.SIGKILL)
    remove_flag(workspace, "hold-gradient-15-0")
    assert launcher.wait_for_exit() == 0, launcher.stderr
    assert max(event.index for event in workspace.get_events("computing", stage=0)) == 5
    assert list_loop_ends(workspace, 30) == [30] * 2


@pytest.mark.parametrize("end", ["stop-0", "break-stage-0-at-5-0"])
def test_restart_passes_a_stage_whose_successor_has_not_started_its_loop(workspace, end):
    for flag in (end, "hold-loop-30-0"):
        workspace.set_flag(flag)
    launcher = workspace.start_command("run", "--data-dir=data", *create_command([25], [30]))
    pid = workspace.wait_for_event("opened", final_steps=[30]).pid
    os.kill(pid, signal.SIGSTOP)
    for flag in (end, "hold-loop-30-0"):
        remove_flag(workspace, flag)
    os.kill(pid, signal.SIGKILL)
    assert launcher.wait_for_exit() == 0, launcher.stderr
    assert not workspace.get_events("computing", stage=0, restart_count=1)
    assert list_loop_ends(workspace, 30) == [30]


def test_change_after_a_break_is_refused_again_by_a_repeated_command(workspace):
    workspace.set_flag("reset-weights")
    set_group_flags(workspace, "break-stage-0-at-5")
    for _ in range(2):
        command = workspace.run_command(*RUN, *create_command([25], [30]), exit_code=8)
        assert "unsaved change: 'weights' changed" in command.stderr
