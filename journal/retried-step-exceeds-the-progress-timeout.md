# A retried step removes a healthy group (open)

In seeds 1011457 and 1013277, a bad batch made a step repeat, and a group was removed as hung although each computation took about half of `progress_timeout`.

**Cause.** `Group.blocking_since` is reset by a commit or a heartbeat that shows the group waiting, but not by a new attempt.

**Untried fix.** Reset it when the group finishes a computation. A reset at every attempt would let another group's retries hide a real hang.

**Test.** An expected failure in `tests/scenarios/test_known_retry_timeouts.py`.
