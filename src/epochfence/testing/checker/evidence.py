"""What the files say, indexed for the checks that span several processes."""

import copy
import math
import pickle
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec

from epochfence.testing.checker import messages
from epochfence.testing.checker.faults import FaultLog
from epochfence.testing.checker.files import HistoryFile
from epochfence.testing.checker.messages import Json, Snapshot, Stripe, Term, Value
from epochfence.testing.checker.report import Gap, Promise, TransferSummary, Violation

ReportedBatches = messages.BatchRuns | dict[int, tuple[int, ...]]
KeyT = TypeVar("KeyT")
NumberT = TypeVar("NumberT", int, float)


def _find_minima(items: Iterable[tuple[KeyT, NumberT]]) -> dict[KeyT, NumberT]:
    minima: dict[KeyT, NumberT] = {}
    for key, value in items:
        minima[key] = min(value, minima.get(key, value))
    return minima


class Commit(NamedTuple):
    value: Value
    epoch: int
    attempt: int | None
    """None if only a rank's CommitStep command is recorded."""


class SentAcknowledgement(msgspec.Struct, gc=False):
    value: Value
    attempt: int
    batch_index: int | None
    list_digest: int
    term: Term
    time: float


class RecordedGradient(msgspec.Struct, gc=False):
    step: int
    batch_indexes: tuple[int, ...]
    """They ascend, and include those of the computations that this one continues."""
    is_intact: bool | None
    """None while a required verification of the state has no result."""
    is_finished: bool = False
    is_stale: bool = False
    """It was not computed on the preceding step."""


class Application(msgspec.Struct, gc=False):
    """An Apply or StoreStep, and the rank's reply."""

    epoch: int
    step: int
    stripe: Stripe | None
    attempt: int | None = None
    """That of the all-reduce; None if the update is that of an earlier epoch."""
    gradient: RecordedGradient | None = None
    """What the rank put into the all-reduce."""
    result: tuple[str, str] | None = None
    """The checksums of the state and of the update."""
    time: float = 0.0

    def has_result(self, value: Value, rank: int) -> bool:
        return self.result == (value.checksums[rank], value.update_checksums[rank])


class Epoch:
    """An epoch record that is known to have started."""

    def __init__(self, record: messages.EpochRecord, time: float) -> None:
        job, schedule = record.job, record.schedule
        self.record, self.time = record, time
        self.number, self.term, self.cause = record.number, record.term, record.cause
        self.job_id, self.min_replicas = job.job_id, job.min_replicas
        self.group_count, self.group_size = job.group_count, len(job.layouts)
        self.fork, self.fork_epoch = job.fork, job.fork.epoch if job.fork else 0
        self.has_data_plane = messages.LIGHTWEIGHT_LAYOUT not in job.layouts
        self.groups, self.holders = record.groups, record.holders
        self.first_step = schedule.first_step
        self.base = record.base_commit.value if record.base_commit else None
        self.adopted = record.adopted.value if record.adopted else None

    def has_adopted(self, value: Value, rank: int | None = None) -> bool:
        """An adopted update may lead to another state than the one that its holder reported."""
        ranks = slice(None) if rank is None or value.checksums[0] else slice(rank, rank + 1)
        return self.adopted is not None and (
            (self.adopted.step, self.adopted.update_checksums[ranks])
            == (value.step, value.update_checksums[ranks])
        )


@dataclass(eq=False)
class Member:
    file: HistoryFile
    group: int
    rank: int
    entered_epochs: set[int] = field(default_factory=set)
    proposed_epochs: set[tuple[tuple[int, ...], int]] = field(default_factory=set)
    acknowledgements: dict[tuple[int, int], list[SentAcknowledgement]] = field(
        default_factory=lambda: defaultdict(list)
    )
    applications: dict[tuple[int, int], list[Application]] = field(
        default_factory=lambda: defaultdict(list)
    )
    """Like `acknowledgements`, by epoch and step."""
    contributions: dict[int, list[RecordedGradient]] = field(
        default_factory=lambda: defaultdict(list)
    )
    """By step, the gradients that went into an all-reduce. After the files are read, this and
    `applications` are empty outside of `Evidence.load_groups`."""
    epoch: int = 0
    saved_step: int = -1
    committed_step: int = -1
    is_released: bool = False

    def find_acknowledgement(self, commit: Commit) -> SentAcknowledgement | None:
        """Return the first acknowledgement that equals `commit`."""
        for sent in self.acknowledgements.get((commit.epoch, commit.value.step), ()):
            if sent.value == commit.value and commit.attempt in (None, sent.attempt):
                return sent
        return None

    def __str__(self) -> str:
        return self.file.name


@dataclass
class Service:
    file: HistoryFile
    service_id: int
    term: Term = ()
    epoch: int = 0
    saved_step: int = -1
    first_term: Term = ()
    first_epoch: float = math.inf
    first_step: float = math.inf
    """With `first_epoch`, the lowest that it logged. It logs none that its log had at its start."""

    def has_log_of(self, other: "Service") -> bool:
        """Return whether this process started with the complete log of `other`."""
        return (
            bool(other.term and self.first_term)
            and self.first_term[0] == other.term[0] + 1
            and 0 < other.epoch < self.first_epoch
            and other.saved_step < self.first_step
        )


class Evidence:
    """A field whose values are not sets or lists needs a rule in `merging.py`."""

    def __init__(self, spill_directory: Path) -> None:
        self.spill_directory = spill_directory
        self.values: dict[Value, Value] = {}
        """One shared object for all equal acknowledged values."""
        self.violations: dict[Violation, None] = {}
        self.counts: Counter[str] = Counter()
        self.members: dict[tuple[int, int], list[Member]] = defaultdict(list)
        """The incarnations of each group and rank."""
        self.services: list[Service] = []
        self.gaps: dict[Gap, None] = {}
        self.faults = FaultLog([])
        self.torn_fault_log_count = 0
        self.has_launcher = False
        self.is_declared_interrupted = False
        """The user declares that a kill or a power loss, and no truncation, has ended the files."""
        self.hosts: set[str] = set()
        self.ended_at = 0.0
        # Steps.
        self.saving_job_ids: set[str] = set()
        """The jobs for which a service logged a step after step 0."""
        self.final_steps: set[int] = set()
        self.compute_seconds: dict[int, float] = {}
        """The shortest computation of each step."""
        self.commit_logs: dict[Commit, list[tuple[Term, float]]] = defaultdict(list)
        """The term and time of each service that logged a commit."""
        self.commits: dict[int, dict[Commit, None]] = defaultdict(dict)
        self.announcements: dict[tuple[int, int], float] = {}
        """By epoch and step, since a rollback repeats step indexes."""
        self.log_times: dict[tuple[int, int], float] = {}
        self.named_checkpoints: dict[tuple[int, Snapshot], int] = {}
        """By epoch, the first step whose commit names each checkpoint."""
        self.announced_at: dict[int, float] = {}
        """`select_steps` derives this and the next two fields from the previous three."""
        self.logged_at: dict[int, float] = {}
        self.checkpoints: dict[Snapshot, int] = {}
        self.written_stripes: dict[tuple[int, int, str], set[Stripe]] = defaultdict(set)
        """By the step of a checkpoint, a rank and its checksum."""
        self.retentions: set[tuple[tuple[int, ...], int]] = set()
        self.reported_batches: dict[int, list[tuple[int, ReportedBatches]]] = defaultdict(list)
        """By step, each distinct epoch and batches that the training programs were told."""
        self.batch_positions: set[tuple[int, frozenset[int]]] = set()
        self.inherited_skipped_batches: set[tuple[int, int]] = set()
        """The batch count and the pending batches from which a leader asked the job to start."""
        self.command_contexts: dict[tuple[int, int], tuple[Json, Json | None, Member]] = {}
        """By group and request id: a command, its predecessor, and the first rank seen."""
        self.verified_states: dict[tuple[int, int, str], Member] = {}
        """The step, rank and checksum of the states that ranks healed to or entered with."""
        self.follower_commits: dict[tuple[int, int, int, tuple[str, str]], Member] = {}
        """The key is a CommitStep's step, epoch and rank, and its state and update checksums."""
        self.announced_states: dict[tuple[int, int, str], Member] = {}
        """The same for the saved steps that the training programs were told of."""
        self.invalid_entries: list[tuple[Member, int]] = []
        # Epochs and transfers.
        self.epochs: dict[int, Epoch] = {}
        self.revisions: dict[int, list[messages.ScheduleRevision]] = defaultdict(list)
        """By epoch."""
        self.late_commits: set[Commit] = set()
        """Commits that a service logged after a newer epoch."""
        self.stale_commits: list[tuple[Member, Value, int, int]] = []
        """A step that a rank adopted, the epoch that saved it, and the rank's newer epoch."""
        self.operations: list[tuple[float, messages.Resize | messages.RollBackJob]] = []
        self.declared_inputs: set[tuple[str, str]] = set()
        self.overriding_inputs: set[tuple[str, str]] = set()
        """The names and values that a leader declared as replacements of the job's."""
        self.logged_epochs: set[int] = set()
        self.directing_terms: dict[Term, float] = {}
        """The terms from which a leader received a directive, with the time of one."""
        self.admitting_epochs: dict[int, set[int]] = {}
        """The groups that entered each epoch from outside."""
        self.reported_fault_times: dict[int, list[float]] = defaultdict(list)
        """By group, when it reported a fault of its own or asked to leave."""
        self.transfer_files: dict[str, set[HistoryFile]] = defaultdict(set)
        """The services and leaders that knew of each transfer."""
        self.transfer_terms: dict[str, tuple[int, ...]] = {}
        """The oldest term that logged each transfer."""
        self.transfer_fence_terms: set[Term] = set()
        self.faulted_epochs: set[int] = set()
        """Epochs in which a member reported a non-finite gradient or a failed disk."""
        self.recovered_epochs: set[int] = set()
        """Epochs whose members reported to another term."""
        self.retried_attempts: set[tuple[int, int]] = set()
        self.failed_attempts: set[tuple[int, int]] = set()
        self.transfers: dict[str, TransferSummary] = {}
        self.admitted_transfers: dict[str, int] = {}
        """The transfers that were open at their learner when it entered an epoch."""

    def _list_group_members(self, group: int) -> list[Member]:
        return [m for key, members in self.members.items() if key[0] == group for m in members]

    def spill_group(self, group: int) -> None:
        """Move the records that `group` has for each rank and step to a file."""
        members = self._list_group_members(group)
        records = [(member.applications, member.contributions) for member in members]
        (self.spill_directory / str(group)).write_bytes(pickle.dumps(records))
        self.command_contexts.clear()
        for member in members:
            member.applications, member.contributions = {}, {}

    def load_groups(self, groups: Iterable[int]) -> Iterator[int]:
        """Yield each of `groups` while its spilled records are in memory."""
        for group in sorted(groups):
            if members := self._list_group_members(group):
                records = pickle.loads((self.spill_directory / str(group)).read_bytes())
                for member, record in zip(members, records, strict=True):
                    member.applications, member.contributions = record
            yield group
            for member in members:
                member.applications, member.contributions = {}, {}

    def add_violation(self, promise: Promise, text: str) -> None:
        self.violations[Violation(promise, text)] = None

    def add_gap(self, promises: tuple[Promise, ...], text: str) -> None:
        self.gaps[Gap(promises, text)] = None

    def add_absence(self, promise: Promise, text: str) -> None:
        """Report that no file has a required record: a violation, unless files are incomplete."""
        if any(promise in gap.promises for gap in self.gaps):
            self.add_gap((promise,), text)
        else:
            self.add_violation(promise, text)

    def add_commit(self, record: messages.CommitRecord) -> Commit:
        commit, step = Commit(record.value, record.epoch, record.attempt), record.value.step
        self.commits[step][commit] = None
        key = (record.epoch, record.checkpoint)
        self.named_checkpoints[key] = min(step, self.named_checkpoints.get(key, step))
        return commit

    def add_announcement(self, epoch: int, step: int, time: float) -> None:
        self.announcements[epoch, step] = min(time, self.announcements.get((epoch, step), math.inf))

    def add_reported_batches(self, epoch: int, step: int, batches: ReportedBatches) -> None:
        if (epoch, batches) not in self.reported_batches[step]:
            self.reported_batches[step].append((epoch, batches))

    def select_steps(self, is_selected: Callable[[int, int], bool]) -> "Evidence":
        """Return a view of the steps with `is_selected(epoch, step)`. It shares the findings."""
        view = copy.copy(self)
        view.commits, view.reported_batches = defaultdict(dict), defaultdict(list)
        for step, commits in self.commits.items():
            if selected := {commit: None for commit in commits if is_selected(commit.epoch, step)}:
                view.commits[step] = selected
        for step, reports in self.reported_batches.items():
            view.reported_batches[step] = [each for each in reports if is_selected(each[0], step)]
        view.announced_at, view.logged_at = (
            _find_minima((key[1], time) for key, time in times.items() if is_selected(*key))
            for times in (self.announcements, self.log_times)
        )
        view.checkpoints = _find_minima(
            (checkpoint, step)
            for (epoch, checkpoint), step in self.named_checkpoints.items()
            if is_selected(epoch, step)
        )
        return view

    def add_epoch(self, record: messages.EpochRecord, time: float) -> None:
        known = self.epochs.get(record.number)
        if known is None:
            self.epochs[record.number] = Epoch(record, time)
        elif known.record == record:
            known.time = min(known.time, time)
        elif known.job_id != (job_id := record.job.job_id):
            text = (
                f"jobs {known.job_id} and {job_id} both have epoch {known.number}; either they "
                "share this history directory, or a job was restarted from step 0"
            )
            self.add_violation("P3", text)
        else:
            self.add_violation("P3", f"two different epochs have the number {known.number}")
        if base := record.base_commit:
            self.add_commit(base)

    def add_revision(self, revision: messages.ScheduleRevision) -> None:
        if revision not in reversed(known := self.revisions[revision.epoch]):
            known.append(revision)
            self.add_commit(revision.base_commit)

    def get_commits(self, step: int) -> list[Commit]:
        """Return the commits of `step`, without the CommitStep commands that repeat one."""
        commits = self.commits[step]
        recorded = {commit[:2] for commit in commits if commit.attempt is not None}
        return [c for c in commits if c.attempt is not None or c[:2] not in recorded]

    def get_saved_value(self, step: int) -> Value | None:
        return next(iter(self.commits[step])).value if step in self.commits else None

    def find_participants(self, epoch: Epoch, group: int, rank: int) -> list[Member]:
        """Return the recorded processes that were, or were about to be, members of `epoch`."""
        members = self.members.get((group, rank), [])
        entered = [member for member in members if epoch.number in member.entered_epochs]
        return entered or [m for m in members if (epoch.term, epoch.number) in m.proposed_epochs]

    def has_all_leaders(self, epoch: Epoch) -> bool:
        """Return whether everything that the groups of `epoch` sent is recorded."""
        return all(
            any(
                not leader.file.is_torn or leader.epoch > epoch.number
                for leader in self.find_participants(epoch, group, 0)
            )
            for group in epoch.groups
        )

    def get_saved_time(self, step: int) -> float:
        return self.logged_at.get(step, self.announced_at.get(step, 0.0))

    def get_commit_time(self, record: messages.CommitRecord) -> float:
        key = (record.epoch, record.value.step)
        return self.log_times.get(key, self.announcements.get(key, 0.0))

    def list_members(self) -> list[Member]:
        return [member for members in self.members.values() for member in members]

    @cached_property
    def is_on_one_machine(self) -> bool:
        return all(host.startswith("127.") or host in ("::1", "localhost") for host in self.hosts)

    @cached_property
    def has_one_clock(self) -> bool:
        """Whether the times of different files show the order of their events."""
        return self.is_on_one_machine and not any(
            member.file.has_clock_jump for member in self.list_members()
        )
