"""Assembles one rank's tensors from the ranks of an export with another sharding."""

from collections.abc import Mapping
from pathlib import Path

import numpy as np
import xxhash
from torch import Tensor

from epochfence.checkpoint.file import read_export
from epochfence.checkpoint.info import ExportInfo
from epochfence.errors import ConfigurationError
from epochfence.state.memory import Array
from epochfence.torch.model.parameters import MODEL_PREFIX, strip_wrappers
from epochfence.torch.parallel.layout_inputs import ModelLayout
from epochfence.torch.parallel.sharding import (
    Sharding,
    infer_sharding,
    locate_local_shard,
    locate_shard,
)


class TensorAssembly:
    """Collects the parts of the exported shards that lie in this rank's shard."""

    def __init__(
        self,
        name: str,
        template: Array,
        owner: tuple[str, Tensor] | None,
        *,
        has_equal_replicas: bool,
    ) -> None:
        """`owner` is the model's tensor whose sharding this one shares."""
        self.name, self.owner_name = name, owner[0] if owner else ""
        self.array = np.empty_like(template)
        self.shape = tuple(owner[1].shape) if owner else template.shape
        self._bounds = locate_local_shard(name, owner[1]) if owner else [*map(range, self.shape)]
        self._has_equal_replicas = has_equal_replicas
        self.first_rank: int | None = None
        self._joined_digests: dict[int, int] = {}
        self._replica_digests: dict[int, int] = {}

    def add_shard(self, rank: int, shard: Array, sharding: Sharding) -> None:
        """Call this in ascending order of `rank`."""
        if self.first_rank is None:
            self.first_rank = rank
        bounds = locate_shard(self.name, sharding, self.shape, rank - self.first_rank)
        if self._has_equal_replicas and shard.size:
            digests = self._replica_digests if bounds is None else self._joined_digests
            digests[rank] = xxhash.xxh3_64_intdigest(shard.tobytes())
        if bounds is None:
            return
        if (shard.shape, shard.dtype) != (shape := tuple(map(len, bounds)), self.array.dtype):
            subject = f"the shard of rank {rank} of tensor" if shape != self.shape else "tensor"
            raise ConfigurationError(
                f"{subject} {self.name!r} is {shard.dtype}{list(shard.shape)} in the export, "
                f"but {self.array.dtype}{list(shape)} in the model"
            )
        overlap = [
            range(max(own.start, other.start), min(own.stop, other.stop))
            for own, other in zip(self._bounds, bounds, strict=True)
        ]
        if all(overlap):
            self.array[_create_index(overlap, self._bounds)] = shard[_create_index(overlap, bounds)]

    def check_replicas(self) -> None:
        """Raise if a rank holds values that the join has left out, as another stage does."""
        for rank, digest in self._replica_digests.items():
            if digest not in self._joined_digests.values():
                raise ConfigurationError(
                    f"tensor {self.name!r} of rank {rank} in the export is no replica of that of "
                    f"ranks {list(self._joined_digests)}, so one model cannot hold both; load each "
                    "rank with rank="
                )


def _create_index(overlap: list[range], bounds: list[range]) -> tuple[slice, ...]:
    return tuple(
        slice(part.start - whole.start, part.stop - whole.start)
        for part, whole in zip(overlap, bounds, strict=True)
    )


def read_tensors(path: Path | str, rank: int, prefix: str) -> dict[str, Array]:
    views, _ = read_export(path, rank)
    return {strip_wrappers(name): view for name, view in views.items() if name.startswith(prefix)}


def create_absence_error(name: str, location: str, info: ExportInfo) -> ConfigurationError:
    advice = "; if the ranks are pipeline stages, load each with rank="
    return ConfigurationError(
        f"tensor {name!r} is absent in {location}{advice if info.checksums[1:] else ''}"
    )


def assemble_tensors(
    path: Path | str,
    info: ExportInfo,
    layout: ModelLayout,
    assemblies: Mapping[str, TensorAssembly],
    prefix: str,
) -> None:
    """Fill `assemblies` from the tensors with `prefix`, with one file in memory at a time."""
    is_recorded = layout.is_recorded(info.inputs)
    inferred = None if is_recorded else _infer_shardings(path, info, layout, assemblies)
    for rank in range(len(info.checksums)):
        shards = read_tensors(path, rank, prefix)
        if unexpected := shards.keys() - assemblies.keys():
            raise create_absence_error(min(unexpected), "the model", info)
        if not prefix and (missing := assemblies.keys() - shards.keys()):
            raise create_absence_error(min(missing), f"rank {rank} of export {path}", info)
        shardings = layout.find_shardings(info.inputs, shards) if inferred is None else inferred
        while shards:
            assembly = assemblies[name := next(iter(shards))]
            sharding = shardings.get(assembly.owner_name, Sharding())
            assembly.add_shard(rank, shards.pop(name), sharding)
    for name, assembly in assemblies.items():
        if assembly.first_rank is None:
            raise create_absence_error(name, f"export {path}", info)
        assembly.check_replicas()


def _infer_shardings(
    path: Path | str,
    info: ExportInfo,
    layout: ModelLayout,
    assemblies: Mapping[str, TensorAssembly],
) -> dict[str, Sharding]:
    """For an export that records no sharding, accept only the splits of one mesh dimension."""
    shapes: dict[str, list[tuple[int, ...]]] = {}
    for rank in range(len(info.checksums) if info.checksums[1:] else 0):
        for name, shard in read_tensors(path, rank, MODEL_PREFIX).items():
            shapes.setdefault(name, []).append(shard.shape)
    shardings = {
        name: infer_sharding(shapes[name], assemblies[name].shape)
        for name in shapes.keys() & assemblies.keys()
    }
    counts = sorted({len(sharding.ranks) for sharding in shardings.values()} - {1})
    # Two mesh dimensions may split one axis, and then interleave their shards.
    may_be_interleaved = any(n % divisor == 0 for n in counts for divisor in range(2, n)) and all(
        id(layout.tensors[name]) in layout.tensor_parallel_ids and placement.axis == 0
        for name, sharding in shardings.items()
        for placement in sharding.placements
    )
    if len(counts) > 1 or may_be_interleaved:
        raise ConfigurationError(
            f"export {path} records no sharding of this model, and its tensors have {counts} "
            "shards, so their order is unknown; load it into a model with the job's sharding"
        )
    return shardings
