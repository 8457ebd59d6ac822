"""A simulated machine of the pool: its disk, its launcher and its stripe servers."""

from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from epochfence.group.session import LeaderIdentity
from epochfence.group.voter import has_vote
from epochfence.pool.agent import apply_assignment, is_assignment_stale, merge_leader_epoch
from epochfence.pool.machine import COLD_START_SECONDS
from epochfence.protocol.pool import AssignMachine, MachineRecord, MachineReport
from epochfence.protocol.records import Address
from epochfence.protocol.stripe_sources import OFFER_INTERVAL_SECONDS, OfferStripes, StripeOffer
from epochfence.testing.simulator.data_model import Disk
from epochfence.testing.simulator.invariants import require
from epochfence.testing.simulator.member import MemberProcess
from epochfence.testing.simulator.peers import StripeServer
from epochfence.testing.simulator.pool.voter import VoterProcess
from epochfence.testing.simulator.service import ServiceProcess
from epochfence.testing.simulator.world import Endpoint, Process, connect_processes

if TYPE_CHECKING:
    from epochfence.testing.simulator.pool.job import PoolJob

TICK_SECONDS = 0.2
VOTER_DELAY_SECONDS = 2.0
SILENCE_TIMEOUT_SECONDS = 30.0


@dataclass(eq=False)
class Machine:
    host: str
    failure_domain: str
    record: MachineRecord
    directories: dict[tuple[int, int], Disk] = field(default_factory=dict)
    """These are by group and rank."""
    launcher: "LauncherProcess | None" = None

    @property
    def is_up(self) -> bool:
        return self.launcher is not None and self.launcher.is_alive


class LauncherProcess(Process):
    def __init__(self, job: "PoolJob", machine: Machine) -> None:
        super().__init__(job.world, machine.host, machine.host)
        self._job, self.machine = job, machine
        for (group, rank), disk in machine.directories.items():
            if rank == 0:
                position = job.shape.find_position(group, 0)
                machine.record = merge_leader_epoch(machine.record, position, disk.membership)
        self.process_id = job.world.random.getrandbits(60)
        self.is_confirmed = self._has_trained = False
        self.members: list[MemberProcess] = []
        """These are the last ones that it has started at its position."""
        self.round_id: str | None = None
        self.assigned_at = job.world.now
        self.crash_count = 0
        self._resuming_until = job.world.now + COLD_START_SECONDS * bool(machine.record.job_id)
        self.service: ServiceProcess | None = None
        self._endpoint: Endpoint | None = None
        self._sent: MachineReport | None = None
        self._servers: dict[tuple[int, int], StripeServer] = {}
        self._offer_at = 0.0
        self._voter: VoterProcess | None = None
        self._vote_at = job.world.now + VOTER_DELAY_SECONDS
        self._left_voters: dict[int, VoterProcess] = {}
        self._left_vote_times: dict[int, float] = {}
        self._voting_at = job.world.now
        """The last tick at which its leader had all ranks, or a service was active."""
        self.schedule_action(job.world.draw_delay(), self._tick)

    def stop_voter(self, *, is_silent: bool = False) -> None:
        if self._voter:
            self._voter.kill(is_silent=is_silent)
        self._voter, self._vote_at = None, self.world.now + VOTER_DELAY_SECONDS

    def stop_members(self, *, is_silent: bool = False) -> None:
        if self.round_id or is_silent:
            self.stop_voter(is_silent=is_silent)
        for member in self.members:
            if member.is_alive:
                member.is_machine_off = is_silent
                member.kill(is_silent=is_silent)
        self.round_id = None

    def kill(self, *, is_silent: bool = False) -> None:
        self.stop_members(is_silent=is_silent)
        for process in (*self._servers.values(), *self._left_voters.values()):
            process.kill(is_silent=is_silent)
        super().kill(is_silent=is_silent)

    def _send_report(self) -> None:
        report = MachineReport(
            self.machine.record,
            self._job.shape,
            self.process_id,
            self.host,
            failure_domain=self.machine.failure_domain,
            launcher_id=self.round_id,
            has_trained=self._has_trained,
            crash_count=self.crash_count,
            is_resuming=self.world.now < self._resuming_until,
        )
        if self._endpoint and report != self._sent:
            self._sent = report
            self._endpoint.send_message(report)

    def _handle_message(self, message: object) -> None:
        if not isinstance(message, AssignMachine):
            return
        machine = self.machine
        is_stale = is_assignment_stale(machine.record, message)
        retention = None if is_stale else message.retention
        record = apply_assignment(machine.record, message)
        if record.position != machine.record.position:
            self._job.check_move(self, record)
            self.stop_voter()
            self.stop_members()
            self.members, self.assigned_at = [], self.world.now
        machine.record, self.is_confirmed, self._sent = record, True, None
        for member, disk in machine.directories.items():
            if retention and self._job.shape.find_position(*member) != record.position:
                disk.retain_objects(*retention)
        groups = () if is_stale else message.voting_groups
        vote_at = self.world.now + VOTER_DELAY_SECONDS
        self._left_vote_times = {g: self._left_vote_times.get(g, vote_at) for g in groups}
        self._review_left_voters()
        self._send_report()

    def _review_left_voters(self) -> None:
        groups = {group for group, at in self._left_vote_times.items() if self.world.now >= at}
        for group in sorted(self._left_voters.keys() - groups):
            self._left_voters.pop(group).kill()
        for group in sorted(groups - self._left_voters.keys()):
            is_own = self._job.shape.find_position(group, 0) == self.machine.record.position
            require(not is_own, "P3", f"{self.host} has two voters for its group {group}")
            disk = self.machine.directories.get((group, 0))
            if disk and has_vote(disk.membership, disk.progress):
                process_id, address = self.world.random.getrandbits(60), Address(self.host, 0)
                identity = LeaderIdentity(group, self._job.group_size, process_id, address)
                self._left_voters[group] = VoterProcess(self._job, self.host, identity, disk)

    def _restart_incomplete_group(self) -> None:
        """Its leader sends no vote, which a standby may need to take over."""
        service, leader = self.service, self.members[0].leader if self.members else None
        is_reached = service and service.is_running and self.world.can_exchange(self, service)
        has_service = service and is_reached and service.machine.state is not None
        if has_service or not (self.round_id and leader and leader.machine.has_lost_rank):
            self._voting_at = self.world.now
        elif self.world.now - self._voting_at > SILENCE_TIMEOUT_SECONDS:
            self.stop_members()

    def _locate_service(self) -> None:
        reachable = [s for s in self._job.iter_services() if self.world.can_exchange(self, s)]
        running = (service for service in reachable if service.is_running)
        best = max(running, key=lambda each: each.machine.create_info().preference, default=None)
        if best is None or (best is self.service and self._endpoint and self._endpoint.is_open):
            return
        if self._endpoint:
            self._endpoint.close()
        if endpoints := connect_processes(self, best):
            self.service, self._endpoint, self._sent = best, endpoints[0], None
            endpoints[0].on_message = self._handle_message
            best.accept_connection(endpoints[1])

    def _offer_stripes(self) -> None:
        self._offer_at = self.world.now + OFFER_INTERVAL_SECONDS
        state = self.service.machine.state if self.service else None
        self._has_trained |= bool(state and state.history.commit_times and not state.change.causes)
        connected = {
            (member.group, member.rank)
            for member in self.members
            if state and member.is_alive and member.group in state.get_responsive_ids()
        }
        offers = []
        for member, disk in self.machine.directories.items():
            if member not in connected and disk.chunks:
                if member not in self._servers:
                    address = Address(self.host, len(self._job.stripe_servers))
                    server = StripeServer(self.world, self.host, address, disk)
                    self._servers[member] = self._job.stripe_servers[address] = server
                offers.append(StripeOffer(*member, self._servers[member].address))
        job_id = self.machine.record.job_id
        if self._endpoint and job_id and offers:
            self._endpoint.send_message(OfferStripes(job_id, tuple(offers)))

    def _review_voter(self) -> None:
        position, size = self.machine.record.position, self._job.group_size
        is_waiting = self.is_confirmed and self.round_id is None
        if position is None or position % size or not is_waiting:
            return
        service = self.service
        is_reached = service and service.is_running and self.world.can_exchange(self, service)
        disk = self.machine.directories.get((position // size, 0))
        if service and is_reached and service.machine.get_status().stall_kind is None:
            self.stop_voter()
        elif (
            self._voter is None
            and self.world.now >= self._vote_at
            and disk
            and has_vote(disk.membership, disk.progress)
        ):
            leader = self.members[0].leader if self.members else None
            identity = LeaderIdentity(
                position // size,
                size,
                self.world.random.getrandbits(60),
                Address(self.host, 0),
                has_current_disk=bool(leader and leader.has_synced_admission),
            )
            self._voter = VoterProcess(self._job, self.host, identity, disk)

    def _tick(self) -> None:
        self.schedule_action(TICK_SECONDS, self._tick)
        self._locate_service()
        self._restart_incomplete_group()
        self._review_voter()
        self._review_left_voters()
        self._send_report()
        if self.world.now >= self._offer_at:
            self._offer_stripes()
