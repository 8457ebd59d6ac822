"""Reaching the quorum service: addresses, retries and refusals."""

import asyncio
import errno
import logging
import math
import random
import socket
import time
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

from epochfence.errors import (
    UNSAVED_CHANGE_PREFIX,
    ConfigurationError,
    ForeignJobError,
    ProgramRefusedError,
    RefusedError,
    WrongPortError,
    create_unsaved_change_error,
)
from epochfence.protocol.records import Address, Term
from epochfence.protocol.service_messages import FromService, Hello, Refusal
from epochfence.transport.connection import request_answer
from epochfence.transport.credentials import Credentials
from epochfence.transport.handshake import Channel
from epochfence.transport.interfaces import find_interface_address
from epochfence.transport.sockets import (
    connect_async,
    get_family,
    is_loopback,
    is_loopback_alias,
    resolve_addresses,
)

logger = logging.getLogger(__name__)
FIRST_RETRY_SECONDS = 0.02
MAX_RETRY_SECONDS = 0.15
DUPLICATE_TIMEOUT_SECONDS = 5.0
MAX_HANDSHAKE_REFUSALS = 3
REFUSAL_TIMEOUT_SECONDS = 10.0
"""After one listed address has refused a new process, the others have this long to accept it."""
RESOLVE_TIMEOUT_SECONDS = 10.0
"""A scheduler may publish the service's name this long after it starts the members."""
ADDRESS_CHECK_SECONDS = 2.0
ROUTE_WARNING_SECONDS = 10.0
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
    with suppress(OSError, ValueError):
        header, *rows = map(str.split, Path("/proc/net/route").read_text().splitlines())
        routes = (dict(zip(header, row, strict=True)) for row in rows)
        route = min(routes, key=lambda r: (int(r["Mask"], 16).bit_count(), int(r["Metric"])))
        if address := find_interface_address(route["Iface"]):
            return str(address.ip) if address.version == 4 else None
    return None


def _is_listening_on_interface(port: int) -> bool:
    """Return whether this machine's service on `port` also accepts other machines."""
    if (host := _find_interface_host()) is None:
        return False
    with socket.socket() as probe:
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)  # Only a listener conflicts.
        try:
            probe.bind((host, port))
        except OSError as error:
            return error.errno == errno.EADDRINUSE
    return False


def _has_address(host: str) -> bool:
    try:
        with socket.socket(get_family(host), socket.SOCK_DGRAM) as probe:
            probe.bind((host, 0))
    except OSError as error:
        return error.errno != errno.EADDRNOTAVAIL
    return True


class LocalHostFinder:
    """Finds the host to advertise: `advertise_host`, or the address on the route to `quorum`."""

    def __init__(self, quorum: Sequence[Address], token: str, advertise_host: str | None) -> None:
        self._quorum, self._token, self._advertise_host = quorum, token, advertise_host
        self._started_at = self._warned_at = time.monotonic()

    def _find_host(self, resolve_timeout: float) -> str | None:
        if (host := self._advertise_host) and not is_loopback_alias(host, self._token):
            return host
        host = None if self._quorum else host
        errors: dict[Address, OSError] = {}
        for address in self._quorum:
            try:
                host = _find_source_host(resolve_addresses(address))
            except OSError as error:
                errors[address] = error
                continue
            is_local_job = not self._token or (
                is_loopback(address.host) and not _is_listening_on_interface(address.port)
            )
            if not is_loopback(host) or (is_local_job and not self._advertise_host):
                return host
        if host:
            return _find_interface_host() or host
        causes = "; ".join(f"{address}: {error}" for address, error in errors.items())
        failure, now = f"no route to the quorum service at {causes}", time.monotonic()
        is_unresolved = all(isinstance(error, socket.gaierror) for error in errors.values())
        if is_unresolved and now - self._started_at > resolve_timeout:
            raise ConfigurationError(failure)
        if now - self._warned_at > ROUTE_WARNING_SECONDS:
            self._warned_at = now
            logger.warning("waiting for the network: %s", failure)
        return None

    def wait_for_host(
        self, resolve_timeout: float = RESOLVE_TIMEOUT_SECONDS, connect_timeout: float = math.inf
    ) -> str:
        """Raises ConfigurationError if no name of `quorum` resolves within `resolve_timeout`."""
        while (host := self._find_host(resolve_timeout)) is None:
            if time.monotonic() - self._started_at > connect_timeout:
                raise create_connect_error(connect_timeout, "this machine has no route to it")
            time.sleep(MAX_RETRY_SECONDS)
        return host

    async def wait_for_host_async(self) -> str:
        while (host := await asyncio.to_thread(self._find_host, math.inf)) is None:
            await asyncio.sleep(MAX_RETRY_SECONDS)
        return host

    async def wait_for_replacement(self, host: str) -> str:
        """Return another host once the machine has lost the IP address `host` for it."""
        while True:
            await asyncio.sleep(ADDRESS_CHECK_SECONDS)
            if not _has_address(host):
                new_host = await self.wait_for_host_async()
                if not (is_loopback(new_host) or _has_address(host)) and _has_address(new_host):
                    return new_host


def draw_delay(max_seconds: float) -> float:
    return _generator.uniform(max_seconds / 4, max_seconds)


async def sleep_with_jitter(attempt_count: int) -> None:
    if attempt_count:
        limit = min(FIRST_RETRY_SECONDS * 2 ** min(attempt_count, 16), MAX_RETRY_SECONDS)
        await asyncio.sleep(draw_delay(limit))


def create_connect_error(connect_timeout: float, failure: str) -> ConnectionError:
    return ConnectionError(
        f"no quorum service answered within connect_timeout={connect_timeout:g} s ({failure}); "
        "the job in the data directory may have finished; to resume it, start its service"
    )


def create_wrong_port_error(failure: str) -> ConfigurationError:
    return ConfigurationError(f"--quorum or EPOCHFENCE_QUORUM names {failure}")


def get_refusal_timeout(error: RefusedError, *, has_stored_job: bool) -> float:
    """Return how long to wait for the other listed addresses. It is finite for a doubtful token."""
    return (
        math.inf
        if has_stored_job or isinstance(error, ForeignJobError)
        else REFUSAL_TIMEOUT_SECONDS
    )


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
        *,
        has_verified_settings: bool = False,
        has_stored_job: bool = False,
    ) -> None:
        """`has_verified_settings`: a launcher has reached the job with this token and `quorum`."""
        self._fail, self._connect_timeout = fail, connect_timeout
        self._connect_deadline = time.monotonic() + connect_timeout
        self._was_accepted, self._has_stored_job = False, has_stored_job
        self._has_verified_settings, self._has_connected = has_verified_settings, False
        self._quorum, self._wrong_addresses = set(quorum), set[Address]()
        self._refusing_addresses: set[Address] = set()
        self._handshake_deadline = math.inf
        self._first_refused_steps: dict[Term, int] = {}
        self._first_refused_at = self._last_refused_at = -DUPLICATE_TIMEOUT_SECONDS

    def record_acceptance(self) -> None:
        self._was_accepted = True

    def record_connection(self) -> None:
        self._connect_deadline, self._has_connected = math.inf, True

    def handle_unreachable_service(self, failure: str) -> None:
        if time.monotonic() > self._connect_deadline:
            self._fail(create_connect_error(self._connect_timeout, failure))

    def handle_wrong_port(self, address: Address, failure: str) -> None:
        self._wrong_addresses.add(address)
        is_verified = self._has_connected or self._has_verified_settings
        if not is_verified and self._wrong_addresses >= self._quorum:
            self._fail(create_wrong_port_error(failure))

    def handle_handshake_refusal(self, address: Address, error: RefusedError) -> None:
        """Another job may listen at `address`, and only a ForeignJobError is authenticated."""
        is_authenticated = isinstance(error, ForeignJobError)
        if self._has_connected or (self._has_verified_settings and not is_authenticated):
            return
        now = time.monotonic()
        self._refusing_addresses.add(address)
        timeout = get_refusal_timeout(error, has_stored_job=self._has_stored_job)
        self._handshake_deadline = min(self._handshake_deadline, now + timeout)
        if self._refusing_addresses >= self._quorum or now > self._handshake_deadline:
            self._fail(RefusedError(f"{address}: {error}"))

    def handle_refusal(self, refusal: Refusal) -> None:
        is_fatal = refusal.is_fatal or not self._was_accepted
        if refusal.saved_progress:
            term, saved_step = refusal.saved_progress
            is_current = saved_step > self._first_refused_steps.setdefault(term, saved_step)
            is_fatal = is_fatal and is_current and not refusal.is_retryable
            if refusal.is_retryable:  # A recovery finds saved steps, but saves none.
                self._first_refused_steps.pop(term)
        elif refusal.is_retryable:
            now = time.monotonic()
            if now - self._last_refused_at > DUPLICATE_TIMEOUT_SECONDS / 2:
                self._first_refused_at = now
            self._last_refused_at = now
            is_fatal = now - self._first_refused_at > DUPLICATE_TIMEOUT_SECONDS
        if is_fatal and refusal.reason.startswith(UNSAVED_CHANGE_PREFIX):
            description = refusal.reason.removeprefix(UNSAVED_CHANGE_PREFIX)
            self._fail(create_unsaved_change_error(description))
        elif is_fatal:
            error_type = ProgramRefusedError if refusal.is_fatal else RefusedError
            self._fail(error_type(refusal.reason))


class Dialer:
    def __init__(self, credentials: Credentials, refusals: RefusalPolicy) -> None:
        self._token, self._refusals = credentials, refusals
        self._handshake_refusal_counts = Counter[Address]()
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
            self._handshake_refusal_counts[address] += 1
            if self._handshake_refusal_counts[address] >= MAX_HANDSHAKE_REFUSALS:
                self._refusals.handle_handshake_refusal(address, error)
        else:
            self._handshake_refusal_counts.clear()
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
