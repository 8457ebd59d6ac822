# A retried step removed a healthy group

In seeds 1011457 and 1013277, a bad batch made a step repeat, and a group was removed as hung although each computation took about half of `progress_timeout`.
Those seeds had stopped reaching the case before the fix.

**Cause.** Only a commit or a heartbeat that showed the group waiting reset `Group.blocking_since`. So a first computation
that ended after `progress_timeout`, within its own limit, could also be hung before its next heartbeat.

**Fix.** A finished computation resets it. A reset at every attempt would let another group's retries hide a real hang.

**Tests.** `tests/scenarios/test_ended_computations.py`.
