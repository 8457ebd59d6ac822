"""The position of one loop over local steps."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

from epochfence.protocol.steps import Step
from epochfence.torch.diloco.synchronizer import Synchronizer

OuterSteps = Iterator[tuple[Step, Sequence[Any]]]
"""Each outer step has one batch per local step. It must continue after an error."""


@dataclass(frozen=True, slots=True)
class LocalStep:
    index: int
    """Counts local steps from 1 over the whole job, and may repeat after an abort."""
    batch_index: int
    """No two local steps of the saved outer steps have the same one."""
    is_warmup: bool
    """The step will be undone."""
    outer_step: Step
    """The step of the Replica that contains this one."""


class LocalLoop:
    def __init__(
        self, synchronizer: Synchronizer, outer_steps: OuterSteps, final_index: int
    ) -> None:
        self._synchronizer, self._outer_steps = synchronizer, outer_steps
        self._final_index = final_index
        self._current: tuple[Step, Sequence[Any]] | None = None
        """The outer step that is not submitted yet."""
        self._offset = 0
        """The number of its local steps that were yielded."""
        self._has_begun = False

    def get_next_step(self) -> tuple[LocalStep, Any] | None:
        """After a StepRefusedError, the next call continues with the wait that raised it."""
        synchronizer = self._synchronizer
        if not self._has_begun:
            if isinstance(previous := synchronizer.loop, LocalLoop):  # A variable holds it.
                previous.close()
            synchronizer.begin_loop(self)
            self._has_begun = True
        elif synchronizer.loop is not self:
            raise RuntimeError("a later loop has replaced this iterator; continue with that one")
        if self._current and self._offset == len(self._current[1]):
            step = self._current[0]
            synchronizer.prepare_submission(step, is_final=step.index >= self._final_index)
            self._current = None
            synchronizer.submit_step()
        if self._current is None:
            self._current, self._offset = next(self._outer_steps, None), 0
        if self._current is None:
            synchronizer.finish_loop(self._final_index)
            return None
        (step, batches), offset = self._current, self._offset
        if offset == 0:
            synchronizer.begin_step(step)
        self._offset, count = offset + 1, len(batches)
        index, batch_index = (
            (step.index - 1) * count + 1 + offset,
            step.batch_index * count + offset,
        )
        return LocalStep(index, batch_index, step.is_warmup, step), batches[offset]

    def close(self) -> None:
        """A `for` statement releases its iterator at `break`, and a variable at any later time."""
        if self._synchronizer.loop is not self or self._synchronizer.has_undecided_step:
            return
        if self._current:
            self._synchronizer.break_loop(self._current[0].index)
        else:
            self._synchronizer.end_loop(next_index=0)
