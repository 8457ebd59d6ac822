"""Authenticated TCP sockets, for blocking and for asyncio callers."""

import asyncio
import errno
import ipaddress
import math
import os
import resource
import socket
import weakref
from collections.abc import Awaitable, Callable, Sequence
from contextlib import ExitStack, suppress
from typing import cast

from epochfence.errors import ConfigurationError
from epochfence.protocol.records import Address
from epochfence.transport import handshake
from epochfence.transport.credentials import Token, get_credentials
from epochfence.transport.encryption import SecureSocket
from epochfence.transport.handshake import HANDSHAKE_TIMEOUT_SECONDS, Channel
from epochfence.transport.interfaces import data_interface
from epochfence.transport.local_user import check_server_user, is_trusted_peer
from epochfence.transport.names import resolve_host
from epochfence.transport.stream import receive_exactly

LISTEN_BACKLOG = 16384
TCP_USER_TIMEOUT_MS = 30_000
"""After a long partition, a new connection is faster than the retransmission backoff."""
EXTENDED_USER_TIMEOUT_MS = 3_600_000
MAX_RETRANSMISSION_TIMEOUT_MS = 1000
KEEPALIVE_SECONDS = 10
"""With 2,048 launchers, the probes of both sides take 0.4 Mbit/s of the service's link."""
FALLBACK_TIMEOUT_SECONDS = 1.5
"""The connect timeout while a host has further addresses. It covers one retransmitted SYN."""
# A Python that was built against old headers, as by conda-forge, lacks names that Linux supports.
TCP_USER_TIMEOUT: int = getattr(socket, "TCP_USER_TIMEOUT", 18)
TCP_NOTSENT_LOWAT: int = getattr(socket, "TCP_NOTSENT_LOWAT", 25)
TCP_THIN_LINEAR_TIMEOUTS: int = getattr(socket, "TCP_THIN_LINEAR_TIMEOUTS", 16)
TCP_WINDOW_CLAMP: int = getattr(socket, "TCP_WINDOW_CLAMP", 10)
TCP_RTO_MAX_MS = 44
_preferred_routes: dict[Address, Address] = {}
"""The route that last connected, for addresses whose first route did not."""
_open_sockets: weakref.WeakSet[socket.socket] = weakref.WeakSet()


def _close_sockets_in_child() -> None:
    # A forked data loader worker would keep the connections of a killed trainer open.
    with open(os.devnull, "rb") as null_file:
        for inherited in list(_open_sockets):
            if inherited.fileno() >= 0:
                os.dup2(null_file.fileno(), inherited.fileno(), inheritable=False)


os.register_at_fork(after_in_child=_close_sockets_in_child)


def raise_file_limit() -> None:
    """Raise the soft limit on open files, which is often 1,024, to the hard limit."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard_limit != resource.RLIM_INFINITY:
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def register_socket(connection: socket.socket) -> socket.socket:
    """Set the TCP options of `connection`, and close it in forked children."""
    _open_sockets.add(connection)
    if connection.family != socket.AF_UNIX:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.setsockopt(socket.IPPROTO_TCP, TCP_USER_TIMEOUT, TCP_USER_TIMEOUT_MS)
        # With exponential backoff, three losses in a full queue delay a heartbeat by 1.4 s.
        with suppress(OSError):
            connection.setsockopt(socket.IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1)
    return connection


def extend_user_timeout(connection: socket.socket) -> socket.socket:
    """Keep a connection that cannot be resumed through a partition, and limit its backoff."""
    connection.setsockopt(socket.IPPROTO_TCP, TCP_USER_TIMEOUT, EXTENDED_USER_TIMEOUT_MS)
    with suppress(OSError):  # Before Linux 6.15.
        connection.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MAX_MS, MAX_RETRANSMISSION_TIMEOUT_MS)
    return connection


def bound_backoff(connection: socket.socket) -> bool:
    """Make a bulk connection resume soon after any outage. Return False before Linux 6.15."""
    try:
        connection.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MAX_MS, MAX_RETRANSMISSION_TIMEOUT_MS)
        extend_user_timeout(connection)
        # Without any backoff, the retransmissions of many flows would fill the link.
        connection.setsockopt(socket.IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 0)
    except OSError:
        return False
    return True


def enable_keepalive(connection: socket.socket) -> socket.socket:
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
        connection.setsockopt(socket.IPPROTO_TCP, option, KEEPALIVE_SECONDS)
    return connection


def resolve_addresses(address: Address) -> list[Address]:
    """Return `address` with each IP address of its host, IPv4 first."""
    return [Address(host, address.port) for host in resolve_host(address.host)]


def resolve_address(address: Address) -> Address:
    return resolve_addresses(address)[0]


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return "localhost" in host.lower()


def is_loopback_alias(host: str, token: str) -> bool:
    """Return whether `host` is a machine's name that resolves only to loopback on that machine.

    Debian resolves a machine's own name to 127.0.1.1, which no peer can use. Only a job without
    a `token`, or one that names loopback explicitly, is known to have no other machine.
    """
    if not token or is_loopback(host):
        return False
    try:
        return all(is_loopback(each.host) for each in resolve_addresses(Address(host, 0)))
    except OSError:
        return False  # The caller's use of `host` reports that.


def get_family(ip_address: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in ip_address else socket.AF_INET


def get_route(address: Address) -> Address:
    """Return where to connect for the resolved `address`. The chaos proxy replaces this."""
    return address


def find_routes(address: Address) -> list[Address]:
    """Return the routes to `address` in the order in which to try them."""
    routes = map(get_route, resolve_addresses(address))
    return sorted(routes, key=lambda route: route != _preferred_routes.get(address))


def create_listener(host: str, ports: Sequence[int], token: str) -> socket.socket:
    """Return a non-blocking socket that listens on the first free port of `ports`."""
    try:
        ip_address = resolve_address(Address(host, 0)).host
        handshake.require_token(ip_address, token)
        for port in ports:
            try:
                listener = socket.create_server(
                    (ip_address, port),
                    family=get_family(ip_address),
                    backlog=LISTEN_BACKLOG,
                    dualstack_ipv6=ip_address == "::" and socket.has_dualstack_ipv6(),
                )
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise
            else:
                listener.setblocking(False)
                return register_socket(listener)
    except OSError as error:
        raise ConfigurationError(f"cannot listen on {host}: {error}") from error
    ports_text = f"port {ports[0]} is" if len(ports) == 1 else f"ports {ports[0]}-{ports[-1]} are"
    raise ConfigurationError(f"cannot listen on {host}: {ports_text} in use")


async def _connect_first_route(
    address: Address,
    routes: list[Address],
    connect_route: Callable[[SecureSocket, Address, float], Awaitable[None]],
) -> socket.socket:
    """Call `connect_route` with a new socket, a route and a connect timeout until it succeeds."""
    errors: list[OSError] = []
    for route in routes:
        connect_timeout = math.inf if route == routes[-1] else FALLBACK_TIMEOUT_SECONDS
        try:
            with ExitStack() as cleanup:
                connection = cleanup.enter_context(SecureSocket(get_family(route.host)))
                register_socket(connection)
                await connect_route(connection, route, connect_timeout)
                cleanup.pop_all()
        except OSError as error:
            errors.append(error)
        else:
            if errors:
                _preferred_routes[address] = route
            return connection
    raise errors[0]


async def _authenticate_server(
    exchange_bytes: Callable[[socket.socket, bytes, int], Awaitable[bytes]],
    connection: SecureSocket,
    channel: Channel,
    token: Token,
) -> None:
    """The caller has sent the preamble."""
    challenge = await exchange_bytes(connection, b"", handshake.CHALLENGE.size)
    client = handshake.ClientHandshake(token, challenge, channel)
    remainder = client.response[handshake.PREAMBLE.size :]
    verdict = await exchange_bytes(connection, remainder, handshake.VERDICT.size)
    connection.set_keys(client.check_verdict(verdict))
    if not get_credentials(token).token:
        check_server_user(connection)


async def _exchange_blocking(connection: socket.socket, data: bytes, reply_bytes: int) -> bytes:
    if data:
        connection.sendall(data)
    return receive_exactly(connection, reply_bytes)


async def _exchange_async(connection: socket.socket, data: bytes, reply_bytes: int) -> bytes:
    loop, reply = asyncio.get_running_loop(), b""
    if data:
        await loop.sock_sendall(connection, data)
    while len(reply) < reply_bytes:
        if not (part := await loop.sock_recv(connection, reply_bytes - len(reply))):
            raise ConnectionResetError("the remote side closed the connection")
        reply += part
    return reply


def connect_blocking(
    address: Address,
    channel: Channel,
    token: Token,
    timeout: float = HANDSHAKE_TIMEOUT_SECONDS,
    challenge_timeout: float = math.inf,
) -> socket.socket:
    """Return an authenticated socket with `timeout` set. Raises OSError or RefusedError.

    `challenge_timeout` limits each wait before the server's first byte.
    """

    async def connect_route(connection: SecureSocket, route: Address, seconds: float) -> None:
        if channel in (Channel.COLLECTIVE, Channel.CHUNKS, Channel.RESULTS):
            data_interface.bind_socket(connection, route.host)
        connection.settimeout(min(seconds, timeout, challenge_timeout))
        connection.connect((route.host, route.port))
        connection.settimeout(min(timeout, challenge_timeout))
        connection.sendall(handshake.create_preamble())
        connection.recv(1, socket.MSG_PEEK)
        connection.settimeout(timeout)
        await _authenticate_server(_exchange_blocking, connection, channel, token)

    # With blocking calls the coroutine never suspends, so it needs no event loop.
    try:
        _connect_first_route(address, find_routes(address), connect_route).send(None)
    except StopIteration as result:
        return cast(socket.socket, result.value)
    raise AssertionError("a blocking connect suspended")


async def _connect_socket(connection: socket.socket, route: Address) -> None:
    """uvloop's `sock_connect` starts threads whose cleanup crashes a forked child at its exit."""
    loop, writable = asyncio.get_running_loop(), asyncio.Event()
    with suppress(BlockingIOError):
        connection.connect((route.host, route.port))
    loop.add_writer(connection, writable.set)
    try:
        await writable.wait()
    finally:
        loop.remove_writer(connection)
    if error_number := connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
        raise OSError(error_number, os.strerror(error_number))


async def connect_async(
    address: Address, channel: Channel, token: Token, timeout: float = HANDSHAKE_TIMEOUT_SECONDS
) -> socket.socket:
    """Return an authenticated non-blocking socket. Raises OSError or RefusedError."""

    async def connect_route(connection: SecureSocket, route: Address, seconds: float) -> None:
        connection.setblocking(False)
        async with asyncio.timeout(timeout):
            async with asyncio.timeout(min(seconds, timeout)):
                await _connect_socket(connection, route)
            await _exchange_async(connection, handshake.create_preamble(), 0)
            await _authenticate_server(_exchange_async, connection, channel, token)

    return await _connect_first_route(address, await find_routes_async(address), connect_route)


async def find_routes_async(address: Address) -> list[Address]:
    is_numeric = ":" in address.host or address.host.replace(".", "").isdecimal()
    return find_routes(address) if is_numeric else await asyncio.to_thread(find_routes, address)


async def authenticate_client(connection: SecureSocket, token: Token) -> int:
    """Return the channel that an accepted client requests. Raises OSError or RefusedError."""
    loop = asyncio.get_running_loop()
    challenge = handshake.create_challenge()
    await loop.sock_sendall(connection, challenge)
    response = b""
    with suppress(BlockingIOError):  # The preamble has mostly arrived, which saves an iteration.
        response = connection.recv(handshake.PREAMBLE.size)
    response += await _exchange_async(connection, b"", handshake.PREAMBLE.size - len(response))
    handshake.check_preamble(*handshake.PREAMBLE.unpack(response))
    response += await _exchange_async(connection, b"", handshake.RESPONSE.size - len(response))
    is_other_user = not (get_credentials(token).token or is_trusted_peer(connection))
    result = handshake.answer_response(token, challenge, response, is_other_user=is_other_user)
    await loop.sock_sendall(connection, result.verdict)
    if result.refusal:
        raise result.refusal
    connection.set_keys(result.keys)
    return result.channel
