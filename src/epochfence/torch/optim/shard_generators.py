"""Gives each shard of a parameter its own random numbers in an update."""

from typing import Any

import torch
from torch import Tensor
from torch.optim import Optimizer
from torch.utils._python_dispatch import TorchDispatchMode

from epochfence.torch.checks.unsaved_state import list_storages
from epochfence.torch.determinism import derive_seed
from epochfence.torch.device.generators import fork_torch_generators, seed_torch_generators
from epochfence.torch.tensors import count_shards


def _locate_shard(tensor: Any) -> str:
    """Return a text that is equal on the ranks that hold replicas of this shard."""
    pairs = zip(tensor.device_mesh.get_coordinate(), tensor.placements, strict=True)
    return str([index for index, placement in pairs if not placement.is_replicate()])


def find_shard_addresses(optimizer: Optimizer) -> dict[int, str]:
    """Return the shard of each storage of a sharded parameter, its gradient or its state."""
    return {
        address: _locate_shard(parameter)
        for group in optimizer.param_groups
        for parameter in group["params"]
        if count_shards(parameter) > 1
        for address in list_storages([parameter, parameter.grad, optimizer.state.get(parameter)])
    }


class ShardGenerators(TorchDispatchMode):  # type: ignore[no-untyped-call]
    """Seeds each random operator whose first argument is a shard, such as `randn_like(p)`.

    Other draws stay equal on all ranks, since they may change a replicated tensor.
    """

    def __init__(self, shards: dict[int, str], seed: int) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._shards, self._seed, self._draw_count = shards, seed, 0

    def _find_shard(self, tensor: object) -> str | None:
        if isinstance(tensor, Tensor) and count_shards(tensor) > 1:
            return _locate_shard(tensor)
        return next(map(self._shards.get, list_storages(tensor)), None)

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        is_random = torch.Tag.nondeterministic_seeded in func.tags
        if not (is_random and args and (shard := self._find_shard(args[0]))):
            return func(*args, **kwargs or {})
        self._draw_count += 1
        with fork_torch_generators():
            seed_torch_generators(derive_seed(self._seed, self._draw_count, shard))
            return func(*args, **kwargs or {})


class CompilingShardGenerators(ShardGenerators):  # type: ignore[no-untyped-call]
    """Lets `torch.compile` run, whose kernels then draw the same numbers for all shards.

    The flat layout's update logs have the arithmetic of uncompiled steps, so it cannot use this.
    """

    @classmethod
    def ignore_compile_internals(cls) -> bool:
        return True
