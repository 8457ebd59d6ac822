"""The standbys that `epochfence run` starts. Each launcher stands for a machine."""

import os
import signal
from contextlib import ExitStack, closing, suppress

import pytest
from jobs.support import wait_for_result
from launcher.commands import create_program_command, is_alive, wait_for_steps

from epochfence.launcher.environment import reserve_port
from epochfence.launcher.placement import LauncherPosition, find_standby_index
from epochfence.protocol.records import parse_addresses
from epochfence.protocol.service_messages import GetStatus
from epochfence.transport.client import ServiceConnection, fetch_status


@pytest.fixture
def addresses():
    with ExitStack() as stack:
        ports = [stack.enter_context(reserve_port(None)).getsockname()[1] for _ in range(3)]
        yield [f"127.0.0.1:{port}" for port in ports]


def start_machine(workspace, index, quorum, group_size=1, **program):
    return workspace.start_command(
        "run",
        *("--groups=3", f"--group-size={group_size}", f"--data-dir=machine-{index}"),
        *(f"--quorum={','.join(quorum)}", f"--listen={quorum[0]}"),
        *(f"--launcher-index={index}", f"--launcher-count={3 * group_size}"),
        *create_program_command(**program),
    )


def wait_for_standbys(address):
    def find_standbys():
        standbys = fetch_status(parse_addresses(address)).standbys
        return ",".join(standbys) if len(standbys) == 2 else None

    return wait_for_result(find_standbys, "two standbys")


def signal_machine(launcher, number):
    for pid in filter(is_alive, (launcher.process.pid, *launcher.get_child_pids())):
        with suppress(ProcessLookupError):
            os.kill(pid, number)


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_group_on_two_machines_restarts_after_the_loss_of_the_first_machine(
    workspace, addresses, number
):
    launchers = [start_machine(workspace, i, addresses[:1], group_size=2) for i in range(6)]
    wait_for_steps(addresses[0], 0, 1, 2)
    standbys = wait_for_standbys(addresses[0])
    for launcher in launchers:
        launcher.wait_for_matches(r"standbys of the quorum service: \S+, \S+")
    signal_machine(launchers[0], number)
    wait_for_steps(standbys, 1, 2)
    assert len(workspace.get_events("started")) == 6

    os.kill(workspace.wait_for_event("started", group=2, rank=1).pid, signal.SIGKILL)
    workspace.wait_for_event("started", group=2, rank=0, restart_count=1)
    wait_for_steps(standbys, 1, 2)


def test_replacement_of_the_first_machine_rejoins(workspace, addresses):
    launchers = [start_machine(workspace, index, addresses[:1]) for index in range(3)]
    before = wait_for_steps(addresses[0], 0, 1, 2)
    standbys = wait_for_standbys(addresses[0])
    for launcher in launchers:
        launcher.wait_for_matches("standbys of the quorum service")
    signal_machine(launchers[0], signal.SIGKILL)
    wait_for_steps(standbys, 1, 2)
    (workspace.directory / "machine-0").rename(workspace.directory / "lost")
    start_machine(workspace, 0, addresses[:1])
    assert wait_for_steps(standbys, 0, 1, 2).job_id == before.job_id


def test_bare_majority_continues_after_a_crash_under_its_launcher(workspace, addresses):
    launchers = [start_machine(workspace, index, addresses) for index in range(3)]
    quorum = ",".join(addresses)
    wait_for_steps(quorum, 0, 1, 2)
    signal_machine(launchers[2], signal.SIGKILL)
    before = wait_for_steps(quorum, 0, 1)
    os.kill(int(launchers[1].wait_for_matches(r"rank 0 \(pid (\d+)")[0]), signal.SIGKILL)
    wait_for_result(lambda: wait_for_steps(quorum, 0, 1).epoch > before.epoch, "the readmission")


def test_job_resumes_without_its_first_machine_by_the_command_in_the_status(workspace, addresses):
    launchers = [start_machine(workspace, index, addresses) for index in range(3)]
    quorum = ",".join(addresses)
    before = wait_for_steps(quorum, 0, 1, 2)
    for launcher in launchers:
        signal_machine(launcher, signal.SIGKILL)
    for index in (1, 2):
        start_machine(workspace, index, addresses)

    def has_advice():
        with suppress(OSError):
            return "recover --take-over" in fetch_status(parse_addresses(quorum)).stall_reason
        return False

    wait_for_result(has_advice, "the manual command")
    assert (
        "recover --take-over"
        in workspace.run_command("status", "--json", "--quorum", quorum).stdout
    )
    workspace.run_command("recover", "--take-over", "--quorum", quorum)

    def has_both_reports():
        status = fetch_status(parse_addresses(quorum))
        return status.stall_kind == "recovering" and "2 of 3 groups" in status.stall_reason

    wait_for_result(has_both_reports, "the reports of a bare majority")
    workspace.run_command("recover", "--force", "--yes", "--quorum", quorum)
    after = wait_for_steps(quorum, 1, 2)
    assert after.job_id.startswith(f"{before.job_id}-r") and after.saved_step > before.saved_step


def test_launcher_starts_its_group_while_only_a_standby_that_knows_the_job_answers(
    workspace, addresses
):
    launchers = [start_machine(workspace, index, addresses) for index in range(3)]
    wait_for_steps(",".join(addresses), 0, 1, 2)
    standby = parse_addresses(addresses[2])
    wait_for_standbys(addresses[0])

    def get_standby_job_id():
        with closing(ServiceConnection(standby[0], "")) as connection:
            connection.send_message(GetStatus())
            return connection.receive_message(10).job_id

    wait_for_result(get_standby_job_id, "the job id on the standby")
    for launcher in launchers[:2]:
        signal_machine(launcher, signal.SIGSTOP)
    for launcher in launchers[:2]:
        signal_machine(launcher, signal.SIGKILL)
    options = (f"--quorum={addresses[2]}", "--group=1", "--standbys=0", "--data-dir=machine-1")
    launcher = workspace.start_command("run", *options, *create_program_command())
    launcher.wait_for_matches("group 1: started rank 0")


def test_job_goes_on_without_a_standby_that_cannot_start(workspace, addresses):
    (workspace.directory / "machine-1").mkdir()
    (workspace.directory / "machine-1" / "standby-1").touch()
    launchers = [start_machine(workspace, index, addresses[:1]) for index in range(3)]
    launchers[1].wait_for_matches("continuing without a standby")
    wait_for_steps(addresses[0], 0, 1, 2)
    (workspace.directory / "machine-1" / "standby-1").unlink()
    launchers[1].wait_for_matches("standby: listening on")


@pytest.mark.parametrize(
    ("position", "groups", "expected"),
    [
        (LauncherPosition(0), (), None),
        (LauncherPosition(2), (), 2),
        (LauncherPosition(3), (), None),
        (LauncherPosition(0), (1, 5), 1),
        (LauncherPosition(1, local_index=1, machine_index=0), (), None),
        (LauncherPosition(8, local_index=0, machine_index=1), (), 1),
        (LauncherPosition(9, local_index=1, machine_index=1), (), None),
    ],
)
def test_one_launcher_of_each_of_two_machines_runs_a_standby(position, groups, expected):
    assert find_standby_index(position, groups, 2) == expected
