"""In a large job, launchers tell the ranks where their leader listens."""

import socket
import sys
from pathlib import Path

from launcher.commands import create_program_command, wait_for_steps

from epochfence.launcher.environment import reserve_port
from epochfence.testing.cluster import Cluster

COMMAND = [sys.executable, "-m", "epochfence.testing.lightweight", "--groups=0"]


def test_rank_joins_its_leader_without_reaching_the_service(tmp_path):
    with (
        reserve_port(None) as leader_socket,
        reserve_port(None) as closed_socket,
        Cluster(tmp_path, group_count=1, group_size=2) as cluster,
    ):
        leader, rank = (
            cluster.create_member(0, index, command=[*COMMAND, f"--ranks={index}"])
            for index in range(2)
        )
        for node in (leader, rank):
            node.environment["EPOCHFENCE_LEADER_PORT"] = str(leader_socket.getsockname()[1])
        rank.environment["EPOCHFENCE_LEADER_HOST"] = leader.address.host
        rank.environment["EPOCHFENCE_QUORUM"] = f"127.0.0.1:{closed_socket.getsockname()[1]}"
        cluster.start(*cluster.services, leader)
        cluster.wait_until(lambda status: status.group_details[0].state == "starting")
        cluster.start(rank)
        assert cluster.wait_for_step(3).groups == (0,)


def test_launcher_reserves_one_port_per_leader(workspace):
    options = ("--groups=3", "--group-size=4", "--listen=127.0.0.1:0")
    launcher = workspace.start_command(
        "run", *options, *create_program_command(), EPOCHFENCE_AGGREGATOR_FAN_OUT=1
    )
    wait_for_steps(launcher.wait_for_address(), 0, 1, 2)
    ports = set()
    for event in workspace.get_events("started"):
        entries = Path(f"/proc/{event.pid}/environ").read_text().split("\0")
        (port,) = (e.partition("=")[2] for e in entries if e.startswith("EPOCHFENCE_LEADER_PORT="))
        ports.add((event.group, int(port)))
    assert len(ports) == len({port for _, port in ports}) == 3
    for _, port in ports:
        with socket.create_connection(("127.0.0.1", port), timeout=60) as connection:
            assert connection.recv(8) == b"EPOCHFNC"
