"""Refuses the arguments with which DiLoCo cannot work."""

from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, Any

from torch import Tensor, nn
from torch.optim import Optimizer, SparseAdam

from epochfence.errors import ConfigurationError
from epochfence.torch.optim.optimizers import Optimizers
from epochfence.torch.parallel.data_parallel import find_data_partition
from epochfence.torch.tensors import is_distributed

if TYPE_CHECKING:
    from torch.distributed.device_mesh import DeviceMesh

INNER_SCHEDULER_MESSAGE = (
    "inner_optimizer has a scheduler, whose position a restarted group would lose; assign "
    "param_groups[i]['lr'] in each local step instead, from step.index or from a value in state="
)
_REFUSED_OPTIONS = {
    "max_grad_norm": "call clip_grad_norm_ before inner_optimizer.step()",
    "warmup_check": "it would refuse every restarted group, whose inner state is new; omit it",
    "scheduler": "pass outer_scheduler, or assign the inner learning rate from step.index",
    "pipeline_mesh": "shard the model with fully_shard or tensor parallelism",
}


def validate_options(model: nn.Module, options: Mapping[str, Any]) -> None:
    for name, advice in _REFUSED_OPTIONS.items():
        if options.get(name):
            raise ConfigurationError(f"DiLoCo does not support {name}: {advice}")
    if any(isinstance(module, nn.parallel.DistributedDataParallel) for module in model.modules()):
        raise ConfigurationError(
            "DiLoCo does not support DistributedDataParallel within a group; use fully_shard"
        )


def find_trained_parameters(
    parameters: Mapping[str, Tensor], inner: Optimizers, outer: Optimizers
) -> dict[str, Tensor]:
    if any(optimizer in outer.members for optimizer in inner.members):
        raise ConfigurationError("inner_optimizer and outer_optimizer must be different objects")
    if any(isinstance(optimizer, SparseAdam) for optimizer in outer.members):
        raise ConfigurationError(
            "outer_optimizer gets dense gradients, so use Adam, not SparseAdam"
        )
    inner_names, outer_names = (
        {name for share in each.assign_parameters(parameters) for name in share}
        for each in (inner, outer)
    )
    trainable = {name: p for name, p in parameters.items() if p.requires_grad}
    if names := trainable.keys() & (inner_names ^ outer_names):
        raise ConfigurationError(
            f"parameter {min(names)!r} is in only one of inner_optimizer and outer_optimizer; "
            "create both with the same parameters of the model"
        )
    return {name: p for name, p in trainable.items() if name in inner_names}


def refuse_inner_schedulers(optimizers: Sequence[Optimizer]) -> None:
    if any("initial_lr" in group for each in optimizers for group in each.param_groups):
        raise ConfigurationError(INNER_SCHEDULER_MESSAGE)


def find_data_mesh(model: nn.Module, group_size: int) -> "DeviceMesh | None":
    """The global model has no module of fully_shard from which the Replica could infer it."""
    if (rank_count := find_data_partition(model, group_size, None).count) == 1:
        return None
    for parameter in model.parameters():
        if is_distributed(parameter) and parameter.device_mesh.size() == rank_count == group_size:
            return parameter.device_mesh
    raise ConfigurationError(
        f"{rank_count} of {group_size} ranks split a batch; pass data_mesh=, their mesh"
    )
