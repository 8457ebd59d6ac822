# A new job inherited a logged conflict

The model tester `quorum-check` noticed that a conflict in the service's log named no job. A later job on that log stalled in a recovery while the named group was absent.

**Fix.** The conflict has a job id, and applies only to that job.

**Test.** `tests/scenarios/test_logged_conflict.py`.
