"""A fault-tolerant torchtitan Trainer. Needs the `torchtitan` extra."""

import importlib.metadata
import importlib.util

from epochfence.errors import ConfigurationError

_SUPPORTED_VERSION = "0.2.2"

if importlib.util.find_spec("torchtitan") is None:
    raise ModuleNotFoundError(
        "epochfence.torchtitan needs epochfence with the [torchtitan] extra", name="torchtitan"
    )
if (_version := importlib.metadata.version("torchtitan")) != _SUPPORTED_VERSION:
    raise ConfigurationError(
        f"torchtitan {_version} is installed, but epochfence.torchtitan extends the Trainer of "
        f"{_SUPPORTED_VERSION}; install epochfence with the [torchtitan] extra"
    )

from epochfence.torchtitan.export import load_weights  # noqa: E402
from epochfence.torchtitan.trainer import Trainer  # noqa: E402

__all__ = ["Trainer", "load_weights"]
