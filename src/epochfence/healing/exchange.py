"""The client side of the chunk protocol: pooled connections and one interruptible request."""

import errno
import logging
import socket
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack

from epochfence.errors import ProtocolError, RefusedError
from epochfence.healing.messages import (
    INTACT_TRAILER,
    MAX_REQUEST_BYTES,
    OVERWRITTEN_TRAILER,
    SMALL_REQUEST_BYTES,
    Request,
    Response,
)
from epochfence.healing.receive_window import ReceiveWindow
from epochfence.protocol.records import Address
from epochfence.state.memory import allocate_buffer, shorten_switch_interval
from epochfence.state.saved_copy import Staging
from epochfence.storage.files import transfer_vector
from epochfence.transport.blocking import receive_frame, send_frame, set_kernel_timeouts, shut_down
from epochfence.transport.credentials import Token
from epochfence.transport.encryption import get_decryptor
from epochfence.transport.framing import MAX_FRAME_BYTES
from epochfence.transport.handshake import Channel
from epochfence.transport.sockets import connect_blocking
from epochfence.transport.stream import receive_exactly
from epochfence.transport.tcp_progress import read_tcp_progress

logger = logging.getLogger(__name__)
SILENCE_TIMEOUT_SECONDS = 3
MAX_TIMEOUT_DOUBLINGS = 2
MAX_IDLE_CONNECTION_COUNT = 320
"""Each of the 256 chunks of an update may have a source of its own."""
MAX_CACHED_REQUEST_BYTES = 4 << 20
"""The chunks of a larger request leave the CPU's cache before they are verified."""
RECEIVING_TIMEOUT_MS = 300
"""Above TCP's smallest retransmission timeout."""


class ConnectionPool:
    def __init__(self, token: Token, window: ReceiveWindow) -> None:
        self.window = window
        self.local_host = ""
        """This machine's address in the latest connection."""
        self._token = token
        self._lock = threading.Lock()
        self._idle: dict[Address, list[socket.socket]] = {}
        """The last address has the most recently released connection."""
        self._idle_count = 0
        self._is_closed = False

    def take_idle(self, address: Address) -> socket.socket | None:
        with self._lock:
            return self._pop_idle(address, -1) if address in self._idle else None

    def _pop_idle(self, address: Address, index: int) -> socket.socket:
        connection = self._idle[address].pop(index)
        self._idle_count -= 1
        if not self._idle[address]:
            del self._idle[address]
        return connection

    def open_connection(self, address: Address, timeout: int) -> socket.socket:
        connection = connect_blocking(address, Channel.CHUNKS, self._token, timeout)
        set_kernel_timeouts(connection, timeout, timeout)
        self.local_host = connection.getsockname()[0]
        self.window.add_connection(connection)
        return connection

    def release_connection(self, address: Address, connection: socket.socket) -> None:
        with self._lock:
            self._idle[address] = [*self._idle.pop(address, ()), connection]
            self._idle_count += 1
            self._close_surplus()

    def _close_surplus(self) -> None:
        while self._idle_count > (0 if self._is_closed else MAX_IDLE_CONNECTION_COUNT):
            self.window.close_connection(self._pop_idle(next(iter(self._idle)), 0))

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            self._close_surplus()


class Exchange:
    """One request and its response.

    Chunks go straight into `staging`. A duplicate of another exchange's chunks receives into
    private buffers instead, so that a chunk's memory never has two writers. So does a request
    with parities, which the decoder verifies.
    """

    def __init__(
        self,
        address: Address,
        request: Request,
        staging: Staging | None = None,
        *,
        is_duplicate: bool = False,
        timeout_count: int = 0,
    ) -> None:
        self._timeout = SILENCE_TIMEOUT_SECONDS << min(timeout_count, MAX_TIMEOUT_DOUBLINGS)
        self.address = address
        self.request = request
        self.is_duplicate = is_duplicate
        self.start_time = time.monotonic()
        self.duration_seconds = 0.0
        self.latency_seconds = 0.0
        """From the request to the response's header."""
        self.response: Response | None = None
        self.manifest_encodings: list[bytes] = []
        self.is_expired = False
        """The source has been silent for the whole timeout."""
        self.has_failed = self.has_timed_out = False
        """A source's own timeout shows as a closed connection. A dead source refuses the next."""
        self.is_interrupted = False
        self.received_bytes = 0
        self.verified: dict[int, memoryview] = {}
        self.corrupt: list[int] = []
        self._staging = staging
        self._connection: socket.socket | None = None
        self._connection_lock = threading.Lock()
        self._write_lock = threading.Lock()

    def cancel_request(self) -> None:
        with self._connection_lock:
            self.is_interrupted = True
            if self._connection is not None:
                shut_down(self._connection)

    def is_receiving(self) -> bool:
        """Return whether the kernel has recently received bytes of the response."""
        with self._connection_lock:
            progress = read_tcp_progress(self._connection) if self.response else None
        return progress is not None and progress.last_receive_age_ms < RECEIVING_TIMEOUT_MS

    def stop_writing(self) -> None:
        """Return once this exchange no longer writes to the staging buffer."""
        self.cancel_request()
        with self._write_lock:
            return

    def verify_chunks(self, staging: Staging) -> None:
        """Pass the chunks of this finished provisional request to `staging`, if they match."""
        verify = staging.manifest.verify_chunk
        self.verified = {i: view for i, view in self.verified.items() if verify(i, view)}
        if not self.is_duplicate:
            staging.chunks.update(self.verified)

    def skip_request(self, *, has_timed_out: bool) -> None:
        """Fail without sending the request."""
        self.has_failed, self.has_timed_out, self._staging = True, has_timed_out, None

    def run_request(self, pool: ConnectionPool, on_done: Callable[["Exchange"], None]) -> None:
        self._window = pool.window
        try:
            self.has_failed = True
            if self.is_interrupted:
                return
            if (connection := pool.take_idle(self.address)) is not None:
                try:
                    set_kernel_timeouts(connection, self._timeout, self._timeout)
                    self._use_connection(pool, connection)
                except ConnectionError:
                    # The source closes idle connections.
                    if self.response is not None or self.is_interrupted:
                        raise
            if self.response is None:
                self._use_connection(pool, pool.open_connection(self.address, self._timeout))
            self.has_failed = False
        except (OSError, RefusedError) as error:
            is_closed = isinstance(error, ConnectionError) and error.errno != errno.ECONNREFUSED
            self.is_expired = isinstance(error, TimeoutError | BlockingIOError)
            self.has_timed_out = is_closed or self.is_expired
            logger.debug("chunk request to %s failed: %r", self.address, error)
        finally:
            self._staging = None
            self.duration_seconds = time.monotonic() - self.start_time
            on_done(self)

    def _use_connection(self, pool: ConnectionPool, connection: socket.socket) -> None:
        is_reusable = False
        try:
            with self._connection_lock:
                if self.is_interrupted:
                    is_reusable = True
                    raise InterruptedError("the request was cancelled")
                self._connection = connection
            send_time = time.monotonic()
            send_frame(connection, self.request, MAX_REQUEST_BYTES)
            self.response = receive_frame(connection, Response, MAX_FRAME_BYTES)
            self.latency_seconds = time.monotonic() - send_time
            for length in self.response.manifest_lengths:
                self.manifest_encodings.append(receive_exactly(connection, length))
            if self.response.chunks:
                self._receive_chunks(connection, self.response.chunks)
            is_reusable = True
        finally:
            with self._connection_lock:
                is_shut_down = self.is_interrupted and self._connection is not None
                self._connection = None
            if is_reusable and not is_shut_down:
                pool.release_connection(self.address, connection)
            else:
                pool.window.close_connection(connection)

    def _receive_chunks(self, connection: socket.socket, indexes: tuple[int, ...]) -> None:
        staging = self._staging
        if staging is None or list(indexes) != sorted(set(indexes) & set(self.request.chunks)):
            raise ProtocolError(f"source {self.address} sent chunks that were not requested")
        manifest = staging.manifest
        if self.is_duplicate:
            views = [allocate_buffer(manifest.get_chunk_bytes(index)).data for index in indexes]
        else:
            views = [staging.targets[index] for index in indexes]
        trailer, byte_count = bytearray(len(INTACT_TRAILER)), sum(map(len, views))
        if decryptor := get_decryptor(connection):
            decryptor.set_cache_bypass(byte_count > MAX_CACHED_REQUEST_BYTES)

        def receive_part(part: list[memoryview]) -> int:
            byte_count = self._window.receive_buffers(connection, part)
            self.received_bytes += byte_count
            return byte_count

        with ExitStack() as stack:
            if byte_count > SMALL_REQUEST_BYTES:
                stack.enter_context(shorten_switch_interval())  # Each read needs the GIL.
            stack.enter_context(self._write_lock)
            stack.enter_context(staging.register_writer(self.cancel_request))
            if self.is_interrupted:
                raise InterruptedError("the request was cancelled")
            try:
                transfer_vector(receive_part, [*views, memoryview(trailer)])
                self.received_bytes -= len(trailer)
                if trailer not in (INTACT_TRAILER, OVERWRITTEN_TRAILER):
                    raise ProtocolError(f"source {self.address} sent an invalid trailer")
            finally:
                # After a failure, the chunks that arrived whole are still usable.
                remaining_bytes = self.received_bytes
                for index, view in zip(indexes, views, strict=True):
                    remaining_bytes -= len(view)
                    if remaining_bytes < 0:
                        break
                    if index >= manifest.chunk_count or manifest.verify_chunk(index, view):
                        self.verified[index] = view
                    elif trailer != OVERWRITTEN_TRAILER:
                        self.corrupt.append(index)
                if not self.is_duplicate:
                    staging.chunks.update(self.verified)
