"""What the kernel knows about a connection while another thread is blocked on it."""

import socket
import struct
import sys
from contextlib import suppress
from typing import NamedTuple

_TCP_INFO = struct.Struct("=24xI24xI64xQ16xI")
"""Linux's tcpi_unacked, tcpi_last_data_recv, tcpi_bytes_acked and tcpi_notsent_bytes."""


class TcpProgress(NamedTuple):
    unacknowledged_segment_count: int
    last_receive_age_ms: int
    acknowledged_bytes: int
    unsent_bytes: int


def read_tcp_progress(connection: socket.socket | None) -> TcpProgress | None:
    """Return None for a closed connection, and on other systems than Linux."""
    with suppress(OSError, struct.error):
        if connection is not None and sys.platform == "linux":
            info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
            return TcpProgress(*_TCP_INFO.unpack(info))
    return None
