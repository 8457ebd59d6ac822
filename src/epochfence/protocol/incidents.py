"""The incident history's records, as the service stores, copies and reports them."""

from collections.abc import Iterable
from datetime import datetime
from typing import Literal

from msgspec import field

from epochfence.protocol.records import Message, Record

IncidentKind = Literal[
    "fault", "stall", "heal", "rejected_gradient", "quarantine", "drain", "refusal", "resize",
    "rollback", "forced_recovery", "replacement", "cordon",
]  # fmt: skip
Version = tuple[int, int]
"""The counter of the term that wrote a record, and a number that grows with each change."""


class Incident(Record, frozen=True):
    kind: IncidentKind
    time: datetime
    group: int | None
    rank: int | None
    host: str | None
    cause: str
    seconds_lost: float = 0.0
    """Its share of the delay of saved steps. No second is charged to two incidents."""
    step: int | None = None
    """The last saved step at `time`."""
    is_ongoing: bool = False


class IncidentTotal(Record, frozen=True):
    count: int = 0
    seconds_lost: float = 0.0


class HostTotal(Record, frozen=True):
    host: str
    fault_count: int
    seconds_lost: float
    last_time: datetime
    last_cause: str


class RefusalStatus(Record, frozen=True):
    time: datetime
    group: int | None
    host: str | None
    reason: str


class IncidentSummary(Record, frozen=True):
    totals: dict[IncidentKind, IncidentTotal] = field(default_factory=dict)
    """They include the incidents that the bounded history has evicted."""
    last_day: dict[IncidentKind, IncidentTotal] = field(default_factory=dict)
    hosts: tuple[HostTotal, ...] = ()
    recent: tuple[Incident, ...] = ()
    training_seconds: float = 0.0
    goodput: float | None = None
    """This is the useful part of `training_seconds`, divided by the whole time with the losses."""
    degraded_seconds: float = 0.0
    """Absent groups and slow steps have cost this part of `training_seconds`."""


class IncidentEntry(Message, frozen=True):
    incident_id: int
    incident: Incident


class EvictedTotals(Message, frozen=True):
    """The sums of all incidents up to the Unix time `until`."""

    until: float = 0.0
    totals: dict[IncidentKind, IncidentTotal] = field(default_factory=dict)


class StepMark(Record, frozen=True):
    """Without a further loss, step `step + n` is saved at Unix time `time + n * step_seconds`."""

    time: float
    step: int
    step_seconds: float


class TrainingClock(Message, frozen=True):
    version: Version = (0, 0)
    training_seconds: float = 0.0
    mark: StepMark | None = None
    """None between runs."""
    abandoned_seconds: float = 0.0
    """The part of `training_seconds` whose steps the forks up to `fork_epoch` have abandoned."""
    fork_epoch: int = 0
    degraded_seconds: float = 0.0
    """Absent groups and slow steps have cost this part of `training_seconds`."""

    @property
    def order(self) -> tuple[float, Version]:
        """A later term may have started on an old or empty disk."""
        return (self.training_seconds, self.version)


class GroupRoster(Message, frozen=True):
    """What a later term needs to describe the groups that do not connect to it."""

    version: Version = (0, 0)
    hosts: dict[int, str] = field(default_factory=dict)
    drained_groups: frozenset[int] = frozenset()
    unfinished_groups: frozenset[int] = frozenset()
    """They were absent before the end of the run, and have not returned."""


IncidentRecord = IncidentEntry | EvictedTotals | TrainingClock | GroupRoster


class GetIncidents(Message, frozen=True):
    """Answered with IncidentChanges, also by a standby."""

    cursor: tuple[int, int] = (0, 0)
    """That of the previous answer. One of another process selects all records."""


class IncidentChanges(Message, frozen=True):
    records: tuple[IncidentRecord, ...]
    cursor: tuple[int, int]
    sent_at: float
    """The sender's Unix time, by which a receiver converts a StepMark to its own clock."""


def sum_incidents(
    incidents: Iterable[Incident], initial: dict[IncidentKind, IncidentTotal] | None = None
) -> dict[IncidentKind, IncidentTotal]:
    totals = dict(initial or {})
    for incident in incidents:
        total = totals.get(incident.kind) or IncidentTotal()
        totals[incident.kind] = IncidentTotal(
            total.count + 1, total.seconds_lost + incident.seconds_lost
        )
    return totals


def rank_hosts(incidents: Iterable[Incident]) -> list[HostTotal]:
    """Order the hosts with a fault or a stall by faults, then by lost time. Input: oldest first."""
    by_host: dict[str, list[Incident]] = {}
    for incident in incidents:
        if incident.host:
            by_host.setdefault(incident.host, []).append(incident)
    totals = []
    for host, own in by_host.items():
        faults = [incident for incident in own if incident.kind == "fault"]
        # A job at its minimum stalls for a silent group instead of removing it.
        fault_steps = {fault.step for fault in faults}
        stalls = {i.step: i for i in own if i.kind == "stall" and i.step not in fault_steps}
        if causes := sorted([*faults, *stalls.values()], key=lambda incident: incident.time):
            seconds = round(sum(incident.seconds_lost for incident in own), 3)
            totals.append(HostTotal(host, len(causes), seconds, causes[-1].time, causes[-1].cause))
    return sorted(totals, key=lambda total: (-total.fault_count, -total.seconds_lost))
