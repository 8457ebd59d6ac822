"""Messages between the quorum service and its clients: group leaders and operators.

A leader's session is Hello, Welcome, Report and then any other message. The session belongs to
the term in its Welcome and to one incarnation of the group; it ends when either changes.
"""

from msgspec.structs import replace

from epochfence.protocol.discovery import GetServiceInfo, ServiceInfo
from epochfence.protocol.incidents import GetIncidents, IncidentChanges
from epochfence.protocol.inputs import Declaration, InputsAccepted, ReplacementNotice
from epochfence.protocol.pool import AssignMachine, CordonMachine, MachineReport
from epochfence.protocol.records import (
    NO_STEP,
    Acknowledgement,
    Address,
    Checksums,
    CommitRecord,
    Conflict,
    Directory,
    EpochEnd,
    EpochRecord,
    HardState,
    HealProgress,
    MachineId,
    Message,
    ProgressRecord,
    RestorePoints,
    ScheduleRevision,
    Snapshot,
    StepValue,
    Term,
    TransferRecord,
)
from epochfence.protocol.schedule import BatchPosition
from epochfence.protocol.script_positions import ReportScriptPosition, ScriptPeers
from epochfence.protocol.status import LauncherStatus, Status, Subscribe
from epochfence.protocol.stripe_sources import OfferStripes, StripeOffer
from epochfence.protocol.uploads import (
    ExportLocation,
    SharedExportResult,
    StripeUploaded,
    UploadLocation,
    UploadStripe,
)

COMPRESSION_KEY = "gradient_compression"
"""The entry of `Report.environment` on which all groups of a run must agree."""

# Member to service.


class Hello(Message, frozen=True):
    """Rank 0 is answered with Welcome, other ranks with Redirect or Release."""

    group: int
    rank: int
    group_size: int
    process_id: int
    address: Address
    job_id: str | None = None
    term: Term = Term()
    is_probe: bool = False
    """The sender has a responsive session with the service of `term`."""
    launcher_id: str | None = None
    batch_position: BatchPosition | None = None
    """The batches that earlier jobs have consumed. It is read only until step 0 is saved."""
    run_number: int | None = None
    """The sender's run, if the service or its launcher has named one."""
    left_run_number: int | None = None
    """Of rank 0: that of its ProgressRecord when the Replica was opened."""
    is_next_replica: bool = False
    """This program's previous Replica has left run `left_run_number`, if that is not None."""
    epoch_number: int = 0
    """The last epoch that the process has entered. It is set only if `rank > 0`."""
    final_step: int = NO_STEP
    """The `iter_steps` target. It is set only if `rank > 0`."""
    is_leaving: bool = False
    requests_relay: bool = False
    """A standby that reaches the active service forwards this connection to it."""
    is_voter: bool = False
    """The sender is a launcher that has rank 0's disk, and the group has no processes."""


class Stop(Message, frozen=True):
    """What the sender knows about the end of its run. Ranks, leaders and service send it."""

    is_requested: bool = False
    step: int | None = None
    """The saved step on which every loop ends, once the service has chosen it."""
    ended_groups: frozenset[int] = frozenset()
    """Until a stop is requested: the groups whose programs have closed their Replicas."""
    run_number: int | None = None


class Report(Message, frozen=True):
    """A complete group's promise to reject lower terms, with what it remembers."""

    membership: HardState
    """`membership.epoch` is omitted if the Welcome named that epoch."""
    progress: ProgressRecord
    epoch_number: int
    job_id: str | None
    addresses: tuple[Address, ...]
    layouts: tuple[str, ...]
    shard_bytes: int
    """The size of the largest shard."""
    environment: dict[str, str]
    final_step: int
    attempt: int | None = None
    """The current attempt, if these processes are a member of epoch `epoch_number`."""
    transfer: TransferRecord | None = None
    """The learner's open transfer, or the one that it has aborted because it lost a rank."""
    was_member: bool = False
    """The leader's process has been in an epoch."""
    has_current_disk: bool = False
    """This process, or its launcher, has observed every write since the group was in an epoch."""
    has_exclusive_service: bool = False
    """One launcher runs this group, all others and the only service that they know."""
    knows_saved_step: bool = False
    """A process of the group has heard of a saved step, although its disk may not record it."""
    rank_epoch_number: int = 0
    """The highest epoch that a rank had entered when it joined this leader."""
    learner_checksums: Checksums = ()
    """The state of a learner that has all its ranks."""
    stored_group: int | None = None
    """The highest group with a job beside an empty directory of this group."""
    highest_group: int | None = None
    """The highest group index in its launcher's options."""
    last_commit_age: tuple[int, float] | None = None
    """The last step whose commit this process received, and the seconds since then."""
    has_empty_rank: bool = False
    """A rank knew no job when it joined this leader."""
    stop: Stop = Stop()
    finished_step: int = NO_STEP
    """The saved step on which its iteration has ended."""
    has_copied_disk: bool = False
    """The leader's files were copied or restored since the group's last acknowledgement."""
    has_copied_files: bool = False
    """`has_copied_disk` rests on more than a change time, which `chown -R` changes too."""
    may_be_sealed: bool = False
    """The leader has answered a ConfirmReport with `precedes_seal` in its newest epoch."""
    stages: tuple[str, ...] = ()
    """This is `Join.stages` of the rank that is in the earliest stage."""
    failure_domains: tuple[str, ...] = ()
    """These are by rank, unless no rank has declared one."""
    machine_ids: tuple[MachineId, ...] = ()
    """These are by rank."""
    has_old_rank: bool = False
    """A rank's disk ends before the stripe that it synced for `progress.acknowledgement`."""
    update_bytes: int = 0
    """That of this process's last Acknowledge, or 0."""


class Vote(Message, frozen=True):
    """The answer to RequestVote. It promises nothing."""

    report: Report | None
    """None if the group has a working service, or lacks a rank."""
    is_blocked: bool = False
    """A rank is silent or the leader's disk hangs, so the group could join no epoch."""


class ReportConfirmed(Message, frozen=True):
    """The session's Report, and its promise, still held when ConfirmReport arrived."""

    round_number: int


class Heartbeat(Message, frozen=True):
    final_step: int = NO_STEP
    waiting_step: int | None = None
    """The unsaved step for which the group has finished its own work and waits for others."""
    silent_rank: int | None = None
    is_service_silent: bool = False
    extension_seconds: float = 0.0
    unreachable: tuple[int, ...] = ()
    """Groups from which the current all-reduce receives nothing."""
    heal_progress: HealProgress | None = None
    """Of a learner's heal, or of a member's fetch of an adopted update."""
    busy_seconds: float = 0.0
    """The longest that a rank has now been in the program's code, outside `extend_deadline`."""
    last_compute_seconds: float = 0.0
    is_gil_held: bool = False
    """Only the watchdog of some rank is heard."""
    is_receiving: bool = False
    """The all-reduce has recently received data on every rank on which it runs."""
    warning: str = ""
    """A text of the program for the status."""
    has_finished_iteration: bool = False
    """The ranks hold the final step, so the program may work for any time without a step."""
    interrupted_seconds: float = 0.0
    """The pauses and GIL holds that `busy_seconds` omits. Only a watchdog tells them apart."""
    busy_rank: int | None = None
    """The rank of `busy_seconds`. None if others are busy too, as in a collective with it."""
    callback_seconds: float = 0.0
    """How much of `busy_seconds` may belong to a framework's callbacks, which all groups run."""


class KeepAlive(Message, frozen=True):
    """From a member's watchdog process: the member runs, but its interpreter is busy."""

    group: int
    rank: int
    process_id: int


class RankRefused(Message, frozen=True):
    """From a leader, for the service's log and status only."""

    group: int
    host: str
    reason: str


class ProcessExited(Message, frozen=True):
    """From a member's watchdog process: the member has died, but its sockets may still be open."""

    group: int
    rank: int
    process_id: int


class ProgramRaised(Message, frozen=True):
    """From a rank, through its leader: an exception ends the program's use of its Replica."""


class ProposalSynced(Message, frozen=True):
    epoch: int


class UpdateAbsent(Message, frozen=True):
    """The answer to a closing Directive from a group that will not acknowledge this attempt."""

    epoch: int
    step: int
    attempt: int
    is_result_lost: bool = False
    """The group never computed a result that it owns, so no other group can finish the update."""


class Acknowledge(Message, frozen=True):
    acknowledgement: Acknowledgement
    update_bytes: int = 0
    compute_seconds: float = 0.0
    slowest_rank: int = 0
    sync_seconds: float = 0.0
    is_first_computation: bool = False
    apply_seconds: float = 0.0
    reduce_wait_seconds: float = 0.0
    """From the end of the computation to the end of the all-reduce."""
    send_seconds: float = 0.0
    """The link of rank `slowest_sender` was busy for this long."""
    slowest_sender: int = 0


class ReduceFailed(Message, frozen=True):
    epoch: int
    step: int
    attempt: int
    peers: tuple[int, ...]
    reason: str
    is_link_fault: bool = True


class BatchStarted(Message, frozen=True):
    """The group computes one batch of its list alone, so that a failure is due to that batch."""

    step: int
    batch_index: int | None
    """It is None once that computation has succeeded."""


class AuditReport(Message, frozen=True):
    """The digest of each rank's gradient of one batch that the group has contributed."""

    epoch: int
    step: int
    attempt: int
    batch_index: int
    digests: tuple[str, ...]
    probes: dict[int, tuple[str, ...]]
    """The digests of the other groups' batches that it has computed, by batch."""


class AuditDirective(Message, frozen=True):
    epoch: int
    step: int
    attempt: int
    batch_indexes: tuple[int, ...] = ()
    """The group computes these too, discards the gradients and reports their digests."""
    is_passed: bool = False
    is_repeated: bool = False
    """The audit is undecided, so the group discards its gradient and its digests."""


class GradientRejected(Message, frozen=True):
    """The group's gradient is not finite, or an outlier. Answered with a ScheduleRevision."""

    epoch: int
    step: int
    attempt: int
    is_outlier: bool = False


class StateModified(Message, frozen=True):
    """A rank's state has changed outside an update."""

    digest: str
    """Of the changed chunks."""
    error: str
    """What to tell the user if the program is at fault."""
    step: int
    """The changed state is that of this step."""
    is_bit_flip: bool
    """Only a few isolated bits have changed. A leader repeats other reports in each session."""


class StorageFailed(Message, frozen=True):
    """A rank could not write a stripe."""

    reason: str
    is_disk_full: bool = False
    is_reserve_exhausted: bool = False
    """A checkpoint into the reserved space cannot free the full disk."""


class CheckpointWritten(Message, frozen=True):
    checkpoint_id: int


class StripeCopied(Message, frozen=True):
    request_id: int
    error: str = ""
    is_data_missing: bool = False
    """No source offers a chunk. That is no proof: a source may be unreachable or unreadable."""


class GradientLayouts(Message, frozen=True):
    """The digest of each rank's gradient names, shapes and dtypes, once it has computed."""

    layouts: tuple[str, ...]
    first_compute_seconds: float = 0.0


class GradientMismatch(Message, frozen=True):
    """A rank's first gradient does not fit the layout that it has fetched from its peers."""

    reason: str


class TensorDigests(Message, frozen=True):
    digests: dict[str, str]


class Position(Message, frozen=True):
    """The state of a group outside the epoch. `checksums` is empty if its ranks disagree."""

    step: int
    checksums: Checksums
    is_ready: bool
    """No warm-up step is due or running."""
    replay_seconds: float = 0.0
    is_mixed: bool = False
    """The ranks may hold parts of different initial states, so this cannot become step 0."""
    inherited_step: int = NO_STEP
    """The oldest of the saved steps that the ranks' previous processes left in memory."""

    @property
    def base_step(self) -> int:
        """The step from which the group could replay, or at most 0 if it must copy a state."""
        return self.step if self.step > 0 else self.inherited_step


class LinksProbed(Message, frozen=True):
    unreachable: tuple[int, ...]


class TransferFailed(Message, frozen=True):
    transfer_id: str
    reason: str


class Leave(Message, frozen=True):
    """A request for Release. With `can_step`, the group keeps stepping until a boundary."""

    can_step: bool
    is_drain: bool = False
    """From a leader: a drain was requested before the program closed its Replica."""
    was_member: bool = False
    """From a leader: its process has been in an epoch."""
    is_from_signal: bool = False
    """The program did not request this drain, so it stays in its loop."""
    needs_restart: bool = False
    """A rollback has returned to an earlier loop of a rank's program."""


class GroupBroken(Message, frozen=True):
    """The last message of a session whose group lost a rank or cannot sync its memory."""

    reason: str
    is_checksum_mismatch: bool = False
    has_exited: bool = False
    """The process of a rank has ended."""
    rank: int | None = None


class Superseded(Message, frozen=True):
    """The last message of a session whose group moved to a live service with a higher term."""

    term: Term


# Service to member.


class Welcome(Message, frozen=True):
    term: Term
    known_epoch: tuple[int, Term, int] | None
    """The `order` of an epoch record that the report may omit."""
    heartbeat_timeout: float


class RequestVote(Message, frozen=True):
    """A standby's answer to the Hello of a leader. It opens no session."""

    known_epoch: tuple[int, Term, int] | None
    reason: str
    """Why the standby has not taken over."""
    addresses: tuple[Address, ...]


class ConfirmReport(Message, frozen=True):
    """A recovery's request for ReportConfirmed."""

    round_number: int
    precedes_seal: bool = False
    """The request is that of a stopped job's service, which then seals the witness."""
    conflict: Conflict | None = None
    """The group syncs it as `HardState.conflict` before it answers."""


class Redirect(Message, frozen=True):
    leader: Address
    process_id: int


class Refusal(Message, frozen=True):
    reason: str
    is_retryable: bool = False
    is_fatal: bool = False
    """The fault is the member's, even if the job has accepted it before."""
    saved_progress: tuple[Term, int] | None = None
    """The term and saved step of a service that may have missed a growth. Its refusal is final
    only once it has saved a further step, which a superseded service cannot."""


class Ping(Message, frozen=True):
    """Sent by the service to leaders, and by leaders to ranks; less often while steps are saved."""

    stall_reason: str | None = None
    standbys: tuple[Address, ...] = ()
    """From a leader: where else a rank may ask for the next leader's address."""
    has_lost_rank: bool = False
    """From a leader: its group was complete, and now lacks a rank."""


class Propose(Message, frozen=True):
    """A request to sync `proposal`. `base` is omitted if the group is a member of it."""

    proposal: EpochRecord
    base: EpochRecord | None = None


class PackedProposal(Message, frozen=True):
    """A Propose on the wire; see `protocol.packing`."""

    data: bytes


class Directive(Message, frozen=True):
    """The state that a member of the epoch must adopt. Applying it twice changes nothing.

    The record of a new epoch is the proposal with that number in the same session.
    """

    epoch: int
    attempt: int
    commit: CommitRecord | None
    is_held: bool = False
    """No all-reduce may start, and no update may be applied, until another directive arrives."""
    is_closing: bool = False
    """The epoch is held until its end. Answered with Acknowledge or UpdateAbsent.

    Until its answer, a group may repair the attempt's all-reduce and apply the update.
    """
    addresses: Directory | None = None
    """Entries that the group does not have yet."""
    gradient_layouts: tuple[str, ...] = ()
    """At the start of an epoch: those of a group of it that has computed, if there is one."""
    revision: ScheduleRevision | None = None
    """The epoch's newest one, until its first step is saved."""
    offers: tuple[StripeOffer, ...] = ()
    """At the start of an epoch, these disks may also hold its adopted update."""
    lost_groups: tuple[int, ...] = ()
    """While the epoch closes: its removed groups, whose results the others may still hold."""


class Exclude(Message, frozen=True):
    """The group is outside the epoch. `commit` is the last one that it may have been part of."""

    reason: str
    commit: CommitRecord | None
    is_hung: bool = False
    restores_initial_state: bool = False
    """No group holds a whole initial state, so each rank returns to its own."""
    saved_step: int | None = None
    """The service's saved step. After a recovery it may be one below an earlier term's."""
    id_number: int = 0
    epoch_ends: tuple[EpochEnd, ...] = ()


class Warmup(Message, frozen=True):
    """Asks a learner that has never computed for a warm-up. Describes the step after `target`."""

    contributor_count: int
    consumed_batch_count: int
    batch_index: int
    reference: tuple[int, int] | None = None
    """The warm-up check compares the learner with this contributor, on this batch of it."""
    fixed_batch_count: int = 0
    is_reproducible: bool = False
    prober: int | None = None
    """After a difference, this other contributor computes a batch of the `reference` group."""


class OpenTransfer(Message, frozen=True):
    """Starts a transfer, or replaces the sources of an open one."""

    transfer: TransferRecord
    job_id: str
    sources: Directory
    target: StepValue
    checkpoint: Snapshot | None
    environment: dict[str, str]
    """Library versions and settings of a source, for the diagnosis of a replay mismatch."""
    warmup: Warmup | None = None
    gradient_layouts: tuple[str, ...] = ()
    """By rank. Empty before the job's first gradient."""
    id_number: int = 0
    min_final_step: int = 0
    """The iteration does not end below this step, which may have been saved."""
    offers: tuple[StripeOffer, ...] = ()
    """These disks are sources too, since too few members hold the state."""
    upload: UploadLocation | None = None
    """It has the snapshot, which the sources may lack."""
    recorded_id: tuple[int, int] = (0, 0)
    """The `generation` and `id_number` of the last started epoch. No disk has a later id yet."""
    is_incremental: bool = False
    """`sources` has only the changes since the session's last OpenTransfer. () removes a group."""

    def complete_sources(self, previous: Directory) -> "OpenTransfer":
        """Return the message with all sources, given those of the `previous` one."""
        if not self.is_incremental:
            return self
        sources = {group: entry for group, entry in (previous | self.sources).items() if entry}
        return replace(self, sources=sources, is_incremental=False)


class EndStage(Message, frozen=True):
    """The job has left `stage`, so its iterations end on `step` or any later saved step."""

    stage: str
    step: int


class Follow(Message, frozen=True):
    """The newest saved step, for a learner."""

    target: StepValue
    warmup: Warmup | None = None
    is_replayed: bool = True
    """If a leader clears this, its ranks fetch the updates but keep their previous target."""


class AbortTransfers(Message, frozen=True):
    """Sent to learners and sources, and relayed to their ranks."""

    transfer_ids: tuple[str, ...]
    reason: str


class WriteCheckpoint(Message, frozen=True):
    checkpoint_id: int
    snapshot: Snapshot
    holders: tuple[int, ...]


class CopyCheckpoint(Message, frozen=True):
    """Has a member fetch its stripe of a retained checkpoint. Answered with StripeCopied."""

    request_id: int
    snapshot: Snapshot
    holders: tuple[int, ...]
    sources: Directory
    """Those outside the epoch."""
    offers: tuple[StripeOffer, ...] = ()
    """These disks are sources too."""


class Retain(Message, frozen=True):
    """Permits deleting all checkpoints but `checkpoint_steps`, and updates up to `log_floor`."""

    checkpoint_steps: tuple[int, ...]
    log_floor: int
    full_step: int | None = None
    """The group's disk is full, and the checkpoint of this step frees it."""
    releases_reserve: bool = False
    """That checkpoint is complete, so updates may use all reserved space."""


class ProbeLinks(Message, frozen=True):
    """Each rank connects to its peer in each of `groups`. Answered with LinksProbed."""

    groups: Directory


class LogWarning(Message, frozen=True):
    """A line for the log of the group's rank 0."""

    text: str


class LogStack(Message, frozen=True):
    """The group is late or hung, so each rank logs where its program is."""

    reason: str


class DescribeState(Message, frozen=True):
    """A request for a digest of each tensor."""


class PrepareSource(Message, frozen=True):
    """The group's state will be copied, so a saved copy that predates a heal must be updated."""


class Release(Message, frozen=True):
    """The group's processes may exit."""

    reason: str
    commit: CommitRecord | None = None
    """The last commit, which may name a newer checkpoint than when it was announced."""
    left_run_number: int | None = None
    """The run that the group's program has ended. Its next Replica belongs to a later one."""
    has_missed_run_end: bool = False
    """The group cannot obtain the last step, so its code after the loop does not run."""
    is_drain: bool = False
    has_repeated_run: bool = False
    """Its final step is that of an earlier run, so it has not left the current one."""
    epoch_end: EpochEnd | None = None
    """The current epoch has saved no later step, and can save none without this group."""
    needs_restart: bool = False
    """From a leader: the group has left because of a rank's `Leave.needs_restart`."""
    is_drain_confirmed: bool = False
    """A command's drain has ended the group for good. Its launchers may get no status with it."""


# Operator commands. Each is the first message of its connection.


class GetStatus(Message, frozen=True):
    is_watching: bool = False
    """The client repeats this request every second."""


class Drain(Message, frozen=True):
    """Answered once the group is released."""

    group: int
    force: bool = False
    launcher_id: str | None = None
    """If set, the command is refused unless this launcher started the group's rank 0."""
    aborts_step: bool = False
    """The group leaves on the last saved step, without waiting for the next step boundary."""
    drains_launcher: bool = False
    """The other groups of `launcher_id` leave by force too, so that all end on the same step."""


class PendingDrain(Message, frozen=True):
    """An operator's drain, or its cancellation. The group's leader repeats it in each session."""

    is_forced: bool = False
    is_cancelled: bool = False
    is_from_launcher: bool = False


class Recover(Message, frozen=True):
    """Without `force`, only reports what the recovery waits for."""

    force: bool = False
    accepted_risk: str | None = None
    """If set, `force` is refused unless this is still the `risk` of the CommandResult."""
    take_over: bool = False
    """A standby takes a term, and recovers like a service that an operator has started."""
    new_job: bool = False
    """Groups with empty disks start a job without the absent ones."""


class ClaimExports(Message, frozen=True):
    """Successful if the launcher of `group` writes the periodic exports for `lease_seconds`."""

    group: int
    lease_seconds: float


class RequestSnapshot(Message, frozen=True):
    """Leases a snapshot until the connection closes. The grant is repeated in each epoch."""

    interval_steps: int | None = None
    """If positive, the lease begins at a saved step that is a multiple of it."""
    exported_step: int = 0
    """If this is the last saved step, the lease begins at the next multiple."""


class ExportHeartbeat(Message, frozen=True):
    """The export on this connection is neither paused nor blocked, so a rollback waits for it."""


class RequeueBatches(Message, frozen=True):
    batch_indexes: tuple[int, ...] | None
    """None for the whole quarantine."""


class Resize(Message, frozen=True):
    """Answered after the first step in the new configuration. Closing the connection cancels it."""

    group_count: int
    min_replicas: int
    is_service_command_updated: bool = False
    """The operator declares that the service's next start has at least this `group_count`."""

    def __str__(self) -> str:
        return f"resize to {self.group_count} groups with min_replicas={self.min_replicas}"


class RollBackJob(Message, frozen=True):
    """Answered after the fork's first step."""

    job_id: str
    """The full id of the parent, so that a repeated command has no second effect."""
    step: int
    skipped_batches: tuple[int, int] = (0, 0)
    """A half-open range."""

    def __str__(self) -> str:
        return f"rollback to step {self.step}"


class CommandResult(Message, frozen=True):
    is_successful: bool
    text: str
    is_foreign_group: bool = False
    """A Drain was refused because its `launcher_id` did not start the group."""
    risk: str | None = None
    """What a forced Recover may abandon, or None if there is nothing to force."""
    is_retryable: bool = False
    is_copy_pending: bool = False
    """The job may need the disk of a drain or cordon until the status shows enough copies."""


class SnapshotGrant(Message, frozen=True):
    job_id: str
    epoch: int
    snapshot: Snapshot
    batch_count: int
    sources: Directory
    pending_batch_indexes: tuple[int, ...] = ()
    """The unconsumed batches below the highest consumed one, in ascending order."""
    inputs: dict[str, str] | None = None
    quarantined_batch_indexes: tuple[int, ...] = ()
    id_number: int = 0
    skipped_batches: tuple[tuple[int, int], ...] = ()
    offers: tuple[StripeOffer, ...] = ()
    """These disks are sources too."""


ToService = (
    Vote | GetServiceInfo | GetIncidents | ReportScriptPosition
    | Hello | Report | Heartbeat | KeepAlive | ProposalSynced | Acknowledge | ReduceFailed
    | GradientRejected | StorageFailed | CheckpointWritten | TensorDigests | Position
    | GradientLayouts | TransferFailed | Leave | GroupBroken | Superseded | GetStatus
    | Subscribe | Drain | PendingDrain
    | ProcessExited | RankRefused | Recover | ClaimExports
    | RequestSnapshot | ExportHeartbeat | UpdateAbsent | LinksProbed | Declaration
    | Resize | RollBackJob | StripeCopied | RequeueBatches | StateModified
    | GradientMismatch | ReportConfirmed | BatchStarted | AuditReport | OfferStripes
    | MachineReport | CordonMachine
    | Stop
    | StripeUploaded | ExportLocation | ProgramRaised
)  # fmt: skip
FromService = (
    RequestVote | ServiceInfo | IncidentChanges | InputsAccepted | ReplacementNotice | ScriptPeers
    | Welcome | Redirect | Refusal | Ping | Propose | Directive | Exclude | OpenTransfer | Follow
    | AbortTransfers | WriteCheckpoint | Retain | DescribeState | Release | Status | LauncherStatus
    | ConfirmReport | CommandResult | SnapshotGrant | PrepareSource | ProbeLinks | LogWarning
    | Stop | PackedProposal | RestorePoints | CopyCheckpoint | PendingDrain
    | EndStage | AuditDirective | LogStack
    | UploadStripe | SharedExportResult
    | AssignMachine
)  # fmt: skip
