"""A script's nested loops over epochs and batches, on the job's steps."""

import dis
import inspect
import logging
import os
import sys
from collections.abc import Iterator
from contextlib import ExitStack
from enum import Enum, auto
from types import FrameType
from typing import Any, NoReturn

from torch import Tensor
from torch.optim import Optimizer

from epochfence.accelerate.pending_steps import PendingSteps
from epochfence.errors import ConfigurationError
from epochfence.frameworks.loop import FrameworkLoop, StepUndoneError

logger = logging.getLogger(__name__)


class BodyPhase(Enum):
    """What the body of the script's loop is running."""

    COMPUTATION = auto()
    DRY_RUN = auto()
    """A batch without effect, which leads to the epilogue of the step that the job is at."""
    EPILOGUE = auto()
    UNDONE = auto()
    """The rest of an iteration whose step was not applied, and of its epoch if the job is now in
    another. Nothing is logged, saved or decided."""
    ABANDONED = auto()
    """The script has left the loop, by `break` or by an exception."""
    FINISHED = auto()


def _is_leaving_loop(frame: FrameType | None) -> bool:
    """Return whether `frame` closes a generator by `break` or `return`, and not by an exception.

    Both raise GeneratorExit, but only the former pop the iterator in an instruction of their own.
    """
    while frame and frame.f_code.co_flags & inspect.CO_GENERATOR:  # A wrapper, such as tqdm.
        frame = frame.f_back
    instruction = frame and dis.opname[frame.f_code.co_code[frame.f_lasti]]
    return instruction in ("POP_TOP", "POP_ITER")


def _exit_for_restart() -> NoReturn:
    """A `break` cannot be undone, and an exception cannot leave a generator's finalizer."""
    logger.error(
        "the script left its loop on a step that the job has undone; exiting with code 1, so that "
        "a restarted process decides on a saved step"
    )
    sys.stdout.flush()
    os._exit(1)


class EpochDriver:
    def __init__(self, loop: FrameworkLoop, epoch_step_count: int, optimizer_count: int) -> None:
        self.loop, self._epoch_step_count = loop, epoch_step_count
        self._optimizer_count, self.pending_steps = optimizer_count, PendingSteps()
        self._dry_run, self._pause = ExitStack(), ExitStack()
        self.phase = BodyPhase.UNDONE
        self.is_last_micro_batch = True
        self._loss = 0.0
        self._epoch = 0
        self._is_epoch_complete = self._is_exit_undone = False
        self._trigger_step: int | None = None
        self._outer_exception = sys.exception()

    def _get_next_epoch(self) -> int | None:
        loop = self.loop
        if self.phase in (BodyPhase.UNDONE, BodyPhase.DRY_RUN) and loop.has_epilogue:
            return (loop.completed_index - 1) // self._epoch_step_count
        return None if loop.step is None else loop.completed_index // self._epoch_step_count

    def _wait_for_position(self) -> None:
        """Revert the changes since an undone step, and wait until the job's step is saved."""
        self.loop.revert_changes()
        while True:
            try:
                self.loop.wait_until_saved()
                break
            except StepUndoneError:
                continue
        self._mark_undone()

    def _enter_position(self) -> None:
        self._pause.close()
        self.phase = BodyPhase.DRY_RUN if self.loop.has_epilogue else BodyPhase.EPILOGUE
        if self.loop.has_epilogue:
            self._dry_run.enter_context(self.loop.undo_changes())

    def iter_epochs(self) -> Iterator[int]:
        self.loop.record_state()
        has_left_by_break = False
        try:
            while True:
                if self.phase is BodyPhase.UNDONE:
                    self._wait_for_position()
                    self._enter_position()
                if (epoch := self._get_next_epoch()) is None:
                    return
                self._epoch, self._is_epoch_complete = epoch, False
                yield epoch
                if not self._is_epoch_complete and self.loop.step is not None:
                    raise ConfigurationError(
                        f"epoch {epoch} did not iterate over the whole training loader; to end "
                        "the job early, pass max_steps to iter_epochs, or break out of both loops"
                    )
        except GeneratorExit:
            has_left_by_break = _is_leaving_loop(inspect.currentframe())
            raise
        except BaseException as error:
            self.loop.leave_job(error)
            raise
        finally:
            self._dry_run.close()
            self._is_exit_undone = self.phase is BodyPhase.UNDONE or self.loop.is_warmup
            self.phase = BodyPhase.FINISHED if self.loop.step is None else BodyPhase.ABANDONED
            if self.phase is BodyPhase.ABANDONED and has_left_by_break:
                self._finish_job()

    def _begin_step(self) -> bool:
        """Return False if the script's epoch has no further step."""
        if self._get_next_epoch() != self._epoch:
            self.confirm_step()
        if self.phase is BodyPhase.UNDONE:
            self._wait_for_position()
            # No saved step has the assignments at the start of epoch 0, so that code runs again.
            if self._get_next_epoch() != self._epoch or self.loop.completed_index == 0:
                return False
            self._enter_position()
        return self._get_next_epoch() == self._epoch

    def iter_batches(self, dataset_epoch: int | None) -> Iterator[Any]:
        self.loop.begin_epoch(self._epoch if dataset_epoch is None else dataset_epoch)
        while self._begin_step():
            if self.phase is not BodyPhase.DRY_RUN:
                self._pause.close()
                self.phase = BodyPhase.COMPUTATION
            batches, self._loss = self.loop.load_batches(), 0.0
            batches = batches[-1:] if self.phase is BodyPhase.DRY_RUN else batches
            for index, batch in enumerate(batches, 1):
                self.is_last_micro_batch = index == len(batches)
                yield batch
                if self.phase is BodyPhase.UNDONE:
                    break
            if self.is_computing:
                raise ConfigurationError(
                    "the loop did not call step() of each prepared optimizer for the step's last "
                    "batch; to accumulate, pass gradient_accumulation_steps to the Accelerator"
                )
        self._is_epoch_complete = True
        self._pause.enter_context(self.loop.extend_deadline())

    @property
    def is_computing(self) -> bool:
        return self.phase in (BodyPhase.COMPUTATION, BodyPhase.DRY_RUN)

    @property
    def expects_batches(self) -> bool:
        is_over = self.phase in (BodyPhase.ABANDONED, BodyPhase.FINISHED)
        return not (is_over or self._is_epoch_complete)

    def run_backward(self, loss: Tensor, *, is_last: bool, **keywords: Any) -> None:
        self._loss += loss.item()
        # The script may read the gradients of a dry run too.
        is_last = is_last and self.is_last_micro_batch and self.phase is BodyPhase.COMPUTATION
        self.loop.run_backward(loss, is_last=is_last, **keywords)

    def check_before_step(self, call: str) -> None:
        if self.phase is not BodyPhase.UNDONE and (not self.is_computing or self.pending_steps):
            raise ConfigurationError(
                f"{call} needs a batch of the training loader, which is the first prepared one, "
                "and must precede that batch's optimizer.step() calls"
            )

    def step_optimizer(self, optimizer: Optimizer) -> None:
        if self.phase is BodyPhase.UNDONE:
            return
        if not self.is_computing or optimizer in self.pending_steps:
            raise ConfigurationError("optimizer.step() needs a new batch of the training loader")
        if not self.is_last_micro_batch:
            return
        if len(self.pending_steps) + 1 < self._optimizer_count:
            self.pending_steps.add_optimizer(optimizer)
            return
        pending, self.pending_steps = self.pending_steps, PendingSteps()
        pending.restore_inputs()
        phase, self.phase = self.phase, BodyPhase.EPILOGUE
        try:
            if phase is BodyPhase.DRY_RUN:
                self._dry_run.close()
            else:
                self.loop.submit_step({"loss": self._loss})
        except StepUndoneError:
            self._mark_undone()
        except BaseException as error:
            self.loop.leave_job(error)
            raise
        for call in pending.deferred_calls:
            call()

    def _mark_undone(self) -> None:
        self.phase, self.pending_steps = BodyPhase.UNDONE, PendingSteps()
        self.loop.record_state()
        if self._trigger_step is not None and self._trigger_step > self.loop.completed_index:
            self._trigger_step = None

    def set_trigger(self) -> None:
        if self._trigger_step is None and not self._is_discarded:
            self._trigger_step = self.loop.completed_index + self.is_computing

    def check_trigger(self) -> bool:
        if self._trigger_step is None or not self.confirm_step():
            return False
        self._trigger_step = None
        self.loop.stop_job()
        return True

    @property
    def _is_discarded(self) -> bool:
        return self.phase in (BodyPhase.DRY_RUN, BodyPhase.UNDONE) or self.loop.is_warmup

    def confirm_step(self) -> bool:
        """Return whether the model equals a saved step that may be logged or written."""
        self.finish_if_abandoned()
        if self._is_discarded:
            return False
        try:
            self.loop.wait_until_saved()
        except StepUndoneError:
            self._mark_undone()
            return False
        return True

    def _get_exception(self) -> BaseException | None:
        """Return the exception that the script is handling, if it began after the loop did."""
        return None if sys.exception() is self._outer_exception else sys.exception()

    def _finish_job(self) -> None:
        """Leave the job, or end the process if the script has left its loop on an undone step."""
        loop = self.loop
        # A promoted spare or a healed group jumps to the step on which the others have left.
        if self._is_exit_undone and (loop.is_warmup or not loop.has_finished_group()):
            _exit_for_restart()
        try:
            self.loop.wait_until_saved()
        except StepUndoneError:
            _exit_for_restart()
        self.phase = BodyPhase.FINISHED
        self.loop.leave_job()

    def finish_if_abandoned(self) -> None:
        """A script that goes on after its loop, outside an exception's handler, is done."""
        if self.phase is BodyPhase.ABANDONED and self._get_exception() is None:
            self._finish_job()

    def end_training(self) -> None:
        if (error := self._get_exception()) is None:
            self.confirm_step()
        self.loop.leave_job(error)
