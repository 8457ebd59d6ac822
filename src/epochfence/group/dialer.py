"""Reaching the quorum service: addresses, retries and refusals."""

import asyncio
import fcntl
import math
import random
import socket
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from ipaddress import ip_address
from pathlib import Path

from epochfence.errors import ConfigurationError, ProgramRefusedError, RefusedError, WrongPortError
from epochfence.protocol.records import Address
from epochfence.protocol.service_messages import FromService, Hello, Refusal
from epochfence.transport.connection import request_answer
from epochfence.transport.credentials import Credentials
from epochfence.transport.handshake import Channel
from epochfence.transport.sockets import connect_async, get_family, resolve_addresses

FIRST_RETRY_SECONDS = 0.02
MAX_RETRY_SECONDS = 0.15
DUPLICATE_TIMEOUT_SECONDS = 5.0
MAX_HANDSHAKE_REFUSALS = 3
RESOLVE_TIMEOUT_SECONDS = 10.0
_SIOCGIFADDR = 0x8915
_IFREQ_BYTES, _IFREQ_ADDRESS = 40, slice(20, 24)
_generator = random.Random()
"""The global generator belongs to the training program."""


def _find_source_host(destinations: Sequence[Address]) -> str:
    errors: list[OSError] = []
    for destination in destinations:
        try:
            with socket.socket(get_family(destination.host), socket.SOCK_DGRAM) as probe:
                probe.connect((destination.host, destination.port))  # Sends nothing.
                return str(probe.getsockname()[0])
        except OSError as error:
            errors.append(error)
    raise errors[0]


def _find_interface_host() -> str | None:
    """Return the IPv4 address of the interface that has the default route, or the widest one."""
    with suppress(OSError, ValueError), socket.socket() as probe:
        header, *rows = map(str.split, Path("/proc/net/route").read_text().splitlines())
        routes = (dict(zip(header, row, strict=True)) for row in rows)
        route = min(routes, key=lambda r: (int(r["Mask"], 16).bit_count(), int(r["Metric"])))
        request = route["Iface"].encode().ljust(_IFREQ_BYTES, b"\0")
        return socket.inet_ntoa(fcntl.ioctl(probe, _SIOCGIFADDR, request)[_IFREQ_ADDRESS])
    return None


def _is_loopback(host: str) -> bool:
    try:
        return ip_address(host).is_loopback
    except ValueError:
        return "localhost" in host.lower()


def find_local_host(quorum: Sequence[Address], token: str) -> str:
    """Return this machine's IP address on the route to the service.

    Debian resolves a machine's own name to 127.0.1.1, which no peer can use. Only a job without
    a `token`, or one that names loopback explicitly, is known to have no other machine.
    """
    deadline = time.monotonic() + RESOLVE_TIMEOUT_SECONDS
    while True:
        host = None
        for address in quorum:
            try:
                host = _find_source_host(resolve_addresses(address))
            except OSError as error:
                failure = f"no route to the quorum service at {address}: {error}"
                continue
            if not token or _is_loopback(address.host) or not _is_loopback(host):
                return host
        if host:
            return _find_interface_host() or host
        # A scheduler may publish the service's name a little after it starts the members.
        if time.monotonic() > deadline:
            raise ConfigurationError(failure)
        time.sleep(MAX_RETRY_SECONDS)


async def sleep_with_jitter(attempt_count: int) -> None:
    if attempt_count:
        limit = min(FIRST_RETRY_SECONDS * 2 ** min(attempt_count, 16), MAX_RETRY_SECONDS)
        await asyncio.sleep(_generator.uniform(limit / 4, limit))


def create_connect_error(connect_timeout: float, failure: str) -> ConnectionError:
    return ConnectionError(
        f"no quorum service answered within connect_timeout={connect_timeout:g} s ({failure}); "
        "the job in the data directory may have finished; to resume it, start its service"
    )


def create_wrong_port_error(failure: str) -> ConfigurationError:
    return ConfigurationError(f"--quorum or EPOCHFENCE_QUORUM names {failure}")


class RefusalPolicy:
    """Decides which refusals end the process.

    A member that the job has accepted before keeps waiting, because the fault is then the
    service's, such as a restart with the wrong token or data directory.
    """

    def __init__(
        self,
        fail: Callable[[BaseException], None],
        connect_timeout: float = math.inf,
        quorum: Sequence[Address] = (),
    ) -> None:
        self._fail, self._connect_timeout = fail, connect_timeout
        self._connect_deadline = time.monotonic() + connect_timeout
        self._was_accepted = False
        self._quorum, self._wrong_addresses = set(quorum), set[Address]()
        self._first_refused_at = self._last_refused_at = -DUPLICATE_TIMEOUT_SECONDS

    def record_acceptance(self) -> None:
        self._was_accepted = True

    def record_connection(self) -> None:
        self._connect_deadline = math.inf

    def handle_unreachable_service(self, failure: str) -> None:
        if time.monotonic() > self._connect_deadline:
            self._fail(create_connect_error(self._connect_timeout, failure))

    def handle_wrong_port(self, address: Address, failure: str) -> None:
        self._wrong_addresses.add(address)
        if not self._was_accepted and self._wrong_addresses >= self._quorum:
            self._fail(create_wrong_port_error(failure))

    def handle_refusal(self, refusal: Refusal) -> None:
        is_fatal = refusal.is_fatal or not self._was_accepted
        if refusal.is_retryable:
            now = time.monotonic()
            if now - self._last_refused_at > DUPLICATE_TIMEOUT_SECONDS / 2:
                self._first_refused_at = now
            self._last_refused_at = now
            is_fatal = now - self._first_refused_at > DUPLICATE_TIMEOUT_SECONDS
        if is_fatal:
            error_type = ProgramRefusedError if refusal.is_fatal else RefusedError
            self._fail(error_type(refusal.reason))


class Dialer:
    def __init__(self, credentials: Credentials, refusals: RefusalPolicy) -> None:
        self._token, self._refusals = credentials, refusals
        self._handshake_refusal_count = 0
        self.failure = "not connected yet"

    async def connect_service(self, address: Address) -> socket.socket | None:
        try:
            connected = await connect_async(address, Channel.SERVICE, self._token)
        except OSError as error:
            self.failure = f"{address}: {str(error) or 'timed out'}"
            if isinstance(error, WrongPortError):
                self._refusals.handle_wrong_port(address, self.failure)
            self._refusals.handle_unreachable_service(self.failure)
        except RefusedError as error:
            self.failure = f"{address}: {error}"
            # One refusal may be a flipped bit in the handshake.
            self._handshake_refusal_count += 1
            if self._handshake_refusal_count >= MAX_HANDSHAKE_REFUSALS:
                self._refusals.handle_refusal(Refusal(self.failure))
        else:
            self._handshake_refusal_count = 0
            self._refusals.record_connection()
            return connected
        return None

    async def exchange_hello(
        self, address: Address, hello: Hello, timeout: float
    ) -> FromService | None:
        """Return the service's answer on a connection that is then closed."""
        connected = await self.connect_service(address)
        if connected is None:
            return None
        try:
            return await request_answer(connected, hello, timeout)
        except TimeoutError:
            self.failure = f"it has not connected to the service at {address}"
            return None
