"""Accelerate chooses a device by LOCAL_RANK, which is equal in all groups of a launcher."""

import os
from typing import Any

import torch

from epochfence.torch.device.selection import LOCAL_INDEX_VARIABLE, select_device


def export_device_index() -> None:
    """Call this before Accelerate initializes, which opens a context on device LOCAL_RANK."""
    local_index = os.environ.get(LOCAL_INDEX_VARIABLE, "")
    is_launched = local_index.isdecimal() and "LOCAL_RANK" in os.environ
    if is_launched and (device_count := torch.accelerator.device_count()):
        os.environ["LOCAL_RANK"] = str(int(local_index) % device_count)


def assign_member_device(*states: Any) -> None:
    """Give this member's device to those of Accelerate's state objects that use an accelerator."""
    for state in states:
        if state.device.type != "cpu":
            state.device = select_device()
