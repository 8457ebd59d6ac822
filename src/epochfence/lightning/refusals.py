"""The features of Lightning that a job cannot replay, each with its alternative."""

from typing import Any

from lightning.pytorch import callbacks
from lightning.pytorch.plugins.io import AsyncCheckpointIO
from lightning.pytorch.utilities.model_helpers import is_overridden
from lightning.pytorch.utilities.signature_utils import is_param_in_hook_signature
from torch import nn

from epochfence.errors import ConfigurationError

_AVERAGING = "average in optimizer.register_step_post_hook, into a submodule"
_TUNING = "tune in a run without EpochfenceStrategy"
_CALLBACK_ALTERNATIVES = {
    callbacks.StochasticWeightAveraging: _AVERAGING,
    callbacks.WeightAveraging: _AVERAGING,
    callbacks.BatchSizeFinder: _TUNING,
    callbacks.LearningRateFinder: _TUNING,
    callbacks.GradientAccumulationScheduler: "set accumulate_grad_batches",
    callbacks.ModelPruning: "prune between jobs",
    callbacks.BaseFinetuning: "give the optimizer all parameters, and set their requires_grad "
    "in on_train_batch_start",
    callbacks.OnExceptionCheckpoint: "omit it, since every step is saved",
}


def refuse_feature(is_used: object, feature: str, alternative: str) -> None:
    if is_used:
        raise ConfigurationError(f"EpochfenceStrategy does not support {feature}; {alternative}")


def refuse_checkpoint_hooks(trainer: Any) -> None:
    """`on_load_checkpoint` declares state, but no resume or heal reads a checkpoint file."""
    for owner in (trainer.lightning_module, *trainer.callbacks):
        refuse_feature(
            is_overridden("on_load_checkpoint", owner),
            f"{type(owner).__name__}.on_load_checkpoint, which no resume of the job calls",
            "keep that state in a persistent buffer, or in the state_dict of a callback or the "
            "DataModule; if the hook restores nothing that training changes, pass "
            "stateless_checkpoint_hooks=True to EpochfenceStrategy",
        )


def refuse_synchronized_norms(trainer: Any) -> None:
    """For a step with several contributors. Without a process group, these layers are local."""
    is_requested = trainer._accelerator_connector._layer_sync is not None
    layers = trainer.lightning_module.modules()
    refuse_feature(
        is_requested or any(isinstance(layer, nn.SyncBatchNorm) for layer in layers),
        f"{'sync_batchnorm=True' if is_requested else 'SyncBatchNorm'} with several "
        "contributors, each of which would normalize with the statistics of its own batch",
        "use GroupNorm or LayerNorm, or accept those statistics with plain BatchNorm layers and "
        "sync_batchnorm=False",
    )


def validate_trainer(trainer: Any) -> None:
    module = trainer.lightning_module
    refuse_feature(
        not module.automatic_optimization,
        "automatic_optimization=False",
        "pass the optimizers to epochfence.torch.Replica",
    )
    refuse_feature(
        is_param_in_hook_signature(module.training_step, "dataloader_iter", explicit=True),
        "training_step(dataloader_iter)",
        "take the batch as the argument",
    )
    refuse_feature(trainer.overfit_batches, "overfit_batches", "train on a Subset")
    refuse_feature(
        trainer.reload_dataloaders_every_n_epochs,
        "reload_dataloaders_every_n_epochs",
        "use a sampler with set_epoch, or one job per dataset",
    )
    refuse_feature(
        trainer._val_check_time_interval is not None,
        "a val_check_interval in time, on which groups disagree",
        "give it in batches",
    )
    refuse_feature(
        getattr(trainer.precision_plugin, "scaler", None), "a GradScaler", "use bf16-mixed"
    )
    refuse_feature(
        trainer._accelerator_connector._devices_flag not in (1, "1", "auto"),
        f"devices={trainer._accelerator_connector._devices_flag}",
        "omit devices, and start the processes with `epochfence run --groups`",
    )
    refuse_feature(
        isinstance(trainer.strategy.checkpoint_io, AsyncCheckpointIO),
        "AsyncCheckpointIO",
        "save less often, since every step is saved without it",
    )
    for callback in trainer.callbacks:
        for kind, alternative in _CALLBACK_ALTERNATIVES.items():
            refuse_feature(isinstance(callback, kind), type(callback).__name__, alternative)
        if isinstance(callback, callbacks.ModelCheckpoint):
            refuse_feature(callback.save_last == "link", "save_last='link'", "use save_last=True")
            refuse_feature(
                callback.save_on_exception, "save_on_exception", "every step is saved without it"
            )
            refuse_feature(
                callback._train_time_interval,
                "train_time_interval, on which groups disagree",
                "use every_n_train_steps",
            )
