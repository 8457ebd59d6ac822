"""The memory file in which a launcher tells its members their run.

An environment variable would not do, since the launcher may learn the run after their start.
"""

import os
from contextlib import suppress
from pathlib import Path

from epochfence.system.memory_file import create_memory_file, get_descriptor_path, open_memory_file

_FILE_NAME = "epochfence-run"
_NUMBER_BYTES = 8


class RunFile:
    def __init__(self) -> None:
        self._descriptor = create_memory_file(_FILE_NAME)
        self.path = get_descriptor_path(self._descriptor)

    def write_run_number(self, number: int) -> None:
        os.pwrite(self._descriptor, number.to_bytes(_NUMBER_BYTES), 0)

    def close(self) -> None:
        os.close(self._descriptor)


def read_run_number(path: Path) -> int | None:
    """Return None if the launcher knows no run, or `path` is not a RunFile."""
    with suppress(OSError), open_memory_file(path, _FILE_NAME) as file:
        if data := file.read():
            return int.from_bytes(data)
    return None
