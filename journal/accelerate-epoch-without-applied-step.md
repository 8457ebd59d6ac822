# An Accelerate epoch may have no applied step

**Found by.** The model tester `frameworks-check`.

**Symptom.** A script that divides by its epoch's step count crashed after each warm-up.

**Cause.** A jump to another epoch must end the inner loop, also after its first batch.

**Fix.** None. The script's code after that loop cannot be skipped.

**Test.** `test_each_epoch_has_an_applied_step`, an expected failure.
