"""What must be stored of the last saved step when a launcher exits. Unknown counts as missing."""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

from epochfence.launcher.group import CHECK_SECONDS
from epochfence.launcher.policy import CONNECTED_STATES
from epochfence.launcher.runs import has_last_checkpoint
from epochfence.launcher.watcher import RECORD_READ_TIMEOUT_SECONDS, StatusWatcher
from epochfence.protocol.status import LastStepStatus

_STAYING_STATES = (CONNECTED_STATES - {"draining", "surplus"}) | {"starting"}


def _describe_last_step(last_step: LastStepStatus) -> str | None:
    if not last_step.lacks_checkpoint:
        return last_step.store_error or None
    text = (
        f"saved step {last_step.step} has no checkpoint, so a resume or an export must replay its "
        "updates; repeat the command with an unchanged `apply_update`"
    )
    return f"{text}; {last_step.store_error}" if last_step.store_error else text


async def _has_own_checkpoint(watcher: StatusWatcher, directories: Sequence[Path]) -> bool:
    job_id = watcher.credentials.job_id
    with suppress(TimeoutError):
        async with asyncio.timeout(RECORD_READ_TIMEOUT_SECONDS):
            return bool(job_id) and await asyncio.to_thread(
                any, (has_last_checkpoint(path, job_id or "") for path in directories)
            )
    return False


async def find_storage_error(
    watcher: StatusWatcher,
    finished_directories: Sequence[Path],
    is_interrupted: Callable[[], bool],
    *,
    exited_at: float,
    is_stopped: bool,
) -> str | None:
    """Return what is missing, unless other groups have the step and are yet to leave.

    The launcher's groups had exited by `exited_at`. `finished_directories` has the directory of
    each rank 0 of this launcher whose loop has ended, also by a signal. `is_stopped` is True after
    a drain.
    """
    status = watcher.status
    if status is None:
        return None
    while (status.has_store or finished_directories) and watcher.has_recent_status:
        is_known = watcher.last_step and not watcher.last_step.is_pending
        if is_known or watcher.requested_at > exited_at or is_interrupted():
            break
        await asyncio.sleep(CHECK_SECONDS)  # The service may have exited since its last status.
    status, last_step = watcher.status or status, watcher.last_step
    if watcher.has_recent_status and status.saved_step is not None:
        # A program that has only repeated an earlier stage has no part in the last step.
        is_last = is_stopped and not status.all_states & _STAYING_STATES
        has_ended = watcher.is_job_finished or is_last
        return _describe_last_step(last_step) if last_step and has_ended else None
    if watcher.has_recent_status and not watcher.has_saved_step:
        return None  # The job has neither started nor resumed.
    if last_step and not last_step.is_pending:
        return _describe_last_step(last_step)
    subject = "no service has reported whether the last saved step"
    if status.has_store:
        return (
            f"{subject} is uploaded, so assume that it is only on the data directories: keep "
            "them and repeat the command"
        )
    if finished_directories and not await _has_own_checkpoint(watcher, finished_directories):
        return f"{subject} has a checkpoint; repeat the command with an unchanged `apply_update`"
    return None
