"""The simulated shell of the quorum service."""

import itertools
import math
from functools import partial
from typing import TYPE_CHECKING, Any

from epochfence.aggregator.uplink import Tunnel, Uplink
from epochfence.protocol.discovery import GetServiceInfo, MoveSession, ServiceInfo
from epochfence.protocol.pool import AssignMachine, MachineReport
from epochfence.protocol.records import Address, CommitRecord, LogRecord
from epochfence.protocol.service_messages import (
    AbortTransfers,
    CommandResult,
    Heartbeat,
    Hello,
    Ping,
    ProposalSynced,
    Refusal,
    ToService,
    WriteCheckpoint,
)
from epochfence.protocol.stripe_sources import OfferStripes
from epochfence.quorum.aggregators import REVIEW_SECONDS
from epochfence.quorum.effects import (
    AccessIndex,
    Append,
    Close,
    DeleteUploads,
    IndexResult,
    Notice,
    Probe,
    QueryPeer,
    Send,
)
from epochfence.quorum.service import ServiceMachine, StandbySettings
from epochfence.testing.simulator import cold_start_checks, departure_checks
from epochfence.testing.simulator.invariants import require
from epochfence.testing.simulator.service_aggregator import (
    SimulatedServiceAggregators,
    SimulatedUplink,
)
from epochfence.testing.simulator.world import Endpoint, Process, connect_processes

if TYPE_CHECKING:
    from epochfence.testing.simulator.job import Job

QUERY_TIMEOUT_SECONDS = 2.0


def get_service_address(index: int) -> Address:
    return Address("service", index)


class ServiceProcess(Process):
    def __init__(self, job: "Job", index: int) -> None:
        super().__init__(job.world, f"service-{index}", f"service-{index}")
        self._job = job
        self._log: list[LogRecord] = job.service_disks[index]
        self.service_id = service_id = job.world.random.getrandbits(60)
        standby = None
        if job.has_standbys and index > 0:
            standby = StandbySettings(get_service_address(index), job.get_quorum())
        self.options = options = job.operations.choose_service_options()
        job.invariants.batch_counts.add(options.batch_counts)
        self.machine = ServiceMachine(options, self._log, service_id, job.world.now, standby)
        self._queried: set[Address] = set()
        self._connections: dict[int, Endpoint | Tunnel[Any]] = {}
        self._aggregators = SimulatedServiceAggregators(
            job, self, self._connections, self._attach_link
        )
        if job.has_service_aggregators:
            self._review_aggregators()
        self._connection_ids = itertools.count()
        self._timer_at = math.inf
        self._is_recovery_delayed = False
        self._execute_effects()

    def _check_old_ranks(self) -> None:
        """The retention may prune an intact disk, but only of steps that every recovery knows."""
        state, losses = self.machine.state, self._job.invariants.disk_losses
        if state is None or state.adopted is None:
            return
        for group, report in state.recovery.reports.items():
            record = report.progress.acknowledgement
            if report.has_old_rank and record and record.value == state.adopted.value:
                text = f"the intact group {group} counts as lost in step {record.value.step}"
                require(losses.has_lost_disk(group), "P7", text)

    def accept_connection(self, endpoint: Endpoint) -> None:
        self._attach_link(next(self._connection_ids), endpoint)

    def _attach_link(self, connection: int, link: Any) -> None:
        """`link` is an Endpoint or a Tunnel."""
        self._connections[connection] = link
        sender = link.peer.process.name if isinstance(link, Endpoint) else f"tunnel {connection}"

        def handle_message(message: ToService | MoveSession) -> None:
            if not isinstance(message, Heartbeat | GetServiceInfo | OfferStripes | MachineReport):
                self.world.log_event(f"{self.name} <- {sender}", message)
            if isinstance(message, MoveSession):
                self._aggregators.handle_move(link, message)
                return
            if isinstance(message, Hello) and self.machine.state:
                self._aggregators.record_hello(message)
            self.machine.handle_message(connection, message, self.world.now)
            if isinstance(message, ProposalSynced):
                self._check_old_ranks()
            self._execute_effects()

        def handle_close() -> None:
            if self._connections.get(connection) is not link:  # Its session has moved.
                return
            del self._connections[connection]
            self._aggregators.forget_connection(connection)
            self.machine.handle_disconnect(connection, self.world.now)
            self._execute_effects()

        link.on_message, link.on_close = handle_message, handle_close

    def accept_aggregator(self, endpoint: Endpoint) -> None:
        def accept_tunnel(tunnel: Tunnel[Any]) -> None:
            tunnel.on_message = partial(self._aggregators.handle_move, tunnel)
            tunnel.on_close = lambda: None

        def update_uplink(uplink: Uplink[Any]) -> None:
            self._aggregators.update_uplink(uplink, self.machine.state)

        uplink = SimulatedUplink(MoveSession, accept_tunnel, update_uplink, lambda: None)
        uplink.attach_endpoint(endpoint)

    def _review_aggregators(self) -> None:
        self.schedule_action(REVIEW_SECONDS, self._review_aggregators)
        if self._aggregators.is_used:
            self._aggregators.review_sessions(self.machine.state, self.world.now)

    def _close_link(self, link: Endpoint | Tunnel[Any]) -> None:
        if isinstance(link, Tunnel) and link.is_open:
            self.schedule_action(0.0, link.on_close)
        link.close()

    def _advance(self, timer_at: float) -> None:
        if timer_at == self._timer_at:
            self._timer_at = math.inf
            self.machine.advance(self.world.now)
            self._execute_effects()

    def _execute_effects(self) -> None:
        effects, was_delayed = self.machine.take_effects(), self._is_recovery_delayed
        state = self.machine.state
        self._is_recovery_delayed = state is not None and state.recovery.is_delayed
        if was_delayed and self._is_recovery_delayed:
            cold_start_checks.check_waiting_effects(self._job, effects)
        for effect in effects:
            if isinstance(effect, Append):
                self._job.invariants.check_record(effect.record, self._log)
                if isinstance(effect.record, CommitRecord):
                    self._job.store.check_commit(effect.record)
                self._log.append(effect.record)
                if isinstance(effect.record, CommitRecord) and self.machine.state:
                    departure_checks.check_reported_copies(self._job, self.machine.state)
        for effect in effects:
            message = effect.message if isinstance(effect, Send | QueryPeer) else None
            if not isinstance(message, Ping | GetServiceInfo | ServiceInfo | AssignMachine):
                self.world.log_event(
                    self.name, effect.text if isinstance(effect, Notice) else effect
                )
            match effect:
                case Send():
                    if isinstance(effect.message, AbortTransfers):
                        self._job.invariants.check_abort(effect.message.transfer_ids)
                    elif isinstance(effect.message, Refusal):
                        self._job.operator.check_sent_refusal(effect.message)
                    elif isinstance(effect.message, CommandResult) and self.machine.state:
                        state = self.machine.state
                        departure_checks.check_command_result(self._job, state, effect.message)
                    elif isinstance(effect.message, WriteCheckpoint):
                        self._job.invariants.disk_losses.record_checkpoint_start(
                            effect.message.snapshot, len(effect.message.holders)
                        )
                    for connection in effect.connections:
                        if self._job.crash_in_broadcast(self, effect.message):
                            return
                        if connection in self._connections:
                            self._connections[connection].send_message(effect.message)
                case Close() if effect.connection in self._connections:
                    self._close_link(self._connections[effect.connection])
                case AccessIndex():
                    self._job.store.access_index(self, effect, self._handle_index_result)
                case DeleteUploads():
                    self._job.store.delete_uploads(effect)
                case Probe():
                    self.schedule_action(
                        self.world.draw_delay(), partial(self._probe_process, effect)
                    )
                case QueryPeer() if effect.address not in self._queried:
                    self._query_peer(effect)
        if self.machine.wake_at < self._timer_at:
            self._timer_at = self.machine.wake_at
            delay = max(0.0, self._timer_at - self.world.now) + 1e-6
            self.schedule_action(delay, partial(self._advance, self._timer_at))

    def _handle_index_result(self, result: IndexResult) -> None:
        self.machine.handle_index_result(result, self.world.now)
        self._execute_effects()

    def _query_peer(self, query: QueryPeer) -> None:
        peer, answers = self._job.services[query.address.port], list[ServiceInfo]()

        def complete_query() -> None:
            self._queried.remove(query.address)
            self.machine.handle_peer_answer(
                query.address, next(iter(answers), None), self.world.now
            )
            self._execute_effects()

        def handle_answer(info: ServiceInfo) -> None:
            answers.append(info)
            endpoint.close()

        self._queried.add(query.address)
        if peer is None or (endpoints := connect_processes(self, peer)) is None:
            self.schedule_action(
                self.world.random.uniform(0, QUERY_TIMEOUT_SECONDS), complete_query
            )
            return
        endpoint = endpoints[0]
        peer.accept_connection(endpoints[1])
        endpoint.on_message, endpoint.on_close = handle_answer, complete_query
        endpoint.send_message(query.message)
        self.schedule_action(QUERY_TIMEOUT_SECONDS, endpoint.close)

    def _probe_process(self, probe: Probe) -> None:
        member = self._job.members_by_address[probe.address]
        if not (member.is_alive or member.is_machine_off) and self.world.can_exchange(self, member):
            self.machine.handle_death(probe.group, probe.process_id, self.world.now)
            self._execute_effects()
