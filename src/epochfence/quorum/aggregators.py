"""Moves the sessions of a job with many groups to aggregators, and recalls the silent ones.

A move keeps the session, and a recall ends it, so the state machine knows nothing of aggregators.
"""

import asyncio
import itertools
import logging
from collections import defaultdict
from collections.abc import Callable, Coroutine, Mapping
from typing import Any

from epochfence.aggregator.moves import MAX_MOVE_SECONDS, Move, MoveBackoff
from epochfence.aggregator.uplink import (
    RECALL_TIMEOUT_SECONDS,
    ChildLink,
    Tunnel,
    Uplink,
    reach_child,
)
from epochfence.protocol.discovery import MoveSession
from epochfence.protocol.records import Address
from epochfence.protocol.service_messages import Hello, KeepAlive
from epochfence.quorum.state import Group, JobState
from epochfence.transport.credentials import Credentials
from epochfence.transport.handshake import HANDSHAKE_TIMEOUT_SECONDS, Channel

logger = logging.getLogger(__name__)
REVIEW_SECONDS = 0.1
RECALL_SILENCE_SECONDS = 0.5
"""A group is probed at the second review after this silence, or after half of its timeout."""
HEARTBEAT_WAIT_SECONDS = 0.2
"""A leader that has answered a probe is recalled unless a heartbeat arrives within this time."""
MAX_RECALL_COUNT = 256
MAX_MOVE_COUNT = 256
UNREACHABLE_ATTEMPT_COUNT = 5


class ServiceAggregators:
    def __init__(
        self,
        credentials: Credentials,
        connections: Mapping[int, ChildLink[Any]],
        attach_tunnel: Callable[[int, Tunnel[Any]], None],
    ) -> None:
        """`attach_tunnel` replaces an entry of the server's `connections`."""
        self._credentials, self._connections = credentials, connections
        self._attach_tunnel = attach_tunnel
        self.uplinks: list[Uplink[Any]] = []
        self._addresses: dict[int, tuple[Uplink[Any], Address]] = {}
        """By group, the aggregator of its launchers, and of its leader unless that is the host."""
        self._movable: set[int] = set()
        """These are the children of the hosts that a probe has reached."""
        self._tunneled: set[int] = set()
        """A group stays here after its tunnel has closed, which it may not have noticed."""
        self._backoffs = defaultdict[int, MoveBackoff](MoveBackoff)
        self._moves: dict[int, Move] = {}
        """These are the offered moves, by connection."""
        self._moves_by_id: dict[int, Move] = {}
        self._silent: set[int] = set()
        self._recalled: set[int] = set()
        self._probed_silences: dict[int, float] = {}
        """By group, the time of its last heartbeat when it last answered a probe."""
        self._reviewed_at = 0.0
        self.tasks: set[asyncio.Task[None]] = set()

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        self.tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self.tasks.discard)

    async def _wait_seconds(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    async def _reach_leader(self, address: Address, channel: Channel, timeout: float) -> bool:
        return await reach_child(address, channel, self._credentials, timeout)

    @property
    def is_used(self) -> bool:
        return bool(self.uplinks or self._tunneled)

    def find_address(self, group: int) -> Address | None:
        return entry[1] if (entry := self._addresses.get(group)) else None

    def update_uplink(self, uplink: Uplink[Any], state: JobState | None) -> None:
        """Call this when the registration of `uplink` has changed."""
        if (registration := uplink.registration) is None:
            self.uplinks = [each for each in self.uplinks if each is not uplink]
            self._addresses = {g: e for g, e in self._addresses.items() if e[0] is not uplink}
            return
        host = registration.first_child - 1
        is_known = state is not None and 0 <= host < len(state.groups)
        if state and is_known and (hello := state.groups[host].session.hello):
            self.uplinks.append(uplink)
            groups = range(host, min(registration.children.stop, len(state.groups)))
            self._addresses |= dict.fromkeys(groups, (uplink, registration.address))
            self._movable.difference_update(groups)
            self._start_task(self._admit_uplink(uplink, hello, groups[1:]))
        else:
            uplink.close()

    async def _admit_uplink(self, uplink: Uplink[Any], host: Hello, children: range) -> None:
        """Without recalls, the silence of an aggregator would remove its groups."""
        for attempt_count in itertools.count(1):
            if uplink.registration is None or await self._reach_leader(
                host.address, Channel.PROBE, HANDSHAKE_TIMEOUT_SECONDS
            ):
                break
            if attempt_count == UNREACHABLE_ATTEMPT_COUNT:
                logger.warning("not using the aggregator of unreachable leader %s", host.address)
            await self._wait_seconds(min(attempt_count, MAX_MOVE_SECONDS))
        if uplink.registration:
            self._movable.update(children)

    def record_hello(self, hello: Hello) -> None:
        """Every session starts on a direct connection."""
        if not (hello.rank or hello.is_voter or hello.is_probe):
            self._tunneled.discard(hello.group)

    def record_keep_alive(self, state: JobState, message: KeepAlive, now: float) -> None:
        """An epoch change waits for a leader whose tunnel has closed while it holds the GIL."""
        if message.group not in self._tunneled or message.group >= len(state.groups):
            return
        session = state.groups[message.group].session
        is_current = session.hello is not None and session.hello.process_id == message.process_id
        if is_current and now - session.heartbeat_at < state.settings.progress_timeout:
            session.record_liveness(now)

    def review_sessions(self, state: JobState | None, now: float) -> None:
        """Call this every REVIEW_SECONDS, with a read of all sockets between two calls."""
        if state is None:
            self._tunneled.clear()
            for uplink in list(self.uplinks):
                uplink.close()
            return
        self._reviewed_at = now
        self._recall_silent_groups(state, now)
        if state.history.commit_times and not state.change.causes:
            self._offer_moves(state, now)

    def _offer_moves(self, state: JobState, now: float) -> None:
        offer_count = 0
        for group_id in (self._movable - self._tunneled) & self._addresses.keys():
            session, backoff = state.groups[group_id].session, self._backoffs[group_id]
            if now < backoff.retry_at or session.connection is None or session.report is None:
                continue
            if link := self._connections.get(session.connection):
                if (move := self._moves.get(session.connection)) is None:
                    move = Move(group_id, session.connection)
                    self._moves[move.connection_id] = self._moves_by_id[move.id] = move
                link.send_message(MoveSession(move.id, self._addresses[group_id][1], is_offer=True))
                backoff.record_move(now)
                if (offer_count := offer_count + 1) == MAX_MOVE_COUNT:
                    return

    def handle_move(self, link: ChildLink[Any], message: MoveSession) -> None:
        """Handle a leader's last direct message, or its first one in a tunnel."""
        if (move := self._moves_by_id.get(message.move_id)) is None:
            link.close()
            return
        move.record_marker(link)
        if move.has_direct_link_ended:
            self._tunneled.add(move.child)
        if (tunnel := move.tunnel) and move.has_direct_link_ended:
            self.forget_connection(move.connection_id)
            direct = self._connections[move.connection_id]
            direct.send_message(message)
            self._attach_tunnel(move.connection_id, tunnel)
            direct.close()
            is_closed = not tunnel.is_open
            for early_message in move.early_messages:
                tunnel.on_message(early_message)
            if is_closed:
                tunnel.on_close()

    def forget_connection(self, connection_id: int) -> None:
        if move := self._moves.pop(connection_id, None):
            del self._moves_by_id[move.id]

    def _recall_silent_groups(self, state: JobState, now: float) -> None:
        limit = now - min(RECALL_SILENCE_SECONDS, state.settings.heartbeat_timeout / 2)
        silent = {
            group.id
            for group in state.groups
            if group.session.heartbeat_at < limit
            and group.session.heard_at < limit
            and group.id in self._tunneled
        }
        due, self._silent = (silent & self._silent) - self._recalled, silent
        for group_id in sorted(due)[: MAX_RECALL_COUNT - len(self._recalled)]:
            self._recalled.add(group_id)
            self._start_task(self._recall_group(state.groups[group_id]))

    async def _probe_tunnel(self, group: Group, address: Address) -> bool:
        """Return whether the leader runs, but its heartbeats do not arrive.

        A leader that has only stalled keeps its session. A paused or dead one answers no probe.
        """
        session, heartbeat_at = group.session, group.session.heartbeat_at
        if self._probed_silences.get(group.id) == heartbeat_at:
            return True
        if not await self._reach_leader(address, Channel.PROBE, RECALL_TIMEOUT_SECONDS):
            return False
        self._probed_silences[group.id] = heartbeat_at
        session.record_liveness(self._reviewed_at)  # It gets one timeout for its next session.
        await self._wait_seconds(HEARTBEAT_WAIT_SECONDS)
        return session.heartbeat_at == heartbeat_at

    async def _recall_group(self, group: Group) -> None:
        if (hello := group.session.hello) and await self._probe_tunnel(group, hello.address):
            await self._reach_leader(hello.address, Channel.RECALL, RECALL_TIMEOUT_SECONDS)
        await self._wait_seconds(HEARTBEAT_WAIT_SECONDS)
        self._recalled.discard(group.id)
        if group.session.connection is None and not group.is_member:
            self._tunneled.discard(group.id)
