"""Starts and restarts together the launchers of a group that spans machines.

Each launcher keeps a connection to the service's port and reports its state. The server starts a
round once all are ready, and ends the round as soon as one launcher is outside it. It stores
nothing: after a restart of the service the launchers report their rounds again, and no member is
stopped.
"""

import asyncio
import logging
import random
import secrets
import socket
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from epochfence.aggregator.uplink import ChildLink, Tunnel, broadcast_message
from epochfence.errors import RefusedError
from epochfence.launcher.locator import ServiceLocator
from epochfence.protocol.records import Address, Message
from epochfence.protocol.service_messages import Refusal
from epochfence.system.machine_id import read_machine_id
from epochfence.transport.connection import Connection
from epochfence.transport.credentials import Token
from epochfence.transport.handshake import Channel
from epochfence.transport.sockets import enable_keepalive

logger = logging.getLogger(__name__)
RECONNECT_SECONDS = 0.3
RECONNECT_SPREAD_SECONDS_PER_GROUP = 0.05
RECONNECT_SPREAD_SECONDS_PER_LAUNCHER = 0.005
MAX_RECONNECT_SPREAD_SECONDS = 5.0
KEEPALIVE_PROBE_COUNT = 2
"""The server closes the connection of a lost machine after this many unanswered TCP probes."""


class LauncherState(Message, frozen=True):
    group: int
    index: int
    """Among the `count` launchers of the group."""
    count: int
    launcher_id: int
    round_id: int | None = None
    """The round whose members this launcher runs."""
    is_ready: bool = False
    master: Address | None = None
    """Launcher 0's address for the next round."""
    is_stopping: bool = False
    uptime_seconds: float = 0.0
    """When the launcher opened this connection. The machines' clocks need not agree."""
    has_finished: bool = False
    """Its members have closed their last Replica, and exited with code 0."""
    is_pooled: bool = False
    """The pool has given it this index, so its predecessor's refusal is no incident."""
    leader_port: int | None = None
    """In a large job, launcher 0 has reserved this port on `master` for rank 0."""
    is_restart_planned: bool = False
    """It has left its last round because of a rollback, which is no failure."""
    host_name: str = ""
    kernel_id: str = ""
    """It changes when the host reboots."""


class StartRound(Message, frozen=True):
    round_id: int
    master: Address
    leader_port: int | None = None


class EndRound(Message, frozen=True):
    round_id: int
    reason: str
    is_draining: bool
    """The members exit by themselves, and are then started again."""
    is_restart_planned: bool = False


class FinishRound(Message, frozen=True):
    """A launcher of the round has finished, so its successor may run another program."""

    round_id: int


class RoundConnectivity(Message, frozen=True):
    """Tells launcher 0 whether the server lacks a launcher of its round, which may return."""

    round_id: int
    has_missing_launcher: bool


ServerMessage = StartRound | EndRound | FinishRound | RoundConnectivity | Refusal


@dataclass
class _Peer:
    connection: ChildLink[LauncherState]
    state: LauncherState
    started_at: float
    """The launcher's start on the server's clock."""


def _is_replacement(arrival: _Peer, previous: _Peer, peers: dict[int, _Peer]) -> bool:
    """Of two launchers with one index, the one that started later replaces the other."""
    rounds = {peer.state.round_id for peer in peers.values()}
    has_current_round = len(peers) > 1 and len(rounds) == 1 and None not in rounds
    # The uptime of a suspended virtual machine stops, but its round shows that it was replaced.
    if has_current_round and arrival.state.round_id is not None:
        return False
    return arrival.started_at > previous.started_at


def _has_rebooted(previous: LauncherState, current: LauncherState) -> bool:
    return previous.host_name == current.host_name and previous.kernel_id != current.kernel_id


def _create_notice(round_id: int, other: LauncherState) -> EndRound | FinishRound | None:
    """Return what the state of launcher `other` means for the launchers of a round."""
    if other.has_finished and other.round_id == round_id:
        return FinishRound(round_id)
    if other.is_stopping or other.round_id != round_id:
        action = "stopped" if other.is_stopping else "restarted its ranks"
        reason = f"launcher {other.index} of the group {action}"
        return EndRound(round_id, reason, other.is_stopping, other.is_restart_planned)
    return None


@dataclass
class _Round:
    indexes: set[int] = field(default_factory=set)
    notices: dict[tuple[type, bool], EndRound | FinishRound] = field(default_factory=dict)
    """Each launcher of the round gets the first notice of each kind, once."""


class _Group:
    """A report takes constant time, unless it starts or ends a round."""

    def __init__(self, count: int) -> None:
        self.count = count
        self.peers: dict[int, _Peer] = {}
        self._ready_indexes: set[int] = set()
        self._rounds: dict[int, _Round] = {}
        self._notified_leader: _Peer | None = None
        """Launcher 0, if its last RoundConnectivity had `has_missing_launcher`."""

    def report_connectivity(self) -> None:
        leader = self.peers.get(0)
        if leader is None or (round_id := leader.state.round_id) is None:
            return
        is_missing = len(self._rounds[round_id].indexes) < self.count
        if is_missing != (leader is self._notified_leader):
            self._notified_leader = leader if is_missing else None
            leader.connection.send_message(RoundConnectivity(round_id, is_missing))

    def remove_peer(self, index: int) -> None:
        self._ready_indexes.discard(index)
        if (round_id := self.peers.pop(index).state.round_id) is not None:
            self._rounds[round_id].indexes.remove(index)
            if not self._rounds[round_id].indexes:
                del self._rounds[round_id]

    def record_peer(self, peer: _Peer) -> None:
        state = peer.state
        if state.index in self.peers:
            self.remove_peer(state.index)
        self.peers[state.index] = peer
        if state.is_ready:
            self._ready_indexes.add(state.index)
        if len(self._ready_indexes) == self.count and (master := self.peers[0].state.master):
            self._start_round(master)
            return
        if state.round_id is not None:
            self._enter_round(state.round_id, peer)
        for round_id in list(self._rounds):
            self._notify_round(round_id, state)

    def _start_round(self, master: Address) -> None:
        start = StartRound(secrets.randbits(62), master, self.peers[0].state.leader_port)
        self._rounds, self._ready_indexes = {start.round_id: _Round(set(self.peers))}, set()
        for peer in list(self.peers.values()):
            peer.state = replace(peer.state, round_id=start.round_id, is_ready=False)
        broadcast_message([peer.connection for peer in self.peers.values()], start)

    def _enter_round(self, round_id: int, peer: _Peer) -> None:
        if known := self._rounds.get(round_id):
            known.indexes.add(peer.state.index)
            for notice in list(known.notices.values()):
                peer.connection.send_message(notice)
            return
        self._rounds[round_id] = _Round({peer.state.index})
        for other in list(self.peers.values()):
            self._notify_round(round_id, other.state)

    def _notify_round(self, round_id: int, other: LauncherState) -> None:
        current = self._rounds.get(round_id)
        if current is None or (notice := _create_notice(round_id, other)) is None:
            return
        kind = (type(notice), isinstance(notice, EndRound) and notice.is_draining)
        if current.notices.setdefault(kind, notice) is notice:
            connections = [self.peers[index].connection for index in current.indexes]
            broadcast_message(connections, notice)


class RendezvousServer:
    def __init__(self, on_refusal: Callable[[str, str], None] = lambda host, reason: None) -> None:
        self._on_refusal = on_refusal
        self._groups: dict[int, _Group] = {}

    async def attach_launcher(self, client: socket.socket) -> None:
        connection: Connection[LauncherState] = Connection(
            LauncherState, *self._create_handlers(lambda: connection)
        )
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, KEEPALIVE_PROBE_COUNT)
        await connection.attach_client(enable_keepalive(client))

    def attach_tunnel(self, tunnel: Tunnel[LauncherState]) -> None:
        tunnel.on_message, tunnel.on_close = self._create_handlers(lambda: tunnel)

    def _create_handlers(
        self, get_link: Callable[[], ChildLink[LauncherState]]
    ) -> tuple[Callable[[LauncherState], None], Callable[[], None]]:
        reported: list[LauncherState] = []
        connected_at = time.monotonic()

        def handle_state(state: LauncherState) -> None:
            reported[:] = [state]
            self._handle_state(_Peer(get_link(), state, connected_at - state.uptime_seconds))

        def handle_close() -> None:
            for state in reported:
                group = self._groups[state.group]
                if (peer := group.peers.get(state.index)) and peer.connection is get_link():
                    group.remove_peer(state.index)
                    group.report_connectivity()

        return handle_state, handle_close

    def _send_refusal(self, connection: ChildLink[LauncherState], reason: str) -> None:
        self._on_refusal(connection.peer_host, reason)
        connection.send_message(Refusal(reason))

    def _handle_state(self, arrival: _Peer) -> None:
        connection, state = arrival.connection, arrival.state
        group = self._groups.setdefault(state.group, _Group(state.count))
        peers = group.peers
        group.count = group.count if peers else state.count
        name = f"launcher {state.index} of group {state.group}"
        if state.count != group.count or not 0 <= state.index < state.count:
            reason = f"{name} expects {state.count} launchers in its group, but the others do not"
            self._send_refusal(connection, reason)
            connection.close()
            return
        if (previous := peers.get(state.index)) and previous.connection is not connection:
            replaced = previous
            if previous.state.launcher_id != state.launcher_id:
                replaced = previous if _is_replacement(arrival, previous, peers) else arrival
                reason = f"another process replaced {name}"
                if state.is_pooled or _has_rebooted(replaced.state, state):
                    replaced.connection.send_message(Refusal(reason))
                else:
                    self._send_refusal(replaced.connection, reason)
            replaced.connection.close()
            if replaced is arrival:
                return
        group.record_peer(arrival)
        group.report_connectivity()


class RendezvousClient:
    def __init__(self, group: int, index: int, count: int, *, is_pooled: bool = False) -> None:
        state = LauncherState(group, index, count, secrets.randbits(62), is_pooled=is_pooled)
        self._state = replace(state, host_name=socket.gethostname(), kernel_id=read_machine_id()[0])
        self._connection: Connection[ServerMessage] | None = None
        self._starts: asyncio.Queue[StartRound] = asyncio.Queue()
        self._refusal: Refusal | None = None
        self.round_end: EndRound | None = None
        self.has_stopped_sibling = False
        """A launcher of the round has announced its stop, as for a move or a signal."""
        self.has_missing_launcher = False
        """Of launcher 0: the server has no connection to another launcher of the round."""
        self.is_last_round = False
        self._started_at = time.clock_gettime(time.CLOCK_BOOTTIME)

    @property
    def is_refused(self) -> bool:
        return self._refusal is not None

    async def maintain_connection(self, locator: ServiceLocator, token: Token) -> None:
        """Run until cancelled. Raises RefusedError if the server refuses this launcher."""
        while True:
            route = locator.route
            session = asyncio.create_task(self._run_session(locator, token))
            try:
                # The launchers of a group meet only if all follow the active service.
                while locator.route == route and not session.done():
                    await asyncio.sleep(RECONNECT_SECONDS)
            finally:
                session.cancel()
            if self._refusal:
                raise RefusedError(self._refusal.reason)
            await self._spread_reconnection()
            await locator.backoff.wait_for_retry()

    async def _spread_reconnection(self) -> None:
        """Let the members of a large job reach a restarted service first, while the round runs."""
        spread = RECONNECT_SPREAD_SECONDS_PER_GROUP * self._state.group
        spread += RECONNECT_SPREAD_SECONDS_PER_LAUNCHER * self._state.count
        deadline = time.monotonic() + random.uniform(0, min(spread, MAX_RECONNECT_SPREAD_SECONDS))
        while self._state.round_id is not None and not self._state.is_stopping:
            if (remaining_seconds := deadline - time.monotonic()) <= 0:
                return
            await asyncio.sleep(min(remaining_seconds, RECONNECT_SECONDS))

    async def _run_session(self, locator: ServiceLocator, token: Token) -> None:
        closed = asyncio.Event()
        connection: Connection[ServerMessage] = Connection(
            ServerMessage, self._handle_message, closed.set
        )
        try:
            connected = await locator.connect_stream(Channel.RENDEZVOUS, token)
            await connection.attach_socket(enable_keepalive(connected))
            self._connection = connection
            uptime_seconds = time.clock_gettime(time.CLOCK_BOOTTIME) - self._started_at
            self._report_state(replace(self._state, uptime_seconds=uptime_seconds))
            await closed.wait()
        except (OSError, RefusedError) as error:
            logger.debug("no rendezvous at %s: %r", locator.address, error)
        finally:
            self.has_missing_launcher = False
            connection.close()

    def _handle_message(self, message: ServerMessage) -> None:
        match message:
            case StartRound() if self._state.is_ready:
                self._state = replace(
                    self._state, round_id=message.round_id, is_ready=False, is_restart_planned=False
                )
                self._starts.put_nowait(message)
            case EndRound() if message.round_id == self._state.round_id:
                self.has_stopped_sibling |= message.is_draining
                if self.round_end is None or self.round_end.is_draining:
                    self.round_end = message
            case FinishRound() if message.round_id == self._state.round_id:
                self.is_last_round = True
            case RoundConnectivity() if message.round_id == self._state.round_id:
                self.has_missing_launcher = message.has_missing_launcher
            case Refusal():
                self._refusal = message

    def _report_state(self, state: LauncherState) -> None:
        self._state, self.has_missing_launcher = state, False  # The server repeats a True.
        if self._connection:
            self._connection.send_message(state)

    async def join_round(
        self, master: Address | None, leader_port: int | None = None
    ) -> StartRound:
        """Wait for the group's other launchers. The result has the address that launcher 0 gave."""
        self.round_end, self.has_stopped_sibling = None, False
        self._starts = asyncio.Queue()  # A cancelled call may have left its round in the queue.
        self._report_state(
            replace(
                self._state, round_id=None, is_ready=True, master=master, leader_port=leader_port
            )
        )
        return await self._starts.get()

    def leave_round(self, *, is_restart_planned: bool = False) -> None:
        state = replace(self._state, round_id=None, is_ready=False)
        self._report_state(replace(state, is_restart_planned=is_restart_planned))

    def announce_finish(self) -> None:
        self._report_state(replace(self._state, has_finished=True))

    def announce_stop(self) -> None:
        self._report_state(replace(self._state, is_ready=False, is_stopping=True))
