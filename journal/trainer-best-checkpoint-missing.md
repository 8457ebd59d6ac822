# A group without the best checkpoint returned the last weights

**Found by.** The model tester `reports`.

**Symptom.** With local output directories, a group that was down at the best step failed the finished job, or returned other weights from `train()`.

**Cause.** transformers only warns of a missing best checkpoint, and then compares each other one with it.

**Fix.** Each step counts the contributors that have the file. A group without it exits like a drained one if another has it, and raises an error otherwise.

**Cost.** Such a group does not run the code after `train()`.

**Test.** `test_only_a_group_with_the_best_checkpoint_returns`, `test_best_checkpoint_that_no_group_has_is_an_error`.
