"""Blocking sockets that carry frames and bulk data, on a thread each."""

import socket
import struct

from epochfence.errors import ProtocolError
from epochfence.transport.framing import (
    HEADER,
    MAX_FRAME_BYTES,
    FrameParser,
    MessageT,
    encode_frame,
)
from epochfence.transport.stream import receive_exactly, send_bytes


def set_kernel_timeout(connection: socket.socket, option: int, seconds: float) -> None:
    timeval = struct.pack("ll", *divmod(round(seconds * 1e6), 1_000_000))
    connection.setsockopt(socket.SOL_SOCKET, option, timeval)


def set_kernel_timeouts(connection: socket.socket, receive_seconds: int, send_seconds: int) -> None:
    """Make `connection` blocking, so that a whole chunk takes one call and one GIL release."""
    connection.settimeout(None)
    set_kernel_timeout(connection, socket.SO_RCVTIMEO, receive_seconds)
    set_kernel_timeout(connection, socket.SO_SNDTIMEO, send_seconds)


def send_frame(connection: socket.socket, message: object, limit: int = MAX_FRAME_BYTES) -> None:
    send_bytes(connection, encode_frame(message, limit))


def receive_frame(connection: socket.socket, record_type: type[MessageT], limit: int) -> MessageT:
    header = receive_exactly(connection, HEADER.size)
    length = HEADER.unpack(header)[0]
    if length > limit:
        raise ProtocolError(f"frame length {length} exceeds the limit {limit}")
    parser: FrameParser[MessageT] = FrameParser(record_type)
    next(parser.parse_messages(header), None)  # Verifies `length` before it is waited for.
    return next(parser.parse_messages(receive_exactly(connection, length)))


def shut_down(connection: socket.socket) -> None:
    """Wake every thread that is blocked on `connection`."""
    try:
        connection.shutdown(socket.SHUT_RDWR)
    except OSError:
        return
