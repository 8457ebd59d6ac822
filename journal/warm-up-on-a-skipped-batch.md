# A continuing job warmed up on a skipped batch

**Found by.** A model tester.

**Symptom.** A rollback had skipped batch 0. Every warm-up of a job that continued from its export computed that
batch.

**Cause.** A warm-up used the lowest consumed batch, and a batch position counts earlier skips as consumed.

**Fix.** It uses the highest consumed batch, which a position never takes from a skipped range.

**Tests.** `test_continuing_job_does_not_warm_up_on_a_skipped_batch`.
