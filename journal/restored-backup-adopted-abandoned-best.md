# A restored backup returned the abandoned history's best checkpoint

**Found by.** The model tester `client-programs`.

**Symptom.** Once the restored job had passed the step of an abandoned checkpoint, the Trainer and Lightning took over its score.

**Cause.** A restored backup keeps the job's id, and a record counted as abandoned only while its step was later than the writer's.

**Fix.** The state and each record (version 3) have the first step of the service's last 32 terms. Two histories differ if their last common step has different terms.
A marker file keeps that result for older steps. The clock decides only for a later record that the terms cannot classify: one of an older version, of another job id
from before the current term, or one that a restored job sees before its first step.

**Cost.** Each step reads the group's membership file.

**Test.** `test_restored_backup_adopts_no_checkpoint_of_abandoned_steps`, `test_terms_identify_the_history_that_a_backup_has_replaced`.
