"""Measures the share of the training time that absent groups and slow steps have cost."""

from collections import deque
from statistics import median

from epochfence.pool.stragglers import SUSPICION_LENGTH
from epochfence.quorum.state import Counter, JobState
from epochfence.quorum.steps.speeds import has_transfers

REFERENCE_COUNT = 32
MIN_REFERENCE_COUNT = 8
MAX_WEAK_FRACTION = 0.1
"""A healthy group may always be suspected of this much, as in a small failure domain."""


class EfficiencyMeter:
    """The reference is the recent step time without a transfer, a straggler or a longer list."""

    def __init__(self) -> None:
        self._intervals: deque[tuple[int, float]] = deque(maxlen=REFERENCE_COUNT)
        """These are the step counts and durations of the last undisturbed intervals."""
        self._substitutes: deque[float] = deque(maxlen=MIN_REFERENCE_COUNT)
        """These step times had only a weak suspicion. They replace missing intervals."""
        self._onset_count = 0
        self._counts = (0, 0)
        self._had_transfers = self._has_gap = False

    def record_gap(self) -> None:
        """The next interval's duration is derived from a median that may include slow steps."""
        self._has_gap = True

    def _measure_batch_fraction(self, state: JobState) -> float:
        previous = self._counts
        self._counts = (
            state.counters[Counter.COMMITS],
            state.counters[Counter.CONTRIBUTED_BATCHES],
        )
        step_count, batch_count = (
            new - old for new, old in zip(self._counts, previous, strict=True)
        )
        if state.schedule.batch_counts or step_count <= 0 or batch_count <= 0:
            return 1.0
        return min(1.0, batch_count / step_count / state.settings.group_count)

    def _find_reference(self) -> float | None:
        durations = [seconds / step_count for step_count, seconds in self._intervals]
        if (missing_count := MIN_REFERENCE_COUNT - len(durations)) > 0:
            durations += list(self._substitutes)[-missing_count:]
        return median(durations) if len(durations) >= MIN_REFERENCE_COUNT else None

    def _take_onset_seconds(self, state: JobState, reference: float) -> float:
        """A straggler's first steps pass as undisturbed, and are charged once it is named."""
        if not state.stragglers.stragglers:
            return 0.0
        onset = list(self._intervals)[len(self._intervals) - self._onset_count :]
        self._onset_count = 0
        return max(0.0, sum(seconds - step_count * reference for step_count, seconds in onset))

    def measure_loss(self, state: JobState, step_count: int, seconds: float) -> float:
        """Return the lost part of the `seconds` in which the last `step_count` were saved."""
        fraction, detector = self._measure_batch_fraction(state), state.stragglers
        if step_count <= 0 or seconds <= 0:
            return max(0.0, seconds) * (1 - fraction)
        had_transfers, self._had_transfers = self._had_transfers, has_transfers(state)
        has_gap, self._has_gap = self._has_gap, False
        is_weak = detector.suspected_fraction <= MAX_WEAK_FRACTION
        lost_fractions = (straggler.lost_fraction for straggler in detector.stragglers)
        slow_fraction = max([0.0 if is_weak else detector.suspected_fraction, *lost_fractions])
        # With a fixed global batch, the other groups compute an absent group's batches.
        member_count = len(state.get_members())
        is_short = state.schedule.batch_counts and member_count < state.settings.group_count
        if not (had_transfers or self._had_transfers or has_gap or slow_fraction or is_short):
            if not detector.suspected_fraction:
                self._intervals.append((step_count, seconds))
                self._onset_count = min(self._onset_count + 1, SUSPICION_LENGTH + 1)
                return seconds * (1 - fraction)
            self._substitutes.append(seconds / step_count)
        if (reference := self._find_reference()) is None:
            fraction *= member_count / state.settings.group_count if is_short else 1
            return seconds * (1 - fraction * (1 - slow_fraction))
        onset_seconds = self._take_onset_seconds(state, reference)
        if len(self._intervals) < MIN_REFERENCE_COUNT:  # The reference may have the straggler.
            reference = min(reference, (1 - slow_fraction) * seconds / step_count)
        return max(0.0, seconds - fraction * reference * step_count) + onset_seconds
