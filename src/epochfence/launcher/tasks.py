"""Cancels each task once, so that its cleanup is not interrupted."""

import asyncio
from collections.abc import Iterable
from typing import Any
from weakref import WeakSet

_cancelled_tasks: WeakSet[asyncio.Task[Any]] = WeakSet()
"""`Task.cancelling` would also count an expiring `asyncio.timeout`, which the task survives."""


def cancel_task(task: asyncio.Task[Any]) -> bool:
    """Return whether this is the first request to cancel `task`."""
    if task in _cancelled_tasks:
        return False
    _cancelled_tasks.add(task)
    task.cancel()
    return True


async def cancel_tasks(tasks: Iterable[asyncio.Task[Any]]) -> None:
    tasks = list(tasks)
    for task in tasks:
        cancel_task(task)
    if tasks:
        await asyncio.wait(tasks)
    for task in tasks:
        if not task.cancelled():
            task.exception()  # Only the first error is reported.
