"""UDP datagrams with an HMAC, for hints to a process that has no connection yet."""

import asyncio
import hmac
import socket
from collections.abc import Iterable
from contextlib import suppress

from epochfence.transport.credentials import stretch_secret

MAX_DATAGRAM_BYTES = 512
TAG_BYTES = 32


def encode_datagram(key: bytes, payload: bytes) -> bytes:
    return hmac.digest(stretch_secret(key), payload, "sha256") + payload


def decode_datagram(key: bytes, datagram: bytes) -> bytes | None:
    """Return the payload, or None if the sender had another `key`."""
    payload = datagram[TAG_BYTES:]
    return payload if hmac.compare_digest(datagram, encode_datagram(key, payload)) else None


def _create_socket(host: str) -> socket.socket:
    created = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET, socket.SOCK_DGRAM)
    created.setblocking(False)
    return created


def send_datagrams(key: bytes, payload: bytes, hosts: Iterable[str], port: int) -> None:
    """This blocks for the lookup of a host name, and ignores errors."""
    for host in hosts:
        with suppress(OSError), _create_socket(host) as sender:
            sender.sendto(encode_datagram(key, payload), (host, port))


async def receive_datagram(key: bytes, host: str, port: int) -> bytes:
    """Return the next payload with `key`. Processes may share `port`. Raises OSError."""
    loop = asyncio.get_running_loop()
    with _create_socket(host) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        listener.bind((host, port))
        while True:
            datagram = await loop.sock_recv(listener, MAX_DATAGRAM_BYTES)
            if (payload := decode_datagram(key, datagram)) is not None:
                return payload
            await asyncio.sleep(0)  # A flood must not starve the event loop.
