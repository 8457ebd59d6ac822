# A job that resumed on two groups could not shrink

**Found by.** The model tester `operator`.

**Symptom.** After `recover --force` on two of four groups, `resize --groups 2` was dropped.

**Cause.** Every resize needed a sync on three disks.

**Fix.** A shrink to exactly the epoch's groups needs only theirs, beside the old quorum. The later steps are on no
other disk.

**Test.** `test_job_that_was_forced_to_resume_on_fewer_groups_shrinks`.
