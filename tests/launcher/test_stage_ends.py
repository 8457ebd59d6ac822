"""A Replica that a restarted program repeats ends no later Replica of another process."""

import os
import signal
import time

import pytest
from launcher.test_consecutive_runs import (
    check_exit,
    remove_flag,
    start_short_timeout_service,
    wait_for_status,
)
from launcher.test_job_end import get_saved_step
from launcher.test_run_end import create_command, start_machine, wait_for_events
from member.test_orphans import RERUN_SECONDS

RANK_SCOPE = ("run", "--data-dir=data", "--restart-scope=rank")
ONE_GROUP = ("--groups=1", "--group-size=2")
RANK_JOIN_SECONDS = 2.0


def test_next_command_of_a_healed_group_does_not_inherit_the_end_of_the_run(workspace):
    _, quorum = workspace.start_service(3)
    for flag in ("hold-gradient-9-0", "hold-step-10-1", "hold-step-10-2"):
        workspace.set_flag(flag)
    healed, *members = [start_machine(workspace, quorum, group, [10]) for group in range(3)]
    pid = workspace.wait_for_event("computing", group=0, index=9).pid
    workspace.set_flag("hold-open-10-0")
    os.kill(pid, signal.SIGKILL)
    wait_for_events(workspace, "loop_ended", 2)
    for flag in ("hold-gradient-9-0", "hold-open-10-0"):
        remove_flag(workspace, flag)
    assert healed.wait_for_exit() == 0
    launchers = [start_machine(workspace, quorum, 0, [15])]
    workspace.wait_for_event("opened", final_steps=[15])
    for group in (1, 2):
        remove_flag(workspace, f"hold-step-10-{group}")
    assert [launcher.wait_for_exit() for launcher in members] == [0, 0]
    launchers += [start_machine(workspace, quorum, group, [15]) for group in (1, 2)]
    assert workspace.wait_for_event("loop_ended", group=0, final_step=15).index == 15
    assert [launcher.wait_for_exit() for launcher in launchers] == [0] * 3


@pytest.mark.parametrize(
    ("first_stages", "flag", "killed_ranks"),
    [
        ([[5]], "same-update", [2]),
        ([[5]], "same-update", [0]),
        ([[0], [3, 5]], "change-update", [0, 1]),
        ([[], [5]], "same-update", [0]),
        ([[5]], "skip-first-stage", [1]),
    ],
)
def test_restarted_rank_closes_its_earlier_replicas_without_its_siblings(
    workspace, first_stages, flag, killed_ranks
):
    workspace.set_flag("hold-gradient-12-0")
    if flag == "change-update":
        workspace.set_flag(flag)
    command = create_command(*first_stages, [20])
    launcher = workspace.start_command(*RANK_SCOPE, "--groups=1", "--group-size=3", *command)
    wait_for_events(workspace, "computing", 3, index=12)
    workspace.set_flag(flag)
    for rank in killed_ranks:
        os.kill(workspace.wait_for_event("started", rank=rank).pid, signal.SIGKILL)
    remove_flag(workspace, "hold-gradient-12-0")
    check_exit(launcher)
    ends = workspace.get_events("loop_ended", final_step=20)
    assert [event.index for event in ends] == [20] * 3
    assert len(workspace.get_events("started")) == 3 + len(killed_ranks)
    assert "the job finished at saved step 20" in launcher.stderr
    assert get_saved_step(workspace) == 20


@pytest.mark.parametrize("rank", [0, 1])
def test_rank_that_is_restarted_between_two_replicas_joins_its_sibling(workspace, rank):
    workspace.set_flag("hold-loop-20-1")
    command = create_command([5], [20])
    launcher = workspace.start_command(*RANK_SCOPE, "--groups=2", "--group-size=2", *command)
    wait_for_events(workspace, "opened", 4, final_steps=[20])
    os.kill(workspace.wait_for_event("started", group=1, rank=rank).pid, signal.SIGKILL)
    workspace.wait_for_event("opened", restart_count=1)
    remove_flag(workspace, "hold-loop-20-1")
    check_exit(launcher)
    ends = workspace.get_events("loop_ended", final_step=20)
    assert [event.index for event in ends] == [20] * 4


@pytest.mark.parametrize(
    ("rank", "flag"),
    [(0, "same-update"), (1, "same-update"), (1, "skip-first-stage"), (1, "slow-open")],
)
def test_rank_that_crashes_near_the_end_of_a_later_replica_ends_its_last_loop(
    workspace, rank, flag
):
    for name in ("hold-gradient-9-2", "hold-open-10-0"):
        workspace.set_flag(name)
    command = create_command([5], [7, 10])
    service = "--groups=3"
    if flag == "slow-open":
        service = f"--quorum={start_short_timeout_service(workspace, 3)[1]}"
    launcher = workspace.start_command(*RANK_SCOPE, service, "--group-size=2", *command)
    wait_for_events(workspace, "computing", 2, group=2, index=9)
    for name in (flag, "hold-open-5-2", "hold-open-10-2", "hold-step-5-2"):
        workspace.set_flag(name)
    os.kill(workspace.wait_for_event("started", group=2, rank=rank).pid, signal.SIGKILL)
    remove_flag(workspace, "hold-open-10-0")
    wait_for_events(workspace, "loop_ended", 4, final_step=10)
    for name in ("hold-gradient-9-2", "hold-open-5-2", "hold-open-10-2"):
        remove_flag(workspace, name)
    if flag != "skip-first-stage":
        workspace.wait_for_event("loop_ended", final_step=5, restart_count=1)
        time.sleep(RANK_JOIN_SECONDS)
        assert not workspace.get_events("loop_ended", group=2, final_step=10)
    workspace.set_flag("hold-open-10-2")
    remove_flag(workspace, "hold-step-5-2")
    if flag == "slow-open":  # The sibling waits alone, longer than an orphan would.
        time.sleep(3 * RERUN_SECONDS)
    remove_flag(workspace, "hold-open-10-2")
    check_exit(launcher)
    assert [event.index for event in workspace.get_events("loop_ended", final_step=10)] == [10] * 6
    assert len(workspace.get_events("completed")) == 6


def crash_rank_after_loop(workspace, rank):
    """Let the sibling close after final step 10, once the restarted rank has joined it."""
    wait_for_events(workspace, "loop_ended", 2, group=0, final_step=10)
    os.kill(workspace.wait_for_event("started", group=0, rank=rank).pid, signal.SIGKILL)
    workspace.wait_for_event("opened", restart_count=1)
    time.sleep(RANK_JOIN_SECONDS)
    remove_flag(workspace, "hold-step-10-0")


@pytest.mark.parametrize(("rank", "stages"), [(0, [[10]]), (1, [[5], [10]])])
def test_crash_of_one_rank_after_its_last_loop_is_reported(workspace, rank, stages):
    workspace.set_flag("hold-step-10-0")
    launcher = workspace.start_command(*RANK_SCOPE, *ONE_GROUP, *create_command(*stages))
    crash_rank_after_loop(workspace, rank)
    assert launcher.wait_for_exit() == 8
    assert [event.rank for event in workspace.get_events("completed")] == [1 - rank]


def test_crash_after_the_last_loop_is_reported_if_the_sibling_has_another_launcher(workspace):
    workspace.set_flag("hold-step-10-0")
    _, quorum = workspace.start_service(1)
    options = (*RANK_SCOPE, f"--quorum={quorum}", "--group-size=2", "--launcher-count=2")
    command = ("--standbys=0", *create_command([10]))
    launchers = [
        workspace.start_command(*options, f"--launcher-index={index}", *command) for index in (0, 1)
    ]
    crash_rank_after_loop(workspace, 0)
    assert [launcher.wait_for_exit() for launcher in launchers] == [8, 0]


@pytest.mark.parametrize("rank", [0, 1])
def test_rank_that_crashes_after_the_loop_of_an_earlier_stage_joins_the_next(workspace, rank):
    workspace.set_flag("hold-step-10-0")
    launcher = workspace.start_command(*RANK_SCOPE, *ONE_GROUP, *create_command([5], [10], [15]))
    crash_rank_after_loop(workspace, rank)
    check_exit(launcher)
    assert [event.index for event in workspace.get_events("loop_ended", final_step=15)] == [15] * 2


def test_rank_opens_its_next_replica_while_its_leader_works_in_the_previous_one(workspace):
    workspace.set_flag("hold-rank-0-close-0")
    launcher = workspace.start_command("run", "--group-size=2", *create_command([5], [10]))
    workspace.wait_for_event("opened", rank=1, final_steps=[10])
    time.sleep(RANK_JOIN_SECONDS)
    remove_flag(workspace, "hold-rank-0-close-0")
    check_exit(launcher)
    assert len(workspace.get_events("completed", restart_count=0)) == 2


def test_group_is_restarted_for_a_replica_whose_first_target_is_saved(workspace):
    for flag in ("hold-open-10-1", "hold-open-10-0"):
        workspace.set_flag(flag)
    command = create_command([5], [5, 10])
    launcher = workspace.start_command("run", "--data-dir=data", "--groups=2", *command)
    wait_for_events(workspace, "closed", 2)
    launcher.process.send_signal(signal.SIGSTOP)  # It must not read the state before the loop.
    remove_flag(workspace, "hold-open-10-0")
    wait_for_events(workspace, "evaluated", 2, group=0)
    launcher.process.send_signal(signal.SIGCONT)
    launcher.wait_for_matches("run 1 starts")
    os.kill(workspace.wait_for_event("started", group=1).pid, signal.SIGKILL)
    remove_flag(workspace, "hold-open-10-1")
    check_exit(launcher)
    assert [event.index for event in workspace.get_events("loop_ended", final_step=10)] == [10, 10]


def test_rank_is_restarted_after_a_stage_that_its_launcher_has_not_observed(workspace):
    for flag in ("hold-open-10-0", "hold-step-10-0"):
        workspace.set_flag(flag)
    launcher = workspace.start_command(*RANK_SCOPE, *ONE_GROUP, *create_command([5], [10], [15]))
    wait_for_events(workspace, "closed", 2)
    wait_for_status(launcher.wait_for_address(), lambda status: status.ended_run_count == 1)
    launcher.process.send_signal(signal.SIGSTOP)
    remove_flag(workspace, "hold-open-10-0")
    wait_for_events(workspace, "loop_ended", 2, final_step=10)
    os.kill(workspace.wait_for_event("started", rank=1).pid, signal.SIGKILL)
    time.sleep(RANK_JOIN_SECONDS)  # The service removes the group before the next status.
    launcher.process.send_signal(signal.SIGCONT)
    assert launcher.wait_for_matches("; (restarting|not restarting)") == ["restarting"]
    workspace.wait_for_event("opened", restart_count=1)
    time.sleep(RANK_JOIN_SECONDS)
    remove_flag(workspace, "hold-step-10-0")
    check_exit(launcher)
    assert [event.index for event in workspace.get_events("loop_ended", final_step=15)] == [15] * 2
