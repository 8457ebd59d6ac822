"""Limits a member's chunk traffic in its own process, for more groups than one proxy can carry."""

import socket
import threading
import time
from typing import Any

from epochfence.healing.exchange import Exchange
from epochfence.healing.server import ChunkServer
from epochfence.state import Manifest
from epochfence.testing.chaos.agent import Agent, replace_attribute
from epochfence.testing.chaos.fault_schema import LimitChunkRate

SLICE_BYTES = 32 << 10
"""Concurrent responses alternate in slices, as TCP connections share a link."""


class _Link:
    """One direction of a member's link."""

    def __init__(self, agent: Agent) -> None:
        self._agent = agent
        self._lock = threading.Lock()
        self._busy_until = 0.0

    def wait_for_transmission(self, byte_count: int) -> None:
        if (fault := self._agent.apply_fault(LimitChunkRate)) is None:
            return
        ready_at = time.monotonic()
        for start in range(0, byte_count, SLICE_BYTES):
            seconds = min(SLICE_BYTES, byte_count - start) / fault.bytes_per_second
            with self._lock:
                ready_at = self._busy_until = max(self._busy_until, ready_at) + seconds
            time.sleep(max(0.0, ready_at - time.monotonic()))


def limit_chunk_rate(agent: Agent) -> None:
    """Delay both ends of each response. The delays overlap, so the slower link decides."""
    uplink, downlink = _Link(agent), _Link(agent)
    send_chunks, receive_chunks = ChunkServer._send_chunks, Exchange._receive_chunks

    def send_slowly(
        server: ChunkServer,
        connection: socket.socket,
        manifest: Manifest,
        copies: Any,
        indexes: list[int],
        copy_index: int,
    ) -> None:
        uplink.wait_for_transmission(sum(map(manifest.get_chunk_bytes, indexes)))
        send_chunks(server, connection, manifest, copies, indexes, copy_index)

    def receive_slowly(
        exchange: Exchange, connection: socket.socket, indexes: tuple[int, ...]
    ) -> None:
        if staging := exchange._staging:
            downlink.wait_for_transmission(sum(map(staging.manifest.get_chunk_bytes, indexes)))
        receive_chunks(exchange, connection, indexes)

    replace_attribute("epochfence.healing.server.ChunkServer._send_chunks", send_slowly)
    replace_attribute("epochfence.healing.exchange.Exchange._receive_chunks", receive_slowly)
