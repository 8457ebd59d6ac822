"""Launchers without an index: spares, regrouping, cordons and restarts, with real processes."""

import os
import signal
import socket
import time
from contextlib import suppress

import pytest
from jobs.support import wait_for_result
from launcher.commands import create_program_command, is_alive, wait_for_steps

from epochfence.launcher.errors import ExitCode
from epochfence.launcher.group import CHECK_SECONDS
from epochfence.launcher.policy import MAX_START_FAILURES_OF_ALL
from epochfence.protocol.records import parse_addresses
from epochfence.transport.client import fetch_status


class Pool:
    def __init__(self, workspace, quorum, group_size=1, *options, **program):
        self._workspace, self.quorum = workspace, quorum
        self._options = ("--pool", f"--quorum={quorum}", f"--group-size={group_size}", *options)
        self._command, self.launchers = create_program_command(**program), {}

    def start_machine(self, name, *options):
        """The machine's name is also its MACHINE variable."""
        arguments = ("--members-per-machine=1", "--standbys=0", *self._options, *options)
        self.launchers[name] = self._workspace.start_command(
            "run", *arguments, f"--data-dir=machine-{name}", *self._command, MACHINE=name
        )
        return self.launchers[name]

    def get_id(self, name):
        return self.launchers[name].wait_for_matches(r"machine (\w+) (?:runs|is)")[0]

    def list_machines(self):
        with suppress(OSError):
            return fetch_status(parse_addresses(self.quorum)).machines
        return ()

    def wait_for_state(self, name, state):
        key = (self.get_id(name), state)

        def find_machines():
            return [each for each in self.list_machines() if (each.machine_id, each.state) == key]

        return wait_for_result(find_machines, f"state {state} of machine {name}")[0]

    def get_positions(self):
        positions = {machine.machine_id: machine.position for machine in self.list_machines()}
        return {name: positions.get(self.get_id(name)) for name in self.launchers}

    def find_name(self, position):
        return next(name for name, each in self.get_positions().items() if each == position)

    def kill_machine(self, name):
        launcher = self.launchers[name]
        launcher.process.kill()
        launcher.wait_for_exit()
        wait_for_result(lambda: not any(map(is_alive, launcher.get_child_pids())), "no child")

    def run_command(self, *arguments, exit_code=0):
        return self._workspace.run_command(
            *arguments, f"--quorum={self.quorum}", exit_code=exit_code
        )


def start_pool(workspace, group_count, group_size, spare_count, *options, minimum=2, **program):
    service, quorum = workspace.start_service(
        group_count, f"--min-replicas={minimum}", "--heartbeat-timeout=5"
    )
    pool = Pool(workspace, quorum, group_size, *options, **program)
    pool.service = service
    for name in range(group_count * group_size + spare_count):
        pool.start_machine(name)
    wait_for_steps(quorum, *range(group_count))
    return pool


def test_spare_replaces_a_lost_machine_which_returns_as_a_spare(workspace):
    pool = start_pool(workspace, 3, 2, 1)
    lost, spare = pool.find_name(2), pool.find_name(None)
    pool.kill_machine(lost)
    assert pool.wait_for_state(spare, "training").members == "rank 0 of group 1"
    wait_for_steps(pool.quorum, 0, 1, 2)
    pool.start_machine(lost)
    pool.wait_for_state(lost, "spare")
    assert "moves from the spares to rank 0 of group 1" in pool.run_command("incidents").stdout
    assert "Machines: 6 training, 1 spare" in pool.run_command("status").stdout
    directory = workspace.directory / f"machine-{lost}" / "group-1" / "rank-0"
    assert (directory / "membership").exists()


def test_two_broken_groups_form_one_without_moving_a_vote(workspace):
    pool = start_pool(workspace, 4, 2, 0)
    first, second, moved = map(pool.find_name, (1, 6, 7))
    pool.kill_machine(first)
    pool.kill_machine(second)
    assert pool.wait_for_state(first, "absent")
    wait_for_result(lambda: pool.get_positions()[moved] == 1, "the move")
    wait_for_steps(pool.quorum, 0, 1, 2)


def test_machines_return_to_their_positions_in_another_order(workspace):
    pool = start_pool(workspace, 2, 2, 1)
    spare = pool.find_name(None)
    expected, job_id = pool.get_positions(), wait_for_steps(pool.quorum, 0, 1).job_id
    pool.service.process.kill()
    for name in expected:
        pool.kill_machine(name)
    listen = f"--listen={pool.quorum}"
    workspace.start_command(
        "serve", listen, "--data-dir=new-service", workspace.format_run_id_option(), "--groups=2"
    )
    for name in sorted(expected, key=lambda name: (name != spare, -name)):
        pool.start_machine(name)
        pool.get_id(name)
    assert wait_for_steps(pool.quorum, 0, 1).job_id == job_id
    assert pool.get_positions() == expected


def test_disk_of_an_incomplete_group_completes_the_proof_after_a_power_loss(workspace):
    """Without the service's log, a recovery needs the vote of every group."""
    pool = start_pool(workspace, 3, 2, 0)
    names, voter, absent = list(pool.launchers), pool.find_name(4), pool.find_name(5)
    before = wait_for_steps(pool.quorum, 0, 1, 2)
    pool.service.process.kill()
    for name in names:
        pool.kill_machine(name)
    listen = f"--listen={pool.quorum}"
    workspace.start_command(
        "serve", listen, "--data-dir=new-service", workspace.format_run_id_option(), "--groups=3"
    )
    for name in set(names) - {absent}:
        pool.start_machine(name)
    after = wait_for_steps(pool.quorum, 0, 1)
    assert after.job_id == before.job_id and after.saved_step > before.saved_step
    pool.launchers[voter].wait_for_matches("its disk votes")
    pool.start_machine(absent)
    wait_for_steps(pool.quorum, 0, 1, 2)


def test_cordon_aborts_no_step_and_outlasts_the_launcher(workspace):
    pool = start_pool(workspace, 3, 2, 1)
    name, spare = pool.find_name(3), pool.find_name(None)
    before = wait_for_steps(pool.quorum, 0, 1, 2).counters
    pool.run_command("cordon", pool.get_id(name), "--reason=a noisy fan")
    pool.wait_for_state(spare, "training")
    after = wait_for_steps(pool.quorum, 0, 1, 2).counters
    assert [after[key] - before[key] for key in ("aborted_attempts", "removals")] == [0, 0]
    pool.kill_machine(name)
    pool.start_machine(name)
    assert pool.wait_for_state(name, "cordoned").detail == "a noisy fan"
    pool.run_command("uncordon", pool.get_id(name))
    pool.wait_for_state(name, "spare")


def test_cordon_lets_the_other_machines_of_its_group_end_their_programs(workspace):
    pool = start_pool(workspace, 3, 3, 1)
    name, slow_launcher = pool.find_name(3), pool.launchers[pool.find_name(5)]
    fast_launcher, spare = pool.launchers[pool.find_name(4)], pool.find_name(None)
    (path := workspace.directory / "hold-exit-of-rank-2").touch()
    pool.run_command("cordon", pool.get_id(name), "--force")
    fast_launcher.wait_for_matches("waiting for the group's other launchers", 2)
    pool.launchers[spare].wait_for_matches("waiting for the group's other launchers")
    time.sleep(5 * CHECK_SECONDS)
    assert is_alive(int(slow_launcher.wait_for_matches(r"rank 2 \(pid (\d+)\)")[0]))
    path.unlink()
    pool.wait_for_state(spare, "training")


def test_cordon_is_refused_at_the_minimum_and_for_an_unknown_machine(workspace):
    pool = start_pool(workspace, 2, 1, 0)
    result = pool.run_command("cordon", pool.get_id(0), exit_code=ExitCode.REFUSED)
    assert "would leave 1 groups, below min_replicas=2" in result.stderr
    result = pool.run_command("cordon", "node-9", exit_code=ExitCode.REFUSED)
    assert "no connected machine of the pool has the address, name or id 'node-9'" in result.stderr


def test_machine_is_cordoned_while_its_health_check_fails(workspace):
    check = "--health-check=! cat unhealthy-$MACHINE 2>/dev/null"
    pool = start_pool(workspace, 3, 1, 1, check, "--health-check-interval=0.2")
    name, spare = pool.find_name(1), pool.find_name(None)
    (path := workspace.directory / f"unhealthy-{name}").write_text("ECC errors\n")
    detail = pool.wait_for_state(name, "cordoned").detail
    assert detail == "its health check exited with code 1: ECC errors"
    assert pool.wait_for_state(spare, "training").position == 1
    path.unlink()
    pool.wait_for_state(name, "spare")


def test_machine_whose_members_keep_crashing_is_replaced(workspace):
    pool = start_pool(workspace, 3, 2, 1)
    name, spare = pool.find_name(1), pool.find_name(None)
    for count in (1, 2, 3):
        pid = pool.launchers[name].wait_for_matches(r"rank 1 \(pid (\d+)\)", count)[-1]
        os.kill(int(pid), signal.SIGKILL)
    assert (
        "failed 3 times, last since rank 1 was killed"
        in pool.wait_for_state(name, "cordoned").detail
    )
    assert pool.wait_for_state(spare, "training").position == 1


def test_pool_outlives_the_machine_of_its_service_and_all_launchers_end(workspace):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        quorum = f"127.0.0.1:{listener.getsockname()[1]}"
    workspace.set_flag("hold-last-step")
    pool = Pool(workspace, quorum, 1, "--standbys=1", "--groups=3", steps=600)
    pool.start_machine(0, f"--listen={quorum}", "--heartbeat-timeout=5")
    pool.get_id(0)
    for name in (1, 2, 3, 4):
        pool.start_machine(name)
    wait_for_steps(quorum, 0, 1, 2)
    (standby,) = wait_for_result(
        lambda: fetch_status(parse_addresses(quorum)).standbys, "a standby"
    )
    for name in (1, 2, 3, 4):
        pool.launchers[name].wait_for_matches(f"standbys of the quorum service: {standby}")
    pool.kill_machine(0)
    pool.quorum = standby

    def count_training():
        return sum(machine.state == "training" for machine in pool.list_machines())

    wait_for_result(lambda: count_training() == 3, "a replacement")
    wait_for_result(lambda: fetch_status(parse_addresses(standby)).standbys, "another standby")
    pool.start_machine(5)  # Its disk is empty, and nothing runs at its --quorum.
    pool.wait_for_state(5, "spare")
    (workspace.directory / "hold-last-step").unlink()
    assert [pool.launchers[name].wait_for_exit() for name in (1, 2, 3, 4, 5)] == [0] * 5
    assert {event.weight for event in workspace.get_events("finished")} == {-600}


def test_resize_takes_and_returns_spares(workspace):
    _, quorum = workspace.start_service(4, "--min-replicas=2", "--heartbeat-timeout=5")
    pool = Pool(workspace, quorum, 1, "--members-per-machine=2")
    for name in (0, 1):
        pool.start_machine(name)
    wait_for_steps(quorum, 0, 1, 2, 3)
    name = pool.find_name(1)
    pool.run_command("resize", "--groups=2", "--min-replicas=2")
    pool.wait_for_state(name, "spare")
    pool.run_command("resize", "--groups=3", "--min-replicas=3")
    assert pool.wait_for_state(name, "training").position == 1


def test_job_with_fixed_indexes_continues_on_a_pool(workspace):
    _, quorum = workspace.start_service(2, "--heartbeat-timeout=5")
    pool = Pool(workspace, quorum)
    for name in (0, 1):
        options = (f"--quorum={quorum}", f"--group={1 - name}", f"--data-dir=machine-{name}")
        pool.launchers[name] = workspace.start_command(
            "run", *options, "--standbys=0", *create_program_command()
        )
    wait_for_steps(quorum, 0, 1)
    for name in (0, 1):
        pool.kill_machine(name)
    for name in (0, 1):
        pool.start_machine(name)
    assert [pool.wait_for_state(name, "training").position for name in (0, 1)] == [1, 0]


def test_machine_with_another_shape_or_a_used_directory_is_refused(workspace):
    pool = start_pool(workspace, 2, 1, 0)
    first = pool.launchers[0]
    for name, option, text in (
        (2, "--members-per-machine=2", "but the pool has --group-size=1 --members-per-machine=1"),
        (0, "--standbys=0", "another launcher uses --data-dir=machine-0"),
    ):
        launcher = pool.start_machine(name, option)
        assert launcher.wait_for_exit() == ExitCode.CONFIGURATION and text in launcher.stderr
    assert first.process.poll() is None


@pytest.mark.parametrize(
    ("options", "text"),
    [
        ("--pool", "--pool needs --quorum and --data-dir"),
        ("--health-check=true", "needs --pool"),
        ("POOL --group=1", "--pool excludes --group"),
        ("POOL --group-size=4 --members-per-machine=3", "neither a divisor nor a multiple"),
        ("POOL --group-size=2 --members-per-machine=1 --restart-scope=rank", "whole groups"),
    ],
)
def test_contradictory_options_are_refused(workspace, options, text):
    arguments = options.replace("POOL", "--pool --quorum=127.0.0.1:1 --data-dir=data").split()
    result = workspace.run_command(
        "run", *arguments, "--", "true", exit_code=ExitCode.CONFIGURATION
    )
    assert text in result.stderr


@pytest.mark.parametrize("has_reported", [False, True])
def test_launchers_stay_if_a_sibling_stops_while_the_service_is_paused(workspace, has_reported):
    """No service drains the group, so rank 0 gets SIGTERM and releases rank 1."""
    service, quorum = workspace.start_service(1, "--heartbeat-timeout=60")
    pool = Pool(workspace, quorum, 3, "--max-restarts=0", blocked_rank=None if has_reported else 2)
    for name in range(3):
        pool.start_machine(name)
    for launcher in pool.launchers.values():
        launcher.wait_for_matches("started rank")
    stopped_name = pool.find_name(0)
    stopped, sibling = pool.launchers[stopped_name], pool.launchers[pool.find_name(1)]
    if has_reported:
        wait_for_steps(quorum, 0)
    else:
        sibling.wait_for_matches(r"waits for its ranks \[2\]")
    service.process.send_signal(signal.SIGSTOP)
    try:
        stopped.process.terminate()
        assert stopped.wait_for_exit() == 128 + signal.SIGTERM
        wait_for_result(
            lambda: "restarting" in sibling.stderr or sibling.process.poll() is not None,
            "the sibling's reaction",
        )
    finally:
        service.process.send_signal(signal.SIGCONT)
    assert sibling.process.poll() is None
    pool.start_machine(stopped_name)
    sibling.wait_for_matches("started rank", 2)
    if has_reported:
        wait_for_steps(quorum, 0)
    assert all(each.process.poll() is None for each in pool.launchers.values())


def test_launcher_stays_if_its_group_is_evicted_repeatedly_before_step_0(workspace):
    _, quorum = workspace.start_service(2, "--heartbeat-timeout=60")
    pool = Pool(workspace, quorum, 2)
    sibling = pool.start_machine(0)
    for name in range(1, MAX_START_FAILURES_OF_ALL + 2):
        stopped = pool.start_machine(name)
        sibling.wait_for_matches("started rank", name)
        stopped.wait_for_matches("stalled for")
        stopped.process.terminate()
        stopped.wait_for_exit()
    assert sibling.process.poll() is None


def test_spare_replaces_a_machine_whose_drained_group_stalls_the_job(workspace):
    _, quorum = workspace.start_service(4, "--min-replicas=4", "--heartbeat-timeout=10")
    pool = Pool(workspace, quorum, 1, "--members-per-machine=2")
    for name in range(3):
        pool.start_machine(name)
    wait_for_steps(quorum, *range(4))
    drained, spare = pool.find_name(1), pool.find_name(None)
    pool.run_command("drain", 3, "--force")
    assert pool.wait_for_state(spare, "training").position == 1
    wait_for_steps(quorum, *range(4))
    pool.wait_for_state(drained, "spare")
