"""What can make `apply_update` give different bytes on two machines."""

import platform

import ml_dtypes
import numpy as np


def describe_environment() -> dict[str, str]:
    extensions = np.show_config("dicts").get("SIMD Extensions", {})
    return {
        "python": platform.python_version(),
        "numpy": np.__version__,
        "ml_dtypes": ml_dtypes.__version__,
        "machine": platform.machine(),
        "cpu_features": " ".join([*extensions.get("baseline", []), *extensions.get("found", [])]),
    }


def describe_differences(local: dict[str, str], source: dict[str, str]) -> str:
    """Return the local entries, and those in which the source differs."""
    differences = [
        f"{name} is {local.get(name, 'unset')} here and {source.get(name, 'unset')} on the source"
        for name in sorted(local.keys() | source.keys())
        if local.get(name) != source.get(name)
    ]
    entries = ", ".join(f"{name}={value}" for name, value in local.items())
    return f"Environment: {entries}. Differences: {'; '.join(differences) or 'none'}."
