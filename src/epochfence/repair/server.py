"""Serves the results of a member's last all-reduce, whether or not that has ended."""

import logging
import socket
import threading
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field

import numpy as np

from epochfence.errors import ProtocolError
from epochfence.protocol.records import Record
from epochfence.repair.coverage import Span
from epochfence.state.memory import Array
from epochfence.transport.blocking import receive_frame, send_frame, set_kernel_timeouts, shut_down
from epochfence.transport.stream import send_buffers

logger = logging.getLogger(__name__)
MAX_REQUEST_BYTES = 1 << 20
MAX_CONNECTION_COUNT = 512
IDLE_TIMEOUT_SECONDS = 10
TCP_RTO_MIN_US = 45
MIN_RETRANSMISSION_TIMEOUT_US = 20_000


def shorten_retransmissions(connection: socket.socket) -> None:
    with suppress(OSError):  # Before Linux 6.15.
        connection.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MIN_US, MIN_RETRANSMISSION_TIMEOUT_US)


class AttemptKey(Record, frozen=True):
    """Results of different attempts may have different gradients, and are never combined."""

    job_id: str
    epoch: int
    attempt: int
    step: int


class ResultRequest(Record, frozen=True):
    """Answered with the bytes of the inventory's `indexes`, or without any with the Inventory."""

    key: AttemptKey
    indexes: tuple[int, ...] = ()


class Inventory(Record, frozen=True):
    spans: tuple[Span, ...]


@dataclass(frozen=True)
class Results:
    key: AttemptKey
    outputs: Sequence[Array]
    spans: Sequence[Span]
    """The finished parts of `outputs`. The sequence grows while the all-reduce runs."""
    late_results: Sequence[tuple[Span, Array]] = ()
    """Verified parts that have arrived after its abort, with their bytes. It grows too."""
    relayed_spans: list[Span] = field(default_factory=list)
    """The parts that the repair has copied for other members. It starts once `spans` is final."""

    def get_bytes(self, span: Span) -> Array:
        segment, start, count, _ = span
        return self.outputs[segment][start : start + count].view(np.uint8)


class ResultServer:
    def __init__(self) -> None:
        self.results: Results | None = None
        """The owner clears this before the buffer is reused."""
        self._lock = threading.Lock()
        self._connections: set[socket.socket] | None = set()

    def accept(self, connection: socket.socket) -> None:
        """Take ownership of an authenticated socket. Does not block."""
        with self._lock:
            if self._connections is None or len(self._connections) >= MAX_CONNECTION_COUNT:
                connection.close()
                return
            self._connections.add(connection)
        threading.Thread(
            target=self._serve_connection,
            args=(connection,),
            name="epochfence-results",
            daemon=True,
        ).start()

    def _serve_connection(self, connection: socket.socket) -> None:
        try:
            set_kernel_timeouts(connection, IDLE_TIMEOUT_SECONDS, IDLE_TIMEOUT_SECONDS)
            shorten_retransmissions(connection)
            while True:
                self._serve_request(
                    connection, receive_frame(connection, ResultRequest, MAX_REQUEST_BYTES)
                )
        except OSError as error:
            logger.debug("closing a connection for results: %r", error)
        finally:
            with self._lock:
                if self._connections is not None:
                    self._connections.discard(connection)
            connection.close()

    def _serve_request(self, connection: socket.socket, request: ResultRequest) -> None:
        results = self.results
        spans: list[Span] = []
        if results and results.key == request.key:
            relayed_spans = results.relayed_spans[:]
            spans = [*results.spans, *relayed_spans]
        if not request.indexes:
            send_frame(connection, Inventory(tuple(span[:4] for span in spans)))
        for index in request.indexes:
            if results is None or not 0 <= index < len(spans):
                raise ProtocolError(f"{request.key} has no result with index {index}")
            unsent = results.get_bytes(spans[index]).data
            while unsent:
                unsent = unsent[send_buffers(connection, [unsent]) :]

    def close(self) -> None:
        with self._lock:
            for connection in self._connections or ():
                shut_down(connection)
            self._connections, self.results = None, None
