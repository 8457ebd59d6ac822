"""Extends a series of equal repetitions with trials. No I/O.

A *trial* is a repetition in which an adapter has replaced values of the program with the job's.
"""

from collections.abc import Sequence
from typing import Protocol

from epochfence.protocol.rank_messages import CheckOutcome, Compute
from epochfence.rank.warmup_check.samples import (
    DISTINCT_RESULT_COUNT,
    RELATIVE_TOLERANCE,
    ResultSample,
    describe_differences,
)

MAX_NOISE = RELATIVE_TOLERANCE / 10
"""With more noise between the last two repetitions, a trial might differ by chance."""
ELEMENT_TOLERANCE = 1e-6
"""A few elements of a large tensor have a small effect, which identical repetitions can show."""


class Trials(Protocol):
    @property
    def has_tensor_elements(self) -> bool:
        """Whether the current trial replaces some elements of a tensor."""

    def plan_trials(self) -> bool:
        """Return whether a value differs from the job's, so that a trial is due."""

    def finish_trial(self, differences: tuple[str, ...]) -> bool:
        """Return whether the process must not contribute yet."""


class TrialSeries:
    """Only the training thread uses it."""

    def __init__(self, *, has_siblings: bool) -> None:
        self.adapter: Trials | None = None
        # A trial changes the results of sibling ranks, which must have classified theirs before.
        self._min_repetition_count = DISTINCT_RESULT_COUNT if has_siblings else 2
        self._due_step: int | None = None
        self._is_planned = False

    def is_trial(self, command: Compute) -> bool:
        return command.is_check and command.probed_group is None and command.step == self._due_step

    def review_series(self, series: Sequence[ResultSample], outcome: CheckOutcome) -> CheckOutcome:
        """`outcome` is the classification of `series`, whose last result is new."""
        self._due_step = None
        self._is_planned &= len(series) > 1
        if self.adapter is None or self._is_planned or outcome is not CheckOutcome.EQUAL:
            return outcome
        if (
            describe_differences(series[-2], series[-1], MAX_NOISE)
            or not self.adapter.plan_trials()
        ):
            return outcome
        if len(series) >= self._min_repetition_count:
            self._due_step, self._is_planned = series[-1].inputs.step, True
        return CheckOutcome.INCOMPLETE

    def finish_trial(self, series: Sequence[ResultSample], result: ResultSample) -> CheckOutcome:
        """`series` has the repetitions with the inputs of `result`."""
        assert self.adapter is not None
        if not series:  # The inputs have changed, so the repetitions start again.
            self._due_step = None
            return CheckOutcome.INCOMPLETE
        is_exact = self.adapter.has_tensor_elements and series[-1] == series[-2]
        tolerance = ELEMENT_TOLERANCE if is_exact else RELATIVE_TOLERANCE
        if self.adapter.finish_trial(describe_differences(series[-1], result, tolerance)):
            return CheckOutcome.INCOMPLETE
        self._due_step = None
        return CheckOutcome.EQUAL
