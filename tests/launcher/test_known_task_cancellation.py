"""The known issue of a pool's launcher that never exits."""

import asyncio
from contextlib import suppress

from jobs.known_issues import check_promise, parametrize_trigger

from epochfence.launcher.job import cancel_tasks


@parametrize_trigger("is_expiring", False, True, "an expiring timeout looks like a cancellation")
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

    check_promise(asyncio.run(cancel_waiting_task()))
