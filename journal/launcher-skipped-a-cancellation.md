# A pool's launcher sometimes never exited

**Found by.** Model testers, with pools in network namespaces. It is `pool/launcher-never-exits`.

**Symptom.** The launcher stayed after its exit had begun, and ignored a second SIGTERM.

**Cause.** `cancel_tasks` skipped a task with `cancelling()`, which is also true while an `asyncio.timeout` expires.

**Fix.** `launcher/tasks.py` records which tasks it has cancelled. Two uses of `asyncio.wait_for`, which can lose a cancellation in Python 3.11, became `asyncio.timeout`.

**Test.** `test_task_that_waits_with_a_timeout_is_cancelled`.
