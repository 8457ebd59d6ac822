"""Measures one machine's memory, disk and network, as the limits for reference_deployment.py.

    python benchmarks/machine_limits.py DIRECTORY --hosts A B C --machine-index I

Start it on all machines together, since they load the network at the same time, as an all-reduce
does. The traffic is bare TCP without encryption.
"""

import argparse
import os
import socket
import tempfile
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
import xxhash

LIMITS_FILE_NAME = "limits.json"
BLOCK_BYTES = 4 << 20
MAX_PEER_COUNT = 8
TIMEOUT_SECONDS = 120.0


class MachineLimits(msgspec.Struct, frozen=True):
    """Rates are bytes per second. Those of the memory use all cores."""

    core_count: int
    first_touch_rate: float
    copy_rate: float
    hash_rate: float
    synced_write_rate: float
    network_rate: float
    """In each direction at once."""


def time_threads(function: Callable, items: Iterable, thread_count: int) -> float:
    started_at = time.perf_counter()
    with ThreadPoolExecutor(thread_count) as pool:
        list(pool.map(function, items))
    return time.perf_counter() - started_at


def measure_disk(directory: Path, byte_count: int) -> float:
    block = os.urandom(BLOCK_BYTES)
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        started_at = time.perf_counter()
        written_bytes = sum(file.write(block) for _ in range(byte_count // BLOCK_BYTES))
        os.fdatasync(file.fileno())
        return written_bytes / (time.perf_counter() - started_at)


def connect_peer(address: tuple[str, int]) -> socket.socket:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            return socket.create_connection(address, TIMEOUT_SECONDS)
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def measure_network(hosts: list[str], index: int, port: int, byte_count: int) -> float:
    """Send to the next machines and receive from the previous ones. The first pass is untimed."""
    peer_count = min(MAX_PEER_COUNT, len(hosts) - 1)
    block_count = byte_count // peer_count // BLOCK_BYTES
    with socket.create_server((hosts[index], port)) as server:
        server.settimeout(TIMEOUT_SECONDS)
        peers = [hosts[(index + offset + 1) % len(hosts)] for offset in range(peer_count)]
        outgoing = [connect_peer((host, port)) for host in peers]
        incoming = [server.accept()[0] for _ in peers]

    def transfer_blocks(connection: socket.socket) -> None:
        block = bytearray(BLOCK_BYTES)
        for _ in range(block_count):
            if connection in outgoing:
                connection.sendall(block)
            elif connection.recv_into(block, BLOCK_BYTES, socket.MSG_WAITALL) < BLOCK_BYTES:
                raise ConnectionError(f"{connection.getpeername()} closed its connection")

    for _ in range(2):
        seconds = time_threads(transfer_blocks, outgoing + incoming, 2 * peer_count)
    return peer_count * block_count * BLOCK_BYTES / seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--hosts", nargs="+", required=True, help="two or more")
    parser.add_argument("--machine-index", type=int, required=True)
    parser.add_argument("--port", type=int, default=9600)
    parser.add_argument("--data-dir", type=Path, help="on the job's disk; default: DIRECTORY")
    parser.add_argument("--memory-mib", type=int, default=4096)
    parser.add_argument("--transfer-mib", type=int, default=2048, help="for the disk and the link")
    options = parser.parse_args()
    options.directory.mkdir(parents=True, exist_ok=True)
    core_count, transfer_bytes = len(os.sched_getaffinity(0)), options.transfer_mib << 20
    memory = np.empty(((options.memory_mib << 20) // BLOCK_BYTES // 2, 2, BLOCK_BYTES), np.uint8)
    limits = MachineLimits(
        core_count,
        memory.nbytes / time_threads(lambda pair: pair.fill(1), memory, core_count),
        memory.nbytes / 2 / time_threads(lambda pair: np.copyto(*pair), memory, core_count),
        memory.nbytes / time_threads(xxhash.xxh3_128_digest, memory, core_count),
        measure_disk(options.data_dir or options.directory, transfer_bytes),
        measure_network(options.hosts, options.machine_index, options.port, transfer_bytes),
    )
    (options.directory / LIMITS_FILE_NAME).write_bytes(content := msgspec.json.encode(limits))
    print(content.decode())


if __name__ == "__main__":
    main()
