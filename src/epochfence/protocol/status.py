"""The job's status, as `epochfence status --json` and the dashboard show it."""

import hashlib
from collections.abc import Iterable
from enum import Enum
from typing import Literal

from msgspec import field

from epochfence.protocol.incidents import IncidentSummary, RefusalStatus
from epochfence.protocol.pool import MachineStatus
from epochfence.protocol.records import Address, FailedBatch, HealProgress, Message, Record

GroupState = Literal[
    "absent", "starting", "training", "spare", "silent", "healing", "ready", "backoff", "hung",
    "late", "draining", "finished", "surplus", "refused", "drained",
]  # fmt: skip
StallKind = Literal[
    "recovering", "below_minimum", "missing_data", "unconfirmed_epoch", "checksum_mismatch",
    "non_finite_gradients", "no_storage", "blocked", "bad_batches", "standby", "rolling_back",
    "failed_links", "repeated_failures", "audit_mismatch",
]  # fmt: skip
UNRESPONSIVE_STATES = frozenset({"silent", "hung"})
"""A launcher answers a status that has one of these for its groups, by repeating its Subscribe."""
STATUS_REFRESHES_PER_SECOND = 1600
FINAL_STATUS_SECONDS = 1.3
"""A service outlives its finished job by this long after a viewer's last poll."""
STARTING_REASON = "the next step waits for the start or heal of"
LARGE_PACKETS_REASON = "as on a link that loses large packets"


class LeaveCause(Enum):
    """The service acts on these causes. Any other is a string that it only displays."""

    DRAIN = "was drained"
    RESIZE = "was removed by a resize"
    SURPLUS = "must keep its data directory for the next run, since this one ended"
    LATE = "arrived after the job had finished"
    REFUSAL = "was refused"

    def __str__(self) -> str:
        return self.value


RemovalCause = LeaveCause | str


class GroupStatus(Record, frozen=True):
    group: int
    state: GroupState
    host: str
    detail: str
    """The cause of the group's last removal from the epoch or from the holders."""
    failure_count: int
    """Consecutive failures, which determine the backoff. The incident history has the totals."""
    compute_seconds: float
    """The duration of the last gradient computation on `slowest_rank`."""
    slowest_rank: int
    sync_seconds: float
    warning: str = ""
    """From the program, such as a hyperparameter in which this group is overruled."""
    is_launcher_stopping: bool = False
    """One of its launchers has requested its drain, so the others wait for a replacement."""
    is_drain_confirmed: bool = False
    """A `drain` command or a member's SIGTERM has drained it, so no launcher restarts it."""
    was_drained: bool = False
    """`detail` describes a drain."""
    is_drained_by_signal: bool = False
    """A member's SIGTERM has requested its drain, which ends only that member's launcher."""


class TransferStatus(Record, frozen=True):
    transfer_id: str
    epoch: int
    group: int
    snapshot_step: int
    sources: tuple[int, ...]
    """With hundreds of transfers and of sources, these are only the first ones."""
    progress: HealProgress
    bytes_per_second: float
    eta_seconds: float | None
    is_falling_behind: bool
    """The learner replays more slowly than the job saves steps."""


class EpochStatus(Record, frozen=True):
    number: int
    first_step: int
    group_count: int
    cause: str
    age_seconds: float


class CheckpointStatus(Record, frozen=True):
    step: int
    time: str
    """ISO 8601."""
    batch_position: str
    is_incomplete: bool = False
    """Its last repair found no source for a chunk."""
    copy_count: int = 0
    """The verified copies that the epoch's holders have of its least replicated chunk."""


class UploadStatus(Record, frozen=True):
    url: str
    step: int | None
    """The step of the newest complete upload, or None if the job has none."""
    age_seconds: float | None
    """The loss of every disk would discard the training of this many seconds."""
    running_step: int | None = None
    is_final: bool = False
    """The leaving groups wait for the upload of the last saved step."""
    error: str = ""
    has_witness: bool = False
    is_sealed: bool = False
    """The job has stopped on that upload, so it resumes from it if its disks are lost."""


class LastStepStatus(Record, frozen=True):
    """What is stored of the last saved step, once the job's groups have stopped on it."""

    step: int
    digest: str
    """The result of `digest_checksums` for the state after that step."""
    is_pending: bool = False
    """Groups are writing its checkpoint, its upload or its seal."""
    has_written_stripe: bool = False
    """At least one group has completed its part of that checkpoint."""
    lacks_checkpoint: bool = False
    store_error: str = ""
    """The job's store lacks the step or its seal. It is a whole message, with the remedy."""


def digest_checksums(checksums: Iterable[str]) -> str:
    """Return one short value for the checksums of all ranks, of which there may be thousands."""
    return hashlib.blake2b(",".join(checksums).encode(), digest_size=16).hexdigest()


class Status(Message, frozen=True, omit_defaults=False):
    job_id: str | None
    term: int
    epoch: int
    """0 before the first epoch."""
    saved_step: int | None
    """None before step 0 is saved, and while a recovery has not established it."""
    groups: tuple[int, ...]
    """The groups of the epoch."""
    transfers: tuple[TransferStatus, ...]
    """The open transfers."""
    stall_reason: str | None
    stall_kind: StallKind | None
    is_finished: bool
    """The run has ended, and no group of a later run is connected."""
    group_count: int
    group_size: int
    min_replicas: int
    contributor_count: int
    batch_count: int
    """The batches in all saved steps, and in the jobs that this one continues."""
    checkpoint_step: int | None
    step_seconds: float | None
    """The median of the recent intervals between saved steps."""
    uptime_seconds: float
    """Seconds since the service's term began."""
    saved_step_age_seconds: float | None
    """Seconds since the last commit; None before this term's first."""
    group_details: tuple[GroupStatus, ...]
    recent_epochs: tuple[EpochStatus, ...]
    counters: dict[str, int]
    """Event counts since the service started, by the names in `quorum.state.Counter`."""
    is_starting: bool = False
    """The `below_minimum` stall ends without an operator, since enough groups start or heal."""
    standbys: tuple[str, ...] = ()
    """The addresses of the `serve --standby` processes that are in contact with this service."""
    quarantined_batches: tuple[FailedBatch, ...] = ()
    has_run_ended: bool = False
    """A run has ended on the last step of the service's log, and no group of a new one runs."""
    exporting_group: int | None = None
    """The group whose launcher writes the periodic exports."""
    retained_checkpoints: tuple[CheckpointStatus, ...] = ()
    """The possible targets of a rollback, oldest first."""
    holder_count: int = 0
    """The number of groups that store the epoch's stripes."""
    copy_count: int = 0
    """The verified copies that those groups have of every chunk that the saved step needs."""
    retention_candidate_step: int | None = None
    """That of the latest checkpoint, if it is to be retained once it is complete."""
    parent_job_id: str | None = None
    """The job from which a rollback has forked this one."""
    skipped_batches: tuple[tuple[int, int], ...] = ()
    """The half-open ranges that rollbacks have left out."""
    operation: str | None = None
    """The running resize or rollback, and what it waits for."""
    is_surplus_needed: bool = False
    """After a shrink: a recovery or a rollback may need the disks of removed groups."""
    group_limit: int = 0
    """`group_count`, or the higher count of a requested resize."""
    waiting_group_limit: int = 0
    """The groups below this index may connect with empty disks, for a resize or a recovery."""
    suggestions: tuple[str, ...] = ()
    """Settings that would make the job faster."""
    planned_contributor_count: int = 0
    """The batches of the first step if no group is down."""
    batches_per_step: str = "0"
    """The fixed global batch, as in the service's option."""
    audit_interval: int = 0
    inputs: dict[str, str] = field(default_factory=dict)
    """The job's inputs, without those that describe the layout."""
    run_number: int = 0
    """The job's current or last run, counted from 0."""
    ended_run_count: int = 0
    first_run_number: int | None = None
    """The first run that had not ended before this term. None until a saved step is known."""
    upload: UploadStatus | None = None
    """It is None without --checkpoint-url."""
    last_step: LastStepStatus | None = None
    """It is None during a recovery, and while groups that have not left hold that step."""
    refusals: tuple[RefusalStatus, ...] = ()
    incidents: IncidentSummary = field(default_factory=IncidentSummary)
    machines: tuple[MachineStatus, ...] = ()
    """These are the machines of the pool, by position."""
    earlier_group_counts: tuple[int, ...] = ()
    """The job had these sizes before its resizes."""


class ProgramReport(Message, frozen=True):
    """What a launcher knows of its programs, including those that have no open Replica."""

    runs: tuple[int, int] | None = None
    """The launcher's first run, and the run that its programs are in or wait for."""
    is_running: bool = False
    failed_rank_count: int = 0
    """The ranks that may be restarted together after the end of a run, or have not reached it."""
    expected_groups: tuple[tuple[int, int], ...] = ()
    """Each running group, with the first run whose last step it still needs."""


class PeerPrograms(Record, frozen=True, array_like=True):
    """The sum of the ProgramReports of all launchers that share a run with the receiver."""

    run_number: int = 0
    is_running: bool = False
    """Whether another launcher than the receiver has a running program."""
    failed_rank_count: int = 0
    drained_group_count: int = 0
    """The job's groups with `is_drain_confirmed`, whose launchers may have exited."""


class Subscribe(Message, frozen=True):
    """Requests a LauncherStatus at once, and further ones until the connection closes."""

    groups: tuple[int, ...]
    programs: ProgramReport | None = None


class LauncherStatus(Message, frozen=True, rename={
    "job_id": "j", "has_epoch": "e", "saved_step": "s", "stall_kind": "k", "ended_run_count": "f",
    "group_count": "n", "group_size": "z", "min_replicas": "m", "all_states": "a",
    "group_states": "g", "standbys": "b", "stopping_groups": "d",
    "has_run_ended": "o", "run_number": "r", "first_run_number": "i", "drained_groups": "c",
    "exporting_group": "x", "group_limit": "l", "waiting_group_limit": "w", "peers": "p",
    "is_resuming": "u", "is_uploading": "up", "launcher_count": "lc",
    "sealed_url": "us", "last_step": "ls", "has_store": "hs",
    "earlier_group_counts": "h", "aggregator": "v", "parent_job_id": "pj",
    "signalled_groups": "sg", "is_last_departure_planned": "dp",
}):  # fmt: skip
    """The part of a Status that concerns one launcher. Thousands get it, so its keys are short."""

    job_id: str | None
    has_epoch: bool
    saved_step: int | None
    group_count: int
    group_size: int
    min_replicas: int
    all_states: frozenset[GroupState]
    group_states: dict[int, GroupState]
    stall_kind: StallKind | None = None
    standbys: tuple[str, ...] = ()
    drained_groups: tuple[int, ...] = ()
    """The groups with `is_drain_confirmed`."""
    stopping_groups: tuple[int, ...] = ()
    """The groups with `is_launcher_stopping`."""
    run_number: int = 0
    ended_run_count: int = 0
    first_run_number: int | None = None
    has_run_ended: bool = False
    exporting_group: int | None = None
    group_limit: int = 0
    waiting_group_limit: int = 0
    peers: PeerPrograms = field(default_factory=PeerPrograms)
    is_resuming: bool = False
    """The service is recovering, and its log has consumed batches."""
    is_uploading: bool = False
    """The leaving groups wait for the upload of the last saved step."""
    sealed_url: str | None = None
    """The job has stopped on the last saved step, which this store has."""
    has_store: bool = False
    last_step: LastStepStatus | None = None
    earlier_group_counts: tuple[int, ...] = ()
    aggregator: Address | None = None
    """The launcher opens its next lasting connections to the service through this aggregator."""
    launcher_count: int = 0
    """This many launchers have subscribed. It is 0 unless they lengthen the refresh interval."""
    parent_job_id: str | None = None
    signalled_groups: tuple[int, ...] = ()
    """The groups with `is_drained_by_signal`."""
    is_last_departure_planned: bool = False
    """No group was lost since a group last left in order, or a launcher ended its programs."""


def get_refresh_seconds(group_count: int, launcher_count: int = 0) -> float:
    """Return the longest interval between two LauncherStatus messages."""
    return min(max(0.04 * group_count, launcher_count / STATUS_REFRESHES_PER_SECOND, 0.25), 10.0)
