"""The disks of a group that lacks a machine serve their stripes after a power loss."""

import signal

import pytest
from jobs.support import wait_for_result
from launcher.commands import create_program_command, is_alive, wait_for_steps

from epochfence.protocol.records import order_holders, parse_addresses
from epochfence.transport.client import fetch_status

GROUP_COUNT, GROUP_SIZE = 5, 2


def start_launcher(workspace, quorum, group, rank):
    index = group * GROUP_SIZE + rank
    options = (
        *(f"--quorum={quorum}", f"--groups={GROUP_COUNT}", f"--group-size={GROUP_SIZE}"),
        *(f"--launcher-index={index}", f"--launcher-count={GROUP_COUNT * GROUP_SIZE}"),
        *(f"--data-dir=machine-{index}", "--standbys=0"),
    )
    return workspace.start_command("run", *options, *create_program_command())


def start_member(workspace, quorum, group, rank):
    settings = {"quorum": quorum, "group": group, "rank": rank, "group_size": GROUP_SIZE}
    settings |= {"restart_count": 0, "data_dir": f"machine-{group * GROUP_SIZE + rank}"}
    environment = {f"EPOCHFENCE_{name.upper()}": value for name, value in settings.items()}
    return workspace.start_program(*create_program_command()[1:], environment=environment)


def has_repaired_checkpoint(quorum):
    status = fetch_status(parse_addresses(quorum))
    return status.checkpoint_step >= max(epoch.first_step for epoch in status.recent_epochs)


@pytest.mark.parametrize("start_machine", [start_launcher, start_member])
def test_job_resumes_with_every_holder_of_a_chunk_in_an_incomplete_group(workspace, start_machine):
    """Each object has one chunk, and the three groups that hold it each lose a machine."""
    service, quorum = workspace.start_service(
        GROUP_COUNT, "--min-replicas=1", "--heartbeat-timeout=10", "--checkpoint-interval=16"
    )
    members = [(group, rank) for group in range(GROUP_COUNT) for rank in range(GROUP_SIZE)]
    machines = [start_machine(workspace, quorum, *member) for member in members]
    epoch = wait_for_steps(quorum, *range(GROUP_COUNT)).epoch
    wait_for_result(lambda: has_repaired_checkpoint(quorum), "a checkpoint of all groups")
    service.process.send_signal(signal.SIGSTOP)  # It would repair the copies between two kills.
    for machine in machines:
        machine.process.kill()
    pids = [event.pid for event in workspace.get_events("started")]
    wait_for_result(lambda: not any(map(is_alive, pids)), "the exit of all members")
    service.process.send_signal(signal.SIGCONT)
    first, second, third, *others = order_holders(range(GROUP_COUNT))
    for member in set(members) - {(first, 0), (second, 1), (third, 0)}:
        start_machine(workspace, quorum, *member)
    assert wait_for_steps(quorum, *sorted(others)).epoch > epoch
