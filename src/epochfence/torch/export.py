"""Loads the output of `epochfence export` into a model."""

from collections.abc import Mapping
from pathlib import Path

import numpy as np
import torch.distributed
from torch import nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from epochfence.errors import ConfigurationError
from epochfence.healing import export_file
from epochfence.healing.export_file import ExportInfo
from epochfence.state.memory import Array
from epochfence.torch.buffers import ModelBuffers
from epochfence.torch.parameters import MODEL_PREFIX, ModelParameters, unwrap_model
from epochfence.torch.tensors import is_distributed
from epochfence.torch.training_state import TrainingState

_WRAPPER_ATTRIBUTES = ("_orig_mod", "_checkpoint_wrapped_module")
"""torch.compile and checkpoint_wrapper insert these into the tensor names of a submodule."""


def load_export(
    path: Path | str,
    model: nn.Module,
    optimizer: Optimizer | None = None,
    scheduler: LRScheduler | None = None,
) -> ExportInfo:
    """Verify the export in directory `path` and load it. Call this before creating a Replica.

    With `optimizer`, or with a sharded model, the sharding must be the job's. A plain model alone
    takes the joined shards of all ranks.
    """
    parameters = ModelParameters(unwrap_model(model))
    is_sharded = any(map(is_distributed, parameters.named.values()))
    rank = torch.distributed.get_rank() if is_sharded else 0
    if optimizer is not None:
        state = TrainingState(model, optimizer, scheduler)
        info = export_file.load_export(path, rank, state.arrays)
        state.load_objects()
        return info
    if scheduler is not None:
        raise ConfigurationError("load_export needs the optimizer to load a scheduler")

    buffers = ModelBuffers(unwrap_model(model))
    arrays = parameters.arrays | buffers.arrays
    first, info = _read_model_tensors(path, rank, arrays)
    ranks = [first]
    if not is_sharded and any(first[name].shape != arrays[name].shape for name in arrays):
        ranks += [_read_model_tensors(path, r, arrays)[0] for r in range(1, len(info.checksums))]
    joined = {
        name: _join_shards(name, [tensors.pop(name) for tensors in ranks], array)
        for name, array in arrays.items()
    }
    for name, array in arrays.items():
        array[...] = joined[name]
    buffers.load_buffers()
    return info


def _read_model_tensors(
    path: Path | str, rank: int, expected: Mapping[str, Array]
) -> tuple[dict[str, Array], ExportInfo]:
    views, info = export_file.read_export(path, rank)
    exported = {_strip_wrappers(n): v for n, v in views.items() if n.startswith(MODEL_PREFIX)}
    if unmatched := exported.keys() ^ set(map(_strip_wrappers, expected)):
        name = min(unmatched)
        location = "the model" if name in exported else f"export {path}"
        raise ConfigurationError(f"tensor {name!r} is absent in {location}")
    tensors = {name: exported[_strip_wrappers(name)] for name in expected}
    if len(info.checksums) > 1:
        # Copies, so that the optimizer state in the same allocation is freed before the next rank.
        tensors = {name: view.copy() for name, view in tensors.items()}
    return tensors, info


def _strip_wrappers(name: str) -> str:
    return ".".join(part for part in name.split(".") if part not in _WRAPPER_ATTRIBUTES)


def _join_shards(name: str, shards: list[Array], destination: Array) -> Array:
    joined = shards[0]
    if joined.ndim == destination.ndim and joined.shape != destination.shape:
        axis = int(np.argmax(np.not_equal(joined.shape, destination.shape)))
        # Later ranks repeat the shards if the mesh has a replicated dimension.
        totals = np.cumsum([shard.shape[axis] for shard in shards])
        shard_count = np.searchsorted(totals, destination.shape[axis]) + 1
        joined = np.concatenate(shards[:shard_count], axis)
    if (joined.shape, joined.dtype) != (destination.shape, destination.dtype):
        raise ConfigurationError(
            f"tensor {name!r} is {joined.dtype}{list(joined.shape)} in the export, "
            f"but {destination.dtype}{list(destination.shape)} in the model"
        )
    return joined
