"""Tests whether a link between two members carries full-size packets in both directions."""

import asyncio
import socket

from epochfence.errors import RefusedError
from epochfence.protocol.records import Address
from epochfence.transport.connection import Connection
from epochfence.transport.credentials import Token
from epochfence.transport.handshake import Channel
from epochfence.transport.sockets import connect_async

PROBE_TIMEOUT_SECONDS = 1.8
"""The service requests the next probe after 2 s."""
PROBE_PAYLOAD = bytes(10_000)
"""It exceeds a jumbo frame. A handshake alone would pass a link with a wrong MTU."""


async def probe_link(address: Address, token: Token) -> bool:
    """Return whether the member at `address` echoes PROBE_PAYLOAD within the timeout."""
    answers: asyncio.Queue[bytes | None] = asyncio.Queue()
    connection: Connection[bytes] = Connection(
        bytes, answers.put_nowait, lambda: answers.put_nowait(None)
    )
    try:
        async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
            await connection.attach_socket(await connect_async(address, Channel.PROBE, token))
            connection.send_message(PROBE_PAYLOAD)
            return await answers.get() == PROBE_PAYLOAD
    except (OSError, RefusedError):
        return False
    finally:
        connection.close()


async def answer_probe(client: socket.socket) -> None:
    """Take ownership of an authenticated socket of Channel.PROBE."""

    def echo_payload(payload: bytes) -> None:
        connection.send_message(payload)
        connection.close()

    connection: Connection[bytes] = Connection(bytes, echo_payload, lambda: None)
    await connection.attach_client(client)
