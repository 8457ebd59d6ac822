"""How the ranks of a group split a tensor, computed without a process group."""

import math
from collections.abc import Sequence

import numpy as np
from torch import Tensor

from epochfence.errors import ConfigurationError
from epochfence.protocol.records import Record
from epochfence.torch.tensors import is_distributed


class Placement(Record, frozen=True, array_like=True):
    kind: str
    """Shard, also for a strided one, or else the name of the placement's class."""
    axis: int = 0
    split_factor: int = 1


class Sharding(Record, frozen=True):
    mesh_shape: tuple[int, ...] = ()
    ranks: tuple[int, ...] = (0,)
    """The mesh in row-major order, less its lowest rank, so that sibling meshes are equal."""
    placements: tuple[Placement, ...] = ()


def describe_sharding(tensor: Tensor) -> Sharding:
    if not is_distributed(tensor):
        return Sharding()
    mesh = tensor.device_mesh.mesh
    placements = tuple(
        Placement(
            "Shard" if hasattr(placement, "dim") else type(placement).__name__,
            getattr(placement, "dim", 0) % max(1, tensor.ndim),
            int(getattr(placement, "split_factor", 1)),
        )
        for placement in tensor.placements
    )
    return Sharding(tuple(mesh.shape), tuple((mesh - mesh.min()).flatten().tolist()), placements)


def _order_splits(name: str, sharding: Sharding) -> list[int]:
    """Return the mesh dimensions that split the tensor, in the order in which they do."""
    placements, order = sharding.placements, list[int]()
    for dimension, placement in reversed(list(enumerate(placements))):
        later_sizes = [
            sharding.mesh_shape[d] for d in order if placements[d].axis == placement.axis
        ]
        is_shard = placement.kind == "Shard"
        if is_shard and placement.split_factor == 1:
            order.insert(0, dimension)
        elif is_shard and placement.split_factor == math.prod(later_sizes):
            # fully_shard splits what tensor parallelism, a later mesh dimension, has split first.
            order.append(dimension)
        elif placement.kind != "Replicate":
            raise ConfigurationError(
                f"tensor {name!r} has {placement}, whose shards cannot be joined or split; "
                "load it into a model with the job's sharding"
            )
    return order


def _compute_bounds(
    name: str, sharding: Sharding, shape: Sequence[int], coordinate: Sequence[int]
) -> list[range]:
    bounds = list(map(range, shape))
    for dimension in _order_splits(name, sharding):
        axis = sharding.placements[dimension].axis
        length = -(-len(bounds[axis]) // sharding.mesh_shape[dimension])  # As in torch.chunk.
        start = length * coordinate[dimension]
        bounds[axis] = bounds[axis][start : start + length]
    return bounds


def locate_shard(
    name: str, sharding: Sharding, shape: Sequence[int], rank_offset: int
) -> list[range] | None:
    """Return the indexes per axis that a rank holds, or None if it has a replica of another's."""
    coordinates = dict(zip(sharding.ranks, np.ndindex(sharding.mesh_shape), strict=True))
    if (coordinate := coordinates.get(rank_offset)) is None:
        return None
    order = _order_splits(name, sharding)
    if any(index for dimension, index in enumerate(coordinate) if dimension not in order):
        return None
    return _compute_bounds(name, sharding, shape, coordinate)


def locate_local_shard(name: str, tensor: Tensor) -> list[range]:
    coordinate = tensor.device_mesh.get_coordinate() if is_distributed(tensor) else None
    return _compute_bounds(name, describe_sharding(tensor), tensor.shape, coordinate or ())


def infer_sharding(shapes: Sequence[tuple[int, ...]], full_shape: tuple[int, ...]) -> Sharding:
    """Return the split along one axis, over the first ranks, that gives `full_shape`."""
    if shapes[0] == full_shape or len(shapes[0]) != len(full_shape):
        return Sharding()
    axis = int(np.argmax(np.not_equal(shapes[0], full_shape)))
    totals = np.cumsum([shape[axis] for shape in shapes])
    count = int(np.searchsorted(totals, full_shape[axis], side="right"))
    if count < 2:
        return Sharding()
    return Sharding((count,), tuple(range(count)), (Placement("Shard", axis),))
