import importlib.util

PACKAGES = ("accelerate", "lightning", "peft", "transformers")
collect_ignore_glob = [] if all(map(importlib.util.find_spec, PACKAGES)) else ["*.py"]
