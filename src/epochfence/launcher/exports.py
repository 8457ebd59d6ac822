"""Runs the periodic exporter on the one launcher that the service elects."""

import asyncio
import logging
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING

from epochfence.errors import RefusedError
from epochfence.launcher.group import CHECK_SECONDS
from epochfence.launcher.service import supervise_exports
from epochfence.launcher.settings import LauncherSettings
from epochfence.launcher.tasks import cancel_tasks
from epochfence.launcher.watcher import REQUEST_TIMEOUT_SECONDS, StatusWatcher
from epochfence.protocol.service_messages import ClaimExports, CommandResult

if TYPE_CHECKING:
    from epochfence.checkpoint.info import ExportInfo

logger = logging.getLogger(__name__)
CLAIMS_PER_LEASE = 3


async def _claim_exports(watcher: StatusWatcher, group: int) -> CommandResult | None:
    lease_seconds = CLAIMS_PER_LEASE * watcher.refresh_seconds + REQUEST_TIMEOUT_SECONDS
    answer = None
    with suppress(RefusedError):
        answer = await watcher.send_command(
            ClaimExports(group, lease_seconds), REQUEST_TIMEOUT_SECONDS
        )
    return answer if isinstance(answer, CommandResult) else None


async def wait_for_election(watcher: StatusWatcher, group: int) -> None:
    """A higher group needs two claims in a row, so that every lower one has had its turn."""
    was_successful = group == 0
    while True:
        exporter = watcher.status.exporting_group if watcher.status else None
        can_succeed = exporter is None or group <= exporter
        answer = await _claim_exports(watcher, group) if can_succeed else None
        is_successful = answer is not None and answer.is_successful
        if is_successful and was_successful:
            return
        was_successful = is_successful
        await asyncio.sleep(watcher.refresh_seconds)


def _list_exports(directory: Path) -> "dict[Path, ExportInfo]":
    if not any(directory.iterdir()):
        return {}
    from epochfence.checkpoint.abandoned import list_current_exports  # It imports numpy.

    return list_current_exports(directory)


async def rename_abandoned_exports(
    watcher: StatusWatcher, directory: Path, list_trained_steps: Callable[[], list[int]]
) -> None:
    """Rename the exports of later steps than the job saves, as after the restore of a backup.

    Only a service that saves a step is known not to be superseded. Two statuses show that, and so
    does a loop of this launcher's programs, which may end before the second status.
    """
    with suppress(OSError):  # The exporter reports it, or another launcher has renamed them.
        if not (exports := await asyncio.to_thread(_list_exports, directory)):
            return
        from epochfence.checkpoint.abandoned import rename_later_exports

        listed_at, previous_step = time.monotonic(), None
        try:
            while True:
                if (status := watcher.status) and status.job_id and status.saved_step is not None:
                    if previous_step is not None and status.saved_step > previous_step:
                        break
                    previous_step = status.saved_step
                await asyncio.sleep(CHECK_SECONDS)
        except asyncio.CancelledError:
            status, trained_steps = watcher.status, list_trained_steps()
            is_current = bool(trained_steps) and watcher.requested_at > listed_at
            if is_current and status and status.job_id and status.saved_step is not None:
                step = max(status.saved_step, *trained_steps)
                with suppress(OSError):
                    rename_later_exports(exports, status.job_id, status.parent_job_id, step)
            raise
        await asyncio.to_thread(
            rename_later_exports, exports, status.job_id, status.parent_job_id, status.saved_step
        )


async def export_while_elected(
    settings: LauncherSettings,
    watcher: StatusWatcher,
    group: int,
    directory: Path,
    list_trained_steps: Callable[[], list[int]],
) -> None:
    """Run until cancelled."""
    renaming = asyncio.create_task(rename_abandoned_exports(watcher, directory, list_trained_steps))
    try:
        await _run_elected_exporter(settings, watcher, group, directory)
    finally:
        await cancel_tasks([renaming])


async def _run_elected_exporter(
    settings: LauncherSettings, watcher: StatusWatcher, group: int, directory: Path
) -> None:
    """Two writers may overlap briefly, since each export is atomic."""
    while not watcher.saved_step:
        await asyncio.sleep(CHECK_SECONDS)
    while True:
        await wait_for_election(watcher, group)
        logger.info("this launcher now writes the exports to %s", directory)
        quorum, job_id = watcher.quorum, watcher.credentials.job_id
        exporter = asyncio.create_task(
            supervise_exports(settings, job_id, ",".join(map(str, quorum)), directory)
        )
        try:
            # The exporter is restarted if a standby that it does not know takes over.
            while watcher.locator.address in quorum or watcher.quorum == quorum:
                await asyncio.wait([exporter], timeout=watcher.refresh_seconds)
                if exporter.done():
                    return exporter.result()
                if (answer := await _claim_exports(watcher, group)) and not answer.is_successful:
                    logger.info("the launcher of %s now writes the exports", answer.text)
                    break
        finally:
            exporter.cancel()
            await asyncio.wait([exporter])
