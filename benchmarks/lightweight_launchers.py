"""Many launchers in one process: their real clients of the service, but no member processes.

Each stands for one machine with one rank. It watches the status, keeps a rendezvous connection if
its group has several ranks, and takes part in the election of the exporter if it has rank 0.
The process prints one JSON line per REPORT_SECONDS.
"""

import argparse
import asyncio
import gc
import json
import os
import random
import socket
import struct
import time
from contextlib import closing, suppress

import uvloop

from epochfence.launcher.exports import wait_for_election
from epochfence.launcher.rendezvous import RendezvousClient
from epochfence.launcher.watcher import StatusWatcher
from epochfence.protocol.records import Address, parse_addresses
from epochfence.testing.lightweight import GC_THRESHOLD, parse_group_range
from epochfence.transport.credentials import Credentials
from epochfence.transport.handshake import RESPONSE, Channel, get_requested_channel, load_token
from epochfence.transport.sockets import LISTEN_BACKLOG, enable_keepalive, raise_file_limit

REPORT_SECONDS = 0.25
PACKET_HEADER_BYTES = 66
"""Ethernet, IPv4, and TCP with timestamps."""
CLOSING_PACKET_COUNT = 2
TCP_COUNTERS = struct.Struct("=120xQQII")
"""Linux's tcpi_bytes_acked, tcpi_bytes_received, tcpi_segs_out and tcpi_segs_in."""


def count_wire_bytes(connection: socket.socket) -> int:
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_COUNTERS.size)
    sent_bytes, received_bytes, sent_count, received_count = TCP_COUNTERS.unpack(info)
    return sent_bytes + received_bytes + PACKET_HEADER_BYTES * (sent_count + received_count)


async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with closing(writer), suppress(OSError):
        while (data := await reader.read(1 << 16)) and not writer.is_closing():
            writer.write(data)


class CountingRelay:
    """Counts both directions, with handshakes, acknowledgements and keepalive packets."""

    def __init__(self, service: Address) -> None:
        self._service = service
        self._connections: set[socket.socket] = set()
        self._closed_bytes = 0

    def count_bytes(self) -> int:
        return self._closed_bytes + sum(map(count_wire_bytes, self._connections))

    async def relay_client(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        # The duplicate keeps the kernel's counters readable after the transport has closed.
        connection = socket.socket(fileno=os.dup(writer.get_extra_info("socket").fileno()))
        self._connections.add(connection)
        with closing(writer), suppress(OSError, EOFError):
            upstream = await asyncio.open_connection(self._service.host, self._service.port)
            with closing(upstream[1]):
                downstream = asyncio.create_task(copy_stream(upstream[0], writer))
                upstream[1].write(response := await reader.readexactly(RESPONSE.size))
                if get_requested_channel(response) == Channel.RENDEZVOUS:
                    enable_keepalive(connection)  # As the service does.
                await asyncio.gather(downstream, copy_stream(reader, upstream[1]))
        with connection:
            self._connections.remove(connection)
            self._closed_bytes += count_wire_bytes(connection)
            self._closed_bytes += CLOSING_PACKET_COUNT * PACKET_HEADER_BYTES


async def run_launcher(
    watcher: StatusWatcher,
    group: int,
    rank: int,
    options: argparse.Namespace,
    started: list[StatusWatcher],
) -> None:
    group_size = options.group_size
    await asyncio.sleep(random.uniform(0, options.start_seconds))
    watcher.watch_groups([group])
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(watcher.watch_status())
        while watcher.status is None:
            await asyncio.sleep(REPORT_SECONDS)
        if group_size > 1:
            rendezvous = RendezvousClient(group, rank, group_size)
            tasks.create_task(rendezvous.maintain_connection(watcher.locator, watcher.credentials))
            await rendezvous.join_round(Address("127.0.0.1", 0))
        started.append(watcher)
        while rank == 0:
            await wait_for_election(watcher, group)
            await asyncio.sleep(watcher.refresh_seconds)


async def run_launchers(options: argparse.Namespace) -> None:
    quorum = parse_addresses(os.environ["EPOCHFENCE_QUORUM"])
    relay = CountingRelay(quorum[0])
    if options.count_traffic:
        server = await asyncio.start_server(
            relay.relay_client, "127.0.0.1", 0, backlog=LISTEN_BACKLOG
        )
        quorum = (Address(*server.sockets[0].getsockname()),)
    started: list[StatusWatcher] = []
    async with asyncio.TaskGroup() as tasks:
        for group in options.groups:
            for rank in range(options.group_size):
                watcher = StatusWatcher(quorum, Credentials(load_token()))
                tasks.create_task(run_launcher(watcher, group, rank, options, started))
        while True:
            await asyncio.sleep(REPORT_SECONDS)
            if len(started) == len(options.groups) * options.group_size:
                status_age = time.monotonic() - min(watcher.requested_at for watcher in started)
                report = {"time": time.time(), "oldest_status_time": time.time() - status_age}
                print(json.dumps({**report, "wire_bytes": relay.count_bytes()}), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--groups", type=parse_group_range, required=True, metavar="FIRST-LAST")
    parser.add_argument("--group-size", type=int, default=1)
    parser.add_argument("--start-seconds", type=float, default=2.0, help="the spread of the starts")
    parser.add_argument("--count-traffic", action="store_true", help="connect through a relay")
    arguments = parser.parse_args()
    raise_file_limit()
    gc.set_threshold(GC_THRESHOLD)
    uvloop.run(run_launchers(arguments))
