# An Accelerate epoch may have no applied step

**Found by.** The model tester `frameworks-check`.

**Symptom.** A script that divides by its epoch's step count crashed after each warm-up.

**Cause.** A jump to another epoch must end the inner loop, also after its first batch.

**Fix.** The code after that loop cannot be skipped, so the old epoch first runs a dry run and its epilogue, whose changes are undone.

**Cost.** One more batch in each jump.

**Open.** A return to step 0, which has no epilogue: a script would see a step with `completed_steps` 0 and no `mean_loss`.

**Test.** `test_each_epoch_has_an_applied_step`, an expected failure for step 1.
