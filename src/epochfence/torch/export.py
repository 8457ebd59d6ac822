"""Loads the output of `epochfence export` into a model."""

import logging
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path

import torch.distributed
from torch import nn
from torch.optim.lr_scheduler import LRScheduler

from epochfence.errors import ConfigurationError
from epochfence.healing.export import file as export_file
from epochfence.healing.export.file import ExportInfo
from epochfence.healing.export.loaded import record_loaded_export
from epochfence.protocol.inputs import describe_conflicts, find_conflicts
from epochfence.state.memory import Array
from epochfence.torch.buffers import ModelBuffers
from epochfence.torch.layout_inputs import ModelLayout, strip_wrappers
from epochfence.torch.optimizers import OptimizerArgument, Optimizers
from epochfence.torch.parameters import MODEL_PREFIX, ModelParameters, unwrap_model
from epochfence.torch.sharding import Sharding, check_replicas, infer_sharding, join_shards
from epochfence.torch.tensors import is_distributed
from epochfence.torch.training_state import TrainingState

logger = logging.getLogger(__name__)


def load_export(
    path: Path | str,
    model: nn.Module,
    optimizer: OptimizerArgument | None = None,
    scheduler: LRScheduler | Sequence[LRScheduler] | None = None,
    *,
    rank: int | None = None,
    state: Mapping[str, object] | None = None,
) -> ExportInfo:
    """Verify the export in directory `path` and load it. Call this before creating a Replica.

    With `optimizer`, or with a sharded model, the sharding must be the job's. A plain model alone
    takes the joined shards of all ranks. `rank` selects the state of one rank instead.
    """
    if (scheduler is not None or state) and optimizer is None:
        raise ConfigurationError("load_export needs the optimizer to load a scheduler or state")
    parameters = ModelParameters(unwrap_model(model))
    if rank is None and any(map(is_distributed, parameters.named.values())):
        rank = torch.distributed.get_rank()
    layout = ModelLayout(model)
    views, info = export_file.read_export(path, rank or 0)
    if rank is not None or optimizer is not None:
        _check_layout(path, layout.describe_inputs(optimizer), info)
    if optimizer is not None:
        training = TrainingState(model, optimizer, scheduler, objects=state)
        constructed = _describe_options(optimizer)
        export_file.copy_tensors(path, rank or 0, views, training.arrays)
        training.load_objects()
        if layout.parameter_groups_name not in info.inputs:
            _check_group_order(path, constructed, _describe_options(optimizer))
    else:
        buffers = ModelBuffers(unwrap_model(model))
        arrays = parameters.arrays | buffers.arrays
        views = _select_model_tensors(path, views, info, arrays)
        if rank is None:
            views = _join_ranks(path, info, views, arrays, layout, parameters.arrays.keys())
        export_file.copy_tensors(path, rank or 0, views, arrays)
        buffers.load_buffers()
    record_loaded_export(info, model.modules())
    return info


def _check_layout(path: Path | str, inputs: dict[str, str], info: ExportInfo) -> None:
    if names := find_conflicts(inputs, info.inputs):
        raise ConfigurationError(
            describe_conflicts(names, "this program", inputs, f"export {path}", info.inputs)
            + "; use the job's sharding, and its parameter groups in its order"
        )


def _describe_options(optimizer: OptimizerArgument) -> list[str]:
    return [
        f"lr={group.get('initial_lr', group.get('lr'))} weight_decay={group.get('weight_decay')}"
        for group in Optimizers(optimizer).param_groups
    ]


def _check_group_order(path: Path | str, constructed: list[str], loaded: list[str]) -> None:
    """Compare the options, for an export that does not record the parameters of each group."""
    if constructed != loaded and sorted(constructed) == sorted(loaded):
        raise ConfigurationError(
            f"the optimizer's parameter groups have {constructed}, but those of export {path} "
            f"have {loaded}; create a new optimizer with the groups in the job's order"
        )


def _select_model_tensors(
    path: Path | str, views: Mapping[str, Array], info: ExportInfo, expected: Collection[str]
) -> dict[str, Array]:
    exported = {strip_wrappers(n): v for n, v in views.items() if n.startswith(MODEL_PREFIX)}
    if unmatched := exported.keys() ^ set(map(strip_wrappers, expected)):
        name = min(unmatched)
        location = "the model" if name in exported else f"export {path}"
        advice = "; if the ranks are pipeline stages, load each with rank="
        raise ConfigurationError(
            f"tensor {name!r} is absent in {location}{advice if info.checksums[1:] else ''}"
        )
    tensors = {name: exported[strip_wrappers(name)] for name in expected}
    if len(info.checksums) > 1:
        # Copies, so that the optimizer state in the same allocation is freed before the next rank.
        tensors = {name: view.copy() for name, view in tensors.items()}
    return tensors


def _join_ranks(
    path: Path | str,
    info: ExportInfo,
    first_rank: dict[str, Array],
    arrays: Mapping[str, Array],
    layout: ModelLayout,
    parameter_names: Collection[str],
) -> dict[str, Array]:
    ranks = [first_rank] + [
        _select_model_tensors(path, *export_file.read_export(path, rank), arrays)
        for rank in range(1, len(info.checksums))
    ]
    shards = {name: [tensors.pop(name) for tensors in ranks] for name in arrays}
    shardings = layout.find_shardings(info.inputs) or _infer_shardings(path, shards, arrays)
    joined = {}
    for name, array in arrays.items():
        sharding, tensor_shards = shardings.get(strip_wrappers(name), Sharding()), shards.pop(name)
        joined[name], joined_ranks = join_shards(name, tensor_shards, sharding, array)
        if name in parameter_names:  # Buffers, such as BatchNorm statistics, differ among replicas.
            check_replicas(name, tensor_shards, joined_ranks)
    return joined


def _infer_shardings(
    path: Path | str, shards: Mapping[str, list[Array]], arrays: Mapping[str, Array]
) -> dict[str, Sharding]:
    """For an export that records no sharding, accept only the splits of one mesh dimension."""
    shardings = {strip_wrappers(n): infer_sharding(shards[n], array) for n, array in arrays.items()}
    counts = sorted({len(sharding.ranks) for sharding in shardings.values()} - {1})
    if len(counts) > 1:
        raise ConfigurationError(
            f"export {path} records no sharding of this model, and its tensors have {counts} "
            "shards, so their order is unknown; load it into a model with the job's sharding"
        )
    if counts and any(counts[0] % divisor == 0 for divisor in range(2, counts[0])):
        logger.warning(
            "export %s records no sharding, so its shards are joined in rank order; if its job "
            "combined fully_shard with tensor parallelism, load it into a model with that sharding",
            path,
        )
    return shardings
