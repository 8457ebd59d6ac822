"""Every tag and field of a history that the checker reads. The default tag is the class name.

These types are independent of the product's. Unknown tags and fields are ignored.
"""

from typing import Annotated, Any

import msgspec

Json = dict[str, Any]
Term = tuple[int, ...]
"""A counter and a service id."""
BatchRuns = tuple[tuple[int, int, Annotated[int, msgspec.Meta(ge=1, le=1 << 20)]], ...]
"""The first group, first batch index and length of each run in which both count up by one."""


class Record(msgspec.Struct, frozen=True, gc=False):
    pass


class Value(Record, frozen=True):
    step: int
    checksums: tuple[str, ...]
    update_checksums: tuple[str, ...]


class Snapshot(Record, frozen=True):
    step: int
    checksums: tuple[str, ...]


class Stripe(Record, frozen=True):
    index: int
    count: int
    data_count: int = 1


# The service's log.


class TermRecord(Record, frozen=True):
    term: Term = ()


class CommitRecord(Record, frozen=True):
    value: Value
    epoch: int
    attempt: int
    checkpoint: Snapshot


class Fork(Record, frozen=True):
    epoch: int
    step: int
    parent_epoch: int
    parent_id_offset: int = 0


class Job(Record, frozen=True):
    job_id: str
    group_count: int
    min_replicas: int
    layouts: tuple[str, ...]
    generation: int = 0
    fork: Fork | None = None
    inputs: dict[str, str] = msgspec.field(default_factory=dict)
    store: dict[str, object] | None = None


class FailedBatch(Record, frozen=True):
    batch_index: int
    groups: tuple[int, ...]


class Schedule(Record, frozen=True):
    first_step: int
    rows: tuple[dict[int, int], ...]
    contributors: tuple[int, ...]
    returned: tuple[int, ...]
    next_index: int
    quarantined: tuple[FailedBatch, ...] = ()
    skipped: tuple[tuple[int, int], ...] = ()
    batch_lists: tuple[dict[int, tuple[int, ...]], ...] = ()
    batch_counts: tuple[tuple[int, Annotated[int, msgspec.Meta(ge=1, le=1 << 20)]], ...] = ()
    shares: tuple[Annotated[int, msgspec.Meta(ge=1)], ...] = ()
    stream_count: Annotated[int, msgspec.Meta(ge=0)] = 0


class AdoptedStep(Record, frozen=True):
    value: Value


class EpochRecord(Record, frozen=True):
    job: Job
    number: int
    term: tuple[int, int]
    groups: tuple[int, ...]
    holders: tuple[int, ...]
    schedule: Schedule
    cause: str
    base_commit: CommitRecord | None = None
    adopted: AdoptedStep | None = msgspec.field(default=None, name="carried")
    failure_domains: dict[str, tuple[int, ...]] = msgspec.field(default_factory=dict)
    data_count: int = 1


class ScheduleRevision(Record, frozen=True):
    epoch: int
    attempt: int
    base_commit: CommitRecord
    schedule: Schedule


class TransferFence(Record, frozen=True):
    term: Term


class TransferRecord(Record, frozen=True):
    transfer_id: str
    epoch: int
    group: int
    snapshot: Snapshot
    state: str = "open"
    reason: str = ""


# From a leader to the service.


class BatchPosition(Record, frozen=True):
    batch_count: int = 0
    pending_batch_indexes: frozenset[int] = frozenset()
    skipped_batches: tuple[tuple[int, int], ...] = ()


class Hello(Record, frozen=True):
    launcher_id: str | None = None
    batch_position: BatchPosition | None = None


class Declaration(Record, frozen=True):
    inputs: dict[str, str] = msgspec.field(default_factory=dict)
    overrides: tuple[str, ...] = ()


class Progress(Record, frozen=True):
    commit: CommitRecord | None = None


class Report(Record, frozen=True):
    membership: TermRecord
    progress: Progress
    addresses: tuple[tuple[str, int], ...] = ()


class Acknowledgement(Record, frozen=True):
    value: Value
    epoch: int
    attempt: int
    batch_index: int | None
    list_digest: int = 0


class Acknowledge(Record, frozen=True):
    acknowledgement: Acknowledgement
    aborted_results: tuple[Any, ...] = ()


class ReduceFailed(Record, frozen=True):
    epoch: int
    attempt: int


class GradientRejected(Record, frozen=True):
    epoch: int
    attempt: int


class GroupFault(Record, frozen=True):
    """Any message in which a group reports a fault of its own."""


class Departure(Record, frozen=True):
    """Any message in which a group gives up its membership."""


# From the service to a leader.


class Directive(Record, frozen=True):
    epoch: int
    attempt: int
    commit: CommitRecord | None


class Exclude(Record, frozen=True):
    commit: CommitRecord | None


class Retain(Record, frozen=True):
    checkpoint_steps: tuple[int, ...]
    log_floor: int


class Propose(Record, frozen=True):
    proposal: EpochRecord
    base: EpochRecord | None = None


# From a leader to its ranks.


class Request(Record, frozen=True):
    request_id: int


class EnterEpoch(Record, frozen=True):
    epoch: int
    value: Value
    fork: Fork | None = None


class Compute(Request, frozen=True):
    step: int
    batch_index: int
    is_warmup: bool = False
    verifies_state: bool = False
    further_batch_indexes: tuple[int, ...] = ()
    continues_sum: bool = False


class Reduce(Request, frozen=True):
    epoch: int
    step: int
    attempt: int
    is_contributor: bool


class RepairReduce(Request, frozen=True):
    step: int
    attempt: int


class FetchUpdate(Request, frozen=True):
    value: Value


class CancelReduce(Record, frozen=True):
    pass


class Apply(Request, frozen=True):
    step: int
    stripe: Stripe | None


class StoreStep(Request, frozen=True, tag="Reaffirm"):
    step: int
    stripe: Stripe | None


class CommitStep(Record, frozen=True, tag="Promote"):
    value: Value
    epoch: int


class Rollback(Record, frozen=True):
    pass


class Heal(Record, frozen=True):
    transfer_id: str
    epoch: int


class AbortTransfers(Record, frozen=True):
    transfer_ids: tuple[str, ...]


class WriteStripe(Record, frozen=True):
    checkpoint_id: int
    snapshot: Snapshot
    stripe: Stripe


class Finish(Record, frozen=True):
    step: int


class Release(Record, frozen=True):
    pass


# From a rank to its leader, or to its program.


class Computed(Request, frozen=True):
    is_finite: bool = True
    compute_seconds: float = 0.0


class StateVerified(Request, frozen=True):
    is_intact: bool


class Reduced(Request, frozen=True):
    pass


class Applied(Request, frozen=True):
    checksum: str
    update_checksum: str
    is_stored: bool = True


class RankPosition(Record, frozen=True):
    step: int
    checksum: str


class CheckpointWritten(Record, frozen=True):
    checkpoint_id: int


class SavedStep(Record, frozen=True):
    index: int
    checksum: str
    batch_runs: BatchRuns | None = None
    batch_indexes: dict[int, int] | None = None
    """Format 1 has this instead of `batch_runs`."""
    batch_lists: dict[int, tuple[int, ...]] | None = None
    """A step in which a group has several batches has this instead."""

    def __post_init__(self) -> None:
        if (self.batch_runs, self.batch_indexes, self.batch_lists).count(None) != 2:
            raise ValueError("expected exactly one of batch_runs, batch_indexes and batch_lists")


# From an operator to the service.


class Resize(Record, frozen=True):
    group_count: int
    min_replicas: int


class RollBackJob(Record, frozen=True):
    job_id: str
    step: int
    skipped_batches: tuple[int, int] = (0, 0)


# The fault log.


class Fault(Record, frozen=True):
    name: str
    targets: tuple[int | str, ...] = ()
    """Group numbers, or node names: `group-G-rank-R` and `service-N`."""
    id: int | None = None
    is_final: bool = False
    """Its targets cannot make progress until the next `healthy` event."""


class FaultEnd(Fault, frozen=True):
    pass


class Drain(Record, frozen=True):
    group: int


class Healthy(Record, frozen=True):
    pass


class Start(Record, frozen=True, kw_only=True):
    role: str
    pid: int | None = None
    group: int | None = None
    rank: int | None = None


class Exit(Start, frozen=True):
    exit_code: int
    is_injected: bool


POWER_LOSS_FAULT = "power_loss"
KILLING_FAULTS = frozenset({"kill", POWER_LOSS_FAULT})
IMPAIRING_FAULTS = KILLING_FAULTS | {
    "pause", "terminate", "drain", "hang", "hold_gil", "non_finite_gradient", "full_disk",
    "broken_disk", "partition", "hold_traffic",
}  # fmt: skip
NETWORK_FAULTS = frozenset(
    {
        "delay_traffic",
        "flip_wire",
        "hold_traffic",
        "limit_rate",
        "partition",
        "reset_connections",
        "truncate_wire",
    }
)
LIGHTWEIGHT_LAYOUT = "lightweight"
VERIFYING_PROTOCOL = 3
"""From this protocol version on, every gradient needs a StateVerified."""
TRANSFER_FENCE_PROTOCOL = 5
"""From this protocol version on, a TransferFence precedes the first epoch of each term."""

_TAGGED_TYPES: dict[str, tuple[type[Record], ...]] = {
    "log": (TermRecord, CommitRecord, EpochRecord, ScheduleRevision, TransferRecord, TransferFence),
    "sent": (Hello, Declaration, Report, Acknowledge, ReduceFailed, GradientRejected),
    "received": (Directive, Exclude, Retain, Propose, Drain, Resize, RollBackJob),
    "command": (
        EnterEpoch, Compute, Reduce, FetchUpdate, CancelReduce, Apply, StoreStep, CommitStep,
        Rollback, Heal, AbortTransfers, WriteStripe, Finish, Release, ScheduleRevision,
        RepairReduce,
    ),
    "reply": (Computed, StateVerified, Reduced, Applied, RankPosition, CheckpointWritten),
}  # fmt: skip
_TYPES: dict[tuple[str, str | None], type[object]] = {
    **{
        (kind, str(type_.__struct_config__.tag or type_.__name__)): type_
        for kind, types in _TAGGED_TYPES.items()
        for type_ in types
    },
    ("sent", "StorageFailed"): GroupFault,
    ("sent", "GroupBroken"): Departure,
    ("sent", "Leave"): Departure,
    ("saved", None): SavedStep,
    ("counters", None): dict[str, int],
    ("fault", None): Fault,
    ("fault_end", None): FaultEnd,
    ("healthy", None): Healthy,
    ("start", None): Start,
    ("exit", None): Exit,
}


def parse_message(kind: str, body: Json) -> object:
    """Return None for an unknown `kind` or tag. Raises KeyError or msgspec.ValidationError."""
    type_ = _TYPES.get((kind, body["type"] if kind in _TAGGED_TYPES else None))
    return None if type_ is None else msgspec.convert(body, type_, str_keys=True)
