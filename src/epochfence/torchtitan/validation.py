"""Refuses the torchtitan configurations that cannot work across replica groups."""

from typing import Any

from torchtitan.components.lr_scheduler import LRSchedulersContainer

from epochfence.errors import ConfigurationError
from epochfence.protocol.steps import Step

REPLACED_METHODS = ("train_step", "batch_generator", "should_continue_training")


def validate_config(config: Any) -> None:
    checkpoint, parallelism = config.checkpoint, config.parallelism
    refusals = {
        "checkpoint.enable=True would let each group save and resume on its own; use --export-dir "
        "of epochfence run, and set checkpoint.load_only to load initial weights": (
            checkpoint.enable and not checkpoint.load_only
        ),
        "checkpoint.create_seed_checkpoint=True trains nothing; run it with torchtitan.train": (
            checkpoint.create_seed_checkpoint
        ),
        "optimizer.early_step_in_backward=True would update the weights before the groups' "
        "gradients are reduced; disable it": config.optimizer.early_step_in_backward,
        "fault_tolerance.enable=True selects torchft, which epochfence replaces; disable it": (
            config.fault_tolerance.enable
        ),
        f"model.converters={config.model.converters} keep state outside the parameters and "
        "buffers, which no heal restores; remove them": config.model.converters,
        f"comm.mode={config.comm.mode!r} computes no real gradients; use 'default'": (
            config.comm.mode != "default"
        ),
        "training.enable_cpu_offload=True puts parameters and buffers on different devices; "
        "disable it": config.training.enable_cpu_offload,
        f"parallelism.data_parallel_replicate_degree={parallelism.data_parallel_replicate_degree} "
        "would replicate the model inside a group; set it to 1, and multiply --groups instead": (
            parallelism.data_parallel_replicate_degree != 1
        ),
    }
    for message, is_refused in refusals.items():
        if is_refused:
            raise ConfigurationError(message)


def validate_subclass(trainer_class: type, base_class: type) -> None:
    for name in REPLACED_METHODS:
        if getattr(trainer_class, name) is not getattr(base_class, name):
            raise ConfigurationError(
                f"{trainer_class.__name__} overrides {name}, which epochfence's loop never calls; "
                "override forward_backward_step or post_dataloading_process instead"
            )


def validate_components(trainer: Any) -> None:
    """Call this after the initial checkpoint is loaded."""
    if trainer.dataloader is None:
        raise ConfigurationError("the TrainSpec has build_dataloader_fn=None; define one")
    if type(trainer.lr_schedulers).step is not LRSchedulersContainer.step:
        raise ConfigurationError(
            f"{type(trainer.lr_schedulers).__name__} overrides step, but epochfence steps its "
            "members; put the schedule into the schedulers of its attribute `schedulers`"
        )
    if trainer.step:
        raise ConfigurationError(
            f"the loaded checkpoint is at step {trainer.step}, but a new job starts at step 0 of "
            "its schedule and data; load only weights, with checkpoint.initial_load_path, "
            "checkpoint.initial_load_model_only and a checkpoint.folder that does not exist"
        )


def validate_batch_count(step: Step, global_batch_size: int, expected_count: int) -> None:
    if global_batch_size > 0 and not (step.is_batch_fixed and step.batch_count == expected_count):
        actual = step.batch_count if step.is_batch_fixed else 0
        raise ConfigurationError(
            f"training.global_batch_size={global_batch_size} needs "
            f"--batches-per-step={expected_count}, but the job has --batches-per-step={actual}; "
            "change that option, or set training.global_batch_size=-1"
        )
