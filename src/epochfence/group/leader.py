"""The asyncio shell of the group leader. It performs the state machine's I/O."""

import asyncio
import itertools
import socket
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Protocol

from msgspec.structs import replace

from epochfence.aggregator.process import AggregatorProcess, AggregatorSettings
from epochfence.errors import RefusedError
from epochfence.group.context import (
    CloseSession,
    GroupEffect,
    Persist,
    SendToRanks,
)
from epochfence.group.dialer import Dialer, RefusalPolicy, draw_delay, sleep_with_jitter
from epochfence.group.machine import MAX_FREQUENT_GROUP_COUNT, GroupMachine
from epochfence.group.rank_connections import RankConnections
from epochfence.group.session import LeaderIdentity
from epochfence.monitoring.history import HistoryWriter
from epochfence.protocol.discovery import MoveSession, ServiceInfo
from epochfence.protocol.member_settings import MemberSettings
from epochfence.protocol.rank_messages import Join, RankCommand, RankReply
from epochfence.protocol.records import Address, HardState, ProgressRecord
from epochfence.protocol.service_messages import (
    Directive,
    Heartbeat,
    Ping,
    RankRefused,
    Refusal,
    Release,
    RequestVote,
    Vote,
)
from epochfence.system.run_file import read_run
from epochfence.transport.connection import Connection
from epochfence.transport.credentials import Credentials
from epochfence.transport.handshake import Channel
from epochfence.transport.packing import (
    PACKED_TYPES,
    FromServiceWire,
    pack_for_service,
    unpack_message,
)
from epochfence.transport.sockets import connect_async

WELCOME_TIMEOUT_SECONDS = 10.0
PROBE_SECONDS = 1.0
PROBE_SECONDS_PER_GROUP = 0.002
VOTE_SPREAD_SECONDS_PER_GROUP = 2e-4
MAX_VOTE_SPREAD_SECONDS = 0.8
REDIAL_SPREAD_SECONDS_PER_GROUP = 0.005
STORAGE_RETRY_SECONDS = 1.0


class RecordStore(Protocol):
    is_current: bool
    """The loaded records are known to be the last ones that the previous process wrote."""

    @property
    def is_copy(self) -> bool: ...

    @property
    def has_copied_files(self) -> bool: ...

    def load_records(self) -> tuple[HardState, ProgressRecord]: ...

    def write_record(
        self, memory: HardState | ProgressRecord, on_done: Callable[[str | None], None]
    ) -> None:
        """Write in order, then call `on_done` on the event loop with the error, if any."""


@dataclass(eq=False)
class _ServiceLink:
    """A connection carries one session with a service, after any number of votes to a standby."""

    address: Address
    """This is the service's address, even if the connection ends at an aggregator."""
    is_aggregated: bool = False
    connection: Connection[FromServiceWire] = field(init=False)
    previous: Connection[FromServiceWire] | None = None
    """During a move, this is the direct connection. Its messages precede `early_messages`."""
    early_messages: list[FromServiceWire] = field(default_factory=list)
    session: int | None = None
    """It is None between two votes."""
    is_voting: bool = False
    answered: asyncio.Event = field(default_factory=asyncio.Event)


class Leader:
    def __init__(
        self,
        settings: MemberSettings,
        credentials: Credentials,
        identity: LeaderIdentity,
        memory: RecordStore,
        execute_locally: Callable[[RankCommand], None],
        refusals: RefusalPolicy,
        history: HistoryWriter | None,
        previous_releases: Mapping[int, Release],
    ) -> None:
        """`previous_releases` has the ranks of the program's previous Replica, by process id."""
        self._addresses, self._memory, self._history = settings.quorum, memory, history
        self._execute_locally, self._refusals = execute_locally, refusals
        self._machine = GroupMachine(identity, *memory.load_records(), time.monotonic())
        self._context = self._machine.context
        credentials.find_recorded_run_id = self._find_recorded_run_id
        self._dialer = Dialer(credentials, refusals)
        self._session_ids = itertools.count()
        self._sessions: dict[int, _ServiceLink] = {}
        self._idle_links: dict[Address, _ServiceLink] = {}
        self._session_changed: dict[Address, asyncio.Event] = {}
        self._addresses_changed = asyncio.Event()
        self._was_responsive = False
        self.ranks = RankConnections(
            self._machine,
            credentials,
            previous_releases,
            self._execute_or_defer,
            self._report_refusal,
        )
        self._has_other_ranks = identity.group_size > 1
        self._is_executing = self._is_closed = self._is_execution_scheduled = False
        self._reconnect_at = 0.0
        self._run_file_path = settings.run_file_path
        self._settings, self._credentials, self._host = settings, credentials, identity.address.host
        self._aggregator: AggregatorProcess | None = None
        self._aggregated_groups = range(0)
        self._move_task: asyncio.Task[None] | None = None
        self.last_service_address: Address | None = None
        """It outlasts its session, since a GIL hold may begin before the next one."""

    @property
    def service_address(self) -> Address | None:
        session = self._machine.context.session
        return self._sessions[session].address if session in self._sessions else None

    def _find_recorded_run_id(self) -> str | None:
        epoch = self._context.membership.epoch
        return epoch.job.run_id if epoch else None

    def start(self, join: Join) -> None:
        if refusal := self._machine.handle_join(join, time.monotonic()):
            self._refusals.handle_refusal(refusal)

    def close(self) -> None:
        self._is_closed = True
        for link in (*self._sessions.values(), *self._idle_links.values()):
            link.connection.close()
        self.ranks.close()
        if self._move_task:
            self._move_task.cancel()
        if self._aggregator:
            self._aggregator.close()

    def release_from_run(self, run_number: int, release: Release) -> None:
        """Release the ranks if they belong to run `run_number`, which has ended."""
        if self._context.stop.run_number is None:
            self._machine.service.adopt_launcher_run(run_number)
        if self._context.stop.run_number == run_number:
            self._machine.release_group(replace(release, left_run_number=run_number))
            self._execute_effects()

    def advance(self) -> None:
        self._machine.advance(now := time.monotonic())
        self.ranks.advance(now)
        self._maintain_aggregator(now)
        if self._was_responsive and not self._machine.service.is_responsive:
            self._wake_dialers()
        self._was_responsive = self._machine.service.is_responsive
        self._execute_effects()

    def handle_reply(self, rank: int, reply: RankReply) -> None:
        self._machine.handle_rank_message(rank, reply, time.monotonic())
        self._execute_or_defer()

    def _execute_or_defer(self) -> None:
        """Work that scans all ranks runs once for all messages of this loop iteration."""
        if self._context.effects:
            self._execute_effects()
        elif self._machine.has_deferred_work and not self._is_execution_scheduled:
            self._is_execution_scheduled = True
            asyncio.get_running_loop().call_soon(self._execute_deferred_work)

    def _execute_deferred_work(self) -> None:
        self._is_execution_scheduled = False
        self._execute_effects()

    def _execute_effects(self) -> None:
        # Rank 0 may reply from within a command. Other ranks must still see commands in order.
        if self._is_executing or self._is_closed:
            return
        self._is_executing = True
        try:
            while effects := self._machine.take_effects():
                if self._has_other_ranks:
                    self.ranks.send_commands([e for e in effects if type(e) is SendToRanks])
                for effect in effects:
                    self._execute_effect(effect)
        finally:
            self._is_executing = False

    def _execute_effect(self, effect: GroupEffect) -> None:
        if isinstance(effect, SendToRanks):
            if 0 in effect.ranks:
                self._execute_locally(effect.command)
        elif isinstance(effect, Persist):
            self._memory.write_record(effect.memory, self._handle_persisted)
        elif link := self._sessions.get(effect.session):
            if isinstance(effect, CloseSession):
                if link.is_voting:  # A handshake would cost the standby five times as much.
                    del self._sessions[effect.session]
                    link.session, self._idle_links[link.address] = None, link
                else:
                    link.connection.close()
                return
            if self._history and not isinstance(effect.message, Heartbeat | Vote):
                self._history.write_event("sent", effect.message)
            link.connection.send_message(pack_for_service(effect.message))

    def _handle_persisted(self, error: str | None) -> None:
        if error is not None:
            self._reconnect_at = time.monotonic() + STORAGE_RETRY_SECONDS
        self._machine.handle_persisted(error, time.monotonic())
        self._execute_effects()

    def list_linked_processes(self) -> tuple[int, ...]:
        return self._machine.released_process_ids

    def _report_refusal(self, join: Join, refusal: Refusal) -> None:
        if (session := self._context.session) in self._sessions:
            report = RankRefused(join.group, join.address.host, refusal.reason)
            self._sessions[session].connection.send_message(report)

    # Aggregators between the leaders and the service.

    def _maintain_aggregator(self, now: float) -> None:
        if (epoch := self._context.membership.epoch) is None:
            return
        groups = self._settings.list_aggregated_groups(epoch.job.group_count)
        if groups != self._aggregated_groups:
            if self._aggregator:
                self._aggregator.close()
            ports = (self._settings.ports.start, self._settings.ports.stop)
            settings = AggregatorSettings(
                self._settings.token,
                Channel.SERVICE,
                self._host,
                ports,
                groups.start,
                len(groups),
                job_id=epoch.job.job_id,
            )
            self._aggregated_groups = groups
            self._aggregator = AggregatorProcess(settings) if groups else None
        if self._aggregator:
            self._aggregator.maintain_child(self.service_address, now, epoch.job.run_id)

    def leave_aggregator(self) -> None:
        """Handle a recall."""
        for link in list(self._sessions.values()):
            if link.is_aggregated:
                link.connection.close()

    def _handle_move(self, link: _ServiceLink, move: MoveSession) -> None:
        if move.is_offer:
            if not link.is_aggregated and (self._move_task is None or self._move_task.done()):
                self._move_task = asyncio.create_task(self._move_session(link, move))
        elif previous := link.previous:
            link.previous = None
            previous.close()
            link.connection.on_message = partial(self._handle_message, link)
            for message in link.early_messages:
                self._handle_message(link, message)
            link.early_messages.clear()

    async def _move_session(self, link: _ServiceLink, offer: MoveSession) -> None:
        try:
            connected = await connect_async(offer.aggregator, Channel.SERVICE, self._credentials)
        except (OSError, RefusedError):
            return
        tunnel = self._create_connection(link)
        tunnel.on_message = link.early_messages.append
        await tunnel.attach_socket(connected)
        if not (tunnel.is_open and link.connection.is_open):
            tunnel.close()
            return
        link.previous, link.connection, link.is_aggregated = link.connection, tunnel, True
        for connection in (link.previous, tunnel):
            connection.send_message(replace(offer, is_offer=False))

    # The service.

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                self._addresses_changed.clear()
                for address in self._get_addresses():
                    if address not in self._session_changed:
                        self._session_changed[address] = asyncio.Event()
                        tasks.create_task(self._maintain_session(address))
                await self._addresses_changed.wait()

    def _get_addresses(self) -> tuple[Address, ...]:
        return (*self._addresses, *self._machine.service.standbys.get_addresses())

    def _wake_dialers(self) -> None:
        for changed in self._session_changed.values():
            changed.set()

    def _is_served_by(self, address: Address) -> bool:
        return self.service_address == address and self._machine.service.is_responsive

    def _scale_delay(self, seconds_per_group: float) -> float:
        """Return 0 unless the job has enough groups to overload a service."""
        epoch = self._context.membership.epoch
        group_count = epoch.job.group_count if epoch else 0
        return seconds_per_group * group_count if group_count > MAX_FREQUENT_GROUP_COUNT else 0.0

    async def _maintain_session(self, address: Address) -> None:
        """Keep a session with `address`, or probe it for a service that has taken over."""
        changed, attempt_count = self._session_changed[address], 0
        while not self._machine.is_released and address in self._get_addresses():
            changed.clear()
            if self._machine.service.is_responsive:
                seconds = max(PROBE_SECONDS, self._scale_delay(PROBE_SECONDS_PER_GROUP))
                await self._wait_for_event(changed, seconds)
                attempt_count = 0 if self._machine.context.is_synchronized else attempt_count
            elif self.service_address == address:
                # A silent service may be overloaded, and more handshakes would prolong that.
                if seconds := self._scale_delay(REDIAL_SPREAD_SECONDS_PER_GROUP):
                    await self._wait_for_event(changed, draw_delay(seconds))
            elif address in self._idle_links:
                seconds = self._scale_delay(VOTE_SPREAD_SECONDS_PER_GROUP)
                await asyncio.sleep(draw_delay(min(seconds, MAX_VOTE_SPREAD_SECONDS)))
            await asyncio.sleep(max(0.0, self._reconnect_at - time.monotonic()))
            if self._is_served_by(address) or self._machine.is_released:
                continue
            await sleep_with_jitter(attempt_count)
            attempt_count += 1
            if link := self._idle_links.pop(address, None):
                await self._open_session(link)
            elif (connected := await self._dialer.connect_service(address)) is None:
                self._machine.service.connection_failure = self._dialer.failure
            elif self._is_served_by(address):
                connected.close()  # The service was only paused.
            else:
                await self._open_session(await self._create_link(connected, address))
        del self._session_changed[address]
        if link := self._idle_links.pop(address, None):
            link.connection.close()

    @staticmethod
    async def _wait_for_event(event: asyncio.Event, timeout: float) -> None:
        timer = asyncio.get_running_loop().call_later(timeout, event.set)
        await event.wait()
        timer.cancel()

    def _handle_message(self, link: _ServiceLink, message: Any) -> None:
        if (session := link.session) is None:
            link.connection.close()
            return
        if type(message) is MoveSession:
            self._handle_move(link, message)
            return
        link.answered.set()
        link.is_voting = type(message) is RequestVote
        if type(message) in PACKED_TYPES:
            message = unpack_message(message)
        if type(message) is Directive:
            self._execute_effects()  # No command of an earlier attempt may follow it.
        if isinstance(message, ServiceInfo | RequestVote):
            self._addresses_changed.set()
        elif self._history and not isinstance(message, Ping):
            self._history.write_event("received", message)
        if isinstance(message, Refusal):
            failure = f"{link.address} refuses this group: {message.reason}"
            self._machine.service.connection_failure = failure
        self._machine.handle_service_message(session, message, time.monotonic())
        if session == self._context.session:
            self.last_service_address = link.address

    def _end_link(self, link: _ServiceLink) -> None:
        link.answered.set()
        for connection in filter(None, (link.connection, link.previous)):
            connection.close()
        if self._idle_links.get(link.address) is link:
            del self._idle_links[link.address]
        session, link.session = link.session, None
        if session is not None:
            del self._sessions[session]
            self._machine.handle_session_closed(session, time.monotonic())
            if self._context.session is None:
                self._wake_dialers()

    def _create_connection(self, link: _ServiceLink) -> Connection[FromServiceWire]:
        def handle_close() -> None:
            if connection in (link.connection, link.previous):
                self._end_link(link)

        # The commands that follow from one read reach each rank in one write.
        connection: Connection[FromServiceWire] = Connection(
            FromServiceWire,
            partial(self._handle_message, link),
            handle_close,
            self._execute_effects,
        )
        return connection

    async def _create_link(self, connected: socket.socket, address: Address) -> _ServiceLink:
        link = _ServiceLink(address)
        link.connection = self._create_connection(link)
        await link.connection.attach_socket(connected)
        return link

    async def _open_session(self, link: _ServiceLink) -> None:
        if self._is_closed or not link.connection.is_open:
            link.connection.close()
            return
        machine, session = self._machine, next(self._session_ids)
        link.session, link.is_voting, self._sessions[session] = session, False, link
        link.answered.clear()
        path = self._run_file_path if self._context.stop.run_number is None else None
        if path and (run := read_run(path)):
            machine.service.adopt_launcher_run(run.number)
        hello = machine.service.create_hello()
        if self._history:
            self._history.write_event("sent", hello)
        link.connection.send_message(hello)
        await self._wait_for_event(link.answered, WELCOME_TIMEOUT_SECONDS)
        if link.session not in (None, machine.context.session):
            link.connection.close()
