"""Keeps a rank's local state in its data directory, from an exit until the next saved step."""

import logging
import os
import pickle
import sys
import zipfile
from pathlib import Path
from typing import Any

import torch

logger = logging.getLogger(__name__)
FILE_NAME = "diloco-local-state.pt"
FORMAT_VERSION = 1
_CONSEQUENCE = "a new process starts from the global weights and a new inner optimizer state"


def _find_state_classes(path: Path, packages: set[str]) -> list[Any]:
    """Return the classes of `packages` that the file names. No other code may run in a load."""
    names = (n.rpartition(".") for n in torch.serialization.get_unsafe_globals_in_checkpoint(path))
    values = (
        getattr(sys.modules.get(module), name, None)
        for module, _, name in names
        if module.partition(".")[0] in packages
    )
    return [value for value in values if isinstance(value, type)]


class LocalFile:
    def __init__(self, data_directory: Path, optimizer_types: set[type]) -> None:
        self._path = data_directory / FILE_NAME
        self._packages = {each.__module__.partition(".")[0] for each in optimizer_types} - {"torch"}

    def write_content(self, content: dict[str, Any]) -> None:
        temporary_path = self._path.with_suffix(".tmp")
        try:
            temporary_path.touch(0o600)
            with temporary_path.open("wb") as file:
                torch.save(content | {"format": FORMAT_VERSION}, file)
                file.flush()
                os.fsync(file.fileno())
            temporary_path.replace(self._path)
        except (OSError, RuntimeError, AttributeError, TypeError, pickle.PickleError) as error:
            logger.warning("cannot write %s, so %s: %s", self._path, _CONSEQUENCE, error)
            self.delete_file()

    def read_content(self) -> dict[str, Any] | None:
        """Return None unless the file is intact."""
        try:
            with zipfile.ZipFile(self._path) as archive:
                if name := archive.testzip():
                    raise ValueError(f"entry {name!r} has a wrong checksum")
            with torch.serialization.safe_globals(_find_state_classes(self._path, self._packages)):
                content: dict[str, Any] = torch.load(self._path, weights_only=True)
            if content["format"] != FORMAT_VERSION:
                raise ValueError(f"its format is {content['format']}, expected {FORMAT_VERSION}")
        except FileNotFoundError:
            return None
        except Exception as error:  # A damaged archive raises errors of many types.
            self.report_unused(error)
            return None
        return content

    def report_unused(self, reason: object) -> None:
        logger.warning("ignoring %s, so %s: %s", self._path, _CONSEQUENCE, reason)

    def delete_file(self) -> None:
        for path in (self._path, self._path.with_suffix(".tmp")):
            try:
                path.unlink(missing_ok=True)
            except OSError as error:
                logger.warning("cannot delete %s: %s", path, error)
