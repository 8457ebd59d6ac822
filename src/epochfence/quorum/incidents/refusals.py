"""Recent refusals, and the states of groups that are absent for a known reason."""

from datetime import UTC, datetime

from msgspec.structs import replace

from epochfence.protocol.incidents import GroupRoster, RefusalStatus
from epochfence.protocol.status import GroupStatus, LeaveCause
from epochfence.quorum.effects import IncidentEvent
from epochfence.quorum.state import JobState

REPEAT_SECONDS = 3600.0
MAX_INCIDENTS_PER_INTERVAL = 16
"""A client needs no token to be refused, so refusals must not displace the other incidents."""
MAX_LISTED_REFUSALS = 16
LISTED_SECONDS = 600.0
MAX_REASON_LENGTH = 1000


def _is_absent(state: JobState | None, group: int) -> bool:
    groups = state.groups if state else ()
    return 0 <= group < len(groups) and not groups[group].has_reported


class RefusalTable:
    def __init__(self) -> None:
        self._by_group: dict[int, RefusalStatus] = {}
        """Of the job's groups, until they are accepted."""
        self._others: dict[tuple[int | None, str | None], RefusalStatus] = {}
        self._recorded_at: dict[tuple[int | None, str | None, str], float] = {}

    def record_refusal(self, state: JobState | None, event: IncidentEvent, now: float) -> bool:
        """Return whether the refusal is a new incident. `state` is None on a standby."""
        group, host, reason = event.group, event.host, event.cause[:MAX_REASON_LENGTH]
        refusal = RefusalStatus(datetime.fromtimestamp(now, UTC), group, host, reason)
        if group is not None and _is_absent(state, group):
            self._by_group[group] = refusal
        else:
            self._others.pop((group, host), None)
            self._others[group, host] = refusal
            if len(self._others) > MAX_LISTED_REFUSALS:
                del self._others[next(iter(self._others))]
        recorded = {key: at for key, at in self._recorded_at.items() if now - at < REPEAT_SECONDS}
        if (group, host, reason) in recorded or len(recorded) >= MAX_INCIDENTS_PER_INTERVAL:
            return False
        self._recorded_at = recorded | {(group, host, reason): now}
        return True

    def remove_obsolete(self, state: JobState | None, now: float) -> None:
        self._by_group = {
            group: refusal for group, refusal in self._by_group.items() if _is_absent(state, group)
        }
        self._others = {
            key: refusal
            for key, refusal in self._others.items()
            if now - refusal.time.timestamp() < LISTED_SECONDS
        }

    def list_refusals(self) -> tuple[RefusalStatus, ...]:
        return (*self._by_group.values(), *self._others.values())[:MAX_LISTED_REFUSALS]

    def explain_absence(
        self, group: GroupStatus, roster: GroupRoster, has_run_ended: bool
    ) -> GroupStatus:
        if group.state not in ("absent", "silent", "finished"):
            return group
        host = group.host or roster.hosts.get(group.group, "")
        if refusal := self._by_group.get(group.group):
            detail = f"was refused: {refusal.reason}"
            return replace(group, state="refused", host=refusal.host or host, detail=detail)
        is_released = group.state != "silent" and group.was_drained
        if is_released or group.group in roster.drained_groups:
            return replace(
                group, state="drained", host=host, detail=str(LeaveCause.DRAIN), was_drained=True
            )
        has_finished = has_run_ended and group.group not in roster.unfinished_groups
        return replace(group, state="finished" if has_finished else group.state, host=host)
