# Lightning's groups logged different validation results for one step

**Found by.** The model tester `tester-clients` (its find 8).

**Symptom.** A validation with noise between two micro-batches gave 0.759 in one group and 1.11 in the other. The groups ranked checkpoints differently, and a surplus file stayed.

**Cause.** Only an epilogue has a common seed. Between micro-batches, the generators have that of the group's batch.

**Fix.** Such a validation is seeded from the saved step, and the generators are restored after it, so the remaining micro-batches keep their own random numbers.
The fix is not in `use_saved_model`, since Accelerate enters that block in a loader's generator, which a script may leave suspended while it trains. All groups would then train with one seed.

**Cost.** 0.15 ms per such validation, and the seeding.

**Test.** `test_groups_validate_with_equal_random_numbers_and_train_with_their_own`.
