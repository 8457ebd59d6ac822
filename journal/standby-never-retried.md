# A standby that failed to start was never retried

**Found by.** Model testers, as a lead from the source.

**Symptom.** A port or directory that was briefly in use left the job without that standby.

**Cause.** Its supervisor ended after the first failure.

**Fix.** It retries after 2 s, doubling to 5 minutes.

**Test.** `test_job_goes_on_without_a_standby_that_cannot_start`.
