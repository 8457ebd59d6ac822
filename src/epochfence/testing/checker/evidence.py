"""What the files say, indexed for the checks that span several processes."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

from epochfence.testing.checker.files import Event, HistoryFile, Json
from epochfence.testing.checker.report import Promise, TransferSummary, Violation


class Value(NamedTuple):
    step: int
    checksums: tuple[str, ...]
    update_checksums: tuple[str, ...]


def parse_value(fields: Json) -> Value:
    return Value(fields["step"], tuple(fields["checksums"]), tuple(fields["update_checksums"]))


class Commit(NamedTuple):
    value: Value
    epoch: int
    attempt: int | None
    """None if only a rank's Promote command is recorded."""


def parse_commit(fields: Json) -> Commit:
    return Commit(parse_value(fields["value"]), fields["epoch"], fields["attempt"])


class Acknowledgement(NamedTuple):
    value: Value
    attempt: int
    batch_index: int | None


class Application(NamedTuple):
    """A rank's reply to Apply or Reaffirm."""

    checksum: str
    update_checksum: str
    stripe: tuple[int, int] | None
    batch_index: int | None
    """The batch whose gradient the rank put into the all-reduce."""
    is_reduced: bool
    """False if the update is that of an earlier epoch."""


class Epoch:
    """An epoch record that is known to have started."""

    def __init__(self, record: Json, time: float) -> None:
        self.record, self.time = record, time
        self.number: int = record["number"]
        self.term = tuple(record["term"])
        self.job_id: str = record["job"]["job_id"]
        self.group_count: int = record["job"]["group_count"]
        self.group_size = len(record["job"]["layouts"])
        self.min_replicas: int = record["job"]["min_replicas"]
        self.groups: tuple[int, ...] = tuple(record["groups"])
        self.holders: tuple[int, ...] = tuple(record["holders"])
        self.cause: str = record["cause"]
        schedule = record["schedule"]
        self.first_step: int = schedule["first_step"]
        self.rows = [{int(group): row[group] for group in row} for row in schedule["rows"]]
        self.contributors: list[int] = schedule["contributors"]
        self.returned: list[int] = schedule["returned"]
        self.next_index: int = schedule["next_index"]
        base, carried = record.get("base_commit"), record.get("carried")
        self.base = parse_value(base["value"]) if base else None
        self.carried = parse_value(carried["value"]) if carried else None


@dataclass(eq=False)
class Member:
    file: HistoryFile
    group: int
    rank: int
    entered_epochs: set[int] = field(default_factory=set)
    proposed_epochs: set[tuple[tuple[int, ...], int]] = field(default_factory=set)
    acknowledgements: dict[tuple[int, int], list[Acknowledgement]] = field(
        default_factory=lambda: defaultdict(list)
    )
    applications: dict[tuple[int, int], list[Application]] = field(
        default_factory=lambda: defaultdict(list)
    )
    """Like `acknowledgements`, by epoch and step."""
    is_released: bool = False

    def __str__(self) -> str:
        return self.file.name


@dataclass
class Service:
    file: HistoryFile
    service_id: int
    term: tuple[int, ...] = ()


class Evidence:
    def __init__(self) -> None:
        self.violations: dict[Violation, None] = {}
        self.counts: Counter[str] = Counter()
        self.members: dict[tuple[int, int], list[Member]] = defaultdict(list)
        """The incarnations of each group and rank."""
        self.services: list[Service] = []
        self.chaos_events: list[Event] = []
        self.ended_at = 0.0
        self.final_step = -1
        # Steps.
        self.commits: dict[int, dict[Commit, None]] = defaultdict(dict)
        self.announced_at: dict[int, float] = {}
        self.logged_at: dict[int, float] = {}
        self.checkpoint_steps: set[int] = set()
        self.retentions: set[tuple[tuple[int, ...], int]] = set()
        self.reported_batches: dict[int, list[dict[str, int]]] = defaultdict(list)
        """The distinct `batch_indexes` that the training programs were told, by step."""
        self.batch_positions: set[tuple[int, frozenset[int]]] = set()
        """The batch count and the pending batches from which a leader asked the job to start."""
        self.command_contexts: dict[tuple[int, int], tuple[Json, Json | None, Member]] = {}
        """By group and request id: a command, its predecessor, and the first rank seen."""
        self.verified_states: dict[tuple[int, int, str], Member] = {}
        """The step, rank and checksum of the states that ranks healed to or entered with."""
        self.announced_states: dict[tuple[int, int, str], Member] = {}
        """The same for the saved steps that the training programs were told of."""
        self.invalid_entries: list[tuple[Member, int]] = []
        # Epochs and transfers.
        self.epochs: dict[int, Epoch] = {}
        self.late_commits: set[Commit] = set()
        """Commits that a service logged after a newer epoch."""
        self.old_promotions: list[tuple[Member, Value, int, int]] = []
        """A step that a rank adopted, the epoch that saved it, and the rank's newer epoch."""
        self.admitting_epochs: set[int] = set()
        self.faulted_epochs: set[int] = set()
        """Epochs in which a member reported a non-finite gradient or a failed disk."""
        self.recovered_epochs: set[int] = set()
        """Epochs whose members reported to another term."""
        self.retried_attempts: set[tuple[int, int]] = set()
        self.failed_attempts: set[tuple[int, int]] = set()
        self.transfers: dict[str, TransferSummary] = {}
        self.admitted_transfers: dict[str, int] = {}
        """The transfers that were open at their learner when it entered an epoch."""

    def add_violation(self, promise: Promise, text: str) -> None:
        self.violations[Violation(promise, text)] = None

    def add_commit(self, fields: Json) -> Commit:
        commit = parse_commit(fields)
        self.commits[commit.value.step][commit] = None
        self.checkpoint_steps.add(fields["checkpoint"]["step"])
        return commit

    def add_announcement(self, step: int, time: float) -> None:
        self.announced_at[step] = min(time, self.announced_at.get(step, math.inf))

    def add_epoch(self, record: Json, time: float) -> None:
        known = self.epochs.get(record["number"])
        if known is None:
            self.epochs[record["number"]] = Epoch(record, time)
        elif known.record == record:
            known.time = min(known.time, time)
        elif known.job_id != (job_id := record["job"]["job_id"]):
            text = (
                f"jobs {known.job_id} and {job_id} both have epoch {known.number}; either they "
                "share this history directory, or a job was restarted from step 0"
            )
            self.add_violation("P3", text)
        else:
            self.add_violation("P3", f"two different epochs have the number {known.number}")
        if base := record.get("base_commit"):
            self.add_commit(base)

    def get_commits(self, step: int) -> list[Commit]:
        """Return the commits of `step`, without the Promote commands that repeat one."""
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
        return all(is_complete(self.find_participants(epoch, group, 0)) for group in epoch.groups)


def is_complete(members: list[Member]) -> bool:
    """An event is written before it takes effect, so only a lost or torn file can lack one."""
    return bool(members) and not any(member.file.is_torn for member in members)
