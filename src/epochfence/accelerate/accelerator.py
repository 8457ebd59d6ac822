"""The Accelerator of Accelerate, with its optimizer steps on a Replica."""

import atexit
import math
import os
import sys
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from functools import partial, wraps
from pathlib import Path
from typing import TYPE_CHECKING, Any, NoReturn

import accelerate
import torch
from accelerate.data_loader import prepare_data_loader
from torch import Tensor, nn
from torch.optim import Optimizer

from epochfence.accelerate.epochs import BodyPhase, EpochDriver
from epochfence.accelerate.exits import leave_at_exit
from epochfence.accelerate.logged_values import RepeatedLogFilter
from epochfence.accelerate.main_writes import MainProcessWrites
from epochfence.accelerate.partial_epoch import PartialEpochGuard
from epochfence.accelerate.process_state import JobAcceleratorState
from epochfence.accelerate.training_values import TrainingValues
from epochfence.accelerate.wrappers import PreparedLoader, TrainingIteration
from epochfence.errors import ConfigurationError, create_unsaved_change_error
from epochfence.frameworks.collectives import guard_collective_functions
from epochfence.frameworks.devices import assign_member_device
from epochfence.frameworks.loop import FrameworkLoop, write_output
from epochfence.frameworks.options import JobOptions, pop_flag
from epochfence.frameworks.output import OutputWriter
from epochfence.frameworks.work_directory import WORK_DIRECTORY_NAME
from epochfence.member.replica import MAX_STEP
from epochfence.system.paths import parse_local_path

if TYPE_CHECKING:
    _BaseAccelerator: Any
else:
    _BaseAccelerator = accelerate.Accelerator

_RESUMPTION = "rerun with the job's data directory, which resumes by itself"


def _refuse_call(call: str, alternative: str) -> NoReturn:
    raise ConfigurationError(f"{call} is not supported; {alternative}")


class Accelerator(_BaseAccelerator):  # type: ignore[misc]
    """Takes the arguments of `accelerate.Accelerator`. `epochfence` has keywords for the Replica.

    The first prepared DataLoader is the training loader, and `iter_epochs` replaces `range`.
    """

    def __init__(
        self, *arguments: Any, epochfence: Mapping[str, Any] | None = None, **keywords: Any
    ) -> None:
        options = dict(epochfence or {})
        self._log_filter = RepeatedLogFilter(options.pop("batch_independent_metrics", ()))
        self._allows_main_in_loop = pop_flag(options, "best_effort_main_process")
        allows_index_reads = pop_flag(options, "constant_process_index")
        self._options = JobOptions(options)
        self._driver: EpochDriver | None = None
        self._training_loader: PreparedLoader | None = None
        self._gradient_norm = torch.tensor(math.nan)
        self._overridden_step_count: int | None = None
        self._is_before_accumulate = False
        """From a training batch until its `accumulate`, `backward` or `optimizer.step()`."""
        self._uses_accumulate: bool | None = None
        """None until the first `accumulate`, `backward` or last micro-batch."""
        self._has_accumulated_in_step = False
        self._lock_depth = 0
        self._is_main_in_block: bool | None = None
        """`is_main_process` at the entry of `main_process_first`."""
        self._is_writing = False
        """The one group that writes a checkpoint is the main process for its hooks."""
        self._main_writes: MainProcessWrites | None = None
        self._has_evaluated = False
        """Whether the script's latest values cover all samples of a prepared loader."""
        self._evaluation_key: object = None
        """Identifies the unfinished iteration over a whole loader that has the latest batch."""
        self._is_gathering_metrics = False
        """The script has called a collective that is defined only for an evaluation's batch."""
        self._open_iterations: dict[object, list[bool] | None] = {}
        """For each unfinished iteration over a whole loader, the models' modes when it last yielded
        a batch in the loop, or None if gradients were disabled then."""
        self._training_values = TrainingValues()
        super().__init__(*arguments, **keywords)
        self.state = JobAcceleratorState(
            self._options.world_size, allows_index_reads=allows_index_reads
        )
        assign_member_device(accelerate.PartialState(), self.state)
        guard_collective_functions(accelerate, self._check_collective_function)
        # Each group writes what its machine lacks. With this option, only LOCAL_RANK 0 would.
        self.project_configuration.save_on_each_node = False
        if self.split_batches:
            _refuse_call("split_batches=True", "give the DataLoader the batch size of one group")
        if self.mixed_precision not in ("no", "bf16"):
            _refuse_call(f"mixed_precision={self.mixed_precision!r}", "use 'bf16'")
        if self.project_configuration.automatic_checkpoint_naming:
            _refuse_call("automatic_checkpoint_naming", "name the directory by completed_steps")

    @property
    def num_processes(self) -> int:
        """The contributors that the job began with."""
        return self._options.world_size

    @property
    def process_index(self) -> int:
        """0 in every group. A script that reads it may compute on a part of the samples."""
        self._has_evaluated = False
        return self.state.get_process_index(sys._getframe(1).f_globals.get("__name__", ""))

    @property
    def is_last_process(self) -> bool:
        return self.is_main_process

    @contextmanager
    def local_main_process_first(self) -> Iterator[None]:
        self._lock_depth += 1
        try:
            with self._options.lock_preparation():
                yield
        finally:
            self._lock_depth -= 1

    @contextmanager
    def main_process_first(self) -> Iterator[None]:
        if not (is_main := self._elect_main_process()):
            self.wait_for_everyone()
        previous, self._is_main_in_block = self._is_main_in_block, is_main if self._driver else None
        try:
            with self.local_main_process_first():
                yield
        finally:
            self._is_main_in_block = previous
        if is_main:
            self.wait_for_everyone()

    def on_main_process(self, function: Callable[..., Any]) -> Callable[..., Any]:
        @wraps(function)
        def call_on_main_process(*arguments: Any, **keywords: Any) -> Any:
            return function(*arguments, **keywords) if self.is_main_process else None

        return call_on_main_process

    on_last_process = on_main_process

    @property
    def completed_steps(self) -> int:
        """The job's optimizer steps so far. A script's own counter misses those of a heal."""
        if self._overridden_step_count is not None:
            return self._overridden_step_count
        return self._driver.completed_index if self._driver else 0

    @contextmanager
    def _override_counters(self, step_count: int) -> Iterator[None]:
        self._overridden_step_count = step_count
        try:
            yield
        finally:
            self._overridden_step_count = None

    @property
    def mean_loss(self) -> float:
        """The last step's loss, averaged over its micro-batches and contributors."""
        driver = self._get_driver("mean_loss")
        if driver.has_unreported_loss:
            _refuse_call(
                "mean_loss in a script that calls loss.backward(), whose loss it would omit,",
                "call accelerator.backward(loss), or torch.autograd.grad for a gradient that the "
                "optimizer does not apply",
            )
        return driver.loop.replica.metrics.get("loss", math.nan)

    @property
    def is_main_process(self) -> bool:
        """True for all groups before the loop, and then for a saved step's lowest contributor."""
        if not (self._allows_main_in_loop or self._is_writing) and self._may_be_replaced():
            raise create_unsaved_change_error(
                "is_main_process is read inside the training loop, but the job continues without a "
                "lost or paused main process, whose writes are then missing or late; call log, "
                "save, save_model and save_state on all groups, or if such an output is "
                "harmless, set the option best_effort_main_process=True"
            )
        return self._elect_main_process()

    def _may_be_replaced(self) -> bool:
        """Return whether the job can save further steps without this process."""
        driver = self._driver
        if driver is None or driver.loop.step is None or driver.phase is BodyPhase.ABANDONED:
            return False
        if self.num_processes > 1:
            return True
        epoch = self._options.read_stored_epoch()
        return epoch is not None and len(epoch.groups) > 1

    def _elect_main_process(self) -> bool:
        if (driver := self._driver) is None or self._is_writing:
            return True
        if not driver.loop.is_loop_thread:
            return driver.loop.is_main_group()
        if not driver.confirm_step():
            return False
        elected_at = time.monotonic()
        if (is_main := self._is_main_in_block) is None:
            # Another group may wait for the lock of `main_process_first`, so its holder cannot.
            is_main = (driver.loop if self._lock_depth else driver).is_main_group()
        if is_main and self._main_writes and self._is_main_in_block is None:
            self._main_writes.start_redirection(elected_at)
        return is_main

    def _needs_write_fence(self) -> bool:
        """No step follows the last one, and the output writer and step hooks need no fence."""
        driver = self._get_driver("is_main_process")
        if self._is_writing or driver.loop.step is None or driver.phase is BodyPhase.ABANDONED:
            return False
        return not driver.loop.is_updating

    def _stop_main_writes(self) -> None:
        if self._main_writes:
            self._main_writes.stop_redirection()

    @property
    def is_local_main_process(self) -> bool:
        return self._is_writing or super().is_local_main_process

    @property
    def sync_gradients(self) -> bool:
        """As in Accelerate, it has the previous batch's value until `accumulate` is entered."""
        is_previous = self._is_before_accumulate and self._uses_accumulate is not False
        if (driver := self._driver) and driver.is_computing and is_previous:
            return not self._has_accumulated_in_step
        return self._is_step_end

    @property
    def _is_step_end(self) -> bool:
        driver = self._driver
        return not driver or (driver.is_last_micro_batch and driver.phase is not BodyPhase.UNDONE)

    @property
    def optimizer_step_was_skipped(self) -> bool:
        return self._driver is not None and self._driver.phase is BodyPhase.UNDONE

    def _do_sync(self) -> None:
        """Accelerate calls this on entering `accumulate`."""
        self._uses_accumulate = self._has_accumulated_in_step = True
        self._update_sync_flag()

    def _update_sync_flag(self) -> None:
        """The training loader decides which batch ends a step."""
        if self._driver and self._is_before_accumulate:
            self._is_before_accumulate = False
            self.gradient_state._set_sync_gradients(self._driver.is_last_micro_batch)

    def _get_driver(self, call: str) -> EpochDriver:
        if self._driver is None:
            raise ConfigurationError(
                f"{call} needs a loop `for epoch in accelerator.iter_epochs(epoch_count)`"
            )
        return self._driver

    def prepare_model(self, model: Any, device_placement: Any = None, *_: Any, **__: Any) -> Any:
        """`evaluation_mode` only omits the DDP wrapper, which would delay the all-reduce."""
        return super().prepare_model(model, device_placement, evaluation_mode=True)

    def prepare_data_loader(
        self, data_loader: Any, device_placement: bool | None = None, *_: Any, **__: Any
    ) -> PreparedLoader:
        if isinstance(data_loader, PreparedLoader):
            return data_loader
        is_placed = self.device_placement if device_placement is None else device_placement
        whole = prepare_data_loader(
            data_loader,
            self.device,
            num_processes=1,
            process_index=0,
            put_on_device=is_placed and self.device.type != "cpu",
            dispatch_batches=False,  # A dispatcher would broadcast each batch of a stream.
            non_blocking=self.non_blocking,
        )
        loader = PreparedLoader(data_loader, whole, self._iter_loader, self._count_batches)
        if self._training_loader is None:
            self._training_loader, loader.process_count = loader, self.num_processes
        return loader

    def _count_batches(self, loader: PreparedLoader) -> int:
        if loader is not self._training_loader:
            return len(loader.source)
        count: int = self.gradient_accumulation_steps
        return self._options.count_epoch_steps(len(loader.source), count) * count

    def _iter_training_batches(self, loader: PreparedLoader, driver: EpochDriver) -> Iterator[Any]:
        self._stop_main_writes()
        for batch in driver.iter_batches(loader.take_assigned_epoch()):
            if self.gradient_accumulation_steps != self._micro_batch_count:
                _refuse_call(
                    f"changing gradient_accumulation_steps from {self._micro_batch_count}",
                    "run each stage as a job of its own",
                )
            self._has_evaluated, self._is_before_accumulate = False, True
            self._evaluation_key = None
            self._has_accumulated_in_step &= not driver.is_first_micro_batch
            if driver.is_last_micro_batch:
                self._uses_accumulate = bool(self._uses_accumulate)
            self.gradient_state._set_sync_gradients(driver.is_first_micro_batch)
            if (device := loader.whole.device) is not None:
                batch = accelerate.utils.send_to_device(batch, device, self.non_blocking)
            self._training_values.begin_batch(batch)
            with self._observe_gradients(driver):
                yield batch
            self._stop_main_writes()

    def _iter_loader(self, loader: PreparedLoader) -> Iterator[Any]:
        driver = self._driver
        if driver and driver.expects_batches and loader is self._training_loader:
            loader.training_iteration = TrainingIteration(driver.report_epoch_end)
            with self._register_iteration(loader.training_iteration):
                yield from self._iter_training_batches(loader, driver)
            return
        context: AbstractContextManager[object] = nullcontext()
        if driver and driver.confirm_step() and not any(self._list_modes()):
            context = driver.loop.use_saved_model()
        elif driver:  # In training mode, the loader's batches may be a part of the step.
            context = driver.loop.extend_deadline()
        key, outer_key = object(), self._evaluation_key
        with context:
            try:
                for batch in loader.whole:
                    self._has_evaluated, self._evaluation_key = True, key
                    loader.training_iteration = None
                    self._training_values.exclude_evaluation_batch(batch)
                    if self._driver:
                        modes = self._list_modes() if torch.is_grad_enabled() else None
                        self._open_iterations[key] = modes
                    yield batch
            finally:
                self._open_iterations.pop(key, None)
                if self._evaluation_key is key:
                    self._evaluation_key = outer_key if outer_key in self._open_iterations else None
        loader.record_evaluation()

    @contextmanager
    def _register_iteration(self, iteration: TrainingIteration) -> Iterator[None]:
        self.gradient_state._add_dataloader(iteration)
        try:
            yield
        finally:
            if self.gradient_state.initialized:
                self.gradient_state._remove_dataloader(iteration)

    @contextmanager
    def _observe_gradients(self, driver: EpochDriver) -> Iterator[None]:
        """Detect the backward passes of `Tensor.backward`, which bypasses `backward`."""
        owners = {
            id(parameter): prepared.optimizer
            for prepared in self._optimizers
            for group in prepared.param_groups
            for parameter in group["params"]
        }
        with ExitStack() as hooks:
            for model in self._models:
                for name, parameter in model.named_parameters():
                    if parameter.requires_grad:
                        hook = partial(self._record_gradient, name, owners.get(id(parameter)))
                        hooks.enter_context(parameter.register_post_accumulate_grad_hook(hook))
                        check = partial(driver.check_gradient, name)
                        hooks.enter_context(parameter.register_hook(check))
            yield

    def _record_gradient(self, name: str, optimizer: Optimizer | None, parameter: Tensor) -> None:
        if self._driver and self._driver.is_computing:
            self._uses_accumulate = bool(self._uses_accumulate)
            if optimizer is not None:
                self._driver.record_gradient(name, optimizer, parameter)

    def _list_modes(self) -> list[bool]:
        return [model.training for model in self._models]

    def prepare_optimizer(self, optimizer: Any, device_placement: Any = None) -> Any:
        self._check_before_loop("prepare() of an optimizer")
        prepared = super().prepare_optimizer(optimizer, device_placement)

        @wraps(type(prepared).step)
        def step_optimizer(_: object, closure: object = None) -> None:
            if closure is not None:
                _refuse_call("optimizer.step(closure)", "compute the gradient before the call")
            driver = self._get_driver("optimizer.step()")
            self._update_sync_flag()
            driver.step_optimizer(prepared.optimizer)
            driver.complete_reported_epoch()
            if not driver.is_computing and (norm := driver.loop.gradient_norm) is not None:
                self._gradient_norm.fill_(norm)

        def clear_gradients(*arguments: Any, **keywords: Any) -> None:
            call = partial(type(prepared).zero_grad, prepared, *arguments, **keywords)
            self._run_after_step([prepared], call)

        prepared.step, prepared.zero_grad = step_optimizer.__get__(prepared), clear_gradients
        return prepared

    def prepare_scheduler(self, scheduler: Any) -> Any:
        self._check_before_loop("prepare() of a scheduler")
        prepared = super().prepare_scheduler(scheduler)

        def step_scheduler(*arguments: Any, **keywords: Any) -> None:
            call = partial(self._step_scheduler, prepared.scheduler, *arguments, **keywords)
            owner = getattr(prepared.scheduler, "optimizer", None)
            self._run_after_step([o for o in self._optimizers if owner in (o, o.optimizer)], call)

        prepared.step = step_scheduler
        return prepared

    def _run_after_step(self, optimizers: list[Any], call: Callable[[], object]) -> None:
        """Defer `call` if the step of one of the prepared `optimizers` is pending."""
        pending = self._driver.pending_steps if self._driver else None
        if pending and any(each.optimizer in pending for each in optimizers):
            pending.deferred_calls.append(call)
        else:
            call()

    def register_for_checkpointing(self, *objects: Any) -> None:
        self._check_before_loop("register_for_checkpointing()")
        super().register_for_checkpointing(*objects)

    def _check_before_loop(self, call: str) -> None:
        if self._driver and self._driver.loop.step is not None:
            _refuse_call(f"{call} after iter_epochs()", "call it first, so that the job saves it")

    def _step_scheduler(self, scheduler: Any, *arguments: Any, **keywords: Any) -> None:
        """As under DDP, it advances once per process, since it is sized for the whole loader."""
        if not self.step_scheduler_with_optimizer:
            scheduler.step(*arguments, **keywords)
        elif self._is_step_end:
            for _ in range(self.num_processes):
                if getattr(scheduler, "last_epoch", 0) < getattr(
                    scheduler, "total_steps", math.inf
                ):
                    scheduler.step(*arguments, **keywords)

    @contextmanager
    def join_job(self) -> Iterator[None]:
        """Wraps the loop over `iter_epochs`. The block's end tells a finished run from a crash."""
        error: BaseException | None = None
        try:
            yield
        except BaseException as raised:
            error = raised
            raise
        finally:
            if self._driver:
                self._driver.leave_job(error)

    def iter_epochs(
        self, epoch_count: int, *, max_steps: int | None = None, discard_epoch_end: bool = False
    ) -> Iterator[int]:
        """Join the job, and yield the epoch that it is in until it ends. An epoch may repeat.

        `discard_epoch_end` continues a run that ended inside an epoch, although the changes of
        registered objects after its inner loop are not saved.
        """
        loader, micro_batch_count = self._training_loader, self.gradient_accumulation_steps
        if self._driver or loader is None or not (self._models and self._optimizers):
            raise ConfigurationError(
                "call iter_epochs once, after prepare() of a model, an optimizer and a DataLoader"
            )
        try:
            epoch_step_count = self._count_batches(loader) // micro_batch_count
        except TypeError:
            if max_steps is None:
                _refuse_call("counting the epochs of data without a length", "pass max_steps")
            epoch_step_count = MAX_STEP
        objects = {f"scheduler_{i}": each.scheduler for i, each in enumerate(self._schedulers)}
        objects |= {f"object_{index}": each for index, each in enumerate(self._custom_objects)}
        model = nn.ModuleList(self._models) if self._models[1:] else self._models[0]
        optimizers = [each.optimizer for each in self._optimizers]
        loop = FrameworkLoop(self._options, model, optimizers, objects, self._override_counters)
        limit = MAX_STEP if max_steps is None else max_steps
        final_step = min(epoch_count * epoch_step_count, limit)
        loop.join_job(loader.source, micro_batch_count, final_step)
        early_final_step = final_step if final_step % epoch_step_count else None
        guard = PartialEpochGuard(
            loop, [*self._custom_objects], early_final_step, discard_epoch_end=discard_epoch_end
        )
        self._driver = EpochDriver(
            loop, epoch_step_count, len(optimizers), self.num_processes, guard
        )
        self._main_writes = MainProcessWrites(
            self._needs_write_fence, self._driver, self._options.settings.data_directory
        )
        self._micro_batch_count: int = micro_batch_count
        atexit.register(leave_at_exit, loop)
        return self._driver.iter_epochs()

    def backward(self, loss: Tensor, **keywords: Any) -> None:
        driver = self._get_driver("backward()")
        driver.check_before_step("backward()")
        self._uses_accumulate = bool(self._uses_accumulate)
        self._update_sync_flag()
        if self._list_modes() in self._open_iterations.values():
            _refuse_call(
                "training on a second prepared DataLoader, whose batches are equal on all groups,",
                "combine the datasets in the first one, as torch.utils.data.StackDataset does. "
                "For an evaluation, take its batches under torch.no_grad() or in eval mode",
            )
        if driver.phase is BodyPhase.DRY_RUN:
            driver.dry_run_losses.append(loss)
        self._training_values.add_loss(loss)
        is_last = len(self._optimizers) == 1
        driver.run_backward(loss / self.gradient_accumulation_steps, is_last=is_last, **keywords)

    def clip_grad_norm_(
        self, parameters: Iterable[Tensor], max_norm: float, norm_type: float = 2
    ) -> Tensor:
        """Clip the mean gradient. The result is NaN until `optimizer.step()` returns."""
        driver = self._get_driver("clip_grad_norm_()")
        driver.check_before_step("clip_grad_norm_()")
        parameters = list(parameters)
        groups = (group for each in self._optimizers for group in each.param_groups)
        trained_ids = {id(p) for group in groups for p in group["params"] if p.requires_grad}
        if norm_type != 2 or trained_ids - set(map(id, parameters)):
            _refuse_call(
                f"clip_grad_norm_ of some parameters, or with norm_type={norm_type} other than 2,",
                "clip in optimizer.register_step_pre_hook, which sees the mean gradient",
            )
        is_applied = driver.phase is BodyPhase.COMPUTATION
        driver.loop.clip_mean_gradient(max_norm, parameters if is_applied else ())
        self._gradient_norm = torch.tensor(math.nan)
        return self._gradient_norm

    def clip_grad_value_(self, *_: Any, **__: Any) -> NoReturn:
        _refuse_call("clip_grad_value_", "use clip_grad_norm_ or optimizer.register_step_pre_hook")

    def _check_evaluation(self, call: str, *, may_follow_loader: bool = False) -> None:
        """Each group evaluates all samples, so only a training batch would need a collective."""
        if self._options.allows_local_collectives:
            return
        driver = self._driver
        is_in_loader = self._evaluation_key is not None
        if self.num_processes == 1:  # A closed iteration stays registered in `gradient_state`.
            is_in_loader |= any(
                not isinstance(each, TrainingIteration | None)
                for each in self.gradient_state.dataloader_references
            )
        is_evaluation = self._has_evaluated or is_in_loader
        is_allowed = is_evaluation if may_follow_loader else is_in_loader
        if driver and driver.expects_batches and not is_allowed:
            _refuse_call(
                f"{call} of a training batch",
                "read accelerator.mean_loss after the step. For an evaluation inside an epoch, "
                "call it in the loop over the evaluation's loader",
            )
        self._check_all_samples(call)

    def _check_all_samples(self, call: str) -> None:
        """After an evaluation's loop, its total and one group's training total look the same."""
        if self.num_processes == 1 or self._options.allows_local_collectives:
            return
        if self._evaluation_key is None:
            _refuse_call(
                f"{call} of a value that may cover only one group's samples",
                "call gather_for_metrics in the loop over a prepared evaluation DataLoader. Each "
                "group gets all of that loader's samples, so use their total without this call. "
                "For training, read accelerator.mean_loss after each step. To accept the group's "
                "own value, set the option local_collectives=True",
            )
        if not self._is_gathering_metrics:
            raise create_unsaved_change_error(
                f"{call} returns only this group's value, which is incomplete if it comes from "
                "training; for an evaluation's batch, call accelerator.gather_for_metrics and "
                "accelerator.pad_across_processes, or use the value as it is, without a division "
                "by num_processes. To accept the group's own value, set the option "
                "local_collectives=True"
            )

    @contextmanager
    def _gather_metrics(self) -> Iterator[None]:
        was_gathering, self._is_gathering_metrics = self._is_gathering_metrics, True
        try:
            yield
        finally:
            self._is_gathering_metrics = was_gathering

    def _check_collective_function(self) -> None:
        self._check_all_samples("accelerate.utils' gather, reduce, broadcast or padding")

    def gather(self, tensor: Any) -> Any:
        self._check_evaluation("gather()")
        return super().gather(tensor)

    def pad_across_processes(self, *arguments: Any, **keywords: Any) -> Any:
        with self._gather_metrics():
            return super().pad_across_processes(*arguments, **keywords)

    def gather_for_metrics(self, *arguments: Any, **keywords: Any) -> Any:
        context: AbstractContextManager[object] = nullcontext()
        if isinstance(self.gradient_state.active_dataloader, TrainingIteration):
            # Accelerate's own read of end_of_dataloader must not complete the epoch.
            context = self._register_iteration(TrainingIteration(lambda: False))
        with self._gather_metrics():
            # Tensors also pass through gather(), since they may be a training loss.
            self._check_evaluation("gather_for_metrics()", may_follow_loader=True)
            is_checked = self.num_processes > 1 and not self._options.allows_local_collectives
            if is_checked and self._training_values.has_training_value([arguments, keywords]):
                _refuse_call(
                    "gather_for_metrics() of a training batch or its loss, which would cover only "
                    "this group,",
                    "read accelerator.mean_loss after the step. To accept the group's own value, "
                    "set the option local_collectives=True",
                )
            with context:
                return super().gather_for_metrics(*arguments, **keywords)

    def reduce(self, tensor: Any, reduction: str = "sum", scale: float = 1.0) -> Any:
        self._check_evaluation("reduce()")
        return super().reduce(tensor, reduction, scale)

    def set_trigger(self) -> None:
        if self._driver:
            self._driver.set_trigger()
        else:
            super().set_trigger()

    def check_trigger(self) -> bool:
        """Once it returns True, the job stops, which ends the loops of the other groups too."""
        is_set = bool(self.flag_tensor)
        self.flag_tensor: Tensor | None = None
        if self._driver and is_set:
            self._driver.set_trigger()
        return self._driver.check_trigger() if self._driver else is_set

    def log(self, values: Mapping[str, Any], *arguments: Any, **keywords: Any) -> None:
        if (driver := self._driver) and driver.loop.is_loop_thread:
            is_repeated = driver.phase is BodyPhase.EPILOGUE and driver.loop.is_repeated
            if not driver.confirm_step() or is_repeated:
                return
            if driver.has_dry_run_values:
                groups = (group for each in self._optimizers for group in each.param_groups)
                # A value of the batch may be 0 or 1 by chance, as an accuracy often is.
                rates = [group["lr"] for group in groups if group.get("lr") not in (None, 0, 1)]
                saved = [driver.loop.replica.metrics.get("loss"), *rates]
                if not (values := self._log_filter.select_values(values, saved)):
                    return
        super().log(values, *arguments, **keywords)

    def _write_output(self, write: Callable[[OutputWriter], None]) -> None:
        driver = self._driver
        if not driver or driver.confirm_step():
            was_writing, self._is_writing = self._is_writing, True
            try:
                write_output(self._options, driver.loop if driver else None, write)
            finally:
                self._is_writing = was_writing

    def save(self, obj: Any, f: Any, safe_serialization: bool = False) -> None:
        save = partial(super().save, obj, safe_serialization=safe_serialization)
        if isinstance(f, str | Path) and WORK_DIRECTORY_NAME not in parse_local_path(f, "f").parts:
            path = Path(f).resolve() if Path(f).is_symlink() else Path(f)
            self._write_output(lambda writer: writer.write_path(path, save))
        else:
            save(f)

    def save_model(self, model: Any, save_directory: Any, *arguments: Any, **keywords: Any) -> None:
        save_model, path = super().save_model, parse_local_path(save_directory, "save_directory")

        def write_model(directory: str) -> None:
            save_model(model, directory, *arguments, **keywords)

        self._write_output(lambda w: w.write_files(path, "model", write_model))

    def save_state(self, output_dir: Any, *arguments: Any, **keywords: Any) -> Path:
        save_state = super().save_state

        def write_state(directory: str) -> None:
            save_state(directory, *arguments, **keywords)

        path = parse_local_path(output_dir, "output_dir")
        if path.is_dir() and not os.access(path.absolute().parent, os.W_OK):  # As for a volume.
            self._write_output(lambda writer: writer.write_files(path, "state", write_state))
        else:
            self._write_output(lambda writer: writer.write_path(path, write_state))
        return path

    def load_state(self, *_: Any, **__: Any) -> NoReturn:
        _refuse_call("load_state()", f"{_RESUMPTION}, or use accelerate.load_checkpoint_in_model")

    def skip_first_batches(self, *_: Any, **__: Any) -> NoReturn:
        _refuse_call("skip_first_batches()", _RESUMPTION)

    def wait_for_everyone(self) -> None:
        if self._driver and not (self._is_writing or self._lock_depth):
            self._driver.wait_for_groups()

    def end_training(self) -> None:
        if self._driver:
            self._driver.end_training()
        super().end_training()
