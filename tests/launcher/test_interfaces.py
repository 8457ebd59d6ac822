"""`--interfaces` gives each member of a machine its own link. As a script, this runs the job."""

import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from epochfence import ConfigurationError, Replica
from epochfence.member.settings import load_settings

STEP_COUNT = 8
GRADIENT_BYTES = (1 << 20, 4 << 20)
"""By rank, so that each interface's traffic reveals its member."""
SUBNETS = {"shared": "198.18.0", "separate": "198.18.1"}
"""Of the second interfaces."""


def train_member() -> None:
    rank = int(os.environ["EPOCHFENCE_RANK"])
    gradients = {"weights": np.ones(GRADIENT_BYTES[rank] // 4, np.float32)}
    state = {"total": np.zeros(1)}

    def apply_update(state, gradients, _step_index):
        state["total"] += gradients["weights"][-1]

    with Replica(state, apply_update) as replica:
        for _ in replica.iter_steps(STEP_COUNT):
            replica.submit_gradients(gradients)
    assert state["total"][0] == STEP_COUNT


def run_job(directory: Path, subnet: str) -> None:
    """Print the bytes that eth0 and eth1 of the first host have sent and received."""
    import limited_links

    limited_links.restart_in_private_network()
    limited_links.create_hosts(2)
    launchers = []
    for host in range(2):
        address = f"{subnet}.{101 + host}"
        limited_links.run_commands(f"""
            ip link add w{host} master br0 up type veth peer name eth1 netns n{host}
            ip -n n{host} link set eth1 up
            ip -n n{host} address add {address}/24 dev eth1
            ip -n n{host} rule add from {address} table 1
            ip -n n{host} route add {subnet}.0/24 dev eth1 table 1
            ip netns exec n{host} sh -c 'echo 1 > /proc/sys/net/ipv4/conf/all/arp_ignore'""")
    quorum = f"{limited_links.get_host_address(0)}:29510"
    service_options = [f"--listen={quorum}", "--min-replicas=2", "--heartbeat-timeout=30"]
    for host, options in enumerate([service_options, []]):
        command = [
            "ip", "netns", "exec", f"n{host}", sys.executable, "-m", "epochfence", "run",
            "--interfaces=eth0,eth1", "--groups=2", "--group-size=2", "--run-id=interfaces",
            "--launcher-count=2", f"--launcher-index={host}", f"--data-dir={directory / str(host)}",
            f"--quorum={quorum}", *options, "--", sys.executable, __file__,
        ]  # fmt: skip
        environment = {**os.environ, "EPOCHFENCE_TOKEN": "the-token-of-this-test"}
        launchers.append(subprocess.Popen(command, env=environment, stdout=sys.stderr))
    try:
        assert [launcher.wait(100) for launcher in launchers] == [0, 0]
    finally:
        for launcher in launchers:
            launcher.kill()
    for name in ("eth0", "eth1"):
        (link,) = json.loads(
            subprocess.check_output(["ip", "-n", "n0", "-j", "-s", "link", "show", name])
        )
        print(*(link["stats64"][direction]["bytes"] for direction in ("tx", "rx")))


@pytest.mark.parametrize("subnet", SUBNETS)
def test_interfaces_carry_the_traffic_of_one_local_rank_each(tmp_path, subnet):
    from jobs.namespaces import run_in_private_network

    output = run_in_private_network(Path(__file__), tmp_path, SUBNETS[subnet])
    for line, gradient_bytes in zip(output.splitlines(), GRADIENT_BYTES, strict=True):
        for byte_count in map(int, line.split()):
            assert 1 <= byte_count / (STEP_COUNT * gradient_bytes) < 2


def test_unknown_interface_is_refused_with_the_names_that_exist():
    with pytest.raises(ConfigurationError, match=r"no interface 'eth99' .* only lo"):
        load_settings(quorum="127.0.0.1:1", group=0, interfaces="lo,eth99")
    command = [sys.executable, "-m", "epochfence", "run", "--interfaces=eth99", "--", "true"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode and "--interfaces='eth99' is invalid" in result.stderr


if __name__ == "__main__":
    run_job(Path(sys.argv[1]), sys.argv[2]) if sys.argv[1:] else train_member()
