"""Measures for how long a rank's forward pass waits for the weights that `fully_shard` gathers.

These waits make all ranks of a group take equally long, and the slow one waits least. Only host
time is measured, so the pool finds a slow accelerator by exchanging the group's machines instead.
"""

import sys
import time
from contextlib import ExitStack
from typing import Any

from torch import compiler, nn


class GatherWaitMeter:
    def __init__(self, model: nn.Module, resources: ExitStack) -> None:
        """The hooks surround that of FSDP, until `resources` is closed."""
        self._started_at = self._seconds = 0.0
        disable: Any = compiler.disable
        fsdp = sys.modules.get("torch.distributed.fsdp")
        for module in model.modules():
            if fsdp and isinstance(module, fsdp.FSDPModule):
                resources.enter_context(
                    module.register_forward_pre_hook(disable(self._start_wait), prepend=True)
                )
                resources.enter_context(module.register_forward_pre_hook(disable(self._end_wait)))

    def _start_wait(self, *_: object) -> None:
        self._started_at = time.monotonic()

    def _end_wait(self, *_: object) -> None:
        self._seconds += time.monotonic() - self._started_at

    def take_seconds(self) -> float:
        seconds, self._seconds = self._seconds, 0.0
        return seconds
