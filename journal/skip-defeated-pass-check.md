# Skipped batches defeated the check of a pass

**Found by.** A model tester, on 0.6.0.

**Symptom.** After `rollback --skip-batches`, a loop on a second dataset started inside a pass without a refusal. Its epoch repeated 9 of 40 samples, and omitted 9.

**Cause.** `_check_pass_start` took `consumed_batch_count` for the next batch index.

**Fix.** It adds the schedule's skipped ranges. The step's lowest batch index would also include quarantines and retries, so one bad batch would have refused the next loop.

**Cost.** None on a step's path.

**Test.** `test_second_dataset_is_refused_if_skipped_batches_misalign_its_pass`.
