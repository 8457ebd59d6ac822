"""What the pool knows about the job. The service derives it from its state for each review."""

from collections.abc import Mapping
from dataclasses import dataclass, field

from epochfence.pool.stragglers import Straggler
from epochfence.protocol.pool import NO_EPOCH, EpochKey
from epochfence.protocol.records import Address


@dataclass(frozen=True, slots=True)
class GroupView:
    """A group that has all its ranks and responds."""

    launcher_id: str | None
    is_member: bool
    sample_count: int = 0
    """The detector of stragglers has this many samples of its current processes."""
    audit_failure: tuple[tuple[int, ...], str] | None = None
    """The ranks whose gradients were wrong, and a description."""
    hung_rank: int | None = None
    """The service has found the group hung, and only this rank is busy."""
    has_failed_links: bool = False
    """It cannot reach some groups, and is likelier than they are to be the cause."""
    is_heal_idle: bool = False
    """Its heal receives no data, although a responsive group has the state."""
    tied_peers: tuple[int, ...] = ()
    """These other ends of its failed links are as likely to be the cause."""


@dataclass(frozen=True, slots=True)
class JobView:
    group_count: int
    """This includes the groups that a requested resize adds."""
    min_replicas: int
    job_id: str | None = None
    """It is None until a step is saved."""
    epoch: EpochKey = NO_EPOCH
    is_recovered: bool = False
    has_disputed_step: bool = False
    """Further empty disks could make the service drop a step that may have been saved."""
    groups: Mapping[int, GroupView] = field(default_factory=dict)
    closed_groups: frozenset[int] = frozenset()
    """Their programs have ended their run, so their machines need no replacement."""
    retention: tuple[tuple[int, ...], int] | None = None
    standby_address: Address | None = None
    """This is the service's own address, if it was started as a standby."""
    member_count: int = 0
    stragglers: tuple[Straggler, ...] = ()
    """The costliest comes first."""
    has_continuing_members: bool = False
    """A leader was in an epoch before it reported, so not all machines have restarted."""
    group_size: int = 0
    """It is 0 until the job has a record."""
    has_proposing_log: bool = True
    """This service's log has proposed the current epoch, so a recovery needs no other log."""
    is_resizing: bool = False
    """The current epoch has another size than the last one that has saved a step."""
    awaits_disks: bool = False
    """The recovered job stalls for a vote or for stripes that no connected group has."""
    silent_members: frozenset[int] = frozenset()
    """These members have not reached a new term yet, and may train under the old one."""
    head_holders: frozenset[int] = frozenset()
    """These groups have the newest step in memory, and so can be the sources of a heal."""
    epoch_job_id: str | None = None
    """This is the job of the recovered epoch. Unlike `job_id`, it is known before step 0."""
    is_force_pending: bool = False
    """No epoch has started in the generation of `epoch`, so a restart may cancel it."""
    voter_groups: frozenset[int] = frozenset()
    """These groups have no processes, but a responsive voter that has reported."""

    @property
    def is_training(self) -> bool:
        return self.is_recovered and self.member_count >= self.min_replicas

    @property
    def lacks_disks(self) -> bool:
        """Return whether the connected groups' disks do not suffice to end the stall."""
        is_lacking = not self.is_recovered or self.has_disputed_step or self.awaits_disks
        return is_lacking and not self.is_training
