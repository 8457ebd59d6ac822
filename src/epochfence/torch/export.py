"""Loads the output of `epochfence export` into a model."""

import logging
from collections.abc import Mapping, Sequence
from pathlib import Path

import torch.distributed
from torch import nn
from torch.optim.lr_scheduler import LRScheduler

from epochfence.checkpoint import file as export_file
from epochfence.checkpoint.info import ExportInfo
from epochfence.checkpoint.loaded import record_loaded_export
from epochfence.errors import ConfigurationError
from epochfence.protocol.inputs import describe_conflicts, find_conflicts
from epochfence.streams.table import get_table_bytes
from epochfence.torch.auxiliary.assignments import read_scalars
from epochfence.torch.auxiliary.loaded_values import (
    LoadedValues,
    ReplacedScalar,
    ScalarAddress,
    record_loaded_values,
    take_loaded_values,
)
from epochfence.torch.device.mirror import create_state_arrays
from epochfence.torch.model.buffers import ModelBuffers
from epochfence.torch.model.parameters import (
    MODEL_PREFIX,
    ModelParameters,
    strip_wrappers,
    unwrap_model,
)
from epochfence.torch.optim.optimizers import OptimizerArgument, Optimizers
from epochfence.torch.parallel.layout_inputs import ModelLayout
from epochfence.torch.parallel.resharding import (
    TensorAssembly,
    assemble_tensors,
    create_absence_error,
    read_tensors,
)
from epochfence.torch.tensors import is_distributed
from epochfence.torch.training_state import TrainingState
from epochfence.torch.update_format import REQUIRES_GRAD_KEY

logger = logging.getLogger(__name__)


def load_export(
    path: Path | str,
    model: nn.Module,
    optimizer: OptimizerArgument | None = None,
    scheduler: LRScheduler | Sequence[LRScheduler] | None = None,
    *,
    rank: int | None = None,
    state: Mapping[str, object] | None = None,
    optimizer_reserve_bytes: int = 0,
) -> ExportInfo:
    """Verify the export in directory `path` and load it. Call this before creating a Replica.

    The model may have another sharding and group size than the job's. Without `optimizer`, it may
    also comprise all of the job's pipeline stages. `rank` selects the state of one rank instead.
    """
    if (scheduler is not None or state) and optimizer is None:
        raise ConfigurationError("load_export needs the optimizer to load a scheduler or state")
    parameters, layout = ModelParameters(unwrap_model(model)), ModelLayout(model)
    inputs = layout.describe_inputs(optimizer)
    _, info = export_file.read_metadata(path, rank or 0)
    if optimizer is not None:
        export_file.require_whole_state(path, info)
    is_sharded = any(map(is_distributed, parameters.named.values()))
    if (
        rank is None
        # Replicated ranks that continue training need their own buffers and objects.
        and (is_sharded or (optimizer is not None and layout.is_recorded(info.inputs)))
        and torch.distributed.is_initialized()
        and torch.distributed.get_world_size() == len(info.checksums)
        and layout.may_equal(info.inputs)
    ):
        rank = torch.distributed.get_rank()
    if rank is None:
        inputs = {n: v for n, v in inputs.items() if n == layout.parameter_groups_name}
    _check_layout(path, inputs, info)
    owners = {name: name for name in layout.tensors}
    if optimizer is None:
        buffers = ModelBuffers(unwrap_model(model))
        arrays, mirror = create_state_arrays(parameters.tensors)
        arrays, prefix = arrays | buffers.arrays, MODEL_PREFIX
    else:
        training = TrainingState(
            model,
            optimizer,
            scheduler,
            objects=state,
            optimizer_reserve_bytes=optimizer_reserve_bytes,
        )
        arrays, prefix, constructed = training.arrays, "", _describe_options(optimizer)
        mirror = training.mirror
        constructed_scalars = _read_scalars_by_address(training)
        owners |= {
            strip_wrappers(name): MODEL_PREFIX + strip_wrappers(owner)
            for name, owner in training.find_state_owners().items()
        }
    names = {strip_wrappers(name): name for name in arrays}
    if rank is None:
        assemblies = {
            key: TensorAssembly(
                name,
                arrays[name],
                (owners[key], layout.tensors[owners[key]]) if key in owners else None,
                # Buffers, such as BatchNorm statistics, and metrics differ among replicas.
                has_equal_replicas=len(info.checksums) > 1
                and (name in parameters.tensors or name.startswith("optimizer.")),
            )
            for key, name in names.items()
        }
        assemble_tensors(path, info, layout, assemblies, prefix)
        views = {key: assembly.array for key, assembly in assemblies.items()}
    else:
        views = read_tensors(path, rank, prefix)
    if unmatched := views.keys() ^ names.keys():
        location = "the model" if min(unmatched) in views else f"export {path}"
        raise create_absence_error(min(unmatched), location, info)
    export_file.copy_tensors(path, rank or 0, {names[k]: v for k, v in views.items()}, arrays)
    if mirror is not None:
        mirror.load_device()
    if optimizer is None:
        buffers.load_buffers()
    else:
        training.load_objects()
        _check_state_names(path, state, training.auxiliary.list_saved_names())
        if layout.parameter_groups_name not in info.inputs:
            _check_group_order(path, constructed, _describe_options(optimizer))
        _record_values(path, training, constructed_scalars, info, rank or 0)
    record_loaded_export(info, model.modules())
    return info


def _read_scalars_by_address(training: TrainingState) -> dict[ScalarAddress, float]:
    owners = (training.optimizers, training.auxiliary.schedulers.saved)
    return {path.get_address(*owners): value for path, value in read_scalars(*owners).items()}


def _record_values(
    path: Path | str,
    training: TrainingState,
    constructed: Mapping[ScalarAddress, float | None],
    info: ExportInfo,
    rank: int,
) -> None:
    """Keep for the Replica what the export has replaced, and what no object of the program holds.

    The Replica also sets `requires_grad`, since it could never train a parameter frozen here.
    """
    earlier = take_loaded_values(training.optimizers).scalars
    constructed = {**constructed, **{key: each.constructed for key, each in earlier.items()}}
    scalars = {
        address: ReplacedScalar(constructed.get(address), value)
        for address, value in _read_scalars_by_address(training).items()
    }
    flags, name = training.decode_exported_flags(), f"{REQUIRES_GRAD_KEY}_rank_{rank}"
    if flags and training.describe_inputs(rank).get(name) != info.inputs.get(name):
        flags = {}
        logger.warning(
            "the job of export %s froze other parameters before it created its Replica than are "
            "frozen in load_export, so requires_grad keeps this program's values",
            path,
        )
    state = training.auxiliary
    cursor_table = get_table_bytes(state.get_cursor_memory()).tobytes()
    values = LoadedValues(scalars, state.program_values, flags, state.metrics, cursor_table)
    record_loaded_values(training.optimizers, values)


def _check_layout(path: Path | str, inputs: dict[str, str], info: ExportInfo) -> None:
    if names := find_conflicts(inputs, info.inputs):
        raise ConfigurationError(
            describe_conflicts(names, "this program", inputs, f"export {path}", info.inputs)
            + "; use the job's parameter groups in its order, and with rank= its sharding"
        )


def _check_state_names(
    path: Path | str, state: Mapping[str, object] | None, saved_names: list[str]
) -> None:
    if state is None and saved_names:
        raise ConfigurationError(
            f"export {path} has the objects {saved_names}; pass them in state=, or state={{}} to "
            "discard them"
        )
    if absent_names := set(state or ()).difference(saved_names):
        raise ConfigurationError(
            f"state[{min(absent_names)!r}] is absent in export {path}, which has {saved_names}; "
            "pass a new object to the Replica only"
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
