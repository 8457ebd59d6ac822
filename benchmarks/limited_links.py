"""Test hosts in network namespaces, on one bridge, with links that tc limits in both directions."""

import ctypes
import os
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from epochfence.transport.sockets import register_socket

ResultT = TypeVar("ResultT")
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


def select_congestion_control(count: int, algorithm: str) -> None:
    for index in range(count):
        run_commands(f"ip -n n{index} route replace 198.18.0.0/24 dev eth0 congctl {algorithm}")


def limit_link(
    index: int, megabits: float, queue_ms: float = 20, *, counts_packets: bool = False
) -> None:
    """With `counts_packets`, a full queue drops small packets too, as most switches do."""
    limit = f"root handle 1: tbf rate {megabits}mbit burst 128kb latency {queue_ms}ms"
    packet_count = round((megabits * queue_ms * 125 + (128 << 10)) / MTU_BYTES)
    for tc, device in (("tc", f"v{index}"), (f"tc -n n{index}", "eth0")):
        run_commands(f"{tc} qdisc replace dev {device} {limit}")
        if counts_packets:
            run_commands(f"{tc} qdisc replace dev {device} parent 1:1 pfifo limit {packet_count}")
    if counts_packets:
        run_commands(f"ip -n n{index} link set eth0 gso_max_segs 1")


def limit_links(
    count: int, megabits: float, queue_ms: float = 20, *, counts_packets: bool = False
) -> None:
    for index in range(count):
        limit_link(index, megabits, queue_ms, counts_packets=counts_packets)


def read_sent_bytes(count: int) -> list[int]:
    """Return the bytes that the bridge has received from each host."""
    rows = (line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    counters = {name.strip(): int(fields.split()[0]) for name, fields in rows}
    return [counters[f"v{index}"] for index in range(count)]


def get_payload_rate(megabits: float) -> float:
    """Return the TCP payload bytes per second of a link."""
    return megabits * 1e6 / 8 * PAYLOAD_FRACTION


def enter_host(index: int) -> None:
    """Move the calling thread, and the threads that it starts, to host `index`."""
    descriptor = os.open(f"/run/netns/n{index}", os.O_RDONLY)
    if ctypes.CDLL(None, use_errno=True).setns(descriptor, 0):
        raise OSError(ctypes.get_errno(), f"cannot enter the namespace of host {index}")
    os.close(descriptor)


def call_on_host(index: int, function: Callable[[], ResultT]) -> ResultT:
    with ThreadPoolExecutor(1, initializer=enter_host, initargs=(index,)) as host:
        return host.submit(function).result()


class HeartbeatProbe:
    """Sends a byte every 100 ms over TCP to host `index`, and records the longest silence."""

    def __init__(self, index: int) -> None:
        self.max_silence_seconds = 0.0
        self._stopped = threading.Event()
        with socket.create_server((BRIDGE_HOST, 0)) as listener:
            receiver = call_on_host(index, lambda: socket.create_connection(listener.getsockname()))
            sender = listener.accept()[0]
        register_socket(sender)
        threading.Thread(target=self._send_bytes, args=(sender,), daemon=True).start()
        threading.Thread(target=self._receive_bytes, args=(receiver,), daemon=True).start()

    def _send_bytes(self, sender: socket.socket) -> None:
        with sender:
            while not self._stopped.wait(0.1):
                sender.send(b"0")

    def _receive_bytes(self, receiver: socket.socket) -> None:
        with receiver:
            last_time = time.monotonic()
            while receiver.recv(4096):
                silence_seconds, last_time = time.monotonic() - last_time, time.monotonic()
                self.max_silence_seconds = max(self.max_silence_seconds, silence_seconds)

    def close(self) -> None:
        self._stopped.set()
