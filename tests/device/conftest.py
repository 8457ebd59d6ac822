"""The tests run on the machine's accelerator, or on the emulated device if it has none.

Registering that device changes torch for a whole process, so only child processes do it.
"""

import importlib.util

from launcher.commands import workspace

__all__ = ["workspace"]

collect_ignore_glob = [] if importlib.util.find_spec("torch") else ["*.py"]
if not all(map(importlib.util.find_spec, ("accelerate", "lightning", "transformers"))):
    collect_ignore_glob.append("test_device_frameworks.py")
