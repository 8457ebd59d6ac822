"""What the service knows of one replica group."""

import math
from enum import Enum, auto

from msgspec.structs import replace

from epochfence.protocol.records import NO_STEP, Address, CommitRecord, EpochRecord
from epochfence.protocol.service_messages import Acknowledge, Heartbeat, Hello, Position, Report
from epochfence.quorum.state.departure import Departure, DepartureEvent
from epochfence.quorum.state.heal import HealState
from epochfence.quorum.state.run import GroupRun

STABLE_SECONDS = 120.0
FAILURES_WITHOUT_BACKOFF = 2
MAX_BACKOFF_SECONDS = 600.0
STORAGE_RETRY_SECONDS = 30.0
MAX_STORAGE_RETRY_SECONDS = 3600.0


def get_backoff(base_seconds: float, exponent: int, limit_seconds: float) -> float:
    return min(base_seconds * 2.0 ** min(exponent, 32), limit_seconds)


class Session:
    """The leader's connection, and the last of each message that it has sent."""

    def __init__(self) -> None:
        self.connection: int | None = None
        self.hello: Hello | None = None
        self.welcomed_epoch: EpochRecord | None = None
        self.report: Report | None = None
        self.addresses: tuple[Address, ...] = ()
        self.heartbeat = Heartbeat()
        self.heartbeat_at = self.heard_at = self.reported_at = -math.inf
        self.longest_busy_seconds = 0.0
        """In the heartbeats since the last acknowledgement."""
        self.acknowledged_busy_seconds = 0.0
        """`longest_busy_seconds` at the last acknowledgement. It includes the update."""
        self.final_step = NO_STEP
        self.gradient_layouts: tuple[str, ...] = ()

    def open(self, connection: int, hello: Hello, epoch: EpochRecord | None, now: float) -> None:
        self.connection, self.hello, self.welcomed_epoch = connection, hello, epoch
        self.heartbeat_at = now

    def close(self) -> None:
        self.connection = self.report = None
        self.heartbeat, self.gradient_layouts = Heartbeat(), ()

    def record_report(self, report: Report, now: float) -> None:
        self.report, self.addresses, self.final_step = report, report.addresses, report.final_step
        self.reported_at = now
        self.record_liveness(now)

    def record_liveness(self, heard_at: float) -> None:
        self.heard_at = max(self.heard_at, heard_at)

    def record_heartbeat(self, heartbeat: Heartbeat, now: float, timeout: float) -> bool:
        """Return whether the heartbeat comes from a group that has reported and hears us."""
        self.heartbeat, self.heartbeat_at = heartbeat, now
        if not heartbeat.has_finished_iteration:
            self.longest_busy_seconds = max(self.longest_busy_seconds, heartbeat.busy_seconds)
        if self.report is None or heartbeat.is_service_silent:
            return False
        if heartbeat.silent_rank is None:
            self.record_liveness(now)
        elif self.heard_at <= now:
            # The leader names a rank after half the timeout.
            self.heard_at = min(self.heard_at, now - timeout / 2)
        return True

    def record_acknowledgement(self, now: float) -> None:
        self.record_liveness(now)
        self.acknowledged_busy_seconds, self.longest_busy_seconds = self.longest_busy_seconds, 0.0
        if self.heartbeat.busy_seconds > 1:  # Heartbeats are sparse while steps are saved.
            self.heartbeat = replace(self.heartbeat, busy_seconds=0.0)

    def set_final_step(self, final_step: int) -> None:
        self.final_step = final_step

    def record_gradient_layouts(self, layouts: tuple[str, ...]) -> None:
        self.gradient_layouts = layouts
        # The first computation has ended, so the last heartbeat is no evidence of a late one.
        self.reset_busy_times()

    def reset_busy_times(self) -> None:
        self.acknowledged_busy_seconds = self.longest_busy_seconds = 0.0
        self.heartbeat = replace(self.heartbeat, busy_seconds=0.0)


class StepStatistics:
    """Of the group's last acknowledged step, and of its recent ones."""

    def __init__(self) -> None:
        self.compute_seconds = self.sync_seconds = self.reduce_wait_seconds = 0.0
        self.is_first_computation = False
        self.slowest_rank = 0
        self.rejected_gradient_count = 0

    def record_step(self, message: Acknowledge) -> None:
        self.compute_seconds, self.slowest_rank = message.compute_seconds, message.slowest_rank
        self.sync_seconds = message.sync_seconds
        self.reduce_wait_seconds = message.reduce_wait_seconds
        self.is_first_computation = message.is_first_computation
        if message.acknowledgement.batch_index is not None:
            self.rejected_gradient_count = 0

    def set_rejection_count(self, count: int) -> None:
        self.rejected_gradient_count = count


class DiskHealth:
    def __init__(self) -> None:
        self.retry_at = -math.inf
        self._failure_count = self._slow_sync_count = 0

    def count_slow_syncs(self, is_slow: bool) -> int:
        """Record one sync, and return how many in a row were slow."""
        self._slow_sync_count = self._slow_sync_count + 1 if is_slow else 0
        return self._slow_sync_count

    def suspend_storage(self, now: float) -> None:
        count, self._failure_count = self._failure_count, self._failure_count + 1
        self.retry_at = now + get_backoff(STORAGE_RETRY_SECONDS, count, MAX_STORAGE_RETRY_SECONDS)


class FailureBackoff:
    def __init__(self) -> None:
        self.count = 0
        self.failed_at = self.eligible_at = self._admitted_at = self.probe_at = -math.inf
        self.unreachable_peers: set[int] = set()

    def record_admission(self, now: float) -> None:
        self._admitted_at, self.unreachable_peers = now, set()

    def record_failure(self, now: float) -> None:
        self.count = 1 if now - self._admitted_at > STABLE_SECONDS else self.count + 1
        self.failed_at = now
        if (excess := self.count - FAILURES_WITHOUT_BACKOFF) > 0:
            self.eligible_at = now + get_backoff(0.5, excess, MAX_BACKOFF_SECONDS)

    def is_eligible(self, now: float) -> bool:
        return now >= self.eligible_at and not self.unreachable_peers

    def record_unreachable_peers(self, peers: set[int]) -> None:
        self.unreachable_peers = peers

    def schedule_probe(self, probe_at: float) -> None:
        self.probe_at = probe_at

    def delay_admission(self, eligible_at: float) -> None:
        self.eligible_at = max(self.eligible_at, eligible_at)


class Role(Enum):
    OUTSIDE = auto()
    MEMBER = auto()
    """The processes that the epoch admitted may still acknowledge."""
    LATE = auto()
    """Removed for its lack of progress, and its training thread has not answered since."""
    HUNG = auto()
    """Late for `progress_timeout`, so its launcher restarts it."""


class Group:
    def __init__(self, group_id: int) -> None:
        self.id = group_id
        self.session = Session()
        self.role = Role.OUTSIDE
        self.position: Position | None = None
        """Outside the epoch, the state that it holds."""
        self.removal_cause = ""
        self.last_commit: CommitRecord | None = None
        """The last one that it may have been part of."""
        self.blocking_since: float | None = None
        self.steps = StepStatistics()
        self.disk = DiskHealth()
        self.failures = FailureBackoff()
        self.heal = HealState()
        self.departure = Departure()
        self.run = GroupRun()

    @property
    def has_reported(self) -> bool:
        return self.session.report is not None

    @property
    def is_member(self) -> bool:
        return self.role is _MEMBER

    @property
    def is_hung(self) -> bool:
        return self.role is Role.HUNG or self.role is Role.LATE

    @property
    def is_learner(self) -> bool:
        return not self.is_member and self.has_reported and not self.departure.has_started

    def record_report(self, report: Report, now: float) -> None:
        self.session.record_report(report, now)
        self.departure.handle_event(DepartureEvent.REPORT)
        self.run.record_report()
        self.position = None  # A drain may have recorded one after the previous session ended.

    def close_session(self) -> None:
        self.session.close()
        self.departure.handle_event(DepartureEvent.SESSION_END)
        self.position = None

    def end_incarnation(self) -> None:
        self.role = Role.OUTSIDE
        self.departure.handle_event(DepartureEvent.PROCESS_END)

    def reset_run(self) -> None:
        self.run = GroupRun()

    def release_processes(self) -> None:
        self.departure.handle_event(DepartureEvent.RELEASE)
        self.position = None

    def record_position(self, position: Position) -> None:
        self.role, self.position = Role.OUTSIDE, position

    def resume_membership(self) -> None:
        self.role = Role.MEMBER

    def enter_epoch(self, now: float) -> None:
        self.role, self.position, self.heal = Role.MEMBER, None, HealState()
        self.failures.record_admission(now)
        self.session.reset_busy_times()

    def leave_epoch(self, cause: str, commit: CommitRecord | None, role: Role) -> None:
        self.role = role
        self.position = self.blocking_since = None
        self.removal_cause, self.last_commit = cause, commit
        self.steps.set_rejection_count(0)

    def mark_hung(self) -> None:
        self.role = Role.HUNG

    def record_cause(self, cause: str) -> None:
        self.removal_cause = cause

    def record_commit(self, commit: CommitRecord) -> None:
        self.last_commit, self.blocking_since = commit, None

    def reset_heal(self) -> None:
        self.heal = HealState()

    def mark_blocking(self, now: float) -> float:
        """Return since when the other groups have waited for this one."""
        self.blocking_since = now if self.blocking_since is None else self.blocking_since
        return self.blocking_since

    def reset_blocking_timer(self) -> None:
        self.blocking_since = None


_MEMBER = Role.MEMBER  # The service reads this for every group in every advance.
