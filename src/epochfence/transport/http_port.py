"""Answers a client that uses another protocol on the dashboard's port."""

import asyncio
import socket

from epochfence.errors import ProtocolError
from epochfence.transport.handshake import MAGIC

MAX_DISCARDED_BYTES = 1 << 16
_TLS_HANDSHAKE_RECORD = b"\x16"


async def check_client_protocol(client: socket.socket, expects_tls: bool) -> None:
    """Wait for the first bytes of `client`, and leave them unread. Raises OSError."""
    loop, readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(client, readable.set)
    try:
        await readable.wait()
    finally:
        loop.remove_reader(client)
    first_bytes = client.recv(len(MAGIC), socket.MSG_PEEK)
    if first_bytes in (b"", MAGIC) or first_bytes.startswith(_TLS_HANDSHAKE_RECORD) != expects_tls:
        client.recv(MAX_DISCARDED_BYTES)  # Closing with unread bytes would reset the connection.
        reason = f"this port serves {'HTTPS' if expects_tls else 'HTTP'} only"
        client.send(f"HTTP/1.0 400 Bad Request\r\n\r\n{reason}\n".encode())
        raise ProtocolError(reason)
