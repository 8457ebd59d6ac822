"""Accepts connections, and bounds those that have not proved the job's token."""

import asyncio
import logging
import resource
import socket
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from contextlib import contextmanager
from typing import NamedTuple

from epochfence.errors import RefusedError
from epochfence.transport.credentials import Token
from epochfence.transport.encryption import SecureSocket
from epochfence.transport.handshake import HANDSHAKE_TIMEOUT_SECONDS, PREAMBLE, RESPONSE
from epochfence.transport.peer_log import PeerLog
from epochfence.transport.sockets import authenticate_client, register_socket
from epochfence.transport.tcp_progress import read_tcp_progress

logger = logging.getLogger(__name__)
ACCEPT_RETRY_SECONDS = 0.1
MAX_ACCEPT_BATCH = 1024
MAX_HANDSHAKE_COUNT = 8192
HANDSHAKE_FILE_FRACTION = 1 / 4
GRACE_SECONDS = 0.1
"""No connection is evicted before this time and two round trips have passed."""
STARTED_GRACE_SECONDS = 2.0
"""After a preamble, unless the host has never proved the token and has exceeded this before."""
MAX_STALLED_HOST_COUNT = 4096
MAX_ROUND_TRIP_SECONDS = 0.5
CAPACITY_POLL_SECONDS = 0.01
_overload_log, _refusal_log, _failure_log = PeerLog(logger), PeerLog(logger), PeerLog(logger)


class _Entry(NamedTuple):
    client: socket.socket
    host: str
    started_at: float


class ConnectionLimiter:
    """Allows `max_count` connections, but at most `file_fraction` of the limit on open files.

    At the limit, it expires the timeouts of the newest connections of the hosts that have the most.
    The others keep their whole timeouts, so slow clients that retry cannot all evict each other.
    """

    def __init__(
        self,
        max_count: int,
        file_fraction: float,
        get_grace_seconds: Callable[[str, int], float] = lambda host, received_bytes: GRACE_SECONDS,
    ) -> None:
        self._get_grace_seconds = get_grace_seconds
        file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        if file_limit != resource.RLIM_INFINITY:
            max_count = min(max_count, int(file_limit * file_fraction))
        self._max_count = max(2, max_count)
        self._entries: dict[asyncio.Timeout, _Entry] = {}
        """Oldest first."""

    @contextmanager
    def track_connection(
        self, client: socket.socket, host: str, timeout: asyncio.Timeout
    ) -> Iterator[None]:
        self._entries[timeout] = _Entry(client, host, time.monotonic())
        try:
            yield
        finally:
            del self._entries[timeout]

    def renew_connection(self, timeout: asyncio.Timeout, seconds: float) -> None:
        """Restart the grace period of a tracked connection, and let it expire after `seconds`."""
        if not timeout.expired():
            self._entries[timeout] = self._entries[timeout]._replace(started_at=time.monotonic())
            timeout.reschedule(asyncio.get_running_loop().time() + seconds)

    def _is_evictable(self, entry: _Entry, now: float) -> bool:
        if (age_seconds := now - entry.started_at) < GRACE_SECONDS:
            return False
        if (progress := read_tcp_progress(entry.client)) is None:
            return True
        round_trip_seconds = min(progress.min_round_trip_us / 1e6, MAX_ROUND_TRIP_SECONDS)
        grace_seconds = self._get_grace_seconds(entry.host, progress.received_bytes)
        return age_seconds >= grace_seconds + 2 * round_trip_seconds

    def _evict_connections(self) -> None:
        host_counts, positions = Counter[str](), dict[asyncio.Timeout, int]()
        for timeout, entry in self._entries.items():
            host_counts[entry.host] += 1
            positions[timeout] = host_counts[entry.host]
        candidates = sorted(positions, key=positions.__getitem__)
        now = time.monotonic()
        for timeout in candidates[self._max_count // 2 :]:
            if self._is_evictable(entry := self._entries[timeout], now) and not timeout.expired():
                timeout.reschedule(0)
                _overload_log.log_warning(
                    entry.host,
                    f"closing idle connections from {entry.host}: a port has reached its limit of "
                    f"{self._max_count} connections without the job's token",
                )

    async def _wait_for_capacity(self) -> int:
        await asyncio.sleep(0)  # The tasks of the previous batch track their connections.
        while len(self._entries) >= self._max_count:
            self._evict_connections()
            await asyncio.sleep(CAPACITY_POLL_SECONDS)
        return self._max_count - len(self._entries)

    async def accept_connections(
        self,
        listener: socket.socket,
        serve_client: Callable[[socket.socket, str], Coroutine[None, None, None]],
    ) -> None:
        """Run until cancelled. `serve_client` calls `track_connection` before it first suspends."""

        async def contain_errors(client: socket.socket, host: str) -> None:
            try:
                await serve_client(client, host)
            except Exception as error:
                _failure_log.log_warning(host, f"a connection from {host} failed: {error!r}")

        def start_task(client: socket.socket, address: tuple[str, int]) -> None:
            tasks.create_task(contain_errors(client, address[0].removeprefix("::ffff:")))

        async with asyncio.TaskGroup() as tasks:
            while True:
                free_count = await self._wait_for_capacity()
                try:
                    start_task(*await asyncio.get_running_loop().sock_accept(listener))
                    # sock_accept alone takes one connection per iteration, too few after a restart.
                    for _ in range(min(free_count - 1, MAX_ACCEPT_BATCH)):
                        start_task(*listener.accept())
                except BlockingIOError:
                    continue
                except OSError as error:
                    _overload_log.log_warning("", f"cannot accept a connection: {error}")
                    await asyncio.sleep(ACCEPT_RETRY_SECONDS)


def log_rejection(host: str, error: Exception) -> None:
    if isinstance(error, RefusedError):
        _refusal_log.log_refusal(host, str(error))


async def accept_clients(
    listener: socket.socket,
    token: Token,
    on_client: Callable[[socket.socket, int], Awaitable[None]],
    on_rejection: Callable[[str, Exception], None] = log_rejection,
) -> None:
    """Pass each authenticated socket and its channel to `on_client`, until cancelled."""

    async def admit_client(accepted: socket.socket, host: str) -> None:
        client = SecureSocket(family, socket.SOCK_STREAM, 0, accepted.detach())
        stalled_at = time.monotonic() + STARTED_GRACE_SECONDS
        try:
            client.setblocking(False)
            register_socket(client)
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS) as timeout:
                with limiter.track_connection(client, host, timeout):
                    channel = await authenticate_client(client, token)
            known_hosts.add(host)
            await on_client(client, channel)
        except (OSError, RefusedError) as error:
            logger.debug("rejected a connection: %r", error)
            client.close()
            if time.monotonic() >= stalled_at:
                if len(stalled_hosts) >= MAX_STALLED_HOST_COUNT:
                    stalled_hosts.pop()
                stalled_hosts.add(host)
            on_rejection(host, error)
        except BaseException:
            client.close()
            raise

    def get_grace_seconds(host: str, received_bytes: int) -> float:
        if received_bytes >= RESPONSE.size:  # The handshake waits only for this process.
            return HANDSHAKE_TIMEOUT_SECONDS
        if received_bytes < PREAMBLE.size or (host in stalled_hosts and host not in known_hosts):
            return GRACE_SECONDS
        return STARTED_GRACE_SECONDS

    family, known_hosts, stalled_hosts = listener.family, set[str](), set[str]()
    limiter = ConnectionLimiter(MAX_HANDSHAKE_COUNT, HANDSHAKE_FILE_FRACTION, get_grace_seconds)
    await limiter.accept_connections(listener, admit_client)
