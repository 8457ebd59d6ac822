"""The current attempt of the first unsaved step, and the failures of its earlier ones."""

from collections import Counter
from dataclasses import dataclass, field

from epochfence.protocol.records import BatchLists, Schedule, StepValue
from epochfence.protocol.schedule import get_batch_lists
from epochfence.protocol.status import StallKind
from epochfence.quorum.state.audit import AuditRound
from epochfence.quorum.state.epoch_change import Debounce


@dataclass(frozen=True, slots=True)
class Tally:
    """The answers to one attempt."""

    acknowledgers: set[int] = field(default_factory=set)
    """The groups whose acknowledgement counts toward a commit."""
    results: dict[StepValue, set[int]] = field(default_factory=dict)
    """The groups that reached each result. Those that were excluded since are included."""
    absentees: set[int] = field(default_factory=set)
    """The groups that sent UpdateAbsent."""
    lost_result_owners: set[int] = field(default_factory=set)
    """Those of them that never computed one of their results."""
    stale_reports: dict[int, tuple[int, float]] = field(default_factory=dict)
    """By member, the count of its reports that predate this attempt, and the first one's time."""
    audit: AuditRound = field(default_factory=AuditRound)


class Attempt:
    def __init__(self) -> None:
        self.number = 0
        self.tally = Tally()
        self.rejected_groups: set[int] = set()
        self.rejections = Debounce()
        self.failed_links: dict[tuple[int, int], str] = {}
        self.retry_at: float | None = None
        self.failure_streak = 0
        """Aborted attempts since the last commit, not counting removals."""
        self._link_failure_counts: Counter[frozenset[int]] = Counter()
        """The attempts of this epoch and step in which each link has failed."""
        self.stall: tuple[StallKind, str] | None = None
        self.is_adopted_step_irreproducible = False
        self.tensor_digests: dict[int, dict[str, str]] = {}
        self._batch_lists: tuple[Schedule, int, BatchLists] | None = None

    def get_batch_lists(self, schedule: Schedule, step: int) -> BatchLists:
        """Compute them once for all acknowledgements of `step`."""
        cached = self._batch_lists
        if cached is None or cached[0] is not schedule or cached[1] != step:
            cached = self._batch_lists = (schedule, step, get_batch_lists(schedule, step))
        return cached[2]

    def start_attempt(self, number: int) -> None:
        self.number, self.tally, self.retry_at = number, Tally(), None
        self.failed_links = {}

    def start_epoch(self) -> None:
        self.start_attempt(0)
        self.clear_rejections()
        self._link_failure_counts.clear()

    def start_step(self) -> None:
        self.start_attempt(self.number)
        self._link_failure_counts.clear()
        self.failure_streak, self.stall, self.is_adopted_step_irreproducible = 0, None, False

    def record_result(self, group: int, value: StepValue) -> None:
        self.tally.acknowledgers.add(group)
        results = self.tally.results
        first = next(iter(results.items()), None)
        # A comparison is cheaper than a hash of all ranks' checksums.
        (first[1] if first and first[0] == value else results.setdefault(value, set())).add(group)

    def record_absent_update(self, group: int, *, is_result_lost: bool) -> None:
        self.tally.absentees.add(group)
        if is_result_lost:
            self.tally.lost_result_owners.add(group)

    def count_stale_report(self, group: int, now: float) -> tuple[int, float]:
        count, first_at = self.tally.stale_reports.get(group, (0, now))
        self.tally.stale_reports[group] = (count + 1, first_at)
        return count + 1, first_at

    def revoke_acknowledgement(self, group: int) -> None:
        self.tally.acknowledgers.discard(group)

    def record_rejection(self, group: int, now: float) -> None:
        self.rejected_groups.add(group)
        self.rejections.record_change(now)

    def clear_rejections(self) -> None:
        self.rejected_groups, self.rejections = set(), Debounce()

    def request_retry(self, retry_at: float) -> None:
        self.retry_at = retry_at if self.retry_at is None else self.retry_at

    def remove_group(self, group: int) -> None:
        self.rejected_groups.discard(group)

    def record_failed_link(self, link: tuple[int, int], reason: str, retry_at: float) -> None:
        self.failed_links[link] = reason
        self.request_retry(retry_at)

    def take_failed_links(self) -> dict[tuple[int, int], str]:
        # The next epoch opens new connections, which may cost it an attempt too.
        links, self.failed_links, self.retry_at, self.failure_streak = (
            self.failed_links,
            {},
            None,
            0,
        )
        return links

    def count_failure(self) -> None:
        self.failure_streak += 1

    def count_reduce_failure(self) -> int:
        """Return the most attempts in which any one link has failed."""
        self.count_failure()
        self._link_failure_counts.update({frozenset(link) for link in self.failed_links})
        return max(self._link_failure_counts.values())

    def report_stall(self, kind: StallKind, reason: str) -> None:
        self.stall = (kind, reason)

    def record_mismatch(self, *, is_irreproducible: bool) -> None:
        self.is_adopted_step_irreproducible, self.tensor_digests = is_irreproducible, {}

    def record_tensor_digests(self, group: int, digests: dict[str, str]) -> None:
        self.tensor_digests[group] = digests
