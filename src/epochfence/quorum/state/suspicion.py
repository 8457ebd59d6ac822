"""What the failure detector has observed so far."""

import math
import statistics
from collections import deque
from collections.abc import Iterable, Mapping

from epochfence.protocol.records import AuditFailure
from epochfence.quorum.state.links import LinkEvidence
from epochfence.quorum.state.modifications import ModificationEvidence

MAX_TIMEOUT_FACTOR = 8.0
TIMEOUT_DECAY = 0.9
RECENT_STEP_COUNT = 64
RECENT_MASS_EXIT_COUNT = 4
MAX_EVEN_RATIO = 2.0
"""A step is even if its slowest contributor took at most this multiple of its fastest one."""


class Suspicion:
    def __init__(self) -> None:
        self.timeout_factor = 1.0
        """Grows while removals restore no progress, as in a congested network."""
        self.suspects: set[int] = set()
        self.suspects_changed_at = -math.inf
        self.resumed_at = -math.inf
        """The end of the service's last pause."""
        self.barrier_blocked_at = -math.inf
        """When a script last waited at a barrier that a silent member had not reached."""
        self.unreachable_since: dict[tuple[int, int], float] = {}
        self.links = LinkEvidence()
        self.failed_epoch_count = 0
        """The epochs that a group's failure has ended since the last saved step."""
        self._failed_epoch = -1
        self.last_failure = ""
        self._removable_since: float | None = None
        self.tolerated_seconds = 0.0
        """Twice the longest delay after which a late group woke up."""
        self.job_hang_factor = 1.0
        """Doubles with each restart of a hung majority, in case the job was only slow."""
        self.first_computation_seconds = 0.0
        """The longest first computation that a group has reported to this term."""
        self._hung_starts: dict[int, set[int]] = {}
        """By group, the leaders that were found hung since it last ended a first computation."""
        self._late_batches: dict[int, int | None] = {}
        """By group, the batch of its last exclusion as late."""
        self._hung_batches: dict[int, int] = {}
        """Those of `_late_batches` whose computation then exceeded the progress timeout."""
        self._mass_exits: dict[int, set[int]] = {}
        """By epoch, the batches of the last few changes in which many groups exited at once."""
        self.unconfirmed_range_step: int | None = None
        """The step of the last mass exits, unless they continue those of an earlier step."""
        self._started_batches: dict[int, tuple[int, int | None]] = {}
        """By group, the step and the batch of its last BatchStarted."""
        self.audit_failures: dict[int, AuditFailure] = {}
        self.saved_list_length = 0
        """The most batches of one group in the last step that this term has saved."""
        self.modifications = ModificationEvidence()
        self._computations: deque[float] = deque(maxlen=RECENT_STEP_COUNT)
        self._uneven_computations: deque[float] = deque(maxlen=RECENT_STEP_COUNT)
        """The slowest computation of each recent step, or 0 if that step was even."""
        self._last_seconds: Mapping[int, float] = {}

    def get_slowest_computation(self) -> float:
        return max(self._computations, default=0.0)

    def get_tolerated_computation(self) -> float:
        """Return how long one group may take in a step that the others have finished quickly.

        A step that was slow on all groups, such as an evaluation, is no evidence for that.
        """
        usual_seconds = statistics.median_low(self._computations or [0.0])
        return max([usual_seconds, *self._uneven_computations])

    def record_saved_step(self, slowest_seconds: float, seconds: Mapping[int, float]) -> None:
        """`seconds` has each contributor's longest time in the program's code."""
        # A heartbeat may report the end of a busy time only in the next step.
        fastest = min((max(s, self._last_seconds.get(g, 0)) for g, s in seconds.items()), default=0)
        is_even = len(seconds) > 1 and slowest_seconds <= MAX_EVEN_RATIO * fastest
        self._last_seconds = seconds
        self._computations.append(slowest_seconds)
        self._uneven_computations.append(0.0 if is_even else slowest_seconds)
        self.job_hang_factor = 1.0
        self.timeout_factor = max(1.0, TIMEOUT_DECAY * self.timeout_factor)
        self.links, self.failed_epoch_count = LinkEvidence(), 0

    def record_failed_epoch(self, epoch_number: int, cause: str) -> None:
        self.failed_epoch_count += epoch_number != self._failed_epoch
        self._failed_epoch, self.last_failure = epoch_number, cause

    def record_first_computation(self, seconds: float) -> None:
        self.first_computation_seconds = max(self.first_computation_seconds, seconds)

    def get_start_factor(self, group: int) -> float:
        """Doubles with each process that is killed before it has computed, in case it was slow."""
        return 2.0 ** len(self._hung_starts.get(group, ()))

    def record_start_hang(self, group: int, process_id: int) -> None:
        self._hung_starts.setdefault(group, set()).add(process_id)

    def reset_start_factor(self, group: int) -> None:
        self._hung_starts.pop(group, None)

    def record_pause(self, seconds: float, now: float) -> None:
        self.resumed_at = now
        self.unreachable_since = {link: t + seconds for link, t in self.unreachable_since.items()}

    def record_false_exclusion(self, busy_seconds: float) -> None:
        self.tolerated_seconds = max(self.tolerated_seconds, 2 * busy_seconds)

    def record_audit_failure(self, group: int, failure: AuditFailure) -> None:
        self.audit_failures[group] = failure

    def remove_audit_failure(self, group: int) -> None:
        self.audit_failures.pop(group, None)

    def record_list_length(self, length: int) -> None:
        self.saved_list_length = length

    def record_started_batch(self, group: int, step: int, batch_index: int | None) -> None:
        self._started_batches[group] = (step, batch_index)

    def get_started_batch(self, group: int, step: int) -> int | None:
        started_step, batch_index = self._started_batches.get(group, (step, None))
        return batch_index if started_step == step else None

    def record_late_batch(self, group: int, batch_index: int | None) -> None:
        self._late_batches[group] = batch_index

    def get_late_batch(self, group: int) -> int | None:
        return self._late_batches.get(group)

    def confirm_hang(self, group: int) -> None:
        if (batch_index := self._late_batches.pop(group, None)) is not None:
            self._hung_batches[group] = batch_index

    def list_hung_batches(self) -> dict[int, tuple[int, ...]]:
        """Return, by batch, the late groups whose hang on it is confirmed."""
        groups: dict[int, tuple[int, ...]] = {}
        for group, index in self._hung_batches.items():
            groups[index] = (*groups.get(index, ()), group)
        return groups

    def forget_hangs(self, batch_indexes: set[int]) -> None:
        self._hung_batches = {g: i for g, i in self._hung_batches.items() if i not in batch_indexes}

    def record_unconfirmed_range(self, step: int | None) -> None:
        self.unconfirmed_range_step = step

    def record_mass_exit(self, epoch_number: int, batch_indexes: set[int]) -> int:
        """Return how many of `batch_indexes` were also in a mass exit of another recent epoch."""
        earlier = [entry for entry in self._mass_exits.items() if entry[0] != epoch_number]
        earlier = earlier[-RECENT_MASS_EXIT_COUNT:]
        self._mass_exits = dict([*earlier, (epoch_number, batch_indexes)])
        return len(batch_indexes & set().union(*(indexes for _, indexes in earlier)))

    def record_job_hang(self) -> None:
        self.job_hang_factor *= 2

    def extend_timeouts(self) -> None:
        self.timeout_factor = min(2 * self.timeout_factor, MAX_TIMEOUT_FACTOR)

    def record_suspects(self, suspects: set[int], now: float) -> None:
        if suspects != self.suspects:
            self.suspects, self.suspects_changed_at = suspects, now

    def record_blocked_barrier(self, now: float) -> None:
        self.barrier_blocked_at = now

    def mark_removable(self, now: float) -> float:
        """Return since when silent groups have blocked a job that can go on without them."""
        self._removable_since = now if self._removable_since is None else self._removable_since
        return self._removable_since

    def cancel_removal(self) -> None:
        self._removable_since = None

    def record_unreachable_links(self, links: Iterable[tuple[int, int]], now: float) -> None:
        self.unreachable_since = {link: self.unreachable_since.get(link, now) for link in links}
