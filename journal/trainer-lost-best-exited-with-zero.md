# All groups exited with 0 when the best checkpoint was lost

**Found by.** The model tester `frameworks-check`.

**Symptom.** In a rerun of a finished job without its output directory, no `train()` returned or raised an error.

**Cause.** Each group trusted the last step's count of copies, which an earlier run had made.

**Fix.** The count is used only if it is of this run and does not include this process. Otherwise `train()` raises `FileNotFoundError`. Raising it always would fail jobs with local disks after one restart.

**Cost.** In a rerun without a step, a group without the file fails even if another has it.

**Test.** `test_best_checkpoint_that_was_lost_after_the_run_is_an_error`.
