"""A simulated aggregator between leaders and the service, and both ends of its tunnels.

The service's end is the production code, with its moves and recalls.
"""

import itertools
from collections.abc import Callable, Coroutine, Generator, Mapping
from functools import partial
from types import coroutine
from typing import TYPE_CHECKING, Any

from msgspec.structs import replace

from epochfence.aggregator.batch import MessageBatch
from epochfence.aggregator.frames import ChildMessages, Delivery, Registration
from epochfence.aggregator.node import HEARTBEAT_DELAY_SECONDS, RECONNECT_SECONDS
from epochfence.aggregator.uplink import Tunnel, Uplink
from epochfence.protocol.discovery import MoveSession
from epochfence.protocol.records import Address
from epochfence.quorum.aggregators import ServiceAggregators
from epochfence.testing.simulator.world import Endpoint, Process, connect_processes
from epochfence.transport.credentials import Credentials
from epochfence.transport.handshake import Channel

if TYPE_CHECKING:
    from epochfence.testing.simulator.job import Job

FAN_OUT = 4
ACCEPT_POLL_SECONDS = 0.02
"""A connection to a paused process waits in its accept queue."""


class ServiceAggregatorProcess(Process):
    """It runs on the machine of leader `owner`, and exits with it."""

    def __init__(self, job: "Job", owner: Process, children: range) -> None:
        super().__init__(job.world, owner.host, f"aggregator-{children.start - 1}")
        self._job, self.owner = job, owner
        self.address = Address(self.name, len(job.service_aggregators))
        job.service_aggregators[self.address] = self
        self._registration = Registration(self.address, children.start, len(children))
        self._service_index: int | None = None
        self._parent: Endpoint | None = None
        self.children: dict[int, Endpoint] = {}
        self._tunnel_ids = itertools.count()
        self._batch = MessageBatch()
        self.schedule_action(self.world.draw_delay(), self._maintain_parent)

    def set_service(self, index: int) -> None:
        if index != self._service_index and self._parent:
            self._parent.close()
        self._service_index = index

    def _maintain_parent(self) -> None:
        if not self.owner.is_alive:
            self.kill(is_silent=not self.owner.can_retransmit)
            return
        self.schedule_action(RECONNECT_SECONDS, self._maintain_parent)
        if self._parent or self._service_index is None:
            return
        service = self._job.services[self._service_index]
        if service and (endpoints := connect_processes(self, service)):
            self._parent = parent = endpoints[0]
            parent.on_message, parent.on_close = self._deliver_messages, self._lose_parent
            service.accept_aggregator(endpoints[1])
            parent.send_message(ChildMessages([], self._registration))

    def _lose_parent(self) -> None:
        self._parent, self._batch = None, MessageBatch()
        while self.children:
            self.children.popitem()[1].close()

    def accept_child(self, child: Endpoint) -> None:
        parent, tunnel_id = self._parent, -1

        def open_tunnel(message: object) -> None:
            nonlocal tunnel_id
            if parent is None or self._parent is not parent:
                child.close()
                return
            self.children[tunnel_id := next(self._tunnel_ids)] = child
            child.on_message = partial(self._add_message, tunnel_id)
            self._add_message(tunnel_id, message, is_first=True)

        def close_tunnel() -> None:
            if self.children.pop(tunnel_id, None):
                self._add_message(tunnel_id, None)

        child.on_message, child.on_close = open_tunnel, close_tunnel

    def _add_message(self, tunnel_id: int, message: object, *, is_first: bool = False) -> None:
        self._batch.add_message(tunnel_id, message, is_first=is_first)
        if self._batch.message_count == 1:
            delay = self.world.random.uniform(0.0, HEARTBEAT_DELAY_SECONDS)
            self.schedule_action(delay, self._flush_batch)

    def _flush_batch(self) -> None:
        batch, self._batch = self._batch, MessageBatch()
        if self._parent and batch.message_count:
            self._parent.send_message(batch.create_frame())

    def _deliver_messages(self, deliveries: list[Delivery[Any]]) -> None:
        for delivery in deliveries:
            for tunnel_id in filter(self.children.__contains__, delivery.tunnel_ids):
                for message in delivery.messages:
                    self.children[tunnel_id].send_message(message)
                if not delivery.messages:
                    self.children.pop(tunnel_id).close()


class SimulatedUplink(Uplink[Any]):
    def attach_endpoint(self, endpoint: Any) -> None:
        self._connection = endpoint
        endpoint.on_message, endpoint.on_close = self._dispatch_messages, self._handle_close

    def _send_deliveries(self, deliveries: list[Delivery[Any]]) -> None:
        self._connection.send_message(deliveries)


@coroutine
def _suspend_task(seconds: float) -> Generator[float, None, None]:
    yield seconds


class SimulatedServiceAggregators(ServiceAggregators):
    """Its tasks run on the simulated clock."""

    def __init__(
        self,
        job: "Job",
        service: Process,
        connections: Mapping[int, Any],
        attach_tunnel: Callable[[int, Tunnel[Any]], None],
    ) -> None:
        super().__init__(Credentials(""), connections, attach_tunnel)
        self._job, self._service = job, service

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        def resume_task() -> None:
            try:
                self._service.schedule_action(coroutine.send(None), resume_task)
            except StopIteration:
                return

        resume_task()

    async def _wait_seconds(self, seconds: float) -> None:
        await _suspend_task(seconds)

    async def _reach_leader(self, address: Address, channel: Channel, timeout: float) -> bool:
        world, member = self._job.world, self._job.members_by_address[address]
        deadline = world.now + timeout
        await _suspend_task(world.draw_delay())
        while member.is_alive and member.is_paused and world.now < deadline:
            await _suspend_task(ACCEPT_POLL_SECONDS)
        if not (member.leader and member.is_running and world.can_exchange(self._service, member)):
            is_silent = member.is_alive or member.is_machine_off
            await _suspend_task(max(0.0, deadline - world.now) if is_silent else 0.0)
            return False
        if channel == Channel.RECALL:
            member.leader.leave_aggregator()
        return True


class SessionLink:
    """A leader's end of one session, which starts directly and may move to a tunnel."""

    def __init__(
        self,
        job: "Job",
        direct: Endpoint,
        on_message: Callable[[Any], None],
        on_close: Callable[[], None],
    ) -> None:
        self._job, self._direct = job, direct
        self._current, self._on_message, self._on_close = direct, on_message, on_close
        self._early_messages: list[Any] = []
        self._has_moved = self._has_ended = False
        direct.on_message, direct.on_close = self._handle_message, self._handle_direct_close

    @property
    def is_aggregated(self) -> bool:
        return self._current is not self._direct

    def send_message(self, message: object) -> None:
        self._current.send_message(message)

    def close(self) -> None:
        self._current.close()

    def _handle_direct_close(self) -> None:
        if not self._has_moved:
            self._end_session()

    def _end_session(self) -> None:
        if not self._has_ended:
            self._has_ended = True
            self._direct.close()
            self._current.close()
            self._on_close()

    def _handle_message(self, message: Any) -> None:
        if type(message) is not MoveSession:
            self._on_message(message)
        elif message.is_offer:
            delay = self._job.world.draw_delay()
            self._direct.process.schedule_action(delay, partial(self._move_session, message))
        elif self.is_aggregated:
            self._has_moved, self._current.on_message = True, self._handle_message
            self._direct.close()
            self._job.session_move_count += 1
            for early_message in self._early_messages:
                if not self._has_ended:
                    self._handle_message(early_message)

    def _move_session(self, offer: MoveSession) -> None:
        if self.is_aggregated or not self._direct.is_open:
            return
        aggregator = self._job.service_aggregators[offer.aggregator]
        if endpoints := connect_processes(self._direct.process, aggregator):
            aggregator.accept_child(endpoints[1])
            self._current = tunnel = endpoints[0]
            tunnel.on_message, tunnel.on_close = self._early_messages.append, self._end_session
            for endpoint in (self._direct, tunnel):
                endpoint.send_message(replace(offer, is_offer=False))
