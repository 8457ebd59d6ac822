"""Control connections on an asyncio event loop."""

import asyncio
import itertools
import logging
import socket
from collections.abc import Callable, Iterable, Sequence
from typing import Any, Generic, cast

from epochfence.errors import ProtocolError
from epochfence.protocol.records import Address
from epochfence.protocol.service_messages import FromService, ToService
from epochfence.transport.encryption import (
    FrameDecryptor,
    FrameEncryptor,
    get_decryptor,
    get_encryptor,
)
from epochfence.transport.framing import FrameParser, MessageT, create_frame, encode_payload
from epochfence.transport.peer_log import PeerLog
from epochfence.transport.sockets import (
    TCP_USER_TIMEOUT_MS,
    find_routes_async,
)

_peer_log = PeerLog(logging.getLogger(__name__))
MAX_WRITE_BUFFER_BYTES = 64 << 20
MAX_COALESCED_BYTES = 16 << 10
FIRST_MESSAGE_TIMEOUT_SECONDS = 10.0
FRAME_TIMEOUT_SECONDS = TCP_USER_TIMEOUT_MS / 1000
"""Without any byte. On a link that delivers none for this long, the sender's TCP times out too."""
PROGRESS_CHECK_SECONDS = 2.0
PROBE_TIMEOUT_SECONDS = 1.0


class Connection(asyncio.Protocol, Generic[MessageT]):
    """A framed connection. `on_close` is called once, whichever side closes it.

    The answers to the messages of one read are sent with one system call.
    """

    __slots__ = (
        "_coalesced",
        "_decryptor",
        "_encryptor",
        "_has_message",
        "_on_close",
        "_on_read_end",
        "_parser",
        "_sequence",
        "_silent_seconds",
        "_socket",
        "_transport",
        "frame_timeout",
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
        self.frame_timeout: float | None = None
        self._has_message = False
        self._silent_seconds: float | None = None
        """None unless a progress check is scheduled."""

    async def attach_client(self, accepted: socket.socket) -> None:
        """Like `attach_socket`, with timeouts for the first message and for incomplete frames."""
        self.frame_timeout = FRAME_TIMEOUT_SECONDS
        await self.attach_socket(accepted)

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

    @property
    def peer_host(self) -> str:
        address = self._transport and self._transport.get_extra_info("peername")
        return str(address[0]) if address else "an unknown host"

    def _has_incomplete_frame(self) -> bool:
        return self._parser.has_incomplete_frame or (
            self._decryptor is not None and self._decryptor.has_incomplete_frame
        )

    def _record_progress(self) -> None:
        if self._silent_seconds is None:
            asyncio.get_running_loop().call_later(PROGRESS_CHECK_SECONDS, self._check_progress)
        self._silent_seconds = 0.0

    def _check_progress(self) -> None:
        silent_seconds, self._silent_seconds = self._silent_seconds, None
        if self._transport is None or (self._has_message and not self._has_incomplete_frame()):
            return
        timeout = self.frame_timeout if self._has_message else FIRST_MESSAGE_TIMEOUT_SECONDS
        assert silent_seconds is not None and timeout is not None
        if silent_seconds >= timeout:
            self._log_closure(f"no byte of an expected frame arrived for {timeout:g} s")
            self._transport.abort()
        else:  # Counting checks, unlike reading a clock, excludes a pause of this process.
            self._record_progress()
            self._silent_seconds = silent_seconds + PROGRESS_CHECK_SECONDS

    def _log_closure(self, reason: str) -> None:
        host = self.peer_host
        _peer_log.log_warning(host, f"closing a control connection with {host}: {reason}")

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.set_write_buffer_limits(MAX_WRITE_BUFFER_BYTES)
        if self.frame_timeout:
            self._record_progress()

    def data_received(self, data: bytes) -> None:
        self._coalesced = b""
        try:
            if self._decryptor is not None:
                data = self._decryptor.decrypt_bytes(data)
            for message in self._parser.parse_messages(data):
                if self._transport is None:
                    return
                self._has_message = True
                self.on_message(message)
            if self.frame_timeout and self._has_incomplete_frame():
                self._record_progress()
        except ProtocolError as error:
            self._log_closure(str(error))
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
        """Closes the connection if the frame exceeds the limit, as its receiver would."""
        try:
            frame = create_frame(encode_payload(message), self._sequence)
        except ProtocolError:
            self.close()
            return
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
                try:
                    numbers = itertools.count(connection._sequence)
                    frames = b"".join(map(create_frame, payloads, numbers))
                except ProtocolError:
                    connection.close()
                    continue
                sequence = connection._sequence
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
