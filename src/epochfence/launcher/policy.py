"""When to kill a group, how long to wait before a restart, and when to give up. No I/O."""

from collections.abc import Sequence
from dataclasses import dataclass

from epochfence.launcher.failure_kinds import FailureKind
from epochfence.protocol.status import GroupState

STACK_LOG_SECONDS = 2.0
"""A group that was removed as hung has this long to log its stack."""
MAX_STATUS_INTERVAL_SECONDS = 3.0
"""A longer interval between two statuses of a faulty group is an outage of the service."""
FIRST_BACKOFF_SECONDS = 0.1
MAX_BACKOFF_SECONDS = 15.0
STABLE_SECONDS = 60.0
MIN_START_TIMEOUT_SECONDS = 40.0
START_TIMEOUT_FACTOR = 5
MAX_START_FAILURES_OF_ALL = 3
MAX_START_FAILURES_OF_ONE = 7
MAX_STALLED_FAILURES_OF_ALL = 6
CONNECTED_STATES = frozenset(
    {"training", "spare", "draining", "healing", "ready", "backoff", "surplus"}
)
EPOCH_STATES = frozenset({"training", "spare"})


class HealthMonitor:
    """Follows the service's view of one start of a group."""

    def __init__(self, silence_timeout: float) -> None:
        self._silence_timeout = silence_timeout
        self._state: GroupState = "absent"
        self._changed_at = self._checked_at = 0.0
        self.has_connected = False

    def find_fault(self, state: GroupState, now: float) -> str | None:
        """Return why the group must be killed, given its `state` at time `now`."""
        is_after_outage = now - self._checked_at > MAX_STATUS_INTERVAL_SECONDS
        if state != self._state or (state == "absent" and is_after_outage):
            self._state, self._changed_at = state, now
        self._checked_at = now
        self.has_connected |= state in CONNECTED_STATES
        duration = now - self._changed_at
        if state == "hung" and duration >= STACK_LOG_SECONDS:
            return "the service removed it as hung"
        # Until this start connects, the silence is that of the previous one.
        if state == "silent" and self.has_connected and duration >= self._silence_timeout:
            return f"it was silent for {self._silence_timeout:g} s"
        return None

    @property
    def is_reconnection_overdue(self) -> bool:
        """Whether the group has been absent for `silence_timeout`, as after a service restart."""
        return self.has_state_timed_out("absent")

    def has_state_timed_out(self, state: GroupState, since: float = 0.0) -> bool:
        """Return whether the group has had `state` for `silence_timeout` after the time `since`."""
        is_overdue = self._checked_at - max(self._changed_at, since) >= self._silence_timeout
        return self.has_connected and self._state == state and is_overdue


class StartMonitor:
    """Limits the time in which a restarted program opens its first Replica.

    The service cannot detect a hang before that. The earlier starts show how long one takes.
    """

    def __init__(self) -> None:
        self._slowest_seconds: float | None = None
        self._started_at: float | None = None
        """None once the current start has opened its Replica."""
        self._timeout_count = 0

    @property
    def has_timed_out(self) -> bool:
        """Whether a start has timed out since the last one that opened its Replica."""
        return self._timeout_count > 0

    def record_start(self, now: float) -> None:
        self._started_at = now

    def record_opening(self, now: float) -> None:
        if self._started_at is not None:
            self._slowest_seconds = max(self._slowest_seconds or 0.0, now - self._started_at)
            self._started_at, self._timeout_count = None, 0

    def is_overdue(self, now: float) -> bool:
        if self._started_at is None or self._slowest_seconds is None:
            return False
        timeout = max(MIN_START_TIMEOUT_SECONDS, START_TIMEOUT_FACTOR * self._slowest_seconds)
        return now - self._started_at > timeout * 2.0**self._timeout_count

    def record_timeout(self, now: float) -> str:
        """Return the cause of the failure. The next timeout is twice as long."""
        assert self._started_at is not None
        self._timeout_count += 1
        return (
            f"it opened no Replica within {now - self._started_at:.0f} s, although an earlier "
            f"start took {self._slowest_seconds:.1f} s"
        )


class ReplicaMonitor:
    """Follows the Replicas that one start of a group opens and closes."""

    def __init__(self) -> None:
        self.reached_step: int | None = None
        """The job's saved step when the group last held the current state."""
        self.left_run_number: int | None = None
        """The job's run when the group last became `finished`."""
        self.has_finished = False
        """It has opened no Replica since then."""
        self._is_at_head = False

    def record_state(self, state: GroupState, saved_step: int, run_number: int | None) -> None:
        was_at_head, self._is_at_head = self._is_at_head, state in EPOCH_STATES or state == "ready"
        if was_at_head or self._is_at_head:
            self.reached_step = saved_step
        if state == "finished" and not self.has_finished:
            self.left_run_number = run_number
        if state != "absent":  # A restarted service lists a finished group as absent.
            self.has_finished = state == "finished"


@dataclass
class FailureHistory:
    total_count: int = 0
    recent_count: int = 0
    """Failures since the last run that lasted STABLE_SECONDS."""
    saved_step: int = 0
    count_at_saved_step: int = 0
    last_cause: str = ""
    last_kind: FailureKind = FailureKind.OTHER
    lacks_shared_memory: bool = False
    """A restart has not helped. Further ones would fail on the same batch, and quarantine it."""

    @property
    def is_memory_fault_possible(self) -> bool:
        """The last failure was a change of the state that either the program or the memory made."""
        return self.last_kind is FailureKind.MEMORY_FAULT

    @property
    def has_unsaved_change(self) -> bool:
        """The last failure was a change of the program, which a restart would skip."""
        return self.last_kind is FailureKind.UNSAVED_CHANGE

    def record_rollback(self) -> None:
        self.saved_step = self.count_at_saved_step = 0

    def record_eviction(self, cause: str) -> None:
        """Record a restart that is not the program's fault, and counts toward no limit."""
        self.total_count += 1
        self.last_cause = cause

    def record_failure(
        self,
        cause: str,
        run_seconds: float,
        saved_step: int = 0,
        kind: FailureKind = FailureKind.OTHER,
    ) -> float:
        """Return the seconds to wait before the restart."""
        if run_seconds >= STABLE_SECONDS:
            self.recent_count = 0
        if saved_step > self.saved_step:
            self.saved_step, self.count_at_saved_step = saved_step, 0
        self.total_count += 1
        self.recent_count += 1
        self.count_at_saved_step += 1
        is_repeated = self.recent_count > 1 and kind is self.last_kind
        self.lacks_shared_memory = is_repeated and kind is FailureKind.SHARED_MEMORY
        self.last_cause, self.last_kind = cause, kind
        exponent = min(self.recent_count - 1, 32)
        return min(FIRST_BACKOFF_SECONDS * 2.0**exponent, MAX_BACKOFF_SECONDS)


def find_crash_loop(
    histories: Sequence[FailureHistory], saved_step: int, *, is_resuming: bool = False
) -> str | None:
    """Return why further restarts are useless."""
    for history in histories:
        if history.has_unsaved_change:
            return f"a restart would train without a change of the program; {history.last_cause}"
    counts = [h.count_at_saved_step if h.saved_step >= saved_step else 0 for h in histories]
    cause = histories[counts.index(max(counts))].last_cause
    # Prefetching fills the shared memory at any step, so saved steps do not outdate that cause.
    kinds = {history.last_kind for history in histories}
    is_current = min(counts) or kinds == {FailureKind.SHARED_MEMORY}
    if is_current and kinds <= {FailureKind.REFUSAL, FailureKind.SHARED_MEMORY}:
        return f"the job refused every group; {cause}"
    phase = "before the job had resumed" if is_resuming else "before any step was saved"
    if saved_step > 0:
        if min(counts) >= MAX_STALLED_FAILURES_OF_ALL:
            return f"every group failed {min(counts)} times after saved step {saved_step}; {cause}"
    elif min(counts) >= (MAX_STALLED_FAILURES_OF_ALL if is_resuming else MAX_START_FAILURES_OF_ALL):
        return f"every group failed {min(counts)} times {phase}; {cause}"
    elif max(counts) >= MAX_START_FAILURES_OF_ONE:
        return f"a group failed {max(counts)} times {phase}; {cause}"
    return None
