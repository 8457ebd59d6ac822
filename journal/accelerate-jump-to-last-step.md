# An Accelerate group that jumped to the last step omitted its epilogue

**Found by.** The model tester `client-programs`.

**Symptom.** It ended with stale registered objects.

**Cause.** It left by `break` in the undone iteration or epoch, before the dry run.

**Fix.** An undone iteration does not advance `completed_steps`, and the old epoch runs the dry run and its epilogue before it ends.

**Test.** `test_group_that_jumps_to_the_last_step_runs_its_epilogue`.
