# DiLoCo refused a second stage with a new outer optimizer

**Found by.** The model tester `tester-adapter`. On 0.6.0 an outer optimizer could not be used twice, so every program with stages creates a new one, which gets the job's momentum.

**Cause.** The comparison between stages took its empty state for a change.

**Fix.** Under DiLoCo, an entry outside the model may have its value from the first Replica's opening. Reusing the outer optimizer was fixed separately.

**Test.** `test_diloco_stage_with_a_new_outer_optimizer_keeps_the_momentum`.
