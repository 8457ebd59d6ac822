"""The parent's end of an aggregator's connection."""

import asyncio
import socket
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import Any, Generic

from msgspec import Raw

from epochfence.aggregator.frames import MAX_BATCH_BYTES, ChildMessages, Delivery, Registration
from epochfence.errors import RefusedError
from epochfence.protocol.columns import MessageColumns, decode_columns
from epochfence.protocol.records import Address
from epochfence.transport.connection import Connection
from epochfence.transport.credentials import Token
from epochfence.transport.framing import MessageT, encode_payload
from epochfence.transport.handshake import Channel
from epochfence.transport.sockets import connect_async

MAX_FRAME_DELIVERY_COUNT = 128
"""This bounds the delay of a frame, in which each child may get a message of its own."""
RECALL_TIMEOUT_SECONDS = 1.0


class Tunnel(Generic[MessageT]):
    """A child's connection behind an aggregator. It is used like a Connection."""

    __slots__ = ("id", "on_close", "on_message", "uplink")
    on_message: Callable[[MessageT], None]
    on_close: Callable[[], None]
    """It is called when the child or the aggregator closes the tunnel, but not by `close`."""

    def __init__(self, uplink: "Uplink[MessageT]", tunnel_id: int) -> None:
        self.uplink, self.id = uplink, tunnel_id

    @property
    def is_open(self) -> bool:
        return self.id in self.uplink.tunnels

    @property
    def peer_host(self) -> str:
        return "a host behind an aggregator"

    def send_message(self, message: object) -> None:
        self.uplink.queue_messages([self.id], [message])
        self.uplink.flush_messages()

    def close(self) -> None:
        if self.uplink.tunnels.pop(self.id, None):
            self.uplink.senders.pop(self.id, None)
            self.uplink.queue_messages([self.id], [])
            self.uplink.flush_messages()


class Uplink(Generic[MessageT]):
    def __init__(
        self,
        message_type: Any,
        on_tunnel: Callable[[Tunnel[MessageT]], None],
        on_change: Callable[["Uplink[MessageT]"], None],
        on_read_end: Callable[[], None],
        on_columns: Callable[[list[int], MessageColumns[MessageT]], bool] | None = None,
    ) -> None:
        """`on_tunnel` sets a new tunnel's callbacks. `on_change` follows `registration`.

        `on_columns` gets each run that has only tunnels in `senders`. If it returns False, the
        messages go to `on_message`.
        """
        self._on_columns = on_columns
        self.senders: dict[int, int] = {}
        """The owner's positive number for each open tunnel whose child it has admitted."""
        self._on_tunnel, self._on_change = on_tunnel, on_change
        frame_type: Any = ChildMessages[message_type]
        self._connection: Connection[ChildMessages[MessageT]] = Connection(
            frame_type, self._dispatch_messages, self._handle_close, on_read_end
        )
        self.registration: Registration | None = None
        """It is None before the first frame, and after the connection has closed."""
        self.tunnels: dict[int, Tunnel[MessageT]] = {}
        self._last_tunnel_id = -1
        self._deliveries: list[Delivery[Any]] = []

    async def attach_client(self, accepted: socket.socket) -> None:
        await self._connection.attach_client(accepted)

    def _dispatch_messages(self, frame: ChildMessages[MessageT]) -> None:
        if frame.registration:
            self.registration = frame.registration
            self._on_change(self)
        for run in frame.runs:
            columns: Any = decode_columns(run.first, len(run.tunnel_ids), run.columns)
            if self._on_columns and run.first is not None:
                senders: list[Any] = list(map(self.senders.get, run.tunnel_ids))
                if all(senders) and self._on_columns(senders, columns):
                    continue
            self._dispatch_run(run.tunnel_ids, columns.list_messages())

    def _dispatch_run(self, tunnel_ids: list[int], messages: list[MessageT | None]) -> None:
        tunnels = self.tunnels
        for tunnel_id, message in zip(tunnel_ids, messages, strict=True):
            if (tunnel := tunnels.get(tunnel_id)) is None:
                if tunnel_id <= self._last_tunnel_id:  # This side has closed it.
                    continue
                self._last_tunnel_id = tunnel_id
                tunnel = tunnels[tunnel_id] = Tunnel(self, tunnel_id)
                self._on_tunnel(tunnel)
            if message is None:
                self.senders.pop(tunnel_id, None)
                tunnels.pop(tunnel_id).on_close()
            else:
                tunnel.on_message(message)

    def _handle_close(self) -> None:
        self.registration = None
        self._on_change(self)
        while self.tunnels:
            self.tunnels.popitem()[1].on_close()

    def queue_messages(
        self, tunnel_ids: list[int], messages: list[Any], checksum_indexes: list[int] | None = None
    ) -> None:
        self._deliveries.append(Delivery(tunnel_ids, messages, checksum_indexes))
        if len(self._deliveries) >= MAX_FRAME_DELIVERY_COUNT:
            self.flush_messages()

    def flush_messages(self) -> None:
        if self._deliveries:
            deliveries, self._deliveries = self._deliveries, []
            self._send_deliveries(deliveries)

    def _send_deliveries(self, deliveries: list[Delivery[Any]]) -> None:
        payload, middle = encode_payload(deliveries), len(deliveries) // 2
        if len(payload) > MAX_BATCH_BYTES and middle:
            self._send_deliveries(deliveries[:middle])
            self._send_deliveries(deliveries[middle:])
        else:
            self._connection.send_message(Raw(payload))

    def close(self) -> None:
        self.flush_messages()
        self._connection.close()


ChildLink = Connection[MessageT] | Tunnel[MessageT]


def queue_broadcast(links: Iterable[ChildLink[Any]], message: object) -> Iterable[Uplink[Any]]:
    """Encode `message` once for all `links`. The caller flushes the returned uplinks."""
    connections: list[Connection[Any]] = []
    tunnel_ids: defaultdict[Uplink[Any], list[int]] = defaultdict(list)
    for link in links:
        if isinstance(link, Tunnel):
            tunnel_ids[link.uplink].append(link.id)
        else:
            connections.append(link)
    payload = Raw(encode_payload(message))
    for uplink, ids in tunnel_ids.items():
        uplink.queue_messages(ids, [payload])
    Connection.broadcast_messages(connections, [payload])
    return tunnel_ids


def broadcast_message(links: Iterable[ChildLink[Any]], message: object) -> None:
    for uplink in queue_broadcast(links, message):
        uplink.flush_messages()


async def reach_child(address: Address, channel: Channel, token: Token, timeout: float) -> bool:
    """Return whether a member completes a handshake. Channel.RECALL makes it connect directly."""
    try:
        async with asyncio.timeout(timeout):
            (await connect_async(address, channel, token)).close()
    except (OSError, RefusedError):
        return False
    return True
