# A process that started during an outage of the service exited

**Found by.** A documented limit, which the model tester `known` reproduced.

**Symptom.** A restarted member or launcher exited after 45 s.

**Cause.** The default `connect_timeout` took an unreachable service for a finished job.

**Fix.** The timeout has no default.

**Cost.** A process that starts after its job and service have ended waits, unless `connect_timeout` is set.

**Test.** `test_stored_job_waits_for_its_service_without_a_timeout`.
