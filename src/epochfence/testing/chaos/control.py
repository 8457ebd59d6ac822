"""The runner's channel to the agent in each process: MessagePack frames on a Unix socket."""

import math
import secrets
import socket
import socketserver
import threading
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

from epochfence.protocol.records import Address, Message, Record
from epochfence.testing.chaos.fault_schema import AnyAgentFault, Phase, Slow, TrainerFault
from epochfence.transport.framing import FrameParser, encode_frame

CONTROL_VARIABLE = "EPOCHFENCE_CHAOS_CONTROL"
NODE_VARIABLE = "EPOCHFENCE_CHAOS_NODE"
REPLACED_VARIABLE = "EPOCHFENCE_CHAOS_IS_REPLACED"
RECEIVE_BYTES = 1 << 16


class Conditions(Record, frozen=True):
    """All that currently applies to one node. Faults and breakpoints are keyed by their ids."""

    faults: dict[int, AnyAgentFault]
    """Without the faults of the training thread, which depend on the step."""
    breakpoints: dict[int, Phase | float]
    """A phase of a step, or a fraction of a copy."""
    uses_proxy: bool
    has_trainer_faults: bool
    undo_directory: str | None


class SubscribeToConditions(Message, frozen=True):
    """Answered with Conditions, now and after every change."""

    node: str


class GetRoute(Message, frozen=True):
    node: str
    address: Address


class GetTrainerFaults(Message, frozen=True):
    """Sent before each computation, and answered with the faults of that step by their ids."""

    node: str
    step: int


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


Request = (
    SubscribeToConditions
    | GetRoute
    | GetTrainerFaults
    | FaultApplied
    | BreakpointHit
    | CopyEnded
    | StaleCounts
)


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


@dataclass
class _StepFault:
    """A fault of the training thread, which all its `nodes` apply in the same steps.

    If it began at one instant instead, a node that starts a computation a moment later than its
    peers would be the only one with the fault in that step.
    """

    fault: AnyAgentFault
    nodes: Collection[str]
    first_step: int
    last_step: float = math.inf

    def is_active(self, step: int, is_repeated: bool) -> bool:
        """A job that retries one step indefinitely never reaches `first_step`."""
        if is_repeated:
            return self.last_step == math.inf
        return self.first_step <= step <= self.last_step


class ControlServer:
    def __init__(
        self,
        get_route: Callable[[str, Address], Address] | None,
        undo_directory: str | None,
        has_trainer_faults: bool,
    ) -> None:
        self.name = f"epochfence-chaos-{secrets.token_hex(8)}"
        self.copies: list[CopyEnded] = []
        self.stale_counts: dict[int, dict[str, int]] = {}
        self.applied: set[tuple[str, int]] = set()
        """The node and the fault id of each fault that has had its effect."""
        self._get_route, self._undo_directory = get_route, undo_directory
        self._has_trainer_faults = has_trainer_faults
        self._lock = threading.Lock()
        self._faults: dict[int, tuple[AnyAgentFault, Collection[str]]] = {}
        self._step_faults: dict[int, _StepFault] = {}
        self._started_steps: dict[str, int] = {}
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
            if isinstance(fault, TrainerFault):
                first_step = self._get_started_step(nodes) + 1
                self._step_faults[fault_id] = _StepFault(fault, nodes, first_step)
            else:
                self._faults[fault_id] = (fault, nodes)
                self._publish_conditions(nodes)

    def remove_fault(self, fault_id: int) -> None:
        with self._lock:
            if (entry := self._step_faults.get(fault_id)) is None:
                self._publish_conditions(self._faults.pop(fault_id)[1])
            elif isinstance(entry.fault, Slow):
                entry.last_step = self._get_started_step(entry.nodes)
            else:
                del self._step_faults[fault_id]

    def _get_started_step(self, nodes: Collection[str]) -> int:
        return max(self._started_steps.get(node, 0) for node in nodes)

    def _get_trainer_faults(self, node: str, step: int) -> dict[int, AnyAgentFault]:
        with self._lock:
            started_step = self._get_started_step([node])
            self._started_steps[node] = max(step, started_step)
            return {
                fault_id: entry.fault
                for fault_id, entry in self._step_faults.items()
                if node in entry.nodes and entry.is_active(step, step <= started_step)
            }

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
                    self._has_trainer_faults,
                    self._undo_directory,
                )
                with suppress(ConnectionError):
                    connection.sendall(encode_frame(conditions))

    def _handle_connection(self, connection: socket.socket) -> None:
        request: Request | None = next(receive_messages(connection, Request), None)
        answer: object = None
        match request:
            case SubscribeToConditions():
                self._serve_subscriber(connection, request.node)
            case GetRoute() if self._get_route:
                answer = self._get_route(request.node, request.address)
            case GetTrainerFaults():
                answer = self._get_trainer_faults(request.node, request.step)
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
