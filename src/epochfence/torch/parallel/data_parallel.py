"""Which ranks of a group get different samples."""

import re
import sys
from dataclasses import dataclass
from typing import TYPE_CHECKING

import torch.distributed
from torch import nn

from epochfence.errors import ConfigurationError
from epochfence.torch.parallel.deferred_reductions import list_parameter_groups

if TYPE_CHECKING:
    from torch.distributed.device_mesh import DeviceMesh

_DATA_WORDS = frozenset({"dp", "ddp", "fsdp", "hsdp", "data", "batch", "replicate", "shard"})
_CONTEXT_WORDS = frozenset({"cp", "context", "sp", "seq", "sequence", "ring", "ulysses"})
"""The ranks of such a mesh dimension split each sequence, and so need the same samples."""


@dataclass(frozen=True)
class DataPartition:
    """This rank reads part `index` of the `count` parts of each batch."""

    index: int
    count: int


def _get_mesh_ranks(mesh: "DeviceMesh") -> tuple[int, ...]:
    return tuple(sorted(mesh.mesh.flatten().tolist()))


def _has_word(dimension_name: str, words: frozenset[str]) -> bool:
    return not words.isdisjoint(re.findall("[a-z]+", dimension_name.lower()))


def _find_data_ranks(mesh: "DeviceMesh") -> tuple[int, ...]:
    """Return the ranks of a fully_shard mesh that differ from this one only in data dimensions."""
    if not (names := mesh.mesh_dim_names):
        return _get_mesh_ranks(mesh)
    indexes: list[int | slice] = []
    is_ambiguous = False
    for name, size, index in zip(names, mesh.shape, mesh.get_coordinate() or (), strict=True):
        is_data = _has_word(name, _DATA_WORDS)
        is_ambiguous |= size > 1 and is_data == _has_word(name, _CONTEXT_WORDS)
        indexes.append(slice(None) if is_data else index)
    ranks = set(mesh.mesh[tuple(indexes)].flatten().tolist())
    # A flattened dimension may include a context dimension of the root mesh.
    root = mesh._get_root_mesh()
    for name in root.mesh_dim_names or ():
        if _has_word(name, _CONTEXT_WORDS):
            is_ambiguous |= len(ranks.intersection(_get_mesh_ranks(root[name]))) > 1
    if is_ambiguous:
        raise ConfigurationError(
            f"fully_shard uses the mesh dimensions {names}, whose names do not say which ranks "
            "need different samples; pass data_mesh=, the mesh of the ranks that split a batch"
        )
    return tuple(sorted(ranks))


def _find_averaging_ranks(model: nn.Module) -> set[tuple[int, ...]]:
    """Return each set of data ranks over which fully_shard or DDP averages gradients."""
    fsdp = sys.modules.get("torch.distributed.fsdp")
    rank_sets = set()
    for module in model.modules():
        if isinstance(module, nn.parallel.DistributedDataParallel):
            ranks = torch.distributed.get_process_group_ranks(module.process_group)
            rank_sets.add(tuple(sorted(ranks)))
        elif fsdp and isinstance(module, fsdp.FSDPModule):
            # A DTensor does not tell the mesh dimensions of FSDP from the tensor-parallel ones.
            groups = list_parameter_groups(module)
            rank_sets.update(_find_data_ranks(group.mesh_info.mesh) for group in groups)
    return rank_sets


def find_data_partition(
    model: nn.Module, group_size: int, data_mesh: "DeviceMesh | None"
) -> DataPartition:
    """Data ranks split a batch. Context- and tensor-parallel ranks and stages share a part."""
    rank_sets = _find_averaging_ranks(model) if data_mesh is None else {_get_mesh_ranks(data_mesh)}
    if group_size == 1 or not rank_sets:
        return DataPartition(0, 1)
    ranks, rank = max(sorted(rank_sets), key=len), torch.distributed.get_rank()
    if not all(set(other) <= set(ranks) for other in rank_sets):
        raise ConfigurationError(
            f"the model averages gradients over the ranks {sorted(rank_sets)}, none of which "
            "includes the others; pass data_mesh=, the mesh of the ranks that split a batch"
        )
    if rank not in ranks or group_size % len(ranks):
        raise ConfigurationError(
            f"the data-parallel ranks {list(ranks)} must include rank {rank}, and their number "
            f"must divide group_size={group_size}"
        )
    return DataPartition(ranks.index(rank), len(ranks))
