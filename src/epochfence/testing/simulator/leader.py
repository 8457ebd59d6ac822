"""The simulated shell of a group leader."""

import itertools
from collections import deque
from functools import partial
from typing import TYPE_CHECKING

from epochfence.aggregator.process import RESTART_SECONDS
from epochfence.group.context import CloseSession, Persist, SendToRanks, SendToService
from epochfence.group.links import RECONNECT_TIMEOUT_SECONDS
from epochfence.group.machine import GroupMachine
from epochfence.group.session import LeaderIdentity
from epochfence.protocol.columns import MessageColumns
from epochfence.protocol.own_checksums import select_own_checksums
from epochfence.protocol.rank_messages import Join, RankCommand, RankReply
from epochfence.protocol.records import HardState, ProgressRecord
from epochfence.protocol.service_messages import Acknowledge, FromService, Refusal
from epochfence.testing.simulator.aggregator import SimulatedAggregator
from epochfence.testing.simulator.invariants import require
from epochfence.testing.simulator.service_aggregator import (
    FAN_OUT,
    ServiceAggregatorProcess,
    SessionLink,
)
from epochfence.testing.simulator.world import Endpoint, connect_processes

if TYPE_CHECKING:
    from epochfence.testing.simulator.member import MemberProcess

PROBE_SECONDS = 1.0
WELCOME_TIMEOUT_SECONDS = 10.0


class LeaderShell:
    def __init__(self, member: "MemberProcess") -> None:
        self._member, self._job, self._world = member, member.job, member.world
        self.has_synced_admission: bool = self._job.has_current_disk(member.group)
        identity = LeaderIdentity(
            member.group,
            self._job.group_size,
            member.process_id,
            member.address,
            launcher_id=self._job.launcher_ids.get(member.group),
            has_current_disk=self.has_synced_admission,
            has_exclusive_service=self._job.has_exclusive_service,
            has_copied_disk=member.disk.is_copy,
            has_copied_files=member.disk.is_copy,
        )
        disk = member.disk
        self.machine = GroupMachine(identity, disk.membership, disk.progress, self._world.now)
        self._sessions: dict[int, tuple[SessionLink, int]] = {}
        self._session_ids = itertools.count()
        self._next_dial_at = [0.0] * len(self._job.services)
        self._ranks: dict[int, Endpoint] = {}
        self.aggregator: SimulatedAggregator | None = None
        if self._job.has_aggregators:
            self.aggregator = SimulatedAggregator(member, self._ranks, self._handle_replies)
        self._writes: deque[HardState | ProgressRecord] = deque()
        self.service_aggregator: ServiceAggregatorProcess | None = None
        self._restart_at = self._world.now

    def advance(self) -> None:
        machine, now = self.machine, self._world.now
        machine.advance(now)
        current = self._sessions.get(
            -1 if machine.context.session is None else machine.context.session
        )
        addresses = (*self._job.get_quorum(), *machine.service.standbys.get_addresses())
        for index in sorted({address.port for address in addresses}):
            is_served = (
                current is not None and current[1] == index and machine.service.is_responsive
            )
            if not (is_served or machine.is_released) and now >= self._next_dial_at[index]:
                self._dial_service(index)
        if self._job.has_service_aggregators and current and self._member.group % FAN_OUT == 0:
            self._maintain_aggregator(current[1])
        self._execute_effects()

    def _maintain_aggregator(self, service_index: int) -> None:
        aggregator, group, now = self.service_aggregator, self._member.group, self._world.now
        if aggregator and aggregator.is_alive:
            aggregator.run_action(partial(aggregator.set_service, service_index))
        elif self.machine.context.membership.epoch and now >= self._restart_at:
            self._restart_at, children = now + RESTART_SECONDS, range(group + 1, group + FAN_OUT)
            self.service_aggregator = ServiceAggregatorProcess(self._job, self._member, children)

    def leave_aggregator(self) -> None:
        for link, _ in self._sessions.values():
            if link.is_aggregated:
                link.close()

    def _dial_service(self, index: int) -> None:
        service, world = self._job.services[index], self._world
        self._next_dial_at[index] = world.now + PROBE_SECONDS * self.machine.service.is_responsive
        endpoints = connect_processes(self._member, service)
        if endpoints is None or service is None:
            return
        endpoint, session = endpoints[0], next(self._session_ids)
        service.accept_connection(endpoints[1])
        self._next_dial_at[index] = world.now + WELCOME_TIMEOUT_SECONDS
        is_answered = False

        def record_answer() -> None:
            nonlocal is_answered
            if not is_answered:
                is_answered, self._next_dial_at[index] = True, world.now + world.random.random() / 3

        def handle_message(message: FromService) -> None:
            record_answer()
            if isinstance(message, Refusal):
                self._job.operator.handle_refusal(self._member.group, message)
            self.machine.handle_service_message(session, message, world.now)
            self._execute_effects()

        def handle_close() -> None:
            record_answer()
            del self._sessions[session]
            self.machine.handle_session_closed(session, world.now)

        link = SessionLink(self._job, endpoint, handle_message, handle_close)
        self._sessions[session] = (link, index)
        endpoint.send_message(self.machine.service.create_hello())

    def accept_rank(self, endpoint: Endpoint) -> None:
        def handle_join(join: Join) -> None:
            if self.machine.handle_join(join, self._world.now):
                endpoint.close()
                return
            require(join.start_id == self._member.start_id, "P3", "a group has ranks of two starts")
            if replaced := self._ranks.get(join.rank):
                replaced.close()
            self._ranks[join.rank] = endpoint
            endpoint.on_message = lambda reply: self.handle_reply(join.rank, reply)
            if self.aggregator:
                endpoint.on_message = partial(self.aggregator.forward_reply, join.rank, endpoint)
            endpoint.on_close = lambda: self._handle_rank_closed(join.rank, endpoint)
            self._execute_effects()

        endpoint.on_message = handle_join

    def _handle_rank_closed(self, rank: int, endpoint: Endpoint) -> None:
        if self.aggregator:
            self.aggregator.flush_replies()
        if endpoint.peer.process.is_alive:
            remove_rank = partial(self._remove_rank, rank, endpoint)
            self._member.schedule_action(RECONNECT_TIMEOUT_SECONDS, remove_rank)
        else:
            self._remove_rank(rank, endpoint)

    def _remove_rank(self, rank: int, endpoint: Endpoint) -> None:
        if self._ranks.get(rank) is endpoint:
            del self._ranks[rank]
            self.machine.handle_rank_lost(rank, "its connection closed", self._world.now)
            self._execute_effects()

    def handle_reply(self, rank: int, reply: RankReply) -> None:
        self.machine.handle_rank_message(rank, reply, self._world.now)
        self._execute_effects()

    def _handle_replies(self, senders: list[int], replies: MessageColumns[RankReply]) -> None:
        self.machine.handle_rank_messages(senders, replies, self._world.now)
        self._execute_effects()

    def _send_command(self, endpoint: Endpoint, command: RankCommand) -> None:
        if self.aggregator:
            self.aggregator.forward_command(endpoint, command)
        else:
            endpoint.send_message(command)

    def _execute_effects(self) -> None:
        for effect in self.machine.take_effects():
            match effect:
                case SendToRanks():
                    for rank in effect.ranks:
                        if rank == 0:
                            self._member.execute_command(effect.command)
                        elif rank in self._ranks:
                            command = select_own_checksums(effect.command, rank)
                            self._send_command(self._ranks[rank], command)
                case SendToService() if effect.session in self._sessions:
                    if isinstance(effect.message, Acknowledge):
                        acknowledgement = effect.message.acknowledgement
                        self._job.invariants.check_acknowledgement(
                            self._member.group, acknowledgement
                        )
                    self._sessions[effect.session][0].send_message(effect.message)
                case CloseSession() if effect.session in self._sessions:
                    self._sessions[effect.session][0].close()
                case Persist():
                    self._writes.append(effect.memory)
                    if len(self._writes) == 1:
                        self._member.schedule_action(self._world.draw_delay(), self._complete_write)

    def _complete_write(self) -> None:
        memory = self._writes.popleft()
        if self._writes:
            self._member.schedule_action(self._world.draw_delay(), self._complete_write)
        error = None
        if self._member.disk.is_full and self._world.random.random() < 0.5:
            error = "no space left"
        elif isinstance(memory, HardState):
            synced_term = self._member.disk.membership.term
            self._job.invariants.check_term(self._member.name, memory.term, synced_term)
            if memory.member_epoch != self._member.disk.membership.member_epoch:
                self.has_synced_admission = True
                self._job.restored_groups.discard(self._member.group)
            self._member.disk.membership = memory
        else:
            if memory.acknowledgement not in (None, self._member.disk.progress.acknowledgement):
                self._member.disk.is_copy = False
            self._member.disk.progress = memory
        self.machine.handle_persisted(error, self._world.now)
        self._execute_effects()
