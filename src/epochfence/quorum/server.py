"""The asyncio shell of the quorum service. It performs the state machine's I/O."""

import asyncio
import dataclasses
import itertools
import logging
import math
import operator
import secrets
import socket
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import suppress
from functools import partial, reduce
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from epochfence.aggregator.uplink import ChildLink, Tunnel, Uplink, queue_broadcast
from epochfence.errors import EpochfenceError, ProtocolError, RefusedError
from epochfence.monitoring.history import HistoryWriter
from epochfence.protocol.columns import MessageColumns
from epochfence.protocol.discovery import GetServiceInfo, MoveSession, ServiceInfo
from epochfence.protocol.incidents import GetIncidents
from epochfence.protocol.records import NO_STEP, Address, parse_address
from epochfence.protocol.script_positions import ReportScriptPosition
from epochfence.protocol.service_messages import (
    Drain,
    FromService,
    GetStatus,
    Hello,
    KeepAlive,
    RankRefused,
    Resize,
    RollBackJob,
    ToService,
)
from epochfence.protocol.status import FINAL_STATUS_SECONDS, LauncherStatus, Status, Subscribe
from epochfence.quorum.aggregators import REVIEW_SECONDS, ServiceAggregators
from epochfence.quorum.effects import (
    AccessIndex,
    Append,
    Close,
    DeleteUploads,
    Effect,
    IncidentEvent,
    IndexResult,
    Notice,
    Probe,
    QueryPeer,
    Send,
)
from epochfence.quorum.failover.relay import Relay
from epochfence.quorum.incidents.recorder import IncidentRecorder
from epochfence.quorum.lifecycle.script_positions import ScriptPositions
from epochfence.quorum.log import ServiceLog
from epochfence.quorum.service import STEP_MESSAGE_TYPES, ServiceMachine, StandbySettings
from epochfence.quorum.settings import QuorumSettings
from epochfence.quorum.store.worker import StoreWorker
from epochfence.quorum.subscriptions import CHECK_SECONDS, Subscriptions
from epochfence.transport.client import fetch_service_info
from epochfence.transport.connection import Connection, is_process_dead
from epochfence.transport.credentials import Credentials
from epochfence.transport.handshake import Channel, ClientRefusedError
from epochfence.transport.listener import accept_clients
from epochfence.transport.packing import (
    PackedAcknowledge,
    PackedReport,
    ToServiceWire,
    pack_for_leader,
    unpack_acknowledgement,
    unpack_report,
)
from epochfence.transport.peer_log import PeerLog
from epochfence.transport.sockets import raise_file_limit
from epochfence.transport.tcp_progress import count_queued_connections

logger = logging.getLogger(__name__)
TIMER_RESOLUTION_SECONDS = 0.001
DELETION_TIMEOUT_SECONDS = 1.0
MIN_STATUS_BATCH_COUNT = 128
STATUSES_PER_SECOND = 8000
"""Batches grow to keep this rate in slow loop iterations, or launchers would time out."""
MIN_BACKLOG_COUNT = 32
"""With this many connections in the accept queue, a silent group may be among them."""
_QUERY_TYPES = frozenset({Subscribe, GetStatus, GetIncidents, ReportScriptPosition})


class QuorumServer:
    """`serve_forever` runs until it is cancelled, and then closes the listener."""

    def __init__(
        self,
        settings: QuorumSettings,
        listener: socket.socket,
        data_directory: Path,
        token: str = "",
        history_directory: Path | None = None,
        standby: StandbySettings | None = None,
        run_id: str | None = None,
    ) -> None:
        """The port in `standby.address` is replaced with the one that the server listens on.

        `run_id=None` serves any run, and `run_id=""` belongs to a run without an id.
        """
        raise_file_limit()
        self._given_run_id = run_id
        self._token = Credentials(token, run_id, self._find_job_id)
        self._listener = listener
        self.address = Address(*self._listener.getsockname()[:2])
        self._log = ServiceLog(data_directory)
        service_id = secrets.randbits(63)
        self._history = HistoryWriter.create(history_directory, f"service-{service_id:016x}")
        if standby:
            address = Address(standby.address.host, self.address.port)
            standby = StandbySettings(address, standby.quorum)
        self._machine = ServiceMachine(
            dataclasses.replace(settings, run_id=run_id or ""),
            self._log.initial_records,
            service_id,
            time.monotonic(),
            standby,
            time.time() - time.monotonic(),
        )
        self._incidents = IncidentRecorder(data_directory, lambda: self._machine.state)
        self._watched_at = 0.0
        """When `status --watch` last got the status of an unfinished job."""
        self._connections: dict[int, ChildLink[Any]] = {}
        self.channel_handlers: dict[int, Callable[[socket.socket], Awaitable[None]]] = {}
        """Handlers of further channels on the service's port."""
        self.tunnel_handlers: dict[type, Callable[[Tunnel[Any]], None]] = {}
        """These are the same for aggregators' tunnels, by the type of the first message."""
        self._aggregators = ServiceAggregators(self._token, self._connections, self._attach_tunnel)
        self._unflushed_uplinks: set[Uplink[Any]] = set()
        self._subscriptions = Subscriptions(self._aggregators.find_address)
        self._positions = ScriptPositions()
        self._relay = Relay(self._token)
        self._store_worker = StoreWorker(self._handle_index_result)
        self._connection_ids = itertools.count(1)
        self._refusal_log = PeerLog(logger)
        self._probes: set[asyncio.Task[None]] = set()
        self._queries: dict[Address, asyncio.Task[None]] = {}
        self._timer: asyncio.Handle | None = None
        self._timer_at = math.inf

    def _find_job_id(self) -> str | None:
        state = self._machine.state
        return state.epoch.job.job_id if state and state.epoch else self._machine.job_id

    def get_status(self) -> Status:
        """Call this on the server's event loop."""
        return self._extend_status(self._machine.get_status())

    def _extend_status(self, status: Status) -> Status:
        return replace(
            self._incidents.extend_status(status), machines=self._machine.list_machines()
        )

    def _answer_query(self, connection_id: int, query: ToService) -> FromService:
        if isinstance(query, GetIncidents):
            return self._incidents.list_changes(query)
        if isinstance(query, ReportScriptPosition):
            info, state = self._machine.create_info(), self._machine.state
            if state is None:
                return info  # The client of a standby reconnects.
            return self._positions.handle_report(connection_id, query, state, info.addresses)
        status, now = self._machine.get_status(), time.monotonic()
        if isinstance(query, Subscribe):
            self._subscriptions.record_report(connection_id, query.programs)
            return self._subscriptions.renew_subscription(connection_id, query.groups, status, now)
        if query == GetStatus(is_watching=True) and not status.is_finished:
            self._watched_at = now
        return self._extend_status(status)

    def _record_rejection(self, host: str, error: Exception) -> None:
        if isinstance(error, RefusedError):
            group = error.group if isinstance(error, ClientRefusedError) else None
            self.report_refusal(host, str(error), group)
        else:
            self._machine.count_refusal()

    def report_refusal(self, host: str, reason: str, group: int | None = None) -> None:
        """Add a refusal from outside the state machine to the log and the status."""
        self._machine.count_refusal()
        self._record_event(IncidentEvent("refusal", reason, group, host=host, delays_step=False))

    def _record_event(self, event: IncidentEvent) -> None:
        if event.kind == "refusal":
            fields = self._create_log_fields(event.cause, event.group)
            self._refusal_log.log_refusal(str(event.host), event.cause, **fields)
        self._incidents.record_event(event)

    async def serve_forever(self) -> None:
        """Raises StorageError."""
        self._loop = asyncio.get_running_loop()
        self._failure: asyncio.Future[None] = self._loop.create_future()
        self._loop.set_exception_handler(self._handle_loop_error)
        acceptor = asyncio.create_task(
            accept_clients(self._listener, self._token, self._attach_client, self._record_rejection)
        )
        recording = asyncio.create_task(self._incidents.record_forever())
        try:
            self._execute_effects()
            self._notify_launchers()
            self._review_aggregators()
            ended, _ = await asyncio.wait(
                (self._failure, acceptor, recording), return_when=asyncio.FIRST_COMPLETED
            )
            ended.pop().result()
        except asyncio.CancelledError:
            if self._machine.get_status().is_finished:
                await asyncio.sleep(self._watched_at + FINAL_STATUS_SECONDS - time.monotonic())
            raise
        finally:
            self._failure.cancel()
            tasks = [acceptor, recording, *self._probes, *self._queries.values()]
            tasks += self._relay.tasks | self._aggregators.tasks
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
            for connection in (*self._aggregators.uplinks, *self._connections.values()):
                connection.close()
            self._listener.close()
            self._log.close()
            self._store_worker.wait_for_deletion(DELETION_TIMEOUT_SECONDS)

    def _stop_serving(self, error: BaseException) -> None:
        if not self._failure.done():
            self._failure.set_exception(error)

    def _handle_loop_error(
        self, loop: asyncio.AbstractEventLoop, context: dict[str, object]
    ) -> None:
        # After an exception the machine's state is unknown, and a restart is a safe recovery.
        error = context.get("exception")
        if isinstance(error, Exception) and not isinstance(error, OSError):
            self._stop_serving(error)
        else:
            logger.debug("event loop: %s", context.get("message"))

    async def _attach_client(self, client: socket.socket, channel: int) -> None:
        if handler := self.channel_handlers.get(channel):
            await handler(client)
            return
        if channel == Channel.AGGREGATOR:
            await self._attach_aggregator(client)
            return
        if channel != Channel.SERVICE:
            raise ProtocolError(f"channel {channel} is not served by the quorum service")
        connection_id = next(self._connection_ids)
        connection: Connection[Any] = Connection(
            ToServiceWire,
            partial(self._handle_message, connection_id),
            lambda: self._handle_close(connection_id, connection),
            self._execute_due_effects,
        )
        self._connections[connection_id] = connection
        await connection.attach_client(client)

    def _attach_tunnel(self, connection_id: int, tunnel: Tunnel[Any]) -> None:
        self._connections[connection_id] = tunnel
        tunnel.on_message = partial(self._handle_message, connection_id)
        tunnel.on_close = partial(self._handle_close, connection_id, tunnel)
        if tunnel.is_open:
            tunnel.uplink.senders[tunnel.id] = connection_id

    async def _attach_aggregator(self, client: socket.socket) -> None:
        def open_tunnel(tunnel: Tunnel[Any], message: Any) -> None:
            if type(message) is MoveSession:
                self._aggregators.handle_move(tunnel, message)
                return
            if handler := self.tunnel_handlers.get(type(message)):
                handler(tunnel)
            else:
                self._attach_tunnel(next(self._connection_ids), tunnel)
            tunnel.on_message(message)

        def accept_tunnel(tunnel: Tunnel[Any]) -> None:
            tunnel.on_message, tunnel.on_close = partial(open_tunnel, tunnel), lambda: None

        uplink: Uplink[Any] = Uplink(
            reduce(operator.or_, self.tunnel_handlers, ToServiceWire),
            accept_tunnel,
            lambda uplink: self._aggregators.update_uplink(uplink, self._machine.state),
            self._execute_due_effects,
            self._handle_columns,
        )
        await uplink.attach_client(client)

    def _review_aggregators(self) -> None:
        if self._failure.done():
            return
        self._loop.call_later(REVIEW_SECONDS, self._review_aggregators)
        if self._aggregators.is_used:
            self._aggregators.review_sessions(self._machine.state, time.monotonic())

    def _handle_columns(self, connection_ids: list[int], columns: MessageColumns[Any]) -> bool:
        messages: list[Any]
        if type(columns.first) is PackedAcknowledge:
            messages = list(map(unpack_acknowledgement, columns.list_messages()))
        elif type(columns.first) in STEP_MESSAGE_TYPES:
            messages = columns.list_messages()
        else:
            return False
        handle_message, now = self._machine.handle_message, time.monotonic()
        for connection_id, message in zip(connection_ids, messages, strict=True):
            handle_message(connection_id, message, now)
        return True

    def _handle_message(self, connection_id: int, message: Any) -> None:
        if type(message) is PackedAcknowledge:
            message = unpack_acknowledgement(message)
        if type(message) in STEP_MESSAGE_TYPES:  # Their effects follow the end of the read.
            self._machine.handle_message(connection_id, message, time.monotonic())
            return
        link = self._connections[connection_id]
        if type(message) is PackedReport:
            message = unpack_report(message)
        if type(message) in _QUERY_TYPES:
            link.send_message(self._answer_query(connection_id, message))
            return
        if type(message) is MoveSession:
            self._aggregators.handle_move(link, message)
            return
        if type(message) is RankRefused:
            self.report_refusal(message.host, message.reason, message.group)
            return
        if self._machine.state is None:
            if isinstance(link, Connection) and self._relay.adopt_connection(link, message):
                return
        elif type(message) is Hello:
            self._aggregators.record_hello(message)
        elif type(message) is KeepAlive:
            self._aggregators.record_keep_alive(self._machine.state, message, time.monotonic())
        if self._history and type(message) in (Drain, Resize, RollBackJob):
            self._history.write_event("received", message)
        self._machine.handle_message(connection_id, message, time.monotonic())
        self._execute_due_effects()

    def _execute_due_effects(self) -> None:
        if self._machine.has_work_before(self._timer_at):
            self._execute_effects()

    def _handle_close(self, connection_id: int, link: ChildLink[Any]) -> None:
        if self._connections.get(connection_id) is not link:  # Its session has moved.
            return
        del self._connections[connection_id]
        self._aggregators.forget_connection(connection_id)
        self._subscriptions.remove_subscription(connection_id)
        self._positions.remove_report(connection_id)
        self._machine.handle_disconnect(connection_id, time.monotonic())
        self._execute_due_effects()

    def _close_link(self, link: ChildLink[Any]) -> None:
        if isinstance(link, Tunnel) and link.is_open:
            self._loop.call_soon(link.on_close)
        link.close()

    def _notify_launchers(self) -> None:
        if self._failure.done():
            return
        if state := self._machine.state:
            if count_queued_connections(self._listener) >= MIN_BACKLOG_COUNT:
                self._machine.record_accept_backlog(time.monotonic())
            state.readers.expect_groups(self._subscriptions.get_expected_groups())
        subscriptions, now = self._subscriptions, time.monotonic()
        self._send_statuses(
            subscriptions.iter_due_messages(self._machine.get_status(), now)
            if subscriptions
            else iter(()),
            now,
        )

    def _send_statuses(
        self, statuses: Iterator[tuple[int, LauncherStatus]], sent_at: float
    ) -> None:
        """Send them in batches, so that thousands of launchers delay no commit."""
        now = time.monotonic()
        count = max(MIN_STATUS_BATCH_COUNT, int(STATUSES_PER_SECOND * (now - sent_at)))
        batch = list(itertools.islice(statuses, count))
        for receiver, status in batch:
            self._send_message((receiver,), status)
        self._flush_uplinks()
        if len(batch) == count:
            self._loop.call_later(TIMER_RESOLUTION_SECONDS, self._send_statuses, statuses, now)
        else:
            self._loop.call_later(CHECK_SECONDS, self._notify_launchers)

    def _advance(self) -> None:
        self._timer_at = math.inf
        self._machine.advance(time.monotonic())
        self._execute_effects()

    def _execute_effects(self) -> None:
        if self._failure.done():
            return
        machine = self._machine
        if effects := machine.take_effects():
            self._execute_batch(effects)
        self._token.run_id = machine.run_id or self._given_run_id
        if machine.wake_at < self._timer_at:
            if self._timer:
                self._timer.cancel()
            delay = machine.wake_at - time.monotonic()
            # A request for an immediate advance covers all messages of this loop iteration.
            self._timer_at = machine.wake_at if delay > 0 else -math.inf
            # uvloop rounds a delay to milliseconds, and an early advance would have to be repeated.
            delay = delay + TIMER_RESOLUTION_SECONDS if delay > 0 else 0.0
            self._timer = self._loop.call_later(delay, self._advance)

    def _execute_batch(self, effects: list[Effect]) -> None:
        if records := [effect.record for effect in effects if isinstance(effect, Append)]:
            try:
                self._log.append_records(records)
            except EpochfenceError as error:
                self._stop_serving(error)
                return
            if self._history:
                for record in records:
                    self._history.write_event("log", record)
        # All messages of a batch reach a receiver in one write.
        sends = [effect for effect in effects if isinstance(effect, Send)]
        receivers = {c for send in sends for c in send.connections} if len(sends) > 1 else ()
        coalescing = [c for c in self._iter_connections(receivers) if type(c) is Connection]
        for connection in coalescing:
            connection.coalesce_frames()
        events = []
        for effect in effects:
            match effect:
                case Send():
                    self._send_message(effect.connections, effect.message)
                case Close() if effect.connection in self._connections:
                    self._close_link(self._connections[effect.connection])
                case Probe():
                    task = asyncio.create_task(self._probe_process(effect))
                    self._probes.add(task)
                    task.add_done_callback(self._probes.discard)
                case AccessIndex():
                    self._store_worker.start_access(effect)
                case DeleteUploads():
                    self._store_worker.start_deletion(effect)
                case IncidentEvent():
                    events.append(effect)
                case Notice():
                    self._log_notice(effect)
                case QueryPeer() if effect.address not in self._queries:
                    self._queries[effect.address] = asyncio.create_task(self._query_peer(effect))
        self._flush_uplinks()
        for connection in coalescing:
            connection.flush_frames()
        for event in events:
            self._record_event(event)
        self._incidents.follow_effects()

    def _iter_connections(self, connection_ids: Iterable[int]) -> Iterator[ChildLink[Any]]:
        # Consecutive groups often share a host. In order of connection time the hosts alternate,
        # so none has to wait for the end of a long broadcast before it can start.
        return filter(None, map(self._connections.get, sorted(connection_ids)))

    def _send_message(self, connection_ids: tuple[int, ...], message: FromService) -> None:
        links = self._iter_connections(connection_ids)
        self._unflushed_uplinks.update(queue_broadcast(links, pack_for_leader(message)))

    def _flush_uplinks(self) -> None:
        while self._unflushed_uplinks:
            self._unflushed_uplinks.pop().flush_messages()

    def _create_log_fields(self, cause: str, group: int | None) -> dict[str, object]:
        state = self._machine.state
        epoch, step = (state.epoch_number, state.saved_step) if state else (0, NO_STEP)
        return {"epoch": epoch, "step": step, "cause": cause, "group": group}

    def _log_notice(self, notice: Notice) -> None:
        fields = self._create_log_fields(notice.text, notice.group)
        prefix = "" if notice.group is None else f"group {notice.group}: "
        level = logging.WARNING if notice.is_warning else logging.INFO
        logger.log(level, "%s%s", prefix, notice.text, extra=fields)

    async def _query_peer(self, query: QueryPeer) -> None:
        info = None
        with suppress(RefusedError):
            info = await fetch_service_info(query.address, self._token, query.message)
        del self._queries[query.address]
        if info:
            self._relay.record_answer(query.address, info)
            self._incidents.start_copy(query.address, self._token)
        self._machine.handle_peer_answer(query.address, info, time.monotonic())
        self._execute_effects()

    async def fetch_peer_infos(self) -> list[ServiceInfo]:
        """Return the answers of the other services. The status may list one that has exited."""
        addresses = map(parse_address, self._machine.get_status().standbys)
        queries = (fetch_service_info(each, self._token, GetServiceInfo()) for each in addresses)
        answers = await asyncio.gather(*queries, return_exceptions=True)
        return [answer for answer in answers if isinstance(answer, ServiceInfo)]

    def start_shutdown(self) -> None:
        """Call this on the server's event loop. `Status.last_step` then shows the result."""
        self._machine.start_shutdown()
        self._execute_effects()

    def _handle_index_result(self, result: IndexResult) -> None:
        self._machine.handle_index_result(result, time.monotonic())
        self._execute_effects()

    async def _probe_process(self, probe: Probe) -> None:
        if await is_process_dead(probe.address):
            self._machine.handle_death(probe.group, probe.process_id, time.monotonic())
            self._execute_effects()
