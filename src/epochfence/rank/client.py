"""A member's connections on an asyncio event loop: its port, and its link to its leader."""

import asyncio
import itertools
import logging
import math
import secrets
import socket
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from types import MappingProxyType
from typing import Protocol

from msgspec.structs import replace

from epochfence.aggregator.process import AggregatorProcess, AggregatorSettings
from epochfence.errors import RefusedError
from epochfence.group.dialer import (
    Dialer,
    LocalHostFinder,
    RefusalPolicy,
    draw_delay,
    sleep_with_jitter,
)
from epochfence.group.leader import Leader, RecordStore
from epochfence.group.links import RECONNECT_TIMEOUT_SECONDS, LeaderLink
from epochfence.group.machine import HEARTBEAT_SECONDS
from epochfence.group.session import ImplicitData, LeaderIdentity
from epochfence.monitoring.history import HistoryWriter
from epochfence.protocol import rank_messages as ranks
from epochfence.protocol.discovery import RELAY_DELAY_SECONDS, ServiceAddresses, ServiceInfo
from epochfence.protocol.inputs import Declaration, ReplacementNotice
from epochfence.protocol.member_settings import MemberSettings
from epochfence.protocol.own_checksums import expand_own_checksums, select_own_checksums
from epochfence.protocol.records import Address
from epochfence.protocol.service_messages import (
    Hello,
    Leave,
    LinksProbed,
    Ping,
    ProbeLinks,
    Redirect,
    Refusal,
    Release,
    Stop,
)
from epochfence.storage.group_directories import find_stored_sibling
from epochfence.system.machine_id import read_machine_id
from epochfence.system.run_file import read_run
from epochfence.transport.connection import Connection
from epochfence.transport.credentials import Credentials
from epochfence.transport.handshake import Channel
from epochfence.transport.link_probe import answer_probe, probe_link
from epochfence.transport.listener import accept_clients
from epochfence.transport.sockets import connect_async, create_listener, extend_user_timeout

logger = logging.getLogger(__name__)
LEADER_SILENCE_SECONDS = 2.0
RUN_CHECK_SECONDS = 1.0
REDIRECT_TIMEOUT_SECONDS = 3.0
SUPPLIED_LEADER_SECONDS = 40.0
"""A rank tries the launcher's address of its leader for up to this long before the service."""
LEAVE_WITHOUT_LEADER_SECONDS = 5.0
"""A leaving rank waits this long for a link, so that its whole group leaves with it."""
_SESSION_COMMANDS = frozenset((Refusal, Release, ranks.Rollback, ranks.EnterEpoch))


class Executor(Protocol):
    """The data plane of a rank. Its methods run on the event loop and must not block."""

    credentials: Credentials

    def describe_rank(self) -> ranks.RankDescription: ...

    def find_implicit_data(self) -> ImplicitData | None: ...

    def create_heartbeat(self) -> ranks.RankHeartbeat: ...

    def count_stale_messages(self) -> dict[str, int]: ...

    def accept_socket(self, client: socket.socket, channel: int) -> None: ...

    def execute_command(self, command: ranks.RankCommand) -> None: ...

    def fail(self, error: BaseException) -> None: ...


class MemberClient:
    """Listens from construction on. Many clients may share one event loop."""

    def __init__(
        self,
        settings: MemberSettings,
        executor: Executor,
        memory: RecordStore | None,
        environment: dict[str, str],
        on_heartbeat: Callable[[Address | None, Address | None], None] = lambda *_: None,
        previous_releases: Mapping[int, Release] = MappingProxyType({}),
        closed_replica_count: int = 0,
        stages: tuple[str, ...] = (),
        has_left_stage: bool = False,
    ) -> None:
        """Rank 0 needs `memory`. `on_heartbeat` gets the heartbeats' receiver and aggregator."""
        self._settings, self._executor, self._on_heartbeat = settings, executor, on_heartbeat
        self.process_id, self._closed_replica_count = secrets.randbits(62), closed_replica_count
        self._stages, self._has_left_stage = stages, has_left_stage
        has_launcher = settings.launcher_id is not None
        has_job = executor.describe_rank().job_id is not None
        # A launcher knows whether its job has finished, and a new member has no job.
        connect_timeout = settings.connect_timeout if has_job and not has_launcher else math.inf
        finder = LocalHostFinder(settings.quorum, settings.token, settings.advertise_host)
        self._host_finder = finder
        is_new = not (has_job or has_launcher)  # Only its `quorum` may never have been valid.
        host = finder.wait_for_host() if is_new else finder.wait_for_host(math.inf, connect_timeout)
        ports: Sequence[int] = settings.ports
        if settings.rank == 0 and settings.leader_port:
            ports = (settings.leader_port, *ports)
        self._listener = create_listener(host, ports, settings.token)
        self.address = Address(*self._listener.getsockname()[:2])
        name = f"group-{settings.group}-rank-{settings.rank}-{self.process_id:016x}"
        self.history = HistoryWriter.create(settings.history_directory, name)
        self._refusals = RefusalPolicy(
            executor.fail,
            connect_timeout,
            settings.quorum,
            has_verified_settings=has_launcher and has_job,
            has_stored_job=has_job,
        )
        self._stale_counts: dict[str, int] = {}
        self._requests: dict[Leave | Stop, float] = {}
        """What every new link repeats, with the time at which it was first sent."""
        self._declaration = Declaration()
        self._stored_group = find_stored_sibling(settings.data_directory)
        self._is_released = False
        self._run_check_at = 0.0
        self._reported_receiver: tuple[Address | None, Address | None] = (None, None)
        # Of a rank above 0.
        self._link: Connection[ranks.RankCommand] | None = None
        self._leader_link = LeaderLink()
        self._is_link_accepted = False
        self._services = ServiceAddresses(settings.quorum)
        self._redirect: Redirect | None = None
        self._leader_heard_at = 0.0
        self._link_failure: str | None = None
        self._link_lost = asyncio.Event()
        self._link_address: Address | None = None
        """The address of the leader, or of the aggregator through which `_link` reaches it."""
        self._move_task: asyncio.Task[None] | None = None
        self._aggregator: AggregatorProcess | None = None
        if children := settings.aggregated_ranks:
            ports = (settings.ports.start, settings.ports.stop)
            self._aggregator = AggregatorProcess(
                AggregatorSettings(
                    settings.token,
                    Channel.GROUP,
                    self.address.host,
                    ports,
                    children.start,
                    len(children),
                )
            )
        self._leader: Leader | None = None
        if settings.rank == 0:
            assert memory is not None
            identity = LeaderIdentity(
                settings.group,
                settings.group_size,
                self.process_id,
                self.address,
                environment,
                settings.launcher_id,
                settings.batch_position,
                executor.find_implicit_data(),
                highest_group=settings.highest_group,
                has_current_disk=memory.is_current,
                has_copied_disk=memory.is_copy,
                has_copied_files=memory.has_copied_files,
                has_exclusive_service=settings.has_exclusive_service,
                left_run_number=settings.left_run_number,
            )
            self._leader = Leader(
                settings,
                executor.credentials,
                identity,
                memory,
                self._handle_command,
                self._refusals,
                self.history,
                previous_releases,
            )

    def list_linked_processes(self) -> tuple[int, ...]:
        """Return the process ids of the other ranks to which this leader's release applies."""
        return self._leader.list_linked_processes() if self._leader else ()

    async def run(self) -> None:
        """Serve until cancelled."""
        self._loop = asyncio.get_running_loop()
        self._heartbeat_timer: asyncio.Handle = self._loop.call_soon(self._send_heartbeat)
        own = self._executor.credentials
        # Only the service compares run ids. Peers have passed that check.
        accepted = Credentials(
            own.token, None, lambda: own.job_id or own.find_job_id(), is_member_port=True
        )
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(accept_clients(self._listener, accepted, self._accept_client))
                tasks.create_task(self._watch_address())
                if self._leader:
                    self._leader.start(self._create_join())
                tasks.create_task(self._leader.run() if self._leader else self._maintain_link())
        finally:
            self._heartbeat_timer.cancel()
            self._is_released = True
            # The port closes first, so that the service's probe finds the member gone.
            self._listener.close()
            if self._move_task:
                self._move_task.cancel()
            if self._aggregator:
                self._aggregator.close()
            if self._link:
                self._link.close()
            if self._leader:
                self._leader.close()

    async def _watch_address(self) -> None:
        """The listener, the aggregator and the program's process group all use the old address."""
        host = await self._host_finder.wait_for_replacement(self.address.host)
        reason = f"this machine's address has changed from {self.address.host} to {host}"
        self._executor.fail(ConnectionError(f"{reason}; restart this process"))

    def send_reply(self, reply: ranks.RankReply) -> None:
        if self.history and not isinstance(reply, ranks.RankHeartbeat):
            self.history.write_event("reply", reply)
        if type(reply) is Leave or type(reply) is Stop:
            self._requests.setdefault(reply, time.monotonic())
        elif type(reply) is Declaration:
            self._declaration = reply
        if self._leader:
            self._leader.handle_reply(0, reply)
            return
        reply = self._leader_link.record_reply(reply)
        if self._link:
            self._link.send_message(reply)
        else:
            self._release_if_leaving()

    def _handle_command(self, command: ranks.RankCommand) -> None:
        if type(command) is Ping:
            self._services.learn_addresses(command.standbys)
        elif self.history:
            rank = self._settings.rank
            self.history.write_event(
                "command", select_own_checksums(command, rank) if rank else command
            )
        self._leader_heard_at = time.monotonic()
        if type(command) is ReplacementNotice:
            logger.log(logging.WARNING if command.is_warning else logging.INFO, "%s", command.text)
            return
        if type(command) is ProbeLinks:
            self._probe_task = self._loop.create_task(self._probe_links(command))
            return
        if type(command) in _SESSION_COMMANDS:
            if isinstance(command, Refusal):
                self._link_failure = f"refused: {command.reason}"
                self._refusals.handle_refusal(command)
                return
            if isinstance(command, Release):
                self._is_released = True
            else:
                self._refusals.record_acceptance()
        # The command may start a computation that holds the GIL before the next heartbeat.
        if self._get_receiver() != self._reported_receiver:
            self._report_receiver()
        self._executor.execute_command(command)

    async def _probe_links(self, command: ProbeLinks) -> None:
        addresses = (group[self._settings.rank] for group in command.groups.values())
        credentials = self._executor.credentials
        results = await asyncio.gather(*(probe_link(address, credentials) for address in addresses))
        failed = (
            g for g, has_passed in zip(command.groups, results, strict=True) if not has_passed
        )
        self.send_reply(LinksProbed(tuple(failed)))

    def _create_join(self) -> ranks.Join:
        settings = self._settings
        identity = (settings.group, settings.rank, settings.group_size, self.process_id)
        description = self._executor.describe_rank()
        return ranks.Join(
            *identity,
            self.address,
            description,
            self._declaration,
            stored_group=self._stored_group,
            failure_domain=settings.failure_domain,
            closed_replica_count=self._closed_replica_count,
            stages=self._stages,
            has_left_stage=self._has_left_stage,
            start_id=settings.start_id,
            machine_id=read_machine_id(),
        )

    async def _accept_client(self, client: socket.socket, channel: int) -> None:
        if channel == Channel.GROUP and self._leader:
            await self._leader.ranks.attach_rank(client)
        elif channel == Channel.AGGREGATOR and self._leader:
            await self._leader.ranks.attach_aggregator(client)
        elif channel == Channel.RECALL:
            client.close()
            if self._leader:
                self._leader.leave_aggregator()
            elif self._link and self._redirect and self._link_address != self._redirect.leader:
                self._link.close()
                self._handle_link_closed(self._link)
        elif channel == Channel.PROBE:
            await answer_probe(client)
        else:
            self._executor.accept_socket(client, channel)

    def _get_receiver(self) -> tuple[Address | None, Address | None]:
        """Return the receiver of this member's heartbeats, and the aggregator that forwards them.

        A receiver outlasts its connection, since a GIL hold may begin before the next one.
        """
        if self._leader:
            return self._leader.last_service_address, None
        leader = self._redirect.leader if self._redirect else None
        return leader, self._link_address if self._link and self._link_address != leader else None

    def _report_receiver(self) -> None:
        self._reported_receiver = self._get_receiver()
        self._on_heartbeat(*self._reported_receiver)

    def _send_heartbeat(self) -> None:
        # A timer callback costs half as much as a task that sleeps.
        self._heartbeat_timer = self._loop.call_later(HEARTBEAT_SECONDS, self._send_heartbeat)
        self.send_reply(heartbeat := self._executor.create_heartbeat())
        if heartbeat.is_blocked and time.monotonic() > self._run_check_at:
            self._release_if_abandoned()
        self._report_receiver()
        if self._leader:
            self._leader.advance()
        if self._aggregator:
            leader = self._redirect.leader if self._redirect else None
            self._aggregator.maintain_child(
                self.address if self._leader else leader, time.monotonic()
            )
        if self.history and (counts := self._executor.count_stale_messages()) != self._stale_counts:
            self._stale_counts = counts
            self.history.write_event("counters", counts)

    def _release_if_abandoned(self) -> None:
        self._run_check_at = time.monotonic() + RUN_CHECK_SECONDS
        path = self._settings.run_file_path
        if self._is_released or not (path and (run := read_run(path)) and run.is_abandoned):
            return
        reason = f"run {run.number} has finished without group {self._settings.group}"
        is_leaving = any(type(request) is Leave for request in self._requests)
        release = Release(reason, has_missed_run_end=not is_leaving)
        if self._leader:
            self._leader.release_from_run(run.number, release)
        elif not self._is_leader_responsive and self._executor.describe_rank().epoch_number:
            self._handle_command(release)

    # The link of a rank above 0 to its leader.

    def _report_stall(self, reason: str) -> None:
        self._executor.execute_command(Ping(reason))

    def _release_if_leaving(self) -> None:
        limit = time.monotonic() - LEAVE_WITHOUT_LEADER_SECONDS
        is_overdue = any(type(r) is Leave and at < limit for r, at in self._requests.items())
        if is_overdue and not self._is_released:
            self._handle_command(Release("left the job without a connection to rank 0"))

    @property
    def _is_leader_responsive(self) -> bool:
        silence = time.monotonic() - self._leader_heard_at
        return self._link is not None and silence < LEADER_SILENCE_SECONDS

    async def _join_supplied_leader(self, port: int) -> None:
        leader = Redirect(Address(self._settings.leader_host or self.address.host, port), 0)
        deadline = time.monotonic() + draw_delay(SUPPLIED_LEADER_SECONDS)
        for attempt_count in itertools.count():
            # The service releases a rank whose leader has left.
            if self._is_released or self._requests or time.monotonic() > deadline:
                return
            await sleep_with_jitter(attempt_count)
            await self._connect_leader(leader)
            if self._redirect:
                self._refusals.record_connection()
                return

    async def _maintain_link(self) -> None:
        if self._settings.leader_port:
            await self._join_supplied_leader(self._settings.leader_port)
        dialer = Dialer(self._executor.credentials, self._refusals)
        attempt_count = 0
        while not self._is_released:
            if self._is_leader_responsive:
                attempt_count = 0
                self._link_lost.clear()
                try:
                    async with asyncio.timeout(LEADER_SILENCE_SECONDS):
                        await self._link_lost.wait()
                except TimeoutError:
                    continue
            if self._link:
                self._report_stall(f"rank 0 of group {self._settings.group} is silent")
            elif self._redirect and self._is_link_accepted and not self._is_released:
                self._is_link_accepted = False
                with suppress(TimeoutError):
                    async with asyncio.timeout(RECONNECT_TIMEOUT_SECONDS):
                        await self._connect_leader(self._redirect, is_direct=True)
                continue
            await sleep_with_jitter(attempt_count)
            attempt_count += 1
            redirect = await self._find_leader(dialer)
            if (
                redirect
                and not self._is_released
                and not (self._link and redirect == self._redirect)
            ):
                await self._connect_leader(redirect)

    async def _find_leader(self, dialer: Dialer) -> Redirect | None:
        join = self._create_join()
        hello = Hello(
            join.group,
            join.rank,
            join.group_size,
            join.process_id,
            join.address,
            join.description.job_id,
            launcher_id=self._settings.launcher_id,
            epoch_number=join.description.epoch_number,
        )
        relay_at = time.monotonic() + RELAY_DELAY_SECONDS
        redirects: asyncio.Queue[Redirect] = asyncio.Queue()

        async def query_service(address: Address) -> None:
            for attempt_count in itertools.count(1):
                is_leaving = any(type(request) is Leave for request in self._requests)
                run = read_run(path) if (path := self._settings.run_file_path) else None
                query = replace(
                    hello,
                    run_number=run.number if run else None,
                    final_step=self._executor.describe_rank().final_step,
                    is_leaving=is_leaving,
                    requests_relay=time.monotonic() > relay_at,
                )
                answer = await dialer.exchange_hello(address, query, REDIRECT_TIMEOUT_SECONDS)
                if isinstance(answer, Redirect):
                    redirects.put_nowait(answer)
                    return
                if isinstance(answer, Release):
                    logger.warning("%s", answer.reason)
                    self._handle_command(answer)
                    return
                if isinstance(answer, Refusal):
                    self._refusals.handle_refusal(answer)
                elif isinstance(answer, ServiceInfo):
                    self._services.learn_addresses(answer.addresses)
                if self._link is None:
                    reason = f"rank 0 of group {join.group} is not found: {dialer.failure}"
                    self._report_stall(reason)
                await sleep_with_jitter(attempt_count)

        # A lost machine must not delay the queries of the other addresses.
        tasks: dict[Address, asyncio.Task[None]] = {}
        try:
            while not (self._is_released or self._is_leader_responsive):
                for address in set(self._services.get_addresses()) - tasks.keys():
                    tasks[address] = asyncio.create_task(query_service(address))
                with suppress(TimeoutError):
                    async with asyncio.timeout(HEARTBEAT_SECONDS):
                        return await redirects.get()
        finally:
            for task in tasks.values():
                task.cancel()
        return None

    async def _connect_leader(self, redirect: Redirect, *, is_direct: bool = False) -> None:
        try:
            connected = await connect_async(
                redirect.leader, Channel.GROUP, self._executor.credentials
            )
        except (OSError, RefusedError) as error:
            self._report_stall(f"cannot connect to rank 0 at {redirect.leader}: {error!r}")
            return
        if old_link := self._link:
            old_link.close()
            self._handle_link_closed(old_link)
        await self._open_link(connected, redirect, redirect.leader, is_direct=is_direct)

    async def _move_link(self, redirect: Redirect, aggregator: Address) -> None:
        old_link = self._link
        with suppress(OSError, RefusedError):
            connected = await connect_async(aggregator, Channel.GROUP, self._executor.credentials)
            if old_link and old_link is self._link:
                await self._open_link(connected, redirect, aggregator, is_direct=True)
            else:
                connected.close()

    async def _open_link(
        self, connected: socket.socket, redirect: Redirect, address: Address, *, is_direct: bool
    ) -> None:
        def receive_command(command: ranks.RankCommand) -> None:
            self._is_link_accepted = type(command) is not Refusal
            if type(command) is ranks.UseAggregator:
                if self._move_task is None or self._move_task.done():
                    move = self._move_link(redirect, command.address)
                    self._move_task = self._loop.create_task(move)
                return
            self._leader_link.record_command(command, redirect.leader)
            self._handle_command(expand_own_checksums(command, self._settings.rank))

        link: Connection[ranks.RankCommand] = Connection(
            ranks.RankCommand, receive_command, lambda: self._handle_link_closed(link)
        )
        await link.attach_socket(extend_user_timeout(connected))
        if link.is_open:
            if self._link:
                self._link.close()
            self._link, self._redirect, self._leader_heard_at = link, redirect, time.monotonic()
            self._link_address = address
            first = self._leader_link.create_first_messages(
                self._create_join(), is_direct=is_direct
            )
            Connection.broadcast_messages([link], [*first, *self._requests])

    def _handle_link_closed(self, link: Connection[ranks.RankCommand]) -> None:
        if link is not self._link:
            return
        self._link = None
        self._link_lost.set()
        if not self._is_released:
            lost = f"lost the connection to rank 0 of group {self._settings.group}"
            self._report_stall(self._link_failure or lost)
            self._link_failure = None
            self._release_if_leaving()
