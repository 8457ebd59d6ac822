# A spare failed a job that ended by break

**Found by.** The model tester `frameworks-check`.

**Symptom.** The launcher exited with 8, without a final export.

**Cause.** The first departure promoted the spare, whose loop jumped to the last step. Its `break` counted as a decision on an undone step, so it exited with 1.

**Fix.** Such a `break` is accepted if the model is the job's saved step and another group has finished.

**Test.** `test_promoted_spare_leaves_on_the_step_of_the_others`.
