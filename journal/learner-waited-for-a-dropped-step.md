# Learners waited for a step that a forced recovery had dropped

**Found by.** Simulator seed 1067772.

**Symptom.** After `recover --force` dropped step 12, two learners stayed in a loop with the final step 11. The job needed them, and stalled.

**Cause.** Their transfers had been announced with `min_final_step=12`, and only a new source announced them again.

**Fix.** So does a drop of that step. Test: `tests/scenarios/test_dropped_claims.py`.
