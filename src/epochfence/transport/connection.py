"""Control connections and listeners on an asyncio event loop."""

import asyncio
import itertools
import logging
import socket
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import Any, Generic, cast

from epochfence.errors import ProtocolError, RefusedError
from epochfence.protocol.records import Address
from epochfence.protocol.service_messages import FromService, ToService
from epochfence.transport.credentials import Token
from epochfence.transport.encryption import (
    FrameDecryptor,
    FrameEncryptor,
    SecureSocket,
    get_decryptor,
    get_encryptor,
)
from epochfence.transport.framing import FrameParser, MessageT, create_frame, encode_payload
from epochfence.transport.sockets import authenticate_client, find_routes_async, register_socket

logger = logging.getLogger(__name__)
MAX_WRITE_BUFFER_BYTES = 64 << 20
MAX_COALESCED_BYTES = 16 << 10
ACCEPT_RETRY_SECONDS = 0.1
MAX_ACCEPT_BATCH = 256
PROBE_TIMEOUT_SECONDS = 1.0


class Connection(asyncio.Protocol, Generic[MessageT]):
    """A framed connection. `on_close` is called once, whichever side closes it.

    The answers to the messages of one read are sent with one system call.
    """

    __slots__ = (
        "_coalesced",
        "_decryptor",
        "_encryptor",
        "_on_close",
        "_on_read_end",
        "_parser",
        "_sequence",
        "_socket",
        "_transport",
        "on_message",
    )

    def __init__(
        self,
        message_type: Any,
        on_message: Callable[[MessageT], None],
        on_close: Callable[[], None],
        on_read_end: Callable[[], None] | None = None,
    ) -> None:
        """`on_read_end` is called after the messages of each read."""
        self._parser: FrameParser[MessageT] = FrameParser(message_type)
        self.on_message = on_message
        self._on_close, self._on_read_end = on_close, on_read_end
        self._sequence = 1
        self._coalesced: bytes | None = None
        """The unsent frames while they are coalesced, and None at other times."""
        self._transport: asyncio.Transport | None = None
        self._socket: socket.socket | None = None
        self._encryptor: FrameEncryptor | None = None
        self._decryptor: FrameDecryptor | None = None

    async def attach_socket(self, authenticated: socket.socket) -> None:
        # The reference keeps the socket registered for closing in forked children.
        self._socket = authenticated
        self._encryptor, self._decryptor = (
            get_encryptor(authenticated),
            get_decryptor(authenticated),
        )
        await asyncio.get_running_loop().create_connection(lambda: self, sock=authenticated)

    @property
    def is_open(self) -> bool:
        return self._transport is not None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.set_write_buffer_limits(MAX_WRITE_BUFFER_BYTES)

    def data_received(self, data: bytes) -> None:
        self._coalesced = b""
        try:
            if self._decryptor is not None:
                data = self._decryptor.decrypt_bytes(data)
            for message in self._parser.parse_messages(data):
                if self._transport is None:
                    return
                self.on_message(message)
        except ProtocolError as error:
            logger.warning("closing a control connection: %s", error)
            self.close()
        finally:
            self.flush_frames()
            if self._on_read_end is not None:
                self._on_read_end()

    def pause_writing(self) -> None:
        if self._transport is not None:
            self._transport.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport = None
        self._on_close()

    def _write_frames(self, frames: bytes) -> None:
        if (coalesced := self._coalesced) is not None:
            frames = coalesced + frames
            if len(frames) < MAX_COALESCED_BYTES:
                self._coalesced = frames
                return
            self._coalesced = b""
        if (transport := self._transport) is not None and not transport.is_closing():
            transport.write(self._encryptor.encrypt_bytes(frames) if self._encryptor else frames)

    def send_message(self, message: object) -> None:
        frame = create_frame(encode_payload(message), self._sequence)
        self._sequence += 1
        self._write_frames(frame)

    @staticmethod
    def broadcast_messages(
        connections: Iterable["Connection[Any]"], messages: Sequence[object]
    ) -> None:
        """Encode `messages` once, and send them with one system call per connection."""
        payloads = list(map(encode_payload, messages))
        sequence, frames = 0, b""
        for connection in connections:
            # The connections of a broadcast mostly have equal sequence numbers.
            if connection._sequence != sequence:
                sequence = connection._sequence
                frames = b"".join(map(create_frame, payloads, itertools.count(sequence)))
            connection._sequence = sequence + len(payloads)
            connection._write_frames(frames)

    def coalesce_frames(self) -> None:
        """Buffer small frames until `flush_frames`."""
        self._coalesced = self._coalesced or b""

    def flush_frames(self) -> None:
        frames, self._coalesced = self._coalesced, None
        if frames:
            self._write_frames(frames)

    def close(self) -> None:
        """Close after the buffered frames are written."""
        self.flush_frames()
        transport, self._transport = self._transport, None
        if transport is not None:
            transport.close()


async def request_answer(
    connected: socket.socket, message: ToService, timeout: float | None = None
) -> FromService | None:
    """Send `message` to the service, return its first answer and close `connected`.

    Returns None if the service closes the connection first. Raises TimeoutError.
    """
    answers: asyncio.Queue[FromService | None] = asyncio.Queue()
    connection: Connection[FromService] = Connection(
        FromService, answers.put_nowait, lambda: answers.put_nowait(None)
    )
    try:
        await connection.attach_socket(connected)
        connection.send_message(message)
        async with asyncio.timeout(timeout):
            return await answers.get()
    finally:
        connection.close()


async def accept_clients(
    listener: socket.socket,
    token: Token,
    on_client: Callable[[socket.socket, int], Awaitable[None]],
    on_rejection: Callable[[str, Exception], None] = lambda host, error: None,
) -> None:
    """Pass each authenticated socket and its channel to `on_client`, until cancelled."""

    async def admit_client(accepted: socket.socket, address: tuple[str, int]) -> None:
        client = SecureSocket(family, socket.SOCK_STREAM, 0, accepted.detach())
        try:
            client.setblocking(False)
            register_socket(client)
            await on_client(client, await authenticate_client(client, token))
        except (OSError, RefusedError) as error:
            logger.debug("rejected a connection: %r", error)
            client.close()
            on_rejection(address[0], error)
        except asyncio.CancelledError:
            client.close()
            raise

    loop, family = asyncio.get_running_loop(), listener.family
    async with asyncio.TaskGroup() as tasks:
        while True:
            try:
                tasks.create_task(admit_client(*await loop.sock_accept(listener)))
                # sock_accept alone takes one connection per iteration, too few after a restart.
                for _ in range(MAX_ACCEPT_BATCH):
                    tasks.create_task(admit_client(*listener.accept()))
            except BlockingIOError:
                continue
            except OSError as error:
                logger.warning("cannot accept a connection: %s", error)
                await asyncio.sleep(ACCEPT_RETRY_SECONDS)


async def _is_route_closed(route: Address) -> bool:
    try:
        reader, writer = await asyncio.open_connection(route.host, route.port)
        try:
            # A dying process may still queue the connection, but sends no challenge.
            return not await reader.read(1)
        finally:
            writer.close()
    except (ConnectionRefusedError, ConnectionResetError):
        return True


async def is_process_dead(address: Address) -> bool:
    """Return whether the machine at `address` answers that nothing listens there."""
    try:
        async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
            return all(
                [await _is_route_closed(route) for route in await find_routes_async(address)]
            )
    except OSError:
        return False
