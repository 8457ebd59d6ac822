"""Decides when each launcher gets the part of the status that concerns it. No I/O."""

from collections import Counter
from collections.abc import Callable, Iterator
from typing import NamedTuple

from epochfence.protocol.records import Address
from epochfence.protocol.status import (
    UNRESPONSIVE_STATES,
    GroupState,
    LauncherStatus,
    PeerPrograms,
    ProgramReport,
    Status,
    get_refresh_seconds,
)

CHECK_SECONDS = 0.25
MAX_UNSETTLED_REFRESH_SECONDS = 2.0
"""A launcher times the states of its groups, unless they are in SETTLED_STATES."""
MAX_UNSETTLED_REFRESHES_PER_SECOND = 4000
SETTLED_STATES = frozenset({"training", "spare", "healing", "backoff"})
DEPARTED_STATES = frozenset({"absent", "silent", "finished"})
ANSWER_TIMEOUT_SECONDS = 30.0
"""The report of a launcher that owes an answer for this long is dropped, since it has frozen."""


class _Subscription(NamedTuple):
    groups: tuple[int, ...]
    key: object
    refresh_at: float


class Subscriptions:
    def __init__(self, find_aggregator: Callable[[int], Address | None] = lambda _: None) -> None:
        self._find_aggregator = find_aggregator
        self._subscriptions: dict[int, _Subscription] = {}
        self._status: Status | None = None
        self._drained_count = 0
        self._reports: dict[int, ProgramReport] = {}
        self._unanswered: dict[int, tuple[float, float]] = {}
        """For how long each launcher has owed an answer, and when that was last counted."""
        self._running_counts = Counter[tuple[int, int]]()
        self._failed_counts = Counter[tuple[int, int]]()
        """Both sum the reports by their `runs`."""
        self._expected_groups: dict[int, int] | None = None
        self._peers: dict[tuple[tuple[int, int], bool], PeerPrograms] = {}
        """This caches the summaries by the `runs` and the `is_running` of their receivers."""
        self._previous_peers: dict[tuple[tuple[int, int], bool], PeerPrograms] = {}
        """These are the last ones that were computed."""
        self._states: dict[int, GroupState] = {}
        self._is_last_departure_planned = False
        self._job_key: tuple[object, ...] = ()
        self._changed_groups: set[int] = set()
        self._is_job_changed = False
        """Like `_changed_groups`, it covers the time since the last `iter_due_messages`."""

    def record_report(self, connection: int, report: ProgramReport | None) -> None:
        self._unanswered.pop(connection, None)
        if report == (previous := self._reports.get(connection)):
            return
        if report and previous and previous.is_running and not report.is_running:
            self._is_last_departure_planned = True
        self._expected_groups, self._peers = None, {}
        for each, sign in ((self._reports.pop(connection, None), -1), (report, 1)):
            if each and each.runs:
                self._running_counts += {each.runs: sign * each.is_running}
                self._failed_counts += {each.runs: sign * each.failed_rank_count}
        if report:
            self._reports[connection] = report

    def _await_answer(self, connection: int, interval: float, now: float) -> None:
        """A pause of the service counts for at most two intervals."""
        seconds, counted_at = self._unanswered.get(connection, (0.0, now))
        seconds += min(now - counted_at, 2 * interval)
        self._unanswered[connection] = (seconds, now)
        if seconds > ANSWER_TIMEOUT_SECONDS:
            self.record_report(connection, None)

    def get_expected_groups(self) -> dict[int, int]:
        if self._expected_groups is None:
            reports = self._reports.values()
            self._expected_groups = dict(pair for each in reports for pair in each.expected_groups)
        return self._expected_groups

    def _summarize_peers(self, connection: int) -> PeerPrograms:
        """The launchers of the job's next command share no run with this one."""
        if (own := self._reports.get(connection)) is None or own.runs is None:
            return PeerPrograms()
        return self._peers.get(key := (own.runs, own.is_running)) or self._compute_peers(key)

    def _compute_peers(self, key: tuple[tuple[int, int], bool]) -> PeerPrograms:
        (first, last), is_running = key
        running, failed = self._running_counts, self._failed_counts
        shared = [runs for runs in running | failed if runs[0] <= last and first <= runs[1]]
        self._peers[key] = summary = PeerPrograms(
            max((runs[1] for runs in shared), default=last),
            sum(running[runs] for runs in shared) > is_running,
            sum(failed[runs] for runs in shared),
            self._drained_count,
        )
        self._is_job_changed |= summary != self._previous_peers.get(key, summary)
        self._previous_peers[key] = summary
        return summary

    def __bool__(self) -> bool:
        return bool(self._subscriptions)

    def _load_groups(self, status: Status) -> None:
        states = {group.group: group.state for group in status.group_details}
        if states != self._states:
            changed = {group for group, _ in states.items() ^ self._states.items()}
            self._changed_groups |= changed
            present = (g for g in changed if self._states.get(g, "absent") not in DEPARTED_STATES)
            if departures := DEPARTED_STATES.intersection(map(states.get, present)):
                self._is_last_departure_planned = departures == {"finished"}
        self._states, drained_count = states, self._drained_count
        self._stopping = {g.group for g in status.group_details if g.is_launcher_stopping}
        self._drained = {g.group for g in status.group_details if g.is_drain_confirmed}
        self._signalled = {g.group for g in status.group_details if g.is_drained_by_signal}
        self._drained_count = sum(group < status.group_count for group in self._drained)
        self._all_states = frozenset(self._states.values())
        if drained_count != self._drained_count:
            self._peers = {}

    def _load_status(self, status: Status) -> None:
        previous, self._status = self._status, status
        if status is previous:
            return
        if previous is None or status.group_details is not previous.group_details:
            self._load_groups(status)
        upload, job_key = status.upload, self._job_key
        self._is_uploading = upload is not None and upload.is_final
        self._head_url = upload.url if upload and upload.step == status.saved_step else None
        self._job_key = (
            *(self._is_uploading, status.last_step),
            *(status.job_id, status.epoch > 0, bool(status.saved_step), status.standbys),
            *(status.group_count, status.group_limit, status.min_replicas),
            *(
                status.run_number,
                status.ended_run_count,
                status.first_run_number,
                status.stall_kind == "standby",
            ),
        )
        self._is_job_changed |= job_key != self._job_key

    def _get_key(self, connection: int, groups: tuple[int, ...]) -> object:
        """Return the values whose change is sent at once."""
        return (
            self._job_key,
            tuple(map(self._states.get, groups)),
            self._summarize_peers(connection),
        )

    def renew_subscription(
        self, connection: int, groups: tuple[int, ...], status: Status, now: float
    ) -> LauncherStatus:
        """Return the message to send."""
        self._load_status(status)
        states = {group: self._states[group] for group in groups if group in self._states}
        launcher_count = len(self._subscriptions)
        interval = get_refresh_seconds(status.group_count, launcher_count)
        is_lengthened = interval > get_refresh_seconds(status.group_count)
        if not SETTLED_STATES.issuperset(states.values()):
            seconds = launcher_count / MAX_UNSETTLED_REFRESHES_PER_SECOND
            interval = min(interval, max(seconds, MAX_UNSETTLED_REFRESH_SECONDS))
        if connection in self._unanswered or not UNRESPONSIVE_STATES.isdisjoint(states.values()):
            self._await_answer(connection, interval, now)
        refresh_at = now + interval - CHECK_SECONDS / 2
        key = self._get_key(connection, groups)
        self._subscriptions[connection] = _Subscription(groups, key, refresh_at)
        return LauncherStatus(
            status.job_id,
            status.epoch > 0,
            status.saved_step,
            status.group_count,
            status.group_size,
            status.min_replicas,
            self._all_states,
            states,
            status.stall_kind,
            status.standbys,
            drained_groups=tuple(g for g in states if g in self._drained),
            stopping_groups=tuple(g for g in states if g in self._stopping),
            signalled_groups=tuple(g for g in states if g in self._signalled),
            is_last_departure_planned=self._is_last_departure_planned,
            run_number=status.run_number,
            ended_run_count=status.ended_run_count,
            first_run_number=status.first_run_number,
            has_run_ended=status.has_run_ended,
            group_limit=status.group_limit,
            earlier_group_counts=status.earlier_group_counts,
            waiting_group_limit=status.waiting_group_limit,
            exporting_group=status.exporting_group,
            peers=self._summarize_peers(connection),
            sealed_url=self._head_url,
            is_uploading=self._is_uploading,
            has_store=status.upload is not None,
            last_step=status.last_step,
            parent_job_id=status.parent_job_id,
            aggregator=self._find_aggregator(groups[0]) if groups else None,
            is_resuming=status.stall_kind == "recovering" and status.batch_count > 0,
            launcher_count=launcher_count if is_lengthened else 0,
        )

    def remove_subscription(self, connection: int) -> None:
        self._subscriptions.pop(connection, None)
        self.record_report(connection, None)

    def iter_due_messages(self, status: Status, now: float) -> Iterator[tuple[int, LauncherStatus]]:
        """Other methods may be called between two messages, and each has the newest status."""
        self._load_status(status)
        for key in self._previous_peers.keys() - self._peers.keys():
            self._compute_peers(key)
        is_job_changed, changed_groups = self._is_job_changed, self._changed_groups
        self._is_job_changed, self._changed_groups = False, set()
        candidates = [
            connection
            for connection, (groups, _, refresh_at) in self._subscriptions.items()
            if now >= refresh_at or is_job_changed or not changed_groups.isdisjoint(groups)
        ]
        for connection in candidates:
            if (known := self._subscriptions.get(connection)) and (
                now >= known.refresh_at or known.key != self._get_key(connection, known.groups)
            ):
                status = self._status or status
                yield connection, self.renew_subscription(connection, known.groups, status, now)
