"""Extends --drain-timeout while the members write their last checkpoint."""

import asyncio
import logging
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

logger = logging.getLogger(__name__)
SCAN_TIMEOUT_SECONDS = 5.0
POLL_SECONDS = 0.25
MAX_EXTENDED_STEP_COUNT = 3
"""The regular checkpoints of a group that keeps training must not extend the timeout forever."""

FileVersions = set[tuple[Path, int, int]]
"""The path, size and modification time of each file."""


def _scan_checkpoints(rank_directories: Sequence[Path]) -> FileVersions:
    versions: FileVersions = set()
    for directory in rank_directories:
        with suppress(OSError):
            for path in (directory / "checkpoints").iterdir():
                with suppress(FileNotFoundError):
                    attributes = path.stat()
                    versions.add((path, attributes.st_size, attributes.st_mtime_ns))
    return versions


async def wait_for_drain_deadline(
    drain_timeout: float,
    rank_directories: Sequence[Path],
    get_saved_step: Callable[[], int],
    is_extended: Callable[[], bool] = lambda: False,
) -> None:
    """Return after the first period of `drain_timeout` in which no rank wrote to a checkpoint.

    It lasts while `is_extended` returns True. The service bounds that time.
    """

    async def scan_checkpoints() -> FileVersions:
        with suppress(TimeoutError):
            async with asyncio.timeout(SCAN_TIMEOUT_SECONDS):
                return await asyncio.to_thread(_scan_checkpoints, rank_directories)
        return set()

    extended_steps: set[int] = set()
    versions = await scan_checkpoints()
    while True:
        await asyncio.sleep(drain_timeout)
        if is_extended():
            logger.info("extending the drain, since the last step is being stored or computed")
            while is_extended():
                await asyncio.sleep(POLL_SECONDS)
            continue
        previous_versions, versions = versions, await scan_checkpoints()
        extended_steps.add(get_saved_step())
        if versions <= previous_versions or len(extended_steps) > MAX_EXTENDED_STEP_COUNT:
            return
        logger.info("extending the drain by %g s, since a checkpoint is advancing", drain_timeout)
