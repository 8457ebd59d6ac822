"""One simulated job: its seeded configuration, machines and disks."""

import dataclasses
from collections.abc import Callable, Iterator
from typing import Any

from epochfence.protocol.records import Address, BatchFault, EpochRecord, JobRecord, LogRecord, Term
from epochfence.protocol.service_messages import Directive, Propose, Resize
from epochfence.quorum.settings import QuorumSettings, get_majority
from epochfence.testing.simulator.data_model import Disk, SimulatedUpdateLink, compute_digest
from epochfence.testing.simulator.invariants import Invariants
from epochfence.testing.simulator.member import MemberProcess
from epochfence.testing.simulator.operations import Operations
from epochfence.testing.simulator.operator import Operator
from epochfence.testing.simulator.peers import StripeServer
from epochfence.testing.simulator.service import ServiceProcess, get_service_address
from epochfence.testing.simulator.service_aggregator import ServiceAggregatorProcess
from epochfence.testing.simulator.stage_checks import StageChecks
from epochfence.testing.simulator.store import STORE_URL, SimulatedStore
from epochfence.testing.simulator.world import World

ENDLESS_STEP = 1 << 30
FIRST_FILE_COPY_SEED = 10**10
"""Lower seeds copy disks at the block level, which no leader detects."""
AUDITED_SEEDS = range(4 * 10**10, 41 * 10**9)
"""Their jobs have a fixed global batch, and most are reproducible or audited."""
AGGREGATOR_SEEDS = range(42 * 10**9, 43 * 10**9)
"""Their groups are larger, and have an aggregator that crashes and pauses."""
SERVICE_AGGREGATOR_SEEDS = range(43 * 10**9, 44 * 10**9)
"""Their leaders reach the service through aggregators that crash, pause and are partitioned."""
MANY_GROUP_SEEDS = range(47 * 10**9, 48 * 10**9)
"""Their jobs have 8 to 15 groups and large updates, which covers every row of the erasure code."""
FIRST_STORE_SEED = 5 * 10**10
"""From this seed on, a job has a store. Half of these seeds copy disks at the block level."""


def _select_batch_counts(seed: int, count: int) -> str:
    """Half of the fixed global batches have spares or lists of one, and a quarter have a ramp."""
    choices = (f"{count}", f"{count}", f"{3 * count + 1}", f"{count},6:{2 * count + 3}")
    return choices[seed // 7 % 4] if count else "0"


class Job:
    def __init__(self, world: World) -> None:
        self.world, random = world, world.random
        group_counts: tuple[int, ...] = (1, 2, 3, 3, 3, 4, 4, 5, 5, 6, 7)
        if world.seed in SERVICE_AGGREGATOR_SEEDS:
            group_counts = (3, 4, 5, 6, 7)
        if has_many_groups := world.seed in MANY_GROUP_SEEDS:
            group_counts = (8, 8, 8, 8, 9, 10, 11, 12, 13, 14, 15)
        group_count, self.max_group_count = random.choice(group_counts), max(group_counts)
        is_majority = random.random() < 0.4
        self.settings = QuorumSettings(
            group_count,
            get_majority(group_count) if is_majority else random.randint(1, group_count),
            _select_batch_counts(
                world.seed, random.choice((0, 0, 0, random.randint(1, group_count)))
            ),
            progress_timeout=3.0,
            link_timeout=random.choice((0.5, 2.0)),
            reconfiguration_hold=random.choice((0.0, 0.5, 2.0)),
            batch_lookahead=random.choice((2, 4)),
            checkpoint_interval=random.choice((3, 8, 256)),
            retained_checkpoints=(4, 4, 2, 1, 4)[world.seed % 5],
            retention_interval=(1800.0, 2.0, 10.0)[world.seed // 5 % 3],
        )
        self.store, self.has_store = SimulatedStore(self), world.seed >= FIRST_STORE_SEED
        if self.has_store:
            self.settings = dataclasses.replace(
                self.settings,
                checkpoint_url=STORE_URL,
                upload_interval=random.choice((1.0, 5.0, 600.0)),
                retained_uploads=random.randint(1, 3),
            )
        if world.seed in AUDITED_SEEDS:
            self.settings = dataclasses.replace(
                self.settings,
                batches_per_step=_select_batch_counts(world.seed, random.randint(1, group_count)),
                reproducible=random.random() < 0.5,
                audit_interval=random.choice((0, 1, 3, 3)),
            )
        self.faulty_groups: dict[int, str] = {}
        """By group, the state from which its last rank computes in audited steps."""
        self.group_size = random.choice((1, 1, 1, 2, 2, 3))
        self.has_aggregators = world.seed in AGGREGATOR_SEEDS
        self.group_size += 3 * self.has_aggregators
        self.has_service_aggregators = world.seed in SERVICE_AGGREGATOR_SEEDS
        self.service_aggregators: dict[Address, ServiceAggregatorProcess] = {}
        self.session_move_count = 0
        self.compute_seconds = random.choice((0.03, 0.1, 0.1, 0.3, 1.2))
        self.slowdowns: dict[int, float] = {}
        """By group, a factor of its computations' duration."""
        self.copy_speed = random.choice((1, 2, 10))
        self.update_seconds = random.choice((0.0, 0.0, 0.2, 0.6))
        """The time to send one update, in an all-reduce or a download."""
        self.has_large_updates = world.seed % 7 < 4 or has_many_groups
        """Their all-reduce starts before the previous commit, and is repaired after a crash.
        They are stored with the erasure code."""
        self.partial_submission_count = random.choice((0, 0, 1, 2))
        """The calls of `submit_partial_gradients` in one computation."""
        self.final_step = random.choice((ENDLESS_STEP,) * 4 + (random.randint(1, 40),))
        self.has_distinct_states = random.random() < 0.5
        self.group_zero_states: set[str] = set()
        """The initial states of all its processes."""
        self.forced_start_count = 0
        """The forces of a start without the initial state of group 0."""
        """The operator has let step 0 be chosen without group 0."""
        world.max_delay_seconds = random.choice((0.001, 0.01, 0.05))

        self.disks = [[Disk() for _ in range(self.group_size)] for _ in range(group_count)]
        self.members: list[list[MemberProcess | None]] = [
            [None] * self.group_size for _ in range(group_count)
        ]
        self.members_by_address: dict[Address, MemberProcess] = {}
        self.stripe_servers: dict[Address, StripeServer] = {}
        self.launcher_ids: dict[int, str] = {}
        self.start_ids: dict[int, str] = {}
        """By group, that of its next processes. Without one, its ranks restart one by one."""
        self.services: list[ServiceProcess | None] = [None] * random.choice((1, 2, 3))
        self.service_disks: list[list[LogRecord]] = [[] for _ in self.services]
        self.lists_standbys = random.random() < 0.5
        """Otherwise a process that starts knows only the first service's address."""
        self.invariants = Invariants(self.settings, self.disks)
        self.stage_checks = StageChecks()
        self.has_launchers = world.seed % 13 < 6
        """A launcher outlives each leader that crashes, and verifies its disk."""
        self.keeps_saved_copies = world.seed % 11 < 4
        """A restarted process inherits its predecessor's saved step, unless the power failed."""
        self.has_exclusive_service = world.seed % 13 < 3 and len(self.services) == 1
        self.has_file_copies = world.seed >= FIRST_FILE_COPY_SEED
        self.has_file_copies &= not (self.has_store and world.seed // 2 % 2)
        self.restored_groups: set[int] = set()
        """Those whose leader's disk was replaced with an old one since they were in an epoch."""
        self.emptied_groups: set[int] = set()
        """Those whose leader's disk was ever replaced with an empty one."""
        self.bad_batches: dict[int, BatchFault] = {}
        """How every computation of each of these batches fails on the last rank."""
        self.do_bad_batches_raise = True
        """Otherwise, a batch whose fault is "exited" kills its process by a signal."""
        self.do_bad_batches_fail_at_once = False
        """Otherwise, a failing computation takes as long as any other."""
        self.longest_hang_seconds = 0.0
        self.delayed_detection_count = 0
        """The waits that exceeded their timeout, since an earlier hang delayed a detection."""
        """The longest injected hang after which a process went on, as after a slow computation."""
        self.on_bad_batch: Callable[[MemberProcess], None] | None = None
        self.operator, self.operations = Operator(self), Operations(self)
        self.links: dict[str, SimulatedUpdateLink] = {}
        self.reductions: dict[tuple[Term | None, int, int, int, int], dict[int, Any]] = {}
        self.collective_reset_probability = self.withdrawal_probability = 0.0
        self.on_broadcast: Callable[[ServiceProcess], bool] | None = None
        self.on_operation: Callable[[], None] | None = None
        """Called when a resize or a rollback is proposed."""

    @property
    def has_standbys(self) -> bool:
        """Of three services, all but the first start as standbys."""
        return len(self.services) > 2

    @property
    def size(self) -> Resize:
        source = epoch.job if (epoch := self.invariants.last_epoch) else self.settings
        return Resize(source.group_count, source.min_replicas)

    def list_open_records(self) -> list[EpochRecord]:
        """Return the epochs and proposals that a recovery may have to prove."""
        records = self.invariants.list_unsettled_epochs()
        if records:
            proposals = (p for disks in self.disks for p in disks[0].membership.proposals)
            records += [proposal for proposal in proposals if proposal.order > records[0].order]
        return records

    def list_open_configurations(self) -> list[JobRecord]:
        return [record.job for record in self.list_open_records()]

    def get_active_service(self) -> ServiceProcess:
        return max(self.iter_services(), key=lambda service: service.machine.get_status().term)

    def add_groups(self, group_count: int) -> None:
        for _ in range(len(self.members), group_count):
            self.disks.append([Disk() for _ in range(self.group_size)])
            self.members.append([None] * self.group_size)

    def get_quorum(self) -> tuple[Address, ...]:
        """Return the addresses with which members and standbys start. A port is an index."""
        count = len(self.services) if self.lists_standbys or not self.has_standbys else 1
        return tuple(map(get_service_address, range(count)))

    def start_member(self, group: int, rank: int) -> None:
        """Start the member unless it runs, has exited cleanly or was released."""
        old = self.members[group][rank]
        if group in self.operations.released_groups or (
            old and (old.is_alive or old.has_exited_cleanly)
        ):
            return
        inherited = old.get_saved_copy() if old and self.keeps_saved_copies else None
        if old:
            old.is_machine_off = False
        seed = self.world.random.getrandbits(32) if self.has_distinct_states else 0
        initial_state = compute_digest("initial", rank, seed)
        if group == 0:
            self.group_zero_states.add(initial_state)
        member = MemberProcess(self, group, rank, initial_state)
        member.inherited = inherited
        self.members[group][rank] = self.members_by_address[member.address] = member

    def power_off_group(self, group: int) -> None:
        for member in self.iter_members():
            if member.group == group:
                member.is_machine_off = True
                member.kill(is_silent=True)

    def erase_disks(self, group: int) -> None:
        for rank in range(self.group_size):
            self.replace_disk(group, rank, Disk())

    def replace_disk(self, group: int, rank: int, old_disk: Disk) -> None:
        self.invariants.disk_losses.record_loss(group, rank)
        self.disks[group][rank] = old_disk.copy_disk()
        if rank == 0:
            self.disks[group][0].is_copy = self.has_file_copies and old_disk != Disk()
            is_old = old_disk.membership.has_participated
            (self.restored_groups if is_old else self.emptied_groups).add(group)

    def has_current_disk(self, group: int) -> bool:
        """Return whether a leader or launcher has observed the disk since it was in an epoch."""
        member = self.members[group][0]
        if member is None or member.leader is None or member.disk is not self.disks[group][0]:
            return False
        is_observed = member.is_alive or (self.has_launchers and not member.is_machine_off)
        return is_observed and member.leader.has_synced_admission

    def start_service(self, index: int) -> None:
        if not ((service := self.services[index]) and service.is_alive):
            self.services[index] = ServiceProcess(self, index)

    def iter_members(self) -> Iterator[MemberProcess]:
        return (member for group in self.members for member in group if member and member.is_alive)

    def iter_services(self) -> Iterator[ServiceProcess]:
        return (service for service in self.services if service and service.is_alive)

    def should_reset_collective(self) -> bool:
        return self.world.random.random() < self.collective_reset_probability

    def crash_in_broadcast(self, service: ServiceProcess, message: object) -> bool:
        """Return whether an armed fault has killed `service` between two sends."""
        if self.on_operation and isinstance(message, Propose):
            record = message.proposal
            if record.number in (record.job.resize_epoch, record.job.fork_epoch):
                self.on_operation()
        is_decision = isinstance(message, Directive | Propose)
        return is_decision and self.on_broadcast is not None and self.on_broadcast(service)
