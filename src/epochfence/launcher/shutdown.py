"""Keeps a signalled service until the groups that got the same signal have their checkpoint."""

import asyncio
import signal
import time
from collections.abc import Callable, Iterator, Set
from contextlib import contextmanager

from epochfence.launcher.policy import CONNECTED_STATES
from epochfence.protocol.status import GroupState, Status

SERVICE_STOP_SIGNAL = signal.SIGQUIT
"""Ends a service at once. Schedulers do not send it."""
SIGNAL_SPREAD_SECONDS = 2.0
"""The processes of a job that is signalled as a whole request their drains within this time."""
MAX_DRAIN_SECONDS = 60.0
POLL_SECONDS = 0.02


async def wait_for_drains(
    get_states: Callable[[], Set[GroupState]],
    is_interrupted: Callable[[], bool],
    is_uploading: Callable[[], bool] = lambda: False,
) -> None:
    """Return once no group is connected, or none has been draining for SIGNAL_SPREAD_SECONDS."""
    started_at = active_at = time.monotonic()
    while not is_interrupted():
        states, now = get_states(), time.monotonic()
        if is_uploading():
            started_at = active_at = now
        active_at = now if "draining" in states else active_at
        deadline = min(active_at + SIGNAL_SPREAD_SECONDS, started_at + MAX_DRAIN_SECONDS)
        if states.isdisjoint(CONNECTED_STATES) or now > deadline:
            return
        await asyncio.sleep(POLL_SECONDS)


@contextmanager
def cancel_on_signal(
    serving: asyncio.Task[None], get_status: Callable[[], Status], *, is_supervised: bool
) -> Iterator[None]:
    """A supervised service ignores SIGTERM and SIGINT, since its launcher stops it last."""
    loop = asyncio.get_running_loop()
    signals: asyncio.Queue[int] = asyncio.Queue()

    async def cancel_after_drains() -> None:
        await signals.get()
        if not is_supervised:
            await wait_for_drains(
                lambda: {group.state for group in get_status().group_details},
                lambda: not signals.empty(),
                lambda: bool((upload := get_status().upload) and upload.is_final),
            )
            serving.cancel()

    for number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(number, signals.put_nowait, number)
    loop.add_signal_handler(SERVICE_STOP_SIGNAL, serving.cancel)
    task = asyncio.create_task(cancel_after_drains())
    try:
        yield
    finally:
        task.cancel()
