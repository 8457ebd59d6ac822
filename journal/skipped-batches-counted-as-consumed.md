# An export counted skipped batches as consumed

**Found by.** A model tester, on 0.6.0.

**Symptom.** After a rollback had skipped 1,000 batches, the export's `batch_count` and the continuing job's `consumed_batch_count` were 1,000 too high.

**Cause.** `find_batch_position` dropped the skipped ranges below the highest consumed batch.

**Fix.** A position keeps all ranges. Its `COUNT` still includes them, so it remains the index that `rollback --list` shows; the export's `batch_count` excludes them.

**Cost.** An export with skipped ranges has format 6, which earlier releases refuse. Existing exports keep their count, since they lack the ranges.

**Test.** `test_export_does_not_count_skipped_batches_as_consumed` and `test_skipped_batches_do_not_count_as_consumed`.
