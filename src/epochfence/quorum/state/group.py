"""What the service knows of one replica group."""

import math
from collections import deque
from collections.abc import Callable
from enum import Enum, auto

from msgspec.structs import replace

from epochfence.protocol.records import (
    NO_STEP,
    Address,
    CommitRecord,
    EpochRecord,
    MachineId,
    TransferRecord,
)
from epochfence.protocol.service_messages import Acknowledge, Heartbeat, Hello, Position, Report
from epochfence.protocol.status import RemovalCause
from epochfence.quorum.state.departure import Departure, DepartureEvent
from epochfence.quorum.state.heal import HealState
from epochfence.quorum.state.run import GroupRun

SPEED_SAMPLE_COUNT = 16
STABLE_SECONDS = 120.0
FAILURES_WITHOUT_BACKOFF = 2
MAX_BACKOFF_SECONDS = 600.0
STORAGE_RETRY_SECONDS = 30.0
MAX_STORAGE_RETRY_SECONDS = 3600.0
MAX_KEEP_ALIVE_GAP_SECONDS = 1.0
"""A longer gap is a partition or a pause, during which nothing is known of the group."""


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
        self.failure_domains: tuple[str, ...] = ()
        self.machine_ids: tuple[MachineId, ...] = ()
        self.heartbeat = Heartbeat()
        self.heartbeat_at = self.heard_at = self.reported_at = -math.inf
        self.longest_busy_seconds = 0.0
        """In the heartbeats since the last acknowledgement."""
        self.ended_busy_seconds = 0.0
        """The longest busy time that has ended since then. A running one may be a hang."""
        self.acknowledged_busy_seconds = 0.0
        """The same of the last acknowledged step, or the duration of its update."""
        self.apply_seconds = 0.0
        """The duration of the last acknowledged update."""
        self._elapsed_seconds = self._running_busy_seconds = 0.0
        """The last heartbeat's busy time, with and without pauses."""
        self._keep_alive_at = -math.inf
        self._watched_seconds = 0.0
        """For how long only the leader's watchdog has been heard since the last heartbeat."""
        self._gil_seconds = 0.0
        """The GIL holds that watchdogs have confirmed in the last heartbeat's busy time."""
        self.final_step = NO_STEP
        self.gradient_layouts: tuple[str, ...] = ()

    def open(self, connection: int, hello: Hello, epoch: EpochRecord | None, now: float) -> None:
        self.connection, self.hello, self.welcomed_epoch = connection, hello, epoch
        self.heartbeat_at, self._watched_seconds = now, 0.0

    def close(self) -> None:
        self.connection = self.report = None
        self.heartbeat, self.gradient_layouts = Heartbeat(), ()

    def record_report(self, report: Report, now: float) -> None:
        self.report, self.addresses, self.final_step = report, report.addresses, report.final_step
        is_valid = len(report.failure_domains) == len(report.addresses)
        self.failure_domains = report.failure_domains if is_valid else ()
        self.machine_ids = report.machine_ids[: len(report.addresses)]
        self.reported_at = now
        self.record_liveness(now)

    def set_reported_transfer(self, transfer: TransferRecord | None) -> None:
        assert self.report is not None
        self.report = replace(self.report, transfer=transfer)

    def record_liveness(self, heard_at: float) -> None:
        self.heard_at = max(self.heard_at, heard_at)

    def record_keep_alive(self, now: float) -> None:
        gap_seconds = now - max(self._keep_alive_at, self.heartbeat_at)
        self._watched_seconds += min(gap_seconds, MAX_KEEP_ALIVE_GAP_SECONDS)
        self._keep_alive_at = now

    def get_busy_seconds(self) -> float:
        """Return for how long the group has been in the program's code, including GIL holds."""
        heartbeat = self.heartbeat
        running_seconds = max(0.0, self._watched_seconds - heartbeat.extension_seconds)
        ended_seconds = min(self._gil_seconds, heartbeat.interrupted_seconds)
        return heartbeat.busy_seconds + ended_seconds + running_seconds

    def _record_gil_holds(self, heartbeat: Heartbeat, now: float) -> None:
        seconds, self._watched_seconds = self._gil_seconds + self._watched_seconds, 0.0
        if heartbeat.is_gil_held and heartbeat.silent_rank is None:
            self._gil_seconds = seconds + min(now - self.heartbeat_at, MAX_KEEP_ALIVE_GAP_SECONDS)
        else:
            self._gil_seconds = min(seconds, heartbeat.interrupted_seconds)

    def _record_busy_time(self) -> None:
        elapsed_seconds = self.heartbeat.busy_seconds + self.heartbeat.interrupted_seconds
        if elapsed_seconds < self._elapsed_seconds / 2:
            self.ended_busy_seconds = max(self.ended_busy_seconds, self._running_busy_seconds)
        self._elapsed_seconds, self._running_busy_seconds = elapsed_seconds, self.get_busy_seconds()

    def record_heartbeat(self, heartbeat: Heartbeat, now: float, timeout: float) -> bool:
        """Return whether the heartbeat comes from a group that has reported and hears us."""
        self._record_gil_holds(heartbeat, now)
        self.heartbeat, self.heartbeat_at = heartbeat, now
        self.longest_busy_seconds = max(self.longest_busy_seconds, heartbeat.busy_seconds)
        if heartbeat.silent_rank is None and not heartbeat.has_finished_iteration:
            self._record_busy_time()
        if self.report is None or heartbeat.is_service_silent:
            return False
        if heartbeat.silent_rank is None:
            self.record_liveness(now)
        elif self.heard_at <= now:
            # The leader names a rank after half the timeout.
            self.heard_at = min(self.heard_at, now - timeout / 2)
        return True

    def record_acknowledgement(self, apply_seconds: float, now: float) -> None:
        self.record_liveness(now)
        self.apply_seconds = apply_seconds
        self.acknowledged_busy_seconds = max(self.ended_busy_seconds, apply_seconds)
        self.longest_busy_seconds = self.ended_busy_seconds = 0.0
        # Heartbeats are sparse while steps are saved. The sum is a cheap upper bound.
        heartbeat = self.heartbeat
        max_seconds = heartbeat.busy_seconds + self._gil_seconds + self._watched_seconds
        if max_seconds > 1 and self.get_busy_seconds() > 1:
            self._mark_idle()

    def _mark_idle(self) -> None:
        self.heartbeat = replace(self.heartbeat, busy_seconds=0.0, interrupted_seconds=0.0)
        self._gil_seconds, self._watched_seconds = self._gil_seconds + self._watched_seconds, 0.0

    def set_final_step(self, final_step: int) -> None:
        self.final_step = final_step

    def record_gradient_layouts(self, layouts: tuple[str, ...]) -> None:
        self.gradient_layouts = layouts
        # The first computation has ended, so the last heartbeat is no evidence of a late one.
        self.reset_busy_times()

    def reset_busy_times(self) -> None:
        self.acknowledged_busy_seconds = self.longest_busy_seconds = self.ended_busy_seconds = 0.0
        self._running_busy_seconds = 0.0
        self._mark_idle()


class StepStatistics:
    """Of the group's last acknowledged step, and of its recent ones."""

    def __init__(self) -> None:
        self.compute_seconds = self.sync_seconds = self.reduce_wait_seconds = 0.0
        self.is_first_computation = False
        self.slowest_rank = 0
        self.send_seconds, self.slowest_sender, self.batch_count = 0.0, 0, 0
        self.rejected_gradient_count = 0
        self.batch_seconds = deque[float](maxlen=SPEED_SAMPLE_COUNT)
        """The time per batch in its recent steps with a fixed global batch."""

    def record_speed(self, batch_count: int) -> None:
        if batch_count and self.compute_seconds and not self.is_first_computation:
            self.batch_seconds.append(self.compute_seconds / batch_count)

    def record_step(self, message: Acknowledge, batch_count: int) -> None:
        self.send_seconds, self.slowest_sender = message.send_seconds, message.slowest_sender
        self.batch_count = batch_count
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
    def __init__(self, group_id: int, on_role_change: Callable[[], None] = lambda: None) -> None:
        self.id, self._on_role_change = group_id, on_role_change
        self.session = Session()
        self.role = Role.OUTSIDE
        self.position: Position | None = None
        """Outside the epoch, the state that it holds."""
        self.removal_cause: RemovalCause = ""
        self.last_commit: CommitRecord | None = None
        """The last one that it may have been part of."""
        self.blocking_since: float | None = None
        self._compute_seconds = {True: 0.0, False: 0.0}
        """The last reported duration of a first computation, and of a later one."""
        self.steps = StepStatistics()
        self.disk = DiskHealth()
        self.failures = FailureBackoff()
        self.heal = HealState()
        self.departure = Departure()
        self.run = GroupRun()
        self.has_closed_earlier_stage = False
        """Its last closed Replica was in an earlier stage, so the next one may need the head."""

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
        self.run.record_report(report.stages)
        self.position = None  # A drain may have recorded one after the previous session ended.

    def close_session(self) -> None:
        self.session.close()
        self.departure.handle_event(DepartureEvent.SESSION_END)
        self.position = None

    def _set_role(self, role: Role) -> None:
        if role is not self.role:
            self.role = role
            self._on_role_change()

    def end_incarnation(self) -> None:
        self._set_role(Role.OUTSIDE)
        self.departure.handle_event(DepartureEvent.PROCESS_END)

    def reset_run(self) -> None:
        self.run = GroupRun()

    @property
    def stage(self) -> str:
        """This is the stage of the group's Replica, or an empty string if it has no name."""
        return self.run.stages[-1] if self.run.stages else ""

    def record_closed_stage(self, *, is_earlier: bool) -> None:
        self.has_closed_earlier_stage = is_earlier

    def amend_last_commit(self, commit: CommitRecord) -> None:
        self.last_commit = commit

    def release_processes(self) -> None:
        self.departure.handle_event(DepartureEvent.RELEASE)
        self.position = None

    def record_position(self, position: Position) -> None:
        self._set_role(Role.OUTSIDE)
        self.position = position

    def resume_membership(self) -> None:
        self._set_role(Role.MEMBER)

    def enter_epoch(self, now: float) -> None:
        self._set_role(Role.MEMBER)
        self.position, self.heal = None, HealState()
        self.failures.record_admission(now)
        self.session.reset_busy_times()

    def leave_epoch(self, cause: RemovalCause, commit: CommitRecord | None, role: Role) -> None:
        self._set_role(role)
        self.position = self.blocking_since = None
        self.removal_cause, self.last_commit = cause, commit
        self.steps.set_rejection_count(0)

    def mark_hung(self) -> None:
        self._set_role(Role.HUNG)

    def record_cause(self, cause: RemovalCause) -> None:
        self.removal_cause = cause

    def record_commit(self, commit: CommitRecord) -> None:
        self.last_commit, self.blocking_since = commit, None

    def reset_heal(self) -> None:
        self.heal = HealState()

    def mark_blocking(self, now: float) -> float:
        """Return since when the other groups have waited for this one."""
        self.blocking_since = now if self.blocking_since is None else self.blocking_since
        return self.blocking_since

    def record_computation(self, seconds: float, *, is_first: bool) -> None:
        """A new duration is progress. Heartbeats and reconnections repeat the previous one."""
        if seconds != self._compute_seconds[is_first]:
            self._compute_seconds[is_first] = seconds
            self.reset_blocking_timer()

    def reset_blocking_timer(self) -> None:
        self.blocking_since = None


_MEMBER = Role.MEMBER  # The service reads this for every group in every advance.
