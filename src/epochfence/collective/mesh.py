"""The connections of one lane: which exist, who opens them, and whose they are."""

import socket
from collections.abc import Callable
from functools import partial

from epochfence.collective.connection import PeerConnection
from epochfence.collective.frames import Header
from epochfence.collective.link import Link
from epochfence.collective.pacing import is_flow_limited
from epochfence.collective.poller import Poller
from epochfence.protocol.records import Address
from epochfence.transport.credentials import Token
from epochfence.transport.tcp_progress import read_tcp_progress

UNREACHABLE_TICKS = 5


class Mesh:
    """Keeps one connection to each neighbor. The lower group opens it."""

    def __init__(
        self,
        group: int,
        token: Token,
        poller: Poller,
        on_connected: Callable[[Link, PeerConnection], None],
    ) -> None:
        self.links: dict[int, Link] = {}
        self.connections: set[PeerConnection] = set()
        self._group = group
        self._token = token
        self._poller = poller
        self._on_connected = on_connected
        self._flow_rate: float | None = None

    def set_neighbors(self, epoch: int, neighbors: dict[int, Address]) -> None:
        for peer, link in list(self.links.items()):
            connection = link.connection
            if neighbors.get(peer) != link.address:
                del self.links[peer]
                link.mark_removed()
                if connection is not None:
                    self.close_connection(connection)
            elif connection is None:
                link.reset_backoff()
            elif (
                not connection.is_backoff_bounded
                and connection.silent_ticks >= UNREACHABLE_TICKS
                and self._group < peer
            ):
                # After a partition, TCP's retransmission backoff would outlast a new handshake.
                self.close_connection(connection)
        self.add_neighbors(epoch, neighbors)

    def add_neighbors(self, epoch: int, neighbors: dict[int, Address]) -> None:
        for peer, address in neighbors.items():
            if peer not in self.links:
                self.links[peer] = Link(peer, address, epoch)
                self._start_connecting(self.links[peer])

    def count_received_bytes(self) -> int | None:
        """Return the kernel's total of all connections, or None if no frame is partly received."""
        if all(connection.destination is None for connection in self.connections):
            return None
        samples = (read_tcp_progress(connection.socket) for connection in self.connections)
        return sum(progress.received_bytes for progress in samples if progress)

    @property
    def has_limited_flows(self) -> bool:
        return self._flow_rate is not None and is_flow_limited(self._flow_rate)

    def limit_flows(self, flow_rate: float | None) -> None:
        """`flow_rate` is each connection's bytes per second. None removes the limits."""
        if flow_rate != self._flow_rate:
            self._flow_rate = flow_rate
            for connection in self.connections:
                connection.limit_flow(flow_rate)

    def find_link(self, hello: Header) -> Link | None:
        """Return the link that an accepted connection belongs to."""
        link = self.links.get(hello.sender)
        is_valid = hello.block == self._group and hello.sender < self._group
        return link if is_valid and link is not None and hello.epoch >= link.first_epoch else None

    def get_link(self, connection: PeerConnection) -> Link | None:
        return None if connection.peer is None else self.links.get(connection.peer)

    def add_connection(self, connection: PeerConnection, link: Link | None = None) -> None:
        self.connections.add(connection)
        self._poller.update_events(connection)
        if link is not None:
            connection.peer = link.peer
            link.connection = connection
            connection.limit_flow(self._flow_rate)

    def remove_connection(self, connection: PeerConnection) -> None:
        """Stop polling `connection`, but leave its socket open."""
        self.connections.discard(connection)
        connection.is_closed = True
        self._poller.update_events(connection)

    def close_connection(self, connection: PeerConnection) -> None:
        self.remove_connection(connection)
        connection.socket.close()
        link = self.get_link(connection)
        if link is not None and link.connection is connection:
            link.connection = None
            link.is_connection_used = False
            self._start_connecting(link)

    def _start_connecting(self, link: Link) -> None:
        def post_socket(connected: socket.socket) -> None:
            if not self._poller.post_call(partial(self._attach_socket, link, connected)):
                connected.close()

        if self._group < link.peer:
            link.start_connecting(self._token, post_socket)

    def _attach_socket(self, link: Link, connected: socket.socket) -> None:
        if link.is_removed:
            connected.close()
            return
        connection = PeerConnection(connected)
        self.add_connection(connection, link)
        self._on_connected(link, connection)
