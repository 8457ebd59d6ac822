# A pending stop stalled the next run

In seed 1006798, one of two members was lost after a `request_stop`. The third group waited in the next run, and the job stalled with two healthy groups.

**Cause.** A silent member is removed only if enough groups remain, and groups of the next run did not count. Without the removal, the stop never ended.

**Fix.** They count while a stop is pending.

**Test.** `tests/scenarios/test_blocked_stop.py`.
