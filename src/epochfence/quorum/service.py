"""One service process: a standby, or active with a QuorumMachine. Messages in, effects out."""

from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from epochfence.pool.machine import PoolMachine
from epochfence.pool.table import Reply
from epochfence.pool.view import JobView
from epochfence.protocol import service_messages as messages
from epochfence.protocol.discovery import GetServiceInfo, SavedPosition, ServiceInfo
from epochfence.protocol.pool import AssignMachine, CordonMachine, MachineReport, MachineStatus
from epochfence.protocol.records import Address, LogRecord, Term, TermRecord
from epochfence.protocol.service_messages import CommandResult, FromService, Hello, ToService
from epochfence.protocol.status import Status
from epochfence.protocol.stripe_sources import OfferStripes
from epochfence.quorum.effects import (
    Append,
    Close,
    Effect,
    Fenced,
    IncidentEvent,
    IndexResult,
    Notice,
    QueryPeer,
    Send,
)
from epochfence.quorum.failover.peers import Peers
from epochfence.quorum.failover.recovery import record_pool_machine
from epochfence.quorum.failover.standby import Election, find_obstacle, get_saved_position
from epochfence.quorum.machine import PAUSE_SECONDS, QuorumMachine
from epochfence.quorum.pool_view import create_job_view
from epochfence.quorum.settings import QuorumSettings
from epochfence.quorum.state import JobState
from epochfence.quorum.status import create_status
from epochfence.quorum.steps.audit import lift_audit_failures

REVIEW_SECONDS = 0.1
STANDBY_STATUS_SECONDS_PER_GROUP = 2e-3
WORKING_TIMEOUT_SECONDS = 2.0
WORKING_TIMEOUT_SECONDS_PER_GROUP = 0.01
"""For how long a service that cannot recover or start an epoch still counts as working."""
TAKEOVER_DELAY_SECONDS = 0.15
TAKEOVER_STAGGER_SECONDS = 0.5
WORKING_PEER_DELAY_SECONDS = 1.0
"""Added while another service claims to work, since the voters may be about to connect to it."""
FENCED_DELAY_SECONDS = 2.0
"""A fenced service ignores votes for this long, while its groups move to its successor."""
STEP_MESSAGE_TYPES = frozenset(
    {messages.Acknowledge, messages.Heartbeat, messages.ProposalSynced, messages.UpdateAbsent}
)


@dataclass(frozen=True)
class StandbySettings:
    address: Address
    """Where members and other services reach this process."""
    quorum: tuple[Address, ...] = ()


class ServiceMachine:
    """Call `advance` at `wake_at`, and execute `take_effects` after every call."""

    def __init__(
        self,
        settings: QuorumSettings,
        log: Sequence[LogRecord],
        service_id: int,
        now: float,
        standby: StandbySettings | None = None,
        clock_offset: float = 0.0,
    ) -> None:
        self._service_id, self._clock_offset = service_id, clock_offset
        self._now = self._review_at = self._viable_at = self._eligible_at = now
        self._peers = Peers(standby.address, standby.quorum) if standby else Peers(None, ())
        self._role: QuorumMachine | Election = (
            Election(settings, list(log))
            if standby
            else QuorumMachine(settings, log, service_id, now, clock_offset)
        )
        self.job_id: str | None = None
        """Known once this process has recovered a started job, or met a service that has."""
        self._announced: ServiceInfo | None = None
        self._connections: set[int] = set()
        self._effects: list[Effect] = []
        self._pool = PoolMachine()
        self._standby_status: tuple[float, Status] | None = None
        """The expiry time, and the part of a standby's status that lists all groups."""

    @property
    def state(self) -> JobState | None:
        """None on a standby."""
        return self._role.state if isinstance(self._role, QuorumMachine) else None

    @property
    def run_id(self) -> str:
        role = self._role
        return (role.options if isinstance(role, Election) else role.state.settings).run_id

    @property
    def wake_at(self) -> float:
        state = self.state
        review_at = min(self._review_at, self._pool.review_at)
        return min(review_at, state.wake_at) if state else review_at

    def has_work_before(self, deadline: float) -> bool:
        """Return whether a message has caused effects, or has moved `wake_at` before `deadline`."""
        role = self._role
        if self._effects or type(role) is not QuorumMachine or self._pool.review_at < deadline:
            return True
        return bool(role.state.effects) or role.state.wake_at < deadline

    @property
    def _is_working(self) -> bool:
        if (state := self.state) is None:
            return False
        timeout = WORKING_TIMEOUT_SECONDS + WORKING_TIMEOUT_SECONDS_PER_GROUP * len(state.groups)
        return self._now - self._viable_at < timeout

    def take_effects(self) -> list[Effect]:
        if (state := self.state) and state.effects:
            if fenced := next((e for e in state.effects if type(e) is Fenced), None):
                self._become_standby(fenced.reason)
            else:
                self._effects += state.take_effects()
        effects, self._effects = self._effects, []
        return effects

    def get_status(self) -> Status:
        role, addresses = self._role, self._peers.get_live_addresses()
        if isinstance(role, QuorumMachine):
            standbys = tuple(str(a) for a in addresses if a != self._peers.own_address)
            return replace(role.get_status(), standbys=standbys) if standbys else role.get_status()
        if self._standby_status is None or self._now >= self._standby_status[0]:
            status = create_status(role.create_state((), self._now))
            expires_at = self._now + STANDBY_STATUS_SECONDS_PER_GROUP * status.group_count
            self._standby_status = (expires_at, status)
        return replace(
            self._standby_status[1],
            job_id=self.job_id,
            stall_kind="standby",
            stall_reason=f"this service is a standby: {role.reason}",
            standbys=tuple(map(str, addresses)),
        )

    def record_accept_backlog(self, now: float) -> None:
        """Extend the grace period after a recovery, as the arrival of a group does."""
        if isinstance(self._role, QuorumMachine):
            self._role.state.recovery.record_accept_backlog(now)

    def count_refusal(self) -> None:
        if isinstance(self._role, QuorumMachine):
            self._role.count_refusal()

    def _get_announced_position(self) -> SavedPosition | None:
        if isinstance(role := self._role, Election):
            return role.saved_position
        is_training = self._is_working and role.state.is_recovered
        return None if is_training else get_saved_position(role.state)

    def create_info(self) -> ServiceInfo:
        state = self.state
        referrals = () if state else self._peers.get_working_addresses()
        return ServiceInfo(
            state.term if state else Term(0, self._service_id),
            self.job_id,
            state is not None,
            self._is_working,
            (*referrals, *self._peers.get_live_addresses()),
            state.options.get_copied_values() if state else {},
            self.run_id,
            self._get_announced_position(),
        )

    def _is_foreign(self, job_id: str | None) -> bool:
        return None not in (job_id, self.job_id) and job_id != self.job_id

    def _send_reply(self, connection: int, message: FromService, *, is_last: bool = True) -> None:
        self._effects.append(Send((connection,), message))
        if is_last:
            self._effects.append(Close(connection))

    # The pool. A standby serves it too, since it takes over only if enough groups are complete.

    def _create_view(self) -> JobView:
        role = self._role
        state = role.create_state(role.log, self._now) if isinstance(role, Election) else role.state
        return create_job_view(state, self._peers.own_address)

    def list_machines(self) -> tuple[MachineStatus, ...]:
        return self._pool.list_statuses(self._create_view()) if self._pool.has_machines else ()

    def _take_pool_outputs(self) -> None:
        for output in self._pool.take_outputs():
            if isinstance(output, Reply):
                is_last = not isinstance(output.message, AssignMachine)
                self._send_reply(output.connection, output.message, is_last=is_last)
                continue
            self._effects.append(Notice(output.text))
            if output.kind:
                location = (output.group, output.rank, output.host)
                self._effects.append(IncidentEvent(output.kind, output.text, *location, False))

    def _handle_pool_message(self, connection: int, message: MachineReport | CordonMachine) -> None:
        pool, now = self._pool, self._now
        if self.state and isinstance(message, MachineReport):
            record_pool_machine(self.state, message)
        if self.state is None and self._peers.has_working_peer:
            self._send_reply(connection, self.create_info())
        elif isinstance(message, CordonMachine):
            audited = (m for m in self.list_machines() if m.cordon_kind == "audit")
            is_audited = any(message.name in (m.machine_id, m.host, m.hostname) for m in audited)
            if self.state and is_audited and not message.is_cordoned:
                lift_audit_failures(self.state)
            pool.handle_command(connection, message, self._create_view(), now)
        elif pool.is_connected(connection):
            pool.handle_report(connection, message, now)
        else:
            job = self.state.epoch.job if self.state and self.state.epoch else None
            pool.handle_first_report(connection, message, len(job.layouts) if job else None, now)
        self._take_pool_outputs()

    def _review_pool(self) -> None:
        if self.state is None and self._peers.has_working_peer:
            self._effects += map(Close, self._pool.list_connections())
            self._pool = PoolMachine()
        else:
            self._pool.review_pool(self._create_view(), self._now)
            self._take_pool_outputs()
        if self.state:
            self.state.set_spare_group_count(self._pool.count_spare_groups())

    # Changes of role.

    def _take_over(self, election: Election, *, is_automatic: bool) -> None:
        log = [TermRecord(election.get_highest_term()), *election.log]
        self._role = machine = QuorumMachine(
            election.options, log, self._service_id, self._now, self._clock_offset
        )
        if epoch := election.find_newest_epoch():
            machine.state.adopt_size(epoch.job)
        if known := election.known_epoch:
            machine.state.recovery.evidence.intern_epoch(known)
        if self._pool.has_machines:
            machine.state.mark_pool()
        if is_automatic:
            machine.state.recovery.mark_automatic()
        self._viable_at = self._now
        self._effects.append(Notice(f"taking over with term {machine.state.term.counter}"))

    def _become_standby(self, reason: str) -> None:
        machine = self._role
        assert isinstance(machine, QuorumMachine)
        self._effects += [e for e in machine.take_effects() if not isinstance(e, Fenced)]
        self._effects += map(Close, sorted(self._connections))
        self._effects.append(Notice(f"continuing as a standby: {reason}"))
        log = machine.get_current_records()
        may_create_job = self._peers.own_address is None
        self._role = Election(
            machine.state.options,
            log,
            may_create_job=may_create_job,
            index_view=machine.state.store.view,
        )
        self._eligible_at = self._now + FENCED_DELAY_SECONDS
        self._pool = PoolMachine()

    def _must_yield(self, state: JobState, hello: Hello) -> bool:
        """Return whether to become a standby instead of outbidding the term in `hello`."""
        if hello.term <= state.term or state.is_recovered or self._is_foreign(hello.job_id):
            return False  # The QuorumMachine decides.
        if hello.is_probe:  # Only a service that has just been started displaces a live one.
            return state.recovery.is_automatic or not self._is_working
        return self._peers.has_peers and self.job_id is not None and not self._is_working

    # Time.

    def _set_time(self, now: float) -> None:
        if now - self._now > PAUSE_SECONDS:  # The service's own pause counts toward no timeout.
            self._viable_at += now - self._now
        self._now = now

    def advance(self, now: float) -> None:
        self._set_time(now)
        role = self._role
        if isinstance(role, QuorumMachine):
            role.advance(now)
        if now >= self._pool.review_at:
            self._review_pool()
        if now < self._review_at:
            return
        self._review_at = now + REVIEW_SECONDS
        query = GetServiceInfo(self._peers.own_address, self.job_id)
        if isinstance(role, Election):
            known = role.known_epoch
            query = replace(query, known_epoch=known.order if known else (0, Term(), 0))
        self._effects += [QueryPeer(peer, query) for peer in self._peers.take_due_queries(now)]
        if isinstance(role, QuorumMachine):
            self._review_at = max(self._review_at, role.wake_at)  # A large job's tick is longer.
            self._review_term(role.state)
        elif now >= self._eligible_at:
            self._review_election(role)

    def _review_term(self, state: JobState) -> None:
        if state.is_recovered and state.epoch:
            self.job_id = state.epoch.job.job_id
        if self._peers.has_peers:
            state.recovery.record_standby()
        if (obstacle := find_obstacle(state)) is None:
            self._viable_at = self._now
        elif state.recovery.is_automatic and not (state.is_recovered or self._is_working):
            self._become_standby(f"the takeover cannot recover: {obstacle}")
            return
        if (info := self.create_info()) != self._announced:
            self._announced = info
            state.send_message(state.groups, info)
            state.send_to_voters(info)

    def _review_election(self, election: Election) -> None:
        delay = (
            TAKEOVER_DELAY_SECONDS
            + TAKEOVER_STAGGER_SECONDS * self._peers.count_predecessors()
            + WORKING_PEER_DELAY_SECONDS * self._peers.has_working_peer
        )
        previous_reason = election.reason
        if election.review_votes(self._now, delay):
            self._take_over(election, is_automatic=election.is_automatic)
        elif election.reason != previous_reason and not self._peers.has_working_peer:
            self._effects.append(Notice(f"standby: {election.reason}"))

    # Messages.

    def handle_peer_answer(self, address: Address, info: ServiceInfo | None, now: float) -> None:
        """Complete a QueryPeer. `info` is None if it failed."""
        self._set_time(now)
        if info and (self._is_foreign(info.job_id) or info.term.service_id == self._service_id):
            info = None
        self._peers.record_answer(address, info, now)
        if info and isinstance(self._role, Election):
            self._role.record_peer_position(info)
        if info is None or not info.is_working:
            return
        if isinstance(self._role, Election):
            self.job_id = info.job_id or self.job_id
            self._role.adopt_settings(info)
            self._effects += map(Append, self._role.abort_superseded_transfers(info.epoch_number))
        elif info.term > self._role.state.term and not self._is_working:
            self._become_standby(f"the service at {address} works with term {info.term.counter}")

    def handle_disconnect(self, connection: int, now: float) -> None:
        self._connections.discard(connection)
        self._pool.handle_disconnect(connection, now)
        if isinstance(self._role, QuorumMachine):
            self._role.handle_disconnect(connection, now)
        else:
            self._role.cancel_request(connection)

    def start_shutdown(self) -> None:
        if isinstance(self._role, QuorumMachine):
            self._role.start_shutdown()

    def handle_index_result(self, result: IndexResult, now: float) -> None:
        if isinstance(self._role, QuorumMachine):
            self._role.handle_index_result(result, now)

    def handle_death(self, group_id: int, process_id: int, now: float) -> None:
        if isinstance(self._role, QuorumMachine) and group_id < len(self._role.state.groups):
            self._role.handle_death(group_id, process_id, now)

    def handle_message(self, connection: int, message: ToService, now: float) -> None:
        self._set_time(now)
        if type(message) in STEP_MESSAGE_TYPES and type(role := self._role) is QuorumMachine:
            role.handle_message(connection, message, now)
            return
        self._connections.add(connection)
        if type(message) is Hello and self.state and self._must_yield(self.state, message):
            self._become_standby(f"another service has term {message.term.counter}")
        if type(message) is GetServiceInfo:
            if message.address and not self._is_foreign(message.job_id):
                self._peers.record_query(message.address, now)
            epoch = self.state.epoch if self.state else None
            info = replace(self.create_info(), epoch_number=epoch.number if epoch else 0)
            if epoch and message.known_epoch not in (None, epoch.order):
                info = replace(info, epoch=epoch)
            self._send_reply(connection, info, is_last=False)
        elif type(message) is MachineReport or type(message) is CordonMachine:
            self._handle_pool_message(connection, message)
        elif isinstance(self._role, Election):
            self._handle_standby_message(self._role, connection, message)
        elif type(message) is not messages.Vote:  # A late one's connection serves the next Hello.
            if type(message) is messages.Report and self._announced:
                self._send_reply(connection, self._announced, is_last=False)
            self._role.handle_message(connection, message, now)

    def _handle_standby_message(
        self, election: Election, connection: int, message: ToService
    ) -> None:
        match message:
            case Hello() if self._is_foreign(message.job_id):
                self._effects.append(Close(connection))
            case Hello(rank=0):
                known = election.request_vote(connection, message, self._now)
                request = messages.RequestVote(
                    known.order if known else None,
                    election.reason,
                    self._peers.get_live_addresses(),
                )
                self._send_reply(connection, request, is_last=False)
            # A working service knows which of two processes with one identity is the leader.
            case Hello() if not self._peers.has_working_peer:
                redirect = election.find_leader(message.group, self._now)
                self._send_reply(connection, redirect or self.create_info())
            case messages.Vote():
                election.record_vote(connection, message, self._now)
            case OfferStripes():
                pass  # Its launcher's subscription stays open, and it is repeated after a takeover.
            case messages.Recover():
                self._send_reply(connection, self._handle_recover(election, message))
            case _:
                self._send_reply(connection, self.create_info())

    def _handle_recover(self, election: Election, command: messages.Recover) -> CommandResult:
        if not command.take_over:
            text = f"this service is a standby: {election.reason}; --take-over makes it active"
            return CommandResult(False, text)
        if addresses := self._peers.get_working_addresses():
            return CommandResult(False, f"the service at {addresses[0]} is active and working")
        if election.find_newest_epoch() is None and election.is_automatic:
            return CommandResult(False, f"this standby knows no job: {election.reason}")
        self._take_over(election, is_automatic=False)
        return CommandResult(True, "the standby has taken over and is recovering")
