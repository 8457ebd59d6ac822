"""Lets the ranks of a group agree on repeating a computation that may run collectives."""

from typing import TYPE_CHECKING, Any

import torch
from torch import distributed, nn

from epochfence.torch.parallel.parallelism import list_process_groups

if TYPE_CHECKING:
    from torch.distributed.device_mesh import DeviceMesh


class RankVotes:
    def __init__(
        self, group_size: int, model: nn.Module, pipeline_mesh: "DeviceMesh | None"
    ) -> None:
        self._process_groups: list[Any] = []
        if group_size == 1 or not distributed.is_initialized():
            return
        if distributed.get_world_size() == group_size:
            self._process_groups = [None]  # Holding the default group would delay its destruction.
            return
        wrappers = (
            m for m in model.modules() if isinstance(m, nn.parallel.DistributedDataParallel)
        )
        self._process_groups = [*list_process_groups(model), *(w.process_group for w in wrappers)]
        if pipeline_mesh is not None:
            self._process_groups.append(pipeline_mesh.get_group())

    def combine_flags(self, *flags: bool) -> list[bool]:
        """Return for each flag whether any rank of the group has set it."""
        values = list(flags)
        for group in self._process_groups:
            has_cpu_backend = "cpu:" in distributed.get_backend_config(group)
            device = "cpu" if has_cpu_backend else torch.accelerator.current_accelerator()
            tensor = torch.tensor(values, dtype=torch.int32, device=device)
            distributed.all_reduce(tensor, distributed.ReduceOp.MAX, group)
            values = list(map(bool, tensor.tolist()))
        return values
