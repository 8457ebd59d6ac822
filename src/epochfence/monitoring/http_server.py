"""The dashboard's connections: their number, their timeouts and TLS."""

import asyncio
import logging
import socket
import ssl
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from typing import NamedTuple

from aiohttp import web
from aiohttp.http_exceptions import HttpProcessingError

from epochfence.transport.http_port import check_client_protocol
from epochfence.transport.listener import ConnectionLimiter

logger = logging.getLogger(__name__)
# A client's malformed request is no error of the service.
_CLIENT_ERRORS = (HttpProcessingError, web.RequestPayloadError)
logger.addFilter(
    lambda record: not (record.exc_info and isinstance(record.exc_info[1], _CLIENT_ERRORS))
)

MAX_CONNECTION_COUNT = 1024
FILE_FRACTION = 1 / 8
FIRST_REQUEST_TIMEOUT_SECONDS = 10.0
KEEPALIVE_TIMEOUT_SECONDS = 75.0


class _Connection(NamedTuple):
    timeout: asyncio.Timeout
    closed: asyncio.Event


class _ConnectionHandler(web.RequestHandler):
    """aiohttp lets errors of some request targets reach the event loop, which ends the service."""

    def data_received(self, data: bytes) -> None:
        with self._close_on_error():
            super().data_received(data)

    async def start(self) -> None:
        with self._close_on_error():
            await super().start()

    @contextmanager
    def _close_on_error(self) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            logger.debug("closing an HTTP connection: %r", error)
            self.force_close()


class HttpServer(web.Server):
    """Limits all connections, since a viewer must not use up the service's open files either."""

    def __init__(
        self,
        handle_request: Callable[[web.BaseRequest], Awaitable[web.Response]],
        tls_context: ssl.SSLContext | None,
    ) -> None:
        super().__init__(self._answer_request)
        self._handle_request, self._tls_context = handle_request, tls_context
        self._limiter = ConnectionLimiter(MAX_CONNECTION_COUNT, FILE_FRACTION)
        self._clients: dict[web.RequestHandler, _Connection] = {}

    def __call__(self) -> web.RequestHandler:
        return _ConnectionHandler(
            self,
            loop=asyncio.get_running_loop(),
            access_log=None,  # type: ignore[arg-type]
            logger=logger,
            keepalive_timeout=KEEPALIVE_TIMEOUT_SECONDS,
        )

    async def serve_forever(self, listener: socket.socket) -> None:
        await self._limiter.accept_connections(listener, self._serve_client)

    def connection_lost(
        self, handler: web.RequestHandler, exc: BaseException | None = None
    ) -> None:
        super().connection_lost(handler, exc)
        if connection := self._clients.get(handler):
            connection.closed.set()

    async def _answer_request(self, request: web.BaseRequest) -> web.Response:
        response = await self._handle_request(request)
        if response.status == 200 and (connection := self._clients.get(request.protocol)):
            self._limiter.renew_connection(connection.timeout, KEEPALIVE_TIMEOUT_SECONDS)
        return response

    async def _serve_client(self, client: socket.socket, host: str) -> None:
        with client, suppress(OSError):
            client.setblocking(False)
            async with asyncio.timeout(FIRST_REQUEST_TIMEOUT_SECONDS) as timeout:
                with self._limiter.track_connection(client, host, timeout):
                    await check_client_protocol(client, self._tls_context is not None)
                    await self._serve_requests(client, timeout)

    async def _serve_requests(self, client: socket.socket, timeout: asyncio.Timeout) -> None:
        handler, transport = self(), None
        self._clients[handler] = connection = _Connection(timeout, asyncio.Event())
        try:
            # The transport becomes the only owner of the descriptor.
            transport, _ = await asyncio.get_running_loop().connect_accepted_socket(
                lambda: handler, socket.socket(fileno=client.detach()), ssl=self._tls_context
            )
            await connection.closed.wait()
        finally:
            del self._clients[handler]
            if transport:
                transport.abort()
