# A framework's writer in `on_saved` took its step for an undone one

**Found by.** A model fixer, in the code.

**Symptom.** `save_model` in `on_saved` did not write that step's model.

**Cause.** The callback runs before the loop has advanced to the saved step, and another index than the loop's meant an undone step.

**Fix.** During the callback the loop is at the saved step. What a callback concludes does not carry over into the next step.

**Test.** `test_on_saved_writes_its_step_and_a_step_hook_logs`.
