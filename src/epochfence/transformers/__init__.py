"""A fault-tolerant Hugging Face Trainer. Needs the `transformers` extra."""

import importlib.util

if importlib.util.find_spec("transformers") is None:
    raise ModuleNotFoundError(
        "epochfence.transformers needs epochfence with the [transformers] extra",
        name="transformers",
    )

from epochfence.frameworks.devices import export_device_index
from epochfence.transformers.preparation import install_preparation_locks
from epochfence.transformers.trainer import Trainer

export_device_index()
install_preparation_locks()

__all__ = ["Trainer"]
