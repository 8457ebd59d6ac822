"""P6: a fault of another machine ends no launcher, and a pool's launcher obeys its position."""

import asyncio
import os
import signal
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import pytest
from jobs.known_issues import check_promise, parametrize_trigger
from jobs.support import wait_for_result
from launcher.commands import create_program_command, wait_for_steps
from launcher.test_consecutive_runs import remove_flag
from launcher.test_known_outage_stalls import create_settings
from launcher.test_pool import Pool, start_pool
from launcher.test_run_end import create_command, wait_for_events
from msgspec.structs import replace

from epochfence.launcher.environment import reserve_port
from epochfence.launcher.group import GroupSupervisor
from epochfence.launcher.output import ExceptionRecorder
from epochfence.launcher.placement import Assignment, LauncherPosition, assign_groups
from epochfence.launcher.policy import MAX_STALLED_FAILURES_OF_ALL, find_crash_loop
from epochfence.launcher.pool.selection import PoolSelection
from epochfence.launcher.rendezvous import EndRound
from epochfence.launcher.settings import RestartScope
from epochfence.launcher.watcher import StatusWatcher
from epochfence.protocol.pool import PoolShape
from epochfence.protocol.records import parse_addresses
from epochfence.protocol.status import LauncherStatus
from epochfence.system.program_file import ProgramState
from epochfence.transport.client import fetch_status
from epochfence.transport.credentials import Credentials

SIBLING_RESTART = "launcher 1 of the group restarted its ranks"
DUPLICATE = "epochfence.errors.RefusedError: duplicate process: another live process is rank 0"


def create_watcher(*states):
    watcher = StatusWatcher((), Credentials(""))
    status = LauncherStatus("job", True, 10, 3, 2, 2, frozenset(states), {}, group_limit=3)
    watcher._record_status(status, 0.0)
    return watcher


@pytest.mark.parametrize(
    ("is_pooled", "cause", "exception", "other_state", "gives_up"),
    [
        (True, SIBLING_RESTART, "", "ready", False),
        (True, "the service removed it as hung", "", "ready", False),
        (True, "rank 0 exited with code 1", DUPLICATE, "training", False),
        (True, "the service removed it as hung", "", "absent", True),
        (True, "rank 0 exited with code 1", "KeyError: 'lr'", "ready", True),
        (False, SIBLING_RESTART, "", "ready", True),
    ],
)
def test_pool_launcher_gives_up_only_after_failures_of_its_own_machine(
    is_pooled, cause, exception, other_state, gives_up
):
    settings = create_settings(
        group_size=2, restart_scope=RestartScope.GROUP, pool=is_pooled or None
    )
    watcher, assignment = create_watcher("absent", other_state), Assignment(0, range(1), 0)
    group = GroupSupervisor(
        settings, assignment, {}, watcher, "", has_leader=True, has_remote_ranks=True
    )
    group.rendezvous.round_end = EndRound(1, SIBLING_RESTART, is_draining=False)
    if exception:
        group._raising_rank, group._recorders[0] = 0, ExceptionRecorder(lambda lines: None)
        group._recorders[0].last_exception = exception
    for _ in range(MAX_STALLED_FAILURES_OF_ALL):
        group._record_failure(cause, 1.0, has_crashed=bool(exception))
    group.close()
    assert bool(find_crash_loop([group.local_failures], watcher.saved_step)) == gives_up


@parametrize_trigger("is_announced_first", True, False, "only the order shows whose crash it is")
def test_crash_after_the_death_of_a_sibling_counts_for_no_healthy_machine(is_announced_first):
    settings = create_settings(
        group_size=2, restart_scope=RestartScope.GROUP, pool=True, silence_timeout=60
    )
    watcher, assignment = create_watcher("absent", "training"), Assignment(0, range(1), 0)
    group = GroupSupervisor(
        settings, assignment, {}, watcher, "", has_leader=True, has_remote_ranks=True
    )
    round_end = EndRound(1, SIBLING_RESTART, is_draining=False)

    async def crash_rank():
        loop = asyncio.get_running_loop()
        group._processes[0] = SimpleNamespace(exited=loop.create_future())
        group._processes[0].exited.set_result(-signal.SIGABRT)
        group.rendezvous.round_end = round_end if is_announced_first else None
        loop.call_soon(setattr, group.rendezvous, "round_end", round_end)
        return await group._wait_for_failure()

    with closing(group):
        group._record_failure(asyncio.run(crash_rank()), 1.0, has_crashed=group.crash_count > 0)
    check_promise(group.crash_count == group.local_failures.total_count == 0)


@pytest.mark.parametrize("is_signalled", [False, True])
def test_signal_before_the_first_status_evicts_only_the_sibling(monkeypatch, is_signalled):
    settings = create_settings(group_size=2, restart_scope=RestartScope.GROUP)
    watcher, assignment = create_watcher("absent", "training"), Assignment(0, range(1), 0)
    watcher.status = replace(watcher.status, drained_groups=(0,), signalled_groups=(0,))
    monkeypatch.setattr(watcher, "refresh_status", lambda: asyncio.sleep(0))
    group = GroupSupervisor(
        settings, assignment, {}, watcher, "", has_leader=True, has_remote_ranks=True
    )
    program = ProgramState(is_released=True, is_signalled=is_signalled)
    monkeypatch.setattr(group, "_read_programs", lambda: [program])
    group.close()
    assert (asyncio.run(group._find_eviction()) is None) == is_signalled


@pytest.mark.parametrize(
    ("program", "is_last_round"),
    [
        (ProgramState(is_signalled=True, is_released=True), False),
        (ProgramState(is_signalled=True, is_drained=True, finished_step=10), True),
        (ProgramState(is_released=True), True),
    ],
    ids=["signal-before-next-stage", "signal-in-last-stage", "drain"],
)
def test_signal_at_a_run_end_ends_the_group_only_if_its_program_has_finished(
    monkeypatch, program, is_last_round
):
    settings = create_settings(group_size=2, restart_scope=RestartScope.GROUP)
    watcher, assignment = create_watcher("finished"), Assignment(0, range(1), 0)
    watcher.run.run_number, watcher.run.is_end_recorded = 0, True
    group = GroupSupervisor(
        settings, assignment, {}, watcher, "", has_leader=True, has_remote_ranks=True
    )
    monkeypatch.setattr(group, "_read_programs", lambda: [program])
    group.replicas.has_finished = True
    group.close()
    asyncio.run(group._report_success())
    assert watcher.is_job_finished and group.rendezvous._state.has_finished == is_last_round


def create_selection(directory: Path, local_index=None):
    position, watcher = LauncherPosition(local_index=local_index), create_watcher("training")
    settings = create_settings(data_directory=directory, position=position)
    return PoolSelection(settings, watcher, PoolShape(1, 2)), watcher.status


def test_initial_selection_of_a_pool_commits_to_no_position(tmp_path):
    selection, status = create_selection(tmp_path)
    selection.set_position(0)
    assert selection.select_initial_groups(status) == selection.select_added_groups(status) != []


def test_launchers_of_one_machine_get_distinct_local_indexes(tmp_path):
    selection, status = create_selection(tmp_path, local_index=1)
    selection.set_position(0)
    assert [each.first_local_index for each in selection.select_added_groups(status)] == [2, 3]
    assert [each.first_local_index for each in assign_groups([4, 5], 6, 2, 1)] == [4, 6]


def test_healthy_launcher_outlasts_the_crashes_of_its_sibling(workspace):
    pool = start_pool(workspace, 2, 2, 1, "--max-restarts=0")
    healthy, faulty = (pool.launchers[pool.find_name(position)] for position in (2, 3))
    os.kill(faulty.get_child_pids()[-1], signal.SIGKILL)
    healthy.wait_for_matches("started rank", 2)
    wait_for_steps(pool.quorum, 0, 1)
    assert healthy.process.poll() is None


@pytest.mark.parametrize("signalled_index", [2, 3])
def test_signal_to_a_member_ends_only_its_own_launcher(workspace, signalled_index):
    _, quorum = workspace.start_service(2, "--min-replicas=1", "--heartbeat-timeout=10")

    def start_launcher(index):
        options = (f"--quorum={quorum}", "--group-size=2", "--launcher-count=4", "--standbys=0")
        identity = (f"--launcher-index={index}", f"--data-dir=machine-{index}")
        return workspace.start_command("run", *options, *identity, *create_program_command())

    launchers = [start_launcher(index) for index in range(4)]
    wait_for_steps(quorum, 0, 1)
    signalled, sibling = launchers[signalled_index], launchers[5 - signalled_index]
    os.kill(signalled.get_child_pids()[-1], signal.SIGTERM)
    assert signalled.wait_for_exit() == 0
    sibling.wait_for_matches("waiting for the group's other launchers", 2)
    start_launcher(signalled_index)
    sibling.wait_for_matches("started rank", 2)
    wait_for_steps(quorum, 0, 1)


def test_group_that_lacks_a_launcher_at_the_end_of_a_stage_joins_the_next(workspace):
    _, quorum = workspace.start_service(2, "--min-replicas=1", "--heartbeat-timeout=10")

    def start_launcher(index):
        options = (f"--quorum={quorum}", "--group-size=2", "--launcher-count=4", "--standbys=0")
        identity = (f"--launcher-index={index}", f"--data-dir=machine-{index}")
        return workspace.start_command("run", *options, *identity, *create_command([20], [10**6]))

    for group in (0, 1):
        workspace.set_flag(f"hold-gradient-10-{group}")
    workspace.set_flag("hold-open-1000000-0")
    *_, sibling, lost = [start_launcher(index) for index in range(4)]
    workspace.wait_for_event("computing", index=10)
    for index in (0, 1):
        workspace.wait_for_event("opened", group=1, rank=index)
    lost.process.terminate()
    remove_flag(workspace, "hold-gradient-10-1")
    remove_flag(workspace, "hold-gradient-10-0")
    lost.wait_for_exit()
    wait_for_events(workspace, "closed", 2, group=0)
    sibling.wait_for_matches("(stopping|not restarting), since the job has finished")
    remove_flag(workspace, "hold-open-1000000-0")
    wait_for_steps(quorum, 0)
    start_launcher(3)
    wait_for_steps(quorum, 0, 1)
    assert sibling.process.poll() is None


@pytest.mark.parametrize("signalled_index", [2, 3])
def test_signal_in_the_last_step_of_a_stage_ends_no_sibling_launcher(workspace, signalled_index):
    _, quorum = workspace.start_service(2, "--min-replicas=1", "--heartbeat-timeout=10")

    def start_launcher(index):
        options = (f"--quorum={quorum}", "--group-size=2", "--launcher-count=4", "--standbys=0")
        identity = (f"--launcher-index={index}", f"--data-dir=machine-{index}")
        return workspace.start_command("run", *options, *identity, *create_command([20], [10**6]))

    def is_drain_pending():
        return fetch_status(parse_addresses(quorum)).group_details[1].is_launcher_stopping

    workspace.set_flag("hold-gradient-20-1")
    workspace.set_flag("hold-open-1000000-0")
    launchers = [start_launcher(index) for index in range(4)]
    signalled, sibling = launchers[signalled_index], launchers[5 - signalled_index]
    wait_for_events(workspace, "computing", 2, index=20, group=1)
    workspace.wait_for_event("saved", index=19, group=0)
    signalled.process.terminate()
    wait_for_result(is_drain_pending, "a pending drain")
    remove_flag(workspace, "hold-gradient-20-1")
    signalled.wait_for_exit()
    wait_for_events(workspace, "closed", 2, group=0)
    sibling.wait_for_matches("its ranks left an unfinished run")
    remove_flag(workspace, "hold-open-1000000-0")
    wait_for_steps(quorum, 0)
    start_launcher(signalled_index)
    wait_for_steps(quorum, 0, 1)
    assert sibling.process.poll() is None


def test_spare_replaces_a_machine_after_the_drain_of_one_of_its_groups(workspace):
    _, quorum = workspace.start_service(6, "--min-replicas=2", "--heartbeat-timeout=10")
    pool = Pool(workspace, quorum, 1, "--members-per-machine=2")
    for name in range(4):
        pool.start_machine(name)
    wait_for_steps(quorum, *range(6))
    drained, spare = pool.find_name(2), pool.find_name(None)
    pool.run_command("drain", 5)
    assert pool.launchers[drained].wait_for_exit() == 0
    assert pool.wait_for_state(spare, "training").position == 2


@pytest.fixture
def quorum():
    with reserve_port(None) as reservation:
        yield f"127.0.0.1:{reservation.getsockname()[1]}"


def test_spare_replaces_a_drained_machine_that_keeps_its_service(workspace, quorum):
    pool = Pool(workspace, quorum, 1, "--groups=3")
    pool.start_machine(0, f"--listen={quorum}", "--heartbeat-timeout=10")
    pool.get_id(0)
    for name in (1, 2, 3):
        pool.start_machine(name)
    wait_for_steps(quorum, 0, 1, 2)
    position, spare = pool.get_positions()[0], pool.find_name(None)
    pool.run_command("drain", 0 if position is None else position, "--force")
    pool.wait_for_state(spare, "training")


def test_cordon_waits_for_a_step_that_outlasts_the_drain_timeout(workspace):
    """A job at its minimum removes no group as late."""
    pool = start_pool(workspace, 3, 1, 1, "--drain-timeout=2", minimum=3)
    name, spare = pool.find_name(1), pool.find_name(None)
    before = wait_for_steps(pool.quorum, 0, 1, 2).counters
    workspace.set_flag("pause-1")
    workspace.wait_for_event("paused", group=1)
    options = ("--force", f"--quorum={pool.quorum}")
    cordon = workspace.start_command("cordon", pool.get_id(name), *options)
    pool.launchers[name].wait_for_matches("extending the drain")
    remove_flag(workspace, "pause-1")
    assert cordon.wait_for_exit() == 0
    pool.wait_for_state(spare, "training")
    after = wait_for_steps(pool.quorum, 0, 1, 2).counters
    assert after["aborted_attempts"] == before["aborted_attempts"]


def test_cordoned_machine_votes_in_a_stall_and_then_takes_its_position_again(workspace):
    pool = start_pool(workspace, 3, 1, 0)
    cordoned, lost = pool.find_name(2), pool.find_name(1)
    pool.run_command("cordon", pool.get_id(cordoned), "--force")
    pool.kill_machine(lost)
    pool.launchers[cordoned].wait_for_matches("group 2: its disk votes")
    pool.run_command("uncordon", pool.get_id(cordoned))
    pool.launchers[cordoned].wait_for_matches("started rank", 2)
    pool.start_machine(lost)
    wait_for_steps(pool.quorum, 0, 1, 2)


def test_launcher_votes_for_a_group_that_loses_a_rank_while_no_service_is_active(workspace):
    pool = start_pool(workspace, 1, 2, 0, "--silence-timeout=5", minimum=1)
    leader, lost = pool.launchers[pool.find_name(0)], pool.find_name(1)
    pool.service.process.kill()
    pool.service.wait_for_exit()
    pool.kill_machine(lost)
    leader.wait_for_matches("its disk votes")
