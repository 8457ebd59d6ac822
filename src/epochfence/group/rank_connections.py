"""A leader's connections to its ranks, which are direct or pass through aggregators.

A rank always joins directly, and is then moved to the aggregator of its block. If that connection
closes or falls silent, it returns to a direct one. `group/links.py` resends what was lost.
"""

import asyncio
import itertools
import socket
import time
from collections.abc import Callable, Coroutine, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from operator import attrgetter
from typing import Any

from epochfence.aggregator.uplink import RECALL_TIMEOUT_SECONDS, Tunnel, Uplink, reach_child
from epochfence.group.context import SendToRanks
from epochfence.group.links import RECONNECT_TIMEOUT_SECONDS
from epochfence.group.machine import GroupMachine
from epochfence.protocol.columns import MessageColumns
from epochfence.protocol.own_checksums import (
    CHECKSUM_FIELDS,
    select_block_checksums,
    select_own_checksums,
)
from epochfence.protocol.rank_messages import Join, RankCommand, RankReply, UseAggregator
from epochfence.protocol.service_messages import KeepAlive, ProcessExited, Refusal, Release
from epochfence.transport.connection import Connection, is_process_dead
from epochfence.transport.credentials import Credentials
from epochfence.transport.handshake import Channel
from epochfence.transport.sockets import EXTENDED_USER_TIMEOUT_MS, extend_user_timeout

RECALL_SILENCE_SECONDS = 0.2
"""A rank behind an aggregator is recalled at the second tick after this silence."""
MAX_RECALL_COUNT = 256
"""At a time. More handshakes would delay the leader's other work."""
MOVE_SECONDS, MAX_MOVE_SECONDS = 2.0, 60.0
"""The backoff between two moves of one rank."""
_get_ranks, _get_command = attrgetter("ranks"), attrgetter("command")

RankConnection = Connection[RankReply] | Tunnel[RankReply]


class _Block:
    """The receivers behind one aggregator."""

    def __init__(self, uplink: Uplink[RankReply], tunnel_ids: dict[int, int]) -> None:
        """`tunnel_ids` is by rank."""
        self.uplink, self._tunnel_ids = uplink, list(tunnel_ids.values())
        self._ranks = slice(min(tunnel_ids), max(tunnel_ids) + 1)
        self._indexes = [rank - self._ranks.start for rank in tunnel_ids]

    def queue_commands(self, commands: list[RankCommand]) -> None:
        for command in commands:
            if type(command) in CHECKSUM_FIELDS:
                selected = select_block_checksums(command, self._ranks)
                self.uplink.queue_messages(self._tunnel_ids, [selected], self._indexes)
            else:
                self.uplink.queue_messages(self._tunnel_ids, [command])


@dataclass(frozen=True, slots=True)
class _Receivers:
    ranks: tuple[int, ...]
    direct: dict[int, Connection[RankReply]]
    blocks: list[_Block]


class RankConnections:
    def __init__(
        self,
        machine: GroupMachine,
        credentials: Credentials,
        previous_releases: Mapping[int, Release],
        on_input: Callable[[], None],
        on_refusal: Callable[[Join, Refusal], None],
    ) -> None:
        """`on_input` executes the machine's effects."""
        self._machine, self._credentials = machine, credentials
        self._previous_releases = previous_releases
        self._on_input, self._on_refusal = on_input, on_refusal
        self._connections: dict[int, RankConnection] = {}
        self._joins: dict[int, Join] = {}
        self._receivers: _Receivers | None = None
        """Those of the last broadcast, until a connection changes."""
        self._uplinks: set[Uplink[RankReply]] = set()
        self._aggregators: dict[int, Uplink[RankReply]] = {}
        """By the ranks that each one serves."""
        self._direct_ranks: set[int] = set()
        """Their direct connections are open."""
        self._closed_at: dict[int, float] = {}
        """By rank, when its connection closed. The next one removes the entry."""
        self._moves: dict[int, tuple[float, float]] = {}
        """The time of each rank's last move, and the backoff after it."""
        self._silent_ranks: set[int] = set()
        self._recalled_ranks: set[int] = set()
        self._tasks: set[asyncio.Task[None]] = set()
        self._is_closed = False

    def close(self) -> None:
        self._is_closed = True
        for connection in (*self._uplinks, *self._connections.values()):
            connection.close()
        for task in self._tasks:
            task.cancel()

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._tasks.discard)

    # Commands.

    def send_commands(self, effects: Sequence[SendToRanks]) -> None:
        """Send consecutive commands for the same ranks with one system call per connection."""
        for ranks, batch in itertools.groupby(effects, _get_ranks):
            receivers, commands = self._find_receivers(ranks), list(map(_get_command, batch))
            if CHECKSUM_FIELDS.keys().isdisjoint(map(type, commands)):
                Connection.broadcast_messages(receivers.direct.values(), commands)
            else:
                for rank, connection in receivers.direct.items():
                    own_commands = [select_own_checksums(command, rank) for command in commands]
                    Connection.broadcast_messages((connection,), own_commands)
            for block in receivers.blocks:
                block.queue_commands(commands)
                if len(ranks) > 1:  # Its ranks start while the others' commands are encoded.
                    block.uplink.flush_messages()
        for uplink in self._uplinks:
            uplink.flush_messages()

    def _find_receivers(self, ranks: tuple[int, ...]) -> _Receivers:
        if self._receivers and self._receivers.ranks is ranks:
            return self._receivers
        receivers = _Receivers(ranks, {}, [])
        tunnel_ids: dict[Uplink[RankReply], dict[int, int]] = {}
        for rank in ranks:
            if isinstance(connection := self._connections.get(rank), Tunnel):
                tunnel_ids.setdefault(connection.uplink, {})[rank] = connection.id
            elif connection:
                receivers.direct[rank] = connection
        receivers.blocks.extend(itertools.starmap(_Block, tunnel_ids.items()))
        if len(ranks) > 1:
            self._receivers = receivers
        return receivers

    # Connections.

    async def attach_rank(self, client: socket.socket) -> None:
        rank: int | None = None

        def handle_message(message: RankReply) -> None:
            nonlocal rank
            if self._handle_first_message(connection, message) and isinstance(message, Join):
                rank, connection.frame_timeout = message.rank, EXTENDED_USER_TIMEOUT_MS / 1000

        connection: Connection[RankReply] = Connection(
            RankReply, handle_message, lambda: self._handle_close(rank, connection), self._on_input
        )
        await connection.attach_client(extend_user_timeout(client))

    def _attach_tunnel(self, tunnel: Tunnel[RankReply]) -> None:
        def handle_message(message: RankReply) -> None:
            if self._handle_first_message(tunnel, message) and isinstance(message, Join):
                tunnel.on_close = partial(self._handle_close, message.rank, tunnel)

        tunnel.on_message, tunnel.on_close = handle_message, lambda: None

    def _handle_first_message(self, connection: RankConnection, message: RankReply) -> bool:
        """Return whether the connection stays open. A watchdog's connection has no Join."""
        if isinstance(message, KeepAlive):
            self._handle_reply(message.rank, message)
            return True
        if isinstance(message, Join) and self._admit_rank(message, connection):
            return True
        if isinstance(message, ProcessExited):
            process_id = self._machine.ranks.find_process_id(message.rank)
            if process_id == message.process_id and message.rank in self._connections:
                self._remove_rank(message.rank)
        connection.close()
        return False

    def _handle_reply(self, rank: int, reply: RankReply) -> None:
        self._machine.handle_rank_message(rank, reply, time.monotonic())

    def _handle_replies(self, ranks: list[int], replies: MessageColumns[RankReply]) -> bool:
        self._machine.handle_rank_messages(ranks, replies, time.monotonic())
        return True

    def _admit_rank(self, join: Join, connection: RankConnection) -> bool:
        if release := self._previous_releases.get(join.process_id):
            connection.send_message(release)  # It was paused or cut off, and missed the first one.
            return False
        self._on_input()  # Earlier commands are not for this connection.
        if refusal := self._machine.handle_join(join, now := time.monotonic()):
            connection.send_message(refusal)
            self._on_refusal(join, refusal)
            return False
        if replaced := self._connections.get(rank := join.rank):
            replaced.close()
        if rank in self._joins and self._joins[rank].process_id != join.process_id:
            self._moves.pop(rank, None)
        self._connections[rank], self._joins[rank], self._receivers = connection, join, None
        self._closed_at.pop(rank, None)
        connection.on_message = partial(self._handle_reply, rank)
        if isinstance(connection, Tunnel):
            connection.uplink.senders[connection.id] = rank
            self._direct_ranks.discard(rank)
        else:
            self._direct_ranks.add(rank)
            self._move_rank(rank, now)
        return True

    def _handle_close(self, rank: int | None, connection: RankConnection) -> None:
        if rank is not None and self._connections.get(rank) is connection and not self._is_closed:
            self._direct_ranks.discard(rank)
            self._closed_at[rank] = time.monotonic()
            self._start_task(self._probe_process(rank, connection))

    async def _probe_process(self, rank: int, closed: RankConnection) -> None:
        """Remove the rank if its process dies before its next connection."""
        if rank in self._moves and time.monotonic() - self._moves[rank][0] < MOVE_SECONDS:
            await asyncio.sleep(RECONNECT_TIMEOUT_SECONDS)
        while self._connections.get(rank) is closed:
            is_dead = await is_process_dead(self._joins[rank].address)
            if is_dead and self._connections.get(rank) is closed:
                self._remove_rank(rank)
            else:
                await asyncio.sleep(RECONNECT_TIMEOUT_SECONDS)

    def _remove_disconnected_ranks(self, now: float) -> None:
        """A rank cannot reconnect while it or this leader holds the GIL, which is no silence."""
        welcome, heard_at = self._machine.service.welcome, self._machine.ranks.activity.heard_at
        timeout = max(RECONNECT_TIMEOUT_SECONDS, welcome.heartbeat_timeout if welcome else 0.0)
        for rank, closed_at in list(self._closed_at.items()):
            if now - max(closed_at, heard_at[rank]) > timeout:
                self._remove_rank(rank)

    def _remove_rank(self, rank: int) -> None:
        self._connections.pop(rank).close()
        self._closed_at.pop(rank, None)
        self._direct_ranks.discard(rank)
        self._receivers = None
        self._machine.handle_rank_lost(rank, "its connection closed", time.monotonic())
        self._on_input()

    # Aggregators.

    async def attach_aggregator(self, client: socket.socket) -> None:
        uplink: Uplink[RankReply] = Uplink(
            RankReply,
            self._attach_tunnel,
            self._record_aggregator,
            self._on_input,
            self._handle_replies,
        )
        await uplink.attach_client(extend_user_timeout(client))

    def _record_aggregator(self, uplink: Uplink[RankReply]) -> None:
        if uplink.registration is None:
            self._uplinks.discard(uplink)
            self._aggregators = {r: u for r, u in self._aggregators.items() if u is not uplink}
            return
        self._uplinks.add(uplink)
        children = uplink.registration.children[: self._machine.context.group_size]
        self._aggregators.update(dict.fromkeys(children, uplink))

    def _move_rank(self, rank: int, now: float) -> None:
        moved_at, backoff = self._moves.get(rank, (-MAX_MOVE_SECONDS, MOVE_SECONDS / 2))
        uplink = self._aggregators.get(rank)
        if uplink and uplink.registration and now >= moved_at + backoff:
            is_repeated = now < moved_at + 2 * MAX_MOVE_SECONDS and rank in self._moves
            backoff = min(2 * backoff, MAX_MOVE_SECONDS) if is_repeated else MOVE_SECONDS
            self._moves[rank] = (now, backoff)
            self._connections[rank].send_message(UseAggregator(uplink.registration.address))

    def advance(self, now: float) -> None:
        """Call this after the machine's `advance`."""
        self._remove_disconnected_ranks(now)
        if not self._moves and not self._aggregators:
            return
        for rank in self._direct_ranks:
            self._move_rank(rank, now)
        # Two ticks have a read of all sockets between them, so this leader's delay recalls nobody.
        silent = set(self._machine.ranks.activity.list_silent_ranks(now - RECALL_SILENCE_SECONDS))
        silent = (silent & self._moves.keys()) - self._direct_ranks
        due, self._silent_ranks = (silent & self._silent_ranks) - self._recalled_ranks, silent
        for rank in sorted(due)[: MAX_RECALL_COUNT - len(self._recalled_ranks)]:
            self._recalled_ranks.add(rank)
            self._start_task(self._recall_rank(rank))

    async def _recall_rank(self, rank: int) -> None:
        """Tell a rank to connect directly. A paused rank stays silent, as on a direct link."""
        address = self._joins[rank].address
        await reach_child(address, Channel.RECALL, self._credentials, RECALL_TIMEOUT_SECONDS)
        await asyncio.sleep(RECALL_SILENCE_SECONDS)
        self._recalled_ranks.discard(rank)
