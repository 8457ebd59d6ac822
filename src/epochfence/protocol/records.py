"""Immutable records that messages carry and that the service and the groups store.

A checksum is the hex XXH3-128 of a manifest. A `Checksums` tuple has one entry per rank.
"""

import re
from collections.abc import Iterable, Mapping
from typing import Literal

import msgspec

from epochfence.errors import ConfigurationError

Checksums = tuple[str, ...]
BatchLists = dict[int, tuple[int, ...]]
"""The ascending batch indexes of each contributor to one step."""
BatchCounts = tuple[tuple[int, int], ...]
"""The first step and the batches per step of each part of a ramp."""
MachineId = tuple[str, str]
"""It identifies the running kernel, and then the network namespace among all kernels."""
SettingValue = bool | int | float | str | None
LAST_CHECKPOINT_TIMEOUT_SECONDS = 1800.0
"""How long a leaving group waits for a checkpoint whose writes neither end nor fail."""
NO_STEP = -1
MAX_GROUP_COUNT = 65536
STRIPE_COPY_COUNT = 3
MIN_RESUMABLE_BYTES = 8 << 20
"""A smaller update is cheaper to reduce again than to start early, resume or repair."""


class Record(msgspec.Struct, frozen=True, gc=False):
    """Base class of all records."""


class Message(Record, frozen=True, tag=True, omit_defaults=True):
    """Base class of the records that are decoded by their tag. Stored tags never change."""


class Address(Record, frozen=True, array_like=True):
    host: str
    port: int

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"


Directory = dict[int, tuple[Address, ...]]
"""The listening address of each rank, by group."""


def _is_valid_host(host: str) -> bool:
    try:
        host.encode("idna")  # As the socket functions do.
    except UnicodeError:
        return False
    return "/" not in host and host.split() == [host]


def parse_address(text: str) -> Address:
    """Parse `HOST:PORT` or `[IPV6]:PORT`."""
    host, _, port = text.strip().rpartition(":")
    if not host or not port.isdecimal() or int(port) > 65535:
        raise ConfigurationError(f"address {text!r} is not HOST:PORT with a port in 0..65535")
    host = host.strip("[]")
    if not _is_valid_host(host):
        raise ConfigurationError(f"host {host!r} of address {text!r} is not a name or IP address")
    return Address(host, int(port))


def parse_addresses(text: str) -> tuple[Address, ...]:
    """Parse a comma-separated list of addresses."""
    return tuple(dict.fromkeys(parse_address(part) for part in text.split(",")))


class Term(Record, frozen=True, order=True, array_like=True):
    """One incarnation of the quorum service."""

    counter: int = 0
    service_id: int = 0


class JobOrigin(Record, frozen=True):
    """Where step 0 came from. Jobs that started before version 0.3.0 have the defaults."""

    group: int | None = None
    export: str = ""
    common_checksums: Checksums = ()
    """Those of step 0, if every group started with that state."""
    batch_position: str = "0"


class Fork(Record, frozen=True):
    """A rollback: epoch `epoch` continues from saved step `step` of the parent's history."""

    epoch: int
    step: int
    parent_epoch: int
    """The `epoch` of the parent's own fork, or 0."""
    parent_step: int
    """The last step that the parent may have saved."""
    skipped_batches: tuple[int, int] = (0, 0)
    """The half-open range that the operator asked to leave out."""
    parent_id_offset: int = 0

    @property
    def parent_id_number(self) -> int:
        return self.parent_id_offset + self.parent_epoch


def format_job_id(job_id: str, id_number: int) -> str:
    return f"{job_id}-r{id_number}" if id_number else job_id


def get_lineage_id(full_id: str) -> str:
    """Return the id that a job shares with its rollbacks and forced recoveries."""
    return re.sub(r"-r[0-9]+$", "", full_id)


class StoreSettings(Record, frozen=True):
    """How a job uses its object store or shared directory."""

    url: str
    upload_interval: float = 600.0
    retained_uploads: int = 3
    uses_witness: bool = True
    witness_id: str = ""
    """The index with this `index_id` is the witness. It is empty while the job has none."""


class JobRecord(Record, frozen=True):
    job_id: str
    """Shared by all forks. Connections and disks check this one, and users see `full_id`."""
    group_count: int
    min_replicas: int
    layouts: tuple[str, ...]
    """The digest of the tensor names, shapes and dtypes of each rank."""
    generation: int = 0
    """The number of forced recoveries."""
    inputs: dict[str, str] = msgspec.field(default_factory=dict)
    """Values that must be equal on all members, such as the batch size."""
    origin: JobOrigin = JobOrigin()
    resize_epoch: int = 0
    """The first epoch with this `group_count` and `min_replicas`, or 0."""
    additions: tuple[tuple[int, int], ...] = ()
    """The first index that each growth has added, and its epoch. Both ascend."""
    fork: Fork | None = None
    settings: dict[str, SettingValue] = msgspec.field(default_factory=dict)
    """The service's other job settings. Empty in records from before version 0.5.0."""
    run_id: str = ""
    """The run id that new members and launchers must present."""
    id_offset: int = 0
    """Grows by a random amount in each recovery that may have abandoned saved steps."""
    disk_epochs: dict[int, int] = msgspec.field(default_factory=dict)
    """By group, the last epoch after epoch 1 that admitted it with an empty disk, or that
    admitted it with a restarted one and has saved a step."""
    restart_epochs: dict[int, int] = msgspec.field(default_factory=dict)
    """By group, a later epoch that admitted it with a restarted disk, which may be a copy."""
    log_id: int = 0
    """That of the service which proposed the epoch."""
    store: StoreSettings | None = None
    earlier_group_counts: tuple[int, ...] = ()
    """A launcher's command may have been written for one of these sizes, the latest last."""

    @property
    def witness(self) -> tuple[str, str] | None:
        """The URL of the store, and the id of its index."""
        store = self.store
        return (store.url, store.witness_id) if store and store.witness_id else None

    @property
    def fork_epoch(self) -> int:
        return self.fork.epoch if self.fork else 0

    @property
    def id_number(self) -> int:
        return self.id_offset + self.fork_epoch

    @property
    def full_id(self) -> str:
        return format_job_id(self.job_id, self.id_number)

    @property
    def parent_id(self) -> str | None:
        return format_job_id(self.job_id, self.fork.parent_id_number) if self.fork else None

    @property
    def history_key(self) -> tuple[str, int, int]:
        """Records with equal keys have one sequence of saved steps."""
        return (self.job_id, self.generation, self.fork_epoch)

    def has_same_size(self, other: "JobRecord") -> bool:
        return (self.group_count, self.min_replicas, self.resize_epoch) == (
            other.group_count,
            other.min_replicas,
            other.resize_epoch,
        )


class Snapshot(Record, frozen=True):
    """The state after `step` updates."""

    step: int
    checksums: Checksums


class StepValue(Record, frozen=True):
    """The result of a step. `update_checksums` holds empty strings at step 0."""

    step: int
    checksums: Checksums
    update_checksums: Checksums

    @property
    def snapshot(self) -> Snapshot:
        return Snapshot(self.step, self.checksums)


class SettingsChange(Record, frozen=True):
    """Replaces `JobRecord.settings` of epoch `epoch`, since a run without steps starts no epoch."""

    epoch: int
    version: int
    """Counts the changes in that epoch."""
    values: tuple[tuple[str, SettingValue], ...]


class CommitRecord(Message, frozen=True):
    """A saved step. `checkpoint` is the newest checkpoint that is complete on the disks."""

    value: StepValue
    epoch: int
    attempt: int
    checkpoint: Snapshot
    is_final: bool = False
    """Run `run_number` has ended on this step."""
    is_stopped: bool = False
    """A stop ended that run, so its programs may have a later final step."""
    run_number: int = 0
    """The job's current run. It increases when a program continues a job whose run has ended."""
    has_head_checkpoint: bool = False
    """This step has a checkpoint with too few confirmed copies to replace `checkpoint`."""
    stage_start_step: int = NO_STEP
    """The step on which the programs' previous Replicas ended. A rollback does not lower it."""
    stages: tuple[str, ...] = ()
    """The job has entered these stages in this order, and all but the last one have ended."""
    settings_change: SettingsChange | None = None


class Acknowledgement(Record, frozen=True):
    """A group's statement that all its ranks hold `value` and have synced their stripes."""

    value: StepValue
    epoch: int
    attempt: int
    batch_index: int | None
    """The lowest batch of the group's gradient."""
    revision: int = 0
    """The `attempt` of the schedule revision in force, or 0."""
    list_digest: int = 0
    """It identifies the other batches of the gradient, and is 0 without any."""

    @property
    def order(self) -> tuple[int, int, int]:
        return (self.epoch, self.value.step, self.attempt)


BatchFault = Literal["non_finite", "outlier", "exited", "hung"]


class FailedBatch(Record, frozen=True):
    batch_index: int
    groups: tuple[int, ...]
    """The group of each failed attempt."""
    step: int
    fault: BatchFault
    """With `step`, that of the last attempt."""
    is_blocking: bool = False
    """The quarantine is full, so no step is saved without this batch."""


class Schedule(Record, frozen=True):
    """The batches of each group in every step from `first_step` on; see `protocol.schedule`."""

    first_step: int = 1
    rows: tuple[dict[int, int], ...] = ()
    contributors: tuple[int, ...] = ()
    returned: tuple[int, ...] = ()
    next_index: int = 0
    suspects: tuple[FailedBatch, ...] = ()
    """Batches that have failed and are scheduled again."""
    quarantined: tuple[FailedBatch, ...] = ()
    """Batches below `next_index` that are in no step."""
    skipped: tuple[tuple[int, int], ...] = ()
    """The ascending, disjoint, half-open ranges of batches that rollbacks have left out."""
    checkpoint_positions: tuple[tuple[int, str], ...] = ()
    """The step and the batch position of recent checkpoints that precede this schedule."""
    requested_skips: tuple[tuple[int, int], ...] = ()
    """The ranges of all rollbacks. `skipped` lacks those of their batches that are consumed."""
    batch_lists: tuple[BatchLists, ...] = ()
    """These explicit rows precede `rows`, and may give a group several batches."""
    batch_counts: BatchCounts = ()
    """The fixed global batch. Without it, a later step has one batch per contributor."""
    shares: tuple[int, ...] = ()
    """With `batch_counts`, the relative speeds of `contributors`."""
    isolated: tuple[int, ...] = ()
    """These batches were in a list that has failed, so each is a computation of its own."""
    is_reproducible: bool = False
    """No batch leaves its step, and no sum depends on the lists."""
    audit_interval: int = 0
    admission_audits: dict[int, int] = msgspec.field(default_factory=dict)
    """By admitted group, the step of its first contribution, which is audited, or else NO_STEP."""
    stream_count: int = 0
    """Unless it is 0, `protocol.stream_affinity` orders the batches of each step of the pool."""


class RestorePoint(Record, frozen=True):
    """A checkpoint that is retained for a rollback."""

    commit: CommitRecord
    schedule: Schedule
    """Has the batches that the steps up to `commit` have not consumed."""
    holders: tuple[int, ...]
    time: float
    """Unix time."""
    is_incomplete: bool = False
    """Its last repair found no source for a chunk, which an absent or failing disk may hold."""

    @property
    def step(self) -> int:
        return self.commit.value.step


class RestorePoints(Message, frozen=True):
    history_key: tuple[str, int, int] = ("", 0, 0)
    version: tuple[Term, int] = (Term(), 0)
    points: tuple[RestorePoint, ...] = ()
    """In ascending order of steps."""
    deleted_step: int | None = None
    """The points up to this step are deleted. A later one may only be unknown to this list.

    None in the lists of 0.4.0, for which every absent point was deleted.
    """


class Claim(Record, frozen=True):
    """An attempt in which an earlier term may have saved a step."""

    epoch: int
    attempt: int
    groups: tuple[int, ...]
    is_first_step: bool
    """The step was the first of that epoch."""
    checksums: Checksums = ()
    """The state that was acknowledged. If empty, it is that of the step's `value`."""
    refuting_group: int | None = None
    """A group that lacks the acknowledgement, but whose disk may be an old copy."""
    is_retained: bool = False
    """A restore point has shown that the step was saved, although an old disk lacks it."""
    is_log_missing: bool = False
    """A recovery has lacked the service log that would record the step's commit."""


class AdoptedStep(Record, frozen=True):
    """An update that an epoch acknowledges afresh. It may be dropped only without `claims`.

    `value.checksums` is the state that one group reached with it. Without `claims`, others may
    outvote it.
    """

    value: StepValue
    claims: tuple[Claim, ...] = ()


class InheritedSlices(Record, frozen=True):
    """Up to `last_step`, each group owns the slices of the all-reduce that it had among `groups`.

    It can then reuse the operands that it received before groups failed or were admitted.
    """

    groups: tuple[int, ...]
    last_step: int


class Configuration(Record, frozen=True):
    """The fields of an EpochRecord that define its quorums."""

    job: JobRecord
    number: int
    groups: tuple[int, ...]


class EpochEnd(Record, frozen=True, array_like=True):
    """`step` is the last one that was saved in that epoch, so all its members have applied it."""

    term: Term
    epoch: int
    step: int


class AuditFailure(Record, frozen=True):
    """The verdict on a group that has computed a wrong gradient."""

    identity: str
    """The digest of its launcher and hosts. No epoch admits the group while it has those."""
    ranks: tuple[int, ...]
    """The ranks whose gradients were wrong."""
    reason: str


class EpochRecord(Message, frozen=True):
    job: JobRecord
    number: int
    term: Term
    groups: tuple[int, ...]
    holders: tuple[int, ...]
    """The groups that store stripes, in stripe order."""
    schedule: Schedule
    cause: str
    base_commit: CommitRecord | None = None
    adopted: AdoptedStep | None = msgspec.field(default=None, name="carried")
    """Step 0, a step that an earlier term may have saved, or an update that a survivor holds."""
    restore_points: tuple[RestorePoint, ...] = ()
    """Those that the first epoch with a new `history_key` inherits."""
    term_ends: tuple[tuple[Term, int], ...] = ()
    """The last step of each earlier term's epochs, ascending. The first entry is a lower bound:
    the terms of the steps up to it are unknown."""
    predecessors: tuple[Configuration, ...] = ()
    """The last epoch of each earlier size, if no step was saved since the resize that ended it."""
    epoch_ends: tuple[EpochEnd, ...] = ()
    """Of the last epochs that a group has left, which may have missed their last commit."""
    failure_domains: dict[str, tuple[int, ...]] = msgspec.field(default_factory=dict)
    """This has the groups by the domain of their rank 0, if they have declared one."""
    inherited_slices: InheritedSlices | None = None
    data_count: int = 1
    """This many chunks of a large update share two parities. With 1, those are copies."""
    audit_failures: dict[int, AuditFailure] = msgspec.field(default_factory=dict)
    """By group, the verdicts that keep groups out of this epoch."""

    @property
    def order(self) -> tuple[int, Term, int]:
        """The sort key by which the newest history is chosen."""
        return (self.job.generation, self.term, self.number)

    @property
    def is_operation(self) -> bool:
        """Whether this is the epoch of a resize or a rollback."""
        return self.number in (self.job.resize_epoch, self.job.fork_epoch)


class ScheduleRevision(Message, frozen=True):
    """Replaces an epoch's schedule from the step after `base_commit` on.

    Each member syncs it before it acknowledges `attempt` or any later attempt of that epoch.
    """

    epoch: int
    term: Term
    """That of the epoch."""
    attempt: int
    base_commit: CommitRecord
    schedule: Schedule
    rejected_groups: tuple[int, ...]
    """The groups that discard their gradients."""


def find_newest_revision(
    epoch: EpochRecord, revisions: Iterable[ScheduleRevision | None]
) -> ScheduleRevision | None:
    matching = (r for r in revisions if r and (r.term, r.epoch) == (epoch.term, epoch.number))
    return max(matching, key=lambda revision: revision.attempt, default=None)


class Stripe(Record, frozen=True):
    """Position `index` among `count` holders. Each chunk survives the loss of two of them."""

    index: int
    count: int
    data_count: int = 1
    """Above 1, the chunks have parities instead of copies, as in `EpochRecord`."""


def order_holders(groups: Iterable[int], hosts: Mapping[int, str] | None = None) -> tuple[int, ...]:
    """Return `groups` in stripe order, in which neighbors are a third of the job apart.

    A chunk is on three neighbors, and groups with adjacent numbers share machines and racks.
    Groups with the same entry in `hosts` count as adjacent, whatever their numbers.
    """
    by_host: dict[str | int, list[int]] = {}
    for group in sorted(groups):
        by_host.setdefault((hosts or {}).get(group, group), []).append(group)
    ids = [group for colocated in by_host.values() for group in colocated]
    indexes = sorted(range(len(ids)), key=lambda index: STRIPE_COPY_COUNT * index % len(ids))
    return tuple(ids[index] for index in indexes)


def find_stripe(holders: tuple[int, ...], group: int) -> Stripe | None:
    return Stripe(holders.index(group), len(holders)) if group in holders else None


class TransferRecord(Message, frozen=True):
    transfer_id: str
    epoch: int
    group: int
    snapshot: Snapshot
    sources: tuple[int, ...]
    state: Literal["open", "completed", "aborted"] = "open"
    reason: str = ""
    is_rollback: bool = False
    """The learner loads a restore point."""


class Conflict(Record, frozen=True):
    """The groups on both sides of a fork. An entry lasts until that group's next report."""

    generation: int
    group_steps: dict[int, int]
    """By group, its last saved step that the newest epoch of `generation` lacks."""
    has_diverged_log: bool
    job_id: str = ""
    epoch_order: tuple[int, Term, int] | None = None
    """The `order` of that epoch. None in the records of 0.6.0."""
    epoch_group_steps: dict[int, int] = msgspec.field(default_factory=dict)
    """The last saved step of each group that has reported that epoch."""


class TermRecord(Message, frozen=True):
    """It is logged again when `conflict` changes."""

    term: Term
    log_id: int = 0
    """The `service_id` of the log's first term."""
    conflict: Conflict | None = None


class TransferFence(Message, frozen=True):
    """Aborts the transfers of the terms before `term` that this log lacks, as after a lost disk."""

    term: Term


LogRecord = (
    TermRecord | EpochRecord | ScheduleRevision | CommitRecord | TransferRecord | TransferFence
)


class HardState(Message, frozen=True, tag="MembershipMemory"):
    """What a group has synced about terms and epochs."""

    term: Term = Term()
    epoch: EpochRecord | None = None
    """The newest epoch that is known to have started."""
    proposals: tuple[EpochRecord, ...] = ()
    """Synced proposals that are newer than `epoch`, and its own until the group enters it."""
    has_participated: bool = False
    """False on an empty disk, until the group is a member of a started epoch."""
    first_epoch: int = 0
    """That epoch. The disk says nothing about the acknowledgements of earlier ones."""
    has_known_standby: bool = False
    """A service has named a standby, to which a group may have made a promise."""
    revision: ScheduleRevision | None = None
    """The newest one of `epoch`."""
    member_epoch: int = 0
    """The newest epoch that the group has entered."""
    restore_points: RestorePoints = RestorePoints()
    conflict: Conflict | None = None
    """That of the last ConfirmReport. It outlasts the loss of the service's log."""

    def has_participated_in(self, job: JobRecord, group: int) -> bool:
        """Return False also for a disk from before the index `group` was last added or replaced."""
        added_in = max((epoch for first, epoch in job.additions if first <= group), default=0)
        replaced_in = job.disk_epochs.get(group, 0)
        return self.has_participated and self.member_epoch >= max(added_in, replaced_in)


class ProgressRecord(Message, frozen=True, tag="ProgressMemory"):
    """What a group has synced about steps."""

    commit: CommitRecord | None = None
    acknowledgement: Acknowledgement | None = None
    first_compute_seconds: float = 0.0
    """The longest so far. It bounds a hang when the service and all members have restarted."""
    left_run_number: int | None = None
    """The run that the group's program has ended. The next acknowledgement clears it."""
    epoch_end: EpochEnd | None = None
    """That of its release. It voids all groups' acknowledgements of that epoch's next step."""
    released_step: int = NO_STEP
    """The job's saved step at the group's release. The next acknowledgement clears it."""


class HealProgress(Record, frozen=True):
    """Counters of one heal. They continue across the transfers of that heal."""

    step: int = NO_STEP
    """The saved step that the training state equals."""
    total_bytes: int = 0
    """Snapshot bytes that the heal needs; 0 if it only replays."""
    verified_bytes: int = 0
    received_bytes: int = 0
    """Snapshot bytes received, including discarded chunks."""
    update_bytes: int = 0
    rejected_chunk_count: int = 0
    missing: str = ""
    """Names the data that no source offers; empty while the heal can proceed."""
    avoidable_hold_seconds: float = 0.0
    """The time to fetch the rest of the next update, if a later boundary would not need it."""
