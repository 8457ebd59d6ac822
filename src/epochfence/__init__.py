"""Membership and recovery for large synchronous training jobs."""

import importlib
from typing import TYPE_CHECKING

from epochfence.errors import (
    ConfigurationError,
    DeviceError,
    EpochfenceError,
    MemberReleased,
    RefusedError,
    ReplayMismatchError,
    StepRefusedError,
    StorageError,
)

if TYPE_CHECKING:
    from epochfence.member.replica import (
        GROUP_SUM_KEY,
        JobRollback,
        Replica,
        SavedStep,
        SparseGradient,
        Step,
    )
    from epochfence.streams.loader import StreamLoader

__all__ = [
    "GROUP_SUM_KEY",
    "ConfigurationError",
    "DeviceError",
    "EpochfenceError",
    "JobRollback",
    "MemberReleased",
    "RefusedError",
    "ReplayMismatchError",
    "Replica",
    "SavedStep",
    "SparseGradient",
    "Step",
    "StepRefusedError",
    "StorageError",
    "StreamLoader",
]


def __getattr__(name: str) -> object:
    # The service, the command line and the watchdog start faster without numpy.
    if name in __all__:
        module = "streams.loader" if name == "StreamLoader" else "member.replica"
        return getattr(importlib.import_module(f"epochfence.{module}"), name)
    raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
