"""What the kernel knows about a connection while another thread is blocked on it."""

import socket
import struct
import sys
from contextlib import suppress
from typing import NamedTuple

_TCP_INFO = struct.Struct("=24xI24xI28xI32xQQ8xII")
"""Linux's tcpi_unacked, tcpi_last_data_recv, tcpi_advmss, tcpi_bytes_acked, tcpi_bytes_received,
tcpi_notsent_bytes and tcpi_min_rtt."""
_BUSY_TIME = struct.Struct("=168xQ")
"""This is tcpi_busy_time, in microseconds."""


class TcpProgress(NamedTuple):
    unacknowledged_segment_count: int
    last_receive_age_ms: int
    max_segment_bytes: int
    """The interface's limit. TCP_MAXSEG and tcpi_rcv_mss start lower, and then grow to it."""
    acknowledged_bytes: int
    received_bytes: int
    unsent_bytes: int
    min_round_trip_us: int


def read_tcp_progress(connection: socket.socket | None) -> TcpProgress | None:
    """Return None for a closed connection, and on other systems than Linux."""
    with suppress(OSError, struct.error):
        if connection is not None and sys.platform == "linux":
            info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
            return TcpProgress(*_TCP_INFO.unpack(info))
    return None


def read_busy_seconds(connection: socket.socket) -> float | None:
    """Return for how long the connection has had unacknowledged data, if the kernel counts it."""
    with suppress(OSError, struct.error):
        if sys.platform == "linux":
            info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _BUSY_TIME.size)
            return float(_BUSY_TIME.unpack(info)[0]) / 1e6
    return None


def count_queued_connections(listener: socket.socket) -> int:
    """Return the length of the accept queue, which Linux reports as tcpi_unacked."""
    progress = read_tcp_progress(listener)
    return progress.unacknowledged_segment_count if progress else 0
