"""A launcher cancels each task exactly once, so that it neither stays nor skips a cleanup."""

import asyncio
from contextlib import suppress

import pytest

from epochfence.launcher.tasks import cancel_tasks


@pytest.mark.parametrize("is_expiring", [False, True])
def test_task_that_waits_with_a_timeout_is_cancelled(is_expiring):
    async def wait_for_messages():
        with suppress(TimeoutError):
            async with asyncio.timeout(0 if is_expiring else None):
                await asyncio.Event().wait()

    async def cancel_waiting_task():
        task = asyncio.create_task(wait_for_messages())
        await asyncio.sleep(0)
        while is_expiring and not task.cancelling():
            await asyncio.sleep(0)
        assert not task.done()
        await cancel_tasks([task])
        return task.cancelled()

    assert asyncio.run(cancel_waiting_task())
