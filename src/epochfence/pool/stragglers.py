"""Finds the groups whose computation or link is persistently slower than the others'."""

import math
from collections import Counter, deque
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from statistics import fmean, median, median_low
from typing import Literal, NamedTuple

SAMPLE_SECONDS = 0.6
"""Shorter steps are sampled, so that a verdict always rests on about 10 s."""
WINDOW_LENGTHS = (16, 64)
"""The longer window finds a straggler whose excess the noise of uneven batches hides."""
SUSPICION_LENGTH = 3
BASELINE_LENGTH = 8
MIN_SLOW_FRACTION = 0.8
MIN_STANDARD_ERRORS = 7.0
MIN_STEP_FRACTION = 0.05
"""A smaller delay of the step is ignored, whatever its ratio."""
MIN_LINK_SECONDS = 0.01

Resource = Literal["computation", "link"]
MIN_RATIOS: dict[Resource, float] = {"computation": 1.2, "link": 2.0}


class StepSample(NamedTuple):
    process_id: int
    batch_count: int
    compute_seconds: float
    compute_rank: int
    send_seconds: float
    send_rank: int


@dataclass(frozen=True, slots=True)
class Straggler:
    group: int
    resource: Resource
    ranks: tuple[int, ...]
    """This has the slowest rank of each sample."""
    ratio: float
    lost_fraction: float
    """This share of each step is spent waiting for it."""
    has_baseline: bool
    """It was as fast as the others earlier in this epoch, so its batches are not the cause."""
    window_length: int

    def describe_slowness(self) -> str:
        action = "computes" if self.resource == "computation" else "sends its gradient"
        return f"{action} {self.ratio:.1f} times as long as the median group"

    def find_rank(self) -> int:
        return Counter(self.ranks).most_common(1)[0][0]


class _Ratio(NamedTuple):
    logarithm: float
    lost_fraction: float
    rank: int


@dataclass(slots=True)
class _Series:
    process_id: int
    ratios: deque[_Ratio] = field(default_factory=lambda: deque(maxlen=max(WINDOW_LENGTHS)))
    sample_count: int = 0
    normal_count: int = 0
    """This counts the samples of this epoch without an excess."""
    slow_count: int = 0
    """This counts the last samples with an excess."""

    def get_window(self, length: int) -> Sequence[_Ratio]:
        return list(self.ratios)[-length:]


def _compute_deviation(window: Sequence[_Ratio]) -> float:
    mean = fmean(ratio.logarithm for ratio in window)
    return math.sqrt(fmean((ratio.logarithm - mean) ** 2 for ratio in window))


class StragglerDetector:
    def __init__(self) -> None:
        self._series: dict[Resource, dict[int, _Series]] = {name: {} for name in MIN_RATIOS}
        self._epoch, self._step, self.sampled_at = 0, -1, -math.inf
        self.stragglers: tuple[Straggler, ...] = ()
        self.suspected_fraction = 0.0
        """This share of each step goes to a group that has been slow in the last few samples."""

    def is_sample_due(self, step: int, now: float) -> bool:
        return step != self._step and now - self.sampled_at >= SAMPLE_SECONDS

    def skip_step(self, step: int, now: float) -> None:
        self._step, self.sampled_at = step, now

    def count_samples(self, group: int, process_id: int) -> int:
        series = self._series["computation"].get(group)
        return series.sample_count if series and series.process_id == process_id else 0

    def _add_ratios(
        self,
        resource: Resource,
        samples: Mapping[int, StepSample],
        measure: Callable[[StepSample], tuple[float, float, int]],
    ) -> None:
        """`measure` returns a duration, the step's share of one second of it, and its rank."""
        values = {group: measure(sample) for group, sample in samples.items()}
        typical = median_low(seconds for seconds, _, _ in values.values())
        threshold, previous = math.log(MIN_RATIOS[resource]) / 2, self._series[resource]
        self._series[resource] = current = {}
        for group, (seconds, weight, rank) in values.items():
            series, process_id = previous.get(group), samples[group].process_id
            if series is None or series.process_id != process_id:
                series = _Series(process_id)
            ratio = _Ratio(
                math.log(seconds / typical), min(1.0, (seconds - typical) * weight), rank
            )
            is_slow = ratio.logarithm > threshold and ratio.lost_fraction > MIN_STEP_FRACTION / 2
            series.ratios.append(ratio)
            series.sample_count += 1
            series.normal_count += not is_slow
            series.slow_count = series.slow_count + 1 if is_slow else 0
            current[group] = series

    def _judge_group(self, resource: Resource, group: int, length: int) -> Straggler | None:
        all_series = self._series[resource]
        series, min_logarithm = all_series[group], math.log(MIN_RATIOS[resource])
        if len(window := series.get_window(length)) < length:
            return None
        logarithm = fmean(ratio.logarithm for ratio in window)
        lost_fraction = fmean(ratio.lost_fraction for ratio in window)
        slow = [ratio for ratio in window if ratio.logarithm > min_logarithm / 2]
        is_persistent = len(slow) >= MIN_SLOW_FRACTION * length or length > min(WINDOW_LENGTHS)
        if not is_persistent or logarithm < min_logarithm or lost_fraction < MIN_STEP_FRACTION:
            return None
        others = (each.get_window(length) for g, each in all_series.items() if g != group)
        deviation = median([*map(_compute_deviation, others), _compute_deviation(slow)])
        if logarithm < MIN_STANDARD_ERRORS * deviation / math.sqrt(length):
            return None
        ratio = math.exp(median(each.logarithm for each in slow))
        has_baseline = series.normal_count >= BASELINE_LENGTH and series.slow_count >= len(slow)
        ranks = tuple(each.rank for each in slow)
        return Straggler(group, resource, ranks, ratio, lost_fraction, has_baseline, length)

    def _find_stragglers(self) -> None:
        found: dict[int, Straggler] = {}
        self.suspected_fraction = 0.0
        for resource, all_series in self._series.items():
            for group, series in all_series.items():
                if series.slow_count >= SUSPICION_LENGTH:
                    fraction = min(r.lost_fraction for r in series.get_window(SUSPICION_LENGTH))
                    self.suspected_fraction = max(self.suspected_fraction, fraction)
                if series.slow_count or any(each.group == group for each in self.stragglers):
                    verdicts = (self._judge_group(resource, group, n) for n in WINDOW_LENGTHS)
                    # The long window must not keep a verdict on a group that has recovered.
                    recent = fmean(r.logarithm for r in series.get_window(min(WINDOW_LENGTHS)))
                    is_slow = recent > math.log(MIN_RATIOS[resource]) / 2
                    if is_slow and (straggler := next(filter(None, verdicts), None)):
                        found.setdefault(group, straggler)
        self.stragglers = tuple(sorted(found.values(), key=lambda each: -each.lost_fraction))

    def record_step(
        self,
        samples: Mapping[int, StepSample],
        position: tuple[int, int],
        step_seconds: float,
        now: float,
    ) -> None:
        """`samples` are by contributor, and `position` is the epoch and the saved step."""
        if position[0] != self._epoch:  # Another group count gives each group other batches.
            for series in self._series["computation"].values():
                series.normal_count = 0
        (self._epoch, self._step), self.sampled_at = position, now
        if not samples:
            self.stragglers, self.suspected_fraction = (), 0.0
            return
        last_seconds = max(sample.compute_seconds for sample in samples.values())

        def measure_computation(sample: StepSample) -> tuple[float, float, int]:
            count = sample.batch_count
            return sample.compute_seconds / count, count / step_seconds, sample.compute_rank

        def measure_link(sample: StepSample) -> tuple[float, float, int]:
            """A group that finishes early cannot deliver its frames until its peers read them."""
            seconds = sample.send_seconds - (last_seconds - sample.compute_seconds)
            return max(seconds, MIN_LINK_SECONDS), 1 / step_seconds, sample.send_rank

        self._add_ratios("computation", samples, measure_computation)
        self._add_ratios("link", samples, measure_link)
        self._find_stragglers()
