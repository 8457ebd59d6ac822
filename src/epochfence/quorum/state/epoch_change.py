"""The way from the current epoch to the next: its causes, the hold and the proposal."""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field, replace

from epochfence.protocol.records import AdoptedStep, BatchFault, EpochRecord
from epochfence.quorum.state.group import Group


@dataclass(frozen=True, slots=True)
class Hold:
    """A step boundary at which no all-reduce starts."""

    deadline: float
    reserved: tuple[Group, ...] = ()
    is_voluntary_change: bool = False
    duration_seconds: float | None = None
    """Until the deadline is set: the commit that announces the hold must first be synced."""
    is_resolved: bool = False
    """The reserved learners have caught up, failed or run out of time."""


@dataclass(slots=True)
class Proposal:
    record: EpochRecord
    proposed_at: float
    recipients: set[int] = field(default_factory=set)
    confirmers: set[int] = field(default_factory=set)
    ineligible: set[int] = field(default_factory=set)
    """Those that have since reported an empty or possibly old disk. They cannot sync it."""

    def add_recipients(self, groups: Iterable[int]) -> None:
        self.recipients.update(groups)

    def remove_recipient(self, group: int) -> None:
        self.recipients.discard(group)

    def record_sync(self, group: int) -> None:
        self.confirmers.add(group)

    def disqualify_group(self, group: int) -> None:
        self.ineligible.add(group)


class Debounce:
    """Delays a decision until its inputs stop changing, for a bounded time."""

    def __init__(self) -> None:
        self._first_at: float | None = None
        self._last_at = -math.inf
        self.count = 0

    def record_change(self, now: float) -> None:
        self._first_at = now if self._first_at is None else self._first_at
        self._last_at = now
        self.count += 1

    def get_deadline(self, quiet_seconds: float, limit_seconds: float) -> float:
        if self._first_at is None:
            return -math.inf
        return min(self._last_at + quiet_seconds, self._first_at + limit_seconds)


class EpochChange:
    """Each epoch has a new one."""

    def __init__(self) -> None:
        self.batch_faults: dict[int, BatchFault] = {}
        """By group, how its computation failed since the last schedule was planned."""
        self.raising_groups: set[int] = set()
        """The groups whose program has raised an exception in this epoch."""
        self.requeued_batches: set[int] = set()
        self.causes: list[str] = []
        """Non-empty if the epoch cannot save another step."""
        self.losses = Debounce()
        self.arrivals = Debounce()
        self.earliest_at = -math.inf
        self.due_since: float | None = None
        """Since when a voluntary change has waited for transfers."""
        self.closing_since: float | None = None
        self.hold: Hold | None = None
        self.proposal: Proposal | None = None

    def record_batch_fault(self, group: int, fault: BatchFault) -> None:
        self.batch_faults.setdefault(group, fault)

    def record_exception(self, group: int) -> None:
        self.raising_groups.add(group)

    def record_hang(self, group: int) -> None:
        """Replace any other fault, since the process still computes its batch."""
        self.batch_faults[group] = "hung"

    def clear_batch_faults(self) -> None:
        self.batch_faults = {}

    def discard_step(self) -> None:
        """Forget what concerns the first unsaved step, which a rollback abandons."""
        self.batch_faults, self.requeued_batches = {}, set()
        self.earliest_at, self.hold, self.arrivals = -math.inf, None, Debounce()

    def requeue_batches(self, batch_indexes: set[int]) -> None:
        self.requeued_batches |= batch_indexes

    def add_cause(self, cause: str, lost_at: float | None = None) -> None:
        self.causes.append(cause)
        if lost_at is not None:
            self.losses.record_change(lost_at)

    def delay_until(self, earliest_at: float) -> None:
        self.earliest_at = earliest_at

    def mark_due(self, now: float) -> float:
        """Return since when a voluntary change has been due."""
        self.due_since = now if self.due_since is None else self.due_since
        return self.due_since

    def cancel_due_change(self) -> None:
        self.due_since = None

    def close_epoch(self, now: float) -> None:
        self.closing_since = now

    def set_hold(self, hold: Hold | None) -> None:
        self.hold = hold

    def start_hold_timer(self, now: float) -> None:
        if (hold := self.hold) and hold.duration_seconds is not None:
            self.hold = replace(hold, deadline=now + hold.duration_seconds, duration_seconds=None)

    def resolve_hold(self) -> None:
        assert self.hold is not None
        self.hold = replace(self.hold, reserved=(), is_resolved=True)

    def propose_epoch(self, record: EpochRecord, now: float) -> None:
        self.proposal = Proposal(record, now)

    def drop_proposal(self) -> None:
        self.proposal = None


class Adoption:
    def __init__(self) -> None:
        self.offered: AdoptedStep | None = None
        """The step that this term adopted because a survivor held it."""
        self.fetched_at = -math.inf
        """When the members' fetch of the adopted update last made progress."""
        self._fetched_bytes = 0
        self.repaired_at = -math.inf
        """When a member's repair of the all-reduce last made progress."""

    def record_repair(self, now: float) -> None:
        self.repaired_at = now

    def offer_step(self, step: AdoptedStep | None) -> None:
        self.offered = step

    def record_fetch(self, fetched_bytes: int | None, now: float) -> bool:
        """`fetched_bytes` is None while no member fetches. Return whether there is progress."""
        has_progressed = fetched_bytes is None or fetched_bytes > self._fetched_bytes
        self.fetched_at = now if has_progressed else self.fetched_at
        self._fetched_bytes = fetched_bytes or 0
        return has_progressed
