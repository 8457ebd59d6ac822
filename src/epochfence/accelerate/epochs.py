"""A script's nested loops over epochs and batches, on the job's steps."""

import inspect
import sys
from collections.abc import Iterator
from contextlib import ExitStack
from enum import Enum, auto
from functools import partial
from typing import Any

from torch import Tensor
from torch.autograd import Variable
from torch.optim import Optimizer

from epochfence.accelerate.barrier import ScriptBarrier
from epochfence.accelerate.exits import exit_for_restart, exit_with_refusal, is_leaving_loop
from epochfence.accelerate.partial_epoch import PartialEpochGuard
from epochfence.accelerate.pending_steps import PendingSteps
from epochfence.errors import ConfigurationError
from epochfence.frameworks.gradient_guard import GradientGuard
from epochfence.frameworks.loop import FrameworkLoop, StepRestartError, StepUndoneError
from epochfence.member.replica import MAX_STEP
from epochfence.protocol.script_positions import ScriptPosition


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


class EpochDriver:
    def __init__(
        self,
        loop: FrameworkLoop,
        epoch_step_count: int,
        optimizer_count: int,
        process_count: int,
        partial_epoch_guard: PartialEpochGuard,
    ) -> None:
        self._process_count, self._partial_epoch_guard = process_count, partial_epoch_guard
        self.loop, self._epoch_step_count = loop, epoch_step_count
        self._optimizer_count, self.pending_steps = optimizer_count, PendingSteps()
        self._dry_run, self._pause = ExitStack(), ExitStack()
        self._is_start_repeated = False
        """Whether the script is at the start of an epoch of which a step is saved."""
        self.phase = BodyPhase.UNDONE
        self.is_first_micro_batch = self.is_last_micro_batch = True
        self._loss = 0.0
        self._gradient_guards: dict[str, GradientGuard] | None = None
        """A step with several contributors has one per parameter name, until `run_backward`."""
        self._is_in_backward = False
        self.has_unreported_loss = False
        """Whether the script has run a backward pass that bypassed `run_backward`."""
        self.dry_run_losses: list[Tensor] = []
        """The arguments of the dry run's `backward` calls."""
        self._epoch = 0
        self._is_epoch_complete = self._is_exit_undone = False
        self._is_restart_pending = False
        """Whether the undone iteration is followed by another batch for the same step."""
        self._is_last_batch = self._has_reported_end = False
        """Whether the latest batch ends its epoch, and whether the script has read that."""
        self._trigger_step: int | None = None
        self._outer_exception = sys.exception()
        self._is_epoch_stale = False
        """The job is in another epoch than the script, so even an epilogue has no effect."""
        self._index_before_jump: int | None = None
        self.has_dry_run_values = False
        """Whether the latest batch of the script's epoch belongs to no saved step."""
        self._position: ScriptPosition = (loop.completed_index, 0, 0)
        self._barrier = ScriptBarrier(loop.replica, self._get_position)

    def _get_position(self) -> ScriptPosition:
        """Groups may leave on different steps, so their later positions follow all steps."""
        if self.loop.step is None and not self.loop.is_interrupted:
            return max(self._position, (MAX_STEP + (self.phase is BodyPhase.FINISHED), 0, 0))
        return self._position

    def wait_for_groups(self) -> None:
        """A script that handles an exception does not wait, since the others may need its exit."""
        if not self.confirm_step() or self.phase is BodyPhase.ABANDONED or self.loop.is_interrupted:
            return
        step_index, barrier_count, _ = self._get_position()
        self._position = step_index, barrier_count + 1, 0
        with self.loop.suspend_timers():
            if self.loop.step is None:
                self._barrier.wait_for_processes(self.loop.list_contributors())
            else:
                self._barrier.wait_for_contributors(set)

    def is_main_group(self) -> bool:
        """Wait until the main group has the same answer, so that the next one replaces a lost one.

        Call after `confirm_step`.
        """
        loop = self.loop
        if loop.step is None or self.phase is BodyPhase.ABANDONED:
            return loop.is_main_group()

        def select_main(groups: set[int]) -> list[int]:
            return sorted(groups.intersection(loop.list_contributors()) or groups)[:1]

        step_index, barrier_count, check_count = self._position
        self._position = step_index, barrier_count, check_count + 1
        with loop.suspend_timers():
            return loop.replica.settings.group in self._barrier.wait_for_contributors(select_main)

    def is_outdated(self) -> bool:
        """Return False only if the job has saved no step after this script's position."""
        with self.loop.suspend_timers():
            return self._barrier.is_outdated()

    @property
    def completed_index(self) -> int:
        """An undone iteration sees no later step, on which it could `break` before the epilogue."""
        if self._is_start_repeated:
            return self._epoch * self._epoch_step_count
        index, previous = self.loop.completed_index, self._index_before_jump
        return index if previous is None else min(index, previous)

    def _get_next_epoch(self) -> int | None:
        loop = self.loop
        if self.phase in (BodyPhase.UNDONE, BodyPhase.DRY_RUN) and loop.has_epilogue:
            return (loop.completed_index - 1) // self._epoch_step_count
        return None if loop.step is None else loop.completed_index // self._epoch_step_count

    def _wait_for_position(self) -> None:
        """Revert the changes since an undone step, and wait until the job's step is saved."""
        self.loop.revert_changes()
        self._is_restart_pending = self.loop.is_restarted = False
        while True:
            try:
                self.loop.wait_until_saved()
                break
            except StepUndoneError:
                continue
        self._is_epoch_stale = False
        self._mark_undone(None)

    def _enter_position(self) -> None:
        self._pause.close()
        self.phase, self._position = BodyPhase.EPILOGUE, (self.loop.completed_index, 0, 0)
        if self.loop.has_epilogue or self._is_epoch_stale:
            self.phase = BodyPhase.DRY_RUN
            self._dry_run.enter_context(self.loop.undo_changes())

    def iter_epochs(self) -> Iterator[int]:
        self.loop.record_state()
        is_clean = False
        try:
            while True:
                if self.phase is BodyPhase.UNDONE:
                    self._wait_for_position()
                    self._enter_position()
                if (epoch := self._get_next_epoch()) is None:
                    return
                self._epoch, self._is_epoch_complete = epoch, False
                self._is_last_batch = self._has_reported_end = self.has_dry_run_values = False
                self.loop.end_epoch()
                self.loop.seed_epoch_start(epoch)
                self._is_start_repeated = self.loop.completed_index > epoch * self._epoch_step_count
                yield epoch
                if not self._is_epoch_complete and self.loop.step is not None:
                    raise ConfigurationError(
                        f"epoch {epoch} did not iterate over the whole training loader; to end "
                        "the job early, pass max_steps to iter_epochs, or break out of both loops"
                    )
        except GeneratorExit:
            is_clean = is_leaving_loop(inspect.currentframe())
            raise
        except BaseException as error:
            self.loop.leave_job(error)
            raise
        finally:
            self._is_start_repeated = False
            self._dry_run.close()
            self._is_exit_undone = self._is_undone
            self._is_epoch_stale = self.has_dry_run_values = False
            self._index_before_jump = None
            self.phase = BodyPhase.FINISHED if self.loop.step is None else BodyPhase.ABANDONED
            if self.phase is BodyPhase.FINISHED and not self.loop.is_interrupted:
                self._partial_epoch_guard.mark_changes()
            elif self.phase is BodyPhase.ABANDONED and is_clean:
                self._finish_job()

    def _begin_step(self) -> bool:
        """Return False if the script's epoch has no further step."""
        if self._is_restart_pending:
            self._is_restart_pending, self._index_before_jump = False, None
            self.loop.restart_step()
            return True
        if self._is_epoch_stale:
            self.phase = BodyPhase.UNDONE
            return False
        if self._get_next_epoch() != self._epoch:
            self.confirm_step()
        if self.phase is BodyPhase.UNDONE:
            self._wait_for_position()
            # No saved step has the assignments at the start of epoch 0, so that code runs again.
            if self.loop.completed_index == 0:
                return False
            # The code after the inner loop expects a step and its epilogue, also in a stale epoch.
            self._is_epoch_stale = self._get_next_epoch() != self._epoch
            self._enter_position()
        return self._is_epoch_stale or self._get_next_epoch() == self._epoch

    def iter_batches(self, dataset_epoch: int | None) -> Iterator[Any]:
        self._is_start_repeated = False
        self.loop.begin_epoch(self._epoch if dataset_epoch is None else dataset_epoch)
        try:
            yield from self._iter_epoch_batches()
        finally:
            is_inside_epoch = self.loop.completed_index % self._epoch_step_count != 0
            self._partial_epoch_guard.record_state(is_inside_epoch=is_inside_epoch)

    def _iter_epoch_batches(self) -> Iterator[Any]:
        while self._begin_step():
            if self.phase is not BodyPhase.DRY_RUN:
                self._pause.close()
                self.phase = BodyPhase.COMPUTATION
            batches, self._loss = self.loop.load_batches(), 0.0
            if self.phase is BodyPhase.DRY_RUN:
                batches = batches[-1:]
            else:
                self.loop.record_step_start()
            step = self.loop.step
            has_peers = step and max(self._process_count, step.batch_count) > 1
            self._gradient_guards = {} if has_peers else None
            step_index = self.loop.completed_index + (self.phase is BodyPhase.COMPUTATION)
            is_last_step = step_index % self._epoch_step_count == 0
            is_last_step &= self.phase is BodyPhase.DRY_RUN or not self.loop.has_further_batches
            for index, batch in enumerate(batches, 1):
                self.is_first_micro_batch = index == 1
                self.is_last_micro_batch = index == len(batches)
                self._is_last_batch = self.is_last_micro_batch and is_last_step
                self._is_epoch_complete = self._has_reported_end = False
                self.has_dry_run_values = self.phase is BodyPhase.DRY_RUN
                yield batch
                if self.phase is BodyPhase.UNDONE:
                    break
            if self.is_computing:
                raise ConfigurationError(
                    "the loop did not call step() of each prepared optimizer for the step's last "
                    "batch; to accumulate, pass gradient_accumulation_steps to the Accelerator"
                )
        self._complete_epoch()

    def _complete_epoch(self) -> None:
        self._is_epoch_complete = True
        self._pause.enter_context(self.loop.extend_deadline())

    def report_epoch_end(self) -> bool:
        """Return `end_of_dataloader`. After the optimizer's step, wait until that is saved."""
        if self._is_last_batch and not self._is_undone and self.loop.is_loop_thread:
            self._has_reported_end = True
            self.complete_reported_epoch()
        return self._is_last_batch and not self._is_undone

    def complete_reported_epoch(self) -> None:
        """A script that has read `end_of_dataloader` need not exhaust the training loader."""
        if not (self._has_reported_end and self.expects_batches):
            return
        if not (self.is_computing or (self.loop.step and self.loop.is_updating)):
            self.confirm_step()
            self._complete_epoch()

    @property
    def is_computing(self) -> bool:
        return self.phase in (BodyPhase.COMPUTATION, BodyPhase.DRY_RUN)

    @property
    def expects_batches(self) -> bool:
        is_over = self.phase in (BodyPhase.ABANDONED, BodyPhase.FINISHED)
        return not (is_over or self._is_epoch_complete)

    def run_backward(self, loss: Tensor, *, is_last: bool, **keywords: Any) -> None:
        self._loss += loss.item()
        self._check_gradients()
        self._gradient_guards = None
        # The script may read the gradients of a dry run too.
        is_last = is_last and self.is_last_micro_batch and self.phase is BodyPhase.COMPUTATION
        self._is_in_backward = True
        try:
            self.loop.run_backward(loss, is_last=is_last, **keywords)
        finally:
            self._is_in_backward = False

    def _check_gradients(self) -> None:
        for guard in (self._gradient_guards or {}).values():
            guard.check_unmodified()

    def check_gradient(self, name: str, _: Tensor) -> None:
        """A tensor hook, which runs before a backward pass adds to the gradient of `name`."""
        if self._gradient_guards and self.is_computing and name in self._gradient_guards:
            self._gradient_guards[name].check_unmodified()

    def record_gradient(self, name: str, optimizer: Optimizer, parameter: Tensor) -> None:
        """Call from a gradient hook. The norm is recorded after the backward pass's other hooks."""
        if optimizer in self.pending_steps:  # A plain loop has updated `parameter` by now.
            self.check_before_step("backward()")
        self.has_unreported_loss |= not self._is_in_backward
        if self._gradient_guards is not None:
            guard = self._gradient_guards[name] = GradientGuard()
            Variable._execution_engine.queue_callback(partial(guard.record_norm, name, parameter))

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
        index = self.loop.completed_index
        try:
            if phase is BodyPhase.DRY_RUN:
                self._dry_run.close()
                self._restore_loss()
                self.loop.expose_zero_gradients()
                self.loop.record_state()  # A stale epoch also reverts the epilogue.
            else:
                self._check_gradients()
                self._partial_epoch_guard.prepare_submission()
                self._position = index, MAX_STEP, 0
                self._barrier.has_moved.set()
                self.loop.submit_step({"loss": self._loss})
                self._position = index + 1, 0, 0
        except StepRestartError:
            trigger_step, self._is_restart_pending = self._trigger_step, True
            self._mark_undone(index)
            self._trigger_step = trigger_step
        except StepUndoneError:
            self._mark_undone(index)
        except BaseException as error:
            self.loop.leave_job(error)
            raise
        self._pause.enter_context(self.loop.track_callbacks())
        for call in pending.deferred_calls:
            call()

    def _restore_loss(self) -> None:
        """Give the script's loss tensor the saved step's mean, unless that is a sum of several."""
        losses, self.dry_run_losses = self.dry_run_losses, []
        saved_loss = self.loop.replica.metrics.get("loss")
        if len(losses) == 1 and not losses[0].is_leaf and saved_loss is not None:
            losses[0].data = losses[0].new_full(losses[0].shape, saved_loss)

    def _mark_undone(self, index_before_jump: int | None) -> None:
        self._index_before_jump = index_before_jump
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
    def _is_undone(self) -> bool:
        return self.phase is BodyPhase.UNDONE or self._is_epoch_stale or self.loop.is_warmup

    @property
    def _is_discarded(self) -> bool:
        return self.phase is BodyPhase.DRY_RUN or self._is_undone

    def confirm_step(self) -> bool:
        """Return whether the model equals a saved step that may be logged or written."""
        self.finish_if_abandoned()
        # The first batch of a step has made the calls of its computation, and met the other groups.
        if self._is_discarded or (self.loop.is_restarted and self.is_computing):
            return False
        index = self.loop.completed_index
        try:
            self.loop.wait_until_saved()
        except StepUndoneError:
            self._mark_undone(index)
            return False
        return True

    def _get_exception(self) -> BaseException | None:
        """Return the exception that the script is handling, if it began after the loop did."""
        return None if sys.exception() is self._outer_exception else sys.exception()

    def _finish_job(self) -> None:
        """Leave the job, or end the process if the script has left its loop on an undone step."""
        loop = self.loop
        if self._is_restart_pending and loop.has_batch_list:
            exit_with_refusal()
        # A promoted spare or a healed group jumps to the step on which the others have left.
        if self._is_exit_undone and (loop.is_warmup or not loop.has_finished_group()):
            exit_for_restart()
        try:
            self.loop.wait_until_saved()
        except StepUndoneError:
            exit_for_restart()
        self.phase = BodyPhase.FINISHED
        self._partial_epoch_guard.mark_changes()
        self.loop.leave_job()

    def finish_if_abandoned(self) -> None:
        """A script that goes on after its loop, outside an exception's handler, is done."""
        if self.phase is BodyPhase.ABANDONED and self._get_exception() is None:
            self._finish_job()

    def end_training(self) -> None:
        self.leave_job(self._get_exception())

    def leave_job(self, error: BaseException | None) -> None:
        """Leave as a crashed process, unless `error` is None or an exit with code 0."""
        if isinstance(error, SystemExit) and error.code in (None, 0):
            error = None
        if error is None:
            if self.phase is BodyPhase.ABANDONED:
                self._finish_job()
            if self.confirm_step() and self.phase is not BodyPhase.FINISHED:
                self._partial_epoch_guard.mark_changes()  # A variable holds the outer iterator.
        self.loop.leave_job(error)
