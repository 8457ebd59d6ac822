"""Which device a member uses."""

import os
from collections.abc import Mapping
from functools import cache
from typing import Any

import torch
from torch import Tensor

from epochfence.errors import ConfigurationError

LOCAL_INDEX_VARIABLE = "EPOCHFENCE_LOCAL_INDEX"


def select_device() -> torch.device:
    """Return this member's accelerator and make it the current one, or return the CPU.

    Members share devices only if their machine has more members than devices.
    """
    accelerator = torch.accelerator.current_accelerator(check_available=True)
    if accelerator is None:
        return torch.device("cpu")
    local_index = os.environ.get(LOCAL_INDEX_VARIABLE) or os.environ.get("LOCAL_RANK") or "0"
    if not local_index.isdecimal():
        raise ConfigurationError(f"{LOCAL_INDEX_VARIABLE} or LOCAL_RANK is {local_index!r}")
    index = int(local_index) % torch.accelerator.device_count()
    torch.accelerator.set_device_index(index)
    return torch.device(accelerator.type, index)


@cache
def _get_accelerator_module(accelerator: torch.device) -> Any:
    return torch.get_device_module(accelerator)


def find_active_module() -> tuple[str, Any] | None:
    """Return the accelerator's type and its module of torch, if this process has initialized it.

    A program that computes on the CPU thus opens no device, and neither does a forked worker.
    """
    if (accelerator := torch.accelerator.current_accelerator()) is None:
        return None
    module = _get_accelerator_module(accelerator)
    is_active = getattr(module, "is_initialized", module.is_available)()
    return (accelerator.type, module) if is_active else None


def find_device(tensors: Mapping[str, Tensor]) -> torch.device:
    """Return the device of `tensors`, and raise ConfigurationError if they have several."""
    names = {tensor.device: name for name, tensor in tensors.items()}
    if len(names) > 1:
        (first, first_name), (second, second_name), *_ = names.items()
        raise ConfigurationError(
            f"parameter {first_name!r} is on {first}, but {second_name!r} is on {second}; a rank "
            "keeps its parameters on one device, so move the model there or use more ranks"
        )
    return next(iter(names), torch.device("cpu"))


def validate_member_device(device: torch.device) -> None:
    """Refuse a device that the program has chosen by LOCAL_RANK, which is equal in all groups."""
    local_index, local_rank = map(os.environ.get, (LOCAL_INDEX_VARIABLE, "LOCAL_RANK"))
    if (
        local_index
        and local_index.isdecimal()
        and str(device.index) == local_rank != local_index
        and int(local_index) < torch.accelerator.device_count()
    ):
        raise ConfigurationError(
            f"the model is on {device}, which belongs to another member of this machine, while "
            f"device {local_index} is this member's; use epochfence.torch.select_device()"
        )


def describe_device(device: torch.device) -> str:
    get_name = getattr(torch.get_device_module(device), "get_device_name", None)
    return f"{device.type} {get_name(device.index)}" if get_name else device.type
