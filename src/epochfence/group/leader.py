"""The asyncio shell of the group leader. It performs the state machine's I/O."""

import asyncio
import itertools
import socket
import time
from collections.abc import Callable, Mapping
from typing import Protocol

from msgspec.structs import replace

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
from epochfence.protocol.discovery import ServiceInfo
from epochfence.protocol.member_settings import MemberSettings
from epochfence.protocol.rank_messages import Join, RankCommand, RankReply
from epochfence.protocol.records import Address, HardState, ProgressRecord
from epochfence.protocol.service_messages import (
    Directive,
    FromService,
    Heartbeat,
    PackedProposal,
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
from epochfence.transport.packing import unpack_proposal

WELCOME_TIMEOUT_SECONDS = 10.0
PROBE_SECONDS = 1.0
REDIAL_SPREAD_SECONDS_PER_GROUP = 0.005
STORAGE_RETRY_SECONDS = 1.0


class RecordStore(Protocol):
    is_current: bool
    """The loaded records are known to be the last ones that the previous process wrote."""

    @property
    def is_copy(self) -> bool: ...

    def load_records(self) -> tuple[HardState, ProgressRecord]: ...

    def write_record(
        self, memory: HardState | ProgressRecord, on_done: Callable[[str | None], None]
    ) -> None:
        """Write in order, then call `on_done` on the event loop with the error, if any."""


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
        self._sessions: dict[int, tuple[Connection[FromService], Address]] = {}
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

    @property
    def service_address(self) -> Address | None:
        session = self._machine.context.session
        return self._sessions[session][1] if session in self._sessions else None

    def _find_recorded_run_id(self) -> str | None:
        epoch = self._context.membership.epoch
        return epoch.job.run_id if epoch else None

    def start(self, join: Join) -> None:
        if refusal := self._machine.handle_join(join, time.monotonic()):
            self._refusals.handle_refusal(refusal)

    def close(self) -> None:
        self._is_closed = True
        for session, _ in list(self._sessions.values()):
            session.close()
        self.ranks.close()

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
        elif session := self._sessions.get(effect.session):
            if isinstance(effect, CloseSession):
                session[0].close()
                return
            if self._history and not isinstance(effect.message, Heartbeat | Vote):
                self._history.write_event("sent", effect.message)
            session[0].send_message(effect.message)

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
            self._sessions[session][0].send_message(report)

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

    def _get_redial_spread(self) -> float:
        """A silent service may be overloaded, and more handshakes would prolong that."""
        epoch = self._context.membership.epoch
        group_count = epoch.job.group_count if epoch else 0
        is_large = group_count > MAX_FREQUENT_GROUP_COUNT
        return REDIAL_SPREAD_SECONDS_PER_GROUP * group_count if is_large else 0.0

    async def _maintain_session(self, address: Address) -> None:
        """Keep a session with `address`, or probe it for a service that has taken over."""
        changed, attempt_count = self._session_changed[address], 0
        while not self._machine.is_released and address in self._get_addresses():
            changed.clear()
            if self._machine.service.is_responsive:
                await self._wait_for_event(changed, PROBE_SECONDS)
                attempt_count = 0 if self._machine.context.is_synchronized else attempt_count
            elif self.service_address == address and (seconds := self._get_redial_spread()):
                await self._wait_for_event(changed, draw_delay(seconds))
            await asyncio.sleep(max(0.0, self._reconnect_at - time.monotonic()))
            if self._is_served_by(address) or self._machine.is_released:
                continue
            await sleep_with_jitter(attempt_count)
            attempt_count += 1
            connected = await self._dialer.connect_service(address)
            if connected is None:
                self._machine.service.connection_failure = self._dialer.failure
            elif self._is_served_by(address):
                connected.close()  # The service was only paused.
            else:
                await self._open_session(connected, address)
        del self._session_changed[address]

    @staticmethod
    async def _wait_for_event(event: asyncio.Event, timeout: float) -> None:
        timer = asyncio.get_running_loop().call_later(timeout, event.set)
        await event.wait()
        timer.cancel()

    async def _open_session(self, connected: socket.socket, address: Address) -> None:
        machine, session, answered = self._machine, next(self._session_ids), asyncio.Event()

        def handle_message(message: FromService) -> None:
            answered.set()
            if type(message) is PackedProposal:
                message = unpack_proposal(message)
            elif type(message) is Directive:
                self._execute_effects()  # No command of an earlier attempt may follow it.
            if isinstance(message, ServiceInfo | RequestVote):
                self._addresses_changed.set()
            elif self._history and not isinstance(message, Ping):
                self._history.write_event("received", message)
            if isinstance(message, Refusal):
                machine.service.connection_failure = (
                    f"{address} refuses this group: {message.reason}"
                )
            machine.handle_service_message(session, message, time.monotonic())

        def handle_close() -> None:
            answered.set()
            del self._sessions[session]
            machine.handle_session_closed(session, time.monotonic())
            if machine.context.session is None:
                self._wake_dialers()

        # The commands that follow from one read reach each rank in one write.
        connection: Connection[FromService] = Connection(
            FromService, handle_message, handle_close, self._execute_effects
        )
        self._sessions[session] = (connection, address)
        await connection.attach_socket(connected)
        path = self._run_file_path if self._context.stop.run_number is None else None
        if path and (run := read_run(path)):
            machine.service.adopt_launcher_run(run.number)
        hello = machine.service.create_hello()
        if self._history:
            self._history.write_event("sent", hello)
        connection.send_message(hello)
        await self._wait_for_event(answered, WELCOME_TIMEOUT_SECONDS)
        if machine.context.session != session:
            connection.close()
