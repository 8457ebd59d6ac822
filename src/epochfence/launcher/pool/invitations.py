"""Leads a machine that has lost its disk to a standby that has taken over.

Such a machine knows only `--quorum`, where no service may run. The machines with a standby store
the pool's hosts, and send them the active service's address in a UDP datagram.
"""

import asyncio
import hmac
import socket
from collections.abc import Callable, Sequence
from contextlib import suppress

from epochfence.errors import ConfigurationError
from epochfence.launcher.settings import LauncherSettings
from epochfence.launcher.watcher import StatusWatcher
from epochfence.protocol.records import Address, parse_address

INTERVAL_SECONDS = 1.0
HOSTS_PER_INTERVAL = 256
MIN_HOST_LIMIT = 256
MAX_DATAGRAM_BYTES = 512
TAG_BYTES = 32


def merge_hosts(stored: tuple[str, ...], current: Sequence[str]) -> tuple[str, ...]:
    """Return `current` and the newest other hosts. A new service knows no absent machine."""
    if set(stored).issuperset(current):
        return stored
    limit = max(MIN_HOST_LIMIT, 2 * len(current), len(stored))
    return tuple(dict.fromkeys((*current, *stored)))[:limit]


def _create_socket(host: str) -> socket.socket:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    created = socket.socket(family, socket.SOCK_DGRAM)
    created.setblocking(False)
    return created


class Invitations:
    """A datagram has an HMAC and an address. Its UDP port is that of the first `--quorum` address.

    It is only a hint, since the connection to that address has the usual handshake.
    """

    def __init__(self, settings: LauncherSettings) -> None:
        self._quorum, self._port = settings.quorum, settings.quorum[0].port
        self._key = f"epochfence invitation\0{settings.run_id}\0{settings.token}".encode()
        self.host = ""
        """This machine's address, once it is known."""

    def encode_invitation(self, address: Address) -> bytes:
        payload = str(address).encode()
        return hmac.digest(self._key, payload, "sha256") + payload

    def decode_invitation(self, datagram: bytes) -> Address | None:
        """Return None unless `datagram` is of this run, and has its token."""
        tag, payload = datagram[:TAG_BYTES], datagram[TAG_BYTES:]
        if hmac.compare_digest(tag, hmac.digest(self._key, payload, "sha256")):
            with suppress(ConfigurationError, UnicodeError):
                return parse_address(payload.decode())
        return None

    async def receive_invitations(self, watcher: StatusWatcher) -> None:
        """Return once a service has answered. The launchers of one host share the port."""
        loop = asyncio.get_running_loop()
        await asyncio.sleep(INTERVAL_SECONDS)
        while watcher.status is None:
            with suppress(OSError), _create_socket(self.host) as listener:
                listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
                if self.host:
                    listener.bind((self.host, self._port))
                while self.host and watcher.status is None:
                    with suppress(TimeoutError):
                        async with asyncio.timeout(INTERVAL_SECONDS):
                            datagram = await loop.sock_recv(listener, MAX_DATAGRAM_BYTES)
                        if address := self.decode_invitation(datagram):
                            watcher.locator.known.learn_addresses([address])
            await asyncio.sleep(INTERVAL_SECONDS)

    async def send_invitations(
        self, watcher: StatusWatcher, get_hosts: Callable[[], Sequence[str]]
    ) -> None:
        """Run until cancelled. Nothing is sent while the service has a `--quorum` address."""
        pending: list[str] = []
        while True:
            await asyncio.sleep(INTERVAL_SECONDS)
            if (address := watcher.locator.address) is None or address in self._quorum:
                continue
            pending = pending or list(get_hosts())
            hosts, pending = pending[:HOSTS_PER_INTERVAL], pending[HOSTS_PER_INTERVAL:]
            if hosts:  # A host name's lookup blocks.
                await asyncio.to_thread(
                    self._send_datagrams, self.encode_invitation(address), hosts
                )

    def _send_datagrams(self, datagram: bytes, hosts: Sequence[str]) -> None:
        for host in hosts:
            with suppress(OSError), _create_socket(host) as sender:
                sender.sendto(datagram, (host, self._port))
