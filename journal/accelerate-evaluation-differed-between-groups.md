# An Accelerate evaluation inside a step drew its group's random numbers (open)

**Found by.** A model tester, as the remainder of the same bug in [Lightning](lightning-validation-differed-between-groups.md).

**Symptom.** Two groups got different results for an evaluation between two micro-batches.

**Cause.** The generators had the seed of each group's own batch.

**Failed attempt.** An iteration over a prepared loader got the evaluation's seed if it began after the micro-batch's `optimizer.step()`, or after `model.eval()`. The model tester `tester-batch6` showed that this changed training: a step that fetches a shuffled batch for pseudo-labels in eval mode got one batch in all groups and micro-batches, without a warning. The attempt was undone.
Seeding only after `optimizer.step()` is unsafe too, since a loader may then prefetch the next micro-batch's data. Seeding every iteration would also give all groups the same dropout masks. Nothing shows whether an iteration feeds training.

**Tests.** The expected failures of `test_accelerate_evaluation_draws_equal_numbers_in_all_groups`, and `test_auxiliary_loader_in_eval_mode_gives_each_micro_batch_another_sample`.
