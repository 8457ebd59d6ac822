"""A fault-tolerant strategy for Lightning. Needs the `lightning` extra."""

import importlib.util

if importlib.util.find_spec("lightning") is None:
    raise ModuleNotFoundError(
        "epochfence.lightning needs epochfence with the [lightning] extra",
        name="lightning",
    )

from epochfence.lightning.strategy import EpochfenceStrategy

__all__ = ["EpochfenceStrategy"]
