"""Limits a member's chunk traffic in its own process, for more groups than one proxy can carry."""

import os
import socket
import threading
import time
from collections.abc import Callable
from typing import Any

from epochfence.healing.exchange import Exchange
from epochfence.healing.server import ChunkServer
from epochfence.testing.chaos.agent import Agent, replace_attribute
from epochfence.testing.chaos.fault_schema import LimitChunkRate
from epochfence.transport.encryption import get_decryptor, get_encryptor
from epochfence.transport.stream import receive_buffers, send_buffers

SLICE_BYTES = 32 << 10
"""Concurrent responses alternate in slices, as TCP connections share a link."""
BURST_SECONDS = 0.02
"""Compensates for a thread that wakes late."""


class _Link:
    """One direction of a member's link."""

    def __init__(self, agent: Agent) -> None:
        self._agent = agent
        self._lock = threading.Lock()
        self._busy_until = 0.0

    def transfer_slice(self, transfer: Callable[[int], int], byte_count: int) -> int:
        """Call `transfer` with a byte limit, and wait until the link has adopted its result."""
        if (fault := self._agent.apply_fault(LimitChunkRate)) is None:
            return transfer(byte_count)
        byte_count = transfer(min(byte_count, SLICE_BYTES))
        with self._lock:
            started_at = max(self._busy_until, time.monotonic() - BURST_SECONDS)
            ready_at = self._busy_until = started_at + byte_count / fault.bytes_per_second
        time.sleep(max(0.0, ready_at - time.monotonic()))
        return byte_count


class _LimitedCiphers:
    """Has the methods of `connection`'s ciphers that carry chunks."""

    def __init__(self, connection: socket.socket, link: _Link) -> None:
        self._connection, self._link = connection, link
        self.encrypt_bytes = getattr(get_encryptor(connection), "encrypt_bytes", None)
        self.set_cache_bypass = getattr(get_decryptor(connection), "set_cache_bypass", None)

    def send_buffers(
        self, _: object, views: list[memoryview], flags: int, *_deadline: float
    ) -> int:
        return self._link.transfer_slice(
            lambda limit: send_buffers(self._connection, [views[0][:limit]], flags), len(views[0])
        )

    def receive_buffers(self, _: object, views: list[memoryview], flags: int) -> int:
        return self._link.transfer_slice(
            lambda limit: receive_buffers(self._connection, [views[0][:limit]], flags),
            len(views[0]),
        )


class _LimitedSocket:
    """Has the socket methods that carry chunks."""

    def __init__(self, connection: socket.socket, link: _Link) -> None:
        self.fileno, self.sendall = connection.fileno, connection.sendall
        self.setsockopt = connection.setsockopt
        self._limited = _LimitedCiphers(connection, link)
        self.encryptor = self.decryptor = get_encryptor(connection) and self._limited

    def sendmsg(self, views: list[memoryview], _: tuple[()], flags: int) -> int:
        return self._limited.send_buffers(self, views, flags)

    def recvmsg_into(self, views: list[memoryview], _: int, flags: int) -> tuple[int]:
        return (self._limited.receive_buffers(self, views, flags),)


def limit_chunk_rate(agent: Agent) -> None:
    uplink, downlink, send_file = _Link(agent), _Link(agent), os.sendfile

    def wrap_method(method: Callable[..., None], link: _Link) -> Callable[..., None]:
        def call_method(owner: object, connection: socket.socket, *arguments: Any) -> None:
            is_limited = agent.apply_fault(LimitChunkRate)
            method(
                owner, _LimitedSocket(connection, link) if is_limited else connection, *arguments
            )

        return call_method

    def send_file_slice(target: int, source: int, offset: int, byte_count: int) -> int:
        return uplink.transfer_slice(
            lambda limit: send_file(target, source, offset, limit), byte_count
        )

    replace_attribute("os.sendfile", send_file_slice)
    replace_attribute(
        "epochfence.healing.server.ChunkServer._send_chunks",
        wrap_method(ChunkServer._send_chunks, uplink),
    )
    replace_attribute(
        "epochfence.healing.exchange.Exchange._receive_chunks",
        wrap_method(Exchange._receive_chunks, downlink),
    )
