"""Serves this machine's stripes while the members that own them are outside the job."""

import asyncio
import logging
import socket
from collections.abc import Callable, Collection
from contextlib import closing, suppress
from pathlib import Path

from epochfence.errors import ConfigurationError, ProtocolError, StorageError
from epochfence.group.dialer import LocalHostFinder
from epochfence.launcher.settings import LauncherSettings
from epochfence.launcher.watcher import StatusWatcher
from epochfence.protocol.member_settings import get_default_directory, get_rank_directory
from epochfence.protocol.records import Address
from epochfence.protocol.stripe_sources import OFFER_INTERVAL_SECONDS, OfferStripes, StripeOffer
from epochfence.transport.credentials import Credentials
from epochfence.transport.handshake import Channel
from epochfence.transport.listener import accept_clients
from epochfence.transport.sockets import create_listener

logger = logging.getLogger(__name__)

IDLE_INTERVAL_COUNT = 3
"""Members that connect within this many offer intervals serve their stripes themselves."""
AUXILIARY_PORT_COUNT = 2
"""A standby and the group's torch.distributed store take the last ports of --port-range."""

Member = tuple[int, int]
"""This is a group and a rank."""


def _read_job_id(rank_directory: Path) -> str | None:
    if not (rank_directory / "job").exists():
        return None
    from epochfence.storage.record_file import RecordFile  # It imports numpy.

    with suppress(OSError, StorageError):
        return RecordFile(rank_directory / "job", str, is_read_only=True).load()
    return None


class StripeServer:
    """`list_idle_members` returns those whose directories no connected group of this machine has.

    Their processes may wait for another machine, in a rendezvous or in torch.distributed.
    """

    def __init__(
        self,
        settings: LauncherSettings,
        watcher: StatusWatcher,
        list_idle_members: Callable[[], Collection[Member]],
        member_count: int,
    ) -> None:
        self._settings, self._watcher = settings, watcher
        self._list_idle_members, self._member_count = list_idle_members, member_count
        self._idle_counts: dict[Member, int] = {}
        self._directories: dict[Member, Path] = {}

    async def _update_directories(self) -> None:
        """Wait for one interval, and then select the idle directories that belong to the job."""
        await asyncio.sleep(OFFER_INTERVAL_SECONDS)
        previous_counts, job_id = self._idle_counts, self._watcher.credentials.job_id
        self._idle_counts = {m: previous_counts.get(m, 0) + 1 for m in self._list_idle_members()}
        root = self._settings.data_directory or get_default_directory(self._watcher.quorum)
        directories = {}
        for member, count in self._idle_counts.items():
            path = get_rank_directory(root, *member)
            if member in self._directories or (
                job_id
                and count >= IDLE_INTERVAL_COUNT
                and await asyncio.to_thread(_read_job_id, path) == job_id
            ):
                directories[member] = path
        self._directories = directories

    async def _create_listener(self) -> socket.socket:
        """Use no port of --port-range that a member may need."""
        settings = self._settings
        finder = LocalHostFinder(self._watcher.quorum, settings.token, settings.advertise_host)
        host = await finder.wait_for_host_async()
        ports = (settings.ports or range(0))[self._member_count : -AUXILIARY_PORT_COUNT]
        return create_listener(host, [*reversed(ports), 0], settings.token)

    async def _offer_stripes(self, job_id: str) -> None:
        """Return once no directory is idle."""
        from epochfence.healing.server import ChunkServer  # It imports numpy.
        from epochfence.storage.stripe_index import StripeIndex

        async def accept_client(client: socket.socket, channel: int) -> None:
            if channel != Channel.CHUNKS:
                raise ProtocolError(f"channel {channel} is not served by a launcher")
            server.accept(client)

        index = StripeIndex(job_id)
        credentials = Credentials(self._settings.token, job_id=job_id, is_member_port=True)
        with await self._create_listener() as listener, closing(ChunkServer(None, index)) as server:
            address = Address(*listener.getsockname()[:2])
            logger.info("serving the saved data of groups that do not run here on %s", address)
            acceptor = asyncio.create_task(accept_clients(listener, credentials, accept_client))
            try:
                while self._directories:
                    index.set_directories(self._directories.values())
                    offers = tuple(StripeOffer(*member, address) for member in self._directories)
                    self._watcher.send_message(OfferStripes(job_id, offers))
                    await self._update_directories()
            finally:
                acceptor.cancel()
                await asyncio.wait([acceptor])

    async def serve_stripes(self) -> None:
        """Run until cancelled."""
        while True:
            await self._update_directories()
            if self._directories and (job_id := self._watcher.credentials.job_id):
                try:
                    await self._offer_stripes(job_id)
                except ConfigurationError as error:
                    logger.warning("cannot serve this machine's stripes: %s", error)
