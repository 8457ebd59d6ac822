"""Decides when each launcher gets the part of the status that concerns it. No I/O."""

from collections.abc import Iterator
from typing import NamedTuple

from epochfence.protocol.status import LauncherStatus, Status, get_refresh_seconds

CHECK_SECONDS = 0.25
MAX_UNSETTLED_REFRESH_SECONDS = 2.0
"""A launcher times the states of its groups, unless they are in SETTLED_STATES."""
SETTLED_STATES = frozenset({"training", "spare", "healing", "backoff"})


class _Subscription(NamedTuple):
    groups: tuple[int, ...]
    key: object
    refresh_at: float


class Subscriptions:
    def __init__(self) -> None:
        self._subscriptions: dict[int, _Subscription] = {}
        self._status: Status | None = None

    def __bool__(self) -> bool:
        return bool(self._subscriptions)

    def _load_status(self, status: Status) -> None:
        if status is self._status:
            return
        self._status = status
        self._states = {group.group: group.state for group in status.group_details}
        self._stopping = {g.group for g in status.group_details if g.is_launcher_stopping}
        self._drained = {g.group for g in status.group_details if g.is_drain_confirmed}
        self._all_states = frozenset(self._states.values())
        self._job_key = (
            *(status.job_id, status.epoch > 0, bool(status.saved_step), status.standbys),
            *(status.group_count, status.group_limit, status.min_replicas),
            *(
                status.run_number,
                status.ended_run_count,
                status.first_run_number,
                status.stall_kind == "standby",
            ),
        )

    def _get_key(self, groups: tuple[int, ...]) -> object:
        """Return the values whose change is sent at once."""
        return self._job_key, tuple(map(self._states.get, groups))

    def renew_subscription(
        self, connection: int, groups: tuple[int, ...], status: Status, now: float
    ) -> LauncherStatus:
        """Return the message to send."""
        self._load_status(status)
        states = {group: self._states[group] for group in groups if group in self._states}
        interval = get_refresh_seconds(status.group_count)
        if not SETTLED_STATES.issuperset(states.values()):
            interval = min(interval, MAX_UNSETTLED_REFRESH_SECONDS)
        refresh_at = now + interval - CHECK_SECONDS / 2
        self._subscriptions[connection] = _Subscription(groups, self._get_key(groups), refresh_at)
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
            run_number=status.run_number,
            ended_run_count=status.ended_run_count,
            first_run_number=status.first_run_number,
            has_run_ended=status.has_run_ended,
            group_limit=status.group_limit,
            waiting_group_limit=status.waiting_group_limit,
            exporting_group=status.exporting_group,
        )

    def remove_subscription(self, connection: int) -> None:
        self._subscriptions.pop(connection, None)

    def iter_due_messages(self, status: Status, now: float) -> Iterator[tuple[int, LauncherStatus]]:
        self._load_status(status)
        for connection, (groups, key, refresh_at) in list(self._subscriptions.items()):
            if now >= refresh_at or key != self._get_key(groups):
                yield connection, self.renew_subscription(connection, groups, status, now)
