"""Messages between a group's leader and its ranks, rank 0 included.

Every rank gets the same sequence of Compute, Apply, Rollback, CommitStep and Finish commands and
executes them in order on its training thread. A reply repeats the `request_id` of its command;
the leader ignores replies to commands that it has superseded.
"""

from enum import IntEnum, auto

from epochfence.protocol.inputs import Declaration, ReplacementNotice
from epochfence.protocol.records import (
    NO_STEP,
    Address,
    Fork,
    HealProgress,
    InheritedSlices,
    MachineId,
    Message,
    Record,
    Schedule,
    ScheduleRevision,
    Snapshot,
    StepValue,
    Stripe,
)
from epochfence.protocol.service_messages import (
    AbortTransfers,
    CheckpointWritten,
    DescribeState,
    Follow,
    GradientMismatch,
    KeepAlive,
    Leave,
    LinksProbed,
    LogStack,
    LogWarning,
    Ping,
    PrepareSource,
    ProbeLinks,
    ProcessExited,
    ProgramRaised,
    Refusal,
    Release,
    Retain,
    StateModified,
    Stop,
    StorageFailed,
    StripeCopied,
    TensorDigests,
    TransferFailed,
)
from epochfence.protocol.uploads import StripeUploaded, UploadLocation, UploadStripe

# Leader to rank.


class EnterEpoch(Message, frozen=True):
    """Ends any heal. The training state equals saved step `value`, or becomes it as step 0."""

    job_id: str
    epoch: int
    peers: dict[int, Address]
    """The member of this rank in each group of the epoch, this group included."""
    schedule: Schedule
    value: StepValue
    gradient_layout: str = ""
    """A rank that has not computed fetches this layout from `peers`, to take part in a Reduce."""
    fork: Fork | None = None
    id_number: int = 0
    sites: tuple[tuple[int, ...], ...] = ()
    """The all-reduce first sums within each of these sets of groups."""
    inherited_slices: InheritedSlices | None = None
    generation: int = 0


class Compute(Message, frozen=True):
    """Answered with Computed and StateVerified. A speculative step runs on an unsaved step."""

    request_id: int
    step: int
    batch_index: int
    is_warmup: bool = False
    is_speculative: bool = False
    contributor_count: int = 0
    consumed_batch_count: int = 0
    is_check: bool = False
    """A repetition or a probe of the warm-up check. A repetition answers WarmupCompared."""
    probed_group: int | None = None
    """This probe computes a batch of that group for a learner's comparison, and has no answer."""
    fixed_batch_count: int = 0
    """The batches of all groups in this step, or 0 without a fixed global batch."""
    is_reproducible: bool = False
    is_audited: bool = False
    """Computed has the digest of the gradient of `batch_index`."""
    is_repetition: bool = False
    """This step repeats the previous warm-up of the check, and also answers WarmupCompared."""
    further_batch_indexes: tuple[int, ...] = ()
    keeps_sum: bool = False
    """The group has several batches in this step, and a further Compute may add others."""
    continues_sum: bool = False
    """The gradient also contains the sum of the previous Compute."""

    @property
    def batch_list(self) -> tuple[int, ...]:
        return (self.batch_index, *self.further_batch_indexes)


class Reduce(Message, frozen=True):
    """Answered with Reduced or ReduceError. Supersedes a running all-reduce."""

    request_id: int
    epoch: int
    step: int
    attempt: int
    is_contributor: bool
    compute_request_id: int | None = None
    """A contributor's computation. It may still be running, and feed the all-reduce in parts."""
    may_be_outlier: bool = False
    """An earlier attempt has shown that this batch has a very large gradient."""


class StartScatter(Message, frozen=True):
    """Lets a speculative computation overwrite the retained gradient, and send its operands.

    A Reduce of the same attempt continues that all-reduce. Until then, no rank sums anything.
    """

    step: int
    attempt: int
    compute_request_id: int
    may_be_outlier: bool = False


class RepairReduce(Message, frozen=True):
    """Ends the attempt's all-reduce by copying results. Answered with Reduced or ReduceError."""

    request_id: int
    step: int
    attempt: int
    lost_groups: tuple[int, ...]


class FetchUpdate(Message, frozen=True):
    """Obtains the update of an adopted step from `sources`. Answered with Reduced."""

    request_id: int
    value: StepValue
    sources: dict[int, Address]


class CancelReduce(Message, frozen=True):
    """Aborts a running Reduce, StartScatter, RepairReduce or FetchUpdate."""


class Apply(Message, frozen=True):
    """Applies the update, checksums the state and syncs `stripe`. Answered with Applied."""

    request_id: int
    step: int
    stripe: Stripe | None
    group_sum: float | None = None
    may_fail: bool = False
    """An exception of `apply_update` is then answered with empty checksums."""


class StoreStep(Message, frozen=True, tag="Reaffirm"):
    """Syncs `stripe` of the applied update, or of the state at step 0. Answered with Applied."""

    request_id: int
    step: int
    stripe: Stripe | None


class CommitStep(Message, frozen=True, tag="Promote"):
    """The applied step is saved."""

    value: StepValue
    epoch: int


class Rollback(Message, frozen=True):
    """Restores the last saved state if a later step is applied. Answered with RankPosition."""

    request_id: int
    waits_for_background: bool = False
    """Answer only once the last update write and `compute_summand` call have ended."""
    restores_initial_state: bool = False
    """Also undo the copy of a step 0 that is not known to be saved."""
    skipped_request_id: int | None = None
    """A speculative Compute that is dropped unless it has started."""


class Heal(Message, frozen=True):
    """Starts or resumes a heal towards `target`. Answered with a RankPosition per progress."""

    transfer_id: str
    job_id: str
    epoch: int
    sources: dict[int, Address]
    snapshot: Snapshot
    target: StepValue
    checkpoint: Snapshot | None
    environment: dict[str, str]
    gradient_layout: str = ""
    id_number: int = 0
    is_job_running: bool = False
    has_stage_ended: bool = False
    """The job has left the stage of this Replica, whatever its `final_step`."""
    upload: UploadLocation | None = None
    recorded_id: tuple[int, int] = (0, 0)
    """That of the OpenTransfer."""
    replay_round_id: int = 0
    """If it is not 0, a rank replays each update only after ReplayRequested and GrantReplay."""


class GrantReplay(Message, frozen=True):
    """Every rank has requested the same update, and applies it before any later command."""


class RestartReplay(Message, frozen=True):
    """The ranks hold different steps, so all install the snapshot and replay from there."""

    round_id: int


class WriteStripe(Message, frozen=True):
    """Pins and writes `stripe` of the saved copy. Answered with CheckpointWritten."""

    checkpoint_id: int
    snapshot: Snapshot
    stripe: Stripe


class CopyStripe(Message, frozen=True):
    """Makes `stripe` of a retained checkpoint durable on this disk. Answered with StripeCopied."""

    request_id: int
    snapshot: Snapshot
    stripe: Stripe
    sources: dict[int, Address]
    """In addition to the epoch's peers."""


class KeepStripes(Message, frozen=True):
    """The group's stripe of each retained checkpoint, whose holders have all written theirs."""

    stripes: tuple[tuple[Snapshot, Stripe], ...]


class Finish(Message, frozen=True):
    """The training state equals saved step `step`, which is at least the final step."""

    step: int
    is_stopped: bool = False
    """A stop has lowered the final step, so later iterations are empty too."""
    run_number: int = 0
    """The group belongs to this run. It is 0 until the service has told the leader."""


class CompareRepetition(Message, frozen=True):
    """Compares the first repetition with the previous process's. Answered with WarmupCompared."""

    request_id: int


class RequireRestart(Message, frozen=True):
    """The warm-up check needs a second new process, so this one fails with `reason`."""

    reason: str


class CompareMembers(Message, frozen=True):
    """Compares `source` with `prober` on a batch of `source`. Answered with WarmupCompared."""

    request_id: int
    prober: Address
    group: int
    """The group of `source`."""
    source: Address
    after_step: int
    """A probe of a later step is compared."""


class CompareWarmup(Message, frozen=True):
    """Compares the last warm-up with the same step of `source`. Answered with WarmupCompared."""

    request_id: int
    source: Address
    state_checksum: str


class RecordMemberDifference(Message, frozen=True):
    """Two members differ on one batch. The rank and `members` store that, so no probe follows."""

    members: tuple[Address, ...]


class RecordRefusal(Message, frozen=True):
    """The warm-up check has refused the program, and the rank stores that for its restarts."""

    reason: str


class UseAggregator(Message, frozen=True):
    """The rank moves its link to this aggregator, unless it cannot connect to it."""

    address: Address


# Rank to leader.


class RankDescription(Record, frozen=True):
    job_id: str | None
    layout: str
    shard_bytes: int
    final_step: int
    has_computed: bool
    gradient_layout: str = ""
    epoch_number: int = 0
    """The last epoch that the process has entered."""
    knows_saved_step: bool = False
    applied_step: int | None = None
    """A step that the rank has applied, and neither saved nor undone."""
    has_finished: bool = False
    """Its Replica has received a Finish."""
    has_warmup_check: bool = False
    has_matching_warmups: bool = False
    """A warm-up of this program has had the result of a step with the same inputs."""
    stored_repetition: tuple[int, int, int] | None = None
    """The step, batch index and contributor count of the previous process's first repetition."""
    stored_step: int | None = None
    """The highest step of an update or checkpoint on its disk, if it has any."""


class LinkPosition(Record, frozen=True):
    """The counted messages of a rank's process, on all of its connections."""

    command_count: int = 0
    command_source: Address | None = None
    """The leader that sent the last one."""
    reply_count: int = 0
    resent_reply_count: int = 0
    """This many of the last replies follow the Join."""
    is_direct: bool = False
    """The rank has not asked the service, so only its previous leader may accept it."""


class Join(Message, frozen=True):
    group: int
    rank: int
    group_size: int
    process_id: int
    address: Address
    description: RankDescription
    declaration: Declaration = Declaration()
    link: LinkPosition = LinkPosition()
    stored_group: int | None = None
    """The highest group that has a job beside this rank's empty directory."""
    closed_replica_count: int = 0
    """The Replicas that its program has closed since its start."""
    stages: tuple[str, ...] = ()
    """Its program has opened these stages in this order. The last one is that of this Replica."""
    has_left_stage: bool = False
    """Its program had already opened a later stage before its restart."""
    failure_domain: str = ""
    start_id: str = ""
    """This is `MemberSettings.start_id`."""
    machine_id: MachineId = ("", "")


class RankHeartbeat(Message, frozen=True):
    is_blocked: bool = False
    """The training thread waits for a command."""
    extension_seconds: float = 0.0
    unreachable: tuple[int, ...] = ()
    heal_progress: HealProgress | None = None
    is_receiving: bool | None = None
    """None while no all-reduce runs."""
    warning: str = ""
    command_count: int = 0
    callback_seconds: float = 0.0
    """How much of its time in the program's code may belong to a framework's callbacks."""


class SetFinalStep(Message, frozen=True):
    final_step: int


class Computed(Message, frozen=True):
    request_id: int
    is_finite: bool = True
    compute_seconds: float = 0.0
    gradient_layout: str = ""
    batch_digest: str = ""
    group_wait_seconds: float = 0.0
    """This part of `compute_seconds` was spent waiting for the group's other ranks."""
    check_seconds: float = 0.0
    """In a process's first reply, the longest earlier computation, whose check sent no Computed."""


class StateVerified(Message, frozen=True):
    """Whether the gradient of this Compute comes from an intact state. It precedes Applied."""

    request_id: int
    is_intact: bool
    modification: StateModified | None = None


class Reduced(Message, frozen=True):
    request_id: int
    summand: float | None = None
    """This rank's part of `Apply.group_sum`."""
    is_resumable: bool = False
    """The update is large enough for StartScatter and RepairReduce."""
    send_seconds: float = 0.0
    """This rank's own link was busy for this long; see `collective.send_meter`."""


class ReduceError(Message, frozen=True):
    request_id: int
    peers: tuple[int, ...]
    reason: str
    is_link_fault: bool = True
    is_outlier: bool = False
    """The update is discarded because of this rank's gradient."""
    is_corrupt: bool = False
    """This rank's stored gradient has changed, so the group must compute it again."""
    is_result_lost: bool = False
    """The all-reduce has ended before this rank computed every result that it owns."""


class Applied(Message, frozen=True):
    request_id: int
    checksum: str
    update_checksum: str
    """Empty at step 0, and if the update changed in memory after its receipt."""
    update_bytes: int = 0
    sync_seconds: float = 0.0
    is_stored: bool = True
    apply_seconds: float = 0.0


class RankPosition(Message, frozen=True):
    """The training state is `step`. `checksum` is empty if the state is invalid."""

    step: int
    checksum: str
    request_id: int | None = None
    """None for the progress of a heal."""
    replay_seconds: float = 0.0
    """The time to fetch, apply and checksum one update."""
    is_copied: bool = False
    """In the answer to a Rollback: the state is no longer this process's initial state."""
    has_replay_mismatch: bool = False
    """The heal waits, since its snapshot suffices for the iteration."""
    has_collective_update: bool = False
    """In the answer to a Rollback: `apply_update` may run collectives within the group."""
    inherited_step: int = NO_STEP
    """In the answer to a Rollback: the saved step that the previous process left in memory."""


class ReplayRequested(Message, frozen=True):
    """The rank holds the update of `step`, and the state before it."""

    round_id: int
    step: int


class ProbeRequested(Message, frozen=True):
    """A learner waits for this member's warm-up on the batch that `group` has in some step."""

    group: int


class CheckOutcome(IntEnum):
    """The highest outcome of a group's ranks is the group's."""

    EQUAL = auto()
    UNAVAILABLE = auto()
    """Another process has no comparable sample."""
    DIFFERENT = auto()
    INCOMPLETE = auto()
    """The classification needs another repetition, or another process."""
    DRIFTING = auto()
    """Each repetition is further from the first one than the repetition before it."""


class WarmupCompared(Message, frozen=True):
    request_id: int
    outcome: CheckOutcome
    differences: tuple[str, ...] = ()


RankCommand = (
    EnterEpoch | Compute | Reduce | FetchUpdate | CancelReduce | Apply | StoreStep | CommitStep
    | Rollback | Heal | Follow | AbortTransfers | WriteStripe | Retain | DescribeState | Finish
    | CopyStripe | KeepStripes | ScheduleRevision | ProbeLinks | LogWarning
    | GrantReplay | RestartReplay
    | RecordMemberDifference
    | RequireRestart | CompareRepetition | CompareMembers | CompareWarmup | RecordRefusal
    | LogStack | PrepareSource | Release | Refusal | Ping | ReplacementNotice
    | UploadStripe | UseAggregator
    | StartScatter | RepairReduce
)  # fmt: skip
RankReply = (
    Join | RankHeartbeat | KeepAlive | SetFinalStep | Computed | Reduced | ReduceError | Applied
    | RankPosition | StorageFailed | CheckpointWritten | TensorDigests | TransferFailed | Leave
    | Declaration | Stop | LinksProbed | ProcessExited | StateVerified | GradientMismatch
    | ReplayRequested | ProbeRequested | WarmupCompared | StripeCopied
    | StripeUploaded | ProgramRaised
)  # fmt: skip
