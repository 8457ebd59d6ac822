# Accelerate logged a dry run's loss

**Found by.** The model tester `client-programs`.

**Symptom.** After a resume, step 11 had the loss of step 12.

**Cause.** The repeated epilogue sees the variables of its dry run.

**Fix.** In that iteration, `log` is skipped until the script reads `mean_loss` or evaluates.

**Correction.** That left a value of the batch that is logged afterwards. Numbers have no origin, but one can be compared with the saved values:
[a later decision](framework-remaining-wrong-results.md) keeps only those and the declared names.

**Test.** `test_loss_of_a_dry_run_is_not_logged`.
