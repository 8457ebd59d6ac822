"""Leads a machine that knows no live service to a standby that has taken over.

It has lost its disk, or has missed that standby's start. The machines with a standby store the
pool's hosts, and send them the active service's address in a UDP datagram.
"""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress

from epochfence.errors import ConfigurationError, RefusedError
from epochfence.launcher.settings import LauncherSettings
from epochfence.launcher.watcher import StatusWatcher
from epochfence.protocol.records import Address, parse_address
from epochfence.transport.datagrams import receive_datagram, send_datagrams
from epochfence.transport.handshake import Channel
from epochfence.transport.sockets import connect_async

INTERVAL_SECONDS = 1.0
LISTEN_SECONDS = 5.0
HOSTS_PER_INTERVAL = 256
MIN_HOST_LIMIT = 256


def merge_hosts(stored: tuple[str, ...], current: Sequence[str]) -> tuple[str, ...]:
    """Return `current` and the newest other hosts. A new service knows no absent machine."""
    if set(stored).issuperset(current):
        return stored
    limit = max(MIN_HOST_LIMIT, 2 * len(current), len(stored))
    return tuple(dict.fromkeys((*current, *stored)))[:limit]


class Invitations:
    """A datagram has an HMAC and an address. Its UDP port is that of the first `--quorum` address.

    It is only a hint: anyone may replay it, and without a token any user can create it.
    """

    def __init__(self, settings: LauncherSettings) -> None:
        self._quorum, self._port = settings.quorum, settings.quorum[0].port
        self._key = f"epochfence invitation\0{settings.run_id}\0{settings.token}".encode()
        self.host = ""
        """This machine's address, once it is known."""

    async def _verify_address(self, watcher: StatusWatcher, address: Address) -> None:
        """Learn `address` after a handshake, since a known address's refusal ends the launcher."""
        with await connect_async(address, Channel.SERVICE, watcher.credentials):
            watcher.locator.known.learn_addresses([address])

    async def receive_invitations(self, watcher: StatusWatcher) -> None:
        """Run until cancelled. The port is open only while no service reports saved steps."""
        await asyncio.sleep(INTERVAL_SECONDS)
        while True:
            with suppress(OSError, ConfigurationError, RefusedError, UnicodeError):
                async with asyncio.timeout(LISTEN_SECONDS):
                    if self.host and watcher.is_job_stalled:
                        payload = await receive_datagram(self._key, self.host, self._port)
                        await self._verify_address(watcher, parse_address(payload.decode()))
            await asyncio.sleep(INTERVAL_SECONDS / 10)

    async def send_invitations(
        self, watcher: StatusWatcher, get_hosts: Callable[[], Sequence[str]]
    ) -> None:
        """Run until cancelled. Nothing is sent while the service has a `--quorum` address."""
        pending: list[str] = []
        while True:
            await asyncio.sleep(INTERVAL_SECONDS)
            address = watcher.locator.address
            if address is None or address in self._quorum or not get_hosts():
                continue
            pending = pending or list(get_hosts())
            hosts, pending = pending[:HOSTS_PER_INTERVAL], pending[HOSTS_PER_INTERVAL:]
            payload = str(address).encode()
            await asyncio.to_thread(send_datagrams, self._key, payload, hosts, self._port)
