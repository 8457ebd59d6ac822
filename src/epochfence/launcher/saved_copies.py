"""The memory file that keeps a rank's saved copy across restarts of its process."""

import asyncio
import logging
import os
import shutil
from pathlib import Path
from typing import BinaryIO

from epochfence.system.memory_file import (
    SAVED_COPY_FILE_NAME,
    create_memory_file,
    get_descriptor_path,
    try_lock_file,
)

logger = logging.getLogger(__name__)


def _copy_and_close(source: BinaryIO, destination: BinaryIO) -> None:
    try:
        with source, destination:
            shutil.copyfileobj(source, destination)
    except OSError as error:
        logger.warning("cannot duplicate a saved copy that a process still maps: %s", error)


class SavedCopyFile:
    """It is in no directory, so the kernel frees it once the launcher and the rank have ended.

    The rank opens `path`. An inherited descriptor would leak to its children, be closed by
    wrapper commands, and share its lock with the previous process.
    """

    def __init__(self) -> None:
        self._descriptor = create_memory_file(SAVED_COPY_FILE_NAME)

    @property
    def path(self) -> Path:
        return get_descriptor_path(self._descriptor)

    async def fence_previous_process(self) -> None:
        """Replace the file with a copy if a process that outlived its SIGKILL still maps it."""
        with self.path.open("rb") as probe:
            if try_lock_file(probe.fileno()):
                return
        # The thread owns these two, since a cancellation closes the other descriptors.
        source = self.path.open("rb")
        previous, self._descriptor = self._descriptor, create_memory_file(SAVED_COPY_FILE_NAME)
        os.close(previous)
        await asyncio.to_thread(_copy_and_close, source, self.path.open("wb"))

    def close(self) -> None:
        os.close(self._descriptor)
