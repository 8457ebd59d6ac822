"""A TCP proxy between every two nodes, which applies the network faults.

As with TCP on a real network, a partition loses no bytes of a connection that outlives it.
"""

import asyncio
import random
import threading
from collections import defaultdict
from collections.abc import Collection, Coroutine
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any, TypeVar

import uvloop

from epochfence.protocol.records import Address
from epochfence.testing.chaos import fault_schema as schema
from epochfence.transport import handshake

SEGMENT_BYTES = 64 << 10
WINDOW_SEGMENT_COUNT = 16
LISTEN_BACKLOG = 1024

ResultT = TypeVar("ResultT")


@dataclass(eq=False)
class _Link:
    """One proxied connection."""

    client: str
    server: str
    writers: list[asyncio.StreamWriter]
    channel: str | None = None
    """None until the client's part of the handshake has passed."""


@dataclass(eq=False)
class Rule:
    """An active fault on the traffic between `targets` and `peers`, which are node names."""

    fault: schema.NetworkFault
    targets: Collection[str]
    peers: Collection[str]
    is_applied: bool = False
    """The rule has affected traffic."""
    links: set[_Link] = field(default_factory=set)
    """The connections that existed when the rule was added."""
    removed: asyncio.Event = field(default_factory=asyncio.Event)
    busy_until: defaultdict[tuple[str, bool], float] = field(
        default_factory=lambda: defaultdict(float)
    )

    def find_interfaces(self, link: _Link, sender: str, receiver: str) -> list[tuple[str, bool]]:
        """Return each target that this traffic passes, and whether it is the sender."""
        fault = self.fault
        if fault.channels and link.channel not in fault.channels:
            return []
        ends = ((sender, receiver, "incoming"), (receiver, sender, "outgoing"))
        return [
            (node, node == sender)
            for node, peer, excluded in ends
            if fault.direction != excluded and node in self.targets and peer in self.peers
        ]


class Proxy:
    """Runs on a thread of its own. The public methods may be called from any other thread."""

    def __init__(self, generator: random.Random) -> None:
        self._generator = generator
        self._rules: list[Rule] = []
        self._links: set[_Link] = set()
        self._listeners: dict[tuple[str, Address], asyncio.Server] = {}
        self._loop = uvloop.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def _run_on_loop(self, coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    def get_route(self, client: str, server: str, address: Address) -> Address:
        """Return the address through which node `client` reaches node `server` at `address`."""

        async def start_listener() -> Address:
            if (client, address) not in self._listeners:
                forward = partial(self._forward_connection, client, server, address)
                listener = await asyncio.start_server(
                    forward, "127.0.0.1", 0, backlog=LISTEN_BACKLOG
                )
                if self._listeners.setdefault((client, address), listener) is not listener:
                    listener.close()
            return Address(*self._listeners[client, address].sockets[0].getsockname())

        return self._run_on_loop(start_listener())

    def add_rule(self, rule: Rule) -> None:
        async def activate_rule() -> None:
            rule.links = {
                link
                for link in self._links
                if rule.find_interfaces(link, link.client, link.server)
                or rule.find_interfaces(link, link.server, link.client)
            }
            self._rules = [*self._rules, rule]
            if isinstance(rule.fault, schema.ResetConnections):
                for writer in (writer for link in rule.links for writer in link.writers):
                    writer.transport.abort()
                    rule.is_applied = True

        self._run_on_loop(activate_rule())

    def remove_rule(self, rule: Rule) -> None:
        async def deactivate_rule() -> None:
            self._rules = [other for other in self._rules if other is not rule]
            rule.removed.set()

        self._run_on_loop(deactivate_rule())

    def close(self) -> None:
        async def cancel_tasks() -> None:
            for listener in self._listeners.values():
                listener.close()
            for rule in self._rules:
                rule.removed.set()
            self._rules = []
            for writer in (writer for link in self._links for writer in link.writers):
                writer.transport.abort()
            await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})

        self._run_on_loop(cancel_tasks())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    async def _forward_connection(
        self,
        client: str,
        server: str,
        address: Address,
        client_reader: asyncio.StreamReader,
        client_writer: asyncio.StreamWriter,
    ) -> None:
        link = _Link(client, server, [client_writer])
        self._links.add(link)
        try:
            await self._wait_for_path(link, client, server)
            await self._wait_for_path(link, server, client)
            with suppress(OSError):
                reader, writer = await asyncio.open_connection(address.host, address.port)
                link.writers.append(writer)
                await asyncio.gather(
                    self._forward_stream(link, client, server, client_reader, writer),
                    self._forward_stream(link, server, client, reader, client_writer),
                )
        finally:
            self._links.discard(link)
            client_writer.close()

    async def _forward_stream(
        self,
        link: _Link,
        sender: str,
        receiver: str,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
    ) -> None:
        segments: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(WINDOW_SEGMENT_COUNT)

        async def read_segments() -> None:
            with suppress(OSError, asyncio.IncompleteReadError):
                if sender == link.client:
                    response = await reader.readexactly(handshake.RESPONSE.size)
                    channel = handshake.get_requested_channel(response)
                    await segments.put((self._loop.time(), response))
                    link.channel = channel.name.lower()
                while data := await reader.read(SEGMENT_BYTES):
                    await segments.put((self._loop.time(), data))
            await segments.put((self._loop.time(), b""))

        reading = asyncio.create_task(read_segments())
        while True:
            sent_at, data = await segments.get()
            await self._wait_for_path(link, sender, receiver)
            if not data:
                break
            is_last = False
            for rule in self._rules:
                if interfaces := rule.find_interfaces(link, sender, receiver):
                    await self._delay_segment(rule, interfaces, sent_at, len(data))
                    data, closes = self._damage_segment(rule, data)
                    is_last |= closes
            with suppress(OSError):  # The opposite stream reports the closed connection.
                if not writer.is_closing():
                    writer.write(data)
                    await writer.drain()
            if is_last:
                writer.close()
        writer.close()
        await reading

    async def _wait_for_path(self, link: _Link, sender: str, receiver: str) -> None:
        def is_blocking(rule: Rule) -> bool:
            is_held = isinstance(rule.fault, schema.HoldTraffic) and link in rule.links
            is_cut = is_held or isinstance(rule.fault, schema.Partition)
            return is_cut and bool(rule.find_interfaces(link, sender, receiver))

        while rule := next(filter(is_blocking, self._rules), None):
            rule.is_applied = True
            await rule.removed.wait()

    async def _delay_segment(
        self, rule: Rule, interfaces: list[tuple[str, bool]], sent_at: float, byte_count: int
    ) -> None:
        now = self._loop.time()
        if isinstance(rule.fault, schema.DelayTraffic):
            due_at = sent_at + rule.fault.seconds
        elif isinstance(rule.fault, schema.LimitRate):
            seconds = byte_count / rule.fault.bytes_per_second
            for interface in interfaces:
                rule.busy_until[interface] = max(rule.busy_until[interface], sent_at) + seconds
            due_at = max(rule.busy_until[interface] for interface in interfaces)
        else:
            return
        rule.is_applied = True
        await asyncio.sleep(max(0.0, due_at - now))

    def _damage_segment(self, rule: Rule, data: bytes) -> tuple[bytes, bool]:
        """Return the bytes to deliver, and whether the connection closes after them."""
        fault = rule.fault
        is_damaging = isinstance(fault, schema.FlipWire | schema.TruncateWire) and (
            not rule.is_applied and len(data) >= fault.min_bytes
        )
        if not is_damaging:
            return data, False
        rule.is_applied = True
        if isinstance(fault, schema.TruncateWire):
            return data[: len(data) // 2], fault.closes_connection
        damaged = bytearray(data)
        damaged[self._generator.randrange(len(data) // 2, len(data))] ^= (
            1 << self._generator.randrange(8)
        )
        return bytes(damaged), False
