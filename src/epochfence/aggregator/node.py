"""An aggregator: it forwards its children's messages in batches, and its parent's to each child."""

import asyncio
import itertools
import math
import socket
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Any

from msgspec import Raw, msgpack

from epochfence.aggregator.batch import MessageBatch
from epochfence.aggregator.frames import ChildMessages, Delivery, Registration
from epochfence.errors import RefusedError
from epochfence.protocol.own_checksums import select_own_checksums
from epochfence.protocol.rank_messages import RankCommand, RankHeartbeat, RankReply
from epochfence.protocol.records import Address
from epochfence.protocol.service_messages import Heartbeat, KeepAlive
from epochfence.transport.connection import Connection
from epochfence.transport.credentials import Credentials
from epochfence.transport.handshake import Channel
from epochfence.transport.listener import accept_clients
from epochfence.transport.packing import ToServiceWire
from epochfence.transport.sockets import connect_async, enable_keepalive, extend_user_timeout

MESSAGE_DELAY_SECONDS = 0.005
"""A message waits this long for those of the other children, unless all have sent its type."""
HEARTBEAT_DELAY_SECONDS = 0.04
RECONNECT_SECONDS = 0.5
MAX_BATCH_MESSAGE_COUNT = 256
_ParentFrame = list[Delivery[Raw]]
_decode_command = msgpack.Decoder(RankCommand).decode


@dataclass(frozen=True)
class ChildProtocol:
    message_types: dict[int, Any]
    """These are the types of the children's messages, by the channels that they may use."""
    heartbeat_type: type
    configure_socket: Callable[[socket.socket], socket.socket]


CHILD_PROTOCOLS = {
    Channel.GROUP: ChildProtocol({Channel.GROUP: RankReply}, RankHeartbeat, extend_user_timeout),
    Channel.SERVICE: ChildProtocol(
        {Channel.SERVICE: ToServiceWire, Channel.RENDEZVOUS: Raw}, Heartbeat, enable_keepalive
    ),
}
"""These are by the main channel of the parent's port."""


class Aggregator:
    """It has children only while it has a connection to its parent."""

    def __init__(self, credentials: Credentials, channel: Channel, registration: Registration):
        self._credentials, self._registration = credentials, registration
        self._protocol = CHILD_PROTOCOLS[channel]
        self._loop = asyncio.get_running_loop()
        self._parent_address: Address | None = None
        self._parent: Connection[_ParentFrame] | None = None
        self._parent_changed = asyncio.Event()
        self._children: dict[int, Connection[Any]] = {}
        self._tunnel_ids = itertools.count()
        self._batch = MessageBatch()
        self._type_counts: Counter[type] = Counter()
        self._flush_at = math.inf
        self._timer: asyncio.TimerHandle | None = None

    def set_parent(self, address: Address) -> None:
        if address != self._parent_address:
            self._parent_address = address
            self._parent_changed.set()

    async def run(self, listener: socket.socket) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(accept_clients(listener, self._credentials, self._accept_child))
            await self._parent_changed.wait()
            while True:
                self._parent_changed.clear()
                with suppress(OSError, RefusedError):
                    await self._serve_parent()
                await asyncio.sleep(RECONNECT_SECONDS)

    async def _serve_parent(self) -> None:
        assert self._parent_address is not None
        connected = await connect_async(self._parent_address, Channel.AGGREGATOR, self._credentials)
        parent: Connection[_ParentFrame] = Connection(
            _ParentFrame, self._deliver_messages, self._parent_changed.set
        )
        await parent.attach_socket(self._protocol.configure_socket(connected))
        self._parent = parent
        parent.send_message(ChildMessages([], self._registration))
        await self._parent_changed.wait()
        self._parent = None
        parent.close()
        while self._children:
            self._children.popitem()[1].close()
        self._flush_batch()

    async def _accept_child(self, client: socket.socket, channel: int) -> None:
        parent, message_type = self._parent, self._protocol.message_types.get(channel)
        if message_type is None or parent is None:
            client.close()
            return
        tunnel_id = -1

        def open_tunnel(message: object) -> None:
            # The parent relies on ids that ascend in the order of their first messages.
            nonlocal tunnel_id
            if self._parent is not parent:
                child.close()
                return
            tunnel_id = next(self._tunnel_ids)
            self._children[tunnel_id] = child
            child.on_message = partial(self._add_message, tunnel_id)
            self._add_message(tunnel_id, message, is_first=True)

        def close_tunnel() -> None:
            if self._children.pop(tunnel_id, None):
                self._add_message(tunnel_id, None)

        child: Connection[Any] = Connection(message_type, open_tunnel, close_tunnel)
        await child.attach_client(self._protocol.configure_socket(client))

    def _add_message(self, tunnel_id: int, message: object, *, is_first: bool = False) -> None:
        self._batch.add_message(tunnel_id, message, is_first=is_first)
        message_type = type(message)
        if message_type is KeepAlive and (watchdog := self._children.get(tunnel_id)):
            watchdog.send_message(message)  # Without this echo, it connects to the parent.
        if message_type is self._protocol.heartbeat_type:
            delay = HEARTBEAT_DELAY_SECONDS
        else:
            self._type_counts[message_type] += 1
            is_complete = self._type_counts[message_type] >= self._registration.child_count
            if is_complete:
                del self._type_counts[message_type]
            delay = 0.0 if is_complete or message is None else MESSAGE_DELAY_SECONDS
        if self._batch.message_count >= MAX_BATCH_MESSAGE_COUNT:
            self._flush_batch()
        elif (flush_at := self._loop.time() + delay) < self._flush_at:
            if self._timer:
                self._timer.cancel()
            self._flush_at, self._timer = flush_at, self._loop.call_later(delay, self._flush_batch)

    def _flush_batch(self) -> None:
        if self._timer:
            self._timer.cancel()
        batch, self._batch = self._batch, MessageBatch()
        self._flush_at, self._timer = math.inf, None
        if self._parent and batch.message_count:
            for payload in batch.iter_payloads():
                self._parent.send_message(payload)

    def _deliver_messages(self, deliveries: _ParentFrame) -> None:
        """Each child gets its messages of this frame in one write."""
        written: set[Connection[Any]] = set()
        for delivery in deliveries:
            tunnel_ids, messages = delivery.tunnel_ids, delivery.messages
            if not messages:
                for tunnel_id in self._children.keys() & tunnel_ids:
                    self._children.pop(tunnel_id).close()
                continue
            children = list(filter(None, map(self._children.get, tunnel_ids)))
            for child in children:
                child.coalesce_frames()
            written.update(children)
            if delivery.checksum_indexes is None:
                Connection.broadcast_messages(children, messages)
                continue
            for command in map(_decode_command, messages):
                for tunnel_id, index in zip(tunnel_ids, delivery.checksum_indexes, strict=True):
                    if receiver := self._children.get(tunnel_id):
                        receiver.send_message(select_own_checksums(command, index))
        for child in written:
            child.flush_frames()
