"""A lane: one thread that moves the frames of its share of the blocks over its own connections."""

import logging
import selectors
import socket
import threading
import time
from collections import defaultdict
from collections.abc import Callable

import numpy as np

from epochfence.collective.connection import PayloadState, PeerConnection
from epochfence.collective.frames import (
    BEFORE_FIRST_STEP,
    Header,
    Kind,
    OperationKey,
    encode_header,
)
from epochfence.collective.late_frames import LateFrames
from epochfence.collective.link import Link
from epochfence.collective.mesh import UNREACHABLE_TICKS, Mesh
from epochfence.collective.operands import OperandStore
from epochfence.collective.operation import Operation
from epochfence.collective.pacing import SLOW_GROUP_WINDOW_FACTOR, ReceiveMeter
from epochfence.collective.poller import Poller
from epochfence.collective.reduction import Block, CollectiveError, InputProgress, Reduction
from epochfence.errors import ProtocolError
from epochfence.protocol.records import Address
from epochfence.transport.credentials import Token
from epochfence.transport.tcp_progress import read_tcp_progress

logger = logging.getLogger(__name__)
TICK_SECONDS = 0.2
IDLE_KEEPALIVE_SECONDS = 1.0
"""A NAT or a firewall may drop a connection that is idle during a computation."""
HELLO_TIMEOUT_TICKS = 50
BUSY_PING_TICKS = 2
"""Below UNREACHABLE_TICKS, since a peer that only sends hears nothing but these pings."""
SILENCE_WARNING_TICKS = 25


class Lane:
    """Other threads read `unreachable`, `received_at` and `rejected_count`, and use `poller`."""

    def __init__(
        self,
        index: int,
        group: int,
        token: Token,
        hand_over: Callable[[socket.socket, Header], None],
        is_paced: bool,
    ) -> None:
        self.poller = Poller()
        self.unreachable: tuple[int, ...] = ()
        self.rejected_count = 0
        self.received_at = 0.0
        self._index = index
        self._group = group
        self._hand_over = hand_over
        self._mesh = Mesh(group, token, self.poller, self._send_hello)
        self._is_paced = is_paced
        self._meter = ReceiveMeter()
        self._job: int | None = None
        # The key and layout of the latest operation, whether or not it still runs.
        self._key: OperationKey = (0, BEFORE_FIRST_STEP, 0, 0)
        self._layout = 0
        self._operation: Operation | None = None
        self._operand_stores: dict[int, OperandStore] = defaultdict(OperandStore)
        """By phase."""
        self._late: LateFrames | None = None
        """Of the last operation that has ended, if it was resumable and is incomplete."""
        self._sendable: dict[Link, None] = {}
        self._next_tick: float | None = None
        self._tick_count = self._ticks_without_payload = 0
        self._keepalive_at = 0.0
        self._is_running = True
        self.thread = threading.Thread(target=self._run, name="epochfence-reduce", daemon=True)
        self.thread.start()

    def accept_socket(self, accepted: socket.socket, hello: Header | None = None) -> None:
        connection = PeerConnection(accepted)
        self._mesh.add_connection(connection)
        self._schedule_tick()
        if hello is not None:
            self._dispatch_header(connection, hello)

    def set_epoch(self, job: int, epoch: int, neighbors: dict[int, Address]) -> None:
        self._end_operation()
        if job != self._job:
            self._late = None
            self._mesh.set_neighbors(epoch, {})
        if (job, epoch) != (self._job, self._key[0]):
            self._job = job
            self._set_key((epoch, BEFORE_FIRST_STEP, 0, 0), 0)
        self._mesh.set_neighbors(epoch, neighbors)
        self._resume_parked()
        # A connection to a host that has restarted is reset only when it is written to.
        self._announce_key()

    def _announce_key(self) -> None:
        """Tell each peer that no further frame of an earlier operation follows."""
        for connection in list(self._mesh.connections):
            if connection.unsent:
                connection.unsent.append(self._encode_header(Kind.KEEPALIVE))
            else:
                self._send_control(connection, Kind.KEEPALIVE)

    def start_operation(
        self,
        reduction: Reduction,
        blocks: list[Block],
        window: int,
        inputs: InputProgress,
        further_neighbors: dict[int, Address],
    ) -> None:
        """`further_neighbors` stay connected until the epoch ends."""
        self._end_operation()
        self._mesh.add_neighbors(reduction.key[0], further_neighbors)
        self._set_key(reduction.key, reduction.layout)
        if self._late and self._late.reduction.step != reduction.step:
            self._late = None
        if self._late:
            self._announce_key()
        if reduction.is_aborted:
            reduction.release_lane(False)
            self._resume_parked()
            return
        try:
            store = self._operand_stores[reduction.key[3]]
            late_peers = self._late.peers if self._late else frozenset()
            self._operation = Operation(reduction, blocks, window, store, inputs, late_peers)
        except Exception as error:
            reduction.release_lane(False, CollectiveError((), f"cannot start: {error!r}"))
            return
        self._schedule_tick()
        self._queue_frames(self._operation)
        self._send_frames()
        self._resume_parked()

    def get_sockets(self) -> dict[int, socket.socket]:
        """Return those of the neighbors, by group. Any thread may call this."""
        connections = [(link.peer, link.connection) for link in list(self._mesh.links.values())]
        return {peer: connection.socket for peer, connection in connections if connection}

    def read_inputs(self) -> None:
        if (operation := self._operation) is not None:
            operation.read_inputs()
            self._queue_frames(operation)

    def abort_operation(self, reduction: Reduction) -> None:
        if self._operation is not None and self._operation.reduction is reduction:
            self._end_operation()

    def release_memory(self) -> None:
        self._operand_stores.clear()
        for peer in list(self._late.peers) if self._late else ():
            self._end_late_frames(peer)
        self._late = None

    def stop(self) -> None:
        self._is_running = False
        self.poller.refuse_calls()

    def _run(self) -> None:
        np.seterr(all="ignore")
        while self._is_running or self.poller.calls:
            try:
                self._poll_once()
            except Exception as error:
                logger.exception("the all-reduce thread failed")
                self._end_operation(CollectiveError((), f"internal error: {error!r}"))
                for connection in list(self._mesh.connections):
                    self._mesh.close_connection(connection)
        self._end_operation()
        self.release_memory()
        self._mesh.set_neighbors(0, {})
        for connection in list(self._mesh.connections):
            self._mesh.close_connection(connection)
        self.poller.close()

    def _poll_once(self) -> None:
        timeout = None if self._next_tick is None else self._next_tick - time.monotonic()
        calls = self.poller.calls
        is_idle = timeout is None and bool(self._mesh.connections)
        limit = IDLE_KEEPALIVE_SECONDS if is_idle else timeout
        ready = self.poller.wait_for_events(0 if self._sendable or calls else limit)
        if is_idle and time.monotonic() - self._keepalive_at >= IDLE_KEEPALIVE_SECONDS:
            self._keepalive_at = time.monotonic()
            for link in list(self._mesh.links.values()):
                if link.connection is not None and self._group < link.peer:
                    self._send_control(link.connection, Kind.KEEPALIVE)
        for connection, events in ready:
            if calls:
                break  # The caller of an abort waits. The next poll repeats the remaining events.
            if events & selectors.EVENT_WRITE and not connection.is_closed:
                self._write_unsent(connection)
            if events & selectors.EVENT_READ and not connection.is_closed:
                self._receive_frame(connection)
        while calls:
            calls.popleft()()
        self._send_frames()
        if timeout is not None and timeout <= 0:
            self._run_tick()

    def _set_key(self, key: OperationKey, layout: int) -> None:
        self._key, self._layout = key, layout
        for link in self._mesh.links.values():
            link.sent_count = link.received_count = link.disconnected_ticks = 0
            link.is_connection_used = False

    def _end_operation(self, error: CollectiveError | None = None) -> None:
        operation, self._operation = self._operation, None
        if operation is None:
            return
        self.unreachable = ()
        self._sendable.clear()
        is_complete = error is None and operation.is_complete()
        is_interrupted = operation.reduction.is_resumable and not is_complete
        self._late = late = operation.create_late_frames() if is_interrupted else None
        for link in () if is_complete else self._mesh.links.values():
            link.queue.clear()
            if late and link.peer_key > self._key:
                late.peers.discard(link.peer)
            if (connection := link.connection) is not None:
                # The peer must not take an abandoned frame for a lost one.
                link.sent_count -= connection.release_arrays()
                header = connection.header if connection.destination else None
                connection.set_late_destination(
                    late.allocate_destination(header) if late and header else None
                )
        is_measured = is_complete and operation.reduction.is_resumable
        if is_measured and (rate := operation.input_meter.measure_rate(self.get_sockets())):
            operation.reduction.input_rates.append(rate)
        self._meter.end_operation(is_complete, phase=self._key[3])
        if self._meter.get_rate() is None:
            self._mesh.limit_flows(None)
        operation.reduction.release_lane(is_complete, error)

    def _end_late_frames(self, peer: int) -> None:
        """The inventory for `peer` is final from now on."""
        if self._late and peer in self._late.peers:
            self._late.peers.remove(peer)
            if (operation := self._operation) is not None:
                operation.send_inventory(peer)
                self._queue_frames(operation)

    def _fail_operation(self, peer: int, reason: str) -> None:
        self._end_operation(CollectiveError((peer,), f"all-reduce with group {peer}: {reason}"))

    def _is_needed(self, link: Link) -> bool:
        operation = self._operation
        return operation is not None and (
            link.received_count < operation.receive_counts[link.peer]
            or link.sent_count < operation.send_counts[link.peer]
            or (link.connection is not None and link.connection.has_unsent_payload)
        )

    def _drop_connection(self, connection: PeerConnection, reason: object) -> None:
        # Any other loss is found by the receiver, from the next frame's sequence number.
        link = self._mesh.get_link(connection)
        if link is not None and link.is_connection_used and self._is_needed(link):
            self._fail_operation(link.peer, str(reason))
        self._mesh.close_connection(connection)

    def _receive_frame(self, connection: PeerConnection) -> None:
        try:
            if connection.header is None and (header := connection.read_header()):
                self._dispatch_header(connection, header)
            header = connection.header
            if header is None or connection.is_parked or connection.is_closed:
                return
            state = connection.read_payload(header)
            if connection.destination is None or connection.is_late:
                self._schedule_tick()
                connection.is_keepalive_due = True
            else:
                self._ticks_without_payload, self.received_at = 0, time.monotonic()
            if state is PayloadState.PARTIAL:
                return
            payload = connection.destination if state is PayloadState.COMPLETE else None
            connection.header = connection.destination = None
            if payload and connection.is_late:
                if self._late:
                    self._late.add_frame(header, payload)
            elif payload and self._operation is not None:
                self._mesh.links[header.sender].received_count += 1
                self._operation.complete_receive(header)
                self._queue_frames(self._operation)
            if header := connection.read_header(may_read_socket=False):
                self._dispatch_header(connection, header)
        except OSError as error:
            self._drop_connection(connection, error)

    def _dispatch_header(self, connection: PeerConnection, header: Header) -> None:
        """Apply the fence: park, discard or accept the frame. Raises ProtocolError."""
        link = self._mesh.get_link(connection)
        if link is None:
            self._dispatch_hello(connection, header)
            return
        if header.sender != link.peer or header.kind == Kind.HELLO:
            raise ProtocolError(f"unexpected frame of kind {header.kind} from {header.sender}")
        link.retry_seconds = 0.0
        connection.header = header if header.payload_bytes else None
        key, late = header.key, self._late if header.job == self._job else None
        if header.job == self._job and key > link.peer_key:
            link.peer_key = key
        if late and key > late.reduction.key:
            self._end_late_frames(link.peer)
        operation, is_rejected = self._operation, False
        if header.job != self._job or key < self._key or (key == self._key and not operation):
            connection.set_late_destination(late.allocate_destination(header) if late else None)
            is_rejected = connection.destination is None
        elif key > self._key:
            is_same_attempt = key[:2] == self._key[:2]
            if (
                is_same_attempt
                and operation
                and link.received_count < operation.receive_counts[link.peer]
            ):
                self._fail_operation(link.peer, f"it is at step {header.step}, frames were lost")
            if header.payload_bytes or header.sequence:
                self._park_connection(connection, header)
                return
        elif header.layout != self._layout:
            self._fail_operation(link.peer, "it has another gradient layout or contributor set")
        elif header.sequence > link.received_count:
            self._fail_operation(link.peer, "frames were lost on a connection")
        elif header.sequence < link.received_count:
            is_rejected = True
        elif header.payload_bytes and operation is not None:
            link.is_connection_used = True
            if header.kind == Kind.INVENTORY:
                operation.input_meter.start_flow(link.peer, self.get_sockets())
            connection.set_destination(
                operation.get_destination(header),
                is_verified_later=operation.is_verified_later(header),
                exceeds_cache=operation.exceeds_cache,
            )
        if is_rejected and header.payload_bytes:
            self.rejected_count += 1
        if header.kind == Kind.PING:
            self._send_control(connection, Kind.KEEPALIVE)

    def _dispatch_hello(self, connection: PeerConnection, hello: Header) -> None:
        is_hello = hello.kind == Kind.HELLO
        if is_hello and (
            self._job is None or (hello.job == self._job and hello.epoch > self._key[0])
        ):
            self._park_connection(connection, hello)
        elif is_hello and hello.lane != self._index:
            self._mesh.remove_connection(connection)
            self._hand_over(connection.socket, hello)
        elif is_hello and hello.job == self._job and (link := self._mesh.find_link(hello)):
            if link.connection is not None:
                self._drop_connection(link.connection, "it replaced its connection")
            self._mesh.add_connection(connection, link)
            self._send_control(connection, Kind.KEEPALIVE)
        elif is_hello and hello.job == self._job and self._is_further_neighbor(hello):
            self._park_connection(connection, hello)
        else:
            self.rejected_count += 1
            self._mesh.close_connection(connection)

    def _is_further_neighbor(self, hello: Header) -> bool:
        """Return whether a later operation, which the sender has started, may add its link."""
        return hello.key > self._key and hello.sender not in self._mesh.links

    def _park_connection(self, connection: PeerConnection, header: Header) -> None:
        """Leave the rest of the stream in the kernel's buffers, whose size is bounded."""
        connection.header, connection.is_parked = header, True
        self.poller.update_events(connection)
        self._schedule_tick()

    def _resume_parked(self) -> None:
        for connection in [item for item in self._mesh.connections if item.is_parked]:
            header, connection.header, connection.is_parked = connection.header, None, False
            if header is not None and not connection.is_closed:
                try:
                    self._dispatch_header(connection, header)
                except OSError as error:
                    self._drop_connection(connection, error)
                self.poller.update_events(connection)

    def _queue_frames(self, operation: Operation) -> None:
        if operation.has_corrupt_input:
            self._end_operation(CollectiveError((), "its gradient changed in memory"))
            return
        for peer, payload in operation.outbox:
            link = self._mesh.links[peer]
            link.queue.append(payload)
            self._sendable[link] = None
        operation.outbox.clear()
        if operation.is_complete():
            self._end_operation()

    def _send_frames(self) -> None:
        """Send one frame on each link, so that receives and aborts are not delayed."""
        for link in list(self._sendable):
            if self.poller.calls:
                return
            self._sendable.pop(link, None)
            connection = link.connection
            if link.queue and connection is not None and not connection.unsent:
                payload = link.queue.popleft()
                factor = payload.window_factor
                header = self._encode_header(
                    payload.kind, link.sent_count, payload.block, payload.start,
                    len(payload.data), payload.get_checksum(), factor * connection.fragment_bytes,
                    window_factor=factor,
                )  # fmt: skip
                link.sent_count += 1
                link.is_connection_used = True
                connection.start_frame(header, payload.data, factor)
                self._write_unsent(connection)

    def _send_hello(self, link: Link, connection: PeerConnection) -> None:
        connection.unsent = [
            self._encode_header(Kind.HELLO, 0, link.peer),
            self._encode_header(Kind.KEEPALIVE, link.sent_count),
        ]
        self._write_unsent(connection)

    def _send_control(self, connection: PeerConnection, kind: Kind) -> None:
        if not connection.unsent and not connection.is_closed:
            link = self._mesh.get_link(connection)
            connection.unsent = [self._encode_header(kind, link.sent_count if link else 0)]
            self._write_unsent(connection)

    def _encode_header(self, kind: Kind, *fields: int, window_factor: int = 1) -> bytes:
        sender = (kind, self._index, self._group, self._job or 0)
        epoch, attempt, step, phase = self._key
        prefix = (*sender, epoch, step, attempt, self._layout)
        header = Header(*prefix, *fields, phase=phase, window_factor=window_factor)  # type: ignore[misc]
        return encode_header(header)

    def _write_unsent(self, connection: PeerConnection) -> None:
        try:
            is_written = connection.write_unsent()
        except OSError as error:
            self._drop_connection(connection, error)
            return
        self.poller.update_events(connection)
        if not is_written:
            return
        link = self._mesh.get_link(connection)
        if link is not None and link.queue:
            self._sendable[link] = None
        if link is not None and connection.has_unsent_payload and self._operation is not None:
            connection.has_unsent_payload = False
            self._operation.complete_send(link.peer)
            self._queue_frames(self._operation)

    def _schedule_tick(self) -> None:
        if self._next_tick is None:
            self._next_tick = time.monotonic() + TICK_SECONDS

    def _run_tick(self) -> None:
        """Silence is counted in ticks, so a pause of this process makes no peer unreachable."""
        self._next_tick, self._keepalive_at = None, time.monotonic()
        if self._operation is not None:
            self._operation.input_meter.sample_flows(self.get_sockets())
        if self._operation is not None and self._is_paced:
            self._meter.add_sample(self._keepalive_at, self._mesh.count_received_bytes())
            rate = self._meter.get_rate()
            if rate and self._group in self._operation.reduction.slow_groups:
                rate *= SLOW_GROUP_WINDOW_FACTOR
            self._mesh.limit_flows(rate and rate / self._operation.active_flow_count)
            self._operation.is_paced = self._mesh.has_limited_flows
        unreachable = []
        self._tick_count += 1
        # While payloads arrive no peer is reported, and pings would only compete with them.
        is_ping_due = self._ticks_without_payload or not self._tick_count % BUSY_PING_TICKS
        for link in self._mesh.links.values() if is_ping_due else ():
            if not self._is_needed(link):
                continue
            if (connection := link.connection) is None:
                link.disconnected_ticks += 1
                silent_ticks = link.disconnected_ticks
            elif connection.is_parked:
                continue
            else:
                connection.silent_ticks += 1
                silent_ticks = connection.silent_ticks
                self._send_control(connection, Kind.PING)
            if silent_ticks >= UNREACHABLE_TICKS:
                unreachable.append(link.peer)
            if silent_ticks == SILENCE_WARNING_TICKS:
                logger.warning(
                    "the all-reduce has received nothing from group %d for %g s: %s",
                    link.peer,
                    silent_ticks * TICK_SECONDS,
                    read_tcp_progress(connection.socket) if connection else "not connected",
                )
        # On a saturated link, one flow or handshake can starve for seconds while others progress.
        self._ticks_without_payload += 1
        is_stalled = self._ticks_without_payload >= UNREACHABLE_TICKS
        self.unreachable = tuple(unreachable) if self._operation is not None and is_stalled else ()
        for connection in list(self._mesh.connections):
            connection.reset_wakeup()
            # The peer's pings are queued behind its data, so it gets keepalives unrequested.
            if connection.is_parked or connection.is_keepalive_due:
                connection.is_keepalive_due = False
                self._send_control(connection, Kind.KEEPALIVE)
                self._schedule_tick()
            elif connection.peer is None:
                connection.silent_ticks += 1
                if connection.silent_ticks >= HELLO_TIMEOUT_TICKS:
                    self._mesh.close_connection(connection)
                self._schedule_tick()
        if self._operation is not None:
            self._schedule_tick()
