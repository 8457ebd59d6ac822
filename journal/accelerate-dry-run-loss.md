# Accelerate logged a dry run's loss

**Found by.** The model tester `client-programs`.

**Symptom.** After a resume, step 11 had the loss of step 12.

**Cause.** The repeated epilogue sees the variables of its dry run.

**Fix.** In that iteration, `log` is skipped until the script reads `mean_loss` or evaluates.

**Open.** A value of the batch that is logged after that. Numbers have no origin, and skipping all entries would drop correct ones.

**Test.** `test_loss_of_a_dry_run_is_not_logged`, whose trigger is an expected failure.
