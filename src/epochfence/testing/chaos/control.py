"""The runner's channel to the agent in each process: MessagePack frames on a Unix socket."""

import secrets
import socket
import socketserver
import threading
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

from epochfence.protocol.framing import FrameParser, encode_frame
from epochfence.protocol.records import Address, Message, Record
from epochfence.testing.chaos.fault_schema import AnyAgentFault, Phase

CONTROL_VARIABLE = "EPOCHFENCE_CHAOS_CONTROL"
NODE_VARIABLE = "EPOCHFENCE_CHAOS_NODE"
REPLACED_VARIABLE = "EPOCHFENCE_CHAOS_IS_REPLACED"
RECEIVE_BYTES = 1 << 16


class Conditions(Record, frozen=True):
    """All that currently applies to one node. Faults and breakpoints are keyed by their ids."""

    faults: dict[int, AnyAgentFault]
    breakpoints: dict[int, Phase | float]
    """A phase of a step, or a fraction of a copy."""
    uses_proxy: bool
    undo_directory: str | None


class Subscribe(Message, frozen=True):
    """Answered with Conditions, now and after every change."""

    node: str


class GetRoute(Message, frozen=True):
    node: str
    address: Address


class FaultApplied(Message, frozen=True):
    node: str
    fault_id: int


class BreakpointHit(Message, frozen=True):
    """Answered once the fault is injected."""

    node: str
    breakpoint_id: int
    source_host: str | None = None


class CopyEnded(Message, frozen=True):
    """The snapshot traffic of one rank's heal, over all its transfers."""

    received_bytes: int
    distinct_bytes: int
    corrupt_chunk_count: int
    seconds: float


class StaleCounts(Message, frozen=True):
    """The stale peer messages that one process has rejected, by channel."""

    pid: int
    counts: dict[str, int]


Request = Subscribe | GetRoute | FaultApplied | BreakpointHit | CopyEnded | StaleCounts


def receive_messages(connection: socket.socket, message_type: Any) -> Iterator[Any]:
    parser: FrameParser[Any] = FrameParser(message_type)
    while data := connection.recv(RECEIVE_BYTES):
        yield from parser.parse_messages(data)


@dataclass
class Breakpoint:
    """Blocks the first of `nodes` that reaches `position`, until `released` is set."""

    position: Phase | float
    nodes: Collection[str]
    hit: BreakpointHit | None = None
    released: threading.Event = field(default_factory=threading.Event)


class ControlServer:
    def __init__(
        self, get_route: Callable[[str, Address], Address] | None, undo_directory: str | None
    ) -> None:
        self.name = f"epochfence-chaos-{secrets.token_hex(8)}"
        self.copies: list[CopyEnded] = []
        self.stale_counts: dict[int, dict[str, int]] = {}
        self.applied: set[tuple[str, int]] = set()
        """The node and the fault id of each fault that has had its effect."""
        self._get_route, self._undo_directory = get_route, undo_directory
        self._lock = threading.Lock()
        self._faults: dict[int, tuple[AnyAgentFault, Collection[str]]] = {}
        self._breakpoints: dict[int, Breakpoint] = {}
        self._subscribers: dict[socket.socket, str] = {}
        handle_connection = self._handle_connection

        class Server(socketserver.ThreadingUnixStreamServer):
            daemon_threads = True
            request_queue_size = socket.SOMAXCONN

            def finish_request(self, request: Any, client_address: object) -> None:
                with suppress(ConnectionError):  # The node was killed.
                    handle_connection(request)

        self._server = Server(f"\0{self.name}", socketserver.BaseRequestHandler)
        threading.Thread(target=self._server.serve_forever, args=(0.05,), daemon=True).start()

    def close(self) -> None:
        self._server.shutdown()
        self._server.server_close()

    def add_fault(self, fault_id: int, fault: AnyAgentFault, nodes: Collection[str]) -> None:
        with self._lock:
            self._faults[fault_id] = (fault, nodes)
            self._publish_conditions(nodes)

    def remove_fault(self, fault_id: int) -> None:
        with self._lock:
            self._publish_conditions(self._faults.pop(fault_id)[1])

    def add_breakpoint(self, breakpoint_id: int, point: Breakpoint) -> None:
        with self._lock:
            self._breakpoints[breakpoint_id] = point
            self._publish_conditions(point.nodes)

    def remove_breakpoint(self, breakpoint_id: int) -> None:
        with self._lock:
            if point := self._breakpoints.pop(breakpoint_id, None):
                self._publish_conditions(point.nodes)
                point.released.set()

    def _publish_conditions(self, nodes: Collection[str]) -> None:
        for connection, node in self._subscribers.items():
            if node in nodes:
                conditions = Conditions(
                    {key: fault for key, (fault, names) in self._faults.items() if node in names},
                    {key: p.position for key, p in self._breakpoints.items() if node in p.nodes},
                    self._get_route is not None,
                    self._undo_directory,
                )
                with suppress(ConnectionError):
                    connection.sendall(encode_frame(conditions))

    def _handle_connection(self, connection: socket.socket) -> None:
        request: Request | None = next(receive_messages(connection, Request), None)
        answer = None
        match request:
            case Subscribe():
                self._serve_subscriber(connection, request.node)
            case GetRoute() if self._get_route:
                answer = self._get_route(request.node, request.address)
            case FaultApplied():
                self.applied.add((request.node, request.fault_id))
            case CopyEnded():
                self.copies.append(request)
            case StaleCounts():
                self.stale_counts[request.pid] = request.counts
            case BreakpointHit():
                with self._lock:
                    if point := self._breakpoints.get(request.breakpoint_id):
                        point.hit = point.hit or request
                if point:
                    point.released.wait()
        connection.sendall(encode_frame(answer))

    def _serve_subscriber(self, connection: socket.socket, node: str) -> None:
        with self._lock:
            self._subscribers[connection] = node
            self._publish_conditions([node])
        try:
            connection.recv(1)
        finally:
            with self._lock:
                del self._subscribers[connection]
