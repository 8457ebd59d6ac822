"""The bounded history in memory. Merging is idempotent, so services copy it in any direction."""

from collections.abc import Iterable
from datetime import UTC, datetime

from msgspec.structs import replace

from epochfence.protocol.incidents import (
    EvictedTotals,
    GroupRoster,
    HostTotal,
    Incident,
    IncidentEntry,
    IncidentRecord,
    IncidentSummary,
    TrainingClock,
    rank_hosts,
    sum_incidents,
)

MAX_INCIDENT_COUNT = 10_000
EVICTION_COUNT = 500
RECENT_INCIDENT_COUNT = 50
RANKED_HOST_COUNT = 5
DAY_SECONDS = 86_400
SUMMARY_CACHE_SECONDS = 60


def _get_precedence(incident: Incident) -> tuple[bool, float, bool]:
    return (not incident.is_ongoing, incident.seconds_lost, incident.kind != "stall")


def _select_worst_hosts(incidents: list[Incident]) -> tuple[HostTotal, ...]:
    """The host with the most lost time is always included, however few its faults."""
    hosts = rank_hosts(incidents)
    costliest = max(hosts, key=lambda host: host.seconds_lost, default=None)
    if costliest and costliest not in hosts[:RANKED_HOST_COUNT]:
        hosts[RANKED_HOST_COUNT - 1] = costliest
    return tuple(hosts[:RANKED_HOST_COUNT])


class IncidentHistory:
    def __init__(self, records: Iterable[IncidentRecord] = ()) -> None:
        self.clock, self.roster, self._evicted = TrainingClock(), GroupRoster(), EvictedTotals()
        self.incidents: dict[int, Incident] = {}
        self.sequence = 0
        self._changes: dict[object, tuple[int, IncidentRecord]] = {}
        """Each current record with the `sequence` of its last change, in that order."""
        self._summary: tuple[float, IncidentSummary] | None = None
        for record in records:
            self.store_record(record)

    def merge_record(self, record: IncidentRecord) -> None:
        """Store another service's record, unless this history has it or a later version."""
        match record:
            case IncidentEntry(incident_id, incident) if known := self.incidents.get(incident_id):
                is_newer = _get_precedence(incident) > _get_precedence(known)
            case IncidentEntry():
                is_newer = True
            case EvictedTotals():
                is_newer = record.until > self._evicted.until
            case TrainingClock():
                is_newer = record.order > self.clock.order
            case GroupRoster():
                is_newer = record.version > self.roster.version
        if is_newer:
            self.store_record(record)

    def store_record(self, record: IncidentRecord) -> None:
        key: object = type(record)
        match record:
            case IncidentEntry() if record.incident.time.timestamp() <= self._evicted.until:
                return
            case IncidentEntry():
                key, self._summary = record.incident_id, None
                self.incidents[record.incident_id] = record.incident
            case EvictedTotals():
                self._evicted, self._summary = record, None
                for incident_id, incident in list(self.incidents.items()):
                    if incident.time.timestamp() <= record.until:
                        del self.incidents[incident_id], self._changes[incident_id]
            case TrainingClock():
                self.clock = record
            case GroupRoster():
                self.roster = record
        self.sequence += 1
        self._changes.pop(key, None)
        self._changes[key] = (self.sequence, record)

    def evict_oldest(self) -> None:
        if len(self.incidents) <= MAX_INCIDENT_COUNT:
            return
        incidents = self.list_incidents()
        until = incidents[EVICTION_COUNT - MAX_INCIDENT_COUNT - 1].time
        totals = sum_incidents((i for i in incidents if i.time <= until), self._evicted.totals)
        self.store_record(EvictedTotals(until.timestamp(), totals))

    def list_changes(self, after_sequence: int = 0) -> list[IncidentRecord]:
        records = []
        for sequence, record in reversed(self._changes.values()):
            if sequence <= after_sequence:
                break
            records.append(record)
        return records[::-1]

    def list_incidents(self) -> list[Incident]:
        return sorted(self.incidents.values(), key=lambda incident: incident.time)

    def get_summary(self, now: float) -> IncidentSummary:
        if self._summary is None or now - self._summary[0] > SUMMARY_CACHE_SECONDS:
            incidents = self.list_incidents()
            day_start = datetime.fromtimestamp(now - DAY_SECONDS, UTC)
            summary = IncidentSummary(
                sum_incidents(incidents, self._evicted.totals),
                sum_incidents(incident for incident in incidents if incident.time >= day_start),
                _select_worst_hosts(incidents),
                tuple(incidents[-RECENT_INCIDENT_COUNT:]),
            )
            self._summary = (now, summary)
        summary, seconds = self._summary[1], self.clock.training_seconds
        seconds_lost = sum(total.seconds_lost for total in summary.totals.values())
        degraded_seconds = self.clock.degraded_seconds
        useful_seconds = max(0.0, seconds - self.clock.abandoned_seconds - degraded_seconds)
        goodput = useful_seconds / (seconds + seconds_lost) if seconds else None
        return replace(
            summary,
            training_seconds=round(seconds, 3),
            goodput=goodput,
            degraded_seconds=round(degraded_seconds, 3),
        )
