"""A Lightning Strategy in which each process is one replica group."""

import os
import sys
from collections.abc import Callable, Collection, Iterator
from contextlib import nullcontext
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

import torch
from lightning.fabric.utilities.data import sized_len
from lightning.pytorch.accelerators import CPUAccelerator
from lightning.pytorch.cli import SaveConfigCallback
from lightning.pytorch.loggers import CSVLogger, TensorBoardLogger
from lightning.pytorch.strategies import SingleDeviceStrategy
from lightning.pytorch.utilities.model_helpers import is_overridden
from torch import Tensor
from torch.utils._pytree import tree_unflatten
from torch.utils.data import DataLoader

from epochfence.frameworks.gradient_guard import guard_backward_passes
from epochfence.frameworks.loop import write_output
from epochfence.frameworks.metric_names import validate_metric_names
from epochfence.frameworks.options import JobOptions, pop_flag
from epochfence.frameworks.output import OutputWriter
from epochfence.frameworks.start_hooks import suspend_hook_guard
from epochfence.lightning import checkpoints
from epochfence.lightning.fit_loop import FitDriver
from epochfence.lightning.refusals import (
    refuse_checkpoint_hooks,
    refuse_feature,
    refuse_synchronized_norms,
    validate_trainer,
)
from epochfence.lightning.repeated_writes import skip_repeated_writes
from epochfence.lightning.shuffling import should_add_shuffling
from epochfence.torch.device.selection import select_device


def _is_called_by_lightning() -> bool:
    """Its own collectives pass loader lengths, paths, decisions on saved values, or a stop."""
    return str(sys._getframe(2).f_globals.get("__name__")).startswith("lightning.")


class _EpochLength:
    """Tells Lightning a group's batches per epoch. The FitDriver supplies them."""

    def __init__(self, batch_count: int | None, source: DataLoader[Any]) -> None:
        self._batch_count = batch_count
        self.dataset, self.batch_size = source.dataset, source.batch_size

    def __iter__(self) -> Iterator[Any]:
        return iter(())

    def __len__(self) -> int:
        if self._batch_count is None:
            raise TypeError("the training data has no length")
        return self._batch_count


class _LoaderProxy:
    """`trainer.train_dataloader`: the batches and attributes of `source`, with a group's length."""

    _source: DataLoader[Any]

    def __init__(self, length: _EpochLength, source: DataLoader[Any]) -> None:
        vars(self).update(_length=length, _source=source)

    def __iter__(self) -> Iterator[Any]:
        return iter(self._source)

    def __len__(self) -> int:
        return len(self._length)

    def __getattr__(self, name: str) -> Any:
        return getattr(object.__getattribute__(self, "_source"), name)

    def __setattr__(self, name: str, value: object) -> None:
        setattr(self._source, name, value)


class EpochfenceStrategy(SingleDeviceStrategy):
    """Pass it as `strategy=` to a Trainer. `options` are keywords for the Replica."""

    strategy_name = "epochfence"

    def __init__(self, *, batch_independent_metrics: Collection[str] = (), **options: Any) -> None:
        """`batch_independent_metrics` may be logged with `on_epoch` after the optimizer's step.

        Their values must depend on no batch, output or gradient.
        """
        super().__init__("cpu")
        self._batch_independent_metrics = validate_metric_names(batch_independent_metrics)
        self._guards_hooks = not pop_flag(options, "idempotent_start_hooks")
        self._allows_checkpoint_hooks = pop_flag(options, "stateless_checkpoint_hooks")
        self.has_stateless_datamodule = pop_flag(options, "stateless_datamodule")
        self._options = JobOptions(options)
        self._sources: list[DataLoader[Any]] = []
        self._driver: FitDriver | None = None
        self._is_configured = self._has_checked_norms = False

    @property
    def _trainer(self) -> Any:
        assert self.lightning_module is not None
        return self.lightning_module.trainer

    @property
    def is_distributed(self) -> bool:
        """Lightning drops `sync_dist` without this. Outside training, it would split loaders."""
        return self._driver is not None and bool(self._trainer.training)

    @property
    def _has_several_contributors(self) -> bool:
        """A job that began with one contributor may have grown."""
        step = self._driver.loop.step if self._driver else None
        return max(self._options.world_size, step.batch_count if step else 0) > 1

    def _prepare_data(self) -> None:
        connector = self._trainer._data_connector
        with self._options.lock_preparation():
            type(connector).prepare_data(connector)

    def setup_environment(self) -> None:
        if not isinstance(self.accelerator, CPUAccelerator):
            self._root_device = select_device()
        super().setup_environment()
        trainer = self._trainer
        trainer._data_connector.prepare_data = self._prepare_data
        if trainer.state.fn == "fit":
            refuse_feature(self._driver, "a second fit()", "run each stage as a job of its own")
            validate_trainer(trainer)
            if not self._allows_checkpoint_hooks:
                refuse_checkpoint_hooks(trainer)
            trainer.fit_loop.run = self._run_fit_loop
            trainer.fit_loop.setup_data = self._setup_data
            # Lightning's handler exits with code 0, as a finished loop does. The Replica's drains.
            trainer._signal_connector.register_signal_handlers = lambda: None
        if not self._is_configured:
            self._is_configured = True
            self._separate_outputs(trainer)

    def _separate_outputs(self, trainer: Any) -> None:
        """Give each group its own log files, and all groups one checkpoint directory."""
        directory = Path(trainer.default_root_dir)
        if logger := trainer.logger:
            directory = Path(logger.save_dir or directory, str(logger.name or ""))
        for callback in checkpoints.list_callbacks(trainer):
            if callback.dirpath is None and trainer.logger:
                callback._enable_version_counter = True  # No version directory separates jobs.
            callback.dirpath = callback.dirpath or str(directory / "checkpoints")
            vars(callback)["file_exists"] = self._is_name_taken
        for each in trainer.callbacks:
            if isinstance(each, SaveConfigCallback):  # Every group and every restart is rank 0.
                each.overwrite = True
        for logger in trainer.loggers:
            if isinstance(logger, CSVLogger | TensorBoardLogger):
                logger._name = os.path.join(logger.name, f"group_{self._options.settings.group}")
            vars(logger)["log_metrics"] = partial(self._log_metrics, logger.log_metrics)

    def _log_metrics(
        self, log: Callable[..., None], metrics: Any, *arguments: Any, **keywords: Any
    ) -> None:
        driver = self._driver if self._driver and self._driver.loop.is_loop_thread else None
        if (
            driver
            and driver.has_work()
            and not (driver.is_reporting and driver.loop.confirm_step())
        ):
            return
        if metrics := driver.omit_dry_run_values(metrics) if driver else metrics:
            log(metrics, *arguments, **keywords)

    def process_dataloader(self, dataloader: Any) -> object:
        trainer = self._trainer
        if not trainer.training:
            return dataloader
        refuse_feature(
            self._sources or not isinstance(dataloader, DataLoader),
            "training data that is not one DataLoader",
            "combine the sources in one Dataset",
        )
        self._sources.append(dataloader)
        micro_batch_count = trainer.accumulate_grad_batches
        if length := sized_len(dataloader):
            length = self._options.count_epoch_steps(length, micro_batch_count) * micro_batch_count
        return _EpochLength(length, dataloader)

    def _setup_data(self) -> None:
        """Lightning's loop keeps `flattened`, so it calls no `set_epoch` in a sampler's pass."""
        fit_loop = self._trainer.fit_loop
        type(fit_loop).setup_data(fit_loop)
        if self._sources:
            combined = fit_loop._combined_loader
            proxy = _LoaderProxy(combined.flattened[0], self._sources[0])
            combined._iterables = tree_unflatten([proxy], combined._spec)

    def _run_fit_loop(self) -> None:
        fit_loop = self._trainer.fit_loop
        fit_loop.setup_data()
        if fit_loop.max_batches == 0 or not self._sources:
            return
        for loop in (fit_loop, fit_loop.epoch_loop, fit_loop.epoch_loop.val_loop):
            loop.on_iteration_done()  # The job's position replaces that of `ckpt_path`.
        fit_loop.reset()
        fit_loop.on_run_start()
        seed = int(os.environ.get("PL_GLOBAL_SEED", 0))
        driver = self._driver = FitDriver(
            self._trainer, self._options, seed, self._guards_hooks, self._batch_independent_metrics
        )
        vars(self.precision_plugin).update(
            clip_grad_by_norm=lambda _, max_norm: driver.loop.clip_mean_gradient(max_norm, ()),
            clip_grad_by_value=lambda *_: refuse_feature(True, "clipping by value", "clip by norm"),
        )
        source = self._sources[0]
        driver.run_job(source, should_add_shuffling(self._trainer, source, self._options))
        fit_loop.on_run_end()

    def batch_to_device(self, batch: Any, *arguments: Any, **keywords: Any) -> Any:
        """It runs the module's transfer hooks, which precede `on_train_batch_start`."""
        batch = super().batch_to_device(batch, *arguments, **keywords)
        if self._driver:
            self._driver.begin_start_hooks()
        return batch

    def on_train_batch_start(self, batch: Any, batch_idx: int) -> None:
        """Lightning calls this after the hooks of the callbacks and the module."""
        assert self._driver is not None
        self._driver.batch_hooks.close()
        if not self._has_checked_norms and self._has_several_contributors:
            refuse_synchronized_norms(self._trainer)
            self._has_checked_norms = True

    def training_step(self, *arguments: Any, **keywords: Any) -> Any:
        assert self._driver is not None
        is_discarded = self._driver.is_batch_discarded
        with skip_repeated_writes() if is_discarded else nullcontext():
            outputs = super().training_step(*arguments, **keywords)
        return self._driver.track_outputs(outputs)

    def backward(self, closure_loss: Tensor, optimizer: Any, *args: Any, **kwargs: Any) -> Tensor:
        driver, module, precision = self._driver, self.lightning_module, self.precision_plugin
        assert driver is not None and module is not None
        if driver.is_dry_run or driver.loop.is_undone:
            return closure_loss
        if not driver.is_last_micro_batch:
            closure_loss = super().backward(closure_loss, optimizer, *args, **kwargs)
            driver.begin_end_hooks()
            return closure_loss
        loss = closure_loss = precision.pre_backward(closure_loss, module)
        if is_overridden("backward", module):
            with guard_backward_passes(module) if self._has_several_contributors else nullcontext():
                precision.backward(closure_loss, module, optimizer, *args, **kwargs)
            loss = torch.zeros((), requires_grad=True)  # Only marks the gradients as final.
        driver.loop.run_backward(loss, is_last=True)
        return precision.post_backward(closure_loss, module)

    def optimizer_step(
        self, optimizer: Any, closure: Callable[[], Any], model: Any = None, **kwargs: Any
    ) -> Any:
        assert self._driver is not None and self.lightning_module is not None
        refuse_feature(kwargs, "arguments of optimizer.step()", "put them in param_groups")
        loss = closure()
        if not (self._driver.is_dry_run or self._driver.loop.is_undone):
            self.precision_plugin._after_closure(self.lightning_module, optimizer)
        self._driver.finish_step(loss)
        self._driver.begin_end_hooks()
        return loss

    def _check_collective(self, name: str) -> None:
        """A validation may pass a value of a training batch too, which a tensor does not show."""
        if self._options.allows_local_collectives or not self._has_several_contributors:
            return
        trainer: Any = self.lightning_module._trainer if self.lightning_module else None
        is_fitting = self._driver and trainer.state.fn == "fit" and trainer.state.stage
        if is_fitting or (trainer and trainer.sanity_checking):
            alternative = "omit the call, since each group evaluates all samples"
            if trainer.training:
                alternative = "pass the value to self.log in training_step, which averages it"
            refuse_feature(
                True,
                f"{name} in {'training' if trainer.training else 'a validation of fit()'}, where "
                "it would return only this group's value",
                f"{alternative}; if this group's own value is sufficient, pass "
                "local_collectives=True to EpochfenceStrategy",
            )

    def _check_agreement(self, name: str) -> None:
        """After the last step, the groups cannot diverge."""
        if self._driver and self._driver.has_work() and self._trainer.training:
            self._check_collective(name)

    def all_gather(self, tensor: Tensor, *arguments: Any, **keywords: Any) -> Tensor:
        self._check_collective("all_gather")
        return tensor

    def reduce(self, tensor: Any, *arguments: Any, **keywords: Any) -> Any:
        if not _is_called_by_lightning():
            self._check_collective("reduce")
        return tensor

    def broadcast(self, obj: Any, src: int = 0) -> Any:
        if not _is_called_by_lightning():
            self._check_agreement("broadcast")
        return obj

    def reduce_boolean_decision(self, decision: bool, all: bool = True) -> bool:
        if not _is_called_by_lightning():
            self._check_agreement("reduce_boolean_decision")
        return decision

    @suspend_hook_guard()
    def optimizer_state(self, optimizer: Any) -> dict[str, Tensor]:
        return super().optimizer_state(optimizer)

    @suspend_hook_guard()
    def lightning_module_state_dict(self) -> dict[str, Any]:
        """Between two micro-batches, the module has buffers that no step has saved."""
        state = super().lightning_module_state_dict()
        if self._driver:
            state.update(self._driver.loop.copy_saved_buffers())
        return state

    @suspend_hook_guard()
    def _write_output(self, write: Callable[[OutputWriter], object]) -> None:
        driver = self._driver
        if not (driver and driver.is_batch_discarded):
            write_output(self._options, driver.loop if driver else None, write)

    def _is_name_taken(self, filepath: str, trainer: object) -> bool:
        """Another group's copy of the same checkpoint must not lead to a version suffix."""
        if checkpoints.describe_checkpoint(trainer, filepath):
            return True
        results: list[bool] = []
        self._write_output(lambda writer: results.append(writer.reserve_name(Path(filepath))))
        return not all(results)

    def save_checkpoint(
        self, checkpoint: dict[str, Any], filepath: Any, storage_options: Any = None
    ) -> None:
        refuse_feature("://" in str(filepath), f"the URL {filepath}", "save to a directory")
        assert self.lightning_module is not None
        trainer = self.lightning_module._trainer  # None after a call of `connect` alone.
        details = checkpoints.describe_checkpoint(trainer, str(filepath)) if trainer else {}

        def write_file(path: str) -> None:
            self.checkpoint_io.save_checkpoint(checkpoint, path, storage_options)

        self._write_output(lambda writer: writer.write_path(Path(filepath), write_file, details))

    def remove_checkpoint(self, filepath: Any) -> None:
        def remove_file(writer: OutputWriter) -> None:
            writer = replace(writer, delete_path=self.checkpoint_io.remove_checkpoint)
            checkpoints.remove_checkpoint(self._trainer, Path(filepath), writer)

        if not (self._driver and filepath in self._driver.returned_paths):
            self._write_output(remove_file)
