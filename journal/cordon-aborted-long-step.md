# A cordon aborted a long step

**Found by.** Model testers, with pools in network namespaces. It is `pool/cordon-aborts-long-step`.

**Symptom.** A cordon during a computation of 16 s killed the member after 10 s.

**Cause.** A move used `--drain-timeout`, which is meant for a scheduler's grace period.

**Fix.** A move waits while a recent status shows the group as draining, and the job is at most blocked. The service still detects a hang. A position that has missed its deadline is stopped at once.

**Test.** `test_cordon_waits_for_a_step_that_outlasts_the_drain_timeout`.
