# A group was late for a computation that had ended

**Found by.** The model tester `batch-check`, who saw a healthy group removed in step 2 of a job with 8 s steps. Five later
runs on real processes did not repeat it, so only a scenario shows this cause.

**Cause.** All groups ended an unusually long computation, and most acknowledged the step before another one's next
heartbeat. Its previous heartbeat still showed the whole busy time.

**Fix.** Only a heartbeat that arrives after the others began to wait makes a group late.

**Test.** `test_heartbeat_from_before_the_acknowledgements_makes_no_group_late`.
