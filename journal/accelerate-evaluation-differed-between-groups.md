# An Accelerate evaluation inside a step drew its group's random numbers

**Found by.** A model tester, as the remainder of the same bug in [Lightning](lightning-validation-differed-between-groups.md).

**Symptom.** Two groups got different results for an evaluation between two micro-batches.

**Cause.** The generators had the seed of each group's own batch.

**Fix.** An iteration over a prepared loader gets the evaluation's seed if it begins after the micro-batch's `optimizer.step()`, or after `model.eval()`. The generators return at its end, and at the latest before the next micro-batch.
Seeding every iteration was rejected: one that supplies a teacher's batch would give all groups the same dropout masks. Only the outermost iteration restores them, since `zip` does not end two in reverse order.

**Cost.** The evaluation no longer advances the next micro-batch's generators, so the bits of such a job differ from those of 0.6.0.

**Test.** `test_accelerate_evaluation_draws_equal_numbers_in_all_groups`.
