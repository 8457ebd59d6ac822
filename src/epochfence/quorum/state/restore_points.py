"""The retained checkpoints, and the repair of their stripes."""

import math
from collections.abc import Iterable
from dataclasses import dataclass

from epochfence.protocol.records import RestorePoint, RestorePoints
from epochfence.quorum.state.group import get_backoff

RETRY_SECONDS, MAX_RETRY_SECONDS = 5.0, 300.0


@dataclass(slots=True)
class StripeRepair:
    repair_id: int
    point: RestorePoint
    """With the holders that it has after the repair."""
    groups: frozenset[int]
    pending: set[int]


class RestorePointTable:
    def __init__(self) -> None:
        self.record = RestorePoints()
        self.candidate: RestorePoint | None = None
        """Describes the checkpoint that is being written."""
        self.candidate_holders: set[int] = set()
        """Those of its holders whose sessions and disks have not failed since the write began."""
        self.repair: StripeRepair | None = None
        self.review_at = -math.inf
        self.absent_since: dict[int, float] = {}
        """By group, since when it is not among the epoch's holders."""
        self._verified: dict[int, set[int]] = {}
        """By step, the holders that have confirmed their stripes in their current sessions."""
        self.evicted_holders: dict[int, set[int]] = {}
        """By step, the holders that have deleted their stripes to free a full disk."""
        self._failures: dict[int, tuple[float, int]] = {}
        """By step, the time of the next repair and the number of failed ones."""
        self._repair_count = 0

    @property
    def points(self) -> tuple[RestorePoint, ...]:
        return self.record.points

    def set_record(self, record: RestorePoints) -> None:
        self.record = record
        self._verified = {p.step: self._verified.get(p.step, set()) for p in record.points}
        self.evicted_holders = {s: self.evicted_holders.get(s, set()) for s in self._verified}

    def record_eviction(self, step: int, groups: Iterable[int]) -> None:
        self.evicted_holders[step].update(groups)
        self._verified[step] -= self.evicted_holders[step]

    def set_candidate(self, point: RestorePoint | None) -> None:
        self.candidate, self.candidate_holders = point, set(point.holders if point else ())

    def get_unverified_holders(self, point: RestorePoint) -> set[int]:
        return set(point.holders) - self._verified[point.step]

    def verify_holders(self, step: int, groups: Iterable[int]) -> None:
        self._verified[step].update(groups)
        self.evicted_holders[step] -= self._verified[step]

    def distrust_disk(self, group: int) -> None:
        for groups in (self.candidate_holders, *self._verified.values()):
            groups.discard(group)
        if self.repair and group in self.repair.groups:
            self.repair = None

    def record_absences(self, groups: set[int], now: float) -> None:
        self.absent_since = {group: self.absent_since.get(group, now) for group in groups}

    def start_repair(self, point: RestorePoint, groups: set[int]) -> int:
        """Return the repair's id."""
        self._repair_count += 1
        self.repair = StripeRepair(self._repair_count, point, frozenset(groups), groups)
        return self._repair_count

    def list_repair_order(self, now: float) -> list[RestorePoint]:
        """Newest first, but a point that cannot be repaired must not starve the others."""
        times = {p.step: self._failures.get(p.step, (-math.inf, 0))[0] for p in self.points}
        due = (point for point in self.points if now >= times[point.step])
        return sorted(due, key=lambda point: (times[point.step], -point.step))

    def fail_repair(self, now: float) -> None:
        assert self.repair is not None
        step = self.repair.point.step
        _, count = self._failures.get(step, (now, 0))
        retry_at = now + get_backoff(RETRY_SECONDS, count, MAX_RETRY_SECONDS)
        self._failures[step] = (retry_at, count + 1)
        self.schedule_review(now + RETRY_SECONDS)

    def reset_backoffs(self, now: float) -> None:
        """Keep the order of the failed points, and make them due."""
        steps = sorted(self._failures.keys() & self._verified, key=self._failures.__getitem__)
        self._failures = {step: (now - len(steps) + index, 0) for index, step in enumerate(steps)}

    def schedule_review(self, review_at: float) -> None:
        """End any repair."""
        self.repair, self.review_at = None, review_at
