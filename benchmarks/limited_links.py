"""Test hosts in network namespaces, on one bridge, with links that tc limits in both directions."""

import ctypes
import os
import subprocess
import sys

BRIDGE_HOST = "198.18.0.254"
NAMESPACE_VARIABLE = "BENCHMARK_NAMESPACE"
MTU_BYTES = 9000
PAYLOAD_FRACTION = (MTU_BYTES - 52) / (MTU_BYTES + 14)
"""The share of the link that remains after the Ethernet, IP and TCP headers."""


def run_commands(text: str) -> None:
    subprocess.run(["sh", "-ec", text], check=True)


def restart_in_private_network() -> None:
    """Run this program again in new namespaces, which vanish with it, and create the bridge."""
    if NAMESPACE_VARIABLE not in os.environ:
        environment = {**os.environ, NAMESPACE_VARIABLE: "bridge"}
        os.execvpe("unshare", ["unshare", "-rnm", sys.executable, *sys.argv], environment)
    run_commands(f"""
        mount -t tmpfs none /run
        ip link set lo up
        ip link add br0 mtu {MTU_BYTES} up type bridge
        ip address add {BRIDGE_HOST}/24 dev br0""")


def get_host_address(index: int) -> str:
    return f"198.18.0.{index + 1}"


def create_hosts(count: int) -> None:
    for index in range(count):
        run_commands(f"""
            ip netns add n{index}
            ip link add v{index} type veth peer name eth0 netns n{index}
            ip link set v{index} master br0 mtu {MTU_BYTES} up
            ip -n n{index} link set eth0 mtu {MTU_BYTES} up
            ip -n n{index} link set lo up
            ip -n n{index} address add {get_host_address(index)}/24 dev eth0""")


def limit_links(count: int, megabits: float, queue_ms: float = 20) -> None:
    limit = f"root tbf rate {megabits}mbit burst 128kb latency {queue_ms}ms"
    for index in range(count):
        run_commands(f"""
            tc qdisc replace dev v{index} {limit}
            tc -n n{index} qdisc replace dev eth0 {limit}""")


def get_payload_rate(megabits: float) -> float:
    """Return the TCP payload bytes per second of a link."""
    return megabits * 1e6 / 8 * PAYLOAD_FRACTION


def enter_host(index: int) -> None:
    """Move the calling thread, and the threads that it starts, to host `index`."""
    descriptor = os.open(f"/run/netns/n{index}", os.O_RDONLY)
    if ctypes.CDLL(None, use_errno=True).setns(descriptor, 0):
        raise OSError(ctypes.get_errno(), f"cannot enter the namespace of host {index}")
    os.close(descriptor)
