"""The memory file in which a launcher tells its members their run.

An environment variable would not do, since the launcher may learn the run after their start.
"""

import os
import struct
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from epochfence.system.memory_file import create_memory_file, get_descriptor_path, open_memory_file

_FILE_NAME = "epochfence-run"
_CONTENT = struct.Struct("<Q?")


class LauncherRun(NamedTuple):
    number: int
    is_abandoned: bool = False
    """It has ended, and no service is left to release its members."""


class RunFile:
    def __init__(self) -> None:
        self._descriptor = create_memory_file(_FILE_NAME)
        self.path = get_descriptor_path(self._descriptor)

    def write_run(self, run: LauncherRun) -> None:
        os.pwrite(self._descriptor, _CONTENT.pack(*run), 0)

    def clear_run(self) -> None:
        os.ftruncate(self._descriptor, 0)

    def close(self) -> None:
        os.close(self._descriptor)


def read_run(path: Path) -> LauncherRun | None:
    """Return None if the launcher knows no run, or `path` is not a RunFile."""
    with suppress(OSError), open_memory_file(path, _FILE_NAME) as file:
        if data := file.read():
            return LauncherRun(*_CONTENT.unpack(data))
    return None
