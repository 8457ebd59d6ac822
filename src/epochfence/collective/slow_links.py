"""Chooses the groups that own no slice, since their links are slow (journal/all-reduce-tail.md).

An owner sends and receives two gradients, and any other member one. Each operation also reduces a
vector with one link report per group. All members get the same bytes, and so choose the same groups
for the next step.
"""

import logging
from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from statistics import fmean, median_low
from typing import NamedTuple

import numpy as np

from epochfence.collective.frames import OperationKey
from epochfence.collective.input_meter import InputRate
from epochfence.collective.plans import GroupSet, Row, build_rows, split_rows
from epochfence.state.encodings import Encoding

logger = logging.getLogger(__name__)
MIN_GROUP_COUNT = 4
MIN_COST_SECONDS = 0.001
"""The cost of a link that was never busy."""
MIN_SLOW_COST_SECONDS = 0.25
"""The kernel's ticks and the scheduling of threads dominate smaller costs."""
MIN_BUSY_FRACTION = 0.5
"""The backward pass hides both gradients of a link that is less busy with its inputs."""
SLOW_SAMPLE_COUNT, RECOVERY_SAMPLE_COUNT = 2, 6
"""A link must be slow, or fast again, in this many consecutive operations."""
STEADY_REPORT_INTERVAL = 4
"""In steps. The reports add 0.7 ms to an all-reduce on fast links, and 2% on saturated ones."""
HISTORY_LENGTH = 4
"""An epoch change or a retry undoes at most the last two steps."""


class LinkReport(NamedTuple):
    cost: float
    """The seconds in which the link sends one gradient, or 0 without a measurement."""
    busy_fraction: float


class Thresholds(NamedTuple):
    cost_ratio: float
    """A slow link's least cost over the median."""
    time_ratio: float
    """The largest estimated time without the slow groups' slices, over the time with them."""


ENTRY_THRESHOLDS, EXIT_THRESHOLDS = Thresholds(1.3, 0.88), Thresholds(1.12, 0.98)


@dataclass(frozen=True)
class _ReportEncoding(Encoding):
    is_in_update = False


REPORT_ENCODING = _ReportEncoding(*[np.dtype(np.float32)] * 3)


def estimate_transfer_seconds(rows: Sequence[Row], costs: Mapping[int, float]) -> float:
    """Return the longest time that a link needs for its share of an all-reduce."""
    seconds = 0.0
    for row in rows:
        owner_load = 1 + (len(row.members) - 2 / len(rows)) / len(row.slices)
        owner_cost = max(costs[owners[0]] for owners in row.slices)
        seconds = max(seconds, owner_load * owner_cost, *(costs[group] for group in row.members))
    return seconds


def _iter_slow_groups(
    row: Sequence[int], costs: Mapping[int, float], median_cost: float, current: GroupSet
) -> Iterator[int]:
    # Beside a slow group, the owners' inputs share their links with more results.
    owner_cost = max(median_cost, median_low(costs[group] for group in row))
    for group in row:
        if group in current:
            max_cost = EXIT_THRESHOLDS.cost_ratio * median_cost
        else:
            max_cost = ENTRY_THRESHOLDS.cost_ratio * owner_cost
        if costs[group] > max_cost:
            yield group


def select_slow_groups(
    reports: Mapping[int, LinkReport], current: GroupSet, level_count: int
) -> GroupSet:
    """`reports` has all groups in ascending order. `current` owned no slice in that operation."""
    candidates = {
        group
        for group, report in reports.items()
        if report.busy_fraction >= MIN_BUSY_FRACTION and report.cost >= MIN_SLOW_COST_SECONDS
    }
    if not candidates:
        return frozenset()
    median_cost = median_low(report.cost for report in reports.values() if report.cost)
    costs = {group: report.cost or median_cost for group, report in reports.items()}
    slow_groups = frozenset(
        group
        for row in split_rows(list(costs), level_count)
        for group in _iter_slow_groups(row, costs, median_cost, current)
        if group in candidates
    )
    if not slow_groups:
        return slow_groups
    # A row of mostly slow links gains nothing, and its few owners would delay all groups.
    seconds, equal_seconds = (
        estimate_transfer_seconds(build_rows(list(costs), level_count, True, groups), costs)
        for groups in (slow_groups, frozenset[int]())
    )
    time_ratio = (EXIT_THRESHOLDS if current else ENTRY_THRESHOLDS).time_ratio
    return slow_groups if seconds < time_ratio * equal_seconds else frozenset()


class _Selection(NamedTuple):
    epoch: int
    attempt: int
    step: int
    """That of the operation whose reports gave `slow_groups`."""
    slow_groups: GroupSet
    is_steady: bool
    """Links were measured, and none was slow or had the cost of a slow one."""


class SlowLinks:
    """One member's record of the selections, and of its own link's reports.

    Members that disagree, as after one has missed an epoch, have different layout hashes and fail
    the attempt. So a retry ignores the selections of earlier epochs, and a second one ignores all.
    """

    def __init__(self, group: int) -> None:
        self._group = group
        self._selections: deque[_Selection] = deque(maxlen=HISTORY_LENGTH)
        self._own_reports: deque[LinkReport] = deque(maxlen=RECOVERY_SAMPLE_COUNT)

    def discard_selections(self, first_step: int | None) -> None:
        """Discard those of `first_step` and later steps, or all with None."""
        while self._selections and (first_step is None or self._selections[-1].step >= first_step):
            self._selections.pop()

    def _find_selection(self, key: OperationKey) -> _Selection | None:
        epoch, attempt, step, _ = key
        last = next((each for each in reversed(self._selections) if each.step < step), None)
        if last is None or attempt > (last.attempt + 1 if last.epoch == epoch else 0):
            return None
        return last

    def get_slow_groups(self, key: OperationKey) -> GroupSet:
        selection = self._find_selection(key)
        return selection.slow_groups if selection else frozenset()

    def is_report_due(self, key: OperationKey) -> bool:
        selection, (_, _, step, phase) = self._find_selection(key), key
        return not (phase or (selection and selection.is_steady and step % STEADY_REPORT_INTERVAL))

    def get_own_report(self, *, is_slow: bool) -> LinkReport:
        """Return the recent values that most favor the member's present role."""
        reports = list(self._own_reports)[0 if is_slow else -SLOW_SAMPLE_COUNT :]
        if len(reports) < SLOW_SAMPLE_COUNT:
            return LinkReport(0.0, 0.0)
        return LinkReport(*map(max if is_slow else min, zip(*reports, strict=True)))

    def record_own_rates(self, rates: Sequence[InputRate], byte_count: int) -> None:
        """`rates` are by lane, and `byte_count` is the size of the gradient."""
        report = LinkReport(0.0, 0.0)
        if rates:
            lane_seconds, busy_fraction = map(fmean, zip(*rates, strict=True))
            cost = max(byte_count * lane_seconds / len(rates), MIN_COST_SECONDS)
            report = LinkReport(cost, busy_fraction)
        self._own_reports.append(report)

    def record_reports(
        self, key: OperationKey, reports: Mapping[int, LinkReport], level_count: int
    ) -> None:
        """`reports` are the result of the complete operation `key`."""
        epoch, attempt, step, _ = key
        current = self.get_slow_groups(key)
        slow_groups = select_slow_groups(reports, current, level_count)
        if self._group in slow_groups ^ current:
            action = "no slice: its link is slow" if self._group in slow_groups else "a slice again"
            logger.info("in the all-reduce after step %d, this rank owns %s", step, action)
        self.discard_selections(step)
        costs = [report.cost for report in reports.values()]
        slow_cost = max(MIN_SLOW_COST_SECONDS, ENTRY_THRESHOLDS.cost_ratio * median_low(costs))
        is_steady = not slow_groups and 0 < max(costs) < slow_cost
        self._selections.append(_Selection(epoch, attempt, step, slow_groups, is_steady))
