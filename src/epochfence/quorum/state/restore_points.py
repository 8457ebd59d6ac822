"""The retained checkpoints, and the repair of their stripes."""

import math
from collections.abc import Iterable
from dataclasses import dataclass

from epochfence.protocol.records import RestorePoint, RestorePoints


@dataclass(slots=True)
class StripeRepair:
    repair_id: int
    point: RestorePoint
    """With the holders that it has after the repair."""
    groups: frozenset[int]
    pending: set[int]
    has_all_sources: bool
    """The request named every group that may hold a chunk."""


class RestorePointTable:
    def __init__(self) -> None:
        self.record = RestorePoints()
        self.candidate: RestorePoint | None = None
        """Describes the checkpoint that is being written."""
        self.repair: StripeRepair | None = None
        self.review_at = -math.inf
        self.absent_since: dict[int, float] = {}
        """By group, since when it is not among the epoch's holders."""
        self._verified: dict[int, set[int]] = {}
        """By step, the holders that have confirmed their stripes in their current sessions."""
        self._failed_steps: list[int] = []
        """In the order of their last failed repairs."""
        self._repair_count = 0

    @property
    def points(self) -> tuple[RestorePoint, ...]:
        return self.record.points

    def set_record(self, record: RestorePoints) -> None:
        self.record = record
        self._verified = {p.step: self._verified.get(p.step, set()) for p in record.points}

    def set_candidate(self, point: RestorePoint | None) -> None:
        self.candidate = point

    def get_unverified_holders(self, point: RestorePoint) -> set[int]:
        return set(point.holders) - self._verified[point.step]

    def verify_holders(self, step: int, groups: Iterable[int]) -> None:
        self._verified[step].update(groups)

    def distrust_disk(self, group: int) -> None:
        for groups in self._verified.values():
            groups.discard(group)
        if self.repair and group in self.repair.groups:
            self.repair = None

    def record_absences(self, groups: set[int], now: float) -> None:
        self.absent_since = {group: self.absent_since.get(group, now) for group in groups}

    def start_repair(self, point: RestorePoint, groups: set[int], has_all_sources: bool) -> int:
        """Return the repair's id."""
        self._repair_count += 1
        self.repair = StripeRepair(
            self._repair_count, point, frozenset(groups), groups, has_all_sources
        )
        return self._repair_count

    def list_repair_order(self) -> list[RestorePoint]:
        """Newest first, but a point that cannot be repaired must not starve the others."""
        ranks = {step: index for index, step in enumerate(self._failed_steps)}
        return sorted(self.points, key=lambda point: (ranks.get(point.step, -1), -point.step))

    def fail_repair(self, review_at: float) -> None:
        assert self.repair is not None
        step = self.repair.point.step
        others = (each for each in self._failed_steps if each != step and each in self._verified)
        self._failed_steps = [*others, step]
        self.schedule_review(review_at)

    def schedule_review(self, review_at: float) -> None:
        """End any repair."""
        self.repair, self.review_at = None, review_at
