# Replacements forked a job at step 0

The model tester `proofs-check` cut off the service's machine while step 0 was written. A standby saved steps with the other two
groups. Two empty replacements then joined the first service, which saved those steps again under the same id.

**Cause.** Without a commit, any number of empty disks are a quorum, or a first epoch could not restart. Only the recovery paired
that exception with a new job id.

**Fix.** `recovery.review_job_id` also runs before each proposal, unless one launcher runs the whole job.

**Cost.** A job gets a new id if its epoch changes before its first commit while `min_replicas` groups have been in no epoch.

**Test.** `tests/scenarios/recovery/replacements-at-step-zero-change-the-id.txt`.
