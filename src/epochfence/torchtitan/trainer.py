"""torchtitan's Trainer, with the loop of a Replica."""

import os
import time
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import replace
from typing import Any

import torch
import torchtitan.train
from torch import Tensor, nn
from torchtitan.components.loss import IGNORE_INDEX
from torchtitan.distributed.utils import dist_sum
from torchtitan.tools.profiling import maybe_enable_memory_snapshot, maybe_enable_profiling

from epochfence.frameworks.options import pop_evaluation_timeout
from epochfence.protocol.steps import Step
from epochfence.torch import Replica, select_device
from epochfence.torchtitan import validation
from epochfence.torchtitan.load_balancing import (
    ExpertCounts,
    exclude_shape_inference,
    hide_loss_mesh,
)
from epochfence.torchtitan.streams import LoaderStream, rewind_validation_loader

Batch = tuple[dict[str, Any], Tensor]
_BATCH_COUNT_METRIC = "consumed_batch_count"
"""For a process that has not computed the last step. Steps of 0.6.0 lack it."""


def _count_batches(step: Step) -> int:
    """Return the batches of all groups, up to the end of `step`."""
    return step.consumed_batch_count + step.batch_count


class Trainer(torchtitan.train.Trainer):  # type: ignore[misc]
    """Trains one replica group, whose ranks have the configuration's parallelism.

    Each data-parallel rank has `stream_count` of torchtitan's data loaders, by default one per
    batch of `training.global_batch_size`. `replica_options` are passed to the Replica, except
    `evaluation_timeout`, which limits a validation.
    """

    replica: Replica
    """It exists once `train` has begun."""

    def __init__(
        self, job_config: Any, *, stream_count: int | None = None, **replica_options: Any
    ) -> None:
        validation.validate_config(job_config)
        validation.validate_subclass(type(self), Trainer)
        if (device := select_device()).index is not None:
            os.environ["LOCAL_RANK"] = str(device.index)  # It is otherwise equal in all groups.
        group = replica_options.get("group", os.environ.get("EPOCHFENCE_GROUP", 0))
        metrics = job_config.metrics
        metrics.save_tb_folder = os.path.join(metrics.save_tb_folder, f"group-{group}")
        super().__init__(job_config)
        self._stream_count = (
            self.gradient_accumulation_steps if stream_count is None else stream_count
        )
        self._evaluation_timeout = pop_evaluation_timeout(replica_options)
        self._replica_options = replica_options
        self._unreported: tuple[Step, float, float] | None = None
        """The last submitted step, with its maximum loss and learning rate."""

    @property
    def train_spec(self) -> Any:
        return self._train_spec

    @train_spec.setter
    def train_spec(self, spec: Any) -> None:
        """The base constructor assigns the TrainSpec, and then builds the optimizers from it."""
        build_optimizers = hide_loss_mesh(spec.build_optimizers_fn)
        self._train_spec = replace(spec, build_optimizers_fn=build_optimizers)

    def train(self) -> None:
        config, dims, parts = self.job_config, self.parallel_dims, self.model_parts
        self.checkpointer.load(step=config.checkpoint.load_step)
        validation.validate_components(self)
        if config.validation.enable:
            rewind_validation_loader(self.validator)
        model = parts[0] if len(parts) == 1 else nn.ModuleList(parts)
        self._expert_counts = ExpertCounts(model, dims.get_optional_mesh("loss"))
        if dims.pp_enabled:
            exclude_shape_inference(self.pp_schedule)
        options = {"seed": config.debug.seed or 0, **self._replica_options}
        options["buffer_reductions"] = {
            **self._expert_counts.buffer_reductions,
            **options.get("buffer_reductions", {}),
        }
        with ExitStack() as stack:
            stack.enter_context(self._expert_counts.persist_buffers())
            replica = self.replica = Replica(
                model,
                self.optimizers,
                self.lr_schedulers.schedulers,
                max_grad_norm=config.training.max_norm,
                data_mesh=dims.get_optional_mesh("batch") or _get_single_rank_mesh(dims),
                pipeline_mesh=dims.get_optional_mesh("pp"),
                **options,
            )
            stack.enter_context(replica)
            loader = replica.create_loader(
                self._create_stream, None, stream_count=self._stream_count
            )
            profilers = [
                stack.enter_context(enable(config.profiling, base_folder=config.job.dump_folder))
                for enable in (maybe_enable_profiling, maybe_enable_memory_snapshot)
            ]
            steps = replica.iter_batches(loader, config.training.steps, accumulate=True)
            for step, batches in steps:
                self._run_step(step, batches)
                for profiler in filter(None, profilers):
                    profiler.step()
        self.step = self.lr_schedulers.schedulers[0].last_epoch
        if (batch_count := replica.metrics.get(_BATCH_COUNT_METRIC)) is not None:
            self.ntokens_seen = self._count_local_tokens(round(batch_count))

    def _create_stream(self, index: int, count: int) -> LoaderStream:
        return LoaderStream(
            self.train_spec.build_dataloader_fn(
                dp_world_size=count,
                dp_rank=index,
                tokenizer=self.tokenizer,
                job_config=self.job_config,
            )
        )

    def _run_step(self, step: Step, batches: Iterator[Batch]) -> None:
        config, replica, metrics = self.job_config, self.replica, self.metrics_processor
        validation.validate_batch_count(
            step, config.training.global_batch_size, self.gradient_accumulation_steps
        )
        self.step, self.ntokens_seen = step.index, self._count_local_tokens(_count_batches(step))
        self.gc_handler.run(step.index)
        learning_rate = self.lr_schedulers.schedulers[0].get_last_lr()[0]
        losses, load_start = [], time.perf_counter()
        for inputs, labels in batches:
            metrics.data_loading_times.append(time.perf_counter() - load_start)
            metrics.ntokens_since_last_log += labels.numel()
            losses.append(self._accumulate_batch(step, inputs, labels))
            load_start = time.perf_counter()
        is_audit = step.is_warmup and replica._core._get_unsubmitted_step().is_audited
        replica.submit_gradients()
        if not is_audit:  # An audited step is saved only after the iteration of its audit.
            self._unreported = None if step.is_warmup else (step, max(losses), learning_rate)
        if self._unreported:
            self._report_step(*self._unreported)

    def _report_step(self, step: Step, max_loss: float, learning_rate: float) -> None:
        config, replica, metrics = self.job_config, self.replica, self.metrics_processor
        is_logged = metrics.should_log(step.index)
        is_validated = config.validation.enable and self.validator.should_validate(step.index)
        if not (is_logged or is_validated) or replica.wait_for_saved_step() != step.index:
            return
        self._unreported = None
        if is_logged:
            self._log_step(step, max_loss, learning_rate)
        if is_validated:
            with replica.use_saved_state(self._evaluation_timeout):
                self.validator.validate(self.model_parts, step.index)

    def _accumulate_batch(self, step: Step, inputs: dict[str, Any], labels: Tensor) -> float:
        """Return the batch's mean loss per token, which is equal on all ranks of the group."""
        dims, device = self.parallel_dims, self.device
        labels = labels.to(device)
        inputs = {k: v.to(device) if isinstance(v, Tensor) else v for k, v in inputs.items()}
        token_count = dist_sum((labels != IGNORE_INDEX).sum(), dims.get_optional_mesh("batch"))
        local_loss = self.forward_backward_step(
            input_dict=inputs, labels=labels, global_valid_tokens=max(token_count, 1)
        )
        loss = dist_sum(local_loss.detach(), dims.get_optional_mesh("loss"))
        weight = token_count
        if dims.pp_enabled:
            stage_loss = torch.tensor(loss if self.pp_has_last_stage else 0.0, device=device)
            loss, weight = dist_sum(stage_loss, dims.get_mesh("pp")), 1
            # torchtitan's pipeline gradient is the sum over the step's tokens, and not their mean.
            for part in self.model_parts:
                for parameter in part.parameters():
                    if parameter.grad is not None:
                        parameter.grad.mul_(step.batch_count)
        self._expert_counts.reduce_counts()
        metrics = {"loss": loss, _BATCH_COUNT_METRIC: _count_batches(step)}
        self.replica.accumulate_gradients(metrics=metrics, weight=weight)
        return float(loss)

    def _count_local_tokens(self, batch_count: int) -> int:
        """Return one data-parallel rank's tokens in `batch_count` batches."""
        training = self.job_config.training
        return int(batch_count * training.local_batch_size * training.seq_len)

    def _log_step(self, step: Step, max_loss: float, learning_rate: float) -> None:
        dims = self.parallel_dims
        local_count = self._count_local_tokens(_count_batches(step))
        token_count = local_count * dims.dp_replicate * dims.dp_shard
        self.metrics_processor.log(
            step.index,
            self.replica.metrics["loss"],
            max_loss,
            self.replica.gradient_norm,
            extra_metrics={"n_tokens_seen": token_count, "lr": learning_rate},
        )


def _get_single_rank_mesh(parallel_dims: Any) -> Any:
    """Context-parallel ranks share their samples, although `fully_shard` spans them."""
    return parallel_dims._meshes["batch"] if parallel_dims.cp_enabled else None
