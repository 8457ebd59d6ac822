"""Turns the state machine's events into incidents, and measures the time that each one cost.

A gap lasts from the last commit before an event to the first commit after it that no epoch change
follows. Its loss is its duration minus the usual time of its steps. Each stall is charged from its
start on, and the incidents before the first stall share the rest. No I/O.
"""

import itertools
from dataclasses import dataclass
from datetime import UTC, datetime

from msgspec.structs import replace

from epochfence.protocol.incidents import (
    GroupRoster,
    Incident,
    IncidentEntry,
    StepMark,
    TrainingClock,
    Version,
)
from epochfence.protocol.status import LeaveCause, StallKind
from epochfence.quorum.effects import IncidentEvent
from epochfence.quorum.incidents.efficiency import EfficiencyMeter
from epochfence.quorum.incidents.history import IncidentHistory
from epochfence.quorum.state import JobState
from epochfence.quorum.status import Stall, find_stall, get_stall_kind, is_run_over

MIN_STALL_SECONDS = 1.0
MAX_MARK_LAG_SECONDS = 3.0
"""A stored mark that lags the recovered step by more comes from an old disk."""
ROSTER_INTERVAL_SECONDS = 10.0
MAX_CAUSE_LENGTH = 300
MAX_OPEN_INCIDENTS = 4096
OUTAGE_CAUSE = "the quorum service was down or recovering"
UNKNOWN_START_SUFFIX = "; this service has no record of the time before its start"


@dataclass(frozen=True, slots=True)
class _OpenIncident:
    entry: IncidentEntry
    stall_kind: StallKind | None = None
    is_starting: bool = False


def _increment_version(version: Version, state: JobState) -> Version:
    return (max(version[0], state.term.counter), version[1] + 1)


def _is_committing(state: JobState) -> bool:
    """Return whether a scan of all groups would be needless, and could delay a commit round."""
    times = state.history.commit_times
    return bool(times) and state.now - times[-1] < MIN_STALL_SECONDS and not state.change.causes


def _find_reported_commit(state: JobState) -> tuple[int, float] | None:
    """Return the last step whose commit a running group received, and the time of that."""
    commits = [
        (report.last_commit_age[0], group.session.reported_at - report.last_commit_age[1])
        for group in state.get_members()
        if (report := group.session.report) and report.last_commit_age
    ]
    return max(commits, key=lambda commit: (commit[0], -commit[1]), default=None)


def _count_abandoned_steps(clock: TrainingClock, state: JobState) -> TrainingClock:
    fork = state.epoch.job.fork if state.epoch else None
    if (
        fork is None
        or fork.epoch <= clock.fork_epoch
        or not (clock.mark and clock.mark.step_seconds)
    ):
        return clock
    seconds = (
        clock.abandoned_seconds + max(0, fork.parent_step - fork.step) * clock.mark.step_seconds
    )
    seconds = min(seconds, clock.training_seconds)
    return replace(clock, abandoned_seconds=seconds, fork_epoch=fork.epoch)


def _divide_loss(incidents: list[Incident], seconds: float, ended_at: float) -> list[float]:
    shares = [0.0] * len(incidents)
    leading_count = len(incidents)
    for index, incident in reversed(list(enumerate(incidents))):
        if incident.kind == "stall":
            started_at = incident.time.timestamp()
            shares[index] = min(seconds, max(0.0, ended_at - started_at))
            seconds, ended_at, leading_count = seconds - shares[index], started_at, max(1, index)
    # A heal that is admitted by another incident's epoch change adds no delay.
    charged = [index for index in range(leading_count) if incidents[index].kind != "heal"]
    charged = charged or list(range(leading_count))
    for index in charged:
        shares[index] += seconds / len(charged)
    return shares


class IncidentTracker:
    def __init__(self, history: IncidentHistory, first_id: int, clock_offset: float) -> None:
        """`clock_offset` converts the state machine's time to Unix time."""
        self._history, self._clock_offset = history, clock_offset
        self._ids = itertools.count(first_id)
        self._state: JobState | None = None
        self._mark: StepMark | None = None
        """The last commit before the open incidents. None between runs."""
        self._event_at = 0.0
        self._stored_clock = history.clock
        self._meter = EfficiencyMeter()
        self._roster_key: object = None
        self._recovered_state: JobState | None = None
        self.open_incidents: list[_OpenIncident] = []

    def record_event(self, state: JobState, event: IncidentEvent) -> None:
        self._follow_term(state)
        if not self.open_incidents:
            self._advance_mark(state, before=state.now)
        if event.kind == "rejected_gradient" and any(
            opened.entry.incident.kind == event.kind for opened in self.open_incidents
        ):
            return  # One bad step can have thousands, which would evict all other incidents.
        entry = self._create_entry(state, event, state.now + self._clock_offset)
        is_full = len(self.open_incidents) >= MAX_OPEN_INCIDENTS
        if not event.delays_step or self._mark is None or is_full:
            self._history.store_record(entry)
            return
        stall = self._get_open_stall() if event.kind == "fault" else None
        if stall and stall.stall_kind == "blocked":
            # The wait for a group that is then removed is the cost of that fault.
            self.open_incidents.remove(stall)
            entry = replace(entry, incident_id=stall.entry.incident_id)
        self._open_incident(state, entry)

    def observe_state(self, state: JobState | None) -> None:
        """Call this periodically, and after each commit while `open_incidents` is not empty."""
        self._follow_term(state)
        if state is None:
            return
        times = state.history.commit_times
        is_over = not _is_committing(state) and is_run_over(state)
        if self.open_incidents:
            # Members that wait only for the service compute ahead, which shortens the next step.
            required_count = 1 + any(
                opened.entry.incident.kind == "stall" and opened.stall_kind in (None, "recovering")
                for opened in self.open_incidents
            )
            commit_count = sum(time >= self._event_at for time in times)
            if commit_count >= required_count and not state.change.causes:
                self._charge_gap(state, times[-1], is_ongoing=False)
            else:
                self._charge_gap(state, state.now, is_ongoing=not is_over)
        if not self.open_incidents and (self._mark or not is_over):
            self._advance_mark(state)
        if is_over:
            self._mark, self._event_at = None, state.now
            self._store_clock(state, None)
        elif self._mark and len(self.open_incidents) <= MAX_OPEN_INCIDENTS:
            self._detect_stall(state, self._mark)

    def update_roster(self, state: JobState) -> None:
        # The drain of a group outside the epoch changes nothing else, hence the interval.
        key = (state.term, state.epoch_number, state.now // ROSTER_INTERVAL_SECONDS)
        if key == self._roster_key and _is_committing(state):
            return
        self._roster_key, roster = key, self._history.roster
        hosts, drained = dict(roster.hosts), set(roster.drained_groups)
        unfinished = set(roster.unfinished_groups)
        is_running = state.is_recovered and not (state.commit and state.commit.is_final)
        for group in state.groups:
            if group.has_reported or group.departure.has_started or group.run.has_reached_end:
                unfinished.discard(group.id)
            elif is_running:
                unfinished.add(group.id)
            if hello := group.session.hello:
                hosts[group.id] = hello.address.host
                if group.removal_cause is LeaveCause.DRAIN and group.departure.has_started:
                    drained.add(group.id)
                else:
                    drained.discard(group.id)
        current = GroupRoster(roster.version, hosts, frozenset(drained), frozenset(unfinished))
        if current != roster:
            version = _increment_version(roster.version, state)
            self._history.store_record(replace(current, version=version))

    def _follow_term(self, state: JobState | None) -> None:
        previous, self._state = self._state, state
        if previous and state is None:
            # The successor charges this time to its outage, or has saved steps in it.
            for opened in self.open_incidents:
                self._store_loss(opened.entry, 0.0, is_ongoing=False)
            self.open_incidents, self._mark = [], None
        elif state and not state.history.commit_times:
            self._review_outage(state)

    def _review_outage(self, state: JobState) -> None:
        """Open the outage before this term, or correct its start from newer evidence."""
        clock, cause = self._history.clock, OUTAGE_CAUSE
        mark, training_seconds = clock.mark, 0.0
        if state.is_recovered and state is not self._recovered_state:
            self._recovered_state, reported = state, _find_reported_commit(state)
            computations = (g.session.heartbeat.last_compute_seconds for g in state.groups)
            step_seconds = mark.step_seconds if mark else max(computations)
            if reported and (mark is None or reported[0] > mark.step):
                mark = StepMark(reported[1] + self._clock_offset, reported[0], step_seconds)
            elif mark and (state.saved_step - mark.step - 2) * step_seconds > MAX_MARK_LAG_SECONDS:
                started_at = state.started_at + self._clock_offset
                mark = StepMark(started_at, state.saved_step, step_seconds)
                cause += UNKNOWN_START_SUFFIX
            if mark and clock.mark:
                training_seconds = (mark.step - clock.mark.step) * step_seconds
        if mark is None or (self.open_incidents and mark is self._stored_clock.mark):
            return
        if state.commit and state.commit.is_final and not self.open_incidents:
            return
        started_at = mark.time + max(0, state.saved_step - mark.step) * mark.step_seconds
        started_at = min(started_at, state.now + self._clock_offset)
        entry = self._create_entry(state, IncidentEvent("stall", cause), started_at)
        if self.open_incidents and self.open_incidents[0].stall_kind == "recovering":
            previous = self.open_incidents[0].entry
            if state.is_recovered:
                entry = replace(entry, incident_id=previous.incident_id)
            else:
                # Another service has saved steps in it. Its copy yields only to an ended incident.
                self._store_loss(previous, 0.0, is_ongoing=False)
        for incident_id, incident in list(self._history.incidents.items()):
            if incident.is_ongoing:
                # A service with an outdated log opens an outage in which another one saved steps.
                is_outdated = (
                    incident.kind == "stall"
                    and clock.mark is not None
                    and incident.time.timestamp() < clock.mark.time - MAX_MARK_LAG_SECONDS
                )
                seconds = 0.0 if is_outdated else incident.seconds_lost
                self._store_loss(IncidentEntry(incident_id, incident), seconds, is_ongoing=False)
        self.open_incidents, self._mark = [], mark
        self._store_clock(state, mark, training_seconds)
        self._open_incident(state, entry, "recovering")

    def _create_entry(self, state: JobState, event: IncidentEvent, time: float) -> IncidentEntry:
        known_host = None if event.group is None else self._history.roster.hosts.get(event.group)
        incident = Incident(
            event.kind,
            datetime.fromtimestamp(time, UTC),
            event.group,
            event.rank,
            event.host or known_host,
            event.cause[:MAX_CAUSE_LENGTH],
            step=state.saved_step if state.commit else None,
        )
        return IncidentEntry(next(self._ids), incident)

    def _open_incident(
        self,
        state: JobState,
        entry: IncidentEntry,
        stall_kind: StallKind | None = None,
        *,
        is_starting: bool = False,
    ) -> None:
        self._event_at = state.now
        self.open_incidents.append(_OpenIncident(entry, stall_kind, is_starting))
        self._store_loss(entry, 0.0, is_ongoing=True)

    def _store_loss(self, entry: IncidentEntry, seconds: float, *, is_ongoing: bool) -> None:
        incident = replace(entry.incident, seconds_lost=round(seconds, 4), is_ongoing=is_ongoing)
        if incident != self._history.incidents.get(entry.incident_id):
            self._history.store_record(replace(entry, incident=incident))

    def _store_clock(
        self,
        state: JobState,
        mark: StepMark | None,
        seconds: float = 0.0,
        lost_seconds: float = 0.0,
    ) -> None:
        clock = _count_abandoned_steps(self._history.clock, state)
        total_seconds = clock.training_seconds + max(0.0, seconds)
        degraded_seconds = clock.degraded_seconds + lost_seconds
        clock = replace(
            clock, training_seconds=total_seconds, mark=mark, degraded_seconds=degraded_seconds
        )
        if clock != self._history.clock:
            version = _increment_version(clock.version, state)
            self._history.store_record(replace(clock, version=version))
        self._stored_clock = self._history.clock

    def _advance_mark(self, state: JobState, before: float = float("inf")) -> None:
        """Count the time up to the last commit before `before` as training."""
        times, previous = state.history.commit_times, self._mark
        earlier = [time for time in times if self._event_at <= time < before]
        if not earlier:
            return
        mark = StepMark(
            earlier[-1] + self._clock_offset,
            state.saved_step - sum(time >= before for time in times),
            state.history.get_step_seconds() or (previous.step_seconds if previous else 0.0),
        )
        if previous is None or mark.time >= previous.time:
            self._mark = mark
            start = previous or mark
            seconds = mark.time - start.time
            lost_seconds = self._meter.measure_loss(state, mark.step - start.step, seconds)
            self._store_clock(state, mark, seconds, lost_seconds)

    def _charge_gap(self, state: JobState, until: float, *, is_ongoing: bool) -> None:
        mark, ended_at = self._mark, until + self._clock_offset
        assert mark is not None
        usual_seconds = max(1, state.saved_step + is_ongoing - mark.step) * mark.step_seconds
        seconds = max(0.0, ended_at - mark.time - usual_seconds)
        entries = [opened.entry for opened in self.open_incidents]
        shares = _divide_loss([entry.incident for entry in entries], seconds, ended_at)
        for entry, share in zip(entries, shares, strict=True):
            self._store_loss(entry, share, is_ongoing=is_ongoing)
        # If this term ends now, the next one charges only the remainder to its outage.
        shifted = replace(mark, time=min(mark.time + seconds, ended_at))
        self._store_clock(state, shifted)
        if not is_ongoing:
            self.open_incidents, self._mark = [], shifted
            self._meter.record_gap()

    def _get_open_stall(self) -> _OpenIncident | None:
        return next((opened for opened in reversed(self.open_incidents) if opened.stall_kind), None)

    def _is_new_stall(self, stall: Stall) -> bool:
        """A rollback has its own incident, and the groups' return belongs to the stall it ends."""
        previous, kind = self._get_open_stall(), stall[0]
        if previous is None or kind == "rolling_back":
            return kind != "rolling_back"
        return kind != "starting" and (previous.is_starting or kind != previous.stall_kind)

    def _detect_stall(self, state: JobState, mark: StepMark) -> None:
        if state.now + self._clock_offset - mark.time < mark.step_seconds + MIN_STALL_SECONDS:
            return
        stall = find_stall(state)
        if stall is None or not self._is_new_stall(stall):
            return
        kind, reason = get_stall_kind(stall), stall[1]
        members = state.get_members()
        event = IncidentEvent("stall", reason)
        if kind in ("below_minimum", "blocked"):
            awaited = {g.id for g in members if g.blocking_since or not state.is_responsive(g)}
            opened = (o.entry.incident for o in self.open_incidents)
            suspects = {(i.group, i.rank, i.host) for i in opened if i.kind == "fault"}
            suspects |= {(g, None, self._history.roster.hosts.get(g)) for g in awaited}
            if len(suspects) == 1:
                event = IncidentEvent("stall", reason, *suspects.pop())
            elif len(hosts := {host for _, _, host in suspects}) == 1:
                event = IncidentEvent("stall", reason, host=hosts.pop())
        entry = self._create_entry(state, event, state.now + self._clock_offset)
        self._open_incident(state, entry, kind, is_starting=stall[0] == "starting")
        self._charge_gap(state, state.now, is_ongoing=True)
