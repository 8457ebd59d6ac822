# A moved Accelerate job overwrote its best model

**Found by.** The model tester `tester-store` (its find 1), as a regression of the new id for copied directories.

**Symptom.** A run had ended inside an epoch and changed its best score. After `cp -a`, its continuation was not refused.

**Cause.** The marker was looked up by the job's current id, which a move or a forced recovery changes.

**Fix.** The name has the id under which the step was saved, which the step itself records. That is also the name of 0.6.0, unless the run ended at the very step at which its id had changed.

**Elsewhere.** The Trainer's log history dropped the old id's entry for the step of the move, so that step lost its `grad_norm`. Both ids now count for that step.
By reading the code, output records already follow the ids that a step records, and Accelerate's barrier uses the id only within a run.

**Tests.** `test_continuation_on_copied_directories_is_refused` and `test_log_history_keeps_the_entry_of_the_step_at_which_a_job_has_moved`.
