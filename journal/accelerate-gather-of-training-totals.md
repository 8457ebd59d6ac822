# `gather` of a training total covers one group after an evaluation

**Found by.** The model tester `fifth-clients`.

**Symptom.** A training accuracy that was gathered after the epoch's evaluation was 0.32 instead of 0.62. `accelerate.utils.gather` covers one group at any time.

**Cause.** The refusal depends on the order of calls, which is the same for a training total and an evaluation's total. The function does not involve the `Accelerator`.

**Failed attempt.** Refusing `gather` after an evaluation's loop fixed the first case, but refused the correct evaluation of `test_collectives_take_only_values_of_all_samples`.

**Fix.** This entry first left both open, since the correct program looks like the wrong one. Both are now refused outside an evaluation's loop: the correct
program needs no collective there. The functions are checked through their module's `PartialState`. See [a later decision](framework-remaining-wrong-results.md).

**Test.** `test_gather_of_a_training_total_is_refused`.

**Inside an evaluation.** `gather_for_metrics` now refuses a tensor that shares its memory with the latest training batch or its loss, unless an evaluation's batch does too. A computed value stays open: following it needs a mode around every operation, and ends at the first `item()`.
Comparing the groups' results has no channel after the last step. The tests are in `test_known_framework_programs.py`.
