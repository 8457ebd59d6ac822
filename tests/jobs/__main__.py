"""Runs a Trainer subclass: `python -m jobs DIRECTORY MODULE CLASS ATTRIBUTES_JSON`."""

import importlib
import json
import logging
import sys
from pathlib import Path

directory, module_name, class_name, attributes = sys.argv[1:]
logging.basicConfig(level=logging.INFO, format="%(created).3f %(name)s %(message)s")
trainer_class = getattr(importlib.import_module(module_name), class_name)
trainer_class(Path(directory), **json.loads(attributes)).run()
