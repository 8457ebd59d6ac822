"""Checks that the job trains one stage at a time, and never returns to an earlier one."""

from collections.abc import Iterable
from itertools import groupby

from epochfence.testing.simulator.invariants import require


class StageChecks:
    def __init__(self) -> None:
        self._epoch_stages: dict[int, str] = {}
        """The stage of each epoch that has reduced a gradient."""

    def check_gradients(self, epoch: int, step: int, stages: Iterable[str]) -> None:
        """`stages` has the stage of each contributor to one rank's all-reduce."""
        is_new_epoch = epoch not in self._epoch_stages
        for stage in stages:
            expected = self._epoch_stages.setdefault(epoch, stage)
            text = f"step {step} of epoch {epoch} mixes the stages {expected!r} and {stage!r}"
            require(stage == expected, "P1", text)
        if is_new_epoch:
            by_epoch = (stage for _, stage in sorted(self._epoch_stages.items()))
            sequence = [stage for stage, _ in groupby(by_epoch)]
            text = f"step {step} of epoch {epoch} trains an ended stage: {sequence}"
            require(len(sequence) == len(set(sequence)), "P1", text)
