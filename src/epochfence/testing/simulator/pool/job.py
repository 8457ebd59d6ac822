"""A simulated job on a pool, with the launchers' rendezvous and the pool's invariants."""

from collections import defaultdict
from collections.abc import Iterator

from epochfence.protocol.pool import MachineRecord, PoolShape
from epochfence.protocol.records import Acknowledgement
from epochfence.quorum.settings import QuorumSettings
from epochfence.testing.simulator.data_model import Disk, compute_digest
from epochfence.testing.simulator.invariants import Invariants, require
from epochfence.testing.simulator.job import ENDLESS_STEP, Job
from epochfence.testing.simulator.member import MemberProcess
from epochfence.testing.simulator.operations import Operations
from epochfence.testing.simulator.pool.launcher import TICK_SECONDS, LauncherProcess, Machine
from epochfence.testing.simulator.world import World

RECENT_STEP_SECONDS = 0.5


class PoolInvariants(Invariants):
    """The disks of a group are those of the machines that have last acknowledged a step for it."""

    def __init__(self, job: "PoolJob") -> None:
        super().__init__(job.settings, job.disks)
        self._job = job
        self.rounds: dict[int, list[list[MemberProcess]]] = defaultdict(list)
        self.acknowledged_at: dict[MemberProcess, float] = {}

    def _list_joined_members(self, members: list[MemberProcess]) -> list[MemberProcess]:
        """A rank of an earlier round may have joined the leader before its successor."""
        assert members[0].leader is not None
        ranks = members[0].leader.machine.ranks
        started = {m.process_id: m for each in self.rounds[members[0].group] for m in each}
        return [started.get(ranks.find_process_id(m.rank) or 0, m) for m in members]

    def check_acknowledgement(self, group: int, acknowledgement: Acknowledgement) -> None:
        for members in reversed(self.rounds[group]):
            synced = members[0].disk.progress.acknowledgement
            if members[0].is_alive and synced and synced.order >= acknowledgement.order:
                for member in self._list_joined_members(members):
                    self.acknowledged_at[member] = self._job.world.now
                    if self._disks[group][member.rank] is not member.disk:
                        if self._disks[group][member.rank] != Disk():
                            self.disk_losses.record_loss(group, member.rank)
                        self._disks[group][member.rank] = member.disk
                break
        super().check_acknowledgement(group, acknowledgement)


class PoolJob(Job):
    def __init__(
        self, world: World, settings: QuorumSettings, group_size: int, service_count: int
    ) -> None:
        """Each machine runs one member."""
        super().__init__(world)
        self.settings, self.group_size, self.final_step = settings, group_size, ENDLESS_STEP
        self.compute_seconds, self.update_seconds, self.copy_speed = 0.3, 0.0, 10
        self.has_exclusive_service, self.has_distinct_states = False, False
        self.lists_standbys = True
        self.shape = PoolShape(group_size, 1)
        self.disks, self.members = [], []
        self.add_groups(settings.group_count)
        self.services = [None] * service_count
        self.service_disks = [[] for _ in self.services]
        self.invariants: PoolInvariants = PoolInvariants(self)
        self.operations = Operations(self)
        self.machines: list[Machine] = []
        self.hung_hosts: set[str] = set()
        """Their programs hang before they open a Replica, so their groups never connect."""
        self.move_count, self.faults_end_at = 0, 0.0
        self._previous_leader: MemberProcess | None = None
        world.schedule_action(TICK_SECONDS, self._advance_rounds)

    def add_machine(self, failure_domain: str = "") -> Machine:
        host = f"machine-{len(self.machines)}"
        self.machines.append(Machine(host, failure_domain, MachineRecord(host)))
        return self.machines[-1]

    def boot_machine(self, machine: Machine) -> None:
        if not machine.is_up:
            self.world.log_event("BOOT", machine.host)
            machine.launcher = LauncherProcess(self, machine)

    def power_off_machine(self, machine: Machine) -> None:
        if machine.launcher and machine.is_up:
            self.world.log_event("POWER OFF", machine.host)
            machine.launcher.kill(is_silent=True)

    def iter_launchers(self) -> Iterator[LauncherProcess]:
        return (m.launcher for m in self.machines if m.launcher and m.launcher.is_alive)

    def has_current_disk(self, group: int) -> bool:
        previous = self._previous_leader
        return bool(previous and previous.leader and previous.leader.has_synced_admission)

    def check_move(self, launcher: LauncherProcess, record: MachineRecord) -> None:
        """Only a cordon takes a machine out of a group that is saving steps."""
        self.move_count += 1
        self.world.log_event("MOVE", (launcher.host, record))
        epoch, times = self.invariants.last_epoch, self.invariants.acknowledged_at
        for member in launcher.members:
            is_current = member.epoch and epoch and member.epoch.epoch == epoch.number
            is_recent = self.world.now - times.get(member, -1.0) < RECENT_STEP_SECONDS
            members = next(r for r in self.invariants.rounds[member.group] if member in r)
            is_training = is_current and is_recent and all(each.is_running for each in members)
            text = f"{launcher.host} is moved out of the training group {member.group}"
            require(record.cordon or not is_training, "P6", text)

    def _start_round(self, group: int, launchers: list[LauncherProcess]) -> None:
        round_id = self.launcher_ids[group] = f"{self.world.random.getrandbits(60):x}"
        recorded_disks, members = self.disks[group][:], []
        self._previous_leader = next(iter(launchers[0].members), None)
        for rank, launcher in enumerate(launchers):
            launcher.stop_voter()
            machine = launcher.machine
            empty_disk = Disk(machine.record.job_id)
            self.disks[group][rank] = machine.directories.setdefault((group, rank), empty_disk)
            member = MemberProcess(self, group, rank, compute_digest("initial", rank, 0))
            member.host = machine.host
            self.members[group][rank] = self.members_by_address[member.address] = member
            launcher.members, launcher.round_id = [member], round_id
            members.append(member)
        self.disks[group][:] = recorded_disks
        self.invariants.rounds[group].append(members)

    def _advance_rounds(self) -> None:
        """The launchers of a group meet at their service, and restart their members together."""
        self.world.schedule_action(TICK_SECONDS, self._advance_rounds)
        meetings: dict[tuple[object, int], dict[int, LauncherProcess]] = defaultdict(dict)
        for launcher in sorted(self.iter_launchers(), key=lambda each: each.assigned_at):
            if launcher.round_id and not launcher.members[0].is_alive:
                launcher.crash_count += 1
                launcher.stop_members()
            service, position = launcher.service, launcher.machine.record.position
            is_connected = (
                service and service.is_running and self.world.can_exchange(launcher, service)
            )
            if position is not None and launcher.is_confirmed:
                group, rank = divmod(position, self.group_size)
                if self.group_size == 1 or is_connected:
                    meetings[launcher if self.group_size == 1 else service, group][rank] = launcher
        for (_, group), by_rank in meetings.items():
            launchers = [by_rank[rank] for rank in sorted(by_rank)]
            round_ids = {launcher.round_id for launcher in launchers}
            if len(round_ids) > 1:
                for launcher in launchers:
                    launcher.stop_members()
            elif any(launcher.host in self.hung_hosts for launcher in launchers):
                continue
            elif round_ids == {None} and len(launchers) == self.group_size:
                self._start_round(group, launchers)
