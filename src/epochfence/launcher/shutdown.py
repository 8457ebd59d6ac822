"""Keeps a signalled service until the last step has its checkpoint and its upload."""

import asyncio
import signal
import time
from collections.abc import Awaitable, Callable, Iterator, Set
from contextlib import contextmanager

from epochfence.launcher.policy import CONNECTED_STATES
from epochfence.protocol.discovery import ServiceInfo
from epochfence.protocol.records import LAST_CHECKPOINT_TIMEOUT_SECONDS
from epochfence.protocol.status import GroupState, LastStepStatus, Status

SERVICE_STOP_SIGNAL = signal.SIGQUIT
"""Ends a service at once. Schedulers do not send it."""
SERVICE_SHUTDOWN_SIGNAL = signal.SIGURG
"""A launcher sends it to have its service save no further step, and store the last one.

The other processes of the service's process group ignore it by default.
"""
SIGNAL_SPREAD_SECONDS = 2.0
"""The processes of a job that is signalled as a whole request their drains within this time."""
MAX_DRAIN_SECONDS = 60.0
LAST_STEP_TIMEOUT_SECONDS = 10.0
"""A service that does not know the last step for this long is unlikely to recover."""
TAKEOVER_TIMEOUT_SECONDS = 10.0
"""A signalled standby whose service has just gone waits this long to take its groups over."""
POLL_SECONDS = 0.02


async def wait_for_drains(
    get_states: Callable[[], Set[GroupState]],
    is_interrupted: Callable[[], bool],
    is_storing: Callable[[], bool] = lambda: False,
) -> None:
    """Return once no group is connected, or none has been draining for SIGNAL_SPREAD_SECONDS."""
    started_at = active_at = time.monotonic()
    while not is_interrupted():
        states, now = get_states(), time.monotonic()
        if is_storing():
            started_at = active_at = now
        active_at = now if "draining" in states else active_at
        deadline = min(active_at + SIGNAL_SPREAD_SECONDS, started_at + MAX_DRAIN_SECONDS)
        if states.isdisjoint(CONNECTED_STATES) or now > deadline:
            return
        await asyncio.sleep(POLL_SECONDS)


async def wait_for_last_step(
    get_last_step: Callable[[], LastStepStatus | None], is_interrupted: Callable[[], bool]
) -> None:
    """Return once the groups have stored the last step, or have failed to."""
    started_at = known_at = time.monotonic()
    while not is_interrupted():
        last_step, now = get_last_step(), time.monotonic()
        known_at = now if last_step else known_at
        deadline = min(
            known_at + LAST_STEP_TIMEOUT_SECONDS, started_at + LAST_CHECKPOINT_TIMEOUT_SECONDS
        )
        if (last_step and not last_step.is_pending) or now > deadline:
            return
        await asyncio.sleep(POLL_SECONDS)


def is_storing_last_step(last_step: LastStepStatus | None, *, is_uploading: bool) -> bool:
    """Until some group has written its stripe, all disks may hang, which no timeout ends."""
    return is_uploading or bool(last_step and last_step.is_pending and last_step.has_written_stripe)


@contextmanager
def cancel_on_signal(
    serving: asyncio.Task[None],
    get_status: Callable[[], Status],
    fetch_peer_infos: Callable[[], Awaitable[list[ServiceInfo]]],
    start_shutdown: Callable[[], None],
    *,
    is_supervised: bool,
) -> Iterator[None]:
    """A supervised service ignores SIGTERM and SIGINT, since its launcher stops it last."""
    loop = asyncio.get_running_loop()
    signals: asyncio.Queue[int] = asyncio.Queue()

    def get_states() -> set[GroupState]:
        return {group.state for group in get_status().group_details}

    def is_storing() -> bool:
        status = get_status()
        is_uploading = status.upload is not None and status.upload.is_final
        return is_storing_last_step(status.last_step, is_uploading=is_uploading)

    async def wait_for_takeover() -> None:
        """The previous service has left the last upload to this standby."""
        deadline = time.monotonic() + TAKEOVER_TIMEOUT_SECONDS
        while get_status().stall_kind in ("standby", "recovering") and signals.empty():
            if time.monotonic() > deadline:
                return
            await asyncio.sleep(POLL_SECONDS)

    async def cancel_after_drains() -> None:
        await signals.get()
        if is_supervised:
            return
        status = get_status()
        is_standby = status.upload is not None and status.job_id and status.stall_kind == "standby"
        if is_standby and not any(info.is_active for info in await fetch_peer_infos()):
            await wait_for_takeover()
        await wait_for_drains(get_states, lambda: not signals.empty(), is_storing)
        status = get_status()
        is_needed = status.upload and get_states() & CONNECTED_STATES
        if is_needed and not (status.stall_kind is None and await fetch_peer_infos()):
            start_shutdown()
            await wait_for_last_step(lambda: get_status().last_step, lambda: not signals.empty())
        serving.cancel()

    for number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(number, signals.put_nowait, number)
    loop.add_signal_handler(SERVICE_STOP_SIGNAL, serving.cancel)
    if is_supervised:
        loop.add_signal_handler(SERVICE_SHUTDOWN_SIGNAL, start_shutdown)
    task = asyncio.create_task(cancel_after_drains())
    try:
        yield
    finally:
        task.cancel()
