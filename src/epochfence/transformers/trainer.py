"""The Trainer of transformers, with its epoch loop on a Replica."""

import copy
import logging
import math
import os
from collections.abc import Callable, Iterator, Mapping
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

import accelerate
import transformers
from torch.utils.data import DataLoader
from transformers.trainer_callback import ExportableState, TrainerControl
from transformers.trainer_utils import PREFIX_CHECKPOINT_DIR, has_length

from epochfence.errors import ConfigurationError, create_unsaved_change_error
from epochfence.frameworks.collectives import guard_collective_functions
from epochfence.frameworks.devices import assign_member_device
from epochfence.frameworks.epoch_start_states import (
    copy_epoch_start_states,
    revert_repeated_changes,
    store_epoch_start_states,
)
from epochfence.frameworks.loop import (
    FrameworkLoop,
    StepRestartError,
    StepUndoneError,
    write_output,
)
from epochfence.frameworks.options import JobOptions, pop_flag
from epochfence.frameworks.output import OutputWriter, read_record
from epochfence.frameworks.snapshots import GeneratorSnapshot
from epochfence.frameworks.start_hooks import (
    guard_start_hooks,
    is_framework_object,
    suspend_hook_guard,
)
from epochfence.frameworks.work_directory import WORK_DIRECTORY_NAME, lock_path
from epochfence.member.replica import MAX_STEP
from epochfence.system.paths import parse_local_path
from epochfence.transformers.checkpoints import CheckpointDirectory
from epochfence.transformers.log_history import LogHistory

if TYPE_CHECKING:
    _BaseTrainer: Any
else:
    _BaseTrainer = transformers.Trainer

logger = logging.getLogger(__name__)
STATE_FILE_NAME = "trainer_state.json"
_SAVED_FIELDS = (
    *("best_metric", "best_global_step", "best_model_checkpoint"),
    *("num_input_tokens_seen", "total_flos"),
)
_SHARDING = "shard the model with epochfence.torch.Replica"
_ALTERNATIVES = {
    "deepspeed": _SHARDING,
    "fsdp": _SHARDING,
    "parallelism_config": _SHARDING,
    "auto_find_batch_size": "set per_device_train_batch_size, which all groups must share",
    "push_to_hub": "upload output_dir after the job",
    "fp16": "use bf16",
    "enable_jit_checkpoint": "omit it, since every step is saved and SIGTERM drains the group",
}


class Trainer(_BaseTrainer):  # type: ignore[misc]
    """Takes the arguments of `transformers.Trainer`. `epochfence` has keywords for the Replica."""

    _is_dry_run = _omits_logs = _has_batch_seed = False

    def __init__(
        self, *arguments: Any, epochfence: Mapping[str, Any] | None = None, **keywords: Any
    ) -> None:
        options = dict(epochfence or {})
        self._guards_hooks = not pop_flag(options, "idempotent_start_hooks")
        self._options = JobOptions(options)
        self._loop: FrameworkLoop | None = None
        self._had_best_checkpoint = self._checks_collectives = self._is_in_training_step = False
        super().__init__(*arguments, **keywords)
        # Each group writes what its machine lacks. With this option, only LOCAL_RANK 0 would.
        self.args.save_on_each_node = False
        # The loader has a seed, and seeks in constant time only with torch's own RandomSampler.
        self.accelerator.dataloader_config.use_seedable_sampler = False
        # This only omits the DDP wrapper of a single process, which would delay the all-reduce.
        prepare_model = self.accelerator.prepare_model
        self.accelerator.prepare_model = partial(prepare_model, evaluation_mode=True)
        for name, alternative in _ALTERNATIVES.items():
            if value := getattr(self.args, name, None):
                raise ConfigurationError(f"{name}={value!r} is not supported; {alternative}")

    def create_accelerator_and_postprocess(self) -> None:
        """The base class calls this before it moves the model to `args.device`."""
        if self.args.device.type != "cpu":
            assign_member_device(state := self.args.distributed_state)
            # Without a launcher, the base class would use DataParallel on all devices.
            self.args._setup_devices, self.args._n_gpu = state.device, 1
        super().create_accelerator_and_postprocess()

    def get_total_train_batch_size(self, args: Any) -> int:
        return int(super().get_total_train_batch_size(args)) * self._options.world_size

    def set_initial_training_values(self, args: Any, dataloader: Any) -> Any:
        if not has_length(dataloader):
            return super().set_initial_training_values(args, dataloader)
        args = copy.copy(args)  # A step consumes the micro-batches of all contributors.
        args.gradient_accumulation_steps *= self._options.world_size
        return super().set_initial_training_values(args, dataloader)

    def train(self, resume_from_checkpoint: Any = None, trial: Any = None, **keywords: Any) -> Any:
        if trial is not None or self._loop is not None:
            raise ConfigurationError(
                "a job has one call of train(); run each trial or stage as a job of its own"
            )
        if self.accelerator.split_batches and self._options.world_size > 1:
            raise ConfigurationError(
                "split_batches=True is not supported, since each group loads whole batches; omit "
                "it, and set per_device_train_batch_size to the batch size of one group"
            )
        self._resumed_checkpoint = resume_from_checkpoint
        handler = self.callback_handler
        handler.on_epoch_begin = self._begin_first_epoch
        try:
            return super().train(**keywords)
        finally:
            handler.__dict__.pop("on_epoch_begin", None)

    def _begin_first_epoch(self, *arguments: Any, **keywords: Any) -> Any:
        """The base class calls this hook before the Replica exists."""
        del self.callback_handler.on_epoch_begin
        self._previous_buffers = {buffer: buffer.detach() for buffer in self.model.buffers()}
        self._initial_generators = GeneratorSnapshot()
        self._first_epoch_values: dict[str, Any] = {}
        with (
            self._record_epoch_start(self._first_epoch_values, 0),
            self._guard_hooks("on_epoch_begin"),
        ):
            return self.callback_handler.on_epoch_begin(*arguments, **keywords)

    def _guard_hooks(self, event: str) -> AbstractContextManager[None]:
        if not self._guards_hooks or event not in ("on_epoch_begin", "on_step_begin"):
            return nullcontext()
        callbacks = self.callback_handler.callbacks
        optimizers: list[Any] = [getattr(self.optimizer, "optimizer", self.optimizer)]
        return guard_start_hooks(event, callbacks, optimizers)

    def _run_epoch(
        self,
        model: Any,
        train_dataloader: Any,
        num_update_steps_per_epoch: int,
        ignore_keys_for_eval: Any,
        start_time: float,
        **_: Any,
    ) -> None:
        """Run all epochs, since a heal or a rollback may lead into any of them."""
        args, self._epoch_step_count = self.args, num_update_steps_per_epoch
        self._report_keywords = {
            "ignore_keys_for_eval": ignore_keys_for_eval,
            "start_time": start_time,
        }
        self._history = LogHistory(
            parse_local_path(args.output_dir, "output_dir"), self._options.settings.group
        )
        self._initial_progress = self._get_progress()
        self._initial_entries = list(self.state.log_history)
        self._started_epoch = 0
        self._initial_optimizer = self.optimizer
        self._micro_batch_count = args.gradient_accumulation_steps
        loop = self._loop = FrameworkLoop(
            self._options,
            model,
            [self.optimizer.optimizer],
            {},
            self._override_counters,
            scheduler=self.lr_scheduler,
            seed=args.seed if args.data_seed is None else args.data_seed,
        )
        loop.replica._state.buffers.record_assignments(self._previous_buffers)
        self._previous_buffers.clear()
        source = getattr(train_dataloader, "base_dataloader", train_dataloader)
        if not isinstance(source, DataLoader):  # Its items are whole batches.
            source = DataLoader(source, batch_size=None)
        loop.join_job(source, args.gradient_accumulation_steps, self.state.max_steps)
        guard_collective_functions(accelerate, self._check_collective)
        self._checks_collectives = not self._options.allows_local_collectives
        try:
            if self._resumed_checkpoint:
                loop.check_resumption(f"resume_from_checkpoint={self._resumed_checkpoint!r}")
                logger.warning("the job's state replaces resume_from_checkpoint")
            first_index = loop.completed_index
            self._begin_dataset_epoch(loop, 0)
            while True:
                with suppress(StepUndoneError):
                    self._run_steps(loop, model)
                    break
        except BaseException as error:
            loop.leave_job(error)
            raise
        finally:
            self._checks_collectives = False
        # The base class divides by the steps of this process, but train_loss covers the job.
        step_count = max(1, self.state.global_step - first_index)
        self._initial_global_step = self.state.global_step - step_count
        total_loss = self._total_loss_scalar + self._tr_loss.item()
        self._total_loss_scalar: float = total_loss * step_count / max(1, self.state.global_step)
        self._tr_loss.zero_()
        self.control.should_training_stop = True

    def _check_collective(self) -> None:
        """Each group evaluates all samples of a prepared loader, but trains on other ones."""
        step = self._loop.step if self._loop else None
        batch_count = max(self._options.world_size, step.batch_count if step else 1)
        # An iteration that has ended early stays registered.
        is_evaluating = (
            self.accelerator.gradient_state.in_dataloader and not self._is_in_training_step
        )
        if self._checks_collectives and batch_count > 1 and not is_evaluating:
            raise create_unsaved_change_error(
                "a gather, reduce, broadcast or padding of Accelerate in training would return "
                f"only this group's value, but a step has {batch_count} batches; compute the loss "
                "from the group's own batch. If the result is only logged, as in TRL's trainers, "
                "set epochfence={'local_collectives': True}"
            )

    @contextmanager
    def _allow_collectives(self) -> Iterator[None]:
        previous, self._checks_collectives = self._checks_collectives, False
        try:
            yield
        finally:
            self._checks_collectives = previous

    def create_scheduler(self, num_training_steps: int, optimizer: Any = None) -> Any:
        optimizer = optimizer or self.optimizer
        return super().create_scheduler(
            num_training_steps, getattr(optimizer, "optimizer", optimizer)
        )

    def _list_stateful_callbacks(self) -> list[Any]:
        return [c for c in self.callback_handler.callbacks if isinstance(c, ExportableState)]

    def _copy_epoch_start_attributes(self) -> dict[str, Any]:
        """Return those of the program's own stateful callbacks, by their indexes."""
        return {
            str(index): copy.deepcopy(callback.state()["attributes"])
            for index, callback in enumerate(self._list_stateful_callbacks())
            if not is_framework_object(callback)
        }

    @contextmanager
    def _record_epoch_start(self, values: dict[str, Any], epoch: int) -> Iterator[None]:
        earlier_states = self._copy_epoch_start_attributes()
        yield
        store_epoch_start_states(values, epoch, earlier_states, self._copy_epoch_start_attributes())

    def _load_epoch_start_attributes(self, states: Mapping[str, Any]) -> None:
        for index, callback in enumerate(self._list_stateful_callbacks()):
            for name, value in states.get(str(index), {}).items():
                setattr(callback, name, copy.deepcopy(value))

    def _get_progress(self) -> dict[str, Any]:
        progress = {
            "state": {name: getattr(self.state, name) for name in _SAVED_FIELDS},
            "loss": [self._tr_loss.item(), self._total_loss_scalar, self._globalstep_last_logged],
            "callbacks": [c.state()["attributes"] for c in self._list_stateful_callbacks()],
        }
        return copy.deepcopy(progress)

    def _load_progress(self, loop: FrameworkLoop) -> None:
        progress = copy.deepcopy(loop.values.get("progress", self._initial_progress))
        for name, value in progress["state"].items():
            setattr(self.state, name, value)
        unlogged_loss, self._total_loss_scalar, self._globalstep_last_logged = progress["loss"]
        self._tr_loss.fill_(unlogged_loss)
        callbacks = self._list_stateful_callbacks()
        if len(callbacks) != len(progress["callbacks"]):
            raise ConfigurationError(
                f"the job has {len(progress['callbacks'])} callbacks with ExportableState, but "
                f"this program has {len(callbacks)}"
            )
        for callback, attributes in zip(callbacks, progress["callbacks"], strict=True):
            for name, value in attributes.items():
                setattr(callback, name, value)
        self._set_counters(loop.completed_index)

    def _set_counters(self, step_index: int) -> None:
        self.state.global_step, self.state.epoch = step_index, step_index / self._epoch_step_count

    @contextmanager
    def _override_counters(self, step_index: int) -> Iterator[None]:
        previous = self.state.global_step, self.state.epoch
        self._set_counters(step_index)
        try:
            yield
        finally:
            self.state.global_step, self.state.epoch = previous

    def _call_callbacks(self, event: str) -> None:
        method = getattr(self.callback_handler, event)
        loop = self._loop
        with loop.track_callbacks() if loop else nullcontext(), self._guard_hooks(event):
            self.control: TrainerControl = method(self.args, self.state, self.control)
        if loop and loop.is_undone:
            loop.wait_until_saved()

    def _call_start_callbacks(self, loop: FrameworkLoop, event: str, step_index: int) -> None:
        """Each call that follows step `step_index` draws the same random numbers."""
        if event == "on_step_begin":
            loop.seed_step_start(step_index)
        elif step_index:
            loop.seed_epoch_start(step_index // self._epoch_step_count)
        else:
            self._initial_generators.restore_state()
        owners = *self.callback_handler.callbacks, self.state, self.control
        with loop.track_start_hook(event, owners, partial(self._run_callback_trial, event)):
            self._call_callbacks(event)

    def _run_callback_trial(self, event: str) -> None:
        with nullcontext() if self._is_dry_run else self._replace_attribute("_is_dry_run", True):
            getattr(self.callback_handler, event)(self.args, self.state, self.control)

    def _begin_dataset_epoch(self, loop: FrameworkLoop, epoch: int) -> None:
        loop.seed_epoch_start(epoch)  # For the dataset's `set_epoch`.
        loop.begin_epoch(epoch)

    def _repeat_callbacks(self, loop: FrameworkLoop, event: str, step_index: int) -> None:
        """Repeat the call that followed step `step_index`, without logs, writes or changes."""
        self._set_counters(step_index)
        with self._replace_attribute("_is_dry_run", True), loop.undo_changes():
            self._call_start_callbacks(loop, event, step_index)
        self.control.should_training_stop = self.control.should_epoch_stop = False

    def _repeat_epoch_begin(self, loop: FrameworkLoop, epoch: int) -> None:
        values = loop.values if epoch else self._first_epoch_values
        self._load_progress(loop)
        saved, step_index = self._copy_epoch_start_attributes(), epoch * self._epoch_step_count
        self._load_epoch_start_attributes(copy_epoch_start_states(values, epoch, saved))
        self._repeat_callbacks(loop, "on_epoch_begin", step_index)
        results = self._copy_epoch_start_attributes()
        if states := revert_repeated_changes(values, epoch, saved, results):
            self._load_progress(loop)
            self._load_epoch_start_attributes(states)
            self._repeat_callbacks(loop, "on_epoch_begin", step_index)

    def _run_steps(self, loop: FrameworkLoop, model: Any) -> None:
        """Continue from the job's step, until its end or the next discontinuity."""
        loop.wait_until_saved()
        self.control = TrainerControl()
        if loop.is_repeated:
            entries = self.state.log_history
            entries[:] = [entry for entry in entries if entry["step"] <= loop.completed_index]
        elif not loop.is_warmup:
            entries = self._history.read_entries(
                loop.get_first_steps(), loop.completed_index, loop.get_terms()
            )
            self.state.log_history = self._initial_entries + entries
        epoch = max(0, loop.completed_index - 1) // self._epoch_step_count
        if not loop.is_warmup and epoch != self._started_epoch:
            self._started_epoch = epoch
            loop.end_epoch()
            self._repeat_epoch_begin(loop, epoch)
            self._begin_dataset_epoch(loop, epoch)
        if loop.has_epilogue:
            self._load_progress(loop)
            self._repeat_callbacks(loop, "on_step_begin", loop.completed_index - 1)
            loop.expose_zero_gradients()
        has_computed = False
        while True:
            self._load_progress(loop)
            if loop.has_epilogue:
                self._run_epilogue(loop, model, has_gradients=has_computed)
            elif self.args.eval_on_start and not (loop.is_warmup or loop.is_repeated):
                ignored_keys = self._report_keywords["ignore_keys_for_eval"]
                self._evaluate(None, ignored_keys, skip_scheduler=True)
            if self.control.should_training_stop or loop.step is None:
                loop.stop_job()
                return
            self._compute_step(loop, model)
            has_computed = True

    def _check_fixed_settings(self) -> None:
        if self.optimizer is not self._initial_optimizer:
            change = "replacing the optimizer"
        elif self.args.gradient_accumulation_steps != self._micro_batch_count:
            change = f"changing gradient_accumulation_steps from {self._micro_batch_count}"
        else:
            return
        raise ConfigurationError(
            f"{change} in training is not supported; run each stage as a job of its own"
        )

    def _compute_step(self, loop: FrameworkLoop, model: Any) -> None:
        epoch, offset = divmod(loop.completed_index, self._epoch_step_count)
        if epoch and not offset and not loop.is_warmup:
            self._started_epoch = epoch
            loop.end_epoch()
            with self._record_epoch_start(loop.values, epoch):
                self._call_start_callbacks(loop, "on_epoch_begin", loop.completed_index)
            self._begin_dataset_epoch(loop, epoch)
        while True:
            with suppress(StepRestartError):
                try:
                    self._compute_batch(loop, model)
                finally:
                    self._has_batch_seed = False
                return
            loop.restart_step()
            self._load_progress(loop)

    def _compute_batch(self, loop: FrameworkLoop, model: Any) -> None:
        args, state = self.args, self.state
        call_callbacks: Callable[[str], None] = (
            (lambda _: None) if loop.is_warmup else self._call_callbacks
        )
        self._check_fixed_settings()
        loop.check_loader_settings()
        batches, item_count = self.get_batch_samples(
            iter(loop.load_batches()), args.gradient_accumulation_steps, args.device
        )
        weight = item_count if args.average_tokens_across_devices else None
        self.current_gradient_accumulation_steps = len(batches)
        token_count, loss, operation_count = state.num_input_tokens_seen, 0.0, 0.0
        if not loop.is_restarted:
            if not loop.is_warmup:
                self._call_start_callbacks(loop, "on_step_begin", loop.completed_index)
            loop.values["progress"] = self._get_progress()
            loop.record_step_start()
            loop.seed_batch()
        self._has_batch_seed = True
        for index, inputs in enumerate(batches, 1):
            is_last = index == len(batches)
            self.accelerator.gradient_state._set_sync_gradients(is_last)
            self.accelerator.backward = partial(loop.run_backward, is_last=is_last, weight=weight)
            self._is_in_training_step = True
            try:
                loss += self.training_step(model, inputs, item_count).item()
            finally:
                self._is_in_training_step = False
                del self.accelerator.backward
            operation_count += self.floating_point_ops(inputs)
            with self._allow_collectives():  # The step's update sums the groups' counts.
                self._track_num_input_tokens(inputs)
            if not is_last:
                call_callbacks("on_substep_end")
        if args.max_grad_norm and args.max_grad_norm > 0:
            loop.clip_mean_gradient(args.max_grad_norm)
        call_callbacks("on_pre_optimizer_step")
        self._check_fixed_settings()
        if self.control.should_training_stop:
            loop.replica.request_stop()
        counts = {"tokens": state.num_input_tokens_seen - token_count, "flos": operation_count}
        self._had_best_checkpoint = self._checkpoints.find_best() is not None
        counts.update(best_copies=self._had_best_checkpoint, run_number=self._options.run_number)
        state.num_input_tokens_seen = token_count
        loop.values.update(progress=self._get_progress(), rate=self._get_learning_rate())
        loop.submit_step({"loss": loss}, weight, **counts)

    def _run_epilogue(self, loop: FrameworkLoop, model: Any, *, has_gradients: bool) -> None:
        state, loss = self.state, loop.replica.metrics["loss"]
        if self.args.logging_nan_inf_filter and not math.isfinite(loss):
            loss = self._tr_loss.item() / (state.global_step - self._globalstep_last_logged)
        self._tr_loss += loss
        state.num_input_tokens_seen += round(loop.compute_sum("tokens"))
        state.total_flos += round(loop.compute_sum("flos"))
        with (
            nullcontext() if has_gradients else self._replace_attribute("_omits_logs", True),
            self._override_counters(loop.completed_index - 1),
        ):
            self._call_callbacks("on_optimizer_step")
        loop.clear_exposed_gradients()
        self._call_callbacks("on_step_end")
        self._report_step(loop, model)
        if self.control.should_epoch_stop:
            raise ConfigurationError(
                "control.should_epoch_stop is not supported, since an epoch has a fixed number of "
                "steps; set control.should_training_stop or max_steps"
            )
        is_last = self.control.should_training_stop or loop.step is None
        if is_last or loop.completed_index % self._epoch_step_count == 0:
            self._call_callbacks("on_epoch_end")
            self._report_step(loop, model)

    def _report_step(self, loop: FrameworkLoop, model: Any) -> None:
        control = self.control
        if not (control.should_log or control.should_evaluate or control.should_save):
            return
        should_log = control.should_log  # A `log` call of another thread clears it.
        loop.wait_until_saved()
        with loop.extend_deadline():
            if control.should_evaluate or control.should_save:
                self._checkpoints.adopt_best(loop.create_writer(), loop.completed_index - 1)
            control.should_log |= should_log
            self._maybe_log_save_evaluate(
                self._tr_loss,
                loop.gradient_norm,
                model,
                trial=None,
                epoch=(loop.completed_index - 1) // self._epoch_step_count,
                learning_rate=loop.values["rate"],
                **self._report_keywords,
            )

    def _evaluate(self, *arguments: Any, **keywords: Any) -> Any:
        """Postpone `eval_on_start` until the model is the job's."""
        with self._allow_collectives():  # A subclass may replace `evaluate`.
            return super()._evaluate(*arguments, **keywords) if self._loop else None

    @contextmanager
    def _limit_callbacks(self, callbacks: list[Any]) -> Iterator[None]:
        handler = self.callback_handler
        handler.callbacks, original = callbacks, handler.callbacks
        try:
            yield
        finally:
            handler.callbacks = original

    @contextmanager
    def _use_saved_model(self) -> Iterator[None]:
        loop = self._loop
        with (
            suspend_hook_guard(),
            self._allow_collectives(),
            loop.use_saved_model() if loop else nullcontext(True) as is_saved,
            loop.use_evaluation_seed() if loop and self._has_batch_seed else nullcontext(),
            nullcontext() if is_saved and not self._is_dry_run else self._limit_callbacks([]),
        ):
            yield

    def evaluate(self, *arguments: Any, **keywords: Any) -> Any:
        with self._use_saved_model():
            return super().evaluate(*arguments, **keywords)

    def predict(self, *arguments: Any, **keywords: Any) -> Any:
        with self._use_saved_model():
            return super().predict(*arguments, **keywords)

    @suspend_hook_guard()
    def log(self, logs: dict[str, float], start_time: float | None = None) -> None:
        if self._is_dry_run or self._omits_logs:
            return
        loop = self._loop
        if loop and loop.step and loop.is_loop_thread and not loop.is_updating:
            loop.confirm_step()
        if loop and loop.step and (loop.is_repeated or loop.is_warmup or loop.is_undone):
            if not loop.is_loop_thread:  # `_limit_callbacks` is not thread-safe.
                return
            # Loggers have a repeated entry, but its effect on a callback's saved state was undone.
            with self._limit_callbacks(self._list_stateful_callbacks()):
                super().log(logs, start_time)
            self.state.log_history.pop()
            return
        super().log(logs, start_time)
        if loop and loop.step:
            self._history.append_entry(
                loop.replica.job_id, self.state.log_history[-1], loop.get_terms()
            )

    @contextmanager
    def _replace_attribute(self, name: str, value: object) -> Iterator[None]:
        setattr(self, name, value)
        try:
            yield
        finally:
            delattr(self, name)

    @suspend_hook_guard()
    def _write_output(self, write: Callable[[OutputWriter], object]) -> None:
        if not self._is_dry_run:
            write_output(self._options, self._loop, write)

    def _save_checkpoint(self, model: Any, trial: Any) -> None:
        state, directory = self.state, Path(self.args.output_dir)
        path = directory / f"{PREFIX_CHECKPOINT_DIR}-{state.global_step}"
        best_path = directory / f"{PREFIX_CHECKPOINT_DIR}-{state.best_global_step}"
        if best_path == path or best_path.exists():
            state.best_model_checkpoint = str(best_path)
        save_checkpoint, best_checkpoint = super()._save_checkpoint, state.best_model_checkpoint

        def write_checkpoint(temporary_path: str) -> None:
            parent = os.path.dirname(temporary_path)
            with self._replace_attribute("_get_output_dir", lambda trial: parent):
                save_checkpoint(model, trial)
            state.best_model_checkpoint = best_checkpoint  # Not the temporary path.
            state.save_to_json(os.path.join(temporary_path, STATE_FILE_NAME))

        checkpoints = self._checkpoints

        def write_and_rotate(writer: OutputWriter) -> None:
            writer.write_path(path, write_checkpoint, checkpoints.describe_checkpoint())
            checkpoints.adopt_best(writer, writer.step_index)
            checkpoints.rotate_checkpoints(writer, keeps_newest=True)

        self._write_output(write_and_rotate)

    @property
    def _checkpoints(self) -> CheckpointDirectory:
        return CheckpointDirectory(self.args, self.state)

    def save_model(self, output_dir: str | None = None, _internal_call: bool = False) -> None:
        if _internal_call:  # The directory is a temporary one.
            super().save_model(output_dir, _internal_call)
            return
        directory, save = (
            parse_local_path(output_dir or self.args.output_dir, "output_dir"),
            super().save_model,
        )
        self._write_output(lambda w: w.write_files(directory, "model", save))

    def _lock_output(self) -> Any:
        return lock_path(Path(self.args.output_dir, "output"))

    def _finalize_training(self, *arguments: Any) -> Any:
        if self._loop is None:
            return super()._finalize_training(*arguments)
        writer, checkpoints = self._loop.create_writer(), self._checkpoints
        checkpoints.adopt_best(writer, MAX_STEP)
        if self.args.save_total_limit == 1 and checkpoints.find_best():
            checkpoints.rotate_checkpoints(writer, keeps_newest=False)
        # The base class would also delete the checkpoints of later steps and of other jobs.
        directory = os.path.join(self.args.output_dir, WORK_DIRECTORY_NAME)
        with self._replace_attribute("_get_output_dir", lambda trial: directory):
            return super()._finalize_training(*arguments)

    def _load_best_model(self) -> None:
        if (loop := self._loop) is None:
            super()._load_best_model()
            return
        while True:  # A group that has stopped on a later step may replace the best checkpoint.
            self._checkpoints.adopt_best(loop.create_writer(), MAX_STEP)
            if (path := self._checkpoints.find_best()) is None:
                break
            with lock_path(path):
                if loop.create_writer().is_foreign(read_record(path)):
                    raise FileNotFoundError(
                        f"another job has replaced the best checkpoint {path}; rerun with "
                        "load_best_model_at_end=False for the last step's weights"
                    )
                if path.exists():
                    self.state.best_model_checkpoint = str(path)
                    super()._load_best_model()
                    return
        cause = f"the best checkpoint {self.state.best_model_checkpoint} is not on this machine"
        # The count says nothing about today's files if it is of an earlier run, or includes ours.
        run_number = round(loop.compute_sum("run_number") / loop.count_contributors())
        is_count_current = run_number == self._options.run_number and not self._had_best_checkpoint
        if is_count_current and loop.compute_sum("best_copies") > 0:
            raise FileNotFoundError(
                f"{cause}, so only other groups return from train(); to run the code after it "
                "here too, copy that checkpoint or share output_dir, and rerun the job"
            )
        raise FileNotFoundError(
            f"{cause}, and no other group has reported it in this run; restore it and rerun the "
            "job, or rerun with load_best_model_at_end=False for the last step's weights"
        )

    def save_metrics(self, *arguments: Any, **keywords: Any) -> None:
        with self._lock_output():
            super().save_metrics(*arguments, **keywords)

    def create_model_card(self, *arguments: Any, **keywords: Any) -> None:
        with self._lock_output():
            super().create_model_card(*arguments, **keywords)

    def save_state(self) -> None:
        path, save = Path(self.args.output_dir, STATE_FILE_NAME), self.state.save_to_json
        self._write_output(lambda writer: writer.write_path(path, save))
