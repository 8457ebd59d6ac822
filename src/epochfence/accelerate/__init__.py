"""A fault-tolerant Accelerator. Needs the `accelerate` extra."""

import importlib.util

if importlib.util.find_spec("accelerate") is None:
    raise ModuleNotFoundError(
        "epochfence.accelerate needs epochfence with the [accelerate] extra",
        name="accelerate",
    )

from epochfence.accelerate.accelerator import Accelerator
from epochfence.frameworks.devices import export_device_index

export_device_index()

__all__ = ["Accelerator"]
