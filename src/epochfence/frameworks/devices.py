"""Accelerate chooses a device by LOCAL_RANK, which is equal in all groups of a launcher."""

from typing import Any

from epochfence.torch.device.selection import select_device


def assign_member_device(*states: Any) -> None:
    """Give this member's device to those of Accelerate's state objects that use an accelerator."""
    for state in states:
        if state.device.type != "cpu":
            state.device = select_device()
