"""On a device, DTensor's tracker gives each shard its own offset into the default generator."""

from torch import Tensor, nn

from epochfence.torch.tensors import is_distributed


def create_generator_tracker(model: nn.Module) -> None:
    """Precede DTensor, whose first random operator would copy rank 0's generator to all ranks.

    That would replace the seed of a batch or a shard, once in each process.
    """
    if parameters := [p for p in model.parameters() if is_distributed(p) and not p.is_cpu]:
        from torch.distributed.tensor import _random

        mesh = parameters[0].device_mesh
        if _random._rng_tracker is None and _random.is_rng_supported_mesh(mesh):
            _random._rng_tracker = _random.OffsetBasedRNGTracker(mesh, run_state_sync=False)


def has_shard_offsets(tensor: object) -> bool:
    """Return whether equal generator states give the shards of `tensor` different numbers."""
    if not (isinstance(tensor, Tensor) and is_distributed(tensor)) or tensor.is_cpu:
        return False
    from torch.distributed.tensor import _random

    return _random._rng_tracker is not None and _random._rng_tracker.distribute_region_enabled
