"""The decisions that all ranks of a group make together."""

from collections.abc import Sequence

import torch
import torch.distributed


def get_group_size() -> int:
    return torch.distributed.get_world_size() if torch.distributed.is_initialized() else 1


def reduce_maxima(values: Sequence[int], device: torch.device) -> list[int]:
    """Return the maximum of each value over the ranks of this group."""
    if not values or get_group_size() == 1:
        return list(values)
    tensor = torch.tensor(values, dtype=torch.int64, device=device)
    torch.distributed.all_reduce(tensor, torch.distributed.ReduceOp.MAX)
    return tensor.tolist()
