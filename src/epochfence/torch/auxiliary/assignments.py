"""The numbers in `param_groups` and the schedulers."""

from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
import torch

from epochfence.torch.auxiliary.loaded_values import ScalarAddress
from epochfence.torch.auxiliary.scheduler_arguments import ASSIGNABLE_ARGUMENTS, list_schedulers
from epochfence.torch.optim.optimizers import Optimizers

SCALAR_TYPES = (bool, int, float)


class ScalarPath(NamedTuple):
    group_index: int
    key: str
    item_index: int | None = None
    scheduler_name: str | None = None
    """If set, `key` is an attribute, and `group_index` an index into `list_schedulers`."""

    def get_options(self, optimizer: Optimizers, scheduler: object) -> dict[str, Any]:
        if self.scheduler_name is None:
            return optimizer.param_groups[self.group_index]
        attributes: dict[str, Any] = vars(list_schedulers(scheduler)[self.group_index])
        return attributes

    def get_address(self, optimizer: Optimizers, scheduler: object) -> ScalarAddress:
        """Unlike the path, the address does not depend on the order of the schedulers."""
        return id(self.get_options(optimizer, scheduler)), self.key, self.item_index

    def __str__(self) -> str:
        if self.scheduler_name is not None:
            return f"{self.key} of {self.scheduler_name} (scheduler {self.group_index})"
        suffix = "" if self.item_index is None else f"[{self.item_index}]"
        return f"param_groups[{self.group_index}][{self.key!r}]{suffix}"


def read_scalars(optimizer: Optimizers, scheduler: object) -> dict[ScalarPath, float]:
    """Return the scheduler's assignable numbers, and those in `param_groups`, also if nested."""
    scalars: dict[ScalarPath, float] = {}
    for group_index, group in enumerate(optimizer.param_groups):
        for key in sorted(group.keys() - {"params", "param_names"}, key=str):
            option = group[key]
            items: Any = enumerate(option) if isinstance(option, list | tuple) else [(None, option)]
            for item_index, item in items:
                is_tensor = isinstance(item, torch.Tensor) and item.numel() == 1
                value = item.item() if is_tensor or isinstance(item, np.generic) else item
                if type(value) in SCALAR_TYPES:
                    scalars[ScalarPath(group_index, key, item_index)] = value
    for index, child in enumerate(list_schedulers(scheduler)):
        for key in sorted(ASSIGNABLE_ARGUMENTS.intersection(getattr(child, "__dict__", ()))):
            if type(value := getattr(child, key)) in SCALAR_TYPES:
                scalars[ScalarPath(index, key, None, type(child).__name__)] = value
    return scalars


def write_scalars(
    optimizer: Optimizers, scheduler: object, scalars: Mapping[ScalarPath, float]
) -> None:
    """Fill tensors in place, as torch's schedulers do, and rebind the other options."""
    for path, value in scalars.items():
        group, key, item_index = path.get_options(optimizer, scheduler), path.key, path.item_index
        items = [group[key]] if item_index is None else list(group[key])
        previous = items[item_index or 0]
        is_tensor = isinstance(previous, torch.Tensor)
        items[item_index or 0] = previous.fill_(value) if is_tensor else value
        group[key] = items[0] if item_index is None else type(group[key])(items)
