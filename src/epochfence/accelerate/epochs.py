"""A script's nested loops over epochs and batches, on the job's steps."""

from collections.abc import Iterator
from contextlib import ExitStack
from enum import Enum, auto
from typing import Any

from torch import Tensor

from epochfence.errors import ConfigurationError
from epochfence.frameworks.loop import FrameworkLoop, StepUndoneError


class BodyPhase(Enum):
    """What the body of the script's loop is running."""

    COMPUTATION = auto()
    DRY_RUN = auto()
    """A batch without effect, which leads to the epilogue of the step that the job is at."""
    EPILOGUE = auto()
    UNDONE = auto()
    """The rest of an iteration whose step was not applied. Nothing is logged or saved."""
    ABANDONED = auto()
    """The script has left the loop, by `break` or by an exception."""
    FINISHED = auto()


class EpochDriver:
    def __init__(self, loop: FrameworkLoop, epoch_step_count: int, optimizer_count: int) -> None:
        self.loop, self._epoch_step_count = loop, epoch_step_count
        self._optimizer_count, self._stepped_ids = optimizer_count, set[int]()
        self._dry_run, self._pause = ExitStack(), ExitStack()
        self.phase = BodyPhase.UNDONE
        self.is_last_micro_batch = True
        self._loss = 0.0
        self._epoch = 0
        self._is_epoch_complete = False

    def _get_next_epoch(self) -> int | None:
        loop = self.loop
        if self.phase is BodyPhase.UNDONE:
            loop.revert_changes()
            self.phase = BodyPhase.EPILOGUE
            if loop.has_epilogue:
                if not self.confirm_step():
                    return self._get_next_epoch()
                self._dry_run.enter_context(loop.undo_changes())
                self.phase = BodyPhase.DRY_RUN
        if self.phase is BodyPhase.DRY_RUN:
            return (loop.completed_index - 1) // self._epoch_step_count
        return None if loop.step is None else loop.completed_index // self._epoch_step_count

    def iter_epochs(self) -> Iterator[int]:
        self.loop.record_state()
        try:
            while (epoch := self._get_next_epoch()) is not None:
                self._epoch, self._is_epoch_complete = epoch, False
                yield epoch
                if not self._is_epoch_complete and self.loop.step is not None:
                    raise ConfigurationError(
                        f"epoch {epoch} did not iterate over the whole training loader; to end "
                        "the job early, pass max_steps to iter_epochs, or break out of both loops"
                    )
        finally:
            self._dry_run.close()
            self.phase = BodyPhase.FINISHED if self.loop.step is None else BodyPhase.ABANDONED

    def iter_batches(self) -> Iterator[Any]:
        while self._get_next_epoch() == self._epoch:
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
        if self.phase is not BodyPhase.DRY_RUN and self.confirm_step():
            self._pause.enter_context(self.loop.extend_deadline())

    @property
    def is_computing(self) -> bool:
        return self.phase in (BodyPhase.COMPUTATION, BodyPhase.DRY_RUN)

    @property
    def expects_batches(self) -> bool:
        is_over = self.phase in (BodyPhase.ABANDONED, BodyPhase.FINISHED)
        return not (is_over or self._is_epoch_complete)

    def run_backward(self, loss: Tensor, *, is_last: bool, **keywords: Any) -> None:
        if self.phase is BodyPhase.COMPUTATION:
            self._loss += loss.item()
            if is_last and self.is_last_micro_batch:
                self.loop.replica.backward(loss)
            else:
                loss.backward(**keywords)  # type: ignore[no-untyped-call]

    def check_before_step(self, call: str) -> None:
        if self.phase is not BodyPhase.UNDONE and (not self.is_computing or self._stepped_ids):
            raise ConfigurationError(
                f"{call} needs a batch of the training loader, which is the first prepared one, "
                "and must precede that batch's optimizer.step() calls"
            )

    def step_optimizer(self, optimizer: object) -> None:
        if self.phase is BodyPhase.UNDONE:
            return
        if not self.is_computing or id(optimizer) in self._stepped_ids:
            raise ConfigurationError("optimizer.step() needs a new batch of the training loader")
        if not self.is_last_micro_batch:
            return
        self._stepped_ids.add(id(optimizer))
        if len(self._stepped_ids) < self._optimizer_count:
            return
        self._stepped_ids.clear()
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

    def _mark_undone(self) -> None:
        self.phase = BodyPhase.UNDONE
        self.loop.record_state()

    def confirm_step(self) -> bool:
        """Return whether the model equals a saved step that may be logged or written."""
        self.finish_if_abandoned()
        if self.phase in (BodyPhase.DRY_RUN, BodyPhase.UNDONE) or self.loop.is_warmup:
            return False
        try:
            self.loop.wait_until_saved()
        except StepUndoneError:
            self._mark_undone()
            return False
        return True

    def finish_if_abandoned(self) -> None:
        """A generator cannot tell `break` from an exception, but only the former is survived."""
        if self.phase is BodyPhase.ABANDONED:
            self.phase = BodyPhase.FINISHED
            self.loop.leave_job()
