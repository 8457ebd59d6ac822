"""Refuses parallelism inside a group whose result would differ from a plain loop's."""

import math
from typing import TYPE_CHECKING

import torch.distributed
import xxhash
from torch import nn

from epochfence.errors import ConfigurationError
from epochfence.torch.auxiliary.assignments import read_scalars
from epochfence.torch.optim.optimizers import Optimizers
from epochfence.torch.tensors import is_distributed, read_array

if TYPE_CHECKING:
    from torch.distributed.device_mesh import DeviceMesh

MAX_RELATIVE_NORM_DIFFERENCE = 1e-5
SUMMARY_COLUMN_COUNT = 61


def list_process_groups(model: nn.Module) -> list["torch.distributed.ProcessGroup"]:
    """Return one group per dimension of the model's largest mesh."""
    meshes = [p.device_mesh for p in model.parameters() if is_distributed(p)]
    return max(meshes, key=lambda mesh: mesh.size()).get_all_groups() if meshes else []


def _list_wrappers(model: nn.Module) -> list[nn.parallel.DistributedDataParallel]:
    return [m for m in model.modules() if isinstance(m, nn.parallel.DistributedDataParallel)]


def _list_rank_counts(model: nn.Module) -> list[int]:
    rank_counts = [p.device_mesh.size() for p in model.parameters() if is_distributed(p)]
    return rank_counts + [wrapper.process_group.size() for wrapper in _list_wrappers(model)]


def _find_unequal_parameters(model: nn.Module) -> set[str]:
    """Return the unsharded parameters, such as experts, that differ between the mesh's ranks."""
    if not (groups := list_process_groups(model)):
        return set()
    digests = {
        name: xxhash.xxh3_64_intdigest(read_array(parameter).tobytes())
        for name, parameter in model.named_parameters()
        if parameter.requires_grad and not is_distributed(parameter)
    }
    unequal_names: set[str] = set()
    for group in groups:
        gathered = [(digests, unequal_names)] * group.size()
        torch.distributed.all_gather_object(gathered, gathered[0], group)
        for other_digests, other_names in gathered:
            unequal_names |= other_names | {n for n, _ in digests.items() ^ other_digests.items()}
    return unequal_names


def _summarize_gradient(parameter: torch.Tensor) -> torch.Tensor:
    gradient = parameter.new_zeros(0) if parameter.grad is None else parameter.grad.to_dense()
    return summarize_tensor(gradient)


def summarize_tensor(tensor: torch.Tensor) -> torch.Tensor:
    """Return the norm of `tensor`, and then the column sums of its elements."""
    tensor = torch.view_as_real(tensor.resolve_conj()) if tensor.is_complex() else tensor
    values = tensor.detach().flatten().double()
    padded = nn.functional.pad(values, (0, -len(values) % SUMMARY_COLUMN_COUNT))
    norm = torch.linalg.vector_norm(values, dim=0, keepdim=True)
    return torch.cat([norm, padded.view(-1, SUMMARY_COLUMN_COUNT).sum(0)])


class UnshardedReplicas:
    """Parameters that start equal on all ranks, but whose gradients fully_shard does not reduce."""

    def __init__(self, model: nn.Module, *, is_data_parallel: bool) -> None:
        self._groups = list_process_groups(model) if is_data_parallel else []
        unequal_names = _find_unequal_parameters(model) if self._groups else set()
        self._parameters = {
            name: p
            for name, p in sorted(model.named_parameters() if self._groups else ())
            if p.requires_grad and not is_distributed(p) and name not in unequal_names
        }

    def check_gradients(self) -> None:
        """Raise on every rank if the gradients differ. Non-finite ones are left to the core."""
        if not self._parameters:
            return
        summaries = torch.stack([_summarize_gradient(p) for p in self._parameters.values()])
        bounds = torch.stack([summaries, -summaries]).nan_to_num(math.inf, math.inf, -math.inf)
        for group in self._groups:
            torch.distributed.all_reduce(bounds, torch.distributed.ReduceOp.MAX, group)
        differences = bounds.sum(0).amax(1).tolist()
        for name, (maximum, negated_minimum), difference in zip(
            self._parameters, bounds[..., 0].T.tolist(), differences, strict=True
        ):
            if difference > MAX_RELATIVE_NORM_DIFFERENCE * maximum:
                raise ConfigurationError(
                    f"the unsharded parameter {name!r} has gradient norms from "
                    f"{-negated_minimum:g} to {maximum:g} and unequal gradients on the group's "
                    "ranks, so its replicas would diverge; shard it with fully_shard, or "
                    "all-reduce its gradient before submit_gradients()"
                )


class RankAgreement:
    """Each rank applies its own update, so the ranks of a group must agree on what scales it."""

    def __init__(self, group_size: int, model: nn.Module, optimizers: Optimizers) -> None:
        self._optimizers = optimizers
        self._has_one_model = max(_list_rank_counts(model), default=1) == group_size
        """Otherwise the ranks may be stages with different optimizers."""
        self._is_first_step = True
        self._is_enabled = (
            group_size > 1
            and torch.distributed.is_initialized()
            and torch.distributed.get_world_size() == group_size
        )
        has_cpu_backend = not self._is_enabled or "cpu:" in torch.distributed.get_backend_config()
        self._device = "cpu" if has_cpu_backend else torch.accelerator.current_accelerator()

    def check_step(self, weight: float | None, *, has_metrics: bool, is_warmup: bool) -> None:
        """Raise on every rank if two that are not in a warm-up differ.

        A loop whose first step has neither a weight nor metrics runs the collective only once.
        """
        if not self._is_enabled:
            return
        scalars = read_scalars(self._optimizers, None) if self._has_one_model else {}
        # A set, since the number of parameter groups may depend on the rank's experts.
        options = sorted({(path.key, repr(float(value))) for path, value in scalars.items()})
        digest = xxhash.xxh32_intdigest(repr(options).encode())
        is_needed, weight = has_metrics or weight is not None, 1.0 if weight is None else weight
        values = [-math.inf] * 4 if is_warmup else [weight, -weight, digest, -digest]
        bounds = torch.tensor([*values, is_needed], dtype=torch.float64, device=self._device)
        torch.distributed.all_reduce(bounds, torch.distributed.ReduceOp.MAX)
        max_weight, negated_min_weight, max_digest, negated_min_digest, _ = bounds.tolist()
        if self._is_first_step:
            self._is_first_step, self._is_enabled = False, bool(bounds[-1])
        if max_weight > -negated_min_weight:
            raise ConfigurationError(
                f"weight ranges from {-negated_min_weight} to {max_weight} on the group's ranks, "
                "which submit one gradient; pass the group's total on every rank, and multiply a "
                "data-parallel rank's mean loss by its share of that total and by the rank count"
            )
        if max_digest > -negated_min_digest:
            raise ConfigurationError(
                f"param_groups differ between the group's ranks, and have {options} on this one; "
                "all-reduce a metric within the group before a schedule reads it"
            )


def count_stage_ranks(group_size: int, pipeline_mesh: "DeviceMesh | None") -> int:
    stage_count = 1 if pipeline_mesh is None else pipeline_mesh.size()
    if group_size % stage_count:
        raise ConfigurationError(
            f"pipeline_mesh has {stage_count} ranks, which does not divide group_size={group_size}"
        )
    return group_size // stage_count


def validate_parallelism(model: nn.Module, group_size: int, max_grad_norm: float | None) -> None:
    """`group_size` counts the ranks of one pipeline stage, if the program has declared stages."""
    wrappers, rank_counts = _list_wrappers(model), _list_rank_counts(model)
    if group_size > 1 and not rank_counts:
        raise ConfigurationError(
            f"group_size={group_size}, but the model has no sharded parameter and is not a "
            "DistributedDataParallel, so the ranks would train different models; for pipeline "
            "stages, pass pipeline_mesh="
        )
    if (rank_count := max(rank_counts, default=1)) > group_size:
        raise ConfigurationError(
            f"the model is parallelized over {rank_count} ranks, but group_size={group_size}; "
            "its mesh or process group must not span replica groups"
        )
    if max_grad_norm is None or group_size == 1:
        return
    if rank_count < group_size:
        cause = f"the model spans {rank_count} of {group_size} ranks, as a pipeline stage does"
    elif ignored := [
        name
        for wrapper in wrappers
        for name, parameter in wrapper.module.named_parameters()
        if name in wrapper.parameters_to_ignore and parameter.requires_grad
    ]:
        cause = f"DistributedDataParallel ignores parameter {ignored[0]!r}"
    elif names := _find_unequal_parameters(model):
        cause = f"the unsharded parameter {min(names)!r} differs between the ranks"
    else:
        return
    raise ConfigurationError(
        f"max_grad_norm={max_grad_norm} must count each parameter once, but {cause}, so other "
        "ranks may hold replicas or different parameters; pass pipeline_mesh= for stages, or "
        "omit max_grad_norm and clip the group's gradient before submit_gradients()"
    )
