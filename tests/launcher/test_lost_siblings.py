"""A group that loses a launcher between two stages keeps its vote, and a slow one is not killed."""

import shutil
from contextlib import closing
from types import SimpleNamespace

import pytest
from jobs.known_issues import check_promise, mark_known_issue
from jobs.support import wait_for_result
from launcher.commands import is_alive, wait_for_steps
from launcher.test_consecutive_runs import remove_flag
from launcher.test_foreign_faults import create_watcher
from launcher.test_known_outage_stalls import create_settings
from launcher.test_many_launchers import RecordingConnection
from launcher.test_run_end import create_command, wait_for_events

from epochfence.launcher.group import GroupSupervisor
from epochfence.launcher.job import Launcher
from epochfence.launcher.placement import Assignment
from epochfence.launcher.rendezvous import (
    LauncherState,
    RendezvousClient,
    RendezvousServer,
    RoundConnectivity,
)
from epochfence.launcher.settings import RestartScope
from epochfence.system.program_file import ProgramState, write_program_state

ROUND_ID = 5


def test_launcher_0_learns_of_the_loss_and_the_return_of_a_sibling():
    server, client = RendezvousServer(), RendezvousClient(0, 0, 2)

    def connect_launcher(index):
        connection = RecordingConnection()
        handle_state, handle_close = server._create_handlers(lambda: connection)
        handle_state(LauncherState(0, index, 2, index, round_id=ROUND_ID))
        return connection.messages, handle_close

    client._report_state(LauncherState(0, 0, 2, 0, round_id=ROUND_ID))
    _, disconnect_sibling = connect_launcher(1)
    messages, _ = connect_launcher(0)
    assert not messages
    disconnect_sibling()
    client._handle_message(messages[-1])
    assert client.has_missing_launcher
    connect_launcher(1)
    client._handle_message(messages[-1])
    assert not client.has_missing_launcher
    assert messages == [RoundConnectivity(ROUND_ID, True), RoundConnectivity(ROUND_ID, False)]


@pytest.mark.parametrize(
    ("changes", "is_stop_expected"),
    [
        ({}, True),
        ({"stall_kind": "recovering"}, True),
        ({"has_missing_launcher": False}, False),
        ({"stall_kind": None}, False),
        ({"stall_kind": "below_minimum"}, False),
        ({"state": "ready"}, False),
        ({"program": ProgramState(closed_replica_count=1)}, False),
        ({"program": ProgramState(is_open=True, finished_step=20)}, False),
    ],
)
def test_ranks_stop_only_if_they_wait_for_a_lost_launcher_and_votes_are_needed(
    changes, is_stop_expected
):
    defaults = {"stall_kind": "unconfirmed_epoch", "has_missing_launcher": True}
    defaults |= {"state": "starting", "program": ProgramState(is_open=True)}
    case = SimpleNamespace(**defaults | changes)
    watcher = SimpleNamespace(
        status=case,
        has_recent_status=True,
        is_job_finished=False,
        get_group_state=lambda _: case.state,
    )
    settings = create_settings(group_size=2, restart_scope=RestartScope.GROUP)
    group = GroupSupervisor(
        settings,
        Assignment(0, range(1), 0),
        {},
        watcher,
        "",
        has_leader=True,
        has_remote_ranks=True,
    )
    group.rendezvous.has_missing_launcher = case.has_missing_launcher
    write_program_state(group._program_files[0].path, case.program)
    assert (group._withholds_vote and group._is_vote_needed) == is_stop_expected
    group.close()


@mark_known_issue("the lost machine may return, and need the last step from the closing groups")
def test_no_close_waits_for_a_group_that_has_lost_a_launcher(monkeypatch):
    """A close waits `--close-timeout` for each group that a launcher reports as expected."""
    settings = create_settings(group_size=2, restart_scope=RestartScope.GROUP)
    watcher, assignment, reports = create_watcher("starting"), Assignment(0, range(1), 0), []
    monkeypatch.setattr(watcher, "report_programs", reports.append)
    group = GroupSupervisor(
        settings, assignment, {}, watcher, "", has_leader=True, has_remote_ranks=True
    )
    group.rendezvous.has_missing_launcher, group._processes[0] = True, None
    launcher = SimpleNamespace(
        _watcher=watcher, _find_resumable_groups=list, _count_failed_ranks=lambda: 0
    )
    with closing(group):
        program = ProgramState(is_open=True, stages=("first", "second"), closed_replica_count=1)
        write_program_state(group._program_files[0].path, program)
        assert group.is_waiting_for_peers
        Launcher._report_programs(launcher, [group])
    check_promise(not reports[0].expected_groups, reports)


def test_group_that_loses_a_launcher_between_two_stages_votes(workspace):
    service, quorum = workspace.start_service(3, "--min-replicas=2", "--heartbeat-timeout=10")

    def start_launcher(index):
        options = (f"--quorum={quorum}", "--group-size=2", "--launcher-count=6", "--standbys=0")
        options += ("--silence-timeout=5",) if index == 2 else ()
        identity = (f"--launcher-index={index}", f"--data-dir=machine-{index}")
        return workspace.start_command("run", *options, *identity, *create_command([20], [10**6]))

    for group in range(3):
        workspace.set_flag(f"hold-open-1000000-{group}")
        workspace.set_flag(f"hold-open-20-{group}")
    launchers = [start_launcher(index) for index in range(6)]
    wait_for_events(workspace, "started", 6)
    for group in range(3):
        remove_flag(workspace, f"hold-open-20-{group}")
    wait_for_events(workspace, "closed", 6)
    remove_flag(workspace, "hold-open-1000000-2")
    service.wait_for_matches("run 1 starts")
    for index in (0, 1, 3):
        launchers[index].process.kill()
        launchers[index].wait_for_exit()
        pids = launchers[index].get_child_pids()
        wait_for_result(lambda pids=pids: not any(map(is_alive, pids)), "the exit of its rank")
    shutil.rmtree(workspace.directory / "machine-0")
    workspace.set_flag("skip-first-stage")
    for group in (0, 1):
        remove_flag(workspace, f"hold-open-1000000-{group}")
    for index in (0, 1):
        start_launcher(index)
    launchers[2].wait_for_matches("its disk votes")
    wait_for_steps(quorum, 0, 2)
    start_launcher(3)
    wait_for_steps(quorum, 0, 1, 2)
