"""Fault-tolerant training of a PyTorch model. Needs the `torch` extra."""

import importlib.util

if importlib.util.find_spec("torch") is None:
    raise ModuleNotFoundError(
        "epochfence.torch needs PyTorch; install torch, or epochfence with the [torch] extra",
        name="torch",
    )

import atexit

from epochfence.torch.data.loader import BatchLoader
from epochfence.torch.data.token_dataset import TokenDataset
from epochfence.torch.device.selection import select_device
from epochfence.torch.diloco.wrapper import DiLoCo, LocalStep
from epochfence.torch.export import load_export
from epochfence.torch.parallel.gloo_threads import wait_for_gloo_workers
from epochfence.torch.replica import Replica

__all__ = [
    "BatchLoader",
    "DiLoCo",
    "LocalStep",
    "Replica",
    "TokenDataset",
    "load_export",
    "select_device",
]

atexit.register(wait_for_gloo_workers)
